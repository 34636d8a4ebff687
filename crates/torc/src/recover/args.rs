//! The flags of `torc recover`.

use crate::flags::Entrance;

#[derive(clap::Args)]
#[command(
    after_help = "The whole ring pauses meanwhile. Nodes that do not answer are out for good, and can \
                        return only with empty folders. If the command is interrupted, run it again."
)]
pub struct Args {
    #[command(flatten)]
    pub(super) entrance: Entrance,
    // Lets a script recover. It is off because only a person can know that members will never return. Turn it
    // on if that has been made sure of. The gain was not measured. See journal/bugs/recover-in-partition.md for
    // the danger, and journal/bugs/holes-found-by-attack.md for what it does not confirm.
    /// Confirm what the command first prints, without being asked. If more is at stake later, it stops
    #[arg(long)]
    pub(super) yes: bool,
    // Makes a range without any copy serve again. It is off because all of that range's keys are lost. Turn
    // it on if no disk of it will come back, and then restore a backup. The gain was not measured. See
    // journal/bugs/holes-found-by-attack.md and journal/decisions/thin-recovery.md.
    /// Give up the keys that no reachable node holds, so that their ranges serve again, empty
    #[arg(long)]
    pub(super) found_anew: bool,
    // Makes a segment serve again from its thin members. It is off because the older keys are lost. Turn it
    // on if no full copy will come back. The gain was not measured. See journal/bugs/thin-bases.md.
    /// Let segments go on from their thin members, although no full copy has all the older data
    #[arg(long)]
    pub(super) give_up_older_data: bool,
    // Allows a recovery after much of the ring was destroyed. It is off because nodes that are only cut off
    // go on acknowledging writes, which would be discarded. Turn it on once you have seen that the silent
    // nodes are gone. The gain was not measured. See journal/bugs/recover-in-partition.md.
    /// Give up a majority or witnesses although much of the ring is silent: you have seen that those nodes are not merely cut off
    #[arg(long)]
    pub(super) not_a_partition: bool,
    // Makes a range serve again from old disks. It is off because a later group may have newer data. Turn it
    // on once you have seen that none has. The gain was not measured. See journal/bugs/witness-gaps.md and
    // journal/bugs/late-views.md.
    /// Go on from disks that witnesses know to be old copies: you have seen that no later group has these keys
    #[arg(long)]
    pub(super) overrule_witnesses: bool,
    // Lets a moved folder count for its seat, so that its range keeps its history. It is off because a copy may
    // be a backup, whose original has taken later writes. Turn it on if you have moved the folders yourself. The
    // gain was not measured. See journal/bugs/moved-folder-in-a-recovery.md.
    /// Trust folders that were moved by copying: their originals have not run since, and never will
    #[arg(long)]
    pub(super) folders_were_moved: bool,
    /// Gone. It is known only so that whoever types it is told what to do.
    #[arg(long, hide = true, num_args = 0..)]
    pub(super) keep_group_of: Option<Vec<String>>,
    /// How long to wait for the segments to serve again
    #[arg(long, value_name = "N", default_value_t = 120)]
    pub(super) wait_secs: u32,
}

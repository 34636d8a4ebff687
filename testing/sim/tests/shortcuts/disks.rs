//! Shortcuts in trusting a disk.

use torc_sim::{Image, MachineId};

use crate::shortcuts::stage::{Casting, SECOND, Stage};

fn back_up(stage: &Stage, node: MachineId) -> Image {
    stage.copy_disk(node).expect("the machine has a disk")
}

fn restore(stage: &mut Stage, node: MachineId, backup: Image) {
    stage.roll_back(node, backup);
    stage.start(node);
}

pub fn the_power_fails_before_the_sync(casting: Casting) -> Stage {
    let (mut stage, members, [writer, reader, _]) = casting.trio(|_| {});
    members.into_iter().for_each(|member| stage.hang_disk(member, 60 * SECOND));
    stage.put(writer, "k");
    stage.crash(writer);
    for member in members {
        let synced = back_up(&stage, member);
        restore(&mut stage, member, synced);
    }
    stage.run_for(10 * SECOND);
    stage.get(reader, "k");
    stage
}

pub fn a_backup_forgets_its_vote(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|_| {});
    let backup = back_up(&stage, b);
    stage.without(c, |stage| stage.put(a, "k"));
    restore(&mut stage, b, backup);
    stage.without(a, |stage| stage.get(c, "k"));
    stage
}

/// One after the other, two replicas go back to before a delete of which no trace is left.
pub fn backups_outlive_a_tombstone(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|tuning| tuning.history = 2 * SECOND);
    stage.put(a, "k");
    stage.run_for(10 * SECOND);
    let backups = [b, c].map(|node| (node, back_up(&stage, node)));
    stage.delete(a, "k");
    for (node, backup) in backups {
        stage.run_for(15 * SECOND);
        restore(&mut stage, node, backup);
    }
    stage.run_for(5 * SECOND);
    stage.without(a, |stage| stage.get(b, "k"));
    stage
}

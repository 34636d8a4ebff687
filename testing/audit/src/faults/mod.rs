//! The faults. Each begins on a whole ring, and takes no more disks than the promises allow.

mod disks;
mod folders;
pub mod hindrance;
mod network;
mod pressure;
mod processes;
mod stage;
mod unsynced;

use std::fmt::{self, Display, Formatter};

use anyhow::Result;
use clap::ValueEnum;

use crate::record::Promise;
pub use stage::Stage;

#[derive(Clone, Copy, ValueEnum)]
pub enum Fault {
    /// Two nodes are killed, and the others must serve
    Kill,
    /// Two nodes stay down while the others are killed again and again
    KillRest,
    /// Three members of a group are down for 20 seconds
    LostMajority,
    /// Some nodes are paused
    Pause,
    /// All nodes are paused for longer than a lease
    Freeze,
    /// Threads stop for up to four seconds in the middle of their work
    Stalls,
    /// Three nodes are restarted in turn, each after `torc safe-to-stop`
    Restart,
    /// A node leaves, and another joins
    Leave,
    /// All nodes lose power
    Blackout,
    /// All nodes lose power again and again, and what they have not synced is lost or garbled
    PowerCuts,
    /// Nodes restart with wall clocks that are hours off
    Clocks,
    /// Kills, reboots, pauses, partitions and slow syncs overlap
    Storm,
    /// The ring is cut in two, in one direction or both
    Partition,
    /// A site is cut off, and the others must serve
    LostSite,
    /// Single nodes keep losing their peers or their clients
    Flapping,
    /// An operator runs `torc recover` at a site that is only cut off
    RecoverInPartition,
    /// A node with an empty disk is refilled over links of 25 to 100 Mbit/s
    SlowLink,
    /// Two nodes come back with empty disks
    Wipe,
    /// Two nodes come back with old disks, cut off with a third that has missed the same writes
    RollBack,
    /// Two machines are restored with their memory, and return with a third that was killed when the snapshots were taken
    MemorySnapshots,
    /// The same, but the three are cut off from all other nodes. It strikes only if it is named, since it is a known issue
    MemorySnapshotsCutOff,
    /// A group is replaced one by one, and then comes back, mostly on old disks
    FormerGroup,
    /// The same, but the former group is at first cut off from all other nodes
    FormerGroupCutOff,
    /// Three members of a group die for good, ten seconds apart, while copies are slow
    Deaths,
    /// A copy of a paused node's folder is started elsewhere, and the original wakes
    Twin,
    /// Bits flip in a node's files
    Damage,
    /// Two disks run full
    FullDisk,
    /// A node is started twice, on a folder of another format, in plain text beyond loopback, and to join another ring
    Misuse,
    /// All nodes lose power, two never return, and an operator runs `torc recover`
    Recover,
    /// A node is away for longer than history is kept
    LongAbsence,
    /// Syncs take 60 to 500 ms while a member catches up
    SlowSyncs,
    /// A node dies with thousands of commits in flight, on slow disks
    Orphans,
    /// All nodes lose power with commits in flight, on slow disks
    OrphansInBlackout,
    /// Large values are overwritten while a member is down
    LargeValues,
    /// Hundreds of watches of different ranges get one large transaction
    ManyWatchers,
    /// A lease with thousands of keys ends while a node dies
    LargeLease,
}

impl Fault {
    /// A wrong answer that is sure to come would hide those of the faults after it.
    pub fn usual() -> Vec<Self> {
        Self::value_variants()
            .iter()
            .copied()
            .filter(|it| !matches!(it, Self::MemorySnapshotsCutOff))
            .collect()
    }

    pub async fn strike(self, stage: &mut Stage<'_>) -> Result<()> {
        stage.set_syncs(&stage.ring.running(), stage.args.sync_ms)?;
        match self {
            Self::Kill => stage.kill().await,
            Self::KillRest => stage.kill_rest().await,
            Self::LostMajority => stage.lost_majority().await,
            Self::Pause => stage.pause().await,
            Self::Freeze => stage.freeze().await,
            Self::Stalls => stage.stalls().await,
            Self::Restart => stage.restart().await,
            Self::Leave => stage.leave().await,
            Self::Blackout => stage.blackout().await,
            Self::PowerCuts => stage.power_cuts().await,
            Self::Clocks => stage.clocks().await,
            Self::Storm => stage.storm().await,
            Self::Partition => stage.partition().await,
            Self::LostSite => stage.lost_site().await,
            Self::Flapping => stage.flapping().await,
            Self::RecoverInPartition => stage.recover_in_partition().await,
            Self::SlowLink => stage.slow_link().await,
            Self::Wipe => stage.wipe().await,
            Self::RollBack => stage.roll_back().await,
            Self::MemorySnapshots => stage.memory_snapshots(false).await,
            Self::MemorySnapshotsCutOff => stage.memory_snapshots(true).await,
            Self::FormerGroup => stage.former_group(false).await,
            Self::FormerGroupCutOff => stage.former_group(true).await,
            Self::Deaths => stage.deaths().await,
            Self::Twin => stage.twin().await,
            Self::Damage => stage.damage().await,
            Self::FullDisk => stage.full_disk().await,
            Self::Misuse => stage.misuse().await,
            Self::Recover => stage.recover().await,
            Self::LongAbsence => stage.long_absence().await,
            Self::SlowSyncs => stage.slow_syncs().await,
            Self::Orphans => stage.orphans().await,
            Self::OrphansInBlackout => stage.orphans_in_blackout().await,
            Self::LargeValues => stage.large_values().await,
            Self::ManyWatchers => stage.many_watchers().await,
            Self::LargeLease => stage.large_lease().await,
        }
    }

    /// The promises that say that answers stay right under this fault.
    pub fn promises(self) -> &'static [Promise] {
        match self {
            Self::Blackout | Self::OrphansInBlackout => &[8, 15],
            Self::PowerCuts => &[8, 15, 68, 69],
            Self::Clocks => &[8, 11],
            Self::Leave => &[19],
            Self::RecoverInPartition => &[10],
            Self::Wipe | Self::SlowLink => &[9],
            Self::RollBack => &[9, 21],
            Self::FormerGroup | Self::FormerGroupCutOff => &[9, 10],
            Self::MemorySnapshots | Self::MemorySnapshotsCutOff => &[9, 10],
            Self::Deaths => &[8, 17],
            Self::Twin => &[20],
            Self::Damage => &[70],
            Self::FullDisk => &[71],
            Self::Recover => &[16],
            Self::LongAbsence => &[8, 33],
            Self::Orphans | Self::ManyWatchers | Self::LargeValues => &[8, 24],
            _ => &[8],
        }
    }
}

impl Display for Fault {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

//! The faults. Each begins on a whole ring, and takes no more disks than the promises allow.

mod clocks;
mod coordinator;
mod crash_loop;
mod disks;
mod flipped_bits;
mod folders;
mod full_disks;
mod full_links;
mod garble;
pub mod hindrance;
mod members;
mod network;
mod pressure;
mod processes;
mod stage;
mod twins;
mod unsynced;

use std::fmt::{self, Display, Formatter};

use anyhow::Result;
use clap::ValueEnum;

use crate::record::Promise;
use clocks::When;
use flipped_bits::Damage;
use full_disks::Filler;
pub use stage::Stage;
use twins::Fate;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Fault {
    /// A minority of a group is killed, for a moment or for long enough to be replaced
    Crash,
    /// The same with SIGINT
    Interrupt,
    /// A node is killed with commits in flight on the contended keys, which must be free within 10 s
    Coordinator,
    /// The same for a gateway, which then has to find the ring without its seeds
    GatewayCrash,
    /// A gateway is paused with such commits in flight, and wakes after they have been resolved
    GatewayPause,
    /// A gateway with such commits in flight is cut off from all nodes
    GatewayCutOff,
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
    /// A node leaves, and another joins only later
    Shrink,
    /// A node joins, and another leaves only later
    Join,
    /// A minority of a group is lost for good, and new nodes join
    Replace,
    /// One node is lost, and another is killed every 3 s while copies are slow; both must be replaced
    CrashLoop,
    /// All nodes lose power
    Blackout,
    /// All nodes lose power again and again, and what they have not synced is lost or garbled
    PowerCuts,
    /// A minority of a group loses power, and the blocks of its next write to the WAL are garbled
    Garble,
    /// The same on all nodes
    GarbleAll,
    /// Nodes restart with wall clocks that are hours off, and that stay so
    Clocks,
    /// The wall clocks of two running nodes jump by hours, one forwards and one backwards, which must be reported
    ClockJump,
    /// Two nodes restart with such clocks
    ClockAtRestart,
    /// Two new nodes join with such clocks, and later two old ones leave
    ClockAtJoin,
    /// Kills, reboots, pauses, partitions and slow syncs overlap
    Storm,
    /// The ring is cut in two, in one direction or both
    Partition,
    /// A random half of the nodes cannot reach the other
    Halves,
    /// Any number of nodes hear the others, but are not heard
    Unheard,
    /// A site is cut off, and the others must serve
    LostSite,
    /// Single nodes keep losing their peers or their clients
    Flapping,
    /// An operator runs `torc recover` at a site that is only cut off
    RecoverInPartition,
    /// A node with an empty disk is refilled over links of 25 to 100 Mbit/s
    SlowLink,
    /// A minority of a group comes back with empty disks
    Wipe,
    /// The same with old disks
    OldDisks,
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
    /// A group loses power and is replaced, and then comes back, mostly on old disks
    Revival,
    /// The same, but it is at first cut off from all other nodes
    RevivalCutOff,
    /// Three members of a group die for good, ten seconds apart, while copies are slow
    Deaths,
    /// A copy of a paused node's folder is started elsewhere, and the original wakes
    Twin,
    /// A copy of a node's folder is started elsewhere while the original runs
    TwinBeside,
    /// A node is paused, a copy of its folder votes while a minority is cut off and is then killed, and the node wakes
    TwinDies,
    /// The same, but the copy is still running when the node wakes
    TwinStays,
    /// Bits flip in a node's files
    Damage,
    /// One bit flips in the tables of each of three members of a group, in different keys
    FlippedTables,
    /// The same in their files of large values
    FlippedValues,
    /// The same in their WALs
    FlippedWal,
    /// Three pages of a large value are ruined on each of three members of a group, in different keys
    RuinedValues,
    /// The writes of a minority of a group fail for five seconds
    FailingDisk,
    /// Clients fill the disks of all nodes
    FullDisks,
    /// Another program fills the disks of all nodes
    FilledDisks,
    /// Clients ask for three times what links of 100 Mbit/s can carry
    FullLinks,
    /// A node is started twice, on a folder of another format, in plain text beyond loopback, and to join another ring
    Misuse,
    /// All nodes lose power, an operator runs `torc recover` without two, and those return later
    Recover,
    /// The same, but the two are only cut off
    MistakenRecovery,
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
    /// What a ring meets every day: crashes, pauses, partitions, changes of members and lost disks.
    pub const ORDINARY: [Self; 15] = [
        Self::Crash,
        Self::Interrupt,
        Self::Coordinator,
        Self::Pause,
        Self::Leave,
        Self::Shrink,
        Self::Join,
        Self::Replace,
        Self::Blackout,
        Self::Halves,
        Self::Unheard,
        Self::LostSite,
        Self::Wipe,
        Self::OldDisks,
        Self::FailingDisk,
    ];

    /// A wrong answer that is sure to come would hide those of the faults after it.
    pub fn usual() -> impl Iterator<Item = Self> {
        Self::value_variants().iter().copied().filter(|it| *it != Self::MemorySnapshotsCutOff)
    }

    /// These have aimed writers too. The others are written for five replicas and two spare nodes, and many bring a
    /// load of their own.
    pub fn fits_any_ring(self) -> bool {
        Self::ORDINARY.contains(&self)
            || matches!(
                self,
                Self::CrashLoop
                    | Self::GatewayCrash
                    | Self::GatewayPause
                    | Self::GatewayCutOff
                    | Self::Garble
                    | Self::GarbleAll
                    | Self::ClockJump
                    | Self::ClockAtRestart
                    | Self::ClockAtJoin
                    | Self::Revival
                    | Self::RevivalCutOff
                    | Self::Twin
                    | Self::TwinBeside
                    | Self::TwinDies
                    | Self::TwinStays
            )
    }

    pub async fn strike(self, stage: &mut Stage<'_>) -> Result<()> {
        stage.set_syncs(&stage.ring.running(), stage.args.sync_ms)?;
        match self {
            Self::Crash => stage.crash().await,
            Self::Interrupt => stage.interrupt().await,
            Self::Coordinator => stage.coordinator().await,
            Self::GatewayCrash => stage.gateway_crash().await,
            Self::GatewayPause => stage.gateway_pause().await,
            Self::GatewayCutOff => stage.gateway_cut_off().await,
            Self::Kill => stage.kill().await,
            Self::KillRest => stage.kill_rest().await,
            Self::LostMajority => stage.lost_majority().await,
            Self::Pause => stage.pause().await,
            Self::Freeze => stage.freeze().await,
            Self::Stalls => stage.stalls().await,
            Self::Restart => stage.restart().await,
            Self::Leave => stage.leave().await,
            Self::Shrink => stage.shrink().await,
            Self::Join => stage.join().await,
            Self::Replace => stage.replace().await,
            Self::CrashLoop => stage.crash_loop().await,
            Self::Blackout => stage.blackout().await,
            Self::PowerCuts => stage.power_cuts().await,
            Self::Garble => stage.garble(false).await,
            Self::GarbleAll => stage.garble(true).await,
            Self::Clocks => stage.clocks().await,
            Self::ClockJump => stage.falsify_clocks(When::WhileRunning).await,
            Self::ClockAtRestart => stage.falsify_clocks(When::AtRestart).await,
            Self::ClockAtJoin => stage.falsify_clocks(When::BeforeJoining).await,
            Self::Storm => stage.storm().await,
            Self::Partition => stage.partition().await,
            Self::Halves => stage.halves().await,
            Self::Unheard => stage.unheard().await,
            Self::LostSite => stage.lost_site().await,
            Self::Flapping => stage.flapping().await,
            Self::RecoverInPartition => stage.recover_in_partition().await,
            Self::SlowLink => stage.slow_link().await,
            Self::Wipe => stage.wipe().await,
            Self::OldDisks => stage.old_disks().await,
            Self::RollBack => stage.roll_back().await,
            Self::MemorySnapshots => stage.memory_snapshots(false).await,
            Self::MemorySnapshotsCutOff => stage.memory_snapshots(true).await,
            Self::FormerGroup => stage.former_group(false).await,
            Self::FormerGroupCutOff => stage.former_group(true).await,
            Self::Revival => stage.revival(false).await,
            Self::RevivalCutOff => stage.revival(true).await,
            Self::Deaths => stage.deaths().await,
            Self::Twin => stage.twin().await,
            Self::TwinBeside => stage.twin_beside().await,
            Self::TwinDies => stage.twin_instead(Fate::Dies).await,
            Self::TwinStays => stage.twin_instead(Fate::Stays).await,
            Self::Damage => stage.damage().await,
            Self::FlippedTables => stage.flipped_bits(Damage::BitInTables).await,
            Self::FlippedValues => stage.flipped_bits(Damage::BitInValues).await,
            Self::FlippedWal => stage.flipped_bits(Damage::BitInWal).await,
            Self::RuinedValues => stage.flipped_bits(Damage::PagesOfValues).await,
            Self::FailingDisk => stage.failing_disk().await,
            Self::FullDisks => stage.full_disks(Filler::Clients).await,
            Self::FilledDisks => stage.full_disks(Filler::AnotherProgram).await,
            Self::FullLinks => stage.full_links().await,
            Self::Misuse => stage.misuse().await,
            Self::Recover => stage.recover(false).await,
            Self::MistakenRecovery => stage.recover(true).await,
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
            Self::PowerCuts | Self::Garble | Self::GarbleAll => &[8, 15, 68, 69],
            Self::Clocks | Self::ClockJump | Self::ClockAtRestart | Self::ClockAtJoin => &[8, 11],
            Self::Leave | Self::Shrink | Self::Join => &[6, 19],
            Self::RecoverInPartition => &[10],
            Self::Wipe | Self::SlowLink => &[9],
            Self::RollBack | Self::OldDisks => &[9, 21],
            Self::FormerGroup | Self::FormerGroupCutOff | Self::Revival | Self::RevivalCutOff => &[9, 10],
            Self::MemorySnapshots | Self::MemorySnapshotsCutOff => &[9, 10],
            Self::Deaths => &[8, 17],
            Self::Twin | Self::TwinBeside | Self::TwinDies | Self::TwinStays => &[20],
            Self::Damage
            | Self::FlippedTables
            | Self::FlippedValues
            | Self::FlippedWal
            | Self::RuinedValues => &[70],
            Self::FailingDisk | Self::FullDisks | Self::FilledDisks => &[71],
            Self::Recover | Self::MistakenRecovery => &[10, 16],
            Self::LongAbsence => &[8, 33],
            Self::Orphans | Self::ManyWatchers | Self::LargeValues | Self::FullLinks => &[8, 24],
            _ => &[8],
        }
    }
}

impl Display for Fault {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

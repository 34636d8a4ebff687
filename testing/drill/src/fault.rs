//! The faults that a drill can inject, as `--faults` names them.

use std::fmt::{self, Display, Formatter};

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Fault {
    /// kill -9 of a node with commits in flight, whose keys must be free within 10 s; then a restart
    Coordinator,
    /// kill -9, and a restart
    Kill,
    /// SIGINT, and a restart
    Restart,
    /// SIGSTOP, and later SIGCONT
    Pause,
    /// SIGTERM, and later a new node
    Leave,
    /// A new node, and later SIGTERM to an old one
    Join,
    /// kill -9, the disk deleted, and a new node at a new address
    Replace,
    /// kill -9, and a restart with an empty disk
    Wipe,
    /// kill -9, and a restart with an old copy of the disk
    Rollback,
    /// Writes to the disk fail, and later a restart with room
    FullDisk,
    /// kill -9 of all nodes at once, and a restart
    Blackout,
    /// kill -9, the blocks of the next write to the WAL garbled, and a restart
    Garble,
    /// The same, for all nodes at once
    GarbleAll,
    /// One site cannot reach the others
    PartitionSite,
    /// A random half of the nodes cannot reach the other
    PartitionHalves,
    /// Some nodes hear the others, but are not heard
    PartitionOneWay,
    /// A copy of a running node's disk starts at another address; one of the two must exit and say why
    Twin,
    /// A node is paused, a copy of its disk votes while a minority is cut off and is then killed, and the node wakes
    TwinDies,
    /// The same, but the copy is still running when the node wakes; one of the two must exit and say why
    TwinStays,
    /// The members of a group are replaced, and later all come back, most of them on copies of their disks from before
    Revival,
    /// The same, but they come back cut off from the rest
    RevivalCutOff,
    /// One node is lost, and another is killed every 3 s while copies are slow; both must be replaced
    CrashLoop,
    /// The wall clocks of two running nodes jump by hours, one forwards and one backwards
    ClockJump,
    /// Two nodes restart with such clocks
    ClockAtRestart,
    /// Two new nodes join with such clocks, and later SIGTERM to two old ones
    ClockAtJoin,
}

impl Fault {
    /// Whether it is a crash, a pause, a partition, a change of members or a lost disk, and not one of the rarer faults.
    pub(crate) fn is_everyday(self) -> bool {
        !matches!(
            self,
            Self::Garble
                | Self::GarbleAll
                | Self::Twin
                | Self::TwinDies
                | Self::TwinStays
                | Self::Revival
                | Self::RevivalCutOff
                | Self::CrashLoop
                | Self::ClockJump
                | Self::ClockAtRestart
                | Self::ClockAtJoin
        )
    }

    pub(crate) fn needs_firewall(self) -> bool {
        matches!(
            self,
            Self::PartitionSite
                | Self::PartitionHalves
                | Self::PartitionOneWay
                | Self::TwinDies
                | Self::TwinStays
                | Self::RevivalCutOff
        )
    }
}

impl Display for Fault {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.to_possible_value().map_or(Ok(()), |value| f.write_str(value.get_name()))
    }
}

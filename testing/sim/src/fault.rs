//! The classes of fault that a run can have, as `--faults` names them.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Fault {
    Loss,
    Duplication,
    /// Reordering, slow links, kinds of message that straggle, and packets that take seconds.
    Delay,
    /// Some links hold up or lose one kind of message.
    Grudge,
    /// Skew and drift, and clocks that stay apart.
    Clock,
    /// Live peers are declared dead.
    Suspicion,
    /// Slow syncs, and disks that hang.
    SlowDisk,
    Partition,
    Pause,
    /// Of one node, a site or the whole ring, with a restart.
    Crash,
    /// The same, on drives that garble the blocks which they are writing.
    GarbledWrite,
    /// In the middle of a turn of a commit.
    CoordinatorCrash,
    Join,
    Leave,
    /// A machine is lost for good, and a new one comes at a new address.
    Replace,
    Wipe,
    RollBack,
    /// A node or a site falls behind with its input.
    Overload,
    /// A copy of a disk runs beside the original.
    Twin,
    /// A node restarts again and again. After the healing, it may do so beside a dead member.
    CrashLoop,
    /// A wall clock is set hours ahead or back, or a monotonic clock leaps ahead.
    ClockJump,
    /// After the healing, a segment loses its majority in the midst of commits.
    Stranding,
    /// After the healing, a minority of a group is destroyed in the midst of handoffs, and the others are killed.
    Survivors,
    /// After the healing, a minority of a group is away, and another member starts on an old disk with a live token.
    OldSurvivor,
    /// A node appoints itself as the sequencer for no reason.
    Usurper,
    /// An operator recovers a ring that does not need it, mostly with no consent to any loss.
    Recovery,
    /// An operator on one side of a cut gives up the other.
    MistakenRecovery,
    /// Most or all of a group's disks are destroyed at once, and an operator gives them up.
    Disaster,
    /// Several disks lose the rows of different ranges of keys.
    Damage,
    /// For a while, the links of a node, a site or the whole ring are too narrow for their traffic.
    NarrowLink,
    /// The same for their disks.
    NarrowDisk,
    /// For a while, they stand still again and again, each time for less than a failure detector would notice.
    Stall,
    /// Their disks have no room, for a while or until the faults end.
    FullDisk,
}

impl Fault {
    pub const RECOVERIES: [Self; 3] = [Self::Recovery, Self::MistakenRecovery, Self::Disaster];

    /// Whether the nemesis injects it as an event. The others are set in the weather or
    /// the ring's spec and never let up, or come after the healing.
    pub fn strikes(self) -> bool {
        !matches!(
            self,
            Self::Loss
                | Self::Duplication
                | Self::Delay
                | Self::Clock
                | Self::Suspicion
                | Self::Stranding
                | Self::Survivors
                | Self::OldSurvivor
        )
    }
}

//! Counts of what a node has done, for metrics and to prove that tests reach the rare paths.

use strum::{EnumCount, IntoStaticStr, VariantArray};

use super::refusals::RefusalReason;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, VariantArray, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    RequestAnswered,
    RequestRefused,
    RequestShed,
    Committed,
    Aborted,
    /// A transaction was locked in one view, and its commit confirmed in a later one that seats another node.
    CommitStraddledHandoff,
    /// An undecided transaction was carried to a newcomer.
    IntentInherited,
    CommitRecovered,
    /// A manager repeated the proposal of a silent coordinator, since readers were waiting.
    CommitSeconded,
    IntentExpired,
    CommitStamped,
    /// It was stamped and proposed by named replicas.
    CommitChained,
    /// They did not get the votes through, so the coordinator asked for stamps itself.
    ChainTakenOver,
    SnapshotQuiet,
    SnapshotStamped,
    /// The view that stamped was none of those that were read.
    SnapshotStampedElsewhere,
    /// A reader met the writers of two stampers at once.
    RivalStampers,
    SnapshotFenced,
    FenceDropped,
    PrepareDeferred,
    /// It met the locks of a junior.
    PrepareWaited,
    /// A read was answered from another's round.
    ReadShared,
    /// So was a page, at one of its replicas.
    PageShared,
    ValueRefetched,
    /// A reader had to ask for tombstones, to settle a key on which the replicas differed.
    PageInDoubt,
    Hedged,
    /// A packet from or to a crowded node went by way of a third.
    #[strum(serialize = "funnelled")]
    Relayed,
    LookupBegun,
    Suspected,
    ViewChosen,
    /// A proposer found that another node had claimed the same change of view first.
    RivalClaim,
    SegmentSplit,
    #[strum(serialize = "segments_joined")]
    SegmentsMerged,
    SeatRepaired,
    SeatMoved,
    /// This node learned that it had been replaced while it was running.
    EvictedAlive,
    #[strum(serialize = "merged_from_majority")]
    CaughtUpFromMajority,
    #[strum(serialize = "merged_from_roll_call")]
    CaughtUpFromRollCall,
    RecoveredByOperator,
    /// A disk was too stale to be a head start.
    CopiedInFull,
    BytesCopied,
    #[strum(serialize = "versions_levelled")]
    VersionsSynchronized,
    /// This and `DecisionsForgotten` count runs of rows: about a second's worth in one segment.
    VersionsCollected,
    TombstonesCollected,
    DecisionsForgotten,
    /// Some segment did not confirm a commit in good time, so its managers keep it apart from their dockets.
    CommitRetained,
}

#[derive(Clone, Debug)]
pub struct Events {
    events: [u64; Event::COUNT],
    refusals: [u64; RefusalReason::COUNT],
}

impl Default for Events {
    fn default() -> Self {
        Self { events: [0; Event::COUNT], refusals: [0; RefusalReason::COUNT] }
    }
}

impl Events {
    pub fn add(&mut self, event: Event, count: u64) {
        self.events[event as usize] += count;
    }

    pub fn get(&self, event: Event) -> u64 {
        self.events[event as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = (Event, u64)> {
        Event::VARIANTS.iter().copied().zip(self.events)
    }

    pub fn add_refusals(&mut self, reason: RefusalReason, count: u64) {
        self.refusals[reason as usize] += count;
    }

    pub fn refused_for(&self, reason: RefusalReason) -> u64 {
        self.refusals[reason as usize]
    }

    pub fn refusals(&self) -> impl Iterator<Item = (RefusalReason, u64)> {
        RefusalReason::VARIANTS.iter().copied().zip(self.refusals)
    }

    pub fn add_all(&mut self, other: &Events) {
        for (event, count) in other.iter() {
            self.add(event, count);
        }
        for (reason, count) in other.refusals() {
            self.add_refusals(reason, count);
        }
    }
}

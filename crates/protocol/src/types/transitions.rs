//! What a node has decided about a segment or a stalled commit, and why, for its driver to log.
//!
//! These reports never leave the node in a packet, and nothing in the protocol depends on them.

use std::fmt;
use std::sync::Arc;

use strum::{Display, IntoStaticStr};

use super::identity::{Era, Peer};
use super::keys::{Key, KeyRange};
use super::loss::TornRevisions;
use super::report::Ailment;
use super::time::Timestamp;

#[derive(Clone, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Transition {
    /// This node has invited `candidate` to copy the segment and then take `member`'s seat.
    SeatOffered {
        view: ViewName,
        member: Peer,
        candidate: Peer,
        cause: OfferCause,
        is_hot: bool,
    },
    /// An offer of this node's has ended in an eviction. Only this node knows what was wrong with the member.
    MemberEvicted {
        view: ViewName,
        member: Peer,
        newcomer: Peer,
        absence: Absence,
    },
    /// A quorum has accepted a view that this node proposed. A split is reported once for each half.
    ViewChosen {
        view: ViewName,
        cause: ViewCause,
        changes: Vec<SeatChange>,
    },
    /// This node has moved on to a view. The changes are since the last view that it knew, if it knew one.
    ViewAdopted {
        view: ViewName,
        changes: Vec<SeatChange>,
        is_hot: bool,
    },
    /// This node was a voter, and has learned that it was replaced without having given its seat away.
    EvictedAlive {
        view: ViewName,
    },
    /// A majority of another group has copies of these keys, and neither view descends from the other.
    Halted {
        view: ViewName,
        rival: ViewName,
    },
    /// This node has fetched so many ranges of keys again, which it had lost to damage.
    Mended {
        view: ViewName,
        holes: usize,
    },
    /// Old versions that it had lost to damage could not be fetched again.
    HistoryLost {
        view: ViewName,
    },
    /// This node was a learner, and may now vote.
    CaughtUp {
        view: ViewName,
        sources: Vec<Peer>,
        by_roll_call: bool,
    },
    /// This node has settled a stalled transaction with a higher ballot.
    CommitRecovered {
        txn: TxnName,
        outcome: TxnOutcome,
        cause: RecoveryCause,
    },
    /// This node set out to do so, and found that somebody else had finished the transaction.
    OutcomeLearned {
        txn: TxnName,
        outcome: TxnOutcome,
        cause: RecoveryCause,
    },
    /// This node appointed itself or a neighbour as the sequencer.
    SequencerAppointed {
        former: Peer,
        successor: Peer,
        cause: SuccessionCause,
    },
    /// These ranges did not confirm a commit in good time, so its managers will go on announcing it.
    CommitRetained {
        txn: TxnName,
        unconfirmed: Vec<KeyRange>,
    },
    /// The account of its readers' memory was wrong by so much, and has been put right. Only the first time is reported.
    ReadMemoryMiscounted {
        bytes: usize,
    },
    /// No node of another site answers any more.
    SiteAway {
        site: Arc<str>,
    },
    SiteBack {
        site: Arc<str>,
    },
    CutOff,
    NoLongerCutOff,
    /// This node does much worse than its peers, which will ask it last.
    BecameSlow {
        ailment: Ailment,
    },
    NoLongerSlow,
    /// It has done so for long, and gives up its seats and its clients.
    FellSick {
        ailment: Ailment,
    },
    NoLongerSick,
    CapacityChanged {
        percent: u8,
    },
    /// This node has signed a recovery's seal, and waits for the plan.
    Sealed {
        era: Era,
    },
    SealReleased {
        era: Era,
    },
    /// It has installed the plan, and is about to restart.
    EraBegun {
        era: Era,
    },
    /// The managers of a transaction that had locked these keys here were given up. Its writes stay only if a copy had them.
    OrphanDropped {
        txn: TxnName,
        keys: Vec<Key>,
    },
    /// The plan that this node installs gives writes up.
    KeptInPart(TornRevisions),
    /// An old disk rejoins a group that has collected the history in which that disk's last write would show.
    WriteUntraced {
        key: Key,
        at: Timestamp,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum SuccessionCause {
    #[strum(to_string = "this node is nearer to the other sites, or in better health")]
    BetterPlaced,
    #[strum(to_string = "that node has more time than this one")]
    LessBusy,
    #[strum(to_string = "neither this node nor another got an answer from it")]
    Silent,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ViewName {
    pub range: KeyRange,
    pub epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TxnName {
    /// As packet traces show it.
    pub id: String,
    /// The replicas of this key are the transaction's managers.
    pub anchor: Key,
}

/// How one seat differs between two views.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeatChange {
    Moved { from: Peer, to: Peer },
    Evicted { from: Peer, to: Peer },
    Restarted(Peer),
}

/// Why a member is to be evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
pub enum Absence {
    #[strum(to_string = "the failure detector suspects it")]
    Suspected,
    #[strum(to_string = "it sends no heartbeats")]
    Silent,
    #[strum(to_string = "it keeps restarting")]
    Restarting,
    #[strum(to_string = "its catch-ups keep failing")]
    Stuck,
    #[strum(to_string = "an operator has given it up")]
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
pub enum OfferCause {
    #[strum(to_string = "{0}")]
    Repair(Absence),
    #[strum(to_string = "{0}, and a thin member can vote in its place at once")]
    Thin(Absence),
    #[strum(to_string = "it is out of room")]
    Fullness,
    #[strum(to_string = "it is thin, and the seat needs a full copy")]
    Fill,
    #[strum(to_string = "it is thin, and the seat's last full member is back")]
    Return,
    #[strum(to_string = "it is leaving")]
    Leave,
    #[strum(to_string = "it has long been slower than its peers")]
    Sickness,
    #[strum(to_string = "the segment is very busy, and another node has more time for it")]
    Hosting,
    #[strum(to_string = "the group should be spread over more sites or hosts")]
    Placement,
    #[strum(to_string = "it has more than its share of the work")]
    Work,
    #[strum(to_string = "it holds far too much")]
    Room,
    #[strum(to_string = "it holds more than its share of the data near these keys")]
    Crowding,
    #[strum(to_string = "the segment needs its neighbour's members in order to merge with it")]
    Alignment,
}

impl OfferCause {
    /// Whether the group lacks a vote or a copy until the offer has been taken up.
    pub(crate) fn is_repair(self) -> bool {
        matches!(self, Self::Repair(_) | Self::Thin(_) | Self::Fill | Self::Return)
    }

    /// Whether any node with room will do, if the well placed ones fail.
    pub(crate) fn is_pressing(self) -> bool {
        self.is_repair() || matches!(self, Self::Leave | Self::Fullness)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
#[strum(serialize_all = "lowercase")]
pub enum ViewCause {
    Founding,
    #[strum(to_string = "repair with a thin member")]
    ThinRepair,
    Repair,
    Leave,
    Placement,
    Balance,
    #[strum(to_string = "a candidate that withdraws")]
    Withdrawal,
    #[strum(to_string = "a member's restart")]
    Restart,
    #[strum(to_string = "the suspension of a member that stays away")]
    Suspension,
    #[strum(to_string = "the vacating of a seat whose member stays away")]
    Vacancy,
    Split,
    #[strum(to_string = "a step towards a merge")]
    MergePrepared,
    #[strum(to_string = "a merge that was called off")]
    MergeAbandoned,
    Merge,
    #[strum(to_string = "a step towards opening a cover")]
    CoverListed,
    #[strum(to_string = "the opening of a cover")]
    CoverOpened,
    #[strum(to_string = "the closing of a cover")]
    CoverClosed,
    #[strum(to_string = "a cover that has been closed")]
    CoverUnlisted,
    /// Paxos obliges a proposer to finish what some member has already accepted, in place of its own proposal.
    #[strum(to_string = "an earlier proposal that was left unfinished")]
    EarlierProposal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
pub enum RecoveryCause {
    #[strum(to_string = "its coordinator is silent")]
    SilentCoordinator,
    #[strum(to_string = "its coordinator is done with it, but no outcome arrived")]
    OutcomeLost,
    #[strum(to_string = "it is overdue, although its coordinator is still heard")]
    Overdue,
    #[strum(to_string = "its intent was inherited from another replica or an earlier run")]
    Inherited,
    #[strum(to_string = "its transaction record was left open")]
    OpenRecord,
    #[strum(to_string = "this node coordinates it, and its request timed out before the outcome was known")]
    TimedOut,
    #[strum(to_string = "this node coordinates it, and could not get its own proposal accepted")]
    Interrupted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TxnOutcome {
    Committed(Timestamp),
    Aborted,
    /// The managers no longer remember it. It either never committed, or was applied long ago.
    Forgotten,
}

impl Transition {
    /// Whether it also happens in a ring in which nothing fails, or only repeats what another node reports.
    pub fn is_routine(&self) -> bool {
        match self {
            Self::ViewChosen { changes, .. } => {
                !changes.iter().any(|change| matches!(change, SeatChange::Evicted { .. }))
            }
            // Many clients notice whatever happens to a hot segment, or to the sequencer.
            Self::SeatOffered { is_hot, .. } | Self::ViewAdopted { is_hot, .. } => !is_hot,
            Self::CaughtUp { .. } | Self::OutcomeLearned { .. } => true,
            Self::SequencerAppointed { .. }
            | Self::MemberEvicted { .. }
            | Self::EvictedAlive { .. }
            | Self::Mended { .. }
            | Self::HistoryLost { .. }
            | Self::Halted { .. }
            | Self::CommitRecovered { .. }
            | Self::CommitRetained { .. }
            | Self::ReadMemoryMiscounted { .. }
            | Self::SiteAway { .. }
            | Self::SiteBack { .. }
            | Self::CutOff
            | Self::NoLongerCutOff
            | Self::BecameSlow { .. }
            | Self::NoLongerSlow
            | Self::FellSick { .. }
            | Self::NoLongerSick
            | Self::CapacityChanged { .. }
            | Self::Sealed { .. }
            | Self::SealReleased { .. }
            | Self::EraBegun { .. }
            | Self::KeptInPart { .. }
            | Self::WriteUntraced { .. }
            | Self::OrphanDropped { .. } => false,
        }
    }
}

impl fmt::Display for Transition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::SeatOffered { view, member, candidate, cause, .. } => {
                write!(f, "offered {}'s seat in {view} to {}: {cause}", member.address, candidate.address)
            }
            Self::MemberEvicted { view, member, newcomer, absence } => {
                write!(f, "evicted {} in favour of {} in {view}: {absence}", member.address, newcomer.address)
            }
            Self::ViewChosen { view, cause, changes } => {
                write!(f, "chose {view} because of {cause}")?;
                changes.iter().try_for_each(|change| write!(f, "; {change}"))
            }
            Self::ViewAdopted { view, changes, .. } => {
                write!(f, "adopted {view}")?;
                changes.iter().try_for_each(|change| write!(f, "; {change}"))
            }
            Self::EvictedAlive { view } => write!(f, "this node was running, but {view} has evicted it"),
            Self::Halted { view, rival } => {
                write!(f, "stopped serving {view}, because another group has {rival}; see `torc status`")
            }
            Self::HistoryLost { view } => {
                write!(f, "gave up damaged old versions in {view}; reads of them are refused as compacted")
            }
            Self::Mended { view, holes } => {
                write!(f, "mended {holes} damaged ranges of keys in {view} from other replicas")
            }
            Self::CaughtUp { view, sources, by_roll_call } => {
                let quorum = if *by_roll_call { "a roll call" } else { "a majority" };
                let addresses: Vec<_> = sources.iter().map(|source| source.address).collect();
                write!(f, "caught up in {view} from {quorum}: {addresses:?}")
            }
            Self::CommitRecovered { txn, outcome, cause } => {
                write!(f, "recovered {txn} as {outcome}: {cause}")
            }
            Self::OutcomeLearned { txn, outcome, cause } => {
                write!(f, "found {txn} already {outcome}, on asking because {cause}")
            }
            Self::SequencerAppointed { former, successor, cause } => {
                write!(
                    f,
                    "appointed {} as the sequencer in place of {}: {cause}",
                    successor.address, former.address
                )
            }
            Self::CommitRetained { txn, unconfirmed } => {
                write!(f, "left {txn} with its managers: {unconfirmed:?} did not confirm the commit in time")
            }
            Self::ReadMemoryMiscounted { bytes } => {
                write!(
                    f,
                    "counted {bytes} bytes for a reader that could not let go of them; please report this bug"
                )
            }
            Self::Sealed { era } => write!(f, "paused for a recovery, which is to begin era {era}"),
            Self::SealReleased { era } => write!(f, "the recovery for era {era} has been called off"),
            Self::EraBegun { era } => write!(f, "installed the plan of era {era}"),
            Self::OrphanDropped { txn, keys } => {
                write!(f, "dropped {txn}, whose outcome was lost in a recovery; it would have written")?;
                keys.iter().try_for_each(|key| write!(f, " \"{}\"", key.escape_ascii()))
            }
            Self::KeptInPart(revisions) => write!(f, "a recovery has given up writes; {revisions}"),
            Self::WriteUntraced { key, at } => write!(
                f,
                "this disk is an old copy, and its group can no longer tell whether it had the disk's last write, of \"{}\" at \
                 revision {}; if restored machines have served by themselves, their writes up to that are lost",
                key.escape_ascii(),
                at.0
            ),
            Self::SiteAway { site } => write!(f, "no node at site {site} answers"),
            Self::SiteBack { site } => write!(f, "site {site} answers again"),
            Self::CutOff => {
                f.write_str("this node reaches no majority of any segment, and refuses its clients")
            }
            Self::NoLongerCutOff => f.write_str("this node reaches the ring again"),
            Self::BecameSlow { ailment } => write!(f, "this node is slower than its peers: {ailment}"),
            Self::NoLongerSlow => f.write_str("this node keeps up with its peers again"),
            Self::FellSick { ailment } => {
                write!(
                    f,
                    "this node has long been slow, and gives up its replicas and its clients: {ailment}"
                )
            }
            Self::CapacityChanged { percent } => {
                write!(f, "this node now takes {percent}% of a full share of the replicas")
            }
            Self::NoLongerSick => {
                f.write_str("this node has recovered, and takes replicas and clients again")
            }
        }
    }
}

impl fmt::Display for ViewName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "epoch {} of {:?}", self.epoch, self.range)
    }
}

impl fmt::Display for TxnName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (anchored at \"{}\")", self.id, self.anchor.escape_ascii())
    }
}

impl fmt::Display for SeatChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Moved { from, to } => write!(f, "{} takes over from {}", to.address, from.address),
            Self::Evicted { from, to } => write!(f, "{} replaces the evicted {}", to.address, from.address),
            Self::Restarted(member) => write!(f, "{} has restarted", member.address),
        }
    }
}

impl fmt::Display for TxnOutcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Committed(at) => write!(f, "committed at revision {}", at.0),
            Self::Aborted => f.write_str("aborted"),
            Self::Forgotten => f.write_str("forgotten"),
        }
    }
}

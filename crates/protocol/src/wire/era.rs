//! What a recovery says to the nodes and hears from them, and the plan with which an era begins.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::commit_note::CommitNote;
use super::epoch::Epoch;
use super::pedigree::Pedigree;
use super::txn::{Proposal, TxnId};
use super::view::View;
use super::witness::Milestone;
use crate::types::keys::prefix_range;
use crate::types::leaps::Leaps;
use crate::types::loss::TornRevisions;
use crate::types::reserved::{ATTACHMENTS, RECEIPTS, list_of};
use crate::types::{
    Coverage, Era, Incarnation, Key, KeyRange, Location, Loss, NodeId, Peer, ReplicaId, RingConfig, Sender,
    Timestamp, Versioned, Versions, WIRE,
};

/// The part of a plan that every node of the era keeps. That of the first era is empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PlanSummary {
    pub era: Era,
    /// The eras from which it descends.
    pub former: Vec<Era>,
    /// In the order of their nodes.
    pub signatures: Vec<Signature>,
    /// At or above every timestamp that a signer has served.
    pub began_at: Timestamp,
    /// The epochs that signers knew of beyond the views on which it builds. They forget those when they install it.
    pub later_epochs: Vec<(NodeId, KeyRange, Epoch)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Signature {
    pub node: NodeId,
    /// Another copy of its disk may sign the same seal, with other contents.
    pub sealed_in: Incarnation,
    /// How many its share has.
    pub assignments: u32,
    /// Whether a witness had objected to its disk. That too is forgotten by installing the plan.
    pub is_refuted: bool,
}

impl PlanSummary {
    pub fn signature_of(&self, node: NodeId) -> Option<&Signature> {
        Some(&self.signatures[self.signatures.binary_search_by_key(&node, |it| it.node).ok()?])
    }

    pub fn has_signer(&self, node: NodeId) -> bool {
        self.signature_of(node).is_some()
    }

    /// How many assignments the node has, if the plan was made from the disk that this run has sealed.
    pub fn share_of(&self, node: NodeId, sealed_in: Option<Incarnation>) -> Option<usize> {
        self.signature_of(node).filter(|it| Some(it.sealed_in) == sealed_in).map(|it| it.assignments as usize)
    }
}

/// A segment's first view in a new era.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub view: Arc<View>,
    /// Intents that are anchored here and lie in ranges which have lost writes. Those who confirmed them may be gone.
    pub unconfirmed: Vec<IntentName>,
    /// What some signer knows to have committed, and some source has only locked. The sources apply it as they install the plan.
    pub commits: Vec<Arc<CommitNote>>,
}

impl Assignment {
    /// For sending or storing. A wide commit's note describes all its segments, so only the first to need it gets more than its name.
    pub fn without_repeated_notes(assignments: &[Self]) -> Vec<Self> {
        let (mut assignments, mut seen) = (assignments.to_vec(), BTreeSet::new());
        for note in assignments.iter_mut().flat_map(|it| &mut it.commits) {
            if note.is_whole() && !seen.insert((note.id, note.at)) {
                *note = CommitNote::bare(note.id, note.at);
            }
        }
        assignments
    }

    /// Undoes that.
    pub fn with_repeated_notes(mut assignments: Vec<Self>) -> Vec<Self> {
        let mut first = BTreeMap::new();
        for note in assignments.iter_mut().flat_map(|it| &mut it.commits) {
            *note = first.entry((note.id, note.at)).or_insert_with(|| note.clone()).clone();
        }
        assignments
    }

    fn serialize_all<S: Serializer>(assignments: &[Self], serializer: S) -> Result<S::Ok, S::Error> {
        Self::without_repeated_notes(assignments).serialize(serializer)
    }

    fn deserialize_all<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Self>, D::Error> {
        Vec::deserialize(deserializer).map(Self::with_repeated_notes)
    }
}

/// A plan as far as it concerns one node: the assignments whose views mention it. The arbiter's has them all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Share {
    pub summary: Arc<PlanSummary>,
    #[serde(serialize_with = "Assignment::serialize_all", deserialize_with = "Assignment::deserialize_all")]
    pub assignments: Vec<Assignment>,
    pub given_up: Arc<GivenUp>,
    /// Seals of the sender's era under which no plan will ever be installed.
    pub released: Vec<Era>,
}

impl Share {
    pub fn without_assignments(summary: Arc<PlanSummary>, given_up: Arc<GivenUp>) -> Self {
        Self { summary, assignments: Vec::new(), given_up, released: Vec::new() }
    }
}

/// What an operator has given up in order to begin an era.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GivenUp {
    /// Of all the recovery's rounds, for the command that finishes it.
    pub losses: Vec<Loss>,
    /// The eras that had put its signers out, or those of an era before it.
    pub eras: Vec<Era>,
    pub short_lists: ShortLists,
    /// No round has torn a transaction up to this. It says nothing without `losses`.
    pub torn_after: Timestamp,
    /// Of this era and of all those before it.
    pub leaps: Leaps,
}

impl GivenUp {
    pub fn torn_revisions(&self, plan: &PlanSummary) -> Option<TornRevisions> {
        (!self.losses.is_empty()).then_some(TornRevisions { after: self.torn_after, until: plan.began_at })
    }
}

/// What an operator has agreed to give up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Consent {
    pub losses: Vec<Loss>,
    pub nodes: BTreeSet<NodeId>,
    /// The runs that have answered from moved folders. Any older copy lacks them, and a later one counts them as copied.
    pub moved_runs: BTreeSet<Incarnation>,
}

/// Which leases' lists of keys or of receipts may lack a row because an orphan was dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ShortLists {
    /// Earlier recoveries may have dropped any up to then.
    pub any_up_to: Timestamp,
    /// The start of each list that this one's orphans write.
    pub starts: BTreeSet<Key>,
}

impl Default for ShortLists {
    fn default() -> Self {
        Self { any_up_to: Timestamp::MAX, starts: BTreeSet::new() }
    }
}

impl ShortLists {
    /// The time of the last recovery that may have dropped an orphan's write in `rows`, or a later one.
    pub fn last_drop_in(&self, rows: &KeyRange) -> Timestamp {
        let is_of_lists = [ATTACHMENTS, RECEIPTS].iter().any(|table| prefix_range(table).covers(rows));
        let from = list_of(&rows.start).unwrap_or_else(|| rows.start.clone());
        let is_named =
            self.starts.range(from..).next().is_some_and(|start| prefix_range(start).overlaps(rows));
        if is_of_lists && !is_named { self.any_up_to } else { Timestamp::MAX }
    }
}

/// An intent that writes something, without its contents.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct IntentName {
    pub id: TxnId,
    pub anchor: Key,
    pub scope: KeyRange,
}

/// What a recovery asks of one node. It may be lost, doubled or late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order(pub(crate) Action);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Action {
    /// Asks for the inventory, with details of these ranges, and changes nothing.
    Survey(Vec<KeyRange>),
    /// Asks the node to sign, if it is in `era` or has been sealed ever since it signed for that.
    Seal {
        seal: Era,
        ring: RingConfig,
        era: Era,
        detailed: Vec<KeyRange>,
        /// The run that installs the plan before anybody else is sent it. So it may release the seal if the command dies first.
        arbiter: Sender,
        /// A run that may release the seal too, until it is dismissed.
        deputy: Option<Sender>,
        /// Only the arbiter gets it.
        consent: Option<Arc<Consent>>,
    },
    /// Ends the right of this seal's deputy. Its arbiter gets no plan before that.
    Dismiss(Era),
    /// Asks which of these peers have not answered it lately, and has it ask them.
    Reach(Vec<Peer>),
    /// No plan will ever be installed under this seal.
    Release(Era),
    /// An `Install` that only the seal's arbiter obeys.
    Commit(Share),
    Install(Share),
    /// Asks for a response without the inventory.
    Poll,
}

/// A node's answer to any [`Order`]. All that it says is on the node's disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    pub(crate) peer: Peer,
    pub(crate) incarnation: Incarnation,
    /// A gateway may be the operator's own node. It only names its contacts.
    pub(crate) is_gateway: bool,
    pub(crate) client_address: SocketAddr,
    pub(crate) ring: Option<RingConfig>,
    pub(crate) era: Era,
    /// Those that it has signed since it last worked, the latest last.
    pub(crate) seals: Vec<Era>,
    /// The run in which it stopped working, if it is sealed.
    pub(crate) sealed_in: Option<Incarnation>,
    /// The seals that it may release as their deputy.
    pub(crate) deputy_of: Vec<Era>,
    /// It signs only higher seals.
    pub(crate) promised: Era,
    /// The segments in which it votes, or did when it signed.
    pub(crate) serving: Vec<KeyRange>,
    pub(crate) inventory: Option<Inventory>,
    /// The answer to a `Reach`.
    pub(crate) unreached: Option<Vec<Peer>>,
}

/// All that a plan needs to know of one disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub summary: Arc<PlanSummary>,
    pub incarnation: Incarnation,
    pub location: Location,
    /// Whether it would rather not be given seats.
    pub is_unwilling: bool,
    /// At or above every timestamp that it has served, in earlier runs too.
    pub clock: Timestamp,
    pub wall_clock: Timestamp,
    pub runs: DiskRuns,
    /// The latest milestones of the nodes whose witness it is.
    pub witnessed: Vec<(NodeId, Milestone)>,
    pub witnesses: Vec<(Peer, Location)>,
    /// Each with its client address, if that is known.
    pub contacts: Vec<(Peer, Option<SocketAddr>)>,
    pub holdings: Vec<Holding>,
    /// The newest views that it knows of segments in which it has nothing.
    pub records: Vec<(KeyRange, Epoch)>,
    pub intents: Vec<IntentName>,
    /// The starts of the leases' lists to which those add.
    pub lists_in_intents: Vec<(TxnId, Key)>,
    /// Only if details were asked for.
    pub outcomes: Outcomes,
    /// Likewise.
    pub hearings: Hearings,
    /// The views that it has used as a coordinator, in the ranges whose details were asked for.
    pub cached_views: Vec<Arc<View>>,
    /// From the share with which it began its era.
    pub given_up: Arc<GivenUp>,
    /// The seals that it has signed, if one of them is that of an era which has put it out.
    pub put_out_by: Vec<Era>,
}

/// What a disk knows of the transactions that may have left intents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    pub committed: Vec<Arc<CommitNote>>,
    /// What its open records have accepted, each with its anchor.
    pub accepted: Vec<(TxnId, Key, Proposal)>,
}

/// When a node last heard its peers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Hearings {
    pub clocks: Vec<(NodeId, Timestamp)>,
    /// Since then it has stored no values, whomever it has heard.
    pub had_room_at: Timestamp,
    /// Its history, and as much as the clocks may be out of date.
    pub recent: Duration,
}

/// The runs for which a disk speaks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DiskRuns {
    /// The oldest first, each with the count that the disk had when it ended.
    pub runs: Vec<Milestone>,
    /// Milestones up to this count concern only runs that are no longer listed.
    pub floor: u64,
    /// So many of the oldest runs wrote to other files, of which these are copies.
    pub copied: usize,
}

impl DiskRuns {
    /// Those that have written to these very files.
    pub fn since_copying(&self) -> impl Iterator<Item = Incarnation> {
        self.runs.iter().skip(self.copied).map(|it| it.run)
    }
}

/// A replica that has a seat or a whole copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub range: KeyRange,
    pub view: Arc<View>,
    pub has_stake: bool,
    pub coverage: Coverage,
    /// Whether its node was stopped for longer than the history while the ring ran, and it has not caught up since.
    pub has_been_away: bool,
    /// Whether it has yet to mend damaged history, which may lower its resolved timestamp.
    pub lacks_history: bool,
    pub replica_id: Option<ReplicaId>,
    pub caught_up_in: Option<Incarnation>,
    pub tombstone_gc_ts: Timestamp,
    pub halted_by: Option<Arc<View>>,
    pub outranked_by: Option<Arc<View>>,
    /// Whether it has voted after its view's end, or has run on without remembering that end and has not been cleared of it.
    pub is_outlived: bool,
    /// Whether it has accepted a next view that replaces a member.
    pub has_accepted_newcomer: bool,
    /// Only if details were asked for, since it is large.
    pub pedigree: Option<Pedigree>,
    pub has_whole_pedigree: bool,
}

impl Versioned for Order {
    const VERSIONS: Versions = WIRE;
}

impl Versioned for Response {
    const VERSIONS: Versions = WIRE;
}

impl Order {
    pub fn to_bytes(&self) -> Vec<u8> {
        self.to_labelled_bytes()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Self::from_labelled_bytes(bytes)
    }
}

impl Response {
    pub fn to_bytes(&self) -> Vec<u8> {
        self.to_labelled_bytes()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Self::from_labelled_bytes(bytes)
    }

    pub(crate) fn sender(&self) -> Sender {
        Sender { peer: self.peer, incarnation: self.incarnation }
    }

    pub fn peer(&self) -> Peer {
        self.peer
    }

    pub fn client_address(&self) -> SocketAddr {
        self.client_address
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Decision, KeyMeta};

    #[test]
    fn a_note_that_many_segments_need_is_sent_once() {
        let key_meta = KeyMeta { key: vec![0; 10_000].into(), created: Timestamp(1), generation: 2 };
        let decision = Decision::Commit { at: Timestamp(9), key_metas: vec![key_meta] };
        let commits = Vec::from_iter(CommitNote::of(TxnId::default(), &decision));
        let view = Arc::new(View::placeholder(KeyRange::ALL));
        let assignments = vec![Assignment { view, unconfirmed: Vec::new(), commits: commits.clone() }; 100];
        let share = Share { assignments, ..Share::without_assignments(Arc::default(), Arc::default()) };
        let bytes = Order(Action::Install(share)).to_bytes();
        assert!(bytes.len() < 20_000, "{} bytes", bytes.len());
        let Some(Order(Action::Install(read))) = Order::from_bytes(&bytes) else { panic!("it is not read") };
        assert_eq!(Vec::from_iter(read.assignments.into_iter().map(|it| it.commits)), vec![commits; 100]);
    }
}

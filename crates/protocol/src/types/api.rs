//! What a client can ask of the ring. Every request is a [`Transaction`], and strictly serializable unless it asks
//! for [`Read::POSSIBLY_STALE`].

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::atomic::{Atomic, MAX_APPENDED_BYTES};
use super::bulk_file::BulkFile;
use super::keys::{Direction, Key, KeyRange, Value};
pub use super::keys::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
pub use super::reserved::LeaseId;
use super::time::Timestamp;

pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// However small an operation is, it counts as this much of a request.
pub const MIN_OPERATION_BYTES: usize = 128;
pub const MAX_OPERATIONS: usize = MAX_REQUEST_BYTES / MIN_OPERATION_BYTES;
/// An operation on a range may have to look at all the others of its branch. This bounds the number of such pairs.
pub const MAX_RANGES_TIMES_OPERATIONS: usize = 1 << 20;
/// What a commit may carry in all. A replica holds it in memory, and gets it in one packet.
pub const MAX_COMMIT_BYTES: usize = 24 << 20;
/// A lease ends in one commit if it has no more keys than this.
pub const LEASE_KEYS: usize = 10_000;
/// To that end, the bytes by which a lease's keys are each longer than the first of these may come to the second.
pub const LEASE_FREE_BYTES: usize = 192;
pub const LEASE_EXCESS_BYTES: usize = 3840 << 10;
/// A request that would have to hold more than this in memory is refused, never cut short.
pub const MAX_ANSWER_BYTES: usize = 256 << 20;
/// How long a timestamp stays readable after the last [`Node::hold`](crate::Node::hold) on it.
pub const HOLD_LASTS: Duration = Duration::from_secs(300);
/// The most that a lease is owed after a backlog of its renewals.
pub const BACKLOG_REMEMBERED: Duration = Duration::from_secs(60);
/// A timestamp further ahead than this cannot have been handed out.
pub(crate) const FURTHEST_AHEAD: Duration = Duration::from_secs(5);
/// As the revision of a guard or a drop, this means whatever has been written.
pub const UNGUARDED: Timestamp = Timestamp(i64::MAX as u64);
/// In key order, what a transaction reads may change so often between different guards, or none. Each time costs a prepare.
pub const MAX_GUARD_CHANGES: usize = 256;
/// The least that the ring's time leaps when an operator gives up writes. The nodes that had them would have to run for so long
/// to give out a revision that their successors accept. Revisions stay below 2^53 for some 150 such leaps.
pub const LEAP: Duration = Duration::from_secs(365 * 24 * 3600);

/// Runs `then` if every condition holds, and `otherwise` if not.
///
/// Operations see the effects of earlier ones. Conditions, nested ones too, see the state before
/// the whole transaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Transaction {
    pub conditions: Vec<Condition>,
    pub then: Vec<Operation>,
    pub otherwise: Vec<Operation>,
}

impl Transaction {
    /// All that it does, if that is one read.
    pub(crate) fn only_read(&self) -> Option<&Read> {
        match (&self.conditions[..], &self.then[..]) {
            ([], [Operation::Read(read)]) => Some(read),
            _ => None,
        }
    }

    /// Its read, if that is at [`Read::POSSIBLY_STALE`].
    pub(crate) fn stale_read(&self) -> Option<&Read> {
        self.only_read()
            .filter(|read| read.at == Some(Read::POSSIBLY_STALE) && read.range.only_key().is_some())
    }

    /// Reads the newest versions that a majority has stored, without waiting for any writer. So it may miss an acknowledged write, and
    /// a later one may show less.
    pub fn read_committed(reads: impl IntoIterator<Item = Read>) -> Self {
        let then = reads.into_iter().map(|read| Operation::Read(Read { at: Some(Read::COMMITTED), ..read }));
        Self { then: then.collect(), ..Self::default() }
    }

    pub(crate) fn is_read_committed(&self) -> bool {
        matches!(self.then.first(), Some(Operation::Read(read)) if read.at == Some(Read::COMMITTED))
    }

    /// If so, it needs one replica and no majority.
    pub fn is_stale_read(&self) -> bool {
        self.stale_read().is_some()
    }

    /// The file that it loads, if that is all it does.
    pub fn bulk_file(&self) -> Option<&BulkFile> {
        if let [Operation::Load(file), ..] = &self.then[..] { Some(file) } else { None }
    }

    /// Roughly what it touches.
    pub(crate) fn ranges(&self) -> impl Iterator<Item = KeyRange> {
        let operations = self.then.iter().flat_map(|operation| match operation {
            Operation::Read(read) | Operation::ReadAndPinFirst(read, _) => vec![read.range.clone()],
            Operation::Delete { range } | Operation::DropRange { range, .. } => vec![range.clone()],
            Operation::Put { key, .. } | Operation::Update { key, .. } | Operation::Atomic { key, .. } => {
                vec![KeyRange::single(key)]
            }
            Operation::Load(file) => vec![file.range()],
            Operation::UnchangedSince(_) => Vec::new(),
            Operation::Nested(transaction) | Operation::Record { transaction, .. } => {
                transaction.ranges().collect()
            }
        });
        self.conditions.iter().map(|condition| condition.range.clone()).chain(operations)
    }

    /// The key at which each of its operations begins.
    pub fn fronts(&self) -> impl Iterator<Item = Key> {
        self.then.iter().filter_map(|operation| match operation {
            Operation::Read(read) | Operation::ReadAndPinFirst(read, _) => {
                Some(read.range.front(read.direction))
            }
            Operation::Delete { range } | Operation::DropRange { range, .. } => Some(range.start.clone()),
            Operation::Put { key, .. } | Operation::Update { key, .. } | Operation::Atomic { key, .. } => {
                Some(key.clone())
            }
            Operation::Load(file) => Some(file.range().start),
            Operation::UnchangedSince(_) => None,
            Operation::Nested(transaction) | Operation::Record { transaction, .. } => {
                transaction.fronts().next()
            }
        })
    }

    /// A write counts even in a branch that would not run.
    pub fn may_write(&self) -> bool {
        self.then.iter().chain(&self.otherwise).any(|operation| match operation {
            Operation::Read(_) | Operation::UnchangedSince(_) => false,
            Operation::Nested(nested) => nested.may_write(),
            Operation::ReadAndPinFirst(..)
            | Operation::Put { .. }
            | Operation::Update { .. }
            | Operation::Atomic { .. }
            | Operation::Delete { .. }
            | Operation::DropRange { .. }
            | Operation::Load(_)
            | Operation::Record { .. } => true,
        })
    }
}

impl From<Operation> for Transaction {
    fn from(operation: Operation) -> Self {
        Self { then: vec![operation], ..Self::default() }
    }
}

impl Answer {
    pub fn empty_at(timestamp: Timestamp) -> Self {
        Self { timestamp, outcome: Outcome { conditions_held: true, effects: Vec::new() } }
    }
}

/// What a node does for leases of its own accord. There is only so much of it, and it is never shed.
#[derive(Clone, Debug)]
pub enum Upkeep {
    Run(Transaction),
    /// Succeeds if, in each segment of `range`, a majority has room for renewals of leases and has refused none `since` then.
    CheckRoom {
        range: KeyRange,
        since: Timestamp,
    },
    /// Tells a majority of the replicas of these leases' rows that renewals are waiting. They keep the client's `rights` unread.
    /// [`LeaseId::NONE`] stands for all leases, here and in the answer to a question.
    ReportBacklog {
        leases: Vec<LeaseId>,
        rights: Value,
    },
    /// Asks such a majority for the reports of the last [`BACKLOG_REMEMBERED`]. The answer has one page, whose entries have a
    /// lease as their `lease` and rights as their `value`. They were `modified` as long before the answer as they were reported.
    AskBacklog(Vec<LeaseId>),
    /// The answer's timestamp says when a recovery last gave up writes in this range, and is zero if none has.
    AskGivenUp(KeyRange),
    /// The same, but only where the majority was lost, and not merely some orphans were dropped.
    AskLost(KeyRange),
    /// The answer's timestamp is the sum of the epochs of this range's views, as far as the node has heard of them.
    AskEpochs(KeyRange),
    /// Asks the replicas to let only this node's deletion of the lease write these `rows` of its list of keys, for the next few
    /// seconds. That replaces the lease's last shield. Nobody confirms it.
    Shield {
        lease: LeaseId,
        rows: Option<KeyRange>,
    },
}

/// Holds if `field relation operand` is true of every key in the range. If the range has no key,
/// numeric fields count as zero and a condition on the value is false.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Condition {
    pub range: KeyRange,
    pub relation: Relation,
    pub operand: Operand,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relation {
    Equal,
    NotEqual,
    Less,
    Greater,
}

/// Names a field of an [`Entry`], and gives what to compare it with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operand {
    Created(i64),
    Modified(i64),
    Generation(i64),
    Lease(LeaseId),
    Value(Value),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    Read(Read),
    /// Reads the present, and empties the row that attaches the entry which the client will take for the first to its lease, if that
    /// entry is a waiter's key. Only the transaction itself can name that row, since any other key may be first by the time it commits.
    ReadAndPinFirst(Read, Box<Pinning>),
    /// The key has no lease afterwards.
    Put {
        key: Key,
        value: Value,
    },
    /// Writes a key's value and its lease. Whichever is left out stays as it is, and the key must then exist.
    Update {
        key: Key,
        value: Option<Value>,
        lease: Option<LeaseId>,
    },
    /// Writes a value that depends on the stored one. The key keeps its lease. The effect is an [`Effect::Read`] of the entry
    /// as written, which for [`Atomic::PutNext`] is the numbered one, without its value.
    Atomic {
        key: Key,
        atomic: Atomic,
    },
    Delete {
        range: KeyRange,
    },
    /// Deletes a range without reading or counting its keys. No other operation of the transaction may touch the range.
    ///
    /// It is refused if the range may have been written after `since`, so it deletes just what a read at `since` finds.
    DropRange {
        range: KeyRange,
        since: Timestamp,
    },
    /// Creates all the keys of a file. It must be the first operation of `then` and its only write, and adds the condition that no key exists in
    /// the file's range. No other operation may touch that range.
    Load(BulkFile),
    Nested(Transaction),
    /// Runs `transaction`, and puts `label` at `key`, followed by the result as [`Answer::recorded`] reads it. If
    /// the transaction is refused for what it finds, that is its result, and it writes nothing else.
    Record {
        key: Key,
        label: Value,
        transaction: Transaction,
    },
    /// Has the commit refused if this branch changes a client's key, and one that its transaction names may have been written or deleted after this timestamp.
    /// Unlike a condition that a key is absent, that can never become true again. [`Transaction::guarded`] adds it.
    UnchangedSince(Timestamp),
}

/// A lease with up to `keys` keys may have `excess_bytes` beyond the first [`LEASE_FREE_BYTES`] of each.
#[derive(Clone, Copy, Debug)]
pub struct LeaseBudget {
    pub keys: usize,
    pub excess_bytes: usize,
}

impl Default for LeaseBudget {
    fn default() -> Self {
        Self { keys: LEASE_KEYS, excess_bytes: LEASE_EXCESS_BYTES }
    }
}

/// Which entry of a read is to be pinned: the first to have been created of those within both ranges of revisions, if its key is
/// `writable`. A client that may not write a key cannot be its owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pinning {
    pub created: RangeInclusive<i64>,
    pub modified: RangeInclusive<i64>,
    pub writable: Vec<KeyRange>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub range: KeyRange,
    pub direction: Direction,
    pub limit: Option<usize>,
    pub detail: Detail,
    /// Reads the past instead of the present. Zero is before every history, and is always refused as collected.
    pub at: Option<Timestamp>,
    /// The ring leaves out what this is sure to, and the caller has to [apply](Selection::apply) it to the answer.
    pub selection: Option<Box<Selection>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub created: RangeInclusive<i64>,
    pub modified: RangeInclusive<i64>,
    /// Entries that tie, or all without an order, stay as they were read.
    pub order: Option<(SortField, Direction)>,
    pub limit: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortField {
    Generation,
    Created,
    Modified,
    Value,
}

impl Read {
    /// As `at`, this means the present, and is refused as collected once any client has compacted the ring. No revision is so high.
    pub const PRESENT_UNLESS_COMPACTED: Timestamp = Timestamp(u64::MAX);
    /// As `at` in a transaction that only reads one key, this means whichever timestamp the nearest replica has got to.
    pub const POSSIBLY_STALE: Timestamp = Timestamp(u64::MAX - 1);
    /// As `at`, this marks the reads of [`Transaction::read_committed`].
    const COMMITTED: Timestamp = Timestamp(u64::MAX - 2);

    pub fn is_of_present(&self) -> bool {
        matches!(self.at, None | Some(Self::PRESENT_UNLESS_COMPACTED))
    }

    /// Every entry in `range` as it is now, in ascending order.
    pub fn of(range: KeyRange) -> Self {
        Self {
            range,
            direction: Direction::Ascending,
            limit: None,
            detail: Detail::Values,
            at: None,
            selection: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Detail {
    /// No entries, only their number. The limit is ignored.
    Count,
    /// Entries with empty values.
    Keys,
    Values,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub key: Key,
    pub value: Value,
    pub created: Timestamp,
    pub modified: Timestamp,
    /// How often the key has been written since it was created, counting from 1.
    pub generation: u64,
    pub lease: LeaseId,
}

#[derive(Clone, Debug)]
pub struct Answer {
    /// The commit timestamp, or one at which the same reads give the same answer again.
    pub timestamp: Timestamp,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub conditions_held: bool,
    /// One for each operation of the branch that ran.
    pub effects: Vec<Effect>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Effect {
    Read(Page),
    Written,
    Deleted { count: u64 },
    Nested(Outcome),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    /// Whether the limit left out at least one entry.
    pub more: bool,
    /// Exact unless `more` is set, and then a lower bound.
    pub count: u64,
}

impl Page {
    pub(crate) fn weight(&self) -> usize {
        self.entries.iter().map(|entry| entry.key.len() + entry.value.len() + size_of::<Entry>()).sum()
    }
}

/// Why there is no answer. After all but [`Refusal::OutcomeUnknown`], nothing was changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the timestamp is older than the history that is kept")]
    Collected,
    #[error("the timestamp lies in the future")]
    Future,
    #[error("the key does not exist")]
    KeyNotFound,
    #[error("the lease does not exist")]
    LeaseNotFound,
    #[error("the range is too large to hold at once; work through it in pages")]
    TooLarge,
    #[error("the ring is overloaded; nothing was changed")]
    Overloaded,
    #[error("a node that would hold the write is full; nothing was changed")]
    NoRoom,
    #[error("the ring could not serve the request in time; nothing was changed")]
    Unavailable,
    #[error("the ring could not confirm the write in time; it may or may not take effect")]
    OutcomeUnknown,
    #[error("the stored value is not a decimal integer of 64 bits; nothing was changed")]
    NotANumber,
    #[error("the sum would overflow 64 bits, or number a key below 1; nothing was changed")]
    Overflow,
    #[error("the append would make the value longer than {MAX_APPENDED_BYTES} bytes; nothing was changed")]
    AppendTooLong,
    #[error(
        "the key with the counter's next number exists already, or a recovery may have lost it; put the last number into the counter; nothing was changed"
    )]
    NumberTaken,
    #[error(
        "the range has been written since that revision, or that is too long ago to tell, or too many ranges near it were deleted lately"
    )]
    RangeChanged,
    #[error(
        "the lease has too many long keys to end in one transaction, so use another; nothing was changed"
    )]
    LeaseFull,
}

//! How a node treats each kind of request before and around its handler.
//!
//! The table has no wildcard and no defaults, so a new kind of request does not compile until it has a row.

use super::read::Slice;
use super::request::Request;
use super::row::Row;
use super::transfer::{PullPosition, TxnStateCursor};
use super::txn::{TxnPart, Write};
use crate::types::trace::Delay;
use crate::types::{KeyRange, Timestamp};

pub(crate) struct Traits<'a> {
    pub answerer: Answerer,
    pub priority: Priority,
    pub cost: Cost,
    pub keys: Keys<'a>,
    /// Whether the answer carries values, and so may be large.
    pub asks_for_values: bool,
    /// What a trace blames if a replica has the request and holds its answer back.
    pub if_held: Delay,
}

/// Which members may answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Answerer {
    /// Only a voter may answer a read or a step of a commit.
    Voter,
    /// Any member may, since the reply says how far it can be trusted.
    Member,
    /// The same, but the answer depends on whether the disk is old. A node that has just started first hears its witnesses.
    Witnessed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    /// The request begins something, so an overloaded replica leaves it to the rest of the group.
    New,
    /// To refuse the request would waste what has been done already.
    Begun,
    /// The request is never refused either, and takes the liveness lane if the main one is backed up.
    Urgent,
}

/// How much of a replica's turn the request may take, which decides where in the inbox it waits.
#[derive(Clone, Copy)]
pub(crate) enum Cost {
    /// A few rows at most.
    Light,
    /// It locks or stores a transaction's rows, and the commit queue counts them.
    Commit,
    /// Up to a page of rows.
    Page,
    /// Always a long walk.
    Walk,
    /// A page of the change index between two timestamps. The walk is long if they are far apart.
    Timeline(Timestamp, Timestamp),
    /// The same for a copy, whose short walks do not queue with those of watches.
    CopiedTimeline(Timestamp, Timestamp),
    /// A page of the change index near the present.
    Present,
}

/// The keys that the request reads for a client, or that it carries.
#[derive(Clone, Copy)]
pub(crate) enum Keys<'a> {
    Unnamed,
    /// It reads the key that names the segment.
    One,
    Slices(&'a [Slice]),
    Range(&'a KeyRange),
    Part(&'a TxnPart),
    Writes(&'a [Write]),
    Rows(&'a [Row]),
}

impl Request {
    #[inline]
    pub fn traits(&self) -> Traits<'_> {
        use Answerer::*;
        use Cost::*;
        use Delay::{BehindWriter, Disk, LockOrDisk, PeerWorking};
        use Keys::*;
        use Priority::*;

        let (answerer, priority, cost, keys, asks_for_values, if_held) = match self {
            Self::Read { query, with_values, .. } => {
                (Voter, New, Page, Slices(&query.slices), *with_values, BehindWriter)
            }
            Self::Fetch { with_value, .. } => (Voter, New, Light, One, *with_value, BehindWriter),
            Self::Refetch { .. } => (Voter, Begun, Light, One, true, Disk),
            Self::SharePage(_) => (Voter, New, Light, Unnamed, false, PeerWorking),
            Self::StaleFetch => (Voter, New, Light, One, true, Disk),
            Self::RecentKeys { .. } => (Voter, New, Walk, Unnamed, false, Disk),
            Self::Count(query) => (Voter, New, Walk, Range(&query.range), false, Disk),

            Self::FencedSnapshot { .. } => (Voter, Begun, Light, Unnamed, false, PeerWorking),
            Self::Fence { .. } => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::SettleFence { .. } => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::ReleaseFence { .. } => (Voter, Begun, Light, Unnamed, false, Disk),

            Self::Changes(query) => (Voter, New, Timeline(query.after, query.until), Unnamed, false, Disk),
            Self::AwaitWrite { .. } => (Voter, Begun, Present, Unnamed, false, Disk),
            Self::AwaitWriters { .. } => (Voter, Begun, Light, Unnamed, false, Disk),

            Self::Prepare(prepare) => {
                // A bulk file has been uploaded before it is locked.
                let priority = if prepare.part.file().is_some() { Begun } else { New };
                (Voter, priority, Commit, Part(&prepare.part), false, LockOrDisk)
            }
            Self::PrepareUploaded { .. } => (Voter, Begun, Light, Unnamed, false, LockOrDisk),
            Self::Permit { .. } => (Voter, Begun, Light, Unnamed, false, PeerWorking),
            Self::ConfirmReads { .. } => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::ReleaseReads { .. } => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::DirectVote(_) => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::PromiseVotes { .. } => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::AcceptVotes { .. } => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::AcceptStamps(_) => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::Decide { writes, .. } => {
                (Voter, Begun, Commit, Writes(writes.as_deref().unwrap_or_default()), false, Disk)
            }
            Self::ApplyVersions(rows, _) => (Voter, Begun, Commit, Rows(rows), false, Disk),
            Self::RetainCommit(_) => (Voter, Begun, Light, Unnamed, false, Disk),

            Self::CoverActivity(_) => (Voter, Begun, Light, Unnamed, false, Disk),

            Self::PromiseView { .. } => (Witnessed, Urgent, Light, Unnamed, false, Disk),
            Self::AcceptView { .. } => (Witnessed, Urgent, Light, Unnamed, false, Disk),

            Self::SourceStatus => (Witnessed, Urgent, Light, Unnamed, false, Disk),
            Self::TxnState(TxnStateCursor::Intents(_)) => (Member, Begun, Light, Unnamed, false, Disk),
            Self::TxnState(_) => (Member, Begun, Walk, Unnamed, false, Disk),
            Self::Pull(cursor) if matches!(cursor.from, PullPosition::ChangeIndex(_)) => {
                (Member, Begun, CopiedTimeline(cursor.after, cursor.until), Unnamed, false, Disk)
            }
            Self::Pull(_) => (Member, Begun, Page, Unnamed, false, Disk),
            Self::Digest { .. } => (Voter, New, Page, Unnamed, false, Disk),
            Self::DigestedRows { .. } => (Voter, Begun, Page, Unnamed, false, Disk),
            Self::Repair { rows, .. } => (Voter, Begun, Page, Rows(rows), false, Disk),
            Self::Compared { .. } => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::Expect(_) => (Member, Begun, Light, Unnamed, false, Disk),

            Self::Sync => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::Ping { .. } => (Member, Begun, Light, Unnamed, false, Disk),

            Self::Room { .. } => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::ReportBacklog { .. } => (Voter, Urgent, Light, Unnamed, false, Disk),
            Self::AskBacklog(_) => (Voter, Begun, Light, Unnamed, false, Disk),
            Self::Shield { .. } => (Voter, Urgent, Light, Unnamed, false, Disk),
        };
        Traits { answerer, priority, cost, keys, asks_for_values, if_held }
    }

    pub fn needs_voter(&self) -> bool {
        self.traits().answerer == Answerer::Voter
    }

    pub fn is_new_work(&self) -> bool {
        self.traits().priority == Priority::New
    }

    pub fn asks_for_values(&self) -> bool {
        self.traits().asks_for_values
    }

    /// Roughly the bytes of its keys and values.
    pub fn weight(&self) -> usize {
        match self.traits().keys {
            Keys::Unnamed | Keys::One | Keys::Range(_) => 0,
            Keys::Slices(slices) => slices.iter().map(|slice| 2 * slice.range.start.len()).sum(),
            Keys::Part(part) => part.weight(),
            Keys::Writes(writes) => Write::weigh(writes),
            Keys::Rows(rows) => Row::weigh(rows),
        }
    }
}

//! The answers to requests, and to the few messages that name a call.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::EnumDiscriminants;

use super::batch::Combined;
use super::call::Ballot;
use super::changes::ChangePage;
use super::count::{Counted, RecentKeys};
use super::cover::RangeActivity;
use super::read::{Disturbers, FenceToken, Newest, Readout, Referral, SliceAnswer};
use super::row::Row;
use super::sequencer::Acceptance;
use super::transfer::{Chunk, SourceStatus, TxnStatePage, ViewPromise};
use super::txn::{Decision, Heat, Prepared, Votes};
use super::view::View;
use crate::types::changes::ChangeBatch;
use crate::types::digests::{Digest, NoDigest};
use crate::types::{Key, LeaseId, Page, Peer, Timestamp, Value, encoded_size};

#[derive(Clone, Debug, Serialize, Deserialize, EnumDiscriminants)]
#[strum_discriminants(name(ReplyKind), vis(pub), derive(PartialOrd, Ord))]
pub(crate) enum Reply {
    // Any conversation.
    /// The request's epoch is over; here is a later view.
    Moved(Arc<View>),
    /// The member has not heard of the request's epoch.
    Behind,
    /// The member is in that epoch but does not answer: it is a learner, it is overloaded, or it lacks what was asked
    /// for.
    NotServing,
    /// Answers `Sync`, and a `Ping` whose awaited request is still waiting for its turn.
    Synced,
    /// These two answer a `Ping`.
    Pong,
    Marker,

    // Reads.
    /// Answers a `Fetch`, a `Refetch` or a `StaleFetch` with the value.
    Newest(Newest),
    /// Answers a `Fetch` without the value: whatever was written to the key under a lock held here committed at or
    /// below this.
    NothingAbove(Timestamp),
    /// Some of these answer an `AskHotValue`, unless `FollowInstead` does. The length is that of the whole value.
    HotValue {
        offset: u32,
        length: u32,
        piece: Value,
    },
    /// Answers a `Read`.
    Readout(Readout),
    /// The range has been written since the read began, so the reader must try again.
    ConcurrentWrite {
        by: Disturbers,
        /// Whether the replica has caught up since the clock that the reader sent, and so has to assume writers.
        is_new: bool,
        heat: Option<Heat>,
    },
    /// The range has been written, but only by transactions that the present sequencer stamps, so the reader can take
    /// a cut there.
    StampedWriters {
        heat: Option<Heat>,
        /// Whether most of the segment's readers that meet writers ask for this very range.
        is_popular: bool,
    },
    /// Answers a `Cut`.
    Cut {
        at: Timestamp,
        /// Whether it has so much to do that only the reads of shared pages should be left to it.
        is_busy: bool,
    },
    /// The read's timestamp is below the history GC timestamp.
    HistoryCollected,
    /// Answers `SharePage` with the page as of `at`. Without one, the caller has to read for itself. That form also
    /// answers `ReadForCallers`.
    SharedPage {
        at: Timestamp,
        page: Option<Arc<Page>>,
        /// Whether the same read answered others too.
        was_shared: bool,
    },
    /// Answers a gateway's `SharePage` instead.
    ShareAt(Referral),

    // Counts.
    /// It has nothing if there are too many.
    RecentKeys(Option<RecentKeys>),
    /// It has nothing if an undecided writer is in the way.
    Counted(Option<Counted>),

    // Fences.
    /// Answers an `FencedSnapshot` with the snapshot's timestamp.
    FencedSnapshot(Timestamp),
    /// The fence is set.
    Fenced {
        token: FenceToken,
        /// The highest id among the writers that were already pending.
        youngest: Timestamp,
    },
    /// The pending writers are decided, and none of them committed above `clock`.
    WritersSettled {
        clock: Timestamp,
    },
    /// The token of the fence, if it had not been dropped.
    FenceReleased(Option<FenceToken>),

    // Watches.
    ChangePage(Box<ChangePage>),
    /// The span of a `Changes` begins below the history GC timestamp, which is `oldest`.
    ChangesCollected {
        oldest: Timestamp,
        given_up_at: Timestamp,
    },
    /// Answers an `AwaitWrite` with the timestamp of a write.
    RangeWritten {
        at: Timestamp,
    },
    /// Answers a `FollowFeed`, as do the next two.
    FeedBatch(Arc<ChangeBatch>),
    NoBatchYet,
    /// The feed has enough children, and this is one of them.
    FollowInstead(Peer),

    // Transactions.
    Prepared(Prepared),
    /// The prepare met a lock that it may not wait for, or what the transaction read has changed. It names such a key, if it can.
    Conflict(Option<Key>),
    /// Answers `Combine`. After `NotServing` instead, only the ticket can tell whether the write has run.
    Combined(Box<Combined>),
    /// Another writer of the segment may commit at a timestamp that leaves the prepare's residue.
    ResidueTaken,
    /// A member of the segment holds as many bytes as its owner allows.
    NoRoom,
    /// Answers `ConfirmReads` with what the replica proposed when it granted the locks, unless it has let go of them since.
    LockedSince(Option<Timestamp>),
    /// Answers `Room`, unless `NoRoom` does.
    HasRoom,
    /// Answers `AskBacklog` with the rights and the age of each report, and `ReportBacklog` with none.
    Backlog {
        reports: Vec<(LeaseId, Value, Duration)>,
        /// For how long this run has had the seat. It may have missed or forgotten older reports.
        remembers: Duration,
    },
    Permit {
        is_granted: bool,
    },
    /// Answers an `Upload` or an `UploadQuery`, unless `NoRoom` or `WritesMissing` does.
    Uploaded,
    /// Answers a `Stamp`: the managers have chosen the votes, with this timestamp.
    Committed(Timestamp),
    /// The commit's writes are on this replica's disk.
    Applied,
    /// The replica held no intent, so it needs the commit's writes.
    WritesMissing,
    /// Answers `PromiseVotes` with the last proposal that was accepted.
    PromisedVotes(Option<(Ballot, Arc<Votes>)>),
    AcceptedVotes,
    /// Answers `AcceptStamps`, in the order of its list.
    AcceptedStamps(Vec<Acceptance>),
    /// A manager has every vote of a direct commit, and has accepted them at ballot 0. This is what they decide.
    AcceptedBundle(Decision),
    /// A listed replica will never vote for the direct commit. It may still grant the locks.
    VotedAgainst,
    /// The transaction was finished with this outcome.
    TxnClosed(Decision),
    /// The transaction is below the transaction GC timestamp. That never means that it aborted.
    TxnForgotten,
    /// Answers `RetainCommit`.
    CommitRetained,

    // Covers.
    /// Answers a `CoverActivity`.
    CoverActivity(RangeActivity),

    // Changes of view.
    PromisedView(ViewPromise),
    /// The proposal is accepted. Unless the member is continuous, that counts only in a roll call.
    AcceptedView {
        is_continuous: bool,
    },
    /// The acceptor has promised this ballot, or refuses a coordinator that comes too late.
    Outbid(Ballot),

    // Copies.
    SourceStatus(Box<SourceStatus>),
    TxnStatePage(Box<TxnStatePage>),
    Chunk(Box<Chunk>),
    /// The change index no longer reaches back to where the pull began, so only a full copy will do.
    ChangeIndexTruncated,
    Digest(Box<Result<Digest, NoDigest>>),
    DigestedRows(Vec<Row>),
    Compared {
        /// Whether the member has been compared in all the segment's earlier keys too.
        is_unbroken: bool,
    },
    /// Answers an `Expect`.
    Expecting {
        /// The segment has its planned borders, and this member means to keep its seat.
        is_settled: bool,
        fullness_percent: u32,
        has_clients: bool,
    },
}

impl Reply {
    pub const NO_SHARED_PAGE: Self = Self::SharedPage { at: Timestamp::ZERO, page: None, was_shared: false };

    /// The size of the rows that it brings to a reader.
    pub fn bytes_read(&self) -> usize {
        match self {
            Reply::Newest(newest) => newest.value_length(),
            Reply::HotValue { piece, .. } => piece.len(),
            Reply::Readout(readout) => encoded_size(&readout.pages) + self.growth(),
            Reply::SharedPage { page: Some(page), .. } => page.weight(),
            Reply::ChangePage(page) => page.weight(),
            Reply::FeedBatch(batch) => batch.weight(),
            _ => 0,
        }
    }

    /// How much longer the values in its pages are once they are unpacked.
    pub fn growth(&self) -> usize {
        let Reply::Readout(readout) = self else { return 0 };
        let growths = readout.pages.iter().map(|answer| match answer {
            SliceAnswer::Page { committed, accepted } => {
                committed.growth + accepted.as_ref().map_or(0, |it| it.growth)
            }
            SliceAnswer::NothingAbove(_) => 0,
        });
        growths.sum()
    }

    /// What an answer to a read says of the segment's heat.
    pub fn heat(&self) -> Option<Heat> {
        match self {
            Reply::Newest(Newest { heat, .. })
            | Reply::Readout(Readout { heat, .. })
            | Reply::ConcurrentWrite { heat, .. }
            | Reply::StampedWriters { heat, .. } => *heat,
            _ => None,
        }
    }
}

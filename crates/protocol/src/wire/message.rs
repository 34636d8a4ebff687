//! Everything that nodes say to each other.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use super::call::{Ballot, CallId, Caller};
use super::gossip::{Health, Lookup, NodeDescriptor, Probe, ProbeReply};
use super::heartbeat::Heartbeat;
use super::holds::Holds;
use super::read::{FenceId, FenceToken, Newest, Query, Readout, SliceAnswer};
use super::row::Row;
use super::transfer::{
    Chunk, Invitation, PullCursor, SourceStatus, TxnStateCursor, TxnStatePage, ViewPromise,
};
use super::txn::{ChainedVotes, Decision, Prepare, Prepared, TxnId, Votes, Write};
use super::txn_state::Retained;
use super::view::{SegmentRef, View};
use crate::types::{
    Incarnation, Instant, Key, KeyRange, NodeId, Page, Peer, Read, Report, RingConfig, Sender, Timestamp,
    Versioned, Versions, WIRE,
};

/// The messages for one peer from one turn of a node. It may be lost, doubled or overtaken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    /// Unknown to a node that has never reached its ring.
    pub(crate) ring_config: Option<RingConfig>,
    pub(crate) from: Sender,
    /// Unknown when knocking at a seed. Otherwise a new node at an old address must ignore the packet.
    pub(crate) to: Option<NodeId>,
    pub(crate) clock: Timestamp,
    pub(crate) health: Health,
    /// The sender wants to be answered the way that this came.
    pub(crate) is_crowded: bool,
    pub(crate) holds: Holds,
    pub(crate) messages: Vec<Message>,
}

impl Versioned for Packet {
    const VERSIONS: Versions = WIRE;
}

impl Packet {
    /// The peer address that its sender gives out.
    pub fn return_address(&self) -> SocketAddr {
        self.from.peer.address
    }

    /// Makes the sender's clock look as it did a while ago. Clocks follow each other so closely that
    /// timestamps seldom disagree with real time, which would hide from tests any reliance on that.
    #[cfg(feature = "planted-bugs")]
    pub fn backdate(&mut self, by: Duration) {
        self.clock = self.clock - by;
    }

    /// The names of the messages inside, for traces and scripted tests.
    pub fn kinds(&self) -> impl Iterator<Item = &'static str> {
        self.messages.iter().map(|message| match message {
            Message::Request { request, .. } | Message::Forwarded { request, .. } => request.into(),
            Message::Reply { reply, .. } => reply.into(),
            other => other.into(),
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoStaticStr)]
pub(crate) enum Message {
    Request {
        call: CallId,
        segment: SegmentRef,
        request: Request,
    },
    /// A request from one member to another, whose reply goes to a third.
    Forwarded {
        caller: Caller,
        segment: SegmentRef,
        request: Request,
    },
    Reply {
        call: CallId,
        reply: Reply,
    },

    /// To the managers: every segment has what it needs, so the docket can be closed.
    Finished {
        id: TxnId,
        anchor: Key,
        decision: Decision,
    },

    Probe(Probe),
    ProbeReply(ProbeReply),
    ForeignRing,
    Lookup(Lookup),
    /// Travels to the ring owner of a seat that a stand-in holds, so that lookups still find it.
    Announce {
        view: Arc<View>,
        arc: u8,
        hops: u8,
    },
    Views(Vec<Arc<View>>),

    #[strum(serialize = "Standings")]
    Heartbeats(Vec<Heartbeat>),
    Invite(Invitation),
    Decline(Key, Arc<NodeDescriptor>),

    /// From a node that draws the ring.
    Enquiry,
    Report(Box<Report>),

    /// To a funnel: a wire version, and a packet in it to pass on.
    Relay {
        to: Peer,
        packet: Bytes,
    },
    Relayed(Bytes),

    /// To the coordinator of an intent that has stood for long, in case the outcome was lost on its way.
    Overdue,
    /// It has decided, or given up, all that it began below this.
    DoneBelow(Timestamp),

    /// A bulk write has its locks, or needs its pass no more.
    #[strum(serialize = "PassReturned")]
    PermitReturned(TxnId),
    /// To the address at which a view seats another run of the sender.
    AreYouRunning {
        asked_at: Instant,
    },
    StillRunning {
        asker: Incarnation,
        asked_at: Instant,
    },
    /// Answers a repeated invitation, if the copy of the segment at this key has advanced since the last one.
    StillCopying(Key),
}

/// Asked of the members of one view, and served only in that view's epoch.
#[derive(Clone, Debug, Serialize, Deserialize, IntoStaticStr)]
pub(crate) enum Request {
    /// `since` is the replica's own clock as the reader last heard it, before the read began.
    Read {
        query: Arc<Query>,
        since: Timestamp,
        with_values: bool,
    },
    /// Reads the newest version of the key that names the segment, and marks `at`.
    #[strum(serialize = "Read")]
    Fetch {
        at: Timestamp,
        with_value: bool,
    },
    /// Raises the frontier of a view that stamps.
    Mark {
        at: Timestamp,
    },
    /// Asks one member for a snapshot, which it shares among all who are waiting for one.
    Establish {
        ranges: Vec<KeyRange>,
        failures: u32,
    },
    Fence {
        id: FenceId,
        ranges: Vec<KeyRange>,
        timeout: Duration,
    },
    Settle {
        ranges: Vec<KeyRange>,
        id: FenceId,
        up_to: Timestamp,
    },
    Release {
        id: FenceId,
        at: Timestamp,
    },

    Prepare(Arc<Prepare>),
    /// `keys` name the intents. A coordinator that takes over from a chain needs a promise as well.
    Stamp {
        id: TxnId,
        keys: Vec<Key>,
        takes_over: bool,
    },
    #[strum(serialize = "Baton")]
    ChainedVotes(ChainedVotes),
    /// `writes` follow only for a replica that has said it lacks them.
    Decide {
        id: TxnId,
        scope: KeyRange,
        decision: Arc<Decision>,
        writes: Option<Vec<Write>>,
    },
    PromiseVotes {
        id: TxnId,
        ballot: Ballot,
    },
    AcceptVotes {
        id: TxnId,
        ballot: Ballot,
        votes: Arc<Votes>,
    },

    PromiseView {
        ballot: Ballot,
    },
    AcceptView {
        ballot: Ballot,
        next: Vec<Arc<View>>,
    },
    #[strum(serialize = "Survey")]
    SourceStatus,
    #[strum(serialize = "Ledger")]
    TxnState(TxnStateCursor),
    Pull(PullCursor),

    /// Asks one member to do a whole read, once for all who want the same.
    SharePage(Read),
    /// Asks for the value after all. The member has waited for the writers that matter, and need not for later ones.
    #[strum(serialize = "Read")]
    Refetch {
        at: Timestamp,
    },
    /// Asks one member for a bulk write's turn. It may keep the question for `stay` before it says no.
    #[strum(serialize = "Pass")]
    Permit {
        id: TxnId,
        cost: usize,
        stay: Duration,
    },
    /// Has the managers remember a commit however far their floor rises.
    Retain(Arc<Retained>),
}

impl Request {
    /// Whether it begins something. Refusing any other would waste what has been done already.
    pub fn is_new_work(&self) -> bool {
        matches!(
            self,
            Request::Fetch { .. } | Request::Read { .. } | Request::SharePage(_) | Request::Prepare(_)
        )
    }

    /// The others are about views and disks, and their replies say how far they can be trusted.
    pub fn needs_voter(&self) -> bool {
        use Request::*;
        !matches!(self, PromiseView { .. } | AcceptView { .. } | SourceStatus | TxnState(_) | Pull(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoStaticStr)]
pub(crate) enum Reply {
    /// The request's epoch is over; here is a later view.
    Moved(Arc<View>),
    /// The member has not heard of the request's epoch.
    Behind,
    /// The member is in that epoch, but cannot vouch for an answer.
    NotServing,

    Newest(Newest),
    /// Whatever was written to the key under a lock held here committed at or below this.
    NothingAbove(Timestamp),
    Readout(Readout),
    /// The range was written to since the read began. If `busy`, more writers are at it.
    Disturbed {
        busy: bool,
    },
    /// It was written to, but only by transactions with this stamp.
    Stamping {
        stamper: SegmentRef,
        frontier: Timestamp,
    },
    Marked {
        frontier: Timestamp,
    },
    Collected,
    Established(Timestamp),
    Fenced {
        token: FenceToken,
        youngest: Timestamp,
    },
    Settled {
        clock: Timestamp,
    },
    Released(Option<FenceToken>),

    Prepared(Prepared),
    Conflict,
    /// A member of the segment holds all that its donor allows.
    NoRoom,
    /// The votes have all their stamps, and are on their way to the managers.
    Proposed,
    Stamped {
        stamp: Timestamp,
        accepted: Option<Arc<Votes>>,
    },
    Applied,
    Missing,
    Promised(Option<(Ballot, Arc<Votes>)>),
    AcceptedVotes {
        at: Timestamp,
    },
    Closed(Decision),
    Forgotten,

    PromisedView(ViewPromise),
    AcceptedView {
        voter: bool,
    },
    Outbid(Ballot),
    #[strum(serialize = "Surveyed")]
    SourceStatus(SourceStatus),
    #[strum(serialize = "LedgerPage")]
    TxnStatePage(Box<TxnStatePage>),
    Chunk(Box<Chunk>),
    /// The journal no longer reaches back to where the pull began.
    Truncated,

    SharedPage {
        at: Timestamp,
        page: Arc<Page>,
        was_shared: bool,
    },
    #[strum(serialize = "Pass")]
    Permit {
        is_granted: bool,
    },
    Retained,
}

impl Message {
    /// Roughly the bytes of payload, to keep packets from growing without bound.
    pub fn weight(&self) -> usize {
        let payload = match self {
            Message::Request { request: Request::Prepare(prepare), .. } => prepare.part.weight(),
            Message::Request { request: Request::Decide { writes: Some(writes), .. }, .. } => {
                Write::weigh(writes)
            }
            Message::Request { request: Request::Read { query, .. }, .. } => {
                query.slices.iter().map(|slice| 2 * slice.range.start.len()).sum()
            }
            Message::Reply { reply: Reply::Newest(newest), .. } => newest.value.len(),
            Message::Reply { reply: Reply::Readout(readout), .. } => {
                let weigh = |account: &SliceAnswer| {
                    if let SliceAnswer::Page(page) = account { page.weight() } else { 0 }
                };
                readout.pages.iter().map(weigh).sum()
            }
            Message::Reply { reply: Reply::SharedPage { page, .. }, .. } => page.weight(),
            Message::Reply { reply: Reply::Chunk(chunk), .. } => Row::weigh(&chunk.rows),
            Message::Reply { reply: Reply::TxnStatePage(page), .. } => {
                page.intents.iter().map(|intent| intent.part.weight()).sum()
            }
            Message::Relay { packet, .. } | Message::Relayed(packet) => packet.len(),
            _ => 0,
        };
        payload + 256
    }

    pub fn is_bulk(&self) -> bool {
        matches!(self, Message::Reply { reply: Reply::Chunk(chunk), .. } if !chunk.rows.is_empty())
    }
}

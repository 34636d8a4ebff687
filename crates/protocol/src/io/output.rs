//! What a node asks of its driver.

use std::net::SocketAddr;
use std::sync::Arc;

use super::continuity::BootToken;
use super::disk::SyncTicket;
use crate::types::changes::{ChangeBatch, FollowError};
use crate::types::digests::Digests;
use crate::types::presplit::Readiness;
use crate::types::store::LoadRequest;
use crate::types::trace::Trace;
use crate::types::transitions::Transition;
use crate::types::{Answer, KeyRange, Refusal, Report};
use crate::wire::{Lane, Packet, Response};

/// Chosen by the driver, to match answers to requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

#[derive(Debug)]
pub enum Output {
    Send {
        to: SocketAddr,
        packet: Packet,
        lane: Lane,
    },
    /// Every request gets exactly one, by its timeout at the latest.
    Answer {
        request: RequestId,
        result: Result<Answer, Refusal>,
        /// Present if the request took [`Tuning::trace_after`](crate::config::Tuning::trace_after) or longer, or if
        /// the ring could not serve it.
        trace: Option<Box<Trace>>,
    },
    /// Answers [`Node::follow`](crate::Node::follow).
    Changes {
        request: RequestId,
        result: Result<Arc<ChangeBatch>, FollowError>,
    },
    /// Make the store durable, then note the token if there is a place for it, and only then call
    /// [`Node::synced`](crate::Node::synced).
    Sync(SyncTicket, BootToken),
    /// Read these rows from the disk, without holding the node up, and then call [`Node::loaded`](crate::Node::loaded).
    Load(LoadRequest),
    /// A peer's answer to [`Node::enquire`](crate::Node::enquire).
    Report(Box<Report>),
    /// Answers [`Node::order`](crate::Node::order).
    Ordered {
        request: RequestId,
        response: Box<Response>,
    },
    /// Answers [`Node::ask_for_digests`](crate::Node::ask_for_digests).
    Digests(RequestId, Digests),
    /// Answers [`Node::presplit`](crate::Node::presplit).
    Readiness(RequestId, Readiness),
    /// Something that the node has decided. The driver may log it, and need do nothing else.
    Transition(Transition),
    /// From now on, the driver is to expire the leases whose renewals lie in these ranges, and no others.
    Renewals(Vec<KeyRange>),
    Stop(Stop),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// After a leave: others hold everything that this node held.
    HandedOver,
    /// After a leave: nobody could take some of its segments, or too few have heard it resign as a witness. Its disk is still needed.
    NobodyToTakeOver,
    /// The node has no data, and the seeds at these addresses belong to different rings.
    TwoRings([SocketAddr; 2]),
    /// A copy of this node's disk is running at this address, and holds its seats.
    AnotherRun(SocketAddr),
    /// A recovery needs the node to start again from its disk, which has been synced.
    Restart,
    /// The node at this address is in a later era, which has begun without this one. The disk has its data, and a seal.
    Out(SocketAddr),
}

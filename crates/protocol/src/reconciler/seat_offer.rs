//! What placement and balance both decide on: a seat that should go to another node.

use crate::replica::Replica;
use crate::types::transitions::OfferCause;
use crate::types::{Peer, Timestamp};
use crate::wire::{Ceiling, Reason};

pub(crate) struct SeatOffer<'a> {
    pub replica: &'a Replica,
    pub arc: usize,
    pub to: Peer,
    /// The candidate is told this, and serves the most urgent reason first.
    pub reason: Reason,
    /// The same in more detail, for this node's log.
    pub cause: OfferCause,
    pub ceiling: Option<Ceiling>,
}

/// An offer that needs no bulk copy, and so is made beside any other.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ThinOffer {
    pub arc: usize,
    pub member: Peer,
    pub to: Peer,
    pub reason: Reason,
    pub cause: OfferCause,
    /// The base of a new thin member, or nothing for a holder that returns.
    pub base: Option<Timestamp>,
    /// Whether most groups may have such an offer too, and this group could bear another loss meanwhile.
    pub can_wait: bool,
}

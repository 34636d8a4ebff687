//! What placement and balance both decide on: a seat that should go to another node.

use crate::replica::Replica;
use crate::types::Peer;
use crate::types::transitions::OfferCause;
use crate::wire::{Load, Reason};

pub(in crate::maintenance) struct SeatOffer<'a> {
    pub replica: &'a Replica,
    pub arc: usize,
    pub to: Peer,
    /// The candidate is told this, and serves the most urgent reason first.
    pub reason: Reason,
    /// The same in more detail, for this node's log.
    pub cause: OfferCause,
    /// The candidate is to decline if the seat would bring its load above this.
    pub ceiling: Option<Load>,
}

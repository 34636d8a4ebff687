//! Which nodes could be given a seat, and which of them is the best.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::spread::Shortfall;
use crate::io::Io;
use crate::maintenance::balance::scale::Scale;
use crate::replica::Replica;
use crate::types::{NodeId, Peer};
use crate::wire::{NodeDescriptor, View};

/// The nodes that could be given a seat, as far as this one knows.
pub(in crate::maintenance) struct Candidates<'a> {
    /// Every live contact.
    pub live: Vec<&'a Arc<NodeDescriptor>>,
    /// The live contacts that are not leaving, and have not just declined an offer.
    pub willing: Vec<&'a Arc<NodeDescriptor>>,
    /// Every live node that is leaving, this one included.
    pub leaving: Vec<NodeId>,
    /// Every known node, live or not, that keeps restarting.
    pub restarting: Vec<NodeId>,
    /// Every known node that has restarted lately, even if only once.
    pub restarted: Vec<NodeId>,
    /// Every known node that is sick, this one included.
    pub sick: Vec<NodeId>,
    pub scale: Scale,
}

impl<'a> Candidates<'a> {
    pub fn is_steady(&self, node: NodeId) -> bool {
        !self.restarting.contains(&node)
    }

    /// The nodes that are reliable enough to be given a seat when nothing is urgent.
    pub fn steady(&self) -> impl Iterator<Item = &'a Arc<NodeDescriptor>> {
        self.willing.iter().copied().filter(|descriptor| !descriptor.keeps_restarting && !descriptor.is_sick)
    }

    /// Finds a node that may go on with a copy that it has begun, even if it has declined another.
    pub fn descriptor_of(&self, peer: Peer) -> Option<&'a Arc<NodeDescriptor>> {
        self.live.iter().copied().find(|descriptor| descriptor.peer == peer && !descriptor.leaving)
    }

    fn outside(&self, view: &View) -> impl Iterator<Item = &'a Arc<NodeDescriptor>> {
        self.willing.iter().copied().filter(|descriptor| view.arc_of(descriptor.peer.id).is_none())
    }

    /// The best candidate for a seat. A small segment goes to a spare if there is one. Otherwise a failed node's
    /// segments scatter over the nodes that are not busy, which can copy them all at once and need not pass them on.
    pub fn best_for(
        &self,
        io: &Io,
        replica: &Replica,
        arc: usize,
        is_free: impl Fn(NodeId) -> bool,
    ) -> Option<&'a Arc<NodeDescriptor>> {
        let view = &replica.view;
        let is_small = replica.stats.bytes <= io.tuning.copy_bandwidth;
        self.outside(view).filter(|descriptor| is_free(descriptor.peer.id)).min_by_key(|descriptor| {
            let need = (!(is_small && descriptor.is_spare()), self.scale.is_busy(descriptor));
            // Ties are broken by a hash, so that rival stewards agree and different segments do not.
            let lot =
                xxh3_64_with_seed(&view.range.start, descriptor.peer.id.0 ^ view.members[arc].peer.id.0);
            (
                descriptor.keeps_restarting,
                Shortfall::with(view, arc, &descriptor.location),
                descriptor.is_sick,
                replica.stats.bytes >= descriptor.terms.room,
                need,
                lot,
            )
        })
    }
}

//! Who could be given a seat.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::spread::Shortfall;
use crate::io::Io;
use crate::maintenance::balance::scale::Scale;
use crate::replica::Replica;
use crate::types::{NodeId, Peer};
use crate::wire::{NodeDescriptor, View};

/// The nodes that could be given a seat, as far as this one knows.
pub(crate) struct Candidates<'a> {
    /// Every live contact.
    pub live: Vec<&'a Arc<NodeDescriptor>>,
    /// Those who are not leaving, and have not just said no.
    pub willing: Vec<&'a Arc<NodeDescriptor>>,
    /// Every known node, live or not, that keeps restarting.
    pub restarting: Vec<NodeId>,
    /// Every known node that has restarted lately, even if only once.
    pub restarted: Vec<NodeId>,
    pub scale: Scale,
}

impl<'a> Candidates<'a> {
    pub fn is_steady(&self, node: NodeId) -> bool {
        !self.restarting.contains(&node)
    }

    /// Those who may be given a seat that need not move.
    pub fn steady(&self) -> impl Iterator<Item = &'a Arc<NodeDescriptor>> {
        self.willing.iter().copied().filter(|descriptor| !descriptor.keeps_restarting)
    }

    /// Of one who may go on with what it has begun.
    pub fn descriptor_of(&self, peer: Peer) -> Option<&'a Arc<NodeDescriptor>> {
        self.live.iter().copied().find(|descriptor| descriptor.peer == peer && !descriptor.leaving)
    }

    pub fn outside(&self, view: &View) -> impl Iterator<Item = &'a Arc<NodeDescriptor>> {
        self.willing.iter().copied().filter(|descriptor| view.arc_of(descriptor.peer.id).is_none())
    }

    /// The best heir to a seat. Small segments go to a spare if there is one. Otherwise they scatter over
    /// the nodes with the least load, who can copy them all at once, and keep them.
    pub fn heir(&self, io: &Io, replica: &Replica, arc: usize) -> Option<&'a Arc<NodeDescriptor>> {
        let view = &replica.view;
        let is_small = replica.stats.bytes <= io.tuning.copy_bandwidth;
        self.outside(view).min_by_key(|descriptor| {
            let need = (!(is_small && descriptor.is_spare()), self.scale.is_busy(descriptor));
            let lot =
                xxh3_64_with_seed(&view.range.start, descriptor.peer.id.0 ^ view.members[arc].peer.id.0);
            (
                descriptor.keeps_restarting,
                Shortfall::with(view, arc, &descriptor.location),
                replica.stats.bytes >= descriptor.terms.room,
                need,
                lot,
            )
        })
    }
}

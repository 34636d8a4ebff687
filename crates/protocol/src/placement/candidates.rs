//! Which nodes could be given a seat.

use std::sync::Arc;

use super::balance::crowding::Crowding;
use super::balance::scale::Scale;
use crate::types::{NodeId, Peer};
use crate::wire::NodeDescriptor;

/// The nodes that could be given a seat, as far as this one knows.
pub(crate) struct Candidates<'a> {
    pub me: Arc<NodeDescriptor>,
    /// Every contact that is live, or has been suspected only briefly. That must not cost a copy which has taken minutes.
    pub present: Vec<&'a Arc<NodeDescriptor>>,
    /// The live contacts that are neither leaving nor full, and have not just declined an offer.
    pub willing: Vec<&'a Arc<NodeDescriptor>>,
    /// Those that have declined only because they are busy.
    pub busy: Vec<&'a Arc<NodeDescriptor>>,
    /// Every node that has lately got nowhere with a copy or a catch-up.
    pub stalled: Vec<NodeId>,
    /// Every live node that is leaving, this one included.
    pub leaving: Vec<NodeId>,
    /// Every known node, live or not, that keeps restarting.
    pub restarting: Vec<NodeId>,
    /// Every known node that has restarted lately, even if only once.
    pub restarted: Vec<NodeId>,
    /// Every known node that is sick, this one included.
    pub sick: Vec<NodeId>,
    /// Every live node that is out of room, this one included.
    pub full: Vec<NodeId>,
    pub scale: Scale,
    pub crowding: Crowding,
}

impl<'a> Candidates<'a> {
    pub fn is_steady(&self, node: NodeId) -> bool {
        !self.restarting.contains(&node)
    }

    /// The nodes that are reliable enough to be given a seat when nothing is urgent.
    pub fn steady(&self) -> impl Iterator<Item = &'a Arc<NodeDescriptor>> {
        self.willing
            .iter()
            .copied()
            .filter(|it| !it.keeps_restarting && !it.is_sick && !self.has_stalled(it.peer.id))
    }

    pub fn has_stalled(&self, node: NodeId) -> bool {
        self.stalled.contains(&node)
    }

    /// Finds a node that may go on with a copy that it has begun, even if it has declined another.
    pub fn descriptor_of(&self, peer: Peer) -> Option<&'a Arc<NodeDescriptor>> {
        self.present.iter().copied().find(|descriptor| descriptor.peer == peer && !descriptor.leaving)
    }

    /// The same, and also for this node.
    pub fn describe(&self, peer: Peer) -> Option<&NodeDescriptor> {
        if peer == self.me.peer { Some(&self.me) } else { self.descriptor_of(peer).map(|it| &**it) }
    }

    pub fn is_willing(&self, node: NodeId) -> bool {
        self.willing.iter().any(|descriptor| descriptor.peer.id == node)
    }
}

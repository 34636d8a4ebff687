//! A bounded sample of the ring's nodes, kept fresh by gossip. No node needs to know them all.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crate::io::Io;
use crate::quorum::Context;
use crate::types::{NodeId, Timestamp};
use crate::wire::{Load, NodeDescriptor, RingPlace};

const CAPACITY: usize = 72;
/// Some suspects are kept and probed now and then: they are the way back after a partition.
const MAX_SUSPECTS: usize = 16;
/// In probe intervals. Older descriptors are not passed on, so those of dead nodes die out.
const DESCRIPTOR_LIFETIME: u32 = 120;
/// In probe intervals. A node whose descriptor is older than this may well have moved or died since.
const RECENT: u32 = 12;
/// How many successors a node keeps track of, and how many predecessors.
const NEIGHBOURS: usize = 3;

/// Sorts places by how far round the ring they lie from `origin`, which itself comes last.
pub(crate) fn clockwise<'a>(origin: RingPlace<'_>, place: RingPlace<'a>) -> (bool, RingPlace<'a>) {
    (place <= origin, place)
}

#[derive(Debug, Default)]
pub(crate) struct Contacts {
    descriptors: BTreeMap<NodeId, Arc<NodeDescriptor>>,
    /// Those that have recently called. They are no contacts, and are kept only for the operator to see.
    gateways: BTreeMap<SocketAddr, Arc<NodeDescriptor>>,
    /// Descriptors issued before this are stale.
    cutoff: Timestamp,
    recent_from: Timestamp,
}

impl Contacts {
    pub fn learn(&mut self, io: &Io, descriptor: Arc<NodeDescriptor>) {
        let known = self.descriptors.get(&descriptor.peer.id);
        if descriptor.is_gateway {
            self.gateways.insert(descriptor.peer.address, descriptor);
        } else if descriptor.is_enrolled
            && descriptor.peer.id != io.me.peer.id
            && descriptor.issued > known.map_or(self.cutoff, |known| known.issued)
        {
            self.descriptors.insert(descriptor.peer.id, descriptor);
        }
    }

    pub fn get(&self, node: NodeId) -> Option<&Arc<NodeDescriptor>> {
        self.descriptors.get(&node)
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<NodeDescriptor>> {
        self.descriptors.values()
    }

    pub fn gateways(&self) -> impl Iterator<Item = &Arc<NodeDescriptor>> {
        self.gateways.values()
    }

    pub fn live<'a>(&'a self, cx: &Context) -> Vec<&'a Arc<NodeDescriptor>> {
        self.all().filter(|descriptor| self.is_live(cx, descriptor)).collect()
    }

    fn is_live(&self, cx: &Context, descriptor: &NodeDescriptor) -> bool {
        !self.is_stale(descriptor) && !cx.peers.detector.suspects(descriptor.peer.id)
    }

    pub fn is_stale(&self, descriptor: &NodeDescriptor) -> bool {
        descriptor.issued <= self.cutoff
    }

    pub fn is_recent(&self, descriptor: &NodeDescriptor) -> bool {
        descriptor.issued >= self.recent_from
    }

    /// All that are not stale, suspects included.
    pub fn snapshot(&self) -> Vec<Arc<NodeDescriptor>> {
        self.all().filter(|descriptor| !self.is_stale(descriptor)).cloned().collect()
    }

    /// The nearest live successors of `origin` and its nearest live predecessors, both in ring order. An old
    /// descriptor counts only for the `trusted` nodes. Otherwise that of a node which has moved would circulate
    /// among its former neighbours.
    pub fn around<'a>(
        &'a self,
        cx: &Context,
        origin: RingPlace<'_>,
        trusted: &[NodeId],
    ) -> [Vec<&'a Arc<NodeDescriptor>>; 2] {
        let counts =
            |descriptor: &NodeDescriptor| self.is_recent(descriptor) || trusted.contains(&descriptor.peer.id);
        let others = self.all().filter(|descriptor| {
            descriptor.peer.id != origin.1 && counts(descriptor) && self.is_live(cx, descriptor)
        });
        let mut descriptors: Vec<_> =
            others.map(|descriptor| (clockwise(origin, descriptor.place()), descriptor)).collect();
        // Sorting the middle, which is dropped, was much of an idle node's work.
        if let Some(middle) = descriptors.len().checked_sub(2 * NEIGHBOURS + 1) {
            let (_, _, rest) = descriptors.select_nth_unstable_by_key(NEIGHBOURS, |(way, _)| *way);
            rest.select_nth_unstable_by_key(middle, |(way, _)| *way);
            descriptors.drain(NEIGHBOURS..=NEIGHBOURS + middle);
        }
        descriptors.sort_by_key(|(way, _)| *way);
        let mut descriptors = descriptors.into_iter().map(|(_, descriptor)| descriptor);
        [descriptors.by_ref().take(NEIGHBOURS).collect(), descriptors.collect()]
    }

    /// The contact after `node` by id, for visiting all of them in rotation.
    pub fn next_after(&self, node: NodeId) -> Option<&Arc<NodeDescriptor>> {
        self.all().find(|descriptor| descriptor.peer.id > node).or_else(|| self.all().next())
    }

    /// A few live contacts at random, and a spare or a half-empty node as well if one is known, since repairs look for those.
    pub fn gossip(&self, cx: &mut Context, count: usize) -> Vec<Arc<NodeDescriptor>> {
        let mut descriptors = self.live(cx);
        cx.io.rng.shuffle(&mut descriptors);
        let total: Load = descriptors.iter().map(|descriptor| descriptor.load).sum();
        let others = || descriptors.iter().skip(count);
        let half_empty = || {
            let count = descriptors.len() as u64;
            // The hosts of a tail stay empty.
            let mut free = others().filter(|it| !it.is_weak() && it.terms.spot_work <= total.work / count);
            free.find(|it| it.load.bytes < total.bytes / 2 / count)
        };
        let spare = others().find(|descriptor| descriptor.is_spare()).or_else(half_empty);
        descriptors.iter().take(count).chain(spare).map(|&descriptor| descriptor.clone()).collect()
    }

    /// Drops the oldest descriptors that exceed the capacity, except those of `pinned` nodes.
    pub fn trim(&mut self, cx: &mut Context, pinned: impl Fn(NodeId) -> bool) {
        let lifetime: Duration = cx.io.tuning.probe_interval * DESCRIPTOR_LIFETIME;
        let now = cx.io.timestamp();
        self.cutoff = now - lifetime;
        self.recent_from = now - cx.io.tuning.probe_interval * RECENT;
        self.gateways.retain(|_, gateway| gateway.issued >= self.recent_from);
        let loose = self.descriptors.iter().filter(|&(&node, _)| !pinned(node));
        let mut loose = Vec::from_iter(loose.map(|(&node, it)| (std::cmp::Reverse(it.issued), node)));
        loose.sort_unstable();
        let (suspects, others): (Vec<_>, Vec<_>) =
            loose.into_iter().map(|(_, node)| node).partition(|&node| cx.peers.detector.suspects(node));
        for node in
            suspects.into_iter().skip(MAX_SUSPECTS).chain(others.into_iter().skip(CAPACITY - MAX_SUSPECTS))
        {
            self.descriptors.remove(&node);
        }
    }
}

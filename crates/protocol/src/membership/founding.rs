//! A ring's first view.
//!
//! The founder draws it without Paxos. It seats itself and the best spread of the nodes that it knows, and
//! placement improves on that later.

use std::sync::Arc;

use super::newcomer::newcomer;
use super::spread::Shortfall;
use crate::quorum::Context;
use crate::ring::Ring;
use crate::types::KeyRange;
use crate::wire::{Epoch, Member, Merging, NodeDescriptor, Origin, View};

/// Returns nothing until enough nodes have been heard from first-hand.
pub(crate) fn first_view(cx: &mut Context, ring: &Ring, replicas: usize) -> Option<View> {
    let members = choose_members(cx, ring, replicas)?;
    Some(View {
        range: KeyRange::ALL,
        epoch: Epoch::default().next(),
        members,
        merging: Merging::No,
        txn_gc_ts: Default::default(),
        ancestry: Default::default(),
        covers: Default::default(),
    })
}

fn choose_members(cx: &mut Context, ring: &Ring, replicas: usize) -> Option<Vec<Member>> {
    let mut free = ring.contacts.live(cx);
    free.retain(|descriptor| {
        !descriptor.leaving
            && cx.peers.detector.heard_within(cx.io.now, descriptor.peer.id, 4 * cx.io.tuning.probe_interval)
    });
    let mut chosen: Vec<&Arc<NodeDescriptor>> = vec![&ring.descriptor];
    while chosen.len() < replicas {
        let shortfall = |descriptor: &Arc<NodeDescriptor>| {
            Shortfall::of(
                chosen.iter().chain([&descriptor]).map(|descriptor| &descriptor.location),
                replicas / 2,
            )
        };
        let best = (0..free.len()).min_by_key(|&index| shortfall(free[index]))?;
        chosen.push(free.swap_remove(best));
    }
    Some(chosen.into_iter().map(|descriptor| newcomer(&mut cx.io, descriptor, Origin::Founder)).collect())
}

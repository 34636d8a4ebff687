//! Views that follow no other: a ring's first view, and that of a range whose every replica an operator has given up.
//!
//! One node draws such a view without Paxos. It seats itself and the best spread of the nodes that it knows, and
//! placement improves on that later.

use std::sync::Arc;

use super::forks::record_descent;
use super::newcomer::newcomer;
use crate::maintenance::placement::spread::Shortfall;
use crate::quorum::Context;
use crate::replica::whole_buckets;
use crate::ring::Ring;
use crate::types::{KeyRange, NodeId, Timestamp};
use crate::wire::{Epoch, ForkCause, Member, Merging, NodeDescriptor, Origin, View};

/// Returns nothing until enough nodes have been heard from first-hand.
pub(crate) fn first_view(cx: &mut Context, ring: &Ring, replicas: usize) -> Option<View> {
    let members = choose_members(cx, ring, replicas, Origin::Founder, |_| true)?;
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

/// Returns nothing until enough of the `survivors` have been heard from first-hand.
pub(crate) fn view_anew(
    cx: &mut Context,
    ring: &Ring,
    replicas: usize,
    range: KeyRange,
    survivors: &[NodeId],
) -> Option<View> {
    let now = latest_time(cx, ring);
    let origin = Origin::Refounder { since: whole_buckets(now) };
    // The lost nodes may have been heard from only a moment ago, so being heard from is not enough.
    let members = choose_members(cx, ring, replicas, origin, |node| survivors.contains(&node))?;
    let mut view = View {
        range,
        epoch: epoch_at(now),
        members,
        merging: Merging::No,
        txn_gc_ts: Default::default(),
        ancestry: Default::default(),
        covers: Default::default(),
    };
    view.ancestry.given_up_at = whole_buckets(now);
    record_descent(&mut view, &[], Default::default(), Some(ForkCause::FoundedAnew));
    Some(view)
}

/// A time beyond those of the nodes that are given up. Theirs may have run on while that of the survivors stood still, and may
/// even run on from now.
pub(in crate::maintenance) fn latest_time(cx: &mut Context, ring: &Ring) -> Timestamp {
    cx.io.timestamp().max(ring.median_wall_time(cx)).max(cx.io.leap_to)
}

/// Nobody knows the epochs of lost views, yet their successor's must be higher. Epochs rise by one with each change, and no
/// segment sustains a change every millisecond, so the ring's time in milliseconds is above them all.
pub(in crate::maintenance) fn epoch_at(now: Timestamp) -> Epoch {
    Epoch(now.0 / 1000)
}

fn choose_members(
    cx: &mut Context,
    ring: &Ring,
    replicas: usize,
    origin: Origin,
    is_eligible: impl Fn(NodeId) -> bool,
) -> Option<Vec<Member>> {
    let mut free = ring.contacts.live(cx);
    free.retain(|descriptor| {
        is_eligible(descriptor.peer.id)
            && !descriptor.leaving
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
    Some(chosen.into_iter().map(|descriptor| newcomer(&mut cx.io, descriptor, origin.clone())).collect())
}

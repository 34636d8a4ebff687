//! Chooses the member from which a candidate is to copy.

use std::sync::Arc;

use super::refusals::Refusals;
use crate::placement::Candidates;
use crate::quorum::Context;
use crate::reconciler::Reconciler;
use crate::types::{Peer, Sender};
use crate::wire::{NodeDescriptor, View};

/// A full member that has no hot spot, and is not about to give its own seat away.
pub(super) fn unhurried_source(
    cx: &mut Context,
    reconciler: &Reconciler,
    candidates: &Candidates,
) -> Option<Sender> {
    let mut sources = reconciler.healthy(cx);
    sources.retain(|(source, heartbeat)| {
        let is_steady = |descriptor: &Arc<NodeDescriptor>| {
            !descriptor.keeps_restarting && !candidates.scale.is_saturated(descriptor)
        };
        let is_staying = !heartbeat.is_thin && !heartbeat.is_offering;
        is_staying
            && !cx.avoids(source.peer.id)
            && candidates.descriptor_of(source.peer).is_some_and(is_steady)
    });
    cx.io.rng.choice(sources).map(|(source, _)| source)
}

/// A reliable source is best, and then one at the candidate's site. Among equals it is drawn at random, so that no single
/// survivor has to send everything. A lone one at that site still would, so it loses its place while it is crowded.
///
/// Sources that have failed this candidate come last, even the `favourite`, and take turns.
pub(super) fn choose_source(
    cx: &mut Context,
    view: &View,
    reconciler: &Reconciler,
    candidates: &Candidates,
    refusals: &Refusals,
    favourite: Option<Sender>,
    candidate: Peer,
) -> Sender {
    if let Some(source) = favourite.filter(|it| refusals.source_failed_at(candidate.id, it.peer.id).is_none())
    {
        return source;
    }
    let mut sources = reconciler.healthy(cx);
    sources.retain(|(source, heartbeat)| !heartbeat.is_thin && source.peer != candidate);
    cx.io.rng.shuffle(&mut sources);
    let site_of = |peer: Peer| match view.member(peer.id) {
        Some(member) => Some(&member.location.site),
        None => candidates.descriptor_of(peer).map(|it| &it.location.site),
    };
    // A candidate keeps its source, so that it is known which ones are left for the group's other copies.
    let is_named_to = |node, is_this_candidate| {
        let mut offers =
            reconciler.offers.iter().filter(|it| (it.candidate == candidate) == is_this_candidate);
        offers.any(|it| it.source.peer.id == node)
    };
    let best = sources.into_iter().map(|(source, _)| source).min_by_key(|source| {
        let node = source.peer.id;
        let descriptor = candidates.describe(source.peer);
        let is_distant = site_of(source.peer) != site_of(candidate);
        (
            refusals.source_failed_at(candidate.id, node),
            !candidates.is_steady(node),
            cx.avoids(node),
            descriptor.is_some_and(|it| candidates.scale.is_saturated(it)),
            refusals.is_crowded(node) || is_named_to(node, false),
            candidates.restarted.contains(&node),
            descriptor.is_some_and(NodeDescriptor::is_weak),
            is_distant,
            !is_named_to(node, true),
        )
    });
    best.unwrap_or(cx.io.me)
}

//! Gives a tiny segment the same members as its left neighbour, since only then can the two merge.

use std::sync::Arc;

use super::shape::{TINY, is_settled};
use crate::membership::{fits, fits_into};
use crate::placement::candidates::Candidates;
use crate::quorum::Context;
use crate::reconciler::{Reconciler, SeatOffer};
use crate::replica::Replica;
use crate::ring::Ring;
use crate::types::transitions::OfferCause;
use crate::wire::{NodeDescriptor, Reason, View};

/// The next seat to move. If none of the neighbour's members can take its seat yet, because it holds another one in
/// this group or would spoil the spread, one seat goes to an outsider to make way.
pub(crate) fn alignment<'a>(
    cx: &mut Context,
    replica: &'a Replica,
    reconciler: &Reconciler,
    candidates: &Candidates,
    ring: &mut Ring,
) -> Option<SeatOffer<'a>> {
    let scale = &candidates.scale;
    if !(scale.is_below(replica.load(), TINY) || scale.is_sliver(replica)) || !is_settled(&cx.io, reconciler)
    {
        return None;
    }
    let seat_offer = |arc, to| SeatOffer {
        replica,
        arc,
        to,
        reason: Reason::Balance,
        cause: OfferCause::Alignment,
        ceiling: None,
    };
    if let Some(offer) = reconciler.offer_because_of(OfferCause::Alignment)
        && candidates.descriptor_of(offer.candidate).is_some()
    {
        return Some(seat_offer(offer.arc, offer.candidate));
    }
    // A segment that cannot be aligned should cost few lookups, so most ticks are skipped.
    if cx.io.rng.u8(..4) > 0 {
        return None;
    }
    let wanted = wanted_members(cx, replica, candidates, ring)?;
    let is_unfit = |descriptor: &NodeDescriptor| {
        scale.is_saturated(descriptor)
            || descriptor.keeps_restarting
            || descriptor.is_sick
            || !descriptor.terms.welcomes(replica.load())
    };
    if wanted.iter().any(|(_, it)| is_unfit(it) || candidates.has_stalled(it.peer.id)) {
        return None;
    }
    if let Some((arc, descriptor)) = wanted.iter().find(|(arc, descriptor)| fits(replica, *arc, descriptor)) {
        return Some(seat_offer(*arc, descriptor.peer));
    }
    let &(arc, _) = cx.io.rng.choice(&wanted)?;
    // Otherwise the seats would go round for ever, for instance if no move can change the site of any.
    let makes_way = |outsider: &NodeDescriptor| {
        let mut view = View::clone(&replica.view);
        (view.members[arc].peer, view.members[arc].location) = (outsider.peer, outsider.location.clone());
        wanted.iter().any(|(arc, descriptor)| fits_into(&view, *arc, descriptor))
    };
    let outsiders: Vec<_> = candidates
        .steady()
        .filter(|descriptor| {
            fits(replica, arc, descriptor) && !scale.is_saturated(descriptor) && makes_way(descriptor)
        })
        .collect();
    Some(seat_offer(arc, cx.io.rng.choice(outsiders)?.peer))
}

/// The left neighbour's members on the arcs where the two groups differ. Returns nothing until the neighbour's view
/// and all of those nodes are known, and asks for them meanwhile.
fn wanted_members(
    cx: &mut Context,
    replica: &Replica,
    candidates: &Candidates,
    ring: &mut Ring,
) -> Option<Vec<(usize, Arc<NodeDescriptor>)>> {
    cx.peers.views.look_up(cx.io.now, &replica.range.just_below()?);
    let left = cx.peers.views.view_below(&replica.range.start)?;
    for peer in left.peers() {
        ring.watch(peer);
    }
    let mut wanted = Vec::new();
    for (arc, (ours, theirs)) in replica.view.peers().zip(left.peers()).enumerate() {
        if ours != theirs {
            let is_me = theirs == cx.io.me.peer;
            let descriptor = if is_me { &ring.descriptor } else { candidates.descriptor_of(theirs)? };
            wanted.push((arc, descriptor.clone()));
        }
    }
    Some(wanted)
}

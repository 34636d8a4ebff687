//! Keeps a group at full strength and well placed. The first healthy member takes this on. That is a
//! convenience, not an office: two stewards only make rival proposals, and Paxos picks one.

use std::sync::Arc;

use super::candidates::Candidates;
use super::spread::Shortfall;
use crate::maintenance::reconciler::Reconciler;
use crate::maintenance::transfer::handoff::SeatOffer;
use crate::quorum::Context;
use crate::replica::Replica;
use crate::types::{Instant, NodeId};
use crate::wire::{Merging, NodeDescriptor, Reason, View};

/// In probe intervals: how long a view lasts at least before a member who still talks is evicted.
const RESPITE: u32 = 40;

/// Those who have restarted come last, since an offer lapses when nobody renews it, and its copy is lost.
pub(crate) fn is_steward(
    cx: &Context,
    replica: &Replica,
    reconciler: &Reconciler,
    candidates: &Candidates,
) -> bool {
    let healthy =
        replica.view.peers().filter(|peer| peer.id == cx.io.me.peer.id || reconciler.is_healthy(cx, peer.id));
    let first =
        healthy.min_by_key(|peer| (!candidates.is_steady(peer.id), candidates.restarted.contains(&peer.id)));
    replica.is_serving(cx.io.me) && first.is_some_and(|peer| peer.id == cx.io.me.peer.id)
}

/// The seat that most needs a new holder, why, and who should have it.
pub(crate) fn vacancy<'a>(
    cx: &Context,
    replica: &'a Replica,
    reconciler: &Reconciler,
    candidates: &Candidates,
    is_leaving: impl Fn(NodeId) -> bool,
) -> Option<SeatOffer<'a>> {
    let view = &replica.view;
    let healthy = reconciler.healthy(cx).len();
    // A pledge must be withdrawn first: an heir may not know enough to see that it has lapsed.
    if healthy < view.majority() || matches!(view.merging, Merging::Pledged(_)) {
        return None;
    }
    // Whoever has begun to copy keeps the offer, even if someone better has turned up.
    let heir_to = |arc| {
        let begun = reconciler.offer.filter(|offer| offer.arc == arc);
        begun
            .and_then(|offer| candidates.descriptor_of(offer.candidate))
            .or_else(|| candidates.heir(&cx.io, replica, arc))
    };
    let arcs = || 0..view.members.len();
    // If most of a group keep restarting, the cause is something that they share, such as their power or their operator.
    let is_mostly_steady =
        view.peers().filter(|peer| candidates.is_steady(peer.id)).count() >= view.majority();
    let restarting_since = |arc: usize| {
        let is_worth_replacing = is_mostly_steady
            && !candidates.is_steady(view.members[arc].peer.id)
            && !heir_to(arc)?.keeps_restarting;
        is_worth_replacing.then_some(cx.io.now)
    };
    let mut absent: Vec<_> = arcs()
        .filter_map(|arc| {
            Some((absent_since(cx, view, reconciler, arc).or_else(|| restarting_since(arc))?, arc))
        })
        .collect();
    // The one that is being copied comes first, so that a second failure does not undo that, and then the longest absent.
    absent.sort_by_key(|&(since, arc)| (reconciler.offer.is_none_or(|offer| offer.arc != arc), since));
    let repair = absent.into_iter().find_map(|(absent_since, arc)| {
        let heir = heir_to(arc)?;
        // A whole site that is away usually comes back, and copying it all elsewhere is not free.
        let site = &view.members[arc].location.site;
        let site_is_away = *site != view.member(cx.io.me.peer.id)?.location.site
            && candidates.live.iter().all(|descriptor| descriptor.location.site != *site);
        let would_crowd = Shortfall::with(view, arc, &heir.location).sites > Shortfall::of_view(view).sites;
        let waits = site_is_away && would_crowd && cx.io.now - absent_since < cx.io.tuning.site_grace;
        (!waits).then_some((arc, Reason::Repair { healthy: healthy as u8 }, heir))
    });
    let leave = || {
        let arc = arcs().find(|&arc| is_leaving(view.members[arc].peer.id))?;
        Some((arc, Reason::Leave, heir_to(arc)?))
    };
    let placement = || {
        let shortfall = Some(Shortfall::of_view(view))
            .filter(|now| *now != Shortfall::default() && healthy == view.members.len())?;
        let moves = arcs().filter_map(|arc| Some((arc, heir_to(arc).filter(|heir| !heir.keeps_restarting)?)));
        let rate = |(arc, heir): &(usize, &Arc<NodeDescriptor>)| {
            (Shortfall::with(view, *arc, &heir.location), !heir.is_spare())
        };
        let (arc, heir) = moves.min_by_key(rate).filter(|best| rate(best).0 < shortfall)?;
        Some((arc, Reason::Placement, heir))
    };
    let (arc, reason, heir) = repair.or_else(leave).or_else(placement)?;
    Some(SeatOffer { replica, arc, reason, ceiling: None, to: heir.peer })
}

/// Since when a member has been gone, if that is long enough to replace it. One that answers probes
/// but sends no standings has a disk that no longer syncs.
fn absent_since(cx: &Context, view: &View, reconciler: &Reconciler, arc: usize) -> Option<Instant> {
    let member = &view.members[arc];
    // A suspect who still talks may well be alive. Evicting one after another, each change of view
    // cutting short the last newcomer's merge, could keep a group weak, and wide reads starting over, for ever.
    let is_settled = cx.io.now - reconciler.opened >= cx.io.tuning.probe_interval * RESPITE
        && view.peers().all(|peer| peer == member.peer || reconciler.has_voted(peer.id));
    let suspected = cx.peers.detector.suspected_since(member.peer.id).filter(|&since| {
        cx.io.now - since >= cx.io.tuning.repair_after
            && (is_settled || !reconciler.is_talking(&cx.io, member.peer.id))
    });
    let timeout = 2 * cx.io.tuning.repair_after + 6 * cx.io.tuning.probe_interval;
    let silent = Some(reconciler.last_heard(member.peer.id)).filter(|&since| cx.io.now - since >= timeout);
    member.is_lost().then_some(Instant(0)).or(suspected).or(silent)
}

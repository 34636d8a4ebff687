//! Keeps a group at full strength and well placed. The first healthy member takes this on. That is a
//! convenience, not an office: two stewards only make rival proposals, and Paxos picks one.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::balance::Scale;
use super::desk::Desk;
use super::handoff::{Proposal, Reason};
use super::placement::Shortfall;
use crate::identity::{NodeId, Peer};
use crate::ring::Card;
use crate::runtime::Context;
use crate::segment::{Holding, Joining, View};
use crate::time::Instant;

/// In probe intervals: how long a view lasts at least before a member who still talks is evicted.
const RESPITE: u32 = 40;

/// The nodes that could be given a seat, as far as this one knows.
pub(super) struct Candidates<'a> {
    /// Every live contact.
    pub live: Vec<&'a Arc<Card>>,
    /// Those who are not leaving, and have not just said no.
    pub willing: Vec<&'a Arc<Card>>,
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
    pub fn steady(&self) -> impl Iterator<Item = &'a Arc<Card>> {
        self.willing.iter().copied().filter(|card| !card.keeps_restarting)
    }

    /// Of one who may go on with what it has begun.
    pub fn card_of(&self, peer: Peer) -> Option<&'a Arc<Card>> {
        self.live.iter().copied().find(|card| card.peer == peer && !card.leaving)
    }

    pub fn outside(&self, view: &View) -> impl Iterator<Item = &'a Arc<Card>> {
        self.willing.iter().copied().filter(|card| view.arc_of(card.peer.id).is_none())
    }

    /// The best heir to a seat. Small segments go to a spare if there is one. Otherwise they scatter over
    /// the nodes with the least load, who can copy them all at once, and keep them.
    pub fn heir(&self, cx: &Context, holding: &Holding, arc: usize) -> Option<&'a Arc<Card>> {
        let view = &holding.view;
        let is_small = holding.bytes <= cx.tuning.copy_bandwidth;
        self.outside(view).min_by_key(|card| {
            let need = (!(is_small && card.is_spare()), self.scale.is_busy(card));
            let lot = xxh3_64_with_seed(&view.range.start, card.peer.id.0 ^ view.members[arc].peer.id.0);
            (
                card.keeps_restarting,
                Shortfall::with(view, arc, &card.location),
                holding.bytes >= card.terms.room,
                need,
                lot,
            )
        })
    }
}

/// Those who have restarted come last, since an offer lapses when nobody renews it, and its copy is lost.
pub(super) fn is_steward(cx: &Context, holding: &Holding, desk: &Desk, candidates: &Candidates) -> bool {
    let healthy =
        holding.view.peers().filter(|peer| peer.id == cx.me.peer.id || desk.is_healthy(cx, peer.id));
    let first =
        healthy.min_by_key(|peer| (!candidates.is_steady(peer.id), candidates.restarted.contains(&peer.id)));
    holding.is_serving(cx.me) && first.is_some_and(|peer| peer.id == cx.me.peer.id)
}

/// The seat that most needs a new holder, why, and who should have it.
pub(super) fn vacancy<'a>(
    cx: &Context,
    holding: &'a Holding,
    desk: &Desk,
    candidates: &Candidates,
    is_leaving: impl Fn(NodeId) -> bool,
) -> Option<Proposal<'a>> {
    let view = &holding.view;
    let healthy = desk.healthy(cx).len();
    // A pledge must be withdrawn first: an heir may not know enough to see that it has lapsed.
    if healthy < view.majority() || matches!(view.joining, Joining::Pledged(_)) {
        return None;
    }
    // Whoever has begun to copy keeps the offer, even if someone better has turned up.
    let heir_to = |arc| {
        let begun = desk.offer.filter(|offer| offer.arc == arc);
        begun
            .and_then(|offer| candidates.card_of(offer.candidate))
            .or_else(|| candidates.heir(cx, holding, arc))
    };
    let arcs = || 0..view.members.len();
    // If most of a group keep restarting, the cause is something that they share, such as their power or their operator.
    let is_mostly_steady =
        view.peers().filter(|peer| candidates.is_steady(peer.id)).count() >= view.majority();
    let restarting_since = |arc: usize| {
        let is_worth_replacing = is_mostly_steady
            && !candidates.is_steady(view.members[arc].peer.id)
            && !heir_to(arc)?.keeps_restarting;
        is_worth_replacing.then_some(cx.now)
    };
    let mut absent: Vec<_> = arcs()
        .filter_map(|arc| Some((absent_since(cx, view, desk, arc).or_else(|| restarting_since(arc))?, arc)))
        .collect();
    // The one that is being copied comes first, so that a second failure does not undo that, and then the longest absent.
    absent.sort_by_key(|&(since, arc)| (desk.offer.is_none_or(|offer| offer.arc != arc), since));
    let repair = absent.into_iter().find_map(|(absent_since, arc)| {
        let heir = heir_to(arc)?;
        // A whole site that is away usually comes back, and copying it all elsewhere is not free.
        let site = &view.members[arc].location.site;
        let site_is_away = *site != view.member(cx.me.peer.id)?.location.site
            && candidates.live.iter().all(|card| card.location.site != *site);
        let would_crowd = Shortfall::with(view, arc, &heir.location).sites > Shortfall::of_view(view).sites;
        let waits = site_is_away && would_crowd && cx.now - absent_since < cx.tuning.site_grace;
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
        let rate = |(arc, heir): &(usize, &Arc<Card>)| {
            (Shortfall::with(view, *arc, &heir.location), !heir.is_spare())
        };
        let (arc, heir) = moves.min_by_key(rate).filter(|best| rate(best).0 < shortfall)?;
        Some((arc, Reason::Placement, heir))
    };
    let (arc, reason, heir) = repair.or_else(leave).or_else(placement)?;
    Some(Proposal { holding, arc, reason, ceiling: None, to: heir.peer })
}

/// Since when a member has been gone, if that is long enough to replace it. One that answers probes
/// but sends no standings has a disk that no longer syncs.
fn absent_since(cx: &Context, view: &View, desk: &Desk, arc: usize) -> Option<Instant> {
    let member = &view.members[arc];
    // A suspect who still talks may well be alive. Evicting one after another, each change of view
    // cutting short the last newcomer's merge, could keep a group weak, and wide reads starting over, for ever.
    let is_settled = cx.now - desk.opened >= cx.tuning.probe_interval * RESPITE
        && view.peers().all(|peer| peer == member.peer || desk.has_voted(peer.id));
    let suspected = cx.detector.suspected_since(member.peer.id).filter(|&since| {
        cx.now - since >= cx.tuning.repair_after && (is_settled || !desk.is_talking(cx, member.peer.id))
    });
    let patience = 2 * cx.tuning.repair_after + 6 * cx.tuning.probe_interval;
    let silent = Some(desk.last_heard(member.peer.id)).filter(|&since| cx.now - since >= patience);
    member.is_lost().then_some(Instant(0)).or(suspected).or(silent)
}

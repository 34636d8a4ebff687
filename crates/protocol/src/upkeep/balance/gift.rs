//! Part of a run, from one of its ends, on its way to one node.
//!
//! From the moment it is promised, both nodes plan as if it had arrived. A
//! segment is cut to size unless a border lies near enough, as it does when another arc has made the
//! same move: that is what aligns borders across arcs.

use super::profile::Profile;
use super::scale::Scale;
use super::stretch::{Anchor, Run, Side};
use super::{Deal, Move, Step, fits};
use crate::identity::Peer;
use crate::keys::Key;
use crate::ring::Card;
use crate::runtime::Context;
use crate::segment::{Holding, Holdings};
use crate::time::Instant;

/// The share of its intended weight by which a gift may miss.
const TOLERANCE: f64 = 0.2;
/// In probe intervals: how long a gift waits for its next segment to be ready.
const PATIENCE: u32 = 16;
/// So many of its segments are on offer at once, outermost first.
const OFFERS: usize = 6;

/// A gift that is being considered.
pub(super) struct Portion<'a> {
    pub taker: &'a Card,
    pub weight: f64,
    pub bytes: u64,
    kind: Move,
    side: Side,
    scale: Scale,
    tolerance: f64,
    whole: Run<'a>,
    /// The segment to cut first, and the weight that is wanted of it.
    partial: Option<(&'a Holding, f64)>,
}

impl<'a> Portion<'a> {
    /// As near to `amount` as borders, placement and the taker's disk allow.
    pub fn new(home: &Run<'a>, side: Side, scale: Scale, amount: f64, taker: &'a Card, kind: Move) -> Self {
        let (tolerance, whole) = (amount * TOLERANCE, Run { arc: home.arc, seats: Vec::new() });
        let mut portion =
            Self { taker, weight: 0.0, bytes: 0, kind, side, scale, tolerance, whole, partial: None };
        // A tail is as much work anywhere else, and a copy may never catch up with it. Only two are parted.
        let is_movable = |holding: &Holding| match scale.has_tail(holding) {
            true => home.seats.iter().filter(|seat| scale.has_tail(seat)).count() > 1,
            false => scale.is_known(holding),
        };
        for (index, holding) in home.inwards(side).enumerate() {
            let (weight, left) = (scale.weigh(holding.load()), amount - portion.weight);
            let is_whole = weight <= left + tolerance && index + 1 < home.seats.len();
            let share = if is_whole { 1.0 } else { (left / weight).min(1.0) };
            let bytes = portion.bytes + (holding.bytes as f64 * share) as u64;
            if left <= tolerance
                || !(if is_whole { is_movable(holding) } else { scale.is_divisible(holding) })
                || !fits(holding, home.arc, taker)
                || bytes > taker.terms.room
            {
                break;
            }
            (portion.weight, portion.bytes) = (portion.weight + weight * share, bytes);
            match is_whole {
                true => portion.whole.seats.push(holding),
                false => portion.partial = Some((holding, left)),
            }
        }
        portion.whole = Run::of(home.arc, portion.whole.seats);
        portion
    }

    /// The split that must come before the gift, if one is needed and can be had.
    pub fn cut(&self, cx: &Context) -> Option<(&'a Holding, Key)> {
        let (holding, wanted) = self.partial?;
        // Well within the tolerance, since samples err too.
        let (weight, margin) = (self.scale.weigh(holding.load()), self.tolerance / 3.0);
        let shares = (wanted - margin) / weight..=(wanted + margin) / weight;
        Some((holding, Profile::of(cx, holding, &self.scale).border(self.side, shares)?))
    }

    /// The whole segments, unless they come to next to nothing.
    pub fn into_gift(self, now: Instant) -> Option<Gift> {
        let is_substantial = self.scale.weigh(self.whole.load()) >= self.weight / 2.0;
        Gift::new(now, &self.whole, self.side, self.taker, self.kind).filter(|_| is_substantial)
    }
}

#[derive(Debug)]
pub(super) struct Gift {
    pub taker: Peer,
    pub side: Side,
    pub deal: Deal,
    /// Whether the taker has had the chance to say no.
    pub is_offered: bool,
    last_offer: Instant,
}

impl Gift {
    pub fn new(now: Instant, run: &Run, side: Side, taker: &Card, kind: Move) -> Option<Self> {
        let deal = Deal { kind, place: run.anchor()?, load: run.load() };
        Some(Self { taker: taker.peer, side, deal, is_offered: false, last_offer: now })
    }

    /// Adds this beat's offers to `steps`. Returns whether the gift goes on.
    pub fn advance<'a>(
        &mut self,
        cx: &Context,
        holdings: &'a Holdings,
        taker: &Card,
        is_calm: impl Fn(&Holding) -> bool,
        steps: &mut Vec<Step<'a>>,
    ) -> bool {
        let Anchor { arc, ref range } = self.deal.place;
        let is_left = |holding: &&Holding| {
            range.covers(&holding.range) && holding.view.arc_of(cx.me.peer.id) == Some(arc)
        };
        let rest = Run::of(arc, holdings.iter().filter(is_left));
        let next: Vec<_> =
            rest.inwards(self.side).take(OFFERS).take_while(|holding| fits(holding, arc, taker)).collect();
        let is_outgrown = rest.load().bytes > 2 * self.deal.load.bytes + cx.tuning.min_segment_bytes;
        if next.is_empty() || is_outgrown || cx.now - self.last_offer > cx.tuning.probe_interval * PATIENCE {
            return false;
        }
        for holding in next.into_iter().filter(|holding| is_calm(holding)) {
            (self.is_offered, self.last_offer) = (true, cx.now);
            steps.push(Step::Offer { holding, deal: self.deal.clone(), taker: self.taker });
        }
        true
    }
}

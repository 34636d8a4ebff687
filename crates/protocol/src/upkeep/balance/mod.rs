//! Spreads bytes and work over the nodes, from local knowledge and gossip.
//!
//! A heavy node shifts a border towards a lighter neighbour, or recruits a node from where it is worth
//! less, in the manner of Karger and Ruhl (2004). The recruit takes its new seats first, and then
//! returns its old ones to its old neighbours like any stand-in. Each move is an ordinary change of
//! view and never worsens placement. `journal/balancing.md` has the reasons and the measurements.

mod gift;
mod outlook;
mod profile;
mod scale;
mod shape;
mod stretch;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use gift::Gift;
pub(super) use outlook::Outlook;
use outlook::{DISK_FILLED, OVERFULL};
use stretch::{Anchor, Run, Stretch};

use super::placement::Shortfall;
use super::steward::Candidates;
use crate::identity::{NodeId, Peer};
use crate::keys::Key;
use crate::ring::{Card, Load, Motion, Terms};
use crate::runtime::{Context, Shed};
use crate::segment::{Holding, Holdings};
use crate::time::Instant;

/// So many takers copy from one node at once.
const MAX_GIFTS: usize = 4;
/// In probe intervals: how long a taker stays promised to its giver after an invitation, how long a
/// node rests when it finds no border, and how long a stand-in tries to return its seats.
const PROMISED_FOR: u32 = 6;
const REST: u32 = 4;
const RETURN_PATIENCE: u32 = 20;
/// In probe intervals: how long after turning requests away a node takes no gifts.
const CONVALESCENCE: u32 = 10;
/// In probe intervals: how long after its last move a node becomes harder to stir.
const SETTLED_AFTER: u32 = 60;

/// Why a node gives a seat away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Move {
    /// The taker is its neighbour, and lighter.
    Shift,
    /// The taker is to make its home here, and give up the one that it has.
    Recruit,
    /// It is only a stand-in, and the seat borders on the taker's stretch.
    Return,
}

/// The whole of the gift that a seat is part of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Deal {
    kind: Move,
    place: Anchor,
    load: Load,
}

impl Deal {
    pub fn arc(&self) -> usize {
        self.place.arc
    }
}

pub(super) enum Step<'a> {
    Offer { holding: &'a Holding, deal: Deal, taker: Peer },
    Split { holding: &'a Holding, border: Key },
}

/// A gift as its taker sees it.
#[derive(Debug)]
struct Intake {
    deal: Deal,
    until: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Balancer {
    home: Option<Anchor>,
    gifts: Vec<Gift>,
    /// By giver.
    intakes: BTreeMap<NodeId, Intake>,
    rest_until: Instant,
    /// When this node last had no seat that it could not return.
    unstuck: Instant,
    strained_until: Instant,
    last_moved: Instant,
}

impl Balancer {
    /// Every seat that the node has now.
    pub fn stretch<'a>(&self, cx: &Context, holdings: &'a Holdings) -> Stretch<'a> {
        self.stretch_of(cx, holdings.iter())
    }

    fn stretch_of<'a>(&self, cx: &Context, holdings: impl Iterator<Item = &'a Holding>) -> Stretch<'a> {
        Stretch::of(cx, holdings, &[self.new_home(), self.home.as_ref()])
    }

    fn awaited(&self) -> impl Iterator<Item = &Deal> {
        self.intakes.values().map(|intake| &intake.deal)
    }

    fn new_home(&self) -> Option<&Anchor> {
        self.awaited().find(|deal| deal.kind == Move::Recruit).map(|deal| &deal.place)
    }

    pub fn outlook<'a>(
        &mut self,
        cx: &Context,
        me: &'a Card,
        holdings: &'a Holdings,
        candidates: &'a Candidates<'a>,
    ) -> Outlook<'a> {
        let mut outlook = Outlook::new(cx, me, candidates, self.kept(cx, holdings, candidates));
        if !self.gifts.is_empty() || !self.intakes.is_empty() {
            self.last_moved = cx.now;
        } else if cx.now - self.last_moved > cx.tuning.probe_interval * SETTLED_AFTER {
            outlook.scale = outlook.scale.settled();
        }
        outlook
    }

    /// The seats that it has not promised to anyone. Takes note of what has come and gone.
    fn kept<'a>(&mut self, cx: &Context, holdings: &'a Holdings, candidates: &Candidates) -> Stretch<'a> {
        if cx.pressure.shed() > Shed(0) {
            self.strained_until = cx.now + cx.tuning.probe_interval * CONVALESCENCE;
        }
        self.gifts.retain(|gift| candidates.willing.iter().any(|card| card.peer == gift.taker));
        let is_kept =
            |holding: &&Holding| self.gifts.iter().all(|gift| !gift.deal.place.range.covers(&holding.range));
        let mut kept = self.stretch_of(cx, holdings.iter().filter(is_kept));
        self.home = kept.home.anchor();
        let has_arrived =
            |deal: &Deal| self.home.as_ref().is_some_and(|home| home.range.covers(&deal.place.range));
        self.intakes.retain(|_, intake| cx.now <= intake.until && !has_arrived(&intake.deal));
        kept.away.retain(|run| self.awaited().all(|deal| !run.is_at(&deal.place)));
        kept
    }

    /// What others need to know before they offer this node a seat.
    pub fn terms(&self, cx: &Context, outlook: &Outlook) -> Terms {
        let motion = match &self.gifts[..] {
            _ if !self.intakes.is_empty() => Motion::Taking,
            [] => Motion::Still,
            gifts if gifts.iter().any(|gift| gift.deal.kind == Move::Recruit) => Motion::Recruiting,
            _ => Motion::Giving,
        };
        let home = &outlook.stretch.home;
        let spots = home.seats.iter().filter_map(|holding| holding.traffic.spot());
        let stays = |seat: &&&Holding| {
            self.new_home().is_none_or(|place| home.reaches(place))
                && self.awaited().all(|deal| !deal.place.range.covers(&seat.range))
        };
        let staying = home.seats.iter().filter(stays).map(|seat| seat.load());
        Terms {
            motion,
            prospect: staying.chain(self.awaited().map(|deal| deal.load)).sum(),
            worth: outlook.worth().filter(|_| motion == Motion::Still),
            spot_work: spots.map(|(_, work)| work as u64).max().unwrap_or(0),
            room: self.room(cx, outlook.me),
        }
    }

    /// Once a beat. Only a segment that `is_calm` is touched.
    pub fn steps<'a>(
        &mut self,
        cx: &mut Context,
        holdings: &'a Holdings,
        outlook: &Outlook<'a>,
        is_calm: impl Fn(&Holding) -> bool,
    ) -> Vec<Step<'a>> {
        let mut steps = Vec::new();
        let is_at_home = self.tend_away(cx, outlook);
        let own = || self.gifts.iter().filter(|gift| gift.deal.kind != Move::Return);
        // A gift that was refused after the next had been promised would leave a hole.
        let is_free =
            own().count() < MAX_GIFTS && own().all(|gift| gift.is_offered) && self.new_home().is_none();
        if is_at_home
            && is_free
            && cx.now >= self.rest_until
            && let Some(portion) =
                outlook.next_portion(cx, &own().collect::<Vec<_>>(), &self.awaited().collect::<Vec<_>>())
        {
            if let Some((holding, border)) = portion.cut(cx) {
                steps.extend(is_calm(holding).then_some(Step::Split { holding, border }));
            } else if let Some(gift) = portion.into_gift(cx.now) {
                self.gifts.push(gift);
            } else {
                self.rest_until = cx.now + cx.tuning.probe_interval * REST;
            }
        }
        self.gifts.retain_mut(|gift| {
            outlook
                .card_of(gift.taker.id)
                .is_some_and(|taker| gift.advance(cx, holdings, taker, &is_calm, &mut steps))
        });
        steps
    }

    /// Returns a stand-in's seats. Where they are too much for any neighbour, or none may have them, it
    /// makes its home there instead. Says whether home is still where it was.
    fn tend_away(&mut self, cx: &Context, outlook: &Outlook) -> bool {
        let weigh = |run: &Run| outlook.scale.weigh(run.load());
        let too_much = (OVERFULL * outlook.scale.share).max(weigh(&outlook.stretch.home));
        let is_impatient = cx.now - self.unstuck > cx.tuning.probe_interval * RETURN_PATIENCE;
        let mut is_stuck = false;
        for run in &outlook.stretch.away {
            let gift = outlook.way_back(cx, run, &self.gifts);
            let is_better_kept =
                weigh(run) > too_much || gift.is_none() && is_impatient && outlook.could_vacate();
            if is_better_kept && self.gifts.is_empty() && self.intakes.is_empty() {
                (self.home, self.unstuck) = (run.anchor(), cx.now);
                return false;
            }
            is_stuck |= gift.is_none();
            self.gifts.extend(gift.filter(|_| !is_better_kept));
        }
        if !is_stuck {
            self.unstuck = cx.now;
        }
        true
    }

    /// Whether to take a gift, or go on taking it.
    pub fn welcomes(&self, cx: &Context, stretch: &Stretch, me: &Card, giver: NodeId, deal: &Deal) -> bool {
        let place = &deal.place;
        if self.intakes.get(&giver).is_some_and(|intake| intake.deal.place == *place) {
            return true;
        }
        let borders = stretch.home.reaches(place)
            && self.new_home().is_none_or(|new_home| stretch.home.is_at(new_home))
            && !self.gifts.iter().any(|gift| gift.deal.place.reaches(place));
        let is_wanted = match deal.kind {
            Move::Return => borders && (self.intakes.is_empty() || !stretch.home.seats.is_empty()),
            Move::Shift => borders && self.intakes.is_empty(),
            Move::Recruit => (borders || me.terms.worth.is_some()) && self.intakes.is_empty(),
        };
        is_wanted && deal.load.bytes <= self.room(cx, me)
    }

    /// Notes that a gift which was welcomed is on its way.
    pub fn expect(&mut self, cx: &Context, giver: NodeId, deal: Deal) {
        self.intakes.insert(giver, Intake { deal, until: cx.now + cx.tuning.probe_interval * PROMISED_FOR });
    }

    /// The bytes that balance may still bring to this node. An overloaded one takes none: in a ring that is
    /// overloaded everywhere, measured work means little and copying only adds to it.
    fn room(&self, cx: &Context, me: &Card) -> u64 {
        if cx.now < self.strained_until {
            return 0;
        }
        let taken: Load = self.awaited().map(|deal| deal.load).chain([me.load]).sum();
        ((cx.tuning.max_bytes as f64 * DISK_FILLED) as u64).saturating_sub(taken.bytes)
    }
}

/// Whether a node could have a seat without the group being placed any worse.
pub(super) fn fits(holding: &Holding, arc: usize, card: &Card) -> bool {
    let view = &holding.view;
    view.arc_of(card.peer.id).is_none()
        && Shortfall::with(view, arc, &card.location) <= Shortfall::of_view(view)
}

//! Every segment that this node holds or has held, and the one place where a request's epoch is checked.
//!
//! Adopting a view is what seals the one before: from then on the old epoch gets no answer here.

use std::ops::ControlFlow;
use std::sync::Arc;

use super::holding::{PREFIX, PREFIX_END};
use super::{Contents, Epoch, Holding, Progress, SegmentRef, View};
use crate::config::Bug;
use crate::keys::{Direction, Key, KeyRange};
use crate::message::Reply;
use crate::range_map::RangeMap;
use crate::ring::Load;
use crate::runtime::Context;
use crate::store::{Change, Table, decode};

#[derive(Debug, Default)]
pub(crate) struct Holdings(RangeMap<Holding>);

impl Holdings {
    pub fn load(cx: &Context) -> Self {
        let mut holdings = Self::default();
        cx.disk.store().scan(
            Table::Meta,
            PREFIX,
            Some(PREFIX_END),
            Direction::Ascending,
            &mut |_, record| {
                let mut holding: Holding = decode(record);
                if cx.planted(Bug::TrustOldDisk)
                    && let Some(arc) = holding.view.arc_of(cx.me.peer.id)
                {
                    Arc::make_mut(&mut holding.view).members[arc].incarnation = cx.me.incarnation;
                    holding.fresh = true;
                }
                holdings.0.insert(holding);
                ControlFlow::Continue(())
            },
        );
        holdings
    }

    pub fn iter(&self) -> impl Iterator<Item = &Holding> {
        self.0.iter()
    }

    /// The holdings whose views name this node, each with its arc.
    pub fn seats(&self, cx: &Context) -> impl Iterator<Item = (&Holding, usize)> + use<'_> {
        let me = cx.me.peer.id;
        self.iter().filter_map(move |holding| Some((holding, holding.view.arc_of(me)?)))
    }

    pub fn seat_at(&self, cx: &Context, key: &Key) -> Option<(&Holding, usize)> {
        self.get(key).and_then(|holding| Some((holding, holding.view.arc_of(cx.me.peer.id)?)))
    }

    pub fn load_of_seats(&self, cx: &Context) -> Load {
        self.seats(cx).map(|(seat, _)| seat.load()).sum()
    }

    pub fn overlapping<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a Holding> {
        self.0.overlapping(range)
    }

    pub fn get(&self, key: &Key) -> Option<&Holding> {
        self.0.get(key)
    }

    /// The holding whose range ends at `key`.
    pub fn below(&self, key: &Key) -> Option<&Holding> {
        self.0.below(key)
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Holding> {
        self.0.get_mut(key)
    }

    pub fn epoch_at(&self, key: &Key) -> Epoch {
        self.get(key).map(|holding| holding.view.epoch).unwrap_or_default()
    }

    /// The holding that may serve a request for `segment`, or the reply that turns it away.
    pub fn admit(
        &mut self,
        cx: &Context,
        segment: &SegmentRef,
        needs_voter: bool,
    ) -> Result<&mut Holding, Reply> {
        let Some(holding) = self.0.get_mut(&segment.key) else { return Err(Reply::Behind) };
        if needs_voter && cx.planted(Bug::CountAcrossEpochs) && holding.is_serving(cx.me) {
            Ok(holding)
        } else if holding.view.epoch > segment.epoch {
            Err(Reply::Moved(holding.view.clone()))
        } else if holding.view.epoch < segment.epoch {
            Err(Reply::Behind)
        } else if needs_voter && !holding.is_serving(cx.me) {
            Err(Reply::NotServing)
        } else {
            Ok(holding)
        }
    }

    /// The first part of the view's range for which neither it nor a later view is known.
    fn unaware_of(&self, view: &View) -> Option<KeyRange> {
        let mut aware = self.overlapping(&view.range).filter(|holding| holding.view.epoch >= view.epoch);
        aware.try_fold(view.range.clone(), |rest, known| match rest.overlaps(&known.range) {
            true => rest.without(&known.range).next(),
            false => Some(rest),
        })
    }

    /// Moves on to `view`, if it is news. Returns the range of all the holdings that changed.
    pub fn adopt(&mut self, cx: &mut Context, view: &Arc<View>) -> Option<KeyRange> {
        // A member adopts even a part: the roll call that chooses the rest of a split cannot do without it.
        let is_member = view.arc_of(cx.me.peer.id).is_some();
        let range = self.unaware_of(view).filter(|range| is_member || *range == view.range)?;
        let touched = self.overlapping(&range).fold(range.clone(), |all, old| all.hull(&old.range));
        let mut batch: Vec<Change> = self.overlapping(&range).map(Holding::deletion).collect();
        let pieces = self.0.carve(&range);
        let mut holding = Holding { range: range.clone(), ..Holding::empty(view) };
        match &pieces[..] {
            [old] if old.range == range => {
                let (promised, tenure) = (holding.promised, old.tenure_in(view, cx.me));
                holding = Holding { view: view.clone(), promised, accepted: None, tenure, ..old.clone() };
            }
            [left, right] if left.continues_into(right) && left.range.hull(&right.range) == range => {
                holding.join(left, right);
            }
            _ if pieces.iter().any(|old| old.contents != Contents::Nothing) => {
                holding.contents = Contents::Fragments
            }
            _ => {}
        }
        if let Some(seat) = view.member(cx.me.peer.id)
            && let Some(since) = seat.origin.founded_at()
            && (seat.incarnation, holding.contents) == (cx.me.incarnation, Contents::Nothing)
        {
            // As if all that went before had been deleted and swept, so that no older copy is read or merged.
            holding.progress = Progress { level: since, horizon: since, swept: since, ..holding.progress };
            cx.clock.hear(cx.now, since);
            (holding.contents, holding.tenure, holding.fresh) = (Contents::Whole, Some(seat.tenure), true);
            #[cfg(feature = "invariants")]
            cx.facts.caught_up(&holding);
        }
        if view.member(cx.me.peer.id).is_some_and(|seat| seat.incarnation != cx.me.incarnation)
            && !cx.planted(Bug::VoteAfterAnotherRun)
        {
            // Another run of this disk holds the seat, and may vote for what this one never hears of.
            holding.fresh = false;
        }
        #[cfg(feature = "invariants")]
        cx.facts.adopted(view);
        self.0.insert(holding);
        batch.extend(self.overlapping(&touched).map(Holding::record));
        cx.disk.write(batch);
        Some(touched)
    }
}

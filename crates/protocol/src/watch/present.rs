//! Finds the timestamp after which a new follower's changes begin.
//!
//! This node's clock will not do. A write that has been acknowledged may lie above it, and one that has yet to begin
//! may land below it. So the first round waits for the writers that have locks in the range, and hears the replicas'
//! clocks, which are then above every acknowledged write. The second round marks the highest of them. No writer waits.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::beginnings::Lane;
use super::gathering::{Admission, Asker, Gatherings, union_of};
use super::pace::{count_if_wide, count_segments};
use super::shared::SharedByFeeds;
use super::sweep::Sweep;
use crate::io::RequestId;
use crate::quorum::{Call, Context, HasCall, take_in_reply};
use crate::types::changes::{ChangeBatch, FollowError};
use crate::types::{Bug, Instant, KeyRange, Timestamp};
use crate::wire::{Reply, Request};

/// Only a few hundred followers begin at once, so those of no more segments than this need no further bound.
const FEW_SEGMENTS: usize = 32;
/// For so long in each round, followers that begin together wait for each other's segments.
const PATIENCE: Duration = Duration::from_secs(1);

impl HasCall for (KeyRange, Call) {
    fn call(&self) -> &Call {
        &self.1
    }

    fn call_mut(&mut self) -> &mut Call {
        &mut self.1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Arriving,
    /// Its askers are in its gathering meanwhile. The first of them has counted as so many segments.
    Gathering {
        segments: usize,
    },
    SearchingSince(Instant),
}

#[derive(Debug)]
pub(crate) struct Present {
    askers: Vec<Asker>,
    deadline: Instant,
    stage: Stage,
    lane: Lane,
    /// When it takes the segments that have not answered to be stalled.
    stalls_at: Instant,
    /// The keys whose replicas have yet to be asked in the first round, and those that have yet to answer.
    unasked: Vec<KeyRange>,
    calls: Vec<(KeyRange, Call)>,
    /// The second round, with its timestamp and the time at which it began.
    marking: Option<(Sweep, Timestamp, Instant)>,
    /// The latest in the views in which majorities have answered.
    given_up_at: Timestamp,
}

impl Present {
    pub fn begin(
        now: Instant,
        shared: &mut SharedByFeeds,
        request: RequestId,
        range: KeyRange,
        deadline: Instant,
    ) -> Result<Self, FollowError> {
        Ok(Self {
            lane: shared.beginnings.enter(now, &range)?,
            stalls_at: now + PATIENCE,
            askers: vec![Asker { request, range }],
            deadline,
            stage: Stage::Arriving,
            unasked: Vec::new(),
            calls: Vec::new(),
            marking: None,
            given_up_at: Timestamp::ZERO,
        })
    }

    pub fn advance(&mut self, cx: &mut Context, shared: &mut SharedByFeeds) -> Poll<()> {
        let result = if cx.io.sleep_until(self.deadline).is_pending() {
            let found = self.find(cx, shared);
            if found.is_pending() && cx.io.sleep_until(self.stalls_at).is_ready() {
                self.note_stall(cx, shared);
            }
            ready!(found).map(|batch| Arc::new(ChangeBatch { given_up_at: self.given_up_at, ..batch }))
        } else if matches!(self.stage, Stage::Gathering { .. }) {
            self.askers = shared.wide_beginnings.leave(&cx.io);
            Err(FollowError::Overloaded)
        } else {
            Err(FollowError::Unavailable)
        };
        shared.beginnings.leave(self.lane);
        if result.is_ok() {
            self.askers.iter().for_each(|asker| shared.beginnings.note_answer(&asker.range));
        }
        self.askers.iter().for_each(|asker| shared.answer(asker.request, result.clone()));
        Poll::Ready(())
    }

    fn note_stall(&mut self, cx: &Context, shared: &mut SharedByFeeds) {
        let unknown = |range: &KeyRange| cx.peers.views.gaps(range);
        let silent = match (self.stage, &self.marking) {
            (Stage::Gathering { .. }, _) => return,
            (Stage::SearchingSince(began), _) if cx.io.now < began + PATIENCE => return,
            (Stage::Arriving, _) => unknown(&self.askers[0].range),
            (_, Some((marking, ..))) => marking.unanswered().cloned().collect(),
            (_, None) => {
                let asked = self.calls.iter().map(|(_, call)| call.view().range.clone());
                asked.chain(self.unasked.iter().flat_map(unknown)).collect()
            }
        };
        self.stalls_at = Instant::NEVER;
        shared.beginnings.note_stall(cx.io.now, &mut self.lane, silent, self.deadline);
    }

    fn find(
        &mut self,
        cx: &mut Context,
        shared: &mut SharedByFeeds,
    ) -> Poll<Result<ChangeBatch, FollowError>> {
        if cx.io.planted(Bug::WatchFromOwnClock) {
            let at = cx.io.timestamp();
            return Poll::Ready(Ok(ChangeBatch::new(at, at, Vec::new())));
        }
        let began = ready!(self.await_turn(cx, &mut shared.wide_beginnings))?;
        if self.hear_clocks(cx).is_pending() {
            let silent = self.calls.iter().map(|(range, _)| range).chain(&self.unasked);
            ready!(leave_stragglers(cx, shared, &mut self.askers, silent, began));
            self.calls.clear();
            self.unasked.clear();
        }
        let (marking, at, began) = self.marking.get_or_insert_with(|| {
            let at = cx.io.timestamp();
            (Sweep::new(cx.io.now, union_of(&self.askers), at, at, false, false), at, cx.io.now)
        });
        if let Poll::Ready(swept) = marking.advance(cx) {
            // A timestamp that has taken this long to mark is of no use, but another may be.
            return Poll::Ready(Ok(swept.ok().flatten().ok_or(FollowError::Unavailable)?.batch));
        }
        ready!(leave_stragglers(cx, shared, &mut self.askers, marking.unanswered(), *began));
        Poll::Ready(Ok(ChangeBatch::new(*at, *at, Vec::new())))
    }

    /// Ready with the time at which the search began.
    fn await_turn(
        &mut self,
        cx: &mut Context,
        gatherings: &mut Gatherings,
    ) -> Poll<Result<Instant, FollowError>> {
        loop {
            self.stage = match self.stage {
                Stage::Arriving => {
                    let asker = &self.askers[0];
                    let Some(segments) = ready!(count_if_wide(cx, &asker.range, FEW_SEGMENTS)) else {
                        self.stage = self.begin_search(cx.io.now);
                        continue;
                    };
                    let knows_views = cx.tile(&asker.range).is_ready();
                    match gatherings.admit(&cx.io, asker, self.deadline, knows_views) {
                        Admission::AtOnce => {
                            gatherings.spend(cx.io.now, segments);
                            self.begin_search(cx.io.now)
                        }
                        Admission::Leads => Stage::Gathering { segments },
                        // It ends with nobody to answer.
                        Admission::Joined => {
                            self.askers.clear();
                            return Poll::Ready(Err(FollowError::Overloaded));
                        }
                        Admission::Refused => return Poll::Ready(Err(FollowError::Overloaded)),
                    }
                }
                Stage::Gathering { segments } => {
                    ready!(gatherings.poll_turn(&mut cx.io));
                    self.askers = gatherings.leave(&cx.io);
                    let searching = self.begin_search(cx.io.now);
                    gatherings.spend(cx.io.now, count_segments(cx, &self.unasked).max(segments));
                    searching
                }
                Stage::SearchingSince(began) => return Poll::Ready(Ok(began)),
            };
        }
    }

    fn begin_search(&mut self, now: Instant) -> Stage {
        self.unasked = union_of(&self.askers);
        Stage::SearchingSince(now)
    }

    fn hear_clocks(&mut self, cx: &mut Context) -> Poll<()> {
        ready!(take_in_reply(cx, &mut self.calls));
        self.calls.retain_mut(|(range, call)| {
            match call.poll_majority(cx) {
                Poll::Pending => return true,
                Poll::Ready(Err(_)) => self.unasked.push(range.clone()),
                Poll::Ready(Ok(())) => {
                    self.given_up_at = self.given_up_at.max(call.view().ancestry.given_up_at)
                }
            }
            for reply in call.replies() {
                if let Reply::WritersSettled { clock } = *reply {
                    cx.io.clock.hear(cx.io.now, clock);
                }
            }
            false
        });
        self.unasked.retain(|range| {
            let Poll::Ready(tiles) = cx.tile(range) else { return true };
            for tile in tiles {
                let request = Request::AwaitWriters { range: tile.range.clone() };
                let mut call = Call::everyone(cx, &tile.view, &tile.range.start, request);
                // This sets the call's timer.
                let _ = call.poll(cx);
                self.calls.push((tile.range, call));
            }
            false
        });
        if self.calls.is_empty() && self.unasked.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }
}

/// Ready once only those askers are left who have none of the `silent` keys. The others ask again.
fn leave_stragglers<'a>(
    cx: &mut Context,
    shared: &mut SharedByFeeds,
    askers: &mut Vec<Asker>,
    silent: impl Iterator<Item = &'a KeyRange> + Clone,
    began: Instant,
) -> Poll<()> {
    if askers.len() == 1 {
        return Poll::Pending;
    }
    ready!(cx.io.sleep_until(began + PATIENCE));
    let is_held_up = |asker: &Asker| silent.clone().any(|range| range.overlaps(&asker.range));
    if askers.iter().all(is_held_up) {
        return Poll::Pending;
    }
    for asker in askers.extract_if(.., |asker| is_held_up(asker)) {
        shared.answer(asker.request, Err(FollowError::Overloaded));
    }
    Poll::Ready(())
}

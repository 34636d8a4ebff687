//! Counts a range's live keys at a timestamp, without having them sent.
//!
//! In each segment, a majority marks the timestamp and names the keys that have been locked or written lately. Those are read
//! as usual. No other key has a write that an up-to-date replica could lack, so the nearest of those counts them alone.
//! If there are too many recent keys, or an undecided write keeps all replicas behind, all of the majority count, and must agree on a digest of what they have counted.
//! Wherever both fail, a page is read as usual, so a count gets on whenever a scan would.

use std::sync::Arc;
use std::task::{Poll, ready};

use crate::quorum::{Call, Context};
use crate::read::{Audience, Consistency, Need, Reading, timeout};
use crate::types::keys::successor;
use crate::types::{Bug, Detail, Direction, Event, Instant, Key, KeyRange, Refusal, Timestamp};
use crate::wire::{CountQuery, Counted, Reply, Request, Tally, View};

const SEGMENTS_AT_ONCE: usize = 16;
/// So many pages are read before replicas that have not counted in time are asked again.
const PAGES_PER_TIMEOUT: usize = 64;

#[derive(Debug)]
pub(super) struct RangeCount {
    at: Timestamp,
    /// No piece has been made of this yet.
    rest: KeyRange,
    pieces: Vec<Piece>,
    /// So far.
    pub tally: Tally,
}

/// What lay in one segment when its turn came.
#[derive(Debug)]
struct Piece {
    uncounted: KeyRange,
    /// The recent keys that a replica has left out.
    left_out: Vec<Key>,
    /// It keeps the count with one replica, which has loaded the next rows already.
    rotation: usize,
    pages_before_count: usize,
    step: Step,
}

#[derive(Debug)]
enum Step {
    Starting,
    Listing(KeyRange, Call),
    /// Until then at most.
    Counting(Arc<CountQuery>, Call, Instant),
    /// A page, or the keys that were left out.
    Reading(Reading),
}

impl RangeCount {
    pub fn new(range: KeyRange, at: Timestamp) -> Self {
        Self { at, rest: range, pieces: Vec::new(), tally: Tally::default() }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Result<(), Refusal>> {
        let mut index = 0;
        while index < self.pieces.len() || self.add_pieces(cx) {
            match self.pieces[index].advance(cx, self.at, &mut self.tally)? {
                Poll::Ready(()) => _ = self.pieces.remove(index),
                Poll::Pending => index += 1,
            }
        }
        if self.pieces.is_empty() && self.rest.is_empty() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Returns whether it has added any.
    fn add_pieces(&mut self, cx: &mut Context) -> bool {
        let room = SEGMENTS_AT_ONCE - self.pieces.len();
        if room == 0 || self.rest.is_empty() {
            return false;
        }
        let Poll::Ready(tiles) = cx.tile_ahead(&self.rest, Direction::Ascending, room) else { return false };
        for tile in tiles {
            self.rest = beyond(&self.rest, &tile.range);
            let rotation = cx.io.rng.usize(..1 << 16);
            self.pieces.push(Piece {
                uncounted: tile.range,
                left_out: Vec::new(),
                rotation,
                pages_before_count: 0,
                step: Step::Starting,
            });
        }
        true
    }
}

/// What is left of `range` without its `front`.
pub(super) fn beyond(range: &KeyRange, front: &KeyRange) -> KeyRange {
    assert!(front.start == range.start, "a count goes through its range in order");
    range.without(front).next().unwrap_or(KeyRange::NONE)
}

impl Piece {
    fn advance(&mut self, cx: &mut Context, at: Timestamp, tally: &mut Tally) -> Poll<Result<(), Refusal>> {
        loop {
            self.step = match &mut self.step {
                Step::Starting if !self.left_out.is_empty() => {
                    read(cx, at, self.left_out.drain(..).map(|key| KeyRange::single(&key)))
                }
                Step::Starting if self.uncounted.is_empty() => return Poll::Ready(Ok(())),
                Step::Starting if self.pages_before_count > 0 => {
                    self.pages_before_count -= 1;
                    read(cx, at, [self.uncounted.clone()])
                }
                Step::Starting => {
                    let view = ready!(cx.view_of(&self.uncounted.start));
                    let range = self.uncounted.intersect(&view.range);
                    let request = Request::RecentKeys { range: range.clone(), at };
                    Step::Listing(
                        range,
                        self.ask(cx, &view, request, view.majority()).with_double_timeout(cx),
                    )
                }
                Step::Listing(range, call) => match ready!(call.poll_majority(cx)) {
                    Ok(()) => {
                        let view = call.view().clone();
                        let query = query_after(cx, call, range, at);
                        self.count(cx, &view, query)
                    }
                    Err(_) => Step::Starting,
                },
                Step::Counting(query, call, gives_up) => {
                    match call.poll_count(cx, counters(call.view(), query)) {
                        Poll::Ready(Ok(())) => {
                            let (view, query) = (call.view().clone(), query.clone());
                            let replies = Vec::from_iter(call.replies().cloned());
                            self.take_counts(cx, &view, &query, replies, tally)
                        }
                        Poll::Ready(Err(_)) => Step::Starting,
                        Poll::Pending => {
                            ready!(cx.io.sleep_until(*gives_up));
                            self.pages_before_count = PAGES_PER_TIMEOUT;
                            Step::Starting
                        }
                    }
                }
                Step::Reading(reading) => {
                    for seen in ready!(reading.advance(cx))?.facts.into_values() {
                        let live = seen.rows.iter().filter(|row| row.version.is_live());
                        live.for_each(|row| *tally += Tally::of(&row.key));
                        if self.uncounted.overlaps(&seen.covered) {
                            self.uncounted = beyond(&self.uncounted, &seen.covered);
                        }
                    }
                    Step::Starting
                }
            };
        }
    }

    fn take_counts(
        &mut self,
        cx: &mut Context,
        view: &Arc<View>,
        query: &CountQuery,
        replies: Vec<Reply>,
        tally: &mut Tally,
    ) -> Step {
        let counts =
            replies.into_iter().map(|reply| if let Reply::Counted(counted) = reply { counted } else { None });
        let counts: Vec<Counted> = counts.collect::<Option<_>>().unwrap_or_default();
        // Those that have gone further are asked again, for as much as all can count.
        if let Some(shortest) = counts.iter().filter_map(|it| it.last_key.as_ref()).min()
            && counts.iter().any(|it| it.last_key.as_ref() != Some(shortest))
        {
            let range = query.range.split_after(shortest, Direction::Ascending).0;
            return self.count(cx, view, CountQuery { range, ..query.clone() });
        }
        let agree =
            |first: &&Counted| counts.iter().all(|it| it == *first) || cx.io.planted(Bug::CountsNeedNotAgree);
        let Some(counted) = counts.first().filter(agree) else {
            return read(cx, query.at, [self.uncounted.clone()]);
        };
        cx.io.count(Event::CountedByReplica);
        *tally += counted.tally;
        let Some(last_key) = &counted.last_key else {
            self.left_out.extend_from_slice(&query.except);
            self.uncounted = beyond(&self.uncounted, &query.range);
            return Step::Starting;
        };
        let (passed, ahead) = query.except.split_at(query.except.partition_point(|key| *key <= last_key));
        self.left_out.extend_from_slice(passed);
        self.uncounted.start = successor(last_key);
        let range = self.uncounted.intersect(&query.range);
        self.count(cx, view, CountQuery { range, except: ahead.to_vec(), ..*query })
    }

    fn count(&self, cx: &mut Context, view: &Arc<View>, query: CountQuery) -> Step {
        let (query, timeout) = (Arc::new(query), timeout(cx));
        let call = self
            .ask(cx, view, Request::Count(query.clone()), counters(view, &query))
            .with_timeout(timeout / 2);
        Step::Counting(query, call, cx.io.now + timeout)
    }

    fn ask(&self, cx: &mut Context, view: &Arc<View>, request: Request, members: usize) -> Call {
        let nearest = cx.nearest_first(view, self.rotation);
        let targets = nearest.into_iter().map(|member| (member.peer, request.clone()));
        Call::hedged(cx, view, &self.uncounted.start, targets, members)
    }
}

fn counters(view: &View, query: &CountQuery) -> usize {
    if query.resolved_ts.is_some() { 1 } else { view.majority() }
}

/// What may be asked after a majority has listed its recent keys.
fn query_after(cx: &Context, listing: &Call, range: &KeyRange, at: Timestamp) -> CountQuery {
    let for_majority = CountQuery { range: range.clone(), at, resolved_ts: None, except: Vec::new() };
    let (mut resolved_ts, mut furthest, mut except) = (None, None, Vec::new());
    for reply in listing.replies() {
        let Reply::RecentKeys(Some(recent)) = reply else { return for_majority };
        resolved_ts = resolved_ts.max(Some(recent.above.min(at)));
        furthest = furthest.max(Some(recent.resolved_ts));
        if !cx.io.planted(Bug::CountFromOneReplica) {
            except.extend_from_slice(&recent.keys);
        }
    }
    if furthest < resolved_ts {
        return for_majority;
    }
    except.sort_unstable();
    except.dedup();
    CountQuery { resolved_ts, except, ..for_majority }
}

fn read(cx: &mut Context, at: Timestamp, ranges: impl IntoIterator<Item = KeyRange>) -> Step {
    let limit = cx.io.tuning.page_rows;
    let needs =
        ranges.into_iter().map(|range| Need { at: Some(at), limit, ..Need::all(range, Detail::Keys) });
    Step::Reading(Reading::new(cx, Consistency::At(at), needs, Audience::OneClient, usize::MAX))
}

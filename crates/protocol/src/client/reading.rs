//! Reads a set of ranges from majorities, in as many rounds as their size takes.
//!
//! A snapshot is first tried in one round. Each replica is told a reading of its own clock from
//! before the round began, and says whether it has a writer pending in the ranges or has applied
//! one since. If none has, the versions at the timestamp are the state as the round began. A range
//! that is never so quiet is fenced instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::evaluate::{Facts, Need, Seen};
use super::pages::{Testimony, merge};
use crate::api::{Detail, MAX_ANSWER_BYTES, Refusal};
use crate::config::Bug;
use crate::events::Event;
use crate::keys::{Direction, End, Key, KeyRange};
use crate::message::{Reply, Request};
use crate::replica::{Moment, Page, Query, Slice};
use crate::runtime::{Call, Context};
use crate::segment::{Epoch, Member, View};
use crate::time::Timestamp;

const QUIET_ATTEMPTS: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Consistency {
    /// Each key as it was at some instant during the reading.
    Latest,
    /// All keys as they were at one instant during the reading.
    Snapshot,
    At(Timestamp),
}

/// A timestamp to mark reads with: recent, but behind the prepares that are still on their way.
pub(super) fn recent(cx: &mut Context) -> Timestamp {
    cx.timestamp() - (2 * cx.detector.slow_round_trip() + Duration::from_millis(10))
}

#[derive(Debug)]
struct Scan {
    need: Need,
    unread: KeyRange,
    seen: Seen,
}

/// A call to one view, and the scan behind each of its slices.
#[derive(Debug)]
struct Ask {
    call: Call,
    query: Arc<Query>,
    scans: Vec<usize>,
}

#[derive(Debug)]
enum Stage {
    Planning,
    Asking(Vec<Ask>),
    Fencing(Option<Call>),
}

#[derive(Debug)]
pub(super) struct Reading {
    pub consistency: Consistency,
    moment: Moment,
    at: Timestamp,
    scans: Vec<Scan>,
    stage: Stage,
    disturbances: u32,
    /// Keeps later rounds with the same replicas, whose clocks have just been heard.
    turn: usize,
    values_from_all: bool,
    bytes: usize,
}

impl Reading {
    pub fn new(cx: &mut Context, consistency: Consistency, needs: impl Iterator<Item = Need>) -> Self {
        let (moment, at) = match consistency {
            Consistency::Latest => (Moment::Latest, recent(cx)),
            Consistency::Snapshot if cx.planted(Bug::TrustOneRound) => (Moment::Latest, recent(cx)),
            Consistency::Snapshot => (Moment::Quiet, recent(cx)),
            Consistency::At(at) => (Moment::Past, at),
        };
        let scan = |need: Need| {
            let seen =
                Seen { covered: need.range.clone(), rows: Vec::new(), live: 0, newest: Timestamp::ZERO };
            Scan { unread: need.range.clone(), need, seen }
        };
        let (scans, turn) = (needs.map(scan).collect(), cx.rng.usize(..1 << 16));
        Self {
            consistency,
            moment,
            at,
            scans,
            stage: Stage::Planning,
            disturbances: 0,
            turn,
            values_from_all: false,
            bytes: 0,
        }
    }

    /// Returns the facts, and the timestamp at which they have been marked.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Result<(Facts, Timestamp), Refusal>> {
        loop {
            self.stage = match &mut self.stage {
                Stage::Planning if self.scans.iter().all(Scan::is_done) => {
                    return Poll::Ready(Ok((self.scans.drain(..).map(Scan::finish).collect(), self.at)));
                }
                Stage::Planning => Stage::Asking(ready!(self.plan(cx))),
                Stage::Asking(asks) => {
                    let (mut pending, mut superseded, mut busy) = (false, false, false);
                    for Ask { call, .. } in asks.iter_mut() {
                        let polled = call.poll_majority(cx);
                        pending |= polled.is_pending();
                        superseded |= matches!(polled, Poll::Ready(Err(_)));
                        busy |=
                            call.replies().any(|reply| matches!(reply, Reply::Disturbed { busy: true, .. }));
                    }
                    if busy {
                        Stage::Fencing(None)
                    } else if superseded {
                        Stage::Planning
                    } else if pending {
                        return Poll::Pending;
                    } else {
                        let asks = std::mem::take(asks);
                        self.absorb(cx, asks)?
                    }
                }
                Stage::Fencing(None) => Stage::Fencing(Some(ready!(self.ask_for_fence(cx)))),
                Stage::Fencing(Some(call)) => match (ready!(call.poll_count(cx, 1)), call.replies().next()) {
                    (Ok(()), Some(&Reply::Established(at))) => {
                        (self.moment, self.at) = (Moment::Past, at);
                        Stage::Planning
                    }
                    _ => Stage::Fencing(None),
                },
            };
        }
    }

    /// Asks for the next stretch of each scan. To establish a snapshot, every other segment in its
    /// range is asked as well, for no rows.
    fn plan(&mut self, cx: &mut Context) -> Poll<Vec<Ask>> {
        let unfinished = self.scans.iter().enumerate().filter(|(_, scan)| !scan.is_done());
        let tilings: Vec<_> = unfinished.map(|(index, scan)| (index, scan, cx.tile(&scan.unread))).collect();
        let mut by_view: BTreeMap<(Key, Epoch), _> = BTreeMap::new();
        for (index, scan, tiling) in tilings {
            let mut tiles = ready!(tiling);
            let Need { direction, limit, detail, .. } = scan.need;
            if direction == Direction::Descending {
                tiles.reverse();
            }
            tiles.truncate(if self.moment == Moment::Quiet { usize::MAX } else { 1 });
            for (rank, tile) in tiles.into_iter().enumerate() {
                let name = (tile.view.range.start.clone(), tile.view.epoch);
                let (_, slices, scans) =
                    by_view.entry(name).or_insert_with(|| (tile.view, Vec::new(), Vec::new()));
                let limit = if rank == 0 { limit - scan.seen.live } else { 0 };
                slices.push(Slice { range: tile.range, direction, limit, values: detail == Detail::Values });
                scans.push(index);
            }
        }
        let ask = |(view, slices, scans): (Arc<View>, Vec<Slice>, _)| {
            let query = Arc::new(Query { moment: self.moment, at: self.at, slices });
            // The nearest sends the values. So does any reserve, since it may stand in for the nearest.
            let request = |(rank, member): (usize, &Member)| {
                let with_values = rank == 0 || rank >= view.majority() || self.values_from_all;
                (
                    member.peer,
                    Request::Read { query: query.clone(), since: cx.detector.clock_of(member), with_values },
                )
            };
            let members = cx.detector.nearest_first(cx.now, cx.me.peer, &view, self.turn);
            let mut targets: Vec<_> = members.into_iter().enumerate().map(request).collect();
            if let Some((peer, Request::Read { since, .. })) = targets.first_mut()
                && peer.id == cx.me.peer.id
            {
                *since = cx.timestamp();
            }
            let call = Call::hedged(cx, &view, &query.slices[0].range.start, targets, view.majority());
            Ask { call, query, scans }
        };
        Poll::Ready(by_view.into_values().map(ask).collect())
    }

    fn absorb(&mut self, cx: &mut Context, asks: Vec<Ask>) -> Result<Stage, Refusal> {
        let mut disturbed = None;
        for reply in asks.iter().flat_map(|ask| ask.call.replies()) {
            match reply {
                Reply::Readout(_) => {}
                Reply::Disturbed { highest, .. } => disturbed = disturbed.max(Some(*highest)),
                Reply::Collected => return Err(Refusal::Collected),
                _ => return Err(Refusal::Unavailable),
            }
        }
        if let Some(highest) = disturbed {
            self.disturbances += 1;
            self.at = self.at.max(highest).max(recent(cx));
            return Ok(if self.disturbances < QUIET_ATTEMPTS {
                Stage::Planning
            } else {
                Stage::Fencing(None)
            });
        }
        if self.moment == Moment::Quiet {
            cx.count(Event::SnapshotQuiet);
            self.moment = Moment::Past;
        }
        for Ask { call, query, scans } in asks {
            let mut readouts: Vec<_> = call
                .into_answers()
                .filter_map(|answered| match answered.reply {
                    Reply::Readout(readout) => {
                        Some((readout.pages.into_iter(), readout.with_values, readout.swept))
                    }
                    _ => None,
                })
                .collect();
            for (slice, index) in query.slices.iter().zip(scans).filter(|(slice, _)| slice.limit > 0) {
                let testimonies = readouts.iter_mut().map(|(pages, with_values, swept)| {
                    pages.next().map(|page| Testimony { page, with_values: *with_values, swept: *swept })
                });
                // A reply that ran out of room leaves its last slices for the next round.
                let Some(testimonies) = testimonies.collect::<Option<Vec<_>>>() else { break };
                // A key that is missing may have been deleted as late as this, after our mark.
                let seen = &mut self.scans[index].seen;
                seen.newest =
                    testimonies.iter().map(|testimony| testimony.swept).fold(seen.newest, Timestamp::max);
                match merge(cx, slice, testimonies) {
                    Some(page) => self.bytes += self.scans[index].extend(slice, page),
                    None => {
                        cx.count(Event::ValueRefetched);
                        self.values_from_all = true;
                    }
                }
            }
        }
        if self.bytes > MAX_ANSWER_BYTES { Err(Refusal::TooLarge) } else { Ok(Stage::Planning) }
    }

    /// All readers of a range ask the same member first, so that they can share its fences.
    fn ask_for_fence(&self, cx: &mut Context) -> Poll<Call> {
        let ranges: Vec<KeyRange> =
            self.scans.iter().filter(|scan| !scan.is_done()).map(|scan| scan.unread.clone()).collect();
        let Some(last) = ranges.iter().max_by_key(|range| &range.end) else { return Poll::Pending };
        let Some(tile) = ready!(cx.tile(last)).pop() else { return Poll::Pending };
        let mut members: Vec<_> = tile.view.peers().collect();
        members.sort_by_key(|peer| cx.detector.is_doubtful(cx.now, peer.id));
        let targets = members.into_iter().map(|peer| (peer, Request::Establish { ranges: ranges.clone() }));
        let patience = cx.tuning.fence_patience / 2 + 12 * cx.detector.slow_round_trip();
        Poll::Ready(
            Call::hedged(cx, &tile.view, &tile.range.start, targets, 1).patient(patience).one_at_a_time(),
        )
    }
}

impl Scan {
    fn is_done(&self) -> bool {
        self.unread.is_empty() || self.seen.live >= self.need.limit
    }

    /// Takes in the page of the scan's next slice. Returns the bytes that it now holds in addition.
    fn extend(&mut self, slice: &Slice, Page { mut rows, mut cut }: Page) -> usize {
        let seen = &mut self.seen;
        let last_wanted = rows.iter().position(|row| {
            seen.live += usize::from(row.version.is_live());
            seen.newest = seen.newest.max(row.version.at);
            seen.live >= self.need.limit
        });
        if let Some(last) = last_wanted {
            rows.truncate(last + 1);
            cut = Some(rows[last].key.clone());
        }
        let rest = match cut {
            Some(cut) => Some(self.unread.split_after(&cut, slice.direction).1),
            None => self.unread.without(&slice.range).next(),
        };
        self.unread = rest.unwrap_or(KeyRange { start: Key::new(), end: End::Before(Key::new()) });
        if self.need.detail == Detail::Count {
            return 0;
        }
        let bytes = rows.iter().map(|row| row.weight() + size_of_val(row)).sum();
        if seen.rows.is_empty() {
            seen.rows = rows
        } else {
            seen.rows.append(&mut rows)
        }
        bytes
    }

    fn finish(mut self) -> (Need, Seen) {
        if !self.unread.is_empty() {
            self.seen.covered = self.need.range.without(&self.unread).next().unwrap_or(self.seen.covered);
        }
        (self.need, self.seen)
    }
}

//! Reads a set of ranges from majorities, in as many rounds as their size takes.
//!
//! A snapshot is established in the cheapest of three ways that works.
//!
//! 1. **Quiet.** Each replica is told a reading of its own clock from before the attempt began, and
//!    says whether it has a writer pending in the ranges or has applied one since. If none has, the
//!    versions at the attempt's timestamp are the state as it began. That takes one round.
//! 2. **Stamped.** If the only writers all take their stamps from one view, the timestamp rises to
//!    that view's frontier. Once a majority of the view has been told of it, a second round
//!    waits for the writers up to it, and checks that nobody else has come since the attempt began.
//! 3. **Fenced**, when other writers keep coming.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::cut::Cut;
use super::evaluate::{Facts, Need};
use super::pages::{Merged, Witness, merge_next};
use super::scan::Scan;
use crate::api::{MAX_ANSWER_BYTES, Refusal};
use crate::config::Bug;
use crate::events::Event;
use crate::identity::Peer;
use crate::keys::{Direction, KeyRange};
use crate::message::{Reply, Request};
use crate::replica::{Moment, Query};
use crate::runtime::{Call, Context, Hold};
use crate::segment::{Member, SegmentRef, Tile, View};
use crate::time::{Instant, Timestamp};

const UNFENCED_ATTEMPTS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Consistency {
    /// Each key as it was at some instant during the reading.
    Latest,
    /// All keys as they were at one instant during the reading.
    Snapshot,
    At(Timestamp),
}

/// A question for one view, and for each of its slices the scan, and the place in that scan.
#[derive(Debug)]
struct Ask {
    view: Arc<View>,
    query: Arc<Query>,
    scans: Vec<(usize, usize)>,
    /// Nearest first, each with its clock as it was last heard before the attempt.
    members: Vec<(Peer, Timestamp)>,
}

impl Ask {
    fn is_second_round(&self) -> bool {
        matches!(self.query.moment, Moment::Quiet { but_for: Some(_) })
    }
}

#[derive(Debug)]
enum Stage {
    Planning,
    Resting(Instant),
    Asking(Vec<(Ask, Call)>),
    /// A first round that has gone only to the view that is expected to stamp.
    Sounding(Vec<Ask>, Call),
    Cutting(Vec<Ask>, Cut),
    Fencing(Option<(Call, Instant)>),
}

#[derive(Debug)]
pub(super) struct Reading {
    pub consistency: Consistency,
    /// Whether the snapshot was cut among the stamps of a segment in the ranges.
    pub has_read_a_stamper: bool,
    /// Whether the segment in which it begins is likely to be that. The others then need no first round.
    expects_a_stamper: bool,
    /// A crowd is waiting for it, so the slowest members should hold nobody up. Not under strain, though.
    asks_all: bool,
    /// Unknown until a snapshot has been established.
    at: Option<Timestamp>,
    scans: Vec<Scan>,
    stage: Stage,
    began: Instant,
    attempts: u32,
    failed_fences: u32,
    /// Keeps later rounds with the same replicas, whose clocks have just been heard.
    turn: usize,
    values_from_all: bool,
    bytes: usize,
}

impl Reading {
    pub fn new(cx: &mut Context, consistency: Consistency, needs: impl Iterator<Item = Need>) -> Self {
        let is_trusted = cx.planted(Bug::TrustOneRound);
        let scans: Vec<Scan> = needs.map(Scan::new).collect();
        let at = match consistency {
            Consistency::At(at) => Some(at),
            Consistency::Snapshot if !is_trusted && !scans.iter().all(Scan::is_done) => None,
            _ => Some(cx.timestamp()),
        };
        let turn = cx.rng.usize(..1 << 16);
        Self {
            consistency,
            has_read_a_stamper: false,
            expects_a_stamper: false,
            asks_all: false,
            at,
            scans,
            stage: Stage::Planning,
            began: cx.now,
            attempts: 0,
            failed_fences: 0,
            turn,
            values_from_all: false,
            bytes: 0,
        }
    }

    pub fn shared(self, cx: &Context, is_shared: bool) -> Self {
        Self { asks_all: is_shared && !cx.knows_of_strain(), expects_a_stamper: is_shared, ..self }
    }

    /// Returns the facts, and the timestamp at which they have been marked.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Result<(Facts, Timestamp), Refusal>> {
        loop {
            self.stage = match &mut self.stage {
                Stage::Planning => match self.at.filter(|_| self.scans.iter().all(Scan::is_done)) {
                    Some(at) => {
                        return Poll::Ready(Ok((self.scans.drain(..).map(Scan::finish).collect(), at)));
                    }
                    None => {
                        self.hold_if_slow(cx);
                        let asks = ready!(self.plan(cx));
                        let is_sounding = std::mem::take(&mut self.expects_a_stamper) && self.at.is_none();
                        match asks.iter().find(|ask| is_sounding && ask.scans[0] == (0, 0)) {
                            Some(foremost) if asks.len() > 1 => {
                                let call = self.call(cx, foremost);
                                Stage::Sounding(asks, call)
                            }
                            _ => self.ask(cx, asks),
                        }
                    }
                },
                Stage::Sounding(asks, call) => {
                    let name = call.view().name();
                    let agrees =
                        |reply: &Reply| matches!(reply, Reply::Stamping { stamper, .. } if *stamper == name);
                    match ready!(call.poll_majority(cx)).is_ok() && call.replies().all(agrees) {
                        true => {
                            let cut = Cut::new(cx, name, asks[0].query.at, [&*call].into_iter());
                            Stage::Cutting(std::mem::take(asks), cut)
                        }
                        false => Stage::Planning,
                    }
                }
                Stage::Resting(until) if cx.sleep_until(*until).is_ready() => Stage::Planning,
                Stage::Resting(_) => return Poll::Pending,
                Stage::Asking(calls) => {
                    let (mut pending, mut superseded, mut busy) = (false, false, false);
                    for (_, call) in calls.iter_mut() {
                        let polled = call.poll_majority(cx);
                        pending |= polled.is_pending();
                        superseded |= matches!(polled, Poll::Ready(Err(_)));
                        busy |= call.replies().any(|reply| matches!(reply, Reply::Disturbed { busy: true }));
                    }
                    match (busy, superseded, pending) {
                        (true, ..) => Stage::Fencing(None),
                        (_, true, _) if calls[0].0.is_second_round() => Stage::Planning,
                        (_, false, true) if let Some(stamper) = outside_stamper(calls) => {
                            let cut = Cut::new(cx, stamper, calls[0].0.query.at, std::iter::empty());
                            Stage::Cutting(calls.drain(..).map(|(ask, _)| ask).collect(), cut)
                        }
                        (.., true) => return Poll::Pending,
                        // Only now, so that one round finds every view that has moved on.
                        (_, true, _) => Stage::Planning,
                        _ => {
                            let calls = std::mem::take(calls);
                            self.consider(cx, calls)?
                        }
                    }
                }
                Stage::Cutting(asks, cut) => match ready!(cut.advance(cx, self.asks_all)) {
                    Some(at) => {
                        let (mut asks, moment) =
                            (std::mem::take(asks), Moment::Quiet { but_for: Some(cut.stamper.clone()) });
                        for Ask { query, .. } in &mut asks {
                            *query =
                                Arc::new(Query { moment: moment.clone(), at, slices: query.slices.clone() });
                        }
                        self.ask(cx, asks)
                    }
                    None => self.try_again(cx),
                },
                Stage::Fencing(None) => Stage::Fencing(Some(ready!(self.ask_for_fence(cx)))),
                Stage::Fencing(Some((call, deadline))) => match (call.poll(cx), call.replies().next()) {
                    (_, Some(&Reply::Established(at))) => {
                        self.at = Some(at);
                        Stage::Planning
                    }
                    (Ok(()), _)
                        if call.heard_from().next().is_none() && cx.sleep_until(*deadline).is_pending() =>
                    {
                        return Poll::Pending;
                    }
                    // Whatever made the range busy may be over by now.
                    _ => {
                        self.failed_fences += 1;
                        Stage::Planning
                    }
                },
            };
        }
    }

    /// A snapshot that takes longer to read than history is kept would otherwise begin anew for ever.
    fn hold_if_slow(&self, cx: &mut Context) {
        let history = cx.tuning.history;
        if let (Consistency::Snapshot, Some(at)) = (self.consistency, self.at)
            && cx.now - self.began > history / 4
        {
            let until = cx.timestamp() + history;
            cx.holds.add(Hold { at, until });
        }
    }

    /// Asks for the next stretch of each scan. To establish a snapshot, every other segment in its
    /// range is asked as well, for no rows.
    fn plan(&self, cx: &mut Context) -> Poll<Vec<Ask>> {
        let unfinished = self.scans.iter().enumerate().filter(|(_, scan)| !scan.is_done());
        let mut pieces = Vec::new();
        for (index, scan, tiling) in
            unfinished.map(|(index, scan)| (index, scan, cx.tile(&scan.unread))).collect::<Vec<_>>()
        {
            let mut tiles = ready!(tiling);
            if scan.need.direction == Direction::Descending {
                tiles.reverse();
            }
            tiles.truncate(if self.at.is_none() { usize::MAX } else { scan.width });
            let piece = |(rank, Tile { range, view })| (view, (scan.slice(range, rank), (index, rank)));
            pieces.extend(tiles.into_iter().enumerate().map(piece));
        }
        let (moment, at) = match (self.consistency, self.at) {
            (_, None) => (Moment::Quiet { but_for: None }, cx.timestamp()),
            (Consistency::Latest, Some(at)) => (Moment::Latest, at),
            (Consistency::Snapshot, Some(at)) if cx.planted(Bug::TrustOneRound) => (Moment::Latest, at),
            (_, Some(at)) => (Moment::Past, at),
        };
        let ask = |(view, pieces): (Arc<View>, Vec<_>)| {
            let (slices, scans) = pieces.into_iter().unzip();
            let members = cx.nearest_first(&view, self.turn);
            let since = |member: &Member| {
                if member.peer.id == cx.me.peer.id { at } else { cx.detector.clock_of(member) }
            };
            let members = members.into_iter().map(|member| (member.peer, since(member))).collect();
            Ask { view, query: Arc::new(Query { moment: moment.clone(), at, slices }), scans, members }
        };
        Poll::Ready(View::group(pieces).map(ask).collect())
    }

    fn ask(&self, cx: &mut Context, asks: Vec<Ask>) -> Stage {
        let with_call = |ask: Ask| {
            let call = self.call(cx, &ask);
            (ask, call)
        };
        Stage::Asking(asks.into_iter().map(with_call).collect())
    }

    fn call(&self, cx: &mut Context, ask: &Ask) -> Call {
        let majority = ask.view.majority();
        // Only those who gave a stamp wait for its writer, so a stamper's pages often differ.
        let is_stamper =
            matches!(&ask.query.moment, Moment::Quiet { but_for: Some(name) } if *name == ask.view.name());
        // The nearest sends the values. So does any reserve, since it may stand in for the nearest.
        let request = |(rank, &(peer, since)): (usize, &(Peer, Timestamp))| {
            let with_values = rank == 0 || rank >= majority || self.values_from_all || is_stamper;
            (peer, Request::Read { query: ask.query.clone(), since, with_values })
        };
        let targets = ask.members.iter().enumerate().map(request);
        let key = &ask.query.slices[0].range.start;
        if self.asks_all {
            return Call::each(cx, &ask.view, key, targets);
        }
        let call = Call::hedged(cx, &ask.view, key, targets, majority);
        // Such replies wait for commits, and say nothing of the network.
        if ask.is_second_round() && ask.query.slices.iter().any(|slice| slice.limit > 0) {
            call.twice_as_patient(cx)
        } else {
            call
        }
    }

    /// Decides what a round's majorities have shown.
    fn consider(&mut self, cx: &mut Context, calls: Vec<(Ask, Call)>) -> Result<Stage, Refusal> {
        let (mut disturbed, mut stampers) = (false, Vec::new());
        for reply in calls.iter().flat_map(|(_, call)| call.replies()) {
            match reply {
                Reply::Readout(_) => {}
                Reply::Disturbed { .. } => disturbed = true,
                Reply::Stamping { stamper, .. } => stampers.push(stamper.clone()),
                Reply::Collected => return Err(Refusal::Collected),
                _ => return Err(Refusal::Unavailable),
            }
        }
        stampers.dedup();
        cx.events.add(Event::RivalStampers, (stampers.len() > 1).into());
        let Some((first, _)) = calls.first() else { return Ok(Stage::Planning) };
        match &stampers[..] {
            [] if !disturbed => {
                if self.at.is_none() {
                    cx.count(if first.is_second_round() {
                        Event::SnapshotStamped
                    } else {
                        Event::SnapshotQuiet
                    });
                    if let Moment::Quiet { but_for: Some(stamper) } = &first.query.moment {
                        self.has_read_a_stamper = calls.iter().any(|(ask, _)| ask.view.name() == *stamper);
                        cx.events.add(Event::SnapshotStampedElsewhere, (!self.has_read_a_stamper).into());
                    }
                    self.at = Some(first.query.at);
                }
                self.absorb(cx, calls)
            }
            [stamper] if !disturbed && !first.is_second_round() => {
                let cut = Cut::new(cx, stamper.clone(), first.query.at, calls.iter().map(|(_, call)| call));
                Ok(Stage::Cutting(calls.into_iter().map(|(ask, _)| ask).collect(), cut))
            }
            _ => Ok(self.try_again(cx)),
        }
    }

    /// Two stampers usually mean that one is taking over from the other, which soon passes. A fence
    /// would hold up every writer, so it is worth some waiting.
    fn try_again(&mut self, cx: &mut Context) -> Stage {
        self.attempts += 1;
        if self.attempts > UNFENCED_ATTEMPTS && cx.now - self.began > 2 * cx.tuning.fence_patience {
            return Stage::Fencing(None);
        }
        Stage::Resting(cx.now + cx.tuning.fence_patience / 32 * (self.attempts - 1).min(8))
    }

    fn absorb(&mut self, cx: &mut Context, calls: Vec<(Ask, Call)>) -> Result<Stage, Refusal> {
        let mut pages = Vec::new();
        for (Ask { query, scans, .. }, call) in calls {
            let readouts = call.into_answers().filter_map(|answered| match answered.reply {
                Reply::Readout(readout) => Some(readout.into()),
                _ => None,
            });
            let mut witnesses: Vec<Witness> = readouts.collect();
            for (slice, place) in query.slices.iter().zip(scans).filter(|(slice, _)| slice.limit > 0) {
                match merge_next(cx, slice, &mut witnesses) {
                    Merged::Page(page, swept) => pages.push((place, slice.clone(), page, swept)),
                    Merged::ValuesMissing => {
                        cx.count(Event::ValueRefetched);
                        self.values_from_all = true;
                    }
                    Merged::NotReached => break,
                }
            }
        }
        pages.sort_by_key(|&(place, ..)| place);
        for ((index, _), slice, page, swept) in pages {
            self.bytes += self.scans[index].extend(&slice, page, swept);
        }
        if self.bytes > MAX_ANSWER_BYTES { Err(Refusal::TooLarge) } else { Ok(Stage::Planning) }
    }

    /// All readers of a range ask the same member first, so that they can share its fences.
    fn ask_for_fence(&self, cx: &mut Context) -> Poll<(Call, Instant)> {
        let ranges: Vec<KeyRange> =
            self.scans.iter().filter(|scan| !scan.is_done()).map(|scan| scan.unread.clone()).collect();
        let Some(last) = ranges.iter().max_by_key(|range| &range.end) else { return Poll::Pending };
        let Some(tile) = ready!(cx.tile(last)).pop() else { return Poll::Pending };
        let mut members: Vec<_> = tile.view.peers().collect();
        members.sort_by_key(|peer| cx.detector.is_doubtful(cx.now, peer.id));
        let sharer = members[self.failed_fences as usize / 4 % members.len()];
        let patience =
            (cx.tuning.fence_patience + 8 * cx.detector.slow_round_trip()) * (2 + self.failed_fences.min(16));
        let call = Call::each(
            cx,
            &tile.view,
            &tile.range.start,
            [(sharer, Request::Establish { ranges, failures: self.failed_fences })],
        );
        Poll::Ready((call.patient(patience / 2), cx.now + patience))
    }
}

/// The stamper that a first round's replies so far agree on, if it is none of the views that were asked.
/// The other replies would add nothing that the second round does not check, and the nearest comes far sooner.
fn outside_stamper(calls: &[(Ask, Call)]) -> Option<SegmentRef> {
    let replies = calls.iter().flat_map(|(_, call)| call.replies());
    let mut meetings = replies.filter(|reply| !matches!(reply, Reply::Readout(_))).map(|reply| match reply {
        Reply::Stamping { stamper, .. } => Some(stamper),
        _ => None,
    });
    let stamper = meetings.next()??;
    let is_outside = calls.iter().all(|(ask, _)| ask.view.name() != *stamper);
    (is_outside && meetings.all(|other| other == Some(stamper))).then(|| stamper.clone())
}

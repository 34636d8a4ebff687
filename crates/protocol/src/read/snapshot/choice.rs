//! The first step of a scan: chooses a timestamp at which its ranges are a snapshot of the present.
//!
//! It takes the cheapest of three ways that works.
//!
//! 1. **Quiet.** Each replica is told a reading of its own clock from before the attempt began, and
//!    says whether it has a writer pending in the ranges or has applied one since. If none has, the
//!    versions at the attempt's timestamp are the state as it began. That takes one round.
//! 2. **Stamped.** If the only writers all take their stamps from one view, the timestamp rises to
//!    that view's frontier. Once a majority of the view has been told of it, a second round
//!    waits for the writers up to it, and checks that nobody else has come since the attempt began.
//! 3. **Fenced**, when other writers keep coming.
//!
//! In the first two ways, the round that confirms the timestamp also brings the first pages.

use std::mem::take;
use std::sync::Arc;
use std::task::{Poll, ready};

use super::cut::Cut;
use super::fence_request::FenceRequest;
use crate::io::Io;
use crate::quorum::{Call, Context};
use crate::read::round::{
    Extent, Round, RoundStatus, Routing, SlicePosition, Slices, ViewQuery, refusal_for,
};
use crate::read::scan::Scan;
use crate::types::{Event, Instant, Refusal, Timestamp, trace};
use crate::wire::{Query, ReadMode, Reply, ViewRef};

const UNFENCED_ATTEMPTS: u32 = 3;

pub(in crate::read) struct Chosen {
    pub at: Timestamp,
    /// The round that confirmed the timestamp, unless a fence did.
    pub first_pages: Option<Round>,
    /// Whether the timestamp was cut among the stamps of a segment in the ranges.
    pub has_read_a_stamper: bool,
}

/// What a round has shown of the writers in the ranges.
#[derive(Debug)]
enum RoundOutcome {
    /// No writer casts doubt on the round's timestamp.
    Confirmed,
    /// A first round has its majorities, and all the writers that it met take their stamps from this view.
    OneStamper(ViewRef),
    /// The replies so far all name this stamper, which is none of the views that were asked. The rest would
    /// add nothing that the next round does not check, and the nearest reply comes far sooner.
    OutsideStamper(ViewRef),
    /// It met writers that no one cut can order.
    Disturbed,
    /// A replica sees so many of those that only a fence will help.
    Busy,
    /// A view that was asked has been superseded.
    Superseded,
    Failed(Refusal),
}

#[derive(Debug)]
enum Stage {
    Starting,
    BackingOff(Instant),
    /// A first round that has gone only to the view that is expected to stamp.
    Probing(Vec<ViewQuery>, Call),
    Checking(Round),
    /// Holds the queries to repeat once the cut is known.
    Cutting(Vec<ViewQuery>, Cut),
    NeedingFence,
    Fencing(FenceRequest),
}

#[derive(Debug)]
pub(in crate::read) struct TimestampChoice {
    routing: Routing,
    /// Whether the segment in which the scan begins is likely to stamp its writers. The others then need no first round.
    expects_a_stamper: bool,
    began: Instant,
    failed_attempts: u32,
    failed_fences: u32,
    stage: Stage,
}

impl TimestampChoice {
    pub fn new(now: Instant, routing: Routing, expects_a_stamper: bool) -> Self {
        Self {
            routing,
            expects_a_stamper,
            began: now,
            failed_attempts: 0,
            failed_fences: 0,
            stage: Stage::Starting,
        }
    }

    /// At least one of `scans` must have something to read.
    pub fn advance(&mut self, cx: &mut Context, scans: &[Scan]) -> Poll<Result<Chosen, Refusal>> {
        loop {
            self.stage = match &mut self.stage {
                Stage::Starting => ready!(self.begin_attempt(cx, scans)),
                Stage::BackingOff(until) => {
                    ready!(cx.io.sleep_until(*until));
                    Stage::Starting
                }
                Stage::Probing(queries, call) => ready!(poll_probe(cx, queries, call)),
                Stage::Checking(round) => match ready!(poll_round(cx, round)) {
                    RoundOutcome::Confirmed => return Poll::Ready(Ok(confirmed_by(&mut cx.io, take(round)))),
                    RoundOutcome::OneStamper(stamper) => {
                        let calls = round.calls.iter().map(|(_, call)| call);
                        let cut = Cut::new(cx, stamper, timestamp_of(round), calls);
                        Stage::Cutting(take(round).into_queries(), cut)
                    }
                    RoundOutcome::OutsideStamper(stamper) => {
                        let cut = Cut::new(cx, stamper, timestamp_of(round), std::iter::empty());
                        Stage::Cutting(take(round).into_queries(), cut)
                    }
                    RoundOutcome::Disturbed => self.try_again(&cx.io),
                    RoundOutcome::Busy => Stage::NeedingFence,
                    RoundOutcome::Superseded => Stage::Starting,
                    RoundOutcome::Failed(refusal) => return Poll::Ready(Err(refusal)),
                },
                Stage::Cutting(queries, cut) => match ready!(cut.advance(cx, self.routing.asks_all)) {
                    Some(at) => {
                        let queries = at_cut(take(queries), &cut.stamper, at);
                        Stage::Checking(Round::send(cx, self.routing, queries))
                    }
                    None => self.try_again(&cx.io),
                },
                Stage::NeedingFence => {
                    Stage::Fencing(ready!(FenceRequest::send(cx, scans, self.failed_fences)))
                }
                Stage::Fencing(request) => match ready!(request.advance(cx)) {
                    Some(at) => {
                        return Poll::Ready(Ok(Chosen { at, first_pages: None, has_read_a_stamper: false }));
                    }
                    // Whatever made the range busy may be over by now.
                    None => {
                        self.failed_fences += 1;
                        Stage::Starting
                    }
                },
            };
        }
    }

    pub fn waits_in(&self) -> trace::Stage {
        match &self.stage {
            Stage::Starting | Stage::NeedingFence => trace::Stage::ViewLookup,
            Stage::BackingOff(_) => trace::Stage::Backoff,
            Stage::Checking(round) if stamper_of(round).is_some() => trace::Stage::ReadAtCut,
            Stage::Probing(..) | Stage::Checking(_) => trace::Stage::Read,
            Stage::Cutting(..) => trace::Stage::Cut,
            Stage::Fencing(_) => trace::Stage::Fence,
        }
    }

    fn begin_attempt(&mut self, cx: &mut Context, scans: &[Scan]) -> Poll<Stage> {
        let slices = ready!(Slices::locate(cx, scans, Extent::WholeRanges));
        let at = cx.io.timestamp();
        let queries = slices.into_queries(cx, self.routing, &ReadMode::Quiet { but_for: None }, at);
        let is_foremost = |query: &&ViewQuery| query.positions[0] == SlicePosition { scan: 0, rank: 0 };
        // Only the first attempt trusts the expectation.
        let should_probe = take(&mut self.expects_a_stamper) && queries.len() > 1;
        if should_probe && let Some(foremost) = queries.iter().find(is_foremost) {
            let call = foremost.send(cx, self.routing);
            return Poll::Ready(Stage::Probing(queries, call));
        }
        Poll::Ready(Stage::Checking(Round::send(cx, self.routing, queries)))
    }

    /// Two stampers usually mean that one is taking over from the other, which soon passes. A fence
    /// would hold up every writer, so it is worth some waiting.
    fn try_again(&mut self, io: &Io) -> Stage {
        self.failed_attempts += 1;
        if self.failed_attempts > UNFENCED_ATTEMPTS && io.now - self.began > 2 * io.tuning.fence_timeout {
            return Stage::NeedingFence;
        }
        Stage::BackingOff(io.now + io.tuning.fence_timeout / 32 * (self.failed_attempts - 1).min(8))
    }
}

/// Goes on to the cut if a majority of the probed view says that it stamps, and to an ordinary attempt otherwise.
fn poll_probe(cx: &mut Context, queries: &mut Vec<ViewQuery>, call: &mut Call) -> Poll<Stage> {
    let has_majority = ready!(call.poll_majority(cx)).is_ok();
    let probed = call.view().name();
    if !has_majority || !call.replies().all(|reply| stamper_in(reply) == Some(&probed)) {
        return Poll::Ready(Stage::Starting);
    }
    let cut = Cut::new(cx, probed, queries[0].query.at, std::iter::once(&*call));
    Poll::Ready(Stage::Cutting(take(queries), cut))
}

fn poll_round(cx: &mut Context, round: &mut Round) -> Poll<RoundOutcome> {
    let status = round.poll(cx);
    // One replica's word is enough, whatever has become of the other calls.
    if round.replies().any(|reply| matches!(reply, Reply::Disturbed { busy: true })) {
        return Poll::Ready(RoundOutcome::Busy);
    }
    match status {
        RoundStatus::Complete => Poll::Ready(judge(&mut cx.io, round)),
        RoundStatus::Superseded => Poll::Ready(RoundOutcome::Superseded),
        // A first round is waited for, so that it finds every view that has moved on. A second may wait for writers.
        RoundStatus::WaitingToRepeat => match stamper_of(round) {
            None => Poll::Pending,
            Some(_) => Poll::Ready(RoundOutcome::Superseded),
        },
        RoundStatus::Waiting => match outside_stamper(round) {
            None => Poll::Pending,
            Some(stamper) => Poll::Ready(RoundOutcome::OutsideStamper(stamper.clone())),
        },
    }
}

/// Decides what the majorities of a complete round have shown.
fn judge(io: &mut Io, round: &Round) -> RoundOutcome {
    let mut is_disturbed = false;
    let mut stampers = Vec::new();
    for reply in round.replies() {
        match reply {
            Reply::Readout(_) => {}
            Reply::Disturbed { .. } => is_disturbed = true,
            Reply::StampedWriters { stamper, .. } => stampers.push(stamper),
            other => return RoundOutcome::Failed(refusal_for(other)),
        }
    }
    stampers.dedup();
    if stampers.len() > 1 {
        io.count(Event::RivalStampers);
    }
    if is_disturbed {
        return RoundOutcome::Disturbed;
    }
    let is_first_round = stamper_of(round).is_none();
    match stampers[..] {
        [] => RoundOutcome::Confirmed,
        [stamper] if is_first_round => RoundOutcome::OneStamper(stamper.clone()),
        _ => RoundOutcome::Disturbed,
    }
}

fn confirmed_by(io: &mut Io, round: Round) -> Chosen {
    let stamper = stamper_of(&round);
    let has_read_a_stamper = stamper.is_some_and(|stamper| round.includes(stamper));
    io.count(if stamper.is_some() { Event::SnapshotStamped } else { Event::SnapshotQuiet });
    if stamper.is_some() && !has_read_a_stamper {
        io.count(Event::SnapshotStampedElsewhere);
    }
    Chosen { at: timestamp_of(&round), first_pages: Some(round), has_read_a_stamper }
}

/// Turns the queries of a first round into those of the second.
fn at_cut(mut queries: Vec<ViewQuery>, stamper: &ViewRef, at: Timestamp) -> Vec<ViewQuery> {
    for ViewQuery { query, .. } in &mut queries {
        let mode = ReadMode::Quiet { but_for: Some(stamper.clone()) };
        *query = Arc::new(Query { mode, at, slices: query.slices.clone() });
    }
    queries
}

fn timestamp_of(round: &Round) -> Timestamp {
    round.calls[0].0.query.at
}

/// The stamper that a second round names. A first round has none.
fn stamper_of(round: &Round) -> Option<&ViewRef> {
    round.calls[0].0.stamper()
}

fn stamper_in(reply: &Reply) -> Option<&ViewRef> {
    match reply {
        Reply::StampedWriters { stamper, .. } => Some(stamper),
        _ => None,
    }
}

/// The stamper that all the replies which met writers agree on, if it is none of the views that were asked.
fn outside_stamper(round: &Round) -> Option<&ViewRef> {
    let mut with_writers = round.replies().filter(|reply| !matches!(reply, Reply::Readout(_)));
    let stamper = stamper_in(with_writers.next()?)?;
    let is_unanimous = with_writers.all(|reply| stamper_in(reply) == Some(stamper));
    (is_unanimous && !round.includes(stamper)).then_some(stamper)
}

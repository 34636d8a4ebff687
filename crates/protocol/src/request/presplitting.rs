//! Tells the members of every segment in a bulk load's ranges what is to come, and asks whether they are ready for it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use crate::io::{Output, RequestId};
use crate::quorum::{Call, Context};
use crate::types::presplit::{PLAN_LASTS, Presplit, Readiness};
use crate::types::{End, Instant, KeyRange};
use crate::wire::{Expected, Reply, Request, View};

/// For the whole pass.
const TIMEOUT: Duration = Duration::from_secs(30);
/// For one segment, so that a few silent ones cannot keep the others from hearing of the plan.
const VISIT_TIMEOUT: Duration = Duration::from_secs(3);
const VISITS_AT_ONCE: usize = 64;
/// It is only a guess, so it holds no longer than the spreading takes.
const OWN_PLAN_LASTS: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub(crate) struct Presplitting {
    /// None for a plan of the node's own.
    request: Option<RequestId>,
    plan: Presplit,
    deadline: Instant,
    waiting: Vec<KeyRange>,
    visits: Vec<Visit>,
    /// By their places in the plan.
    unready: BTreeSet<usize>,
    fullest_percent: u32,
    has_clients: bool,
}

/// Goes through the segments of `range`, one at a time.
#[derive(Debug)]
struct Visit {
    range: KeyRange,
    call: Option<Call>,
    deadline: Instant,
}

impl Presplitting {
    pub fn begin(now: Instant, request: Option<RequestId>, plan: Presplit) -> Self {
        let ends = plan.segments.first().zip(plan.segments.last());
        let waiting = Vec::from_iter(ends.map(|(first, last)| first.range.hull(&last.range)));
        let (visits, unready) = Default::default();
        Self {
            request,
            plan,
            deadline: now + TIMEOUT,
            waiting,
            visits,
            unready,
            fullest_percent: 0,
            has_clients: false,
        }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Output>> {
        for visit in std::mem::take(&mut self.visits) {
            self.advance_visit(cx, visit);
        }
        while self.visits.len() < VISITS_AT_ONCE
            && let Some(range) = self.waiting.pop()
        {
            let planned = self.planned_in(&range);
            if cx.io.now >= self.deadline || planned.is_empty() {
                self.unready.extend(planned);
                continue;
            }
            let start = range.start.max(self.plan.segments[planned.start].range.start.clone());
            let range = KeyRange { start, end: range.end };
            self.advance_visit(cx, Visit { range, call: None, deadline: cx.io.now + VISIT_TIMEOUT });
        }
        if !self.visits.is_empty() {
            return Poll::Pending;
        }
        let readiness = Readiness {
            unready: self.unready.len(),
            fullest_percent: self.fullest_percent,
            has_clients: self.has_clients || cx.flow.has_clients(cx.io.now),
        };
        Poll::Ready(self.request.map(|request| Output::Readiness(request, readiness)))
    }

    fn advance_visit(&mut self, cx: &mut Context, mut visit: Visit) {
        while visit.call.as_mut().is_none_or(|call| call.poll(cx).is_err()) {
            visit.call = None;
            let Poll::Ready(view) = cx.view_of(&visit.range.start) else { break };
            visit.range.without(&view.range).for_each(|rest| self.put_off(rest));
            visit.range = visit.range.intersect(&view.range);
            visit.call = Some(self.call(cx, &view, &visit.range));
        }
        let has_all = visit.call.as_ref().is_some_and(|call| call.has_heard_all_unsuspected(cx));
        if !has_all && cx.io.sleep_until(visit.deadline).is_pending() {
            return self.visits.push(visit);
        }
        let planned = self.planned_in(&visit.range);
        let Some(call) = visit.call else {
            self.unready.insert(planned.start);
            let rest = visit.range.without(&self.plan.segments[planned.start].range);
            return rest.for_each(|rest| self.put_off(rest));
        };
        let mut is_ready = call.answers().count() >= call.view().majority();
        for reply in call.replies() {
            if let Reply::Expecting { is_settled, fullness_percent, has_clients } = *reply {
                self.has_clients |= has_clients;
                is_ready &= is_settled;
                self.fullest_percent = self.fullest_percent.max(fullness_percent);
            }
        }
        if !is_ready {
            self.unready.extend(planned);
        }
    }

    /// In two halves, so that the visits multiply.
    fn put_off(&mut self, mut range: KeyRange) {
        let planned = self.planned_in(&range);
        if planned.len() > 1 {
            let middle = self.plan.segments[planned.start.midpoint(planned.end)].range.start.clone();
            let end = std::mem::replace(&mut range.end, End::Before(middle.clone()));
            self.waiting.push(KeyRange { start: middle, end });
        }
        self.waiting.push(range);
    }

    fn planned_in(&self, range: &KeyRange) -> Range<usize> {
        let segments = &self.plan.segments;
        segments.partition_point(|it| !it.range.end.is_above(&range.start))
            ..segments.partition_point(|it| range.end.is_above(&it.range.start))
    }

    fn call(&self, cx: &mut Context, view: &Arc<View>, range: &KeyRange) -> Call {
        let until = cx.io.timestamp() + if self.request.is_some() { PLAN_LASTS } else { OWN_PLAN_LASTS };
        let expected = self.plan.segments[self.planned_in(range)].iter().map(|planned| {
            // Where older borders run through a planned segment, its bytes are taken to fall evenly between them.
            let is_whole = view.range.covers(&planned.range);
            let parts = if is_whole { 1 } else { cx.peers.views.views_in(&planned.range).count().max(2) };
            let bytes = planned.bytes / parts as u64;
            Expected { range: planned.range.intersect(&view.range), bytes, phase: self.plan.phase, until }
        });
        let request = Request::Expect(expected.collect());
        Call::everyone(cx, view, &range.start, request).with_timeout(VISIT_TIMEOUT / 3)
    }
}

//! Tells the replicas of some leases' rows that renewals are waiting, or asks what they have been told.
//!
//! Both need a majority of each segment, so a question finds every report that was confirmed in the same group. It leaves out those
//! that a majority is known to have missed, since their sender is cut off.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::io::RequestId;
use crate::quorum::{Call, Context, Ended};
use crate::types::api::BACKLOG_REMEMBERED;
use crate::types::keys::prefix_range;
use crate::types::reserved::LEASES;
use crate::types::{Answer, Effect, Entry, Instant, Key, LeaseId, Outcome, Page, Refusal, Value};
use crate::wire::{Reply, Request, View};

/// If the members' ages of a report differ by more than this, a question goes to the rest of them too.
const DISAGREEMENT: Duration = Duration::from_millis(500);
/// How long those get beyond a round trip.
const PATIENCE: Duration = Duration::from_millis(50);

#[derive(Debug)]
struct SegmentCall {
    leases: Arc<[LeaseId]>,
    call: Call,
    /// Once a majority has answered: until when the others are awaited.
    ends_at: Option<Instant>,
}

/// How long ago a majority last heard a report, depending on the members that have not answered.
struct Age {
    least: Duration,
    most: Duration,
}

#[derive(Debug)]
pub(crate) struct BacklogCall {
    request: RequestId,
    /// Absent in a question.
    rights: Option<Value>,
    deadline: Instant,
    /// The leases whose views are not known yet.
    unasked: Vec<LeaseId>,
    calls: Vec<SegmentCall>,
    reports: Vec<(LeaseId, Value, Duration)>,
}

impl BacklogCall {
    pub fn new(request: RequestId, leases: Vec<LeaseId>, rights: Option<Value>, deadline: Instant) -> Self {
        Self { request, rights, deadline, unasked: leases, calls: Vec::new(), reports: Vec::new() }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Ended> {
        // A node that is only deaf would keep the leases of its clients for as long as they tried.
        let result = if cx.flow.is_cut_off || cx.io.sleep_until(self.deadline).is_ready() {
            Err(Refusal::Unavailable)
        } else {
            ready!(self.poll_majorities(cx));
            Ok(self.answer(cx))
        };
        Poll::Ready(Ended { request: self.request, result, trace: None })
    }

    fn poll_majorities(&mut self, cx: &mut Context) -> Poll<()> {
        for mut asked in std::mem::take(&mut self.calls) {
            match asked.call.poll_majority(cx) {
                Poll::Pending => self.calls.push(asked),
                Poll::Ready(Err(_)) => self.unasked.extend(asked.leases.iter()),
                Poll::Ready(Ok(())) if self.rights.is_some() => {}
                Poll::Ready(Ok(())) => match asked.poll_agreement(cx, self.deadline) {
                    Poll::Pending => self.calls.push(asked),
                    Poll::Ready(reports) => self.reports.extend(reports),
                },
            }
        }
        let mut leases = std::mem::take(&mut self.unasked);
        if self.rights.is_some() && leases.extract_if(.., |lease| *lease == LeaseId::NONE).count() > 0 {
            match cx.tile(&prefix_range(LEASES)) {
                Poll::Ready(tiles) => tiles
                    .into_iter()
                    .for_each(|it| self.ask(cx, &it.view, it.range.start, [LeaseId::NONE].into())),
                Poll::Pending => self.unasked.push(LeaseId::NONE),
            }
        }
        leases.sort_by_cached_key(|lease| lease.key());
        let mut rest = &leases[..];
        while let Some(first) = rest.first() {
            // One lookup at a time is enough for each gap in the cache.
            let view = cx.view_of(&first.key());
            let view_of = |lease: &LeaseId| cx.peers.views.view_at(&lease.key()).map(|view| &view.range);
            let some;
            (some, rest) = rest.split_at(rest.iter().take_while(|it| view_of(it) == view_of(first)).count());
            match view {
                Poll::Ready(view) => self.ask(cx, &view, first.key(), some.into()),
                Poll::Pending => self.unasked.extend(some),
            }
        }
        if self.calls.is_empty() && self.unasked.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }

    fn ask(&mut self, cx: &mut Context, view: &Arc<View>, key: Key, leases: Arc<[LeaseId]>) {
        let mut call = match self.rights.clone() {
            Some(rights) => {
                Call::everyone(cx, view, &key, Request::ReportBacklog { leases: leases.clone(), rights })
            }
            None => {
                let nearest = cx.nearest_first(view, usize::from(cx.io.me.peer.id.0 as u16));
                let targets = nearest.into_iter().map(|it| (it.peer, Request::AskBacklog(leases.clone())));
                Call::hedged(cx, view, &key, targets, view.majority())
            }
        };
        // Polling sets the call's timer, after which it asks again.
        _ = call.poll(cx);
        self.calls.push(SegmentCall { leases, call, ends_at: None });
    }

    fn answer(&mut self, cx: &mut Context) -> Answer {
        let timestamp = cx.io.timestamp();
        let entries = self.reports.drain(..).map(|(lease, value, age)| {
            let modified = timestamp - age;
            Entry { key: lease.key(), value, created: modified, modified, generation: 1, lease }
        });
        let effects = vec![Effect::Read(Page { entries: entries.collect(), ..Page::default() })];
        Answer { timestamp, outcome: Outcome { conditions_held: true, effects } }
    }
}

impl SegmentCall {
    /// For a call that a majority has answered. In doubt, a report counts.
    fn poll_agreement(
        &mut self,
        cx: &mut Context,
        deadline: Instant,
    ) -> Poll<Vec<(LeaseId, Value, Duration)>> {
        let is_current = self.ends_at.is_none() || self.call.poll(cx).is_ok();
        let ages = self.ages();
        let may_have_forgotten = |reply: &Reply| matches!(reply, Reply::Backlog { remembers, .. } if *remembers < BACKLOG_REMEMBERED);
        let is_in_doubt = self.call.replies().any(may_have_forgotten)
            || ages.values().any(|age| age.most - age.least > DISAGREEMENT);
        if is_current && is_in_doubt && self.call.heard_from().count() < self.call.view().members.len() {
            let wait = (cx.peers.detector.slow_round_trip() + PATIENCE).min((deadline - cx.io.now) / 4);
            self.call.ask_all_reserves(cx);
            ready!(cx.io.sleep_until(*self.ends_at.get_or_insert(cx.io.now + wait)));
        }
        Poll::Ready(ages.into_iter().map(|((lease, rights), age)| (lease, rights, age.least)).collect())
    }

    fn ages(&self) -> BTreeMap<(LeaseId, Value), Age> {
        let answers = self.call.replies().filter_map(|reply| match reply {
            Reply::Backlog { reports, remembers } => Some((reports, *remembers)),
            _ => None,
        });
        // A member without a report may have heard it just before its memory begins.
        let memories = Vec::from_iter(answers.clone().map(|(_, remembers)| remembers));
        let mut heard = BTreeMap::new();
        for (member, (reports, _)) in answers.enumerate() {
            for (lease, rights, age) in reports {
                let (latest, ages) =
                    heard.entry((*lease, rights.clone())).or_insert_with(|| (*age, memories.clone()));
                (*latest, ages[member]) = (*age.min(latest), ages[member].min(*age));
            }
        }
        let view = self.call.view();
        let (last, silent) = (view.majority() - 1, view.members.len() - memories.len());
        let age_of = |(report, (latest, mut ages)): (_, (Duration, Vec<Duration>))| {
            ages.sort_unstable();
            let at = |place: usize| ages.get(place).map_or(latest, |&age| age.max(latest));
            let least = at(last.saturating_sub(silent));
            (report, Age { least, most: at(last).max(least) })
        };
        heard.into_iter().map(age_of).collect()
    }
}

//! Tells the replicas of some leases' rows that renewals are waiting, or asks what they have been told.
//!
//! Both need a majority of each segment, so a question finds every report that was confirmed in the same group.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::io::RequestId;
use crate::quorum::{Call, Context, Ended};
use crate::types::{Answer, Effect, Entry, Instant, LeaseId, Outcome, Page, Refusal, Value};
use crate::wire::{Reply, Request, View};

#[derive(Debug)]
pub(crate) struct BacklogCall {
    request: RequestId,
    /// Absent in a question.
    rights: Option<Value>,
    deadline: Instant,
    /// The leases whose views are not known yet.
    unasked: Vec<LeaseId>,
    calls: Vec<(Arc<[LeaseId]>, Call)>,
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
        for (leases, mut call) in std::mem::take(&mut self.calls) {
            match call.poll_majority(cx) {
                Poll::Pending => self.calls.push((leases, call)),
                Poll::Ready(Err(_)) => self.unasked.extend(leases.iter()),
                Poll::Ready(Ok(())) => {
                    for answer in call.into_answers() {
                        if let Reply::Backlog(reports) = answer.reply {
                            self.reports.extend(reports);
                        }
                    }
                }
            }
        }
        let mut leases = std::mem::take(&mut self.unasked);
        leases.sort_by_cached_key(|lease| lease.key());
        let mut rest = &leases[..];
        while let Some(first) = rest.first() {
            // One lookup at a time is enough for each gap in the cache.
            let view = cx.view_of(&first.key());
            let view_of = |lease: &LeaseId| cx.peers.views.view_at(&lease.key()).map(|view| &view.range);
            let some;
            (some, rest) = rest.split_at(rest.iter().take_while(|it| view_of(it) == view_of(first)).count());
            match view {
                Poll::Ready(view) => self.ask(cx, &view, some.into()),
                Poll::Pending => self.unasked.extend(some),
            }
        }
        if self.calls.is_empty() && self.unasked.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }

    fn ask(&mut self, cx: &mut Context, view: &Arc<View>, leases: Arc<[LeaseId]>) {
        let key = leases[0].key();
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
        self.calls.push((leases, call));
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

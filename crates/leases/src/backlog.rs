//! A lease must not end while a renewal of it is waiting, or just after the ring has failed one.
//!
//! Only the node that has the request knows of it, and that node may be unable to commit anything. So it *reports* the lease
//! to the replicas of the lease's row, in a message that needs no lock, no disk and no place in a window.
//!
//! A report may count although only a minority has heard it. So a node that reaches no majority stops reporting, or its clients
//! would keep their locks for as long as they tried to renew them.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt, stream};
use torc_protocol::api::{BACKLOG_REMEMBERED, LeaseId, Upkeep};
use torc_protocol::keys::{KeyRange, Value};
use torc_protocol::time::Instant;

use crate::countdown::OUTAGE;
use crate::host::Host;
use crate::rows::encode;
use crate::segments::by_segment;

/// A renewal is reported once it has waited so long, and then again and again. That is well within the shortest time to live.
const REPORTED_EVERY: Duration = Duration::from_millis(200);
/// It is so much longer for each request that is ahead of it, which bounds the reports of a client with many leases.
const PER_REQUEST_AHEAD: Duration = Duration::from_micros(25);
const TICK: Duration = Duration::from_millis(50);
const LEASES_PER_REPORT: usize = 4096;
/// While so many leases are to be reported, further renewals that fail are forgotten.
const MOST_LEASES: usize = 1 << 18;
/// When no majority has answered for so long, the node asks with more patience than a report has, since it may only be slow.
const IN_DOUBT_AFTER: Duration = Duration::from_secs(3);
/// After so long it only asks, until a majority answers.
const CUT_OFF_AFTER: Duration = Duration::from_secs(10);

/// The renewals that wait at one node, or have failed there.
#[derive(Clone, Default)]
pub struct Backlog(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// By their clients' rights and their lease.
    requests: BTreeMap<(Value, LeaseId), Requests>,
    failures: u64,
    reporter: Option<Waker>,
}

#[derive(Default)]
struct Requests {
    waiting: usize,
    /// The number of the last that has failed, until a later report is confirmed.
    failure: Option<u64>,
    last_arrived: Instant,
    reported_at: Instant,
    interval: Duration,
    /// The time of the first report since a majority of the lease's replicas last answered.
    unanswered_since: Option<Instant>,
}

/// A client that renews leases.
pub struct Renewer {
    backlog: Backlog,
    rights: Value,
}

/// A request for a renewal. If it is dropped before it is settled, it has failed.
pub struct Waiting {
    backlog: Backlog,
    key: (Value, LeaseId),
    is_settled: bool,
}

impl Backlog {
    /// The node cannot tell whether the client may renew a lease without reading its row, so reports carry its rights.
    pub fn renewer(&self, writable: &[KeyRange]) -> Renewer {
        Renewer { backlog: self.clone(), rights: encode(&writable) }
    }

    /// Never returns.
    pub async fn keep_reporting(&self, host: &impl Host) {
        let tick = move |()| self.tick(host).map(|()| Some(((), ()))).boxed();
        stream::unfold((), tick).for_each_concurrent(None, move |()| self.report_due(host).boxed()).await;
    }

    /// An idle node has no ticks.
    async fn tick(&self, host: &impl Host) {
        poll_fn(|context| {
            let mut state = self.state();
            state.reporter = state.requests.is_empty().then(|| context.waker().clone());
            if state.reporter.is_some() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
        host.sleep(TICK).await;
    }

    async fn report_due(&self, host: &impl Host) {
        let (due, failures) = self.state().take_due(host.now());
        let mut reports = Vec::new();
        for (rights, leases) in due {
            for group in by_segment(host, leases, LEASES_PER_REPORT, |lease| lease.key()).await {
                reports.push(self.report(host, rights.clone(), group, failures));
            }
        }
        join_all(reports).await;
    }

    /// It speaks for the failures up to this number.
    async fn report(&self, host: &impl Host, rights: Value, leases: Vec<LeaseId>, failures: u64) {
        let (now, mut reported, mut in_doubt) = (host.now(), Vec::new(), Vec::new());
        self.update(&rights, &leases, |lease, requests| {
            let silence = now - *requests.unanswered_since.get_or_insert(now);
            reported.extend((silence < CUT_OFF_AFTER).then_some(lease));
            in_doubt.extend((silence >= IN_DOUBT_AFTER).then_some(lease));
        });
        let report = Upkeep::ReportBacklog { leases: reported.clone(), rights: rights.clone() };
        let mut is_answered = !reported.is_empty() && host.upkeep(report, OUTAGE).await.is_ok();
        if is_answered {
            self.update(&rights, &reported, |_, it| _ = it.failure.take_if(|failure| *failure <= failures));
        } else if let Some(&any) = in_doubt.first() {
            is_answered = host.upkeep(Upkeep::AskBacklog(vec![any]), CUT_OFF_AFTER).await.is_ok();
        }
        if is_answered {
            self.update(&rights, &leases, |_, requests| requests.unanswered_since = None);
        }
    }

    fn update(&self, rights: &Value, leases: &[LeaseId], mut change: impl FnMut(LeaseId, &mut Requests)) {
        let mut state = self.state();
        for &lease in leases {
            if let Some(requests) = state.requests.get_mut(&(rights.clone(), lease)) {
                change(lease, requests);
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under the lock")
    }
}

impl State {
    /// The leases to report now, by their clients' rights, and the number of the last failure.
    fn take_due(&mut self, now: Instant) -> (BTreeMap<Value, Vec<LeaseId>>, u64) {
        let mut due: BTreeMap<_, Vec<_>> = BTreeMap::new();
        self.requests.retain(|(rights, lease), requests| {
            // A client that has died may leave requests behind, whose answers it never takes.
            let is_recent = now - requests.last_arrived < BACKLOG_REMEMBERED;
            let is_owed = is_recent && (requests.waiting > 0 || requests.failure.is_some());
            if is_owed && now - requests.reported_at >= requests.interval {
                requests.reported_at = now;
                due.entry(rights.clone()).or_default().push(*lease);
            }
            is_owed || requests.waiting > 0
        });
        (due, self.failures)
    }
}

impl Renewer {
    /// Notes a request, which has to wait for so many of the client's others.
    pub fn ask(&self, now: Instant, lease: LeaseId, ahead: usize) -> Waiting {
        let (key, mut state) = ((self.rights.clone(), lease), self.backlog.state());
        let requests =
            state.requests.entry(key.clone()).or_insert(Requests { reported_at: now, ..Requests::default() });
        requests.waiting += 1;
        requests.last_arrived = now;
        requests.interval = REPORTED_EVERY + PER_REQUEST_AHEAD * ahead as u32;
        state.reporter.take().into_iter().for_each(Waker::wake);
        Waiting { backlog: self.backlog.clone(), key, is_settled: false }
    }
}

impl Waiting {
    /// The lease has been renewed or is gone, or a later request takes this one's place.
    pub fn settle(mut self) {
        self.is_settled = true;
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let State { requests, failures, .. } = &mut *self.backlog.state();
        let has_room = requests.len() <= MOST_LEASES;
        let requests = requests.get_mut(&self.key).expect("a lease is kept while a request waits");
        requests.waiting -= 1;
        *failures += 1;
        requests.failure = (!self.is_settled && has_room).then_some(*failures);
    }
}

//! A lease must not end while a renewal of it is waiting, or just after the ring has failed one.
//!
//! Only the node that has the request knows of it, and that node may be unable to commit anything. So it *reports* the lease
//! to the replicas of the lease's row, in a message that needs no lock, no disk and no place in a window.
//!
//! A node that is heard, but hears no majority, stops reporting in the end. Otherwise its clients would keep their locks for as
//! long as they tried to renew them.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt, stream};
use torc_protocol::api::{BACKLOG_REMEMBERED, LeaseId, Upkeep};
use torc_protocol::keys::{KeyRange, Value};
use torc_protocol::time::Instant;

use crate::host::{Host, OUTAGE};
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
    /// That of the last request's client.
    pace: Arc<Pace>,
    /// The time of the first report since a majority of the lease's replicas last answered.
    unanswered_since: Option<Instant>,
}

/// What a client's successful renewals have shown. Both are zero before the first.
#[derive(Default)]
struct Pace {
    shortest_ttl_secs: AtomicU64,
    last_renewed_at: AtomicU64,
}

/// A client that renews leases.
pub struct Renewer {
    backlog: Backlog,
    rights: Value,
    pace: Arc<Pace>,
}

/// A request for a renewal. If it is dropped before it is settled, it has failed.
pub struct Waiting {
    backlog: Backlog,
    key: Option<(Value, LeaseId)>,
    is_settled: bool,
}

impl Backlog {
    /// The node cannot tell whether the client may renew a lease without reading its row, so reports carry its rights.
    pub fn renewer(&self, writable: &[KeyRange]) -> Renewer {
        Renewer { backlog: self.clone(), rights: encode(&writable), pace: Arc::default() }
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
            let is_owed = requests.waiting > 0 && (is_recent || requests.pace.is_moving(now))
                || requests.failure.is_some() && is_recent;
            if is_owed && now - requests.reported_at >= requests.pace.shorten(requests.interval) {
                requests.reported_at = now;
                due.entry(rights.clone()).or_default().push(*lease);
            }
            is_owed || requests.waiting > 0
        });
        (due, self.failures)
    }
}

impl Pace {
    fn is_moving(&self, now: Instant) -> bool {
        let at = self.last_renewed_at.load(Relaxed);
        at > 0 && now - Instant(at) < BACKLOG_REMEMBERED
    }

    /// A short lease must not end between two reports, however many requests are ahead of it.
    fn shorten(&self, interval: Duration) -> Duration {
        match self.shortest_ttl_secs.load(Relaxed) {
            0 => interval,
            seconds => interval.min(Duration::from_secs(seconds) / 3),
        }
    }
}

impl Renewer {
    pub fn note_renewal(&self, now: Instant, ttl: Duration) {
        let Pace { shortest_ttl_secs, last_renewed_at } = &*self.pace;
        last_renewed_at.store(now.0, Relaxed);
        if !(1..ttl.as_secs()).contains(&shortest_ttl_secs.load(Relaxed)) {
            shortest_ttl_secs.store(ttl.as_secs(), Relaxed);
        }
    }

    /// Notes a request, which has to wait for so many of the client's others.
    pub fn ask(&self, now: Instant, lease: LeaseId, ahead: usize) -> Waiting {
        if lease == LeaseId::NONE {
            return Waiting { backlog: self.backlog.clone(), key: None, is_settled: false };
        }
        self.note_request(now, lease, ahead)
    }

    /// The same for requests that there is no room to read. That keeps every lease which the client may renew.
    pub fn ask_for_any(&self, now: Instant, ahead: usize) -> Waiting {
        self.note_request(now, LeaseId::NONE, ahead)
    }

    fn note_request(&self, now: Instant, lease: LeaseId, ahead: usize) -> Waiting {
        let (key, mut state) = ((self.rights.clone(), lease), self.backlog.state());
        let requests =
            state.requests.entry(key.clone()).or_insert(Requests { reported_at: now, ..Requests::default() });
        requests.waiting += 1;
        requests.last_arrived = now;
        requests.interval = REPORTED_EVERY + PER_REQUEST_AHEAD * ahead as u32;
        requests.pace = self.pace.clone();
        state.reporter.take().into_iter().for_each(Waker::wake);
        Waiting { backlog: self.backlog.clone(), key: Some(key), is_settled: false }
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
        let Some(key) = &self.key else { return };
        let State { requests, failures, .. } = &mut *self.backlog.state();
        let has_room = requests.len() <= MOST_LEASES;
        let requests = requests.get_mut(key).expect("a lease is kept while a request waits");
        requests.waiting -= 1;
        *failures += 1;
        requests.failure = (!self.is_settled && has_room).then_some(*failures);
    }
}

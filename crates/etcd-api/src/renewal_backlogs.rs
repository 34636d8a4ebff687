//! Which leases a node reports as waiting for their renewals, in front of a make-believe ring on a paused clock.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::stream::{self, BoxStream, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use torc_leases::Backlog;
use torc_protocol::api::{Answer, Effect, Entry, Operation, Outcome, Page, Refusal, Transaction, Upkeep};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError};
use torc_protocol::time::Timestamp;

use crate::backend::{Backend, Executed, Identity, Overview};
use crate::error::Reply;
use crate::host::report_backlog;
use crate::keep_alive::keep_alive;
use crate::memory::Budget;
use crate::pb::{LeaseKeepAliveRequest, LeaseKeepAliveResponse};
use crate::rights::Rights;
use crate::streaming::Streaming;

const SECOND: Duration = Duration::from_secs(1);
const ANY_LEASE: i64 = 0;

#[derive(Clone)]
struct Ring {
    /// Either every lease exists, or none.
    has_leases: bool,
    call_takes: Duration,
    refusal: Option<Refusal>,
    /// Reports fail until then.
    is_back_at: Instant,
    rights: Arc<Rights>,
    backlog: Backlog,
    /// When each lease was reported.
    reports: Arc<Mutex<BTreeMap<i64, Vec<Instant>>>>,
}

impl Backend for Ring {
    async fn upkeep(&self, upkeep: Upkeep, _: Duration) -> Result<Answer, Refusal> {
        let Upkeep::ReportBacklog { leases, .. } = upkeep else {
            return Ok(Answer::empty_at(Timestamp::ZERO));
        };
        if Instant::now() < self.is_back_at {
            return Err(Refusal::Unavailable);
        }
        let mut reports = self.reports.lock().unwrap();
        leases.iter().for_each(|lease| reports.entry(lease.0).or_default().push(Instant::now()));
        Ok(Answer {
            timestamp: Timestamp(1000),
            outcome: Outcome { conditions_held: true, effects: Vec::new() },
        })
    }

    fn backlog(&self) -> Backlog {
        self.backlog.clone()
    }

    async fn execute(&self, transaction: Transaction, _: Duration) -> Executed {
        sleep(self.call_takes).await;
        if let Some(refusal) = self.refusal {
            return Executed::untraced(Err(refusal));
        }
        let (timestamp, mut effects) = (Timestamp(1000), Vec::new());
        for operation in &transaction.then {
            if let Operation::Read(read) = operation {
                // A TTL and no owner, as a lease's row has them.
                let (key, value) = (read.range.start.clone(), vec![8, 0].into());
                let (created, modified, lease) = (timestamp, timestamp, Default::default());
                let entries = Vec::from_iter(self.has_leases.then_some(Entry {
                    key,
                    value,
                    created,
                    modified,
                    generation: 1,
                    lease,
                }));
                effects.push(Effect::Read(Page { entries, ..Page::default() }));
            }
        }
        Executed::untraced(Ok(Answer { timestamp, outcome: Outcome { conditions_held: true, effects } }))
    }

    async fn follow(&self, _: Follow, _: Duration) -> Result<Arc<ChangeBatch>, FollowError> {
        unreachable!("no test watches")
    }

    async fn compact(&self, _: Timestamp, _: Duration) -> Executed {
        unreachable!("no test compacts")
    }

    async fn compaction_above(&self, _: Timestamp) -> Option<Timestamp> {
        None
    }

    fn rights(&self) -> &Rights {
        &self.rights
    }

    fn identity(&self) -> Identity {
        Identity { ring: 1, node: 1, term: 1 }
    }

    async fn overview(&self) -> Overview {
        Overview::default()
    }
}

impl Ring {
    fn new(call_takes: Duration, refusal: Option<Refusal>, outage: Duration) -> Self {
        let (backlog, reports) = Default::default();
        let (is_back_at, rights) = (Instant::now() + outage, Rights::everything().into());
        let ring = Self { has_leases: true, call_takes, refusal, is_back_at, rights, backlog, reports };
        tokio::spawn(report_backlog(ring.clone()));
        ring
    }

    /// Renews the leases from 1 on.
    fn renew(&self, leases: i64) -> BoxStream<'static, Reply<LeaseKeepAliveResponse>> {
        self.renew_all(1..=leases)
    }

    fn renew_all(
        &self,
        ids: impl Iterator<Item = i64> + Send + 'static,
    ) -> BoxStream<'static, Reply<LeaseKeepAliveResponse>> {
        let (backend, account) = (self.clone(), Budget::default().open_account());
        let requests = stream::iter(ids).map(|id| Ok(LeaseKeepAliveRequest { id })).boxed();
        keep_alive(Streaming { backend, account, requires_leader: false, requests }).boxed()
    }

    fn reports_of(&self, lease: i64) -> Vec<Instant> {
        self.reports.lock().unwrap().get(&lease).cloned().unwrap_or_default()
    }

    /// The longest time since `began` in which a lease was not reported.
    fn longest_silence(&self, lease: i64, began: Instant) -> Duration {
        let times = [vec![began], self.reports_of(lease), vec![Instant::now()]].concat();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn each_lease_of_a_long_queue_is_reported_until_it_is_renewed() {
    let (ring, began) = (Ring::new(SECOND * 3 / 16, None, Duration::ZERO), Instant::now());
    let mut answers = ring.renew(20_000);
    while let Some(answer) = answers.next().await {
        assert!(ring.longest_silence(answer.unwrap().id, began) < SECOND);
    }
    assert!(began.elapsed() > 3 * SECOND, "there was no backlog");
    ring.reports.lock().unwrap().clear();
    sleep(5 * SECOND).await;
    assert!(ring.reports.lock().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_prompt_renewal_is_not_reported() {
    let ring = Ring::new(SECOND / 20, None, Duration::ZERO);
    ring.renew(1).next().await.unwrap().unwrap();
    sleep(5 * SECOND).await;
    assert_eq!(ring.reports_of(1), []);
}

#[tokio::test(start_paused = true)]
async fn a_renewal_that_is_shed_is_reported_well_within_the_shortest_ttl() {
    let (ring, began) =
        (Ring::new(Duration::ZERO, Some(Refusal::Overloaded), Duration::ZERO), Instant::now());
    ring.renew(1).next().await.unwrap().unwrap_err();
    assert!(began.elapsed() > 3 * SECOND && ring.longest_silence(1, began) < SECOND / 3);
}

#[tokio::test(start_paused = true)]
async fn a_renewal_that_fails_or_is_given_up_is_reported_once_the_ring_is_back() {
    for (call_takes, refusal) in
        [(0, Refusal::Unavailable), (0, Refusal::NoRoom), (5, Refusal::OutcomeUnknown)]
    {
        let ring = Ring::new(call_takes * SECOND, Some(refusal), 10 * SECOND);
        assert!(!matches!(timeout(SECOND, ring.renew(1).next()).await, Ok(Some(Ok(_)))));
        sleep(20 * SECOND).await;
        assert!(matches!(ring.reports_of(1)[..], [at] if at < ring.is_back_at + SECOND / 3));
    }
}

#[tokio::test(start_paused = true)]
async fn a_renewal_that_waits_unread_beyond_a_full_queue_is_reported() {
    let (ring, began) = (Ring::new(SECOND / 8, None, Duration::ZERO), Instant::now());
    let mut answers = ring.renew(200_000);
    timeout(4 * SECOND, answers.by_ref().count()).await.unwrap_err();
    assert!(ring.longest_silence(130_000, began) < 3 * SECOND, "a third of its time has passed");
    assert_eq!(ring.reports_of(200_000), [], "the queue is not full");
    assert!(ring.longest_silence(ANY_LEASE, began) < SECOND, "an unread renewal is not reported");
    timeout(15 * SECOND, answers.by_ref().count()).await.unwrap_err();
    let last = *ring.reports_of(ANY_LEASE).last().unwrap();
    assert!(ring.reports_of(200_000)[0] < last + 3 * SECOND);
    assert!(last.elapsed() > 2 * SECOND, "other leases are kept although all requests have been read");
}

#[tokio::test(start_paused = true)]
async fn a_renewal_behind_many_repeats_is_reported_and_keeps_no_other_lease() {
    let ring = Ring::new(SECOND / 8, None, Duration::ZERO);
    let ids = (0..15).flat_map(|_| 1..=20_000).chain([20_001]);
    timeout(2 * SECOND, ring.renew_all(ids).count()).await.unwrap_err();
    assert_ne!(ring.reports_of(20_001), []);
    assert_eq!(ring.reports_of(ANY_LEASE), []);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_ids_that_do_not_exist_keeps_no_lease() {
    let ring = Ring { has_leases: false, ..Ring::new(SECOND / 8, None, Duration::ZERO) };
    timeout(6 * SECOND, ring.renew_all(ANY_LEASE..200_000).count()).await.unwrap_err();
    sleep(5 * SECOND).await;
    assert_eq!(ring.reports_of(ANY_LEASE), []);
}

#[tokio::test(start_paused = true)]
async fn a_renewal_is_reported_beyond_a_minute_while_its_queue_moves() {
    let (ring, began) = (Ring::new(SECOND / 8, None, Duration::ZERO), Instant::now());
    let mut answers = ring.renew(3000);
    while began.elapsed() < 70 * SECOND {
        answers.next().await.unwrap().unwrap();
        sleep(SECOND).await;
    }
    assert!(ring.longest_silence(3000, began) < SECOND);
}

/// A limit: the requests that there is no room to read might name any lease.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "leases that nobody renews are kept")]
async fn a_full_queue_keeps_only_the_leases_that_its_client_renews() {
    let ring = Ring::new(SECOND / 8, None, Duration::ZERO);
    timeout(2 * SECOND, ring.renew(200_000).count()).await.unwrap_err();
    assert_eq!(ring.reports_of(ANY_LEASE), [], "leases that nobody renews are kept");
}

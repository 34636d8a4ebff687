//! Tests of many `Lock` calls for one name, in front of a make-believe ring. They run on a paused clock.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::task::JoinHandle;
use tokio::time::sleep;
use tonic::Code;
use torc_protocol::api::{Answer, Effect, LeaseId, Operation, Outcome, Refusal, Transaction};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError};
use torc_protocol::time::Timestamp;

use crate::backend::{Backend, Executed, Identity, Overview};
use crate::error::Reply;
use crate::pb::compare::{CompareTarget, TargetUnion};
use crate::pb::request_op::Request;
use crate::queue::{compare, only_if};
use crate::rights::Rights;
use crate::service::Service;
use crate::{lock, pb};

const COMMIT: Duration = Duration::from_millis(50);
/// Joins beyond so many at once are refused.
const WINDOW: usize = 16;

/// It answers joins and nothing else, so a call that has joined goes on waiting.
#[derive(Clone)]
struct Ring(Arc<State>);

struct State {
    rights: Rights,
    /// What becomes of a join, given its lease and the number of attempts that the ring has seen before.
    refusal: fn(i64, usize) -> Option<Refusal>,
    attempts: AtomicUsize,
    open: AtomicUsize,
    joined: AtomicUsize,
}

type Call = JoinHandle<Reply<pb::LockResponse>>;

impl Ring {
    fn new(refusal: fn(i64, usize) -> Option<Refusal>) -> Self {
        let (attempts, open, joined) = Default::default();
        Self(Arc::new(State { rights: Rights::everything(), refusal, attempts, open, joined }))
    }

    /// They have the leases from 1 on. Each test needs a name of its own.
    fn calls(&self, name: &'static str, count: i64) -> Vec<Call> {
        let call = |lease| lock::lock(self.clone(), pb::LockRequest { name: name.into(), lease });
        (1..=count).map(call).map(tokio::spawn).collect()
    }

    async fn join(&self, LeaseId(lease): LeaseId, timeout: Duration) -> Result<Answer, Refusal> {
        if let Some(refusal) = (self.0.refusal)(lease, self.0.attempts.fetch_add(1, Relaxed)) {
            sleep(if refusal == Refusal::Overloaded { COMMIT } else { timeout }).await;
            return Err(refusal);
        }
        let has_room = self.0.open.fetch_add(1, Relaxed) < WINDOW;
        sleep(COMMIT).await;
        self.0.open.fetch_sub(1, Relaxed);
        if !has_room {
            return Err(Refusal::Overloaded);
        }
        self.0.joined.fetch_add(1, Relaxed);
        Ok(Answer {
            timestamp: Timestamp(1),
            outcome: Outcome { conditions_held: true, effects: Vec::new() },
        })
    }
}

impl Backend for Ring {
    async fn execute(&self, transaction: Transaction, timeout: Duration) -> Executed {
        // A library's transaction comes after its pins.
        let join =
            if let Some(Operation::Nested(own)) = transaction.then.last() { own } else { &transaction };
        let Some(&Operation::Update { lease: Some(lease), .. }) = join.then.first() else {
            return std::future::pending().await;
        };
        let mut result = self.join(lease, timeout).await;
        if let Ok(Answer { outcome, .. }) = &mut result {
            outcome.effects.push(Effect::Written);
            if !std::ptr::eq(join, &transaction) {
                outcome.effects = vec![Effect::Nested(outcome.clone())];
            }
        }
        Executed::untraced(result)
    }

    async fn follow(&self, _: Follow, _: Duration) -> Result<Arc<ChangeBatch>, FollowError> {
        unreachable!("no call learns who is ahead")
    }

    async fn compact(&self, _: Timestamp, _: Duration) -> Executed {
        unreachable!("no test compacts")
    }

    async fn compaction_above(&self, _: Timestamp) -> Option<Timestamp> {
        None
    }

    fn rights(&self) -> &Rights {
        &self.0.rights
    }

    fn identity(&self) -> Identity {
        Identity { ring: 1, node: 1, term: 1 }
    }

    async fn overview(&self) -> Overview {
        Overview::default()
    }
}

async fn assert_all_have_failed(calls: Vec<Call>, code: Code, text: &str) {
    for call in calls {
        assert!(call.is_finished(), "a call has not been told");
        let status = call.await.unwrap().unwrap_err();
        assert!(status.code() == code && status.message().contains(text), "{status}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_joins_however_long_that_takes() {
    let ring = Ring::new(|_, _| None);
    let calls = ring.calls("crowd", 500);
    sleep(501 * COMMIT).await;
    assert!(!calls.iter().any(Call::is_finished), "a call has failed where it should wait");
    assert_eq!(ring.0.joined.load(Relaxed), 500);
}

#[tokio::test(start_paused = true)]
async fn a_join_outlasts_a_brief_overload() {
    let ring = Ring::new(|_, attempts| (attempts < 3).then_some(Refusal::Overloaded));
    let _calls = ring.calls("brief overload", 1);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(ring.0.joined.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn a_lasting_overload_is_reported_to_a_whole_crowd() {
    let calls = Ring::new(|_, _| Some(Refusal::Overloaded)).calls("lasting overload", 500);
    sleep(Duration::from_secs(16)).await;
    assert_all_have_failed(calls, Code::ResourceExhausted, "too many requests").await;
}

#[tokio::test(start_paused = true)]
async fn an_outage_is_reported_to_a_whole_crowd_in_ten_seconds() {
    let calls = Ring::new(|_, _| Some(Refusal::Unavailable)).calls("outage", 500);
    sleep(Duration::from_secs(10) + COMMIT).await;
    assert_all_have_failed(calls, Code::Unavailable, "nothing was changed").await;
}

#[tokio::test(start_paused = true)]
async fn a_join_with_an_unknown_outcome_is_not_repeated() {
    let calls = Ring::new(|_, attempts| (attempts == 0).then_some(Refusal::OutcomeUnknown)).calls("doubt", 1);
    sleep(Duration::from_secs(10) + COMMIT).await;
    assert_all_have_failed(calls, Code::Unavailable, "request timed out").await;
}

#[tokio::test(start_paused = true)]
async fn a_call_passes_those_whose_leases_are_out_of_reach() {
    let ring = Ring::new(|lease, _| (lease < 100).then_some(Refusal::Unavailable));
    let _calls = ring.calls("passing", 100);
    sleep(Duration::from_secs(2) + 2 * COMMIT).await;
    assert_eq!(ring.0.joined.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_cancelled_before_its_turn_does_not_join() {
    let ring = Ring::new(|_, _| None);
    let calls = ring.calls("cancelled", 10);
    sleep(COMMIT / 2).await;
    calls[1..].iter().for_each(Call::abort);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(ring.0.attempts.load(Relaxed), 1);
}

/// One client, whose lease is out of reach, keeps the line still, so the others go ahead together each time.
#[tokio::test(start_paused = true)]
async fn a_crowd_joins_although_its_line_stands_still() {
    let ring = Ring::new(|lease, _| (lease == 1).then_some(Refusal::Unavailable));
    let calls = ring.calls("standstill", 500);
    for _ in 0..30 {
        sleep(Duration::from_secs(1)).await;
        ring.calls("standstill", 1);
    }
    sleep(Duration::from_secs(120)).await;
    assert_eq!(ring.0.joined.load(Relaxed), 499, "a crowd is refused after a standstill");
    for call in calls.into_iter().skip(1).filter(Call::is_finished) {
        let status = call.await.unwrap().unwrap_err();
        assert_ne!(status.code(), Code::ResourceExhausted, "a crowd is refused after a standstill");
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_joins_by_the_transactions_of_its_library() {
    for (folder, suffix) in [("mutex", ""), ("shared/write", ".")] {
        let ring = Ring::new(|_, _| None);
        let join = async |lease: i64| {
            let key = bytes::Bytes::from(format!("{folder}/{lease:x}{suffix}"));
            let is_absent = compare(&key, CompareTarget::Create, TargetUnion::CreateRevision(0));
            let recipe =
                only_if(is_absent, Request::RequestPut(pb::PutRequest { key, lease, ..Default::default() }));
            Service(&ring).transact(recipe, &Default::default(), &mut Default::default()).await
        };
        futures_util::future::try_join_all((1..=80).map(join)).await.expect("a join is refused");
    }
}

//! Tests of calls in front of a make-believe ring, parts of which cannot be reached. They run on a paused clock.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, StatusCode};
use futures_util::stream::{self, BoxStream, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tonic::codegen::Service as _;
use torc_protocol::api::{Answer, Effect, Entry, LeaseId, Operation, Outcome, Page, Refusal, Transaction};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError, FollowFrom, KeyChange};
use torc_protocol::keys::{KeyRange, prefix_range};
use torc_protocol::time::Timestamp;

use crate::backend::{Backend, Executed, Identity, Overview};
use crate::error::Reply;
use crate::keep_alive::{RENEWED_AT_ONCE, keep_alive};
use crate::memory::Budget;
use crate::pb::watch_request::RequestUnion;
use crate::rights::Rights;
use crate::service::Service;
use crate::streaming::Streaming;
use crate::{grpc, json, lock, pb, watch};

const STUCK_KEY: &str = "stuck";
/// It is stuck too, and not even a watch from now can begin there.
const LOST_KEY: &str = "stuck from the start";
const STUCK_LEASE: i64 = 13;
const COMPACTED_AT: Timestamp = Timestamp(500);
const STEP: Duration = Duration::from_millis(100);

/// Every key changes ten times a second, no lease exists, and the writes of clients time out.
#[derive(Clone)]
struct Ring(Arc<State>);

struct State {
    began: Instant,
    rights: Rights,
    /// Until then, whatever needs the stuck key or the stuck lease times out.
    is_healed: AtomicBool,
    /// A read of the stuck key brings the news.
    knows_of_compaction: AtomicBool,
    was_written: AtomicBool,
    stuck_reads: AtomicUsize,
    /// It then sheds everything.
    is_overloaded: AtomicBool,
}

impl Ring {
    fn new(rights: Rights) -> Self {
        let (is_healed, knows_of_compaction, was_written, stuck_reads, is_overloaded) = Default::default();
        Self(Arc::new(State {
            began: Instant::now(),
            rights,
            is_healed,
            knows_of_compaction,
            was_written,
            stuck_reads,
            is_overloaded,
        }))
    }

    fn now(&self) -> Timestamp {
        Timestamp(1000) + self.0.began.elapsed()
    }

    fn is_stuck(&self, range: &KeyRange) -> bool {
        let needs_stuck =
            range.start.starts_with(STUCK_KEY.as_bytes()) || range.start == LeaseId(STUCK_LEASE).key();
        needs_stuck && !self.0.is_healed.load(Relaxed)
    }

    fn call<In>(&self, requests: BoxStream<'static, Reply<In>>) -> Streaming<Self, In> {
        Streaming {
            backend: self.clone(),
            account: Budget::default().open_account(),
            requires_leader: false,
            requests,
        }
    }
}

impl Backend for Ring {
    async fn execute(&self, transaction: Transaction, timeout: Duration) -> Executed {
        if self.0.is_overloaded.load(Relaxed) {
            return Executed::untraced(Err(Refusal::Overloaded));
        }
        self.0.was_written.fetch_or(transaction.may_write(), Relaxed);
        if transaction.may_write() {
            sleep(timeout).await;
            return Executed::untraced(Err(Refusal::Unavailable));
        }
        let (timestamp, mut effects) = (self.now(), Vec::new());
        for operation in &transaction.then {
            let Operation::Read(read) = operation else { continue };
            if self.is_stuck(&read.range) {
                self.0.stuck_reads.fetch_add(1, Relaxed);
                sleep(timeout).await;
                return Executed::untraced(Err(Refusal::Unavailable));
            }
            self.0.knows_of_compaction.fetch_or(read.range.start[..] == *STUCK_KEY.as_bytes(), Relaxed);
            effects.push(Effect::Read(Page::default()));
        }
        Executed::untraced(Ok(Answer { timestamp, outcome: Outcome { conditions_held: true, effects } }))
    }

    async fn follow(&self, follow: Follow, timeout: Duration) -> Result<Arc<ChangeBatch>, FollowError> {
        let range = follow.topic.range;
        if range.start[..] == *LOST_KEY.as_bytes() && self.is_stuck(&range) {
            sleep(timeout).await;
            return Err(FollowError::Unavailable);
        }
        let (FollowFrom::After(after) | FollowFrom::PromptlyAfter(after)) = follow.position else {
            sleep(STEP).await;
            return Ok(Arc::new(ChangeBatch::new(self.now(), self.now(), Vec::new())));
        };
        if self.is_stuck(&range) {
            sleep(timeout).await;
            return Err(FollowError::Unavailable);
        }
        sleep(STEP).await;
        let (at, value, lease) = (self.now(), Default::default(), Default::default());
        let entry = Entry { key: range.start, value, created: at, modified: at, generation: 0, lease };
        Ok(Arc::new(ChangeBatch::new(after, at, vec![KeyChange { entry, previous: None, end: None }])))
    }

    async fn compact(&self, _: Timestamp, _: Duration) -> Executed {
        unreachable!("no test compacts")
    }

    async fn compaction_above(&self, at: Timestamp) -> Option<Timestamp> {
        (at < COMPACTED_AT && self.0.knows_of_compaction.load(Relaxed)).then_some(COMPACTED_AT)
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

struct WatchCall {
    requests: mpsc::UnboundedSender<RequestUnion>,
    responses: BoxStream<'static, Reply<pb::WatchResponse>>,
}

impl WatchCall {
    fn open(ring: &Ring) -> Self {
        let (requests, mut sent) = mpsc::unbounded_channel();
        let sent = stream::poll_fn(move |context| sent.poll_recv(context));
        let sent = sent.map(|request| Ok(pb::WatchRequest { request_union: Some(request) }));
        Self { requests, responses: watch::watch(ring.call(sent.boxed())).boxed() }
    }

    fn create(&self, key: &'static str, start_revision: i64) {
        let create = pb::WatchCreateRequest { key: key.into(), start_revision, ..Default::default() };
        self.requests.send(RequestUnion::CreateRequest(create)).unwrap();
    }

    fn create_as(&self, key: &'static str, watch_id: i64) {
        let create = pb::WatchCreateRequest { key: key.into(), watch_id, ..Default::default() };
        self.requests.send(RequestUnion::CreateRequest(create)).unwrap();
    }

    fn cancel(&self, watch_id: i64) {
        self.requests.send(RequestUnion::CancelRequest(pb::WatchCancelRequest { watch_id })).unwrap();
    }

    /// The id of each response that is no event, and whether it says `created` and `canceled`.
    async fn answers_within(&mut self, seconds: u64) -> Vec<(i64, bool, bool)> {
        let answers = self.responses_within(seconds).await.into_iter().filter(|it| it.events.is_empty());
        answers.map(|it| (it.watch_id, it.created, it.canceled)).collect()
    }

    fn ask_for_progress(&self) {
        self.requests.send(RequestUnion::ProgressRequest(Default::default())).unwrap();
    }

    async fn responses_within(&mut self, seconds: u64) -> Vec<pb::WatchResponse> {
        let responses = self.responses.by_ref().take_until(sleep(Duration::from_secs(seconds)));
        responses.map(Result::unwrap).collect().await
    }
}

fn is_notice(response: &pb::WatchResponse) -> bool {
    response.watch_id == -1
}

#[tokio::test(start_paused = true)]
async fn requests_for_progress_do_not_freeze_a_watch_beside_a_stuck_one() {
    let ring = Ring::new(Rights::everything());
    let mut call = WatchCall::open(&ring);
    call.create(STUCK_KEY, 0);
    call.create("healthy", 0);
    for second in 0..60 {
        call.ask_for_progress();
        let responses = call.responses_within(1).await;
        assert!(second == 0 || !responses.iter().any(is_notice), "a notice speaks for the stuck watch");
        let has_events = responses.iter().any(|response| !response.events.is_empty());
        assert!(has_events || second <= 5, "the healthy watch stands still after {second} s");
    }

    ring.0.is_healed.store(true, Relaxed);
    call.responses_within(6).await;
    call.ask_for_progress();
    assert!(call.responses_within(1).await.iter().any(is_notice));
}

#[tokio::test(start_paused = true)]
async fn a_watch_is_cancelled_behind_one_that_cannot_be_created() {
    let ring = Ring::new(Rights::everything());
    let mut call = WatchCall::open(&ring);
    call.create_as("healthy", 1);
    assert_eq!(call.answers_within(1).await, [(1, true, false)]);
    call.create_as(LOST_KEY, 2);
    call.create_as("duplicate", 1);
    call.cancel(1);
    call.cancel(2);
    call.create_as("successor", 1);
    assert_eq!(call.answers_within(3).await, [(1, false, true)], "the cancellation waits for the outage");
    assert_eq!(call.responses_within(10).await, []);

    // The other requests end as they would have in their order.
    ring.0.is_healed.store(true, Relaxed);
    let answers = [(2, true, false), (-1, true, true), (2, false, true), (1, true, false)];
    assert_eq!(call.answers_within(30).await, answers);
}

/// Some clients ask for progress several times a second.
#[tokio::test(start_paused = true)]
async fn a_watch_is_cancelled_behind_many_requests_that_only_wait_for_their_turn() {
    let mut call = WatchCall::open(&Ring::new(Rights::everything()));
    call.create_as("healthy", 1);
    assert_eq!(call.answers_within(1).await, [(1, true, false)]);
    call.create_as(LOST_KEY, 2);
    (0..1000).for_each(|_| call.ask_for_progress());
    call.cancel(1);
    assert_eq!(call.answers_within(3).await, [(1, false, true)], "the cancellation waits for the outage");
}

/// An open bug: a stream reads no further while 64 of its requests wait for the ring.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the cancellation waits behind 64 creations")]
async fn a_watch_is_cancelled_behind_many_that_cannot_be_created() {
    for stuck in [63, 64] {
        let mut call = WatchCall::open(&Ring::new(Rights::everything()));
        call.create_as("healthy", 1);
        assert_eq!(call.answers_within(1).await, [(1, true, false)]);
        (0..stuck).for_each(|_| call.create(LOST_KEY, 0));
        call.cancel(1);
        let answers = call.answers_within(60).await;
        assert!(answers.contains(&(1, false, true)), "the cancellation waits behind {stuck} creations");
    }
}

/// The answers must keep their order, and the first needs a revision that only the lost range can give.
#[tokio::test(start_paused = true)]
async fn a_watch_is_created_behind_one_that_cannot_be() {
    let mut call = WatchCall::open(&Ring::new(Rights::everything()));
    call.create(LOST_KEY, 0);
    call.create(LOST_KEY, 0);
    assert_eq!(call.answers_within(60).await, [], "a watch is refused although it is in nobody's way");
    call.create("healthy", 0);
    let answers = [(-1, true, true), (-1, true, true), (0, true, false)];
    assert_eq!(call.answers_within(29).await, answers, "a healthy watch waits behind a stuck one");
    assert!(call.responses_within(1).await.iter().any(|response| !response.events.is_empty()));
}

/// A limit: Go's client sends its next request only after the answer, so the node cannot tell that one waits.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the next watch is never asked for")]
async fn a_client_that_creates_watches_in_turn_gets_past_one_that_cannot_be() {
    let mut call = WatchCall::open(&Ring::new(Rights::everything()));
    call.create(LOST_KEY, 0);
    assert_ne!(call.answers_within(60).await, [], "the next watch is never asked for");
}

#[tokio::test(start_paused = true)]
async fn a_notice_of_progress_is_not_below_the_start_of_a_watch_from_now() {
    let mut call = WatchCall::open(&Ring::new(Rights::everything()));
    call.create("healthy", 0);
    call.ask_for_progress();
    let responses = call.responses_within(1).await;
    assert!(responses.iter().any(is_notice));
    assert!(responses.is_sorted_by_key(|response| response.header.unwrap().revision), "a header goes back");
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_is_created_in_an_outage_heeds_a_compaction() {
    let ring = Ring::new(Rights::everything());
    let mut call = WatchCall::open(&ring);
    let compacted_at = COMPACTED_AT.0.cast_signed();
    call.create(STUCK_KEY, compacted_at - 1);
    call.create(STUCK_KEY, compacted_at);
    let created = call.responses_within(2).await;
    assert!(created.len() == 2 && created.iter().all(|response| response.created));

    ring.0.is_healed.store(true, Relaxed);
    let (below, at): (Vec<_>, Vec<_>) =
        call.responses_within(10).await.into_iter().partition(|response| response.watch_id == 0);
    assert!(below[0].canceled, "a watch below the compaction is served");
    assert_eq!((below.len(), below[0].compact_revision), (1, compacted_at));
    assert!(!at.is_empty() && at.iter().all(|response| !response.events.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn a_stuck_renewal_does_not_withhold_the_answers_of_others() {
    let ring = Ring::new(Rights::everything());
    // More are stuck than are begun at once.
    let ids = [STUCK_LEASE; RENEWED_AT_ONCE + 44].into_iter().chain([1, 2, 3]);
    let requests = stream::iter(ids).map(|id| Ok(pb::LeaseKeepAliveRequest { id })).chain(stream::pending());
    let mut responses = keep_alive(ring.call(requests.boxed())).boxed();
    for id in [1, 2, 3] {
        let response = timeout(Duration::from_secs(2), responses.next()).await;
        assert_eq!(response.expect("a healthy lease gets no answer").unwrap().unwrap().id, id);
    }
    assert_eq!(responses.next().await.unwrap().unwrap_err().code(), tonic::Code::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_renewals_of_one_lease_does_not_pile_up_in_the_ring() {
    let ring = Ring::new(Rights::everything());
    let requests =
        stream::iter([STUCK_LEASE; 4 * RENEWED_AT_ONCE]).map(|id| Ok(pb::LeaseKeepAliveRequest { id }));
    let mut responses = keep_alive(ring.call(requests.boxed())).boxed();
    timeout(Duration::from_secs(3), responses.next()).await.unwrap_err();
    assert_eq!(ring.0.stuck_reads.load(Relaxed), 1, "renewals of one lease contend with each other");
}

#[tokio::test(start_paused = true)]
async fn renewals_that_fall_behind_have_grants_refused() {
    let ring = Ring::new(Rights::everything());
    // The grant itself is never shed. It times out like every write here, unless it is refused first.
    let calm = Ring::new(Rights::everything());
    let grant = async || Service(&calm).grant(Default::default(), STEP).await.unwrap_err().code();
    ring.0.is_overloaded.store(true, Relaxed);
    let requests =
        stream::iter(1..=10).map(|id| Ok(pb::LeaseKeepAliveRequest { id })).chain(stream::pending());
    let mut responses = keep_alive(ring.call(requests.boxed())).boxed();

    timeout(7 * STEP, responses.next()).await.unwrap_err();
    assert_eq!(grant().await, tonic::Code::ResourceExhausted);
    timeout(30 * STEP, responses.next()).await.unwrap_err();
    assert_eq!(grant().await, tonic::Code::ResourceExhausted);

    ring.0.is_overloaded.store(false, Relaxed);
    assert_eq!(responses.take(10).filter(|response| std::future::ready(response.is_ok())).count().await, 10);
    sleep(30 * STEP).await;
    assert_eq!(grant().await, tonic::Code::Unavailable);
}

async fn post(ring: &Ring, path: &str, body: String) -> StatusCode {
    let request = Request::post(path).body(Body::from(body)).unwrap();
    let route = async |request: Request<Body>| json::routes(ring.clone()).call(request).await.unwrap();
    json::serve(&Budget::default().open_account(), request, route).await.status()
}

#[tokio::test(start_paused = true)]
async fn a_renewal_that_fails_has_the_http_status_of_its_error() {
    let ring = Ring::new(Rights::everything());
    let renew = |id| post(&ring, "/v3/lease/keepalive", format!(r#"{{"ID": {id}}}"#));
    assert_eq!(renew(1).await, StatusCode::OK);
    assert_eq!(renew(STUCK_LEASE).await, StatusCode::SERVICE_UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn a_lock_that_is_refused_grants_no_lease() {
    let own = vec![prefix_range(b"a/")];
    let ring = Ring::new(Rights::new(own.clone(), own));
    let too_long = [&b"a/"[..], &[b'x'; 5000]].concat();
    for name in ["b".into(), too_long.into()] {
        lock::lock(ring.clone(), pb::LockRequest { name, lease: 0 }).await.unwrap_err();
        assert!(!ring.0.was_written.load(Relaxed), "a lease is left behind");
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_that_waits_is_not_taken_for_a_stalled_one() {
    // All three requests begin with a name.
    let request = grpc::message::encode(&pb::LockRequest { name: STUCK_KEY.into(), lease: 1 });
    for method in ["v3lockpb.Lock/Lock", "v3electionpb.Election/Campaign", "v3electionpb.Election/Observe"] {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (client, server) = tokio::join!(h2::client::handshake(near), h2::server::handshake(far));
        let ((mut calls, connection), mut server) = (client.unwrap(), server.unwrap());
        tokio::spawn(connection);
        let head = Request::post(format!("http://node/{method}")).body(()).unwrap();
        let (_answer, mut body) = calls.send_request(head, false).unwrap();
        body.send_data(request.clone(), true).unwrap();

        let (call, respond) = server.accept().await.unwrap().unwrap();
        let (ring, account) = (Ring::new(Rights::everything()), Budget::default().open_account());
        tokio::select! {
            _ = server.accept() => panic!("the connection of {method} has ended"),
            _ = grpc::serve(&ring, &account, call, respond) => panic!("{method} has ended"),
            () = account.stalls_for(Duration::from_secs(1)) => panic!("{method} counts as stalled"),
            () = sleep(Duration::from_secs(5)) => {}
        }
    }
}

//! What a client's streams make the node keep is charged to the budget, and watchers wait for room.

use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use h2::client::{ResponseFuture, SendRequest};
use h2::{Reason, SendStream};
use torc_etcd_api::grpc::{MEDIA_TYPE, message};
use torc_etcd_api::pb::watch_request::RequestUnion;
use torc_etcd_api::{Budget, Executed, Identity, Overview, Rights, json, pb};
use torc_protocol::api::{Answer, Effect, Entry, Outcome, Page, Transaction};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError, FollowFrom, KeyChange};
use torc_protocol::time::Timestamp;

use super::*;
use crate::gate::Slots;

const BUDGET_BYTES: usize = 4 << 20;
const VALUE_BYTES: usize = 200_000;
const WRITTEN: Timestamp = Timestamp(5);

/// A ring in which every range has one large value. A read of the key `stuck` never ends.
#[derive(Clone)]
struct OneValue;

fn entry() -> Entry {
    let value = vec![7; VALUE_BYTES].into();
    Entry {
        key: "k/1".into(),
        value,
        created: WRITTEN,
        modified: WRITTEN,
        generation: 1,
        lease: Default::default(),
    }
}

impl Backend for OneValue {
    async fn execute(&self, transaction: Transaction, _: Duration) -> Executed {
        if format!("{transaction:?}").contains("stuck") {
            std::future::pending::<()>().await;
        }
        let page = Page { entries: vec![entry()], more: false, count: 1 };
        let outcome = Outcome { conditions_held: true, effects: vec![Effect::Read(page)] };
        Executed::untraced(Ok(Answer { timestamp: WRITTEN, outcome }))
    }

    async fn follow(&self, follow: Follow, _: Duration) -> Result<Arc<ChangeBatch>, FollowError> {
        match follow.position {
            FollowFrom::After(after) if after < WRITTEN => {
                let changes = vec![KeyChange { entry: entry(), previous: None, end: None }];
                Ok(Arc::new(ChangeBatch::new(after, WRITTEN, changes)))
            }
            _ => std::future::pending().await,
        }
    }

    async fn compaction_above(&self, _: Timestamp) -> Option<Timestamp> {
        None
    }

    async fn compact(&self, _: Timestamp, _: Duration) -> Executed {
        std::future::pending().await
    }

    fn rights(&self) -> &Rights {
        static EVERYTHING: LazyLock<Rights> = LazyLock::new(Rights::everything);
        &EVERYTHING
    }

    fn identity(&self) -> Identity {
        Identity { ring: 1, node: 1, term: 1 }
    }

    async fn overview(&self) -> Overview {
        Overview::default()
    }
}

async fn connect(budget: &Budget, window: u32) -> SendRequest<Bytes> {
    let (near, far) = tokio::io::duplex(64 << 10);
    let slot = Slots::new(1).take(Ipv4Addr::LOCALHOST.into()).into();
    let client = Client {
        node: OneValue,
        routes: json::routes(OneValue),
        slot,
        account: budget.open_account(),
        checks_host: false,
    };
    tokio::spawn(async move { serve(far, &client, std::future::pending()).await });
    let mut settings = h2::client::Builder::new();
    settings.initial_window_size(window).initial_connection_window_size(1 << 30);
    let (sender, connection) = settings.handshake(near).await.unwrap();
    tokio::spawn(connection);
    sender
}

fn call(
    sender: &mut SendRequest<Bytes>,
    path: &str,
    body: Bytes,
    is_whole: bool,
) -> (ResponseFuture, SendStream<Bytes>) {
    let request = Request::post(format!("http://node{path}")).header("content-type", MEDIA_TYPE);
    let (response, mut stream) = sender.send_request(request.body(()).unwrap(), false).unwrap();
    stream.send_data(body, is_whole).unwrap();
    (response, stream)
}

fn watch(sender: &mut SendRequest<Bytes>, start_revision: i64) -> (ResponseFuture, SendStream<Bytes>) {
    let create = pb::WatchCreateRequest { key: "k/1".into(), start_revision, ..Default::default() };
    let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
    call(sender, "/etcdserverpb.Watch/Watch", message::encode(&request), false)
}

/// The clock is paused, so it moves on only when nothing else can run.
async fn settle() {
    tokio::time::sleep(Duration::from_secs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn requests_that_a_stream_is_not_ready_for_are_charged() {
    let budget = Budget::of(BUDGET_BYTES);
    let mut sender = connect(&budget, 0).await;
    let (_response, mut stream) = watch(&mut sender, 9);
    settle().await;
    for _ in 0..1000 {
        stream.send_data(vec![0; 300].into(), false).unwrap();
    }
    settle().await;
    assert!(budget.held() >= 300_000, "only {} bytes are charged", budget.held());
}

#[tokio::test(start_paused = true)]
async fn the_body_of_a_call_that_waits_for_cancelled_ones_is_charged() {
    let budget = Budget::default();
    let mut sender = connect(&budget, 1000).await;
    let stuck = message::encode(&pb::RangeRequest { key: "stuck".into(), ..Default::default() });
    let read = |sender: &mut _, body, is_whole| call(sender, "/etcdserverpb.KV/Range", body, is_whole);
    let calls: Vec<_> = (0..STREAMS_PER_CONNECTION).map(|_| read(&mut sender, stuck.clone(), true)).collect();
    settle().await;
    calls.into_iter().for_each(|(_, mut stream)| stream.send_reset(Reason::CANCEL));
    settle().await;
    let before = budget.held();
    let (_response, mut waiting) = read(&mut sender, vec![0; 300_000].into(), false);
    settle().await;
    assert_eq!(budget.held(), before + 300_000);
    waiting.send_reset(Reason::CANCEL);
    settle().await;
    assert_eq!(budget.held(), before);
}

#[tokio::test(start_paused = true)]
async fn watchers_wait_for_room_and_all_get_a_large_change() {
    let budget = Budget::of(BUDGET_BYTES);
    let mut sender = connect(&budget, 1000).await;
    let watches: Vec<_> = (0..100).map(|_| watch(&mut sender, 1)).collect();
    settle().await;
    assert!(budget.held() < BUDGET_BYTES / 2, "{} bytes are held", budget.held());
    let read_change = async |(response, _requests): (ResponseFuture, _)| {
        let mut body = response.await.unwrap().into_body();
        let mut received = 0;
        while received < VALUE_BYTES {
            let chunk = body.data().await.expect("the watch has ended without its change").unwrap();
            body.flow_control().release_capacity(chunk.len()).unwrap();
            received += chunk.len();
        }
    };
    futures_util::future::join_all(watches.into_iter().map(read_change)).await;
}

#[tokio::test(start_paused = true)]
async fn the_candidates_that_observers_keep_are_charged() {
    let budget = Budget::of(BUDGET_BYTES);
    let mut sender = connect(&budget, 1 << 20).await;
    let request = message::encode(&pb::LeaderRequest { name: "k".into() });
    let _observer = call(&mut sender, "/v3electionpb.Election/Observe", request, true);
    settle().await;
    assert!(budget.held() >= VALUE_BYTES, "only {} bytes are charged", budget.held());
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_only_read_and_has_no_room_for_its_answer_is_plainly_refused() {
    let budget = Budget::of(VALUE_BYTES / 2);
    let mut sender = connect(&budget, 1 << 20).await;
    let range = pb::RangeRequest { key: "k".into(), ..Default::default() };
    let success = vec![pb::RequestOp { request: Some(pb::request_op::Request::RequestRange(range)) }];
    let request = message::encode(&pb::TxnRequest { success, ..Default::default() });
    let response = call(&mut sender, "/etcdserverpb.KV/Txn", request, true).0.await.unwrap();
    assert_eq!(response.headers()["grpc-status"], "8");
}

#[tokio::test(start_paused = true)]
async fn a_renewal_is_taken_although_its_connection_holds_too_many_unread_answers() {
    let budget = Budget::of(BUDGET_BYTES);
    let mut sender = connect(&budget, 1000).await;
    let read = message::encode(&pb::RangeRequest { key: "k/1".into(), ..Default::default() });
    let mut reads = Vec::new();
    for _ in 0..BUDGET_BYTES / VALUE_BYTES {
        reads.push(call(&mut sender, "/etcdserverpb.KV/Range", read.clone(), true));
        settle().await;
    }
    assert!(budget.held() >= BUDGET_BYTES / 2, "the connection is not full");
    // The id is a part of the lease's row, which this ring never reads. So a renewal that is taken gets no answer.
    let renewal = message::encode(&pb::LeaseKeepAliveRequest { id: i64::from_be_bytes(*b"is stuck") });
    let (response, _requests) = call(&mut sender, "/etcdserverpb.Lease/LeaseKeepAlive", renewal, false);
    let mut answers = response.await.unwrap().into_body();
    tokio::time::timeout(Duration::from_secs(1), answers.data()).await.expect_err("the renewal is refused");
}

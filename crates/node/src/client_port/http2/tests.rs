//! What HTTP/2 clients may do, against a backend that answers when it is told to.

use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::http::HeaderMap;
use h2::client::{ResponseFuture, SendRequest};
use h2::{Ping, PingPong, Reason, SendStream};
use tokio::sync::{oneshot, watch};
use torc_etcd_api::grpc::{MEDIA_TYPE, message};
use torc_etcd_api::{Budget, Executed, Identity, Overview, Rights, json, pb};
use torc_protocol::api::{Answer, Effect, Entry, MAX_REQUEST_BYTES, Outcome, Page, Transaction};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError};
use torc_protocol::time::Timestamp;

use super::*;
use crate::gate::Slots;

const VALUE_BYTES: usize = 100_000;

/// Answers every call with one value, while it is open.
#[derive(Clone)]
struct Gate {
    open: watch::Sender<bool>,
    calls: watch::Sender<usize>,
}

impl Backend for Gate {
    async fn execute(&self, _: Transaction, _: Duration) -> Executed {
        static VALUE: [u8; VALUE_BYTES] = [7; VALUE_BYTES];
        self.calls.send_modify(|calls| *calls += 1);
        self.open.subscribe().wait_for(|&open| open).await.unwrap();
        let (timestamp, value) = (Timestamp(1), Bytes::from_static(&VALUE));
        let entry = Entry {
            key: "k".into(),
            value,
            created: timestamp,
            modified: timestamp,
            generation: 1,
            lease: Default::default(),
        };
        let page = Page { entries: vec![entry], more: false, count: 1 };
        let outcome = Outcome { conditions_held: true, effects: vec![Effect::Read(page)] };
        Executed::untraced(Ok(Answer { timestamp, outcome }))
    }

    async fn follow(&self, _: Follow, _: Duration) -> Result<Arc<ChangeBatch>, FollowError> {
        std::future::pending().await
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

struct Caller {
    gate: Gate,
    sender: SendRequest<Bytes>,
    pings: PingPong,
    /// Dropped when the node is about to go.
    stays: oneshot::Sender<()>,
}

impl Caller {
    /// Its window and its socket are both far smaller than an answer.
    async fn connect(open: bool) -> Self {
        let gate = Gate { open: watch::Sender::new(open), calls: watch::Sender::new(0) };
        let (near, far) = tokio::io::duplex(700);
        let (slot, account) =
            (Slots::new(1).take(Ipv4Addr::LOCALHOST.into()).into(), Budget::default().open_account());
        let client = Client {
            node: gate.clone(),
            routes: json::routes(gate.clone()),
            slot,
            account,
            checks_host: false,
        };
        let (stays, parting) = oneshot::channel();
        tokio::spawn(async move { serve(far, &client, parting.map(drop)).await });
        let mut settings = h2::client::Builder::new();
        let (sender, mut connection) = settings.initial_window_size(1_000).handshake(near).await.unwrap();
        let pings = connection.ping_pong().unwrap();
        tokio::spawn(connection);
        Self { gate, sender, pings, stays }
    }

    fn post(&self, path: &str, media: &str, body: Bytes) -> (ResponseFuture, SendStream<Bytes>) {
        let request = Request::post(format!("http://node{path}")).header("content-type", media);
        let (response, mut stream) =
            self.sender.clone().send_request(request.body(()).unwrap(), false).unwrap();
        stream.send_data(body, true).unwrap();
        (response, stream)
    }

    fn read(&self, key: impl Into<Bytes>) -> (ResponseFuture, SendStream<Bytes>) {
        let call = pb::RangeRequest { key: key.into(), ..Default::default() };
        self.post("/etcdserverpb.KV/Range", MEDIA_TYPE, message::encode(&call))
    }

    async fn expect_service(&self) {
        let mut body = self.read("k").0.await.unwrap().into_body();
        let answer: pb::RangeResponse = message::receive(&mut body, 2 * VALUE_BYTES).await.unwrap();
        assert_eq!(answer.kvs[0].value, [7; VALUE_BYTES][..]);
        assert_eq!(status(&body.trailers().await.unwrap().unwrap()), "0");
    }
}

fn status(headers: &HeaderMap) -> &str {
    headers["grpc-status"].to_str().unwrap()
}

#[tokio::test]
async fn an_answer_that_is_not_read_holds_up_no_other() {
    let caller = Caller::connect(true).await;
    let _unread = caller.read("k").0.await.unwrap();
    caller.expect_service().await;
}

#[tokio::test]
async fn a_parting_node_sends_new_calls_away_and_answers_those_that_it_has() {
    let caller = Caller::connect(false).await;
    let (response, _) = caller.read("k");
    let Caller { gate, sender, stays, .. } = caller;
    gate.calls.subscribe().wait_for(|&calls| calls == 1).await.unwrap();
    drop(stays);
    while sender.clone().ready().await.is_ok() {
        tokio::task::yield_now().await;
    }
    gate.open.send_replace(true);
    let mut body = response.await.unwrap().into_body();
    message::receive::<pb::RangeResponse>(&mut body, 2 * VALUE_BYTES).await.unwrap();
}

#[tokio::test]
async fn json_is_served_on_the_same_connection() {
    let caller = Caller::connect(true).await;
    let (response, _) = caller.post("/v3/kv/range", "application/json", r#"{"key": "aw=="}"#.into());
    let body = axum::body::to_bytes(body_of(response.await.unwrap().into_body()), usize::MAX).await.unwrap();
    let answer: pb::RangeResponse = serde_json::from_slice(&body).unwrap();
    assert_eq!(answer.kvs[0].value.len(), VALUE_BYTES);
    caller.expect_service().await;
}

#[tokio::test]
async fn a_body_that_is_too_large_or_no_message_costs_only_its_call() {
    let caller = Caller::connect(true).await;
    let (too_large, _) = caller.read(vec![0; 2 * MAX_REQUEST_BYTES]);
    assert_eq!(status(too_large.await.unwrap().headers()), "11");
    let (empty, _) = caller.post("/etcdserverpb.KV/Range", MEDIA_TYPE, Bytes::new());
    assert_eq!(status(empty.await.unwrap().headers()), "13");
    caller.expect_service().await;
}

#[tokio::test]
async fn cancelled_calls_make_no_room_for_more_and_pings_are_answered_meanwhile() {
    let mut caller = Caller::connect(false).await;
    let calls: Vec<_> = (0..STREAMS_PER_CONNECTION).map(|_| caller.read("k")).collect();
    caller.gate.calls.subscribe().wait_for(|&calls| calls == STREAMS_PER_CONNECTION).await.unwrap();
    calls.into_iter().for_each(|(_, mut stream)| stream.send_reset(Reason::CANCEL));
    let _waiting = caller.read("k");
    for _ in 0..3 {
        caller.pings.ping(Ping::opaque()).await.unwrap();
    }
    assert_eq!(*caller.gate.calls.borrow(), STREAMS_PER_CONNECTION);
    caller.gate.open.send_replace(true);
    caller.expect_service().await;
}

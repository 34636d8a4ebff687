//! Bad requests get a clear error, change nothing and crash nothing. Requests right at a limit work.

use crate::support::Ring;
use crate::support::client::{
    Client, Reply, Request, TRANSPORTS, Transport, entries_of, everything, put, txn,
};
use tonic::Code;
use torc_etcd_api::pb;
use torc_protocol::api::{MAX_KEY_BYTES, MAX_OPERATIONS, MAX_VALUE_BYTES};
use torc_protocol::keys::successor;

#[tokio::test]
async fn bad_requests_are_refused_without_effect() {
    let ring = Ring::start(5);
    let client = Client::new(ring.endpoints[0]);
    for transport in TRANSPORTS {
        exceed_every_limit(&client, transport).await;
    }
    send_malformed_json(&client).await;
    expect_advice(&client, ring.endpoints[0]).await;
    send_malformed_grpc(&client).await;
    send_malformed_timeouts(&client, ring.endpoints[0]).await;

    for &endpoint in &ring.endpoints {
        let stored = Client::new(endpoint).call(Transport::Grpc, &Request::RequestRange(everything())).await;
        assert_eq!(entries_of(&stored.unwrap()), []);
    }
}

#[tokio::test]
async fn requests_at_the_limits_are_served() {
    let ring = Ring::start(5);
    let (writer, reader) = (Client::new(ring.endpoints[0]), Client::new(ring.endpoints[1]));
    for (transport, filler) in TRANSPORTS.into_iter().zip(*b"xy") {
        let (key, value) = (vec![filler; MAX_KEY_BYTES], vec![filler; MAX_VALUE_BYTES]);
        writer.call(transport, &put(key.clone(), value.clone())).await.unwrap();
        let read =
            pb::RangeRequest { range_end: successor(&key).into(), key: key.into(), ..Default::default() };
        let stored = entries_of(&reader.call(transport, &Request::RequestRange(read)).await.unwrap());
        assert!(stored.len() == 1 && stored[0].value == value);

        writer.call(transport, &puts(MAX_OPERATIONS, 1)).await.unwrap();
    }
    // Clients differ in how they spell the same request.
    for (path, body) in [
        ("/v3/kv/range", r#"{"key": "eA==", "range_end": "AA==", "limit": "1", "sort_order": "DESCEND"}"#),
        ("/v3beta/kv/range", r#"{"key": "eA==", "rangeEnd": "AA==", "limit": 1, "sortOrder": 2}"#),
        (
            "/v3alpha/kv/range",
            r#"{"key": "eA==", "range_end": "AA==", "limit": 1, "revision": null, "new": 1}"#,
        ),
    ] {
        assert_eq!(reader.post(path, body).await.unwrap()["more"], true, "{body}");
    }
}

async fn exceed_every_limit(client: &Client, transport: Transport) {
    let future = pb::RangeRequest { revision: i64::MAX, ..everything() };
    for (request, code, text) in [
        (put(vec![b'k'; MAX_KEY_BYTES + 1], ""), Code::InvalidArgument, "key is too large"),
        (put("k", vec![0; MAX_VALUE_BYTES + 1]), Code::InvalidArgument, "value is too large"),
        (puts(2, MAX_VALUE_BYTES), Code::InvalidArgument, "request is too large"),
        (puts(MAX_OPERATIONS + 1, 1), Code::InvalidArgument, "too many operations"),
        (txn([puts(MAX_OPERATIONS, 1)]), Code::InvalidArgument, "too many operations"),
        (txn(vec![Request::RequestRange(everything()); 1025]), Code::InvalidArgument, "too many operations"),
        (Request::RequestRange(future), Code::OutOfRange, "future revision"),
    ] {
        assert_refused(client.call(transport, &request).await, code, text);
        assert_refused(client.call(transport, &txn([put("first", ""), request])).await, code, text);
    }
}

/// etcd's text has to stay as it is, so the limit comes beside it.
async fn expect_advice(client: &Client, endpoint: std::net::SocketAddr) {
    let Request::RequestTxn(too_large) = puts(2, MAX_VALUE_BYTES) else { unreachable!() };
    let advice = "a request may have 8388608 bytes as protobuf; the same request will fail again";
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let answer = http.post(format!("http://{endpoint}/v3/kv/txn")).json(&too_large).send().await.unwrap();
    assert_eq!(answer.json::<serde_json::Value>().await.unwrap()["advice"], advice);
    let status = pb::kv_client::KvClient::new(client.channel.clone()).txn(too_large).await.unwrap_err();
    assert_eq!(status.message(), "etcdserver: request is too large");
    assert_eq!(status.metadata().get("torc-advice").unwrap(), advice);
}

async fn send_malformed_json(client: &Client) {
    let too_deep = r#"{"success": [{"request_txn": "#.repeat(10_000);
    for (path, body) in [
        ("/v3/kv/put", r#"{"key": "YQ==""#),
        ("/v3/kv/put", r#"{"key": "not base64!"}"#),
        ("/v3/kv/put", r#"{"key": "YQ==", "lease": "soon"}"#),
        ("/v3/kv/put", "[]"),
        ("/v3/kv/put", ""),
        ("/v3/kv/range", r#"{"key": "YQ==", "sort_order": "SIDEWAYS"}"#),
        ("/v3/kv/range", r#"{"key": "YQ==", "revision": "99999999999999999999"}"#),
        ("/v3/kv/txn", &too_deep),
    ] {
        assert_refused(client.post(path, body).await, Code::InvalidArgument, "");
    }
    assert_refused(
        client.post("/v3/maintenance/snapshot", "{}").await,
        Code::Unimplemented,
        "snapshot is not served; use `torc backup`",
    );
}

async fn send_malformed_grpc(client: &Client) {
    let unknown_order = Request::RequestRange(pb::RangeRequest { sort_order: 9, ..everything() });
    assert_refused(client.call(Transport::Grpc, &unknown_order).await, Code::InvalidArgument, "sort option");
    let compare = vec![pb::Compare { key: "k".into(), target: 9, ..Default::default() }];
    let unknown_target = Request::RequestTxn(pb::TxnRequest { compare, ..Default::default() });
    assert_refused(
        client.call(Transport::Grpc, &unknown_target).await,
        Code::InvalidArgument,
        "compare target",
    );

    let too_deep = (0..200).fold(put("k", ""), |inner, _| txn([inner]));
    assert_refused(client.call(Transport::Grpc, &too_deep).await, Code::Internal, "recursion limit");

    // A number where a put has its key.
    let misfit = pb::CompactionRequest { revision: 1, physical: false };
    for (path, code) in [
        ("/etcdserverpb.KV/Put", Code::Internal),
        ("/etcdserverpb.KV/Unheard", Code::Unimplemented),
        ("/etcdserverpb.Maintenance/Defragment", Code::Unimplemented),
        ("/etcdserverpb.Auth/UserList", Code::Unimplemented),
    ] {
        let mut grpc = tonic::client::Grpc::new(client.channel.clone());
        grpc.ready().await.unwrap();
        let codec = tonic_prost::ProstCodec::<_, ()>::default();
        let reply = grpc.unary(tonic::Request::new(misfit), path.parse().unwrap(), codec).await;
        assert_eq!(reply.unwrap_err().code(), code, "{path}");
    }
}

fn puts(count: usize, value_bytes: usize) -> Request {
    txn((0..count).map(|n| put(n.to_string(), vec![0; value_bytes])))
}

#[track_caller]
fn assert_refused(reply: Reply, code: Code, text: &str) {
    let failure = reply.expect_err("the request is refused");
    assert!(failure.code == code && failure.message.contains(text), "{failure:?} is not {code:?}, {text:?}");
}

async fn send_malformed_timeouts(client: &Client, node: std::net::SocketAddr) {
    let mut request = tonic::Request::new(pb::PutRequest { key: "a".into(), ..Default::default() });
    request.metadata_mut().insert("grpc-timeout", "5s".parse().unwrap());
    let status = pb::kv_client::KvClient::new(client.channel.clone()).put(request).await.unwrap_err();
    assert!(status.code() == Code::InvalidArgument && status.message().contains("grpc-timeout"), "{status}");

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for call in ["kv/put", "watch"] {
        let request = http.post(format!("http://{node}/v3/{call}")).header("grpc-timeout", "5s");
        assert_eq!(request.body(r#"{"key": "YQ=="}"#).send().await.unwrap().status(), 400, "{call}");
    }
}

//! Requests that carry a `torc-request-id`.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tonic::{Code, Status};
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::{REQUEST_ID, pb};

use crate::leases::connect;
use crate::support::Ring;
use crate::support::client::{Client, Request, branch, put};

async fn send(node: SocketAddr, id: &str, txn: &pb::TxnRequest) -> Result<pb::TxnResponse, Status> {
    let mut request = tonic::Request::new(txn.clone());
    request.metadata_mut().insert(REQUEST_ID.as_str(), id.parse().unwrap());
    let mut response = KvClient::new(Client::new(node).channel).txn(request).await?.into_inner();
    // This is the only field that depends on who answers.
    response.header.as_mut().unwrap().member_id = 0;
    Ok(response)
}

fn of(requests: impl IntoIterator<Item = Request>) -> pb::TxnRequest {
    pb::TxnRequest { success: branch(requests), ..Default::default() }
}

#[tokio::test]
async fn a_named_request_runs_once_and_every_attempt_gets_its_outcome() {
    let ring = Ring::start(5);
    let nodes = &ring.endpoints;
    let mut client = connect(nodes[0]).await;
    let lease = client.lease_grant(600, None).await.unwrap().id();
    let id = |rest: &str| format!("{lease}/{rest}");
    let get = Request::RequestRange(pb::RangeRequest { key: "count".into(), ..Default::default() });
    let write = of([put("count", "x"), get]);

    let first_id = id("writer/1");
    let answers = join_all(nodes.iter().map(|&node| send(node, &first_id, &write))).await;
    let first = answers[0].as_ref().unwrap();
    assert!(answers.iter().all(|answer| answer.as_ref().unwrap() == first));
    let entry = client.get("count", None).await.unwrap().kvs()[0].clone();
    assert_eq!((entry.version(), entry.mod_revision()), (1, first.header.unwrap().revision));

    client.put("count", "later", None).await.unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for header in [REQUEST_ID.as_str(), "Grpc-Metadata-torc-request-id"] {
        let as_json = http.post(format!("http://{}/v3/kv/txn", nodes[1])).header(header, &first_id);
        let as_json: pb::TxnResponse = as_json.json(&write).send().await.unwrap().json().await.unwrap();
        assert_eq!(as_json.responses, first.responses);
    }

    // A refusal that depends on the data is an outcome too.
    let touch = of([Request::RequestPut(pb::PutRequest {
        key: "new".into(),
        ignore_value: true,
        ..Default::default()
    })]);
    for _ in 0..2 {
        assert_eq!(
            send(nodes[2], &id("touch"), &touch).await.unwrap_err().message(),
            "etcdserver: key not found"
        );
        client.put("new", "", None).await.unwrap();
    }

    let assert_refused = async |id: &str, txn: &pb::TxnRequest, code, text: &str| {
        let status = send(nodes[3], id, txn).await.unwrap_err();
        assert!(status.code() == code && status.message().contains(text), "{status}");
    };
    assert_refused(&first_id, &touch, Code::FailedPrecondition, "a different request").await;
    assert_refused("writer", &write, Code::InvalidArgument, "must be LEASE/LABEL").await;
    send(nodes[4], &id("writer/2"), &write).await.unwrap();
    assert_refused(&first_id, &write, Code::FailedPrecondition, "a higher sequence number").await;
    client.lease_revoke(lease).await.unwrap();
    assert_refused(&id("writer/2"), &write, Code::FailedPrecondition, "may have run before").await;
    assert_eq!(client.get("count", None).await.unwrap().kvs()[0].version(), 3);
}

fn drop_of(folder: &str, unchanged_since: i64) -> Request {
    let (key, range_end) = (format!("{folder}/").into(), format!("{folder}0").into());
    Request::RequestDeleteRange(pb::DeleteRangeRequest { key, range_end, prev_kv: false, unchanged_since })
}

#[tokio::test]
async fn overlapping_attempts_of_a_named_drop_get_one_outcome() {
    let ring = Ring::start(5);
    let mut client = connect(ring.endpoints[0]).await;
    let lease = client.lease_grant(600, None).await.unwrap().id();
    for round in 0..60u64 {
        let written = client.put(format!("{round}/key"), "", None).await.unwrap();
        let request = of([drop_of(&round.to_string(), written.header().unwrap().revision())]);
        let id = format!("{lease}/{round}");
        let attempt = async |(place, &node): (u64, &SocketAddr)| {
            tokio::time::sleep(Duration::from_micros(place * round * 50)).await;
            send(node, &id, &request).await.map_err(|status| status.message().to_owned())
        };
        let answers = join_all((0..).zip(&ring.endpoints).map(attempt)).await;
        assert!(answers[0].is_ok() && answers.iter().all(|answer| *answer == answers[0]), "{answers:?}");
    }
}

#[tokio::test]
async fn the_refusal_of_a_named_drop_is_its_outcome() {
    let ring = Ring::start(5);
    let mut client = connect(ring.endpoints[0]).await;
    let id = format!("{}/drop", client.lease_grant(600, None).await.unwrap().id());
    let since = client.put("a/1", "", None).await.unwrap().header().unwrap().revision();
    client.put("a/1", "later", None).await.unwrap();
    let target_union = Some(pb::compare::TargetUnion::Version(0));
    let request = pb::TxnRequest {
        compare: vec![pb::Compare { key: "guard".into(), target_union, ..Default::default() }],
        failure: branch([put("other branch", "")]),
        ..of([drop_of("a", since)])
    };
    for &node in &ring.endpoints[..2] {
        assert_eq!(send(node, &id, &request).await.unwrap_err().code(), Code::FailedPrecondition);
        client.put("guard", "", None).await.unwrap();
    }
}

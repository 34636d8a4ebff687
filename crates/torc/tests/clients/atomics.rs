//! Atomic operations from stock clients. `building.py` has Python's.

use std::net::SocketAddr;

use etcd_client::{Compare, CompareOp, PutOptions, Txn, TxnOp, TxnOpResponse, WatchOptions};
use tonic::Code;
use torc_etcd_api::pb::PutRequest;
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::{Atomic, REQUEST_ID};

use super::run_against;
use crate::leases::connect;
use crate::support::client::{Client, Request, TRANSPORTS, put, txn};
use crate::support::{Etcd, Ring, etcdctl};

const ADD: i64 = 0x616464;

fn printed(endpoint: SocketAddr, arguments: &str) -> String {
    let output = etcdctl(endpoint).args(arguments.split(' ')).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn atomic(key: &str, atomic: Atomic) -> PutRequest {
    PutRequest::of_atomic(key.to_owned().into(), atomic)
}

#[tokio::test]
async fn stock_clients_send_atomic_operations_and_etcd_refuses_them() {
    let (etcd, ring) = (Etcd::start(), Ring::start(5));
    let steps = [
        ("616464 n 5", "n\n5"),
        ("616464 -- n -7", "n\n-2"),
        ("6d6178 n 30", "n\n30"),
        ("6d696e --prev-kv n 4", "n\n30"),
        ("617070656e64 n 2", "n\n42"),
        ("617070656e64 text ab", "text\nab"),
        ("6e657874 feed first", "feed/0000000000000000001\n"),
    ];
    for ((step, result), &node) in steps.into_iter().zip(ring.endpoints.iter().cycle()) {
        let command = format!("put --ignore-lease --lease={step}");
        assert_eq!(printed(node, &command), format!("OK\n{result}\n"), "{command}");
        let refusal = printed(etcd.endpoint, &command);
        assert!(refusal.contains("lease is provided"), "{command}: {refusal}");
    }
    a_faulty_operation_changes_nothing(ring.endpoints[0]).await;
    a_nested_or_named_add_keeps_the_lease_and_has_one_event(ring.endpoints[1]).await;
    run_against(("torc", ring.endpoints[2]), "node", "node", "atomics.js");
}

async fn a_faulty_operation_changes_nothing(node: SocketAddr) {
    let client = Client::new(node);
    assert_eq!(printed(node, "del feed"), "1\n");
    let before = printed(node, "get a z");
    let add = atomic("n", Atomic::Add(1));
    for (faulty, code, complaint) in [
        (atomic("text", Atomic::Max(1)), Code::FailedPrecondition, "not a decimal integer"),
        (atomic("n", Atomic::Add(i64::MAX)), Code::FailedPrecondition, "overflow"),
        (atomic("text", Atomic::Append(vec![0; 65_535].into())), Code::FailedPrecondition, "65536 bytes"),
        (atomic("feed", Atomic::PutNext("again".into())), Code::FailedPrecondition, "exists already"),
        (atomic(&"k".repeat(4077), Atomic::PutNext("x".into())), Code::InvalidArgument, "key is too large"),
        (PutRequest { value: "1.5".into(), ..add.clone() }, Code::InvalidArgument, "operand"),
        (PutRequest { lease: 1, ..add.clone() }, Code::InvalidArgument, "lease is provided"),
        (PutRequest { ignore_lease: false, ..add.clone() }, Code::NotFound, "lease not found"),
    ] {
        let request = txn([put("other", "x"), Request::RequestPut(add.clone()), Request::RequestPut(faulty)]);
        for transport in TRANSPORTS {
            let failure = client.call(transport, &request).await.expect_err(complaint);
            assert!(failure.code == code && failure.message.contains(complaint), "{complaint}: {failure:?}");
        }
    }
    assert_eq!(printed(node, "get a z"), before);
}

async fn a_nested_or_named_add_keeps_the_lease_and_has_one_event(node: SocketAddr) {
    let mut client = connect(node).await;
    let lease = client.lease_grant(600, None).await.unwrap().id();
    let created = client.put("hits", "0", Some(PutOptions::new().with_lease(lease))).await.unwrap();

    let add = TxnOp::put("hits", "3", Some(PutOptions::new().with_lease(ADD).with_ignore_lease()));
    let nested = Txn::new().when([Compare::version("hits", CompareOp::Equal, 0)]).or_else([add]);
    let answer = client.txn(Txn::new().and_then([TxnOp::txn(nested)])).await.unwrap();
    let [TxnOpResponse::Txn(nested)] = &answer.op_responses()[..] else { panic!("{answer:?}") };
    let [TxnOpResponse::Put(added)] = &nested.op_responses()[..] else { panic!("{answer:?}") };
    let entry = added.prev_key().unwrap();
    assert_eq!((entry.value(), entry.version(), entry.lease()), (&b"3"[..], 2, lease));
    assert_eq!(entry.mod_revision(), answer.header().unwrap().revision());

    for _ in 0..2 {
        let mut named = tonic::Request::new(atomic("hits", Atomic::Add(10)));
        named.metadata_mut().insert(REQUEST_ID.as_str(), format!("{lease}/once").parse().unwrap());
        let answer = KvClient::new(Client::new(node).channel).put(named).await.unwrap();
        assert_eq!(answer.into_inner().prev_kv.unwrap().value, "13");
    }
    client.lease_revoke(lease).await.unwrap();

    let from_the_start = WatchOptions::new().with_start_revision(created.header().unwrap().revision());
    let mut watch = client.watch("hits", Some(from_the_start)).await.unwrap();
    let mut values = Vec::new();
    while values.last().is_none_or(|last: &String| !last.is_empty()) {
        let response = watch.message().await.unwrap().unwrap();
        values.extend(response.events().iter().map(|it| it.kv().unwrap().value_str().unwrap().to_owned()));
    }
    assert_eq!(values, ["0", "3", "13", ""]);
}

/// An open bug: a node cannot tell the repeat from a second add (`journal/bugs/clients-that-repeat.md`).
#[test]
#[should_panic(expected = "the library has repeated the add")]
fn an_add_through_etcd3_counts_once_although_its_answer_is_lost() {
    run_against(("torc", Ring::start(5).endpoints[0]), "node", "node", "lost-answer.js");
}

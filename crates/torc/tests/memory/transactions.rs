//! Transactions that are at two of their limits at once.

use tonic::Code;
use torc_etcd_api::pb;

use super::{serve, serving_ring};
use crate::support::client::{Request, Transport, txn};

fn compares_of_ranges(count: usize) -> Request {
    let is_empty = |number| pb::Compare {
        key: format!("m/{number}").into(),
        range_end: "m0".into(),
        target_union: Some(pb::compare::TargetUnion::Version(0)),
        ..Default::default()
    };
    Request::RequestTxn(pb::TxnRequest { compare: (0..count).map(is_empty).collect(), ..Default::default() })
}

#[tokio::test]
async fn too_many_compares_of_ranges_are_refused() {
    let (_fleet, client) = serving_ring(&[]).await;
    serve(&client, &compares_of_ranges(1024)).await;
    for request in [compares_of_ranges(1025), txn([512, 513].map(compares_of_ranges))] {
        let code = client.call(Transport::Grpc, &request).await.err().map(|it| it.code);
        assert_eq!(code, Some(Code::InvalidArgument));
    }
}

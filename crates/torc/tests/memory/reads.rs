//! Values count for what they unpack to.

use futures_util::future::join_all;
use torc_etcd_api::pb;
use torc_etcd_api::pb::kv_client::KvClient;
use torc_protocol::api::MAX_VALUE_BYTES;

use super::{MIB, SMALL_NODE, SMALL_NODE_BYTES, assert_takes_less_than, get, send, serve, serving_ring};
use crate::support::client::{put, txn};
use crate::support::fleet::eventually;

#[tokio::test]
async fn bursts_of_reads_of_a_value_that_compresses_well_fit_a_small_node() {
    let (fleet, client) = serving_ring(&[SMALL_NODE]).await;
    serve(&client, &put("zeros", vec![0; MAX_VALUE_BYTES])).await;
    let read_stale = async |_| {
        let mut call = tonic::Request::new(pb::RangeRequest { key: "zeros".into(), ..Default::default() });
        call.metadata_mut().insert("torc-stale-read", "true".parse().unwrap());
        KvClient::new(client.channel.clone()).max_decoding_message_size(usize::MAX).range(call).await.is_ok()
    };
    let both = txn([get("zeros"), get("first")]);
    let bursts = async {
        assert!(join_all((0..500).map(read_stale)).await.contains(&true));
        assert!(join_all((0..500).map(|_| send(&client, &both))).await.iter().any(Result::is_ok));
    };
    assert_takes_less_than(SMALL_NODE_BYTES, &fleet, bursts).await;
}

#[tokio::test]
async fn gets_in_many_segments_are_refused_as_too_large_before_they_are_all_unpacked() {
    let (fleet, client) = serving_ring(&["--segment-kib=1024"]).await;
    let keys = || (0..160).map(|number| format!("k{number:03}"));
    for key in keys() {
        serve(&client, &put(key, vec![0; MAX_VALUE_BYTES])).await;
    }
    eventually(async || match fleet.status()["segments"].as_array().map_or(0, Vec::len) {
        segments @ ..150 => Err(format!("only {segments} segments")),
        _ => Ok(()),
    })
    .await;
    let refusal = eventually(async || match send(&client, &txn(keys().map(get))).await {
        Err(status) if status.message().contains("too large") => Ok(()),
        other => Err(format!("{other:?}")),
    });
    assert_takes_less_than(450 * MIB, &fleet, refusal).await;
}

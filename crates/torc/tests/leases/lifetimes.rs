//! When a lease ends, and what goes with it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use etcd_client::{
    Compare, CompareOp, DeleteOptions, Error, EventType, GetOptions, LeaseGrantOptions,
    LeaseTimeToLiveOptions, LockOptions, PutOptions, Txn, WatchOptions,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use nix::sys::signal::Signal;
use tonic::{Code, Request};
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::pb::lease_client::LeaseClient;
use torc_etcd_api::pb::{LeaseKeepAliveRequest, PutRequest};

use crate::leases::connect;
use crate::support::Ring;
use crate::support::client::Client;
use crate::support::fleet::{Fleet, eventually};

fn with_lease(lease: i64) -> Option<PutOptions> {
    Some(PutOptions::new().with_lease(lease))
}

#[tokio::test]
async fn watchers_see_an_expiry_as_one_transaction_and_nothing_of_the_stores_own_rows() -> Result<(), Error> {
    let ring = Ring::start(5);
    let mut client = connect(ring.endpoints[0]).await;
    let lease = client.lease_grant(600, None).await?.id();
    let mut watch =
        connect(ring.endpoints[1]).await.watch("", Some(WatchOptions::new().with_all_keys())).await?;
    assert!(watch.message().await?.unwrap().created());
    // These keys look like the store's own.
    let keys = ["\0", "\0\0lease/", "a", "moved", "plain"];
    for key in keys {
        client.put(key, "", with_lease(lease)).await?;
    }
    client.put("plain", "", None).await?;
    client.put("moved", "", Some(PutOptions::new().with_ignore_lease())).await?;
    let has_lease = Txn::new().when([Compare::lease("moved", CompareOp::Equal, lease)]);
    assert!(client.txn(has_lease).await?.succeeded());

    let granted = Instant::now();
    let short = client.lease_grant(5, None).await?.id();
    let moves = ["\0\0lease/", "moved"].map(|key| etcd_client::TxnOp::put(key, "", with_lease(short)));
    client.txn(Txn::new().and_then(moves)).await?;
    let standing = client.lease_time_to_live(lease, Some(LeaseTimeToLiveOptions::new().with_keys())).await?;
    assert_eq!(standing.keys(), [&b"\0"[..], b"a"]);

    let mut leases_of_puts = Vec::new();
    let deletions = loop {
        let events = watch.message().await?.unwrap().events().to_vec();
        let (deletions, puts): (Vec<_>, Vec<_>) =
            events.into_iter().partition(|event| event.event_type() == EventType::Delete);
        leases_of_puts.extend(puts.iter().map(|put| put.kv().unwrap().lease()));
        if !deletions.is_empty() {
            break Vec::from_iter(deletions.iter().map(|event| event.kv().unwrap().clone()));
        }
    };
    assert!(granted.elapsed() >= Duration::from_secs(5));
    assert_eq!(leases_of_puts, [lease, lease, lease, lease, lease, 0, lease, short, short]);
    assert_eq!(Vec::from_iter(deletions.iter().map(|entry| entry.key())), [&b"\0\0lease/"[..], b"moved"]);
    assert_eq!(deletions[0].mod_revision(), deletions[1].mod_revision());

    let left = client.get("", Some(GetOptions::new().with_all_keys())).await?;
    assert_eq!(Vec::from_iter(left.kvs().iter().map(|entry| entry.key())), [&b"\0"[..], b"a", b"plain"]);
    assert_eq!(client.delete("", Some(DeleteOptions::new().with_all_keys())).await?.deleted(), 3);
    let standing = client.lease_time_to_live(lease, Some(LeaseTimeToLiveOptions::new().with_keys())).await?;
    assert!(standing.ttl() > 0 && standing.keys().is_empty());

    let complaint = |error: Error| error.to_string();
    assert!(
        client
            .put("b", "", with_lease(short))
            .await
            .map_err(complaint)
            .unwrap_err()
            .contains("lease not found")
    );
    let same_id = |id| Some(LeaseGrantOptions::new().with_id(id));
    assert!(
        client
            .lease_grant(9, same_id(lease))
            .await
            .map_err(complaint)
            .unwrap_err()
            .contains("already exists")
    );
    assert!(client.lease_grant(i64::MAX, None).await.map_err(complaint).unwrap_err().contains("too large"));
    assert_eq!(client.lease_grant(-1, same_id(short)).await?.ttl(), 1);
    Ok(())
}

#[tokio::test]
async fn a_lease_outlasts_an_outage_of_the_whole_ring_and_then_expires() {
    let mut fleet = Fleet::found(5).await;
    let mut client = connect(fleet.endpoint()).await;
    let lease = client.lease_grant(10, None).await.unwrap().id();
    client.put("session", "", with_lease(lease)).await.unwrap();

    for number in 0..5 {
        fleet[number].stop(Signal::SIGKILL).await;
    }
    tokio::time::sleep(Duration::from_secs(11)).await;
    let restarted = Instant::now();
    (0..5).for_each(|number| fleet.start(number));
    eventually(async || {
        match client.get("session", None).await.map_err(|error| error.to_string())?.count() {
            0 => Ok(()),
            _ => Err("the key is still there".to_owned()),
        }
    })
    .await;
    assert!(restarted.elapsed() >= Duration::from_secs(10));
}

#[tokio::test]
async fn the_renewals_of_a_stream_share_commits_and_each_gets_its_own_answer() -> Result<(), Error> {
    let fleet = Fleet::found(5).await;
    let client = connect(fleet.endpoint()).await;
    // Every tenth lease does not exist.
    let ttl_of = |id: i64| if id % 10 == 0 { 0 } else { 600 + id % 3 };
    let grants = stream::iter(1..=500).filter(|&id| std::future::ready(ttl_of(id) > 0)).map(|id| {
        let mut client = client.clone();
        async move { client.lease_grant(ttl_of(id), Some(LeaseGrantOptions::new().with_id(id))).await }
    });
    grants.buffer_unordered(8).try_collect::<Vec<_>>().await?;

    let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{}", fleet.endpoint())).unwrap();
    let mut leases = LeaseClient::new(endpoint.connect_lazy());
    let renewals = stream::iter(1..=500).map(|id| LeaseKeepAliveRequest { id });
    let answers: Vec<_> =
        leases.lease_keep_alive(renewals).await.unwrap().into_inner().try_collect().await.unwrap();
    let ttls = BTreeSet::from_iter(answers.iter().map(|answer| (answer.id, answer.ttl)));
    assert_eq!(ttls, (1..=500).map(|id| (id, ttl_of(id))).collect());
    let renewed = answers.iter().filter(|answer| answer.ttl > 0);
    let commits = BTreeSet::from_iter(renewed.map(|answer| answer.header.unwrap().revision)).len();
    assert!(commits < 225, "450 renewals have taken {commits} commits");
    Ok(())
}

#[tokio::test]
async fn restarts_beside_expiring_leases_are_not_counted_as_a_lack_of_space() {
    let mut fleet = Fleet::found(5).await;
    let mut client = connect(fleet[0].client).await;
    for number in 0..20 {
        eventually(async || {
            let lease = client.lease_grant(3 + number / 2, None).await.map_err(|it| it.to_string())?.id();
            client.put(format!("k{number}"), "", with_lease(lease)).await.map_err(|it| it.to_string())
        })
        .await;
    }
    fleet.kill(1..5).await;
    (1..5).for_each(|number| fleet.start(number));
    eventually(async || match client.get("k", Some(GetOptions::new().with_prefix())).await {
        Ok(left) if left.count() == 0 => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
    for node in fleet.running() {
        assert_eq!(node.refusals("no_space").await, 0);
    }
}

/// Asks in each way while a revoke is under way, which takes long enough with this many keys.
#[tokio::test]
async fn no_call_says_that_a_lease_is_gone_before_its_keys_are() -> Result<(), Error> {
    let ring = Ring::start(5);
    let mut client = connect(ring.endpoints[0]).await;
    let mut others = Vec::new();
    for _ in 0..10 {
        others.push(client.lease_grant(600, None).await?.id());
    }
    let puts = |keys: Vec<(String, i64)>| {
        let put = |(key, lease)| etcd_client::TxnOp::put(key, "", with_lease(lease));
        Txn::new().and_then(Vec::from_iter(keys.into_iter().map(put)))
    };
    let is_missing =
        |error: Option<Error>| error.is_some_and(|it| it.to_string().contains("lease not found"));
    let mut early = BTreeSet::new();
    for way in ["put", "many leases", "named put", "lock", "list"].repeat(3) {
        let lease = client.lease_grant(600, None).await?.id();
        let key = |number| format!("{lease}/{number}");
        client.txn(puts((0..1000).map(|number| (key(number), lease)).collect())).await?;
        let mut revoker = connect(ring.endpoints[1]).await;
        let revoke = tokio::spawn(async move { revoker.lease_revoke(lease).await.map(drop) });
        let mut named = KvClient::new(Client::new(ring.endpoints[0]).channel);
        for attempt in 0.. {
            let is_gone = match way {
                "put" => is_missing(client.put("probe", "", with_lease(lease)).await.err()),
                "many leases" => {
                    let keys = others.iter().chain([&lease]).map(|&id| (format!("probe/{id}"), id));
                    is_missing(client.txn(puts(keys.collect())).await.err())
                }
                "named put" => {
                    let mut put =
                        Request::new(PutRequest { key: "probe".into(), lease, ..Default::default() });
                    let name = format!("{}/{lease}/{attempt}", others[0]);
                    put.metadata_mut().insert("torc-request-id", name.parse().unwrap());
                    is_missing(named.put(put).await.err().map(Error::from))
                }
                "lock" => {
                    let options = Some(LockOptions::new().with_lease(lease));
                    is_missing(client.lock(format!("lock{lease}"), options).await.err())
                }
                _ => client.leases().await?.leases().iter().all(|it| it.id() != lease),
            };
            if is_gone {
                break;
            }
        }
        early.extend((client.get(key(0), None).await?.count() > 0).then_some(way));
        revoke.await.unwrap()?;
    }
    assert_eq!(early, BTreeSet::new());
    Ok(())
}

#[tokio::test]
async fn a_put_that_names_no_lease_is_not_told_that_one_is_missing() -> Result<(), Error> {
    let ring = Ring::start(5);
    let mut client = connect(ring.endpoints[0]).await;
    for _ in 0..3 {
        let lease = client.lease_grant(600, None).await?.id();
        let put = |number| etcd_client::TxnOp::put(format!("{number}"), "", with_lease(lease));
        client.txn(Txn::new().and_then(Vec::from_iter((0..1000).map(put)))).await?;
        let mut revoker = connect(ring.endpoints[1]).await;
        let revoke = tokio::spawn(async move { revoker.lease_revoke(lease).await.map(drop) });
        let error = loop {
            match client.put("0", "", Some(PutOptions::new().with_ignore_lease())).await {
                Err(Error::GRpcStatus(status)) if status.code() != Code::Unavailable => break status,
                _ => {}
            }
        };
        assert_eq!(error.message(), "etcdserver: key not found");
        revoke.await.unwrap()?;
    }
    Ok(())
}

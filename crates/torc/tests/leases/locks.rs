//! The Lock service.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use etcd_client::{Client, Error, GetOptions, LockOptions, PutOptions, Txn, TxnOp};
use futures_util::future::try_join_all;

use crate::leases::connect;
use crate::support::Ring;
use crate::support::client::{self, number};
use crate::support::fleet::eventually;

pub async fn lock(mut client: Client, lease: i64) -> Result<Vec<u8>, Error> {
    Ok(client.lock("job", Some(LockOptions::new().with_lease(lease))).await?.key().to_vec())
}

async fn await_waiters(client: &mut Client, expected: i64) {
    eventually(async || {
        match client.get("job/", Some(GetOptions::new().with_prefix())).await.unwrap().count() {
            count if count == expected => Ok(()),
            count => Err(format!("{count} are in the queue")),
        }
    })
    .await;
}

#[tokio::test]
async fn a_lock_has_one_holder_at_a_time_and_each_has_a_higher_revision() -> Result<(), Error> {
    let ring = Ring::start(5);
    let is_held = AtomicBool::new(false);
    let last_revision = AtomicI64::new(0);
    let contend = async |node| {
        let mut client = connect(node).await;
        let lease = client.lease_grant(600, None).await?.id();
        for _ in 0..10 {
            let key = lock(client.clone(), lease).await?;
            assert!(!is_held.swap(true, SeqCst));
            let revision = client.get(key.clone(), None).await?.kvs()[0].create_revision();
            assert!(last_revision.swap(revision, SeqCst) < revision);
            is_held.store(false, SeqCst);
            client.unlock(key).await?;
        }
        Ok::<_, Error>(())
    };
    try_join_all(ring.endpoints.repeat(4).into_iter().map(contend)).await.map(drop)
}

#[tokio::test]
async fn a_waiter_leaves_the_queue_when_its_call_is_cancelled_or_its_lease_ends() -> Result<(), Error> {
    let ring = Ring::start(5);
    let mut client = connect(ring.endpoints[0]).await;
    let mut leases = Vec::new();
    for _ in 0..3 {
        leases.push(client.lease_grant(600, None).await?.id());
    }
    let held = lock(client.clone(), leases[0]).await?;

    let over_grpc = tokio::spawn(lock(client.clone(), leases[1]));
    let json = client::Client::new(ring.endpoints[1]);
    let request = format!(r#"{{"name": "am9i", "lease": "{}"}}"#, leases[2]);
    let over_json = tokio::spawn(async move { json.post("/v3/lock/lock", &request).await });
    await_waiters(&mut client, 3).await;
    over_grpc.abort();
    over_json.abort();
    await_waiters(&mut client, 1).await;

    let expiring = tokio::spawn(lock(client.clone(), leases[1]));
    await_waiters(&mut client, 2).await;
    client.lease_revoke(leases[1]).await?;
    client.unlock(held).await?;
    assert!(expiring.await.unwrap().unwrap_err().to_string().contains("session is expired"));

    let json = client::Client::new(ring.endpoints[2]);
    let campaign = format!(r#"{{"name": "am9i", "lease": "{}"}}"#, leases[2]);
    let won = json.post("/v3/election/campaign", &campaign).await.unwrap();
    let leader = json.post("/v3/election/leader", r#"{"name": "am9i"}"#).await.unwrap();
    assert_eq!(number(&won["leader"]["rev"]), number(&leader["kv"]["create_revision"]));
    Ok(())
}

#[tokio::test]
async fn a_candidate_may_have_as_large_a_value_as_any_key() {
    let ring = crate::support::Ring::start(5);
    let mut client = connect(ring.endpoints[0]).await;
    client.campaign("large", vec![7; 4 << 20], 0).await.unwrap();
    let error = client.campaign("too large", vec![7; (4 << 20) + 1], 0).await.unwrap_err();
    assert!(error.to_string().contains("value is too large"), "{error}");
}

#[tokio::test]
async fn a_repeated_call_writes_its_key_only_for_a_new_value() -> Result<(), Error> {
    let ring = Ring::start(5);
    let mut client = connect(ring.endpoints[0]).await;
    let lease = client.lease_grant(600, None).await?.id();
    let key = lock(client.clone(), lease).await?;
    client.put(&*key, "holder", Some(PutOptions::new().with_lease(lease))).await?;
    let mut reader = client.clone();
    let mut assert_stored = async |value: &str, version| {
        let found = reader.get(&*key, None).await.unwrap();
        assert_eq!((found.kvs()[0].value_str().unwrap(), found.kvs()[0].version()), (value, version));
    };
    lock(client.clone(), lease).await?;
    assert_stored("holder", 2).await;
    client.campaign("job", "holder", lease).await?;
    assert_stored("holder", 2).await;
    client.campaign("job", "", lease).await?;
    assert_stored("", 3).await;
    Ok(())
}

#[tokio::test]
async fn a_waiter_wakes_when_one_transaction_sends_the_holder_to_the_back() -> Result<(), Error> {
    const ADD: i64 = 0x0061_6464;
    let ring = Ring::start(5);
    let mut client = connect(ring.endpoints[0]).await;
    let held = lock(client.clone(), client.lease_grant(600, None).await?.id()).await?;
    let waiter = tokio::spawn(lock(client.clone(), client.lease_grant(600, None).await?.id()));
    await_waiters(&mut client, 2).await;
    // By then it has seen who is ahead.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let add = TxnOp::put(&*held, "1", Some(PutOptions::new().with_lease(ADD).with_ignore_lease()));
    client.txn(Txn::new().and_then([TxnOp::delete(&*held, None), add])).await?;
    eventually(async || waiter.is_finished().then_some(()).ok_or("the first waiter sleeps on".into())).await;
    waiter.await.unwrap().map(drop)
}

#[tokio::test]
async fn a_json_call_over_http2_leaves_the_queue_when_its_stream_is_reset() -> Result<(), Error> {
    let ring = Ring::start(5);
    let (node, mut client) = (ring.endpoints[0], connect(ring.endpoints[0]).await);
    lock(client.clone(), client.lease_grant(600, None).await?.id()).await?;
    let body = format!(r#"{{"name": "am9i", "lease": "{}"}}"#, client.lease_grant(600, None).await?.id());
    let socket = tokio::net::TcpStream::connect(node).await.unwrap();
    let (mut calls, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let request =
        tonic::codegen::http::Request::post(format!("http://{node}/v3/lock/lock")).body(()).unwrap();
    let (_answer, mut stream) = calls.send_request(request, false).unwrap();
    stream.send_data(body.into(), true).unwrap();
    await_waiters(&mut client, 2).await;
    stream.send_reset(h2::Reason::CANCEL);
    await_waiters(&mut client, 1).await;
    Ok(())
}

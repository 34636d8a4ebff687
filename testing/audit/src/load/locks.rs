//! Contenders for a lock and for an election. They give calls up and repeat them at other nodes, as the documents advise.

use std::time::Duration;

use rand::RngExt;

use super::Client;
use super::client::DEADLINE;
use crate::record::{Call, Field, Guard, Lease, Op, Outcome, QUEUES, Reply, Request, Span, Txn, Way};

const TTL: u64 = 10;

pub async fn contend(mut client: Client, queue: usize) {
    let (name, way) = (format!("{QUEUES}{queue}"), [Way::Lock, Way::Election][queue]);
    loop {
        client.rest(0..200).await;
        let Some(lease) = client.grant(TTL).await else { continue };
        if acquire(&mut client, &name, lease, way).await {
            hold(&mut client, &name, lease, way).await;
        }
        _ = client.insist(DEADLINE, |_| Request::Renew(lease)).await;
        client.call(Request::Revoke(lease)).await;
    }
}

async fn acquire(client: &mut Client, name: &str, lease: Lease, way: Way) -> bool {
    for _ in 0..12 {
        let longest = if client.rng.random() { 40 } else { 2500 };
        let deadline = Duration::from_millis(client.rng.random_range(1..longest));
        let outcome = client.call_within(deadline, Request::Lock { name: name.to_owned(), lease, way }).await;
        if outcome.reply().is_some() {
            return true;
        }
        if client.rng.random_ratio(1, 6) {
            return acquire_like_library(client, name, lease).await.is_some();
        }
        if client.rng.random()
            && client.call(Request::Renew(lease)).await.is_some_and(|reply| !reply.succeeded)
        {
            break;
        }
    }
    false
}

/// It adopts a key that exists, and waits for the older ones to go. It does not look at its own key again.
async fn acquire_like_library(client: &mut Client, name: &str, lease: Lease) -> Option<()> {
    let (key, began) = (format!("{name}/{lease:x}"), client.recorder.now());
    let join = Txn {
        guards: vec![Guard { key: key.clone(), field: Field::Created, equals: 0 }],
        success: vec![Op::Put { key: key.clone(), value: String::new(), lease, previous: false }],
        failure: vec![Op::read(Span::key(&key))],
        ..Txn::default()
    };
    let joined = client.call(join).await?;
    let created = joined.rows().next().map_or(joined.revision, |row| row.created);
    for _ in 0..60 {
        let queue = client.call(Op::read(Span::prefix(&format!("{name}/")))).await?;
        if queue.rows().all(|row| row.created >= created) {
            let request = Request::Lock { name: name.to_owned(), lease, way: Way::Library };
            let outcome = Outcome::Answered(Reply { pages: Vec::new(), ..queue });
            let call =
                Call { node: "the client".into(), began, ended: client.recorder.now(), request, outcome };
            client.recorder.record().calls.push(call);
            return Some(());
        }
        client.rest(20..100).await;
    }
    None
}

async fn hold(client: &mut Client, name: &str, lease: Lease, way: Way) {
    let (name, key) = (name.to_owned(), format!("{name}/{lease:x}"));
    let Some(own) = client.call(Op::read(Span::key(&key))).await else { return };
    let Some(created) = own.rows().next().map(|row| row.created) else { return };
    let [cell] = client.cells();
    let guards = vec![Guard { key, field: Field::Created, equals: created }];
    let guarded = Txn { guards, ..Txn::of([client.put_cell(&cell)]) };
    client.call(guarded).await;
    if way == Way::Election {
        client
            .call(Request::Proclaim { name: name.clone(), lease, created, value: client.recorder.value(20) })
            .await;
        client.call(Request::Leader { name: name.clone() }).await;
    }
    client.rest(0..400).await;
    client.call(Request::Unlock { name, lease, created, way }).await;
}

/// Waits behind a holder, gives the call up, and must then be out of the queue.
pub async fn cancel(mut client: Client) {
    for way in [Way::Lock, Way::Election] {
        let name = format!("{QUEUES}cancelled-{way:?}");
        let (Some(holder), Some(waiter)) = (client.grant(TTL).await, client.grant(TTL).await) else {
            continue;
        };
        let lock = |lease| Request::Lock { name: name.clone(), lease, way };
        if client.call(lock(holder)).await.is_none() {
            continue;
        }
        client.call_within(Duration::from_secs(2), lock(waiter)).await;
        client.rest(3000..3001).await;
        if let Some(queue) = client.call(Op::read(Span::prefix(&format!("{name}/")))).await {
            let has_left = queue.rows().all(|row| row.lease != waiter);
            client.recorder.demand_that(&[49], "a cancelled call leaves the queue", has_left, queue);
        }
    }
}

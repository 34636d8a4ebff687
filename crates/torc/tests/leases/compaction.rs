//! `Compact`.

use etcd_client::{Error, GetOptions, WatchOptions};
use nix::sys::signal::Signal;

use crate::leases::connect;
use crate::support::fleet::{Fleet, eventually};

fn is_compacted<T>(result: Result<T, Error>) -> bool {
    result.is_err_and(|error| error.to_string().contains("has been compacted"))
}

#[tokio::test]
async fn every_node_refuses_what_is_compacted_even_after_a_power_cut() -> Result<(), Error> {
    let mut fleet = Fleet::found(7).await;
    let mut client = connect(fleet.endpoint()).await;
    let old = client.put("key", "old", None).await?.header().unwrap().revision();
    let new = client.put("key", "new", None).await?.header().unwrap().revision();
    let at = |revision| Some(GetOptions::new().with_revision(revision));
    client.compact(new, None).await?;
    assert!(is_compacted(client.compact(new, None).await));

    for node in fleet.running() {
        let mut client = connect(node.client).await;
        let mut watch = client.watch("key", Some(WatchOptions::new().with_start_revision(old))).await?;
        assert!(watch.message().await?.unwrap().created());
        let cancelled = watch.message().await?.unwrap();
        assert_eq!((cancelled.canceled(), cancelled.compact_revision()), (true, new));
        assert!(is_compacted(client.get("key", at(old)).await));
        assert_eq!(client.get("key", at(new)).await?.kvs()[0].value(), b"new");
    }

    fleet.kill(0..7).await;
    (0..7).for_each(|number| fleet.start_after_power_cut(number));
    eventually(async || client.get("key", at(new)).await.map_err(|error| error.to_string())).await;
    assert!(is_compacted(client.get("key", at(old)).await));
    Ok(())
}

#[tokio::test]
async fn a_hold_outranks_only_a_compaction_that_comes_after_it() -> Result<(), Error> {
    let fleet = Fleet::found(6).await;
    let mut client = connect(fleet.endpoint()).await;
    let hold = async |node, revision| hold(&fleet, node, revision).await;
    let mut revisions = [0; 3];
    for revision in &mut revisions {
        *revision = client.put("key", "", None).await?.header().unwrap().revision();
    }
    let [compacted, held, latest] = revisions;
    let at = |revision| Some(GetOptions::new().with_revision(revision));

    client.compact(held, None).await?;
    for node in 0..6 {
        hold(node, compacted).await;
        assert!(is_compacted(connect(fleet[node].client).await.get("key", at(compacted)).await));
    }
    assert_eq!(hold(0, compacted).await, 410);
    assert_eq!(hold(0, 1 << 62).await, 400);

    // A node that cannot read the ring may have missed a compaction, so it must not vouch for the hold.
    fleet.nodes[1..].iter().for_each(|node| node.signal(Signal::SIGSTOP));
    // A signal takes a moment to stop all the threads of a process.
    let health = async || reqwest::get(format!("http://{}/health", fleet[0].client)).await.unwrap().status();
    eventually(async || (health().await != 200).then_some(()).ok_or("the ring still serves".into())).await;
    assert_eq!(hold(0, held).await, 503);
    fleet.nodes[1..].iter().for_each(|node| node.signal(Signal::SIGCONT));
    let answer = async || Some(hold(0, held).await).filter(|&status| status != 503).ok_or("no hold".into());
    assert_eq!(eventually(answer).await, 200);
    client.compact(latest, None).await?;
    client.get("key", at(held)).await?;
    assert!(is_compacted(client.get("key", at(compacted)).await));
    Ok(())
}

#[tokio::test]
async fn a_revision_that_has_expired_cannot_be_held_and_keeps_no_history() -> Result<(), Error> {
    let fleet = Fleet::found_with(5, &["--history-secs=2"]).await;
    let mut client = connect(fleet.endpoint()).await;
    let mut put_until_expired = async || {
        let revision = client.put("key", "", None).await.unwrap().header().unwrap().revision();
        eventually(async || {
            client.put("key", "", None).await.unwrap();
            let read = client.get("key", Some(GetOptions::new().with_revision(revision))).await;
            is_compacted(read).then_some(revision).ok_or("the revision is still readable".into())
        })
        .await
    };
    let expired = put_until_expired().await;
    for (node, revision) in [expired, 1, 0].into_iter().enumerate() {
        assert_eq!(hold(&fleet, node, revision).await, 410);
    }
    put_until_expired().await;
    Ok(())
}

async fn hold(fleet: &Fleet, node: usize, revision: i64) -> u16 {
    let url = format!("http://{}/hold/{revision}", fleet[node].client);
    reqwest::Client::new().post(url).send().await.unwrap().status().as_u16()
}

//! The watch calls of the five clients, and `etcdctl make-mirror`.

use std::process::Stdio;

use etcd_client::{Client, Error, EventType, GetOptions, WatchOptions};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use crate::clients::run_script;
use crate::support::fleet::{Fleet, eventually};
use crate::support::{Etcd, Ring, TIMEOUT, etcdctl};

#[test]
fn pythons_aetcd_watches() {
    run_script("python", "venv/bin/python", "watch_with_aetcd.py");
}

#[test]
fn pythons_etcd3gw_watches() {
    run_script("python", "venv/bin/python", "watch_with_etcd3gw.py");
}

#[test]
fn nodes_etcd3_watches() {
    run_script("node", "node", "watch-with-etcd3.js");
}

#[tokio::test]
async fn etcd_client_watches() -> Result<(), Error> {
    let ring = Ring::start(5);
    let mut client =
        Client::connect(Vec::from_iter(ring.endpoints.iter().map(ToString::to_string)), None).await?;
    client.put("grass/big", "bluestem", None).await?;
    let mut watch = client.watch("grass/", Some(WatchOptions::new().with_prefix().with_prev_key())).await?;
    let created = watch.message().await?.unwrap();
    assert!(created.created());

    client.delete("grass/big", None).await?;
    let response = watch.message().await?.unwrap();
    let [event] = response.events() else { panic!("{response:?}") };
    assert_eq!((event.event_type(), event.prev_kv().unwrap().value_str()?), (EventType::Delete, "bluestem"));

    watch.cancel(created.watch_id()).await?;
    assert!(watch.message().await?.unwrap().canceled());
    Ok(())
}

#[tokio::test]
async fn etcdctl_watch_goes_on_at_another_node_without_a_gap_or_a_repeat() {
    let mut fleet = Fleet::found(5).await;
    let mut client = Client::connect([fleet[4].client.to_string()], None).await.unwrap();
    let first = client.put("count", "0", None).await.unwrap().header().unwrap().revision();

    // It knows two nodes, and each is killed in turn.
    let mut watch = Command::from(etcdctl(fleet[0].client));
    watch.args(["--endpoints", &fleet[1].client.to_string(), "watch", "count", &format!("--rev={first}")]);
    let mut watch = watch.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut expect = async |count: usize| {
        for expected in ["PUT", "count", &count.to_string()] {
            assert_eq!(timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap(), expected);
        }
    };
    expect(0).await;
    for victim in [0, 1] {
        fleet.kill([victim]).await;
        let counts = 10 * victim + 1..=10 * victim + 10;
        for count in counts.clone() {
            client.put("count", count.to_string(), None).await.unwrap();
        }
        for count in counts {
            expect(count).await;
        }
        fleet.start(victim);
        fleet.await_whole().await;
    }
}

#[tokio::test]
async fn etcdctl_make_mirror_copies_a_ring_into_etcd_and_keeps_up() -> Result<(), Error> {
    let (ring, etcd) = (Ring::start(5), Etcd::start());
    let mut source = Client::connect([ring.endpoints[0].to_string()], None).await?;
    let mut mirror = Client::connect([etcd.endpoint.to_string()], None).await?;
    for number in 0..50 {
        source.put(format!("grass/{number}"), "old", None).await?;
    }

    let mut command = Command::from(etcdctl(ring.endpoints[1]));
    let _mirroring = command.args(["make-mirror", &etcd.endpoint.to_string()]).kill_on_drop(true).spawn()?;
    let contents = async |client: &mut Client| {
        let all = client.get("", Some(GetOptions::new().with_all_keys())).await.unwrap();
        Vec::from_iter(all.kvs().iter().map(|entry| (entry.key().to_vec(), entry.value().to_vec())))
    };
    for round in 0..2 {
        for number in 25..75 {
            source.put(format!("grass/{number}"), format!("round {round}"), None).await?;
            source.delete(format!("grass/{}", number * 7 % (60 + round)), None).await?;
        }
        let expected = contents(&mut source).await;
        eventually(async || {
            (contents(&mut mirror).await == expected).then_some(()).ok_or("it differs".into())
        })
        .await;
    }
    Ok(())
}

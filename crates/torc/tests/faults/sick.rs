//! A node that keeps being paused, as on a laptop or an overbooked host.

use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::support::client::{Client, Transport, put};
use crate::support::etcdctl;
use crate::support::fleet::{Fleet, eventually};

async fn keep_pausing(process: Pid) {
    loop {
        kill(process, Signal::SIGSTOP).unwrap();
        sleep(Duration::from_millis(700)).await;
        kill(process, Signal::SIGCONT).unwrap();
        sleep(Duration::from_millis(700)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_node_that_stays_slow_gives_up_its_seats_and_its_clients_until_it_is_well() {
    let fleet = Fleet::found_with(9, &["--sick-after-secs=3"]).await;
    let number = *fleet.await_members().await.last().unwrap();
    let victim = &fleet[number];
    let well = &fleet[(number + 1) % 9];
    let health = format!("http://{}/health", victim.client);
    let connected = Client::new(victim.client);
    connected.call(Transport::Grpc, &put("key", "before")).await.unwrap();

    let mut pauses = JoinSet::new();
    pauses.spawn(keep_pausing(victim.pid()));
    victim.await_log("gives up its replicas and its clients").await;
    eventually(async || {
        let has_left = !fleet.await_members().await.contains(&number);
        has_left.then_some(()).ok_or("it still has its seat".into())
    })
    .await;
    let concerns = fleet.status()["concerns"].to_string();
    assert!(concerns.contains(&format!("node{number} ({}) is sick", victim.client)), "{concerns}");
    assert_eq!(reqwest::get(&health).await.unwrap().status(), 503);
    connected.call(Transport::Grpc, &put("key", "sent away")).await.unwrap_err();
    for _ in 0..10 {
        let mut both = etcdctl(victim.client);
        both.arg(format!("--endpoints={}", well.client)).args(["put", "key", "elsewhere"]);
        assert!(both.output().unwrap().status.success());
    }

    pauses.shutdown().await;
    victim.signal(Signal::SIGCONT);
    victim.await_log("takes replicas and clients again").await;
    assert_eq!(reqwest::get(&health).await.unwrap().status(), 200);
    connected.call(Transport::Grpc, &put("key", "after")).await.unwrap();
}

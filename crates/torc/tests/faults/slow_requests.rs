//! A request that paused replicas have kept waiting is explained in the node's log, to its client, and by the benchmark.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::Value;
use tokio::time::sleep;
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::{ServerTiming, pb};

use crate::support::client::Client;
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

fn signal_a_majority(fleet: &Fleet, signal: Signal) {
    for number in 2..5 {
        fleet[number].signal(signal);
    }
}

#[tokio::test]
async fn the_log_and_the_client_learn_that_peers_were_silent() {
    let fleet = Fleet::found_with(5, &["--log-slow-requests=90ms"]).await;
    let mut kv = KvClient::new(Client::new(fleet[0].client).channel);
    let read = || pb::RangeRequest { key: "secret".into(), ..Default::default() };
    eventually(async || kv.range(read()).await.map_err(|status| status.to_string())).await;

    signal_a_majority(&fleet, Signal::SIGSTOP);
    let mut impatient = tonic::Request::new(read());
    impatient.set_timeout(Duration::from_secs(3));
    let refusal = kv.range(impatient).await.unwrap_err();
    let resume = async {
        sleep(Duration::from_secs(1)).await;
        signal_a_majority(&fleet, Signal::SIGCONT);
    };
    let (answer, ()) = tokio::join!(kv.range(read()), resume);

    let refused = ServerTiming::read(refusal.metadata().as_ref()).expect("a refusal is explained");
    assert_eq!(refused.cause, "read/peer_silent");
    let late = ServerTiming::read(answer.unwrap().metadata().as_ref()).expect("a late answer is explained");
    assert!(late.duration >= Duration::from_millis(90), "{late:?}");

    fleet[0].await_log("slow request: took").await;
    let log = fleet[0].log();
    // The node's own scans of leases are logged too.
    let is_refused_read =
        |line: &&str| line.contains("refused (deadline)") && line.contains(r#"kind="read""#);
    let line = log.lines().rfind(is_refused_read).expect("the refusal is logged");
    assert!((2..5).any(|number| line.contains(&format!("for {} in read", fleet[number].peer))), "{line}");
    assert!(!log.contains("secret"));
}

#[tokio::test]
async fn the_benchmark_gives_every_miss_a_cause() {
    let fleet = Fleet::found(5).await;
    let report = fleet.folder().join("report.json");
    let mut bench = torc();
    bench.args(["bench", "--articles=500", "--rate=200", "--duration=6"]);
    bench.arg(format!("--endpoints={}", fleet[0].client)).arg("--json").arg(&report);
    let mut bench = bench.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    while bench.try_wait().unwrap().is_none() {
        sleep(Duration::from_millis(1500)).await;
        signal_a_majority(&fleet, Signal::SIGSTOP);
        sleep(Duration::from_millis(500)).await;
        signal_a_majority(&fleet, Signal::SIGCONT);
    }

    let report: Value = serde_json::from_slice(&fs::read(report).unwrap()).unwrap();
    let operations = &report["operations"];
    let count = |count: &Value| count.as_u64().unwrap();
    for operation in operations.as_object().unwrap().values() {
        let missed: u64 = ["late", "errors", "shed"].iter().map(|field| count(&operation[field])).sum();
        assert_eq!(
            operation["misses_by_cause"].as_object().unwrap().values().map(count).sum::<u64>(),
            missed
        );
    }
    let causes = &operations["read"]["misses_by_cause"];
    assert!(causes.get("read/peer_silent").is_some(), "{causes}");
}

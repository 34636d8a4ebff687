//! A ring is restarted node by node under checked load, while nodes join, leave and die.
//!
//! By default there is only one binary, so this says nothing about any other release. `scripts/test-upgrade` sets
//! `PREVIOUS_TORC` to an earlier binary, with which the ring then begins. That can only pass if the two have a wire
//! version in common. If they have none, a ring is upgraded by stopping all its nodes, which `folders` tests.

use std::env;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc::{Sender, TryRecvError, channel};
use std::thread::{self, JoinHandle};

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::support::fleet::Fleet;
use crate::support::receipts::Receipts;
use crate::support::torc;
use crate::upgrade::{assert_kept_its_store, is_safe_to_stop};

const NODES: usize = 6;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ring_is_restarted_node_by_node_while_nodes_join_leave_and_die() {
    // Shows that two releases understand each other. It is off because building the last one compiles RocksDB
    // a second time. Turn it on before a release, with scripts/test-upgrade. See journal/decisions/upgrades.md, which
    // lists the changes that it caught.
    let previous = env::var_os("PREVIOUS_TORC").map(PathBuf::from);
    let mut fleet = Fleet::without_nodes(&["--segment-kib=512"]);
    (0..NODES).for_each(|_| add(&mut fleet, previous.clone()));
    fleet.await_whole().await;
    let endpoints = Vec::from_iter(fleet.running().map(|node| node.client));
    run_bench(&endpoints, "load");
    let traffic = Traffic::start(endpoints);
    let receipts = Receipts::default();
    let mut writers = receipts.keep_writing(&fleet);

    for number in 0..NODES / 2 {
        upgrade(&mut fleet, number, &receipts).await;
    }

    // While the ring is mixed, a node of each release joins and one of each goes, so data is copied both ways.
    add(&mut fleet, previous);
    add(&mut fleet, None);
    fleet.await_whole().await;
    assert!(fleet[NODES - 1].stop(Signal::SIGTERM).await.success());
    fleet.await_whole().await;
    fleet.kill([1]).await;
    receipts.await_more().await;
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;

    for number in (NODES / 2..NODES - 1).chain([NODES]) {
        upgrade(&mut fleet, number, &receipts).await;
    }
    traffic.finish();
    writers.shutdown().await;
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
    run_bench(&Vec::from_iter(fleet.running().map(|node| node.client)), "audit");

    // The protocol repeats what is lost, so it would hide a rare kind of packet that one side cannot read.
    for node in &fleet.nodes {
        assert!(!node.log().contains("not a packet"), "node{} could not read a peer's packet", node.number);
    }
}

fn add(fleet: &mut Fleet, program: Option<PathBuf>) {
    let number = fleet.prepare();
    fleet[number].program = program;
    fleet.start(number);
}

/// Every other node is killed, so that the new release also meets a folder that was not closed.
async fn upgrade(fleet: &mut Fleet, number: usize, receipts: &Receipts) {
    assert!(is_safe_to_stop(&fleet[number], 120));
    let before = listing(fleet, number);
    fleet[number].stop(if number.is_multiple_of(2) { Signal::SIGINT } else { Signal::SIGKILL }).await;
    fleet[number].program = None;
    fleet.start(number);
    receipts.await_more().await;
    fleet.await_whole().await;

    let after = listing(fleet, number);
    assert_eq!(after["id"].as_str().unwrap(), before["id"], "node{number} has come back as another node");
    assert_eq!(after["release"], env!("CARGO_PKG_VERSION"));
    assert_kept_its_store(&fleet[number]);
}

/// What `torc status` says of a node.
fn listing(fleet: &Fleet, number: usize) -> Value {
    let status = fleet.status();
    let mut nodes = status["nodes"].as_array().into_iter().flatten();
    let found = nodes.find(|node| node["client"] == json!(fleet[number].client));
    found.unwrap_or_else(|| panic!("node{number} is not in {status:#}")).clone()
}

/// Tallgrass's reads, pages, edits and watches, in short runs that each end with an audit.
struct Traffic {
    /// The runs go on until this is dropped.
    wanted: Sender<()>,
    runs: JoinHandle<()>,
}

impl Traffic {
    fn start(endpoints: Vec<SocketAddr>) -> Self {
        let (wanted, is_wanted) = channel();
        let runs = thread::spawn(move || {
            while is_wanted.try_recv() == Err(TryRecvError::Empty) {
                run_bench(&endpoints, "traffic,audit");
            }
        });
        Self { wanted, runs }
    }

    fn finish(self) {
        drop(self.wanted);
        self.runs.join().expect("the benchmark has failed");
    }
}

/// It fails on a wrong answer or an unclean audit.
fn run_bench(endpoints: &[SocketAddr], phases: &str) {
    let endpoints = Vec::from_iter(endpoints.iter().map(ToString::to_string)).join(",");
    let mut bench = torc();
    bench.args(["bench", "--endpoints", &endpoints, "--phases", phases, "--data-set=site", "--seed=1"]);
    bench.args(["--articles=1000", "--rate=400", "--mix=read=4,page=1,recent=1,edit=2"]);
    let output = bench.args(["--duration=10", "--watch-recent=2"]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
    println!("{said}");
}

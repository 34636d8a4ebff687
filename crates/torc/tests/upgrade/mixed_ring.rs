//! A ring is restarted node by node under checked load, while nodes join, leave and die.
//!
//! By default there is only one binary, so this says nothing about any other release. `scripts/test-upgrade` sets
//! `PREVIOUS_TORC` to an earlier binary, with which the ring then begins. That can only pass if the two have a wire
//! version in common. If they have none, a ring is upgraded by stopping all its nodes, which `folders` tests.

use std::env;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc::{Sender, TryRecvError, channel};
use std::thread::{self, JoinHandle};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use torc_cluster::{Process, Sandbox};
use torc_protocol::report::{Report, SeatReport};

use crate::support::cuts::{cut, heal};
use crate::support::fleet::{Fleet, eventually, fresh_loopback_ip};
use crate::support::receipts::Receipts;
use crate::support::{etcdctl, free_ports, said_by, torc};
use crate::upgrade::{assert_kept_its_store, is_safe_to_stop};

const NODES: usize = 6;

/// Shows that two releases understand each other. It is off because the last one has to be built first. Turn it on before
/// a release, with scripts/test-upgrade. See journal/decisions/upgrades.md, which lists the changes that it caught.
fn previous_torc() -> Option<PathBuf> {
    env::var_os("PREVIOUS_TORC").map(PathBuf::from)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ring_is_restarted_node_by_node_while_nodes_join_leave_and_die() {
    let previous = previous_torc();
    let mut fleet = Fleet::without_nodes(&["--segment-kib=512"]);
    (0..NODES).for_each(|_| add(&mut fleet, previous.clone()));
    fleet.await_whole().await;
    let mut gateways = [Gateway::start(&fleet, previous.clone()), Gateway::start(&fleet, None)];
    assert_serving(&gateways).await;
    let endpoints = fleet.running().map(|node| node.client).chain(gateways.iter().map(|it| it.client));
    let endpoints = Vec::from_iter(endpoints);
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
    assert_serving(&gateways).await;
    gateways[0].upgrade(&fleet).await;
    assert_serving(&gateways).await;
    traffic.finish();
    writers.shutdown().await;
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
    run_bench(&Vec::from_iter(fleet.running().map(|node| node.client)), "audit");

    assert_all_was_understood(&fleet);
}

/// Neither a detour's packets nor a recovery's orders travel on a connection whose version their two ends have agreed.
#[tokio::test]
async fn detours_and_a_recovery_work_in_the_middle_of_an_upgrade_as_root() {
    Sandbox::enter().unwrap();
    let mut fleet = Fleet::without_nodes(&[]);
    (0..5).for_each(|number| add(&mut fleet, previous_torc().filter(|_| number < 2)));
    fleet.await_rest().await;

    cut(&fleet, &[0], &[2, 3, 4]);
    for node in [&fleet[0], &fleet[2]] {
        eventually(async || {
            let answer = reqwest::get(format!("http://{}/node", node.client)).await.unwrap();
            let Report { detours, seats, .. } = answer.json().await.unwrap();
            let hears_all =
                |seat: &SeatReport| seat.silent_secs.iter().filter(|&&secs| secs < 3).count() == 5;
            let has_detour =
                detours.iter().any(|&(_, secs)| secs > 3) && seats.first().is_some_and(hears_all);
            has_detour.then_some(()).ok_or(format!("node{} has {detours:?} and {seats:?}", node.number))
        })
        .await;
    }
    heal();

    eventually(async || said_by(etcdctl(fleet[0].client).args(["put", "key", "value"]))).await;
    fleet.await_rest().await;
    fleet.give_up(1..4, "").await;
    for node in fleet.running() {
        assert_eq!(
            eventually(async || said_by(etcdctl(node.client).args(["get", "key"]))).await,
            "key\nvalue\n"
        );
    }
    assert_all_was_understood(&fleet);
}

fn assert_all_was_understood(fleet: &Fleet) {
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

struct Gateway {
    client: SocketAddr,
    flags: Vec<String>,
    process: Process,
}

impl Gateway {
    fn start(fleet: &Fleet, program: Option<PathBuf>) -> Self {
        let (ip, port) = (fresh_loopback_ip(), free_ports(2));
        let flags = vec![
            format!("--client={ip}:{port}"),
            format!("--listen={ip}:{}", port + 1),
            format!("--data={}/gateway-{ip}", fleet.folder().display()),
        ];
        let mut command = program.map_or_else(torc, Command::new);
        command.arg("gateway").args(&flags).arg(format!("--join={}", fleet[0].peer));
        let process = Process::spawn(&mut command, &fleet.folder().join("gateway.log")).unwrap();
        Self { client: (ip, port).into(), flags, process }
    }

    /// Its seed is now a node that has died, so it finds the ring only by what its folder holds.
    async fn upgrade(&mut self, fleet: &Fleet) {
        self.process.signal(Signal::SIGINT).unwrap();
        eventually(async || self.process.try_wait().unwrap().ok_or("the gateway still runs".into())).await;
        let mut command = torc();
        command.arg("gateway").args(&self.flags).arg(format!("--join={}", fleet[1].peer));
        self.process = Process::spawn(&mut command, &fleet.folder().join("gateway.log")).unwrap();
    }
}

/// The benchmark only counts the calls that fail.
async fn assert_serving(gateways: &[Gateway]) {
    for gateway in gateways {
        eventually(async || said_by(etcdctl(gateway.client).args(["put", "through a gateway", "yes"]))).await;
    }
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

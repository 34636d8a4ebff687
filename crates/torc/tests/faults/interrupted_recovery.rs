//! `torc recover` under load, while its command or a signer is killed, a second operator runs it too, or a cut heals.
//!
//! The command is stopped just before one of its orders, by `stop_at_post.c`. Each test takes one such moment. With
//! `TORC_SKIP_ORDERS=N` it takes the one N orders into its stage, so that `scripts/soak` can go through them all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{env, fs};

use bytes::Bytes;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::NamedTempFile;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use torc_etcd_api::pb;
use torc_protocol::api::LEAP;
use torc_protocol::report::Report;

use crate::support::client::{Client, Request, Transport, entries_of, everything, put, revision_of, txn};
use crate::support::fleet::{Fleet, Node, eventually};
use crate::support::torc;

const NODES: usize = 10;
const LIBRARY: &str = "stop_at_post.so";
/// Each is followed by the keys that the load writes there.
const BALLAST: u64 = 40;
/// How the command's line for each stage begins.
const SEALING: &str = "Pausing";
const INSTALLING: &str = "Restarting";
const MERGING: &str = "Waiting";

/// A ring of several segments, with a writer at every node.
struct Scene {
    fleet: Fleet,
    /// The revision of each transaction that was acknowledged.
    acknowledged: Arc<Mutex<BTreeMap<u64, i64>>>,
    writers: JoinSet<()>,
    /// One of the members that have come back.
    rebooted: usize,
}

impl Scene {
    /// The members of one segment have lost power, and one of them has stayed dark. So a recovery loses nothing,
    /// even if one more node dies.
    async fn set() -> Self {
        // The balancer may move a seat of the chosen group just before the power fails. Such a ring needs no recovery.
        for _ in 0..5 {
            let mut scene = Self::under_load().await;
            let members = scene.spread_out_group().await;
            scene.fleet.kill(members.clone()).await;
            members[1..].iter().for_each(|&member| scene.fleet.start_after_power_cut(member));
            scene.rebooted = members[1];
            scene.fleet.await_meeting().await;
            if scene.is_still_a_group(&members).await {
                return scene;
            }
        }
        panic!("five times in a row, the group had changed before it lost power");
    }

    /// Whether all but the first, which is dark, have a seat for the same keys in a view of exactly these members.
    async fn is_still_a_group(&self, members: &[usize]) -> bool {
        let peers = BTreeSet::from_iter(members.iter().map(|&member| self.fleet[member].peer));
        let mut ranges = Vec::new();
        for &member in &members[1..] {
            let report = report_of(&self.fleet[member]).await;
            let seats = report.seats.into_iter().filter(|seat| {
                BTreeSet::from_iter(seat.members.iter().map(|(peer, _)| peer.address)) == peers
            });
            let seats = seats.inspect(|seat| assert!(!seat.voting, "it votes without a full roll call"));
            ranges.push(Vec::from_iter(seats.map(|seat| seat.range)));
        }
        ranges[0].iter().any(|range| ranges.iter().all(|its| its.contains(range)))
    }

    async fn under_load() -> Self {
        let fleet = Fleet::found_with(NODES, &["--segment-kib=16"]).await;
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/stop_at_post.c");
        let flags = ["-shared", "-fPIC", source, "-o", LIBRARY];
        assert!(Command::new("cc").args(flags).current_dir(fleet.folder()).status().unwrap().success());
        let client = Client::new(fleet.endpoint());
        for number in 0..BALLAST {
            let request = put(format!("{number:02}"), vec![0; 4000]);
            eventually(async || client.call(Transport::Grpc, &request).await.map_err(|it| it.message)).await;
        }
        let mut scene = Self { fleet, acknowledged: Arc::default(), writers: JoinSet::new(), rebooted: 0 };
        for node in scene.fleet.running() {
            scene.writers.spawn(keep_writing(Client::new(node.client), scene.acknowledged.clone()));
        }
        scene.await_more().await;

        scene
    }

    /// The members of a segment without which some other segment still serves, so that the seal meets commits.
    async fn spread_out_group(&self) -> Vec<usize> {
        eventually(async || {
            let status = self.fleet.status();
            let members = |segment: &Value| {
                let clients: Vec<SocketAddr> = serde_json::from_value(segment["members"].clone()).unwrap();
                Vec::from_iter((0..NODES).filter(|&it| clients.contains(&self.fleet[it].client)))
            };
            let groups = Vec::from_iter(status["segments"].as_array().into_iter().flatten().map(members));
            let spares_another = |group: &&Vec<usize>| {
                groups.iter().any(|other| other.iter().filter(|it| !group.contains(it)).count() >= 3)
            };
            let whole = groups.iter().filter(|group| group.len() == 5).find(spares_another);
            whole.cloned().ok_or(format!("nothing has spread: {status:#}"))
        })
        .await
    }

    async fn await_more(&self) {
        let count = || self.acknowledged.lock().unwrap().len();
        let goal = count() + 50;
        eventually(async || (count() >= goal).then_some(()).ok_or("nothing is acknowledged".into())).await
    }

    /// Ends the load, and gives the revision of each key. Every node must list the same.
    async fn listing(&mut self) -> BTreeMap<Bytes, i64> {
        self.await_more().await;
        self.writers.shutdown().await;
        self.fleet.await_whole().await;
        // A write that was on its way may still commit, so all nodes are asked about one revision.
        let mut range = everything();
        let mut listings = Vec::new();
        for node in self.fleet.running() {
            let (client, read) = (Client::new(node.client), Request::RequestRange(range.clone()));
            let answer =
                eventually(async || client.call(Transport::Grpc, &read).await.map_err(|it| it.message));
            let answer = answer.await;
            if range.revision == 0 {
                range = pb::RangeRequest { revision: revision_of(&answer), ..range };
            }
            let entries = entries_of(&answer).into_iter().map(|entry| (entry.key, entry.mod_revision));
            listings.push(BTreeMap::from_iter(entries));
        }
        assert!(listings.iter().all(|listing| *listing == listings[0]), "the nodes list different keys");
        listings.remove(0)
    }

    async fn assert_nothing_lost(mut self) {
        let listing = self.listing().await;
        let (first, last) = (listing.values().min().unwrap(), listing.values().max().unwrap());
        assert!(last - first < LEAP.as_micros() as i64 / 2, "the ring's time has leapt");
        let revisions = |name| keys_of(name).map(|key| listing.get(key.as_bytes()).copied());
        for key in listing.keys().map(|key| str::from_utf8(key).unwrap()) {
            if let Some(name) = key.split('/').nth(1) {
                let [first, second] = revisions(name.parse().unwrap());
                assert_eq!(first, second, "the transaction of {key} is kept in part");
            }
        }
        for (&name, &revision) in self.acknowledged.lock().unwrap().iter() {
            assert_eq!(revisions(name), [Some(revision); 2], "an acknowledged write is lost");
        }
        assert_eq!(listing.keys().filter(|key| key.len() == 2).count() as u64, BALLAST);
    }

    fn recover(&self) -> Recovery {
        Recovery::start(torc(), self.fleet.endpoint(), &[])
    }

    /// Returns once the command has stopped, or has ended before it got so far.
    async fn recover_until(&self, stage: &str, orders: usize) -> Recovery {
        self.recover_at(self.fleet.endpoint(), &[], stage, orders).await
    }

    async fn recover_at(&self, endpoint: SocketAddr, flags: &[&str], stage: &str, orders: usize) -> Recovery {
        let skipped = env::var("TORC_SKIP_ORDERS").ok();
        let mut command = torc();
        command.env("LD_PRELOAD", self.fleet.folder().join(LIBRARY)).env("AFTER_LINE", stage);
        command.env("POSTS", skipped.clone().unwrap_or(orders.to_string()));
        let recovery = Recovery::start(command, endpoint, flags);
        let state = eventually(async || {
            let stat = fs::read_to_string(format!("/proc/{}/stat", recovery.process.id())).unwrap();
            [") T ", ") Z "].into_iter().find(|state| stat.contains(state)).ok_or(recovery.said())
        });
        assert!(state.await == ") T " || skipped.is_some(), "it never stopped: {}", recovery.said());
        recovery
    }
}

async fn report_of(node: &Node) -> Report {
    reqwest::get(format!("http://{}/node", node.client)).await.unwrap().json().await.unwrap()
}

/// What one transaction writes, mostly in two segments.
fn keys_of(name: u64) -> [String; 2] {
    [(name, "a"), (name / BALLAST, "b")].map(|(place, end)| format!("{:02}/{name}/{end}", place % BALLAST))
}

async fn keep_writing(client: Client, acknowledged: Arc<Mutex<BTreeMap<u64, i64>>>) {
    loop {
        let name = rand::random::<u64>();
        let request = txn(keys_of(name).map(|key| put(key, "")));
        if let Ok(Ok(answer)) =
            timeout(Duration::from_millis(300), client.call(Transport::Grpc, &request)).await
        {
            acknowledged.lock().unwrap().insert(name, revision_of(&answer));
        }
        sleep(Duration::from_millis(20)).await;
    }
}

/// One run of the command. It is killed when it is dropped.
struct Recovery {
    process: Child,
    output: NamedTempFile,
}

impl Recovery {
    fn start(mut command: Command, endpoint: SocketAddr, flags: &[&str]) -> Self {
        let output = NamedTempFile::new().unwrap();
        let file = || output.as_file().try_clone().unwrap();
        command.args(["recover", &format!("--endpoint={endpoint}")]).args(flags);
        // The operator confirms the first question, and a second.
        let answers = NamedTempFile::new().unwrap();
        fs::write(&answers, "recover\nrecover\n").unwrap();
        command.stdin(answers.reopen().unwrap());
        Self { process: command.stdout(file()).stderr(file()).spawn().unwrap(), output }
    }

    fn said(&self) -> String {
        fs::read_to_string(&self.output).unwrap()
    }

    async fn finish_without_loss(self) {
        let said = self.finish().await.unwrap();
        assert!(!said.contains("LOST"), "{said}");
    }

    /// Lets it go on to its end. Gives what it printed, as an error if it failed.
    async fn finish(mut self) -> Result<String, String> {
        kill(Pid::from_raw(self.process.id().cast_signed()), Signal::SIGCONT).unwrap();
        let status = eventually(async || self.process.try_wait().unwrap().ok_or_else(|| self.said())).await;
        let said = self.said();
        if status.success() { Ok(said) } else { Err(said) }
    }
}

impl Drop for Recovery {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

async fn kill_the_command(stage: &str, orders: usize) {
    let scene = Scene::set().await;
    drop(scene.recover_until(stage, orders).await);
    // The last orders may still be on their way.
    sleep(Duration::from_secs(1)).await;
    let mut is_paused = false;
    for node in scene.fleet.running() {
        let metrics = eventually(async || {
            reqwest::get(format!("http://{}/metrics", node.client)).await.map_err(|error| error.to_string())
        });
        is_paused |= metrics.await.text().await.unwrap_or_default().contains("\ntorc_sealed 1");
    }
    assert!(is_paused || stage != SEALING || env::var_os("TORC_SKIP_ORDERS").is_some());
    if is_paused {
        // Unless the signers that missed the plan fetch it meanwhile.
        let status = scene.fleet.status();
        let asks_for_rerun = status["concerns"].to_string().contains("again, with the same flags");
        assert!(asks_for_rerun || stage != SEALING, "{status:#}");
    }
    scene.recover().finish_without_loss().await;
    scene.assert_nothing_lost().await;
}

/// The victim is a member of the segment that waits, and so is needed for the merge. It may be the entrance.
async fn kill_a_signer(stage: &str, orders: usize) {
    let mut scene = Scene::set().await;
    let recovery = scene.recover_until(stage, orders).await;
    scene.fleet.kill([scene.rebooted]).await;
    recovery.finish_without_loss().await;
    scene.assert_nothing_lost().await;
}

/// The second operator's command runs while the first is stopped, and the first then goes on.
async fn run_twice(stage: &str, orders: usize) {
    let scene = Scene::set().await;
    let first = scene.recover_until(stage, orders).await;
    scene.recover().finish_without_loss().await;
    if let Err(said) = first.finish().await {
        assert!(said.contains("taken over"), "{said}");
    }
    scene.assert_nothing_lost().await;
}

macro_rules! at_each_stage {
    ($($story:ident),*) => {$(
        mod $story {
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn while_sealing() {
                super::$story(super::SEALING, 4).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn while_installing() {
                super::$story(super::INSTALLING, 3).await;
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn while_merging() {
                super::$story(super::MERGING, 0).await;
            }
        }
    )*};
}
at_each_stage!(kill_the_command, kill_a_signer, run_twice);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn yes_waits_for_a_slow_node_and_does_not_put_it_out() {
    let scene = Scene::set().await;
    let recovery = scene.recover_at(scene.fleet.endpoint(), &["--yes"], INSTALLING, 0).await;
    scene.fleet[scene.rebooted].signal(Signal::SIGSTOP);
    let wake = async {
        sleep(Duration::from_secs(18)).await;
        scene.fleet[scene.rebooted].signal(Signal::SIGCONT);
    };
    let said = tokio::join!(recovery.finish(), wake).0.unwrap();
    assert_eq!(said.matches(SEALING).count(), 1, "{said}");
    scene.assert_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn yes_does_not_confirm_that_a_further_node_is_out() {
    let mut scene = Scene::set().await;
    let recovery = scene.recover_at(scene.fleet.endpoint(), &["--yes"], SEALING, 0).await;
    scene.fleet.kill([scene.rebooted]).await;
    let said = recovery.finish().await.unwrap_err();
    assert!(said.contains("nothing was changed; --yes has confirmed only"), "{said}");
    scene.recover().finish_without_loss().await;
    scene.assert_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_power_fails_again_while_the_nodes_are_sealed() {
    let mut scene = Scene::set().await;
    drop(scene.recover_until(INSTALLING, 0).await);
    let numbers = Vec::from_iter(scene.fleet.running().map(|node| node.number));
    scene.fleet.kill(numbers.clone()).await;
    numbers.iter().for_each(|&number| scene.fleet.start_after_power_cut(number));
    scene.fleet.await_meeting().await;
    scene.recover().finish_without_loss().await;
    scene.assert_nothing_lost().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_operators_begin_at_the_same_moment() {
    let scene = Scene::set().await;
    let (first, second) = tokio::join!(scene.recover_until(SEALING, 0), scene.recover_until(SEALING, 0));
    let outcomes = <[_; 2]>::from(tokio::join!(first.finish(), second.finish()));
    assert!(outcomes.iter().any(Result::is_ok), "{outcomes:?}");
    assert!(
        outcomes.iter().all(|it| it.as_ref().err().is_none_or(|said| said.contains("taken over"))),
        "{outcomes:?}"
    );
    scene.assert_nothing_lost().await;
}

mod as_root {
    use torc_cluster::Sandbox;

    use super::*;
    use crate::support::cuts::{cut, heal};

    /// Only the side that the recovery leaves out writes it.
    const FAR_KEY: &str = "00far";

    /// Cuts the ring in halves, of which the second serves [`FAR_KEY`]. It begins with three members of that key's group.
    async fn cut_off_a_majority(fleet: &Fleet) -> (Vec<usize>, Vec<usize>) {
        eventually(async || {
            let members = voters_among(fleet, &Vec::from_iter(0..NODES)).await;
            if members.len() != 5 {
                return Err(format!("{members:?} vote"));
            }
            let others = Vec::from_iter((0..NODES).filter(|number| !members.contains(number)));
            let (near, far) =
                ([&members[..2], &others[..3]].concat(), [&members[2..], &others[3..]].concat());
            cut(fleet, &near, &far);

            // A move of one of the three seats may have been accepted before the cut, and take effect only after it.
            let is_majority = eventually(async || match voters_among(fleet, &far).await.len() {
                0..3 => Ok(false),
                5 => Ok(true),
                voters => Err(format!("{voters} voters do not repair their group")),
            });
            if is_majority.await {
                return Ok((near, far));
            }
            heal();
            fleet.await_whole().await;
            Err("the group had changed before the cut".to_owned())
        })
        .await
    }

    /// Those of these nodes that say that they vote on [`FAR_KEY`].
    async fn voters_among(fleet: &Fleet, numbers: &[usize]) -> Vec<usize> {
        let mut voters = Vec::new();
        for &number in numbers {
            let seats = report_of(&fleet[number]).await.seats;
            if seats.iter().any(|seat| seat.voting && seat.range.contains(FAR_KEY.as_bytes())) {
                voters.push(number);
            }
        }
        voters
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_cut_heals_after_a_recovery_on_one_side_of_it() {
        Sandbox::enter().unwrap();
        let mut scene = Scene::under_load().await;
        scene.spread_out_group().await;
        let (near, far) = cut_off_a_majority(&scene.fleet).await;

        // The operator is not to see the far side, which then goes on serving.
        far.iter().for_each(|&number| scene.fleet[number].signal(Signal::SIGSTOP));
        let flags = ["--not-a-partition", "--give-up-older-data", "--found-anew"];
        let recovery = scene.recover_at(scene.fleet[near[0]].client, &flags, SEALING, 0).await;
        far.iter().for_each(|&number| scene.fleet[number].signal(Signal::SIGCONT));
        assert!(recovery.finish().await.unwrap().contains("LOST"));
        let (client, write) = (Client::new(scene.fleet[far[0]].client), put(FAR_KEY, ""));
        let written =
            eventually(async || client.call(Transport::Grpc, &write).await.map_err(|it| it.message));
        let new_era = revision_of(&written.await) + LEAP.as_micros() as i64 / 2;

        heal();
        for &number in &far[..3] {
            assert_eq!(scene.fleet[number].ended().await.code(), Some(5));
        }
        // Those of them that hold nothing follow into the new era.
        scene.fleet.kill(far[3..].iter().copied()).await;
        let listing = scene.listing().await;
        assert!(!listing.contains_key(FAR_KEY.as_bytes()));
        let acknowledged = scene.acknowledged.lock().unwrap();
        assert!(acknowledged.values().any(|&revision| revision > new_era));
        for (&name, &revision) in acknowledged.iter().filter(|&(_, &revision)| revision > new_era) {
            assert_eq!(keys_of(name).map(|key| listing.get(key.as_bytes()).copied()), [Some(revision); 2]);
        }
    }
}

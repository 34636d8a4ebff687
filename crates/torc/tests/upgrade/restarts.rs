//! What an upgrade rests on: restarts in turn, and plain words about a release that does not fit.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use tokio::task::JoinSet;
use torc_node::{ClaimOrder, STOP_CLAIM, STOP_CLAIM_LASTS};

use crate::support::fleet::{Fleet, eventually};
use crate::support::receipts::Receipts;
use crate::support::{etcdctl, torc};
use crate::upgrade::is_safe_to_stop;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_restart_in_turn_under_load_each_when_it_is_safe() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::default();
    let _writers = receipts.keep_writing(&fleet);
    for number in 0..5 {
        assert!(is_safe_to_stop(&fleet[number], 120));
        assert!(fleet[number].stop(Signal::SIGINT).await.success());
        assert!(!is_safe_to_stop(&fleet[(number + 1) % 5], 0));
        receipts.await_more().await;
        fleet.start(number);
    }
    receipts.assert_honoured(&fleet).await;
}

/// What donors do after an upgrade, all at once and with nothing but their invitations.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn donors_who_restart_at_the_same_moment_take_turns() {
    let mut fleet = Fleet::found_with_tls(5).await;
    let ask = |number: usize| {
        let mut question = tokio::process::Command::from(torc());
        question.args(["safe-to-stop", "--wait-secs=300", &format!("--endpoint={}", fleet[number].client)]);
        question.arg("--cert").arg(&fleet[number].invitation).kill_on_drop(true);
        async move { (number, question.output().await.unwrap()) }
    };
    let mut waiting = JoinSet::from_iter((0..5).map(ask));
    while let Some(answer) = waiting.join_next().await {
        let (number, output) = answer.unwrap();
        assert!(output.status.success(), "{output:?}");
        // Longer than the question takes, as for a person who has yet to type the restart.
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(fleet[number].stop(Signal::SIGINT).await.success());
        let other = waiting.try_join_next();
        assert!(other.is_none(), "node{number} was told to go ahead together with {other:?}");
        fleet.start(number);
    }
    fleet.await_whole().await;
}

#[tokio::test]
async fn only_a_yes_that_is_meant_keeps_the_neighbours_waiting_even_if_it_came_through_another_node() {
    let fleet = Fleet::found_with(5, &["--advertise-client=127.0.0.1:1"]).await;
    let ask = |number: usize, via: usize, flags: &[&str]| {
        let nodes = [format!("--endpoint={}", fleet[number].peer), format!("--via={}", fleet[via].client)];
        let output = torc().arg("safe-to-stop").args(nodes).args(flags).output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    };
    ask(0, 3, &["--wait-secs=30", "--dry-run"]).unwrap();
    ask(1, 3, &["--wait-secs=30"]).unwrap();
    for flags in [&[][..], &["--dry-run"]] {
        let refusal = ask(2, 4, flags).unwrap_err();
        assert!(refusal.contains("node1") && refusal.contains("about to be stopped"), "{refusal}");
    }
    ask(1, 4, &["--wait-secs=30"]).unwrap();
}

#[tokio::test]
async fn a_second_question_that_fails_leaves_the_first_ones_turn() {
    let fleet = Fleet::found(5).await;
    let ask = |wait_secs: u32| {
        let mut question = tokio::process::Command::from(torc());
        question.args(["safe-to-stop", &format!("--wait-secs={wait_secs}")]);
        question.arg(format!("--endpoint={}", fleet[0].client)).output()
    };
    let has_turn = async || {
        let url = format!("http://{}{STOP_CLAIM}{}", fleet[0].client, fleet[0].peer);
        reqwest::Client::new()
            .post(url)
            .json(&ClaimOrder::Look)
            .send()
            .await
            .unwrap()
            .json::<bool>()
            .await
            .unwrap()
    };
    assert!(ask(300).await.unwrap().status.success());
    let answered = Instant::now();

    // The question waits a second or more for heartbeats after it has made its claim.
    let pause = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        fleet[1].signal(Signal::SIGSTOP);
    };
    tokio::join!(ask(0), pause).0.unwrap();
    assert!(has_turn().await || answered.elapsed() > STOP_CLAIM_LASTS / 2);
}

/// A ring of five that is at rest, and a spare that has just been told that it may be stopped. Also gives when it asked.
async fn with_a_spare_that_may_stop() -> (Fleet, usize, Instant) {
    let fleet = Fleet::found(6).await;
    fleet.await_rest().await;
    let members = fleet.await_members().await;
    let (spare, asked) = ((0..6).find(|number| !members.contains(number)).unwrap(), Instant::now());
    assert!(is_safe_to_stop(&fleet[spare], 120));
    (fleet, spare, asked)
}

#[tokio::test]
async fn a_spare_that_may_be_stopped_displaces_no_voter_until_it_has_restarted() {
    let (mut fleet, spare, asked) = with_a_spare_that_may_stop().await;
    // The first node is asked for the status.
    let leaver = if spare == 1 { 2 } else { 1 };
    fleet[leaver].signal(Signal::SIGTERM);
    tokio::time::sleep(Duration::from_secs(8)).await;
    let members = fleet.await_members().await;
    let is_displaced = members.contains(&spare) && !members.contains(&leaver);
    assert!(!is_displaced || asked.elapsed() > STOP_CLAIM_LASTS, "the spare has taken a voter's seat");
    fleet[spare].stop(Signal::SIGINT).await;
    fleet.start(spare);
    eventually(async || fleet.members().contains(&spare).then_some(()).ok_or("the spare has no seat".into()))
        .await;
}

#[tokio::test]
async fn a_spare_that_may_be_stopped_still_takes_the_seat_of_a_dead_member() {
    let (mut fleet, spare, _) = with_a_spare_that_may_stop().await;
    let url = format!("http://{}{STOP_CLAIM}{}", fleet[spare].client, fleet[spare].peer);
    fleet.kill([(spare + 1) % 6]).await;
    eventually(async || {
        reqwest::Client::new().post(&url).json(&ClaimOrder::Make(1)).send().await.unwrap();
        fleet.members().contains(&spare).then_some(()).ok_or("the spare has no seat".into())
    })
    .await;
}

#[tokio::test]
async fn a_leaver_waits_for_the_claim_on_the_only_spare_to_lapse() {
    let (mut fleet, spare, _) = with_a_spare_that_may_stop().await;
    let leaver = if spare == 1 { 2 } else { 1 };
    fleet[leaver].signal(Signal::SIGTERM);
    tokio::time::sleep(STOP_CLAIM_LASTS).await;
    assert!(fleet[leaver].ended().await.success(), "the leaver has given up");
    assert!(fleet.await_members().await.contains(&spare));
}

/// An open bug: nothing tells a member that is dead from one that comes back before the stop.
#[tokio::test]
#[should_panic(expected = "a node that may be stopped has the seat of one that runs")]
async fn a_spare_that_may_be_stopped_keeps_no_seat_of_a_member_that_was_only_paused() {
    let (fleet, spare, _) = with_a_spare_that_may_stop().await;
    let url = format!("http://{}{STOP_CLAIM}{}", fleet[spare].client, fleet[spare].peer);
    let paused = if spare == 1 { 2 } else { 1 };
    fleet[paused].signal(Signal::SIGSTOP);
    eventually(async || {
        reqwest::Client::new().post(&url).json(&ClaimOrder::Make(1)).send().await.unwrap();
        fleet.members().contains(&spare).then_some(()).ok_or("the spare has no seat".into())
    })
    .await;
    fleet[paused].signal(Signal::SIGCONT);
    fleet.await_meeting().await;
    let members = fleet.await_members().await;
    assert!(!members.contains(&spare), "a node that may be stopped has the seat of one that runs");
}

/// An open bug: nothing tells a claim that was abandoned from one whose stop is late.
#[tokio::test]
#[should_panic(expected = "two members may be stopped")]
async fn a_turn_lasts_until_its_node_is_stopped() {
    let fleet = Fleet::found(5).await;
    assert!(is_safe_to_stop(&fleet[0], 120));
    assert!(!is_safe_to_stop(&fleet[1], 180), "two members may be stopped");
}

async fn await_complaint(fleet: &Fleet, words: &str) {
    eventually(async || {
        let (log, concerns) = (fleet[0].log(), fleet.status()["concerns"].to_string());
        (log.contains(words) && concerns.contains(words)).then_some(()).ok_or(concerns)
    })
    .await
}

#[tokio::test]
async fn a_node_says_that_a_caller_is_too_new_and_that_its_seed_is_too_old() {
    let mut fleet = Fleet::found(5).await;
    let mut caller = TcpStream::connect(fleet[0].peer).unwrap();
    caller.write_all(b"torc\xf0\xf1\0\x07\0").and_then(|()| caller.read_to_end(&mut Vec::new())).unwrap();
    drop(caller);
    await_complaint(&fleet, "too new").await;

    let seed = TcpListener::bind("127.0.0.1:0").unwrap();
    fleet.kill(0..5).await;
    std::fs::remove_dir_all(&fleet[0].data).unwrap();
    fleet[0].start(&[format!("--join={}", seed.local_addr().unwrap())]);
    let (mut call, _) = seed.accept().unwrap();
    call.write_all(b"torc\0\x01\0\x07\0").unwrap();
    await_complaint(&fleet, "too old").await;
}

/// Greets a node as a member of a much later release would, whose ring has had one recovery. Returns the node's answer.
fn greet_from_a_later_era(node: SocketAddr, ring: u64) -> Vec<u8> {
    let eras = [[0; 12], [0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 9]].concat();
    let hello = [&b"torc\xf0\xf1\0\x07\x80\0\x22"[..], &ring.to_be_bytes(), &[0, 2], &eras].concat();
    let (mut caller, mut answer) = (TcpStream::connect(node).unwrap(), Vec::new());
    _ = caller.write_all(&hello).and_then(|()| caller.read_to_end(&mut answer));
    answer
}

fn ring_of(fleet: &Fleet, certificates: &str) -> u64 {
    let mut get = etcdctl(fleet.endpoint());
    get.current_dir(fleet.folder()).args(["get", "k", "-w", "json"]).args(certificates.split_whitespace());
    let answer: serde_json::Value = serde_json::from_slice(&get.output().unwrap().stdout).unwrap();
    answer["header"]["cluster_id"].as_u64().unwrap()
}

#[tokio::test]
async fn a_node_stops_when_another_release_greets_it_from_a_later_era_of_its_own_ring() {
    let mut fleet = Fleet::found(5).await;
    let ring = ring_of(&fleet, "");
    let answer = greet_from_a_later_era(fleet[1].peer, !ring);
    assert_eq!(answer[11..], [&ring.to_be_bytes()[..], &[0, 1], &[0; 12]].concat());
    greet_from_a_later_era(fleet[2].peer, ring);
    assert_eq!(fleet[2].ended().await.code(), Some(5));
    assert!(fleet[2].log().contains("this node is out") && !fleet[1].log().contains("paused for a recovery"));
}

#[tokio::test]
async fn a_caller_without_an_invitation_cannot_stop_a_node_by_its_hello() {
    let fleet = Fleet::found_with_tls(5).await;
    let ring = ring_of(&fleet, &fleet.authority("certify reader --role read-only"));
    assert!(!greet_from_a_later_era(fleet[1].peer, ring).starts_with(b"torc"));
    tokio::time::sleep(Duration::from_secs(1)).await;
    fleet.await_whole().await;
    assert!(!fleet[1].log().contains("paused for a recovery"));
}

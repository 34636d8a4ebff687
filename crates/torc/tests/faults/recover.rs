//! Ranges without a majority refuse until an operator gives their missing members up.

use std::io::{BufRead, BufReader, Seek, Write};
use std::process::{Command, Stdio};
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::Value;
use torc_cluster::Sandbox;
use torc_etcd_api::pb;
use torc_etcd_api::pb::kv_client::KvClient;

use crate::faults::receipts::Receipts;
use crate::support::client::{Client, Request, Transport, entries_of, everything, put, revision_of, txn};
use crate::support::cuts::cut;
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

/// Long enough for the failure detector to give its verdict and for any repair to begin.
const REFUSAL_DEADLINE: Duration = Duration::from_secs(8);

/// Whether `torc recover` succeeds when it is given this answer, and what it prints.
fn recover(fleet: &Fleet, answer: &str) -> (bool, String) {
    recover_with(fleet, &[], answer)
}

pub fn recover_with(fleet: &Fleet, flags: &[&str], answer: &str) -> (bool, String) {
    let mut stdin = tempfile::tempfile().unwrap();
    writeln!(stdin, "{answer}").and_then(|()| stdin.rewind()).unwrap();
    let output = torc()
        .args(["recover", &format!("--endpoint={}", fleet.endpoint())])
        .args(flags)
        .stdin(stdin)
        .output();
    let output = output.unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

pub async fn assert_refuses(fleet: &Fleet) {
    fn with_deadline<T>(message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        request.set_timeout(REFUSAL_DEADLINE);
        request
    }
    let mut reader = KvClient::new(Client::new(fleet.endpoint()).channel);
    let mut writer = reader.clone();
    let put = pb::PutRequest { key: "refused".into(), ..Default::default() };
    let (read, written) =
        tokio::join!(reader.range(with_deadline(everything())), writer.put(with_deadline(put)));
    assert!(read.is_err() && written.is_err(), "{read:?} {written:?}");
}

#[tokio::test]
async fn a_lost_majority_refuses_until_its_loss_is_confirmed() {
    let mut fleet = Fleet::found(8).await;
    Receipts::collect(&fleet).await;
    let (succeeded, said) = recover(&fleet, "");
    assert!(succeeded && said.contains("nothing to recover"), "{said}");
    let members = fleet.await_members().await;
    fleet.kill(members[..3].iter().copied()).await;

    let (succeeded, said) = recover(&fleet, "no");
    assert!(!succeeded && said.contains("MAY BE LOST") && said.contains("nothing was changed"), "{said}");
    assert_refuses(&fleet).await;

    let (succeeded, said) = recover(&fleet, "recover");
    assert!(succeeded && said.contains("serve again"), "{said}");
    fleet.await_whole().await;
    Receipts::collect(&fleet).await.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn the_command_and_the_nodes_name_a_window_that_holds_a_lost_write() {
    let mut fleet = Fleet::found(5).await;
    let write = async |fleet: &Fleet, key| {
        let (client, request) = (Client::new(fleet.endpoint()), put(key, ""));
        revision_of(
            &eventually(async || client.call(Transport::Grpc, &request).await.map_err(|it| it.message)).await,
        )
    };
    write(&fleet, "kept").await;
    for number in 0..2 {
        fleet[number].stop(Signal::SIGINT).await;
    }
    let lost = write(&fleet, "lost").await;
    fleet.kill(2..5).await;
    (0..2).for_each(|number| fleet.start(number));
    (0..3).for_each(|_| fleet.add());
    fleet.await_meeting().await;

    let (succeeded, said) = recover_with(&fleet, &["--not-a-partition"], "recover");
    assert!(succeeded, "{said}");
    let number_after = |name| -> i64 {
        let rest = said.split_once(name).unwrap_or_else(|| panic!("{said}")).1;
        rest.split([' ', '.']).next().unwrap().parse().unwrap()
    };
    let [first, last] = ["min_mod_revision=", "max_mod_revision="].map(number_after);
    assert!((first..=last).contains(&lost) && last < write(&fleet, "later").await, "{lost} {said}");
    for node in fleet.running() {
        node.await_log(&format!("revisions from {first} to {last} may have been kept only in part")).await;
    }
}

/// To the others, paused nodes are just like nodes behind a partition.
#[tokio::test]
async fn no_majority_is_given_up_unasked_while_most_of_the_ring_is_silent() {
    let fleet = Fleet::found(5).await;
    let receipts = Receipts::collect(&fleet).await;
    (2..5).for_each(|number| fleet[number].signal(Signal::SIGSTOP));
    let endpoint = format!("--endpoint={}", fleet[0].client);
    eventually(async || {
        let said = String::from_utf8(torc().args(["status", &endpoint]).output().unwrap().stdout).unwrap();
        (said.contains("looks like a partition") && !said.contains("torc recover")).then_some(()).ok_or(said)
    })
    .await;

    let output = torc().args(["recover", "--yes", "--wait-secs=5", &endpoint]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("nothing was changed") && said.contains("--not-a-partition"), "{said}");
    (2..5).for_each(|number| fleet[number].signal(Signal::SIGCONT));
    receipts.assert_honoured(&fleet).await;
}

/// The exit code of a node that a recovery has left out.
const OUT: i32 = 5;

/// Gives up a majority that is only paused, writes a key in the new era, and wakes the majority.
async fn recover_by_mistake() -> (Fleet, Receipts) {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::collect(&fleet).await;
    // So that the two survivors have all of those writes.
    eventually(async || {
        let verify = torc().args(["verify", "--json", &format!("--endpoint={}", fleet.endpoint())]).output();
        let result: Value = serde_json::from_slice(&verify.as_ref().unwrap().stdout).unwrap_or_default();
        let is_complete =
            verify.unwrap().status.success() && result["nodes_left_out"] == Value::Array(Vec::new());
        is_complete.then_some(()).ok_or(result.to_string())
    })
    .await;
    (2..5).for_each(|number| fleet[number].signal(Signal::SIGSTOP));
    (0..3).for_each(|_| fleet.add());
    eventually(async || {
        let status = fleet.status();
        status["nodes"].get(4).map(drop).ok_or(format!("the new nodes have not joined: {status:#}"))
    })
    .await;
    let (succeeded, said) = recover_with(&fleet, &["--not-a-partition"], "recover");
    assert!(succeeded && said.contains("serve again"), "{said}");
    call(&fleet, put("new era", "")).await;

    (2..5).for_each(|number| fleet[number].signal(Signal::SIGCONT));
    for number in 2..5 {
        assert_eq!(fleet[number].ended().await.code(), Some(OUT));
        assert!(fleet[number].log().contains("empty that folder"));
    }
    (fleet, receipts)
}

async fn call(fleet: &Fleet, request: Request) -> Value {
    let client = Client::new(fleet.endpoint());
    eventually(async || client.call(Transport::Grpc, &request).await.map_err(|it| it.message)).await
}

async fn has_key_of_new_era(fleet: &Fleet) -> bool {
    let entries = entries_of(&call(fleet, Request::RequestRange(everything())).await);
    entries.iter().any(|entry| entry.key == "new era")
}

#[tokio::test]
async fn a_majority_that_was_given_up_and_wakes_is_out_until_its_folders_are_emptied() {
    let (mut fleet, receipts) = recover_by_mistake().await;
    fleet.start(2);
    assert_eq!(fleet[2].ended().await.code(), Some(OUT));

    std::fs::remove_dir_all(&fleet[2].data).unwrap();
    fleet.start(2);
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
    assert!(has_key_of_new_era(&fleet).await);
}

#[tokio::test]
async fn a_mistaken_recovery_is_undone_by_stopping_its_nodes_and_starting_those_that_it_left_out() {
    let (mut fleet, receipts) = recover_by_mistake().await;
    fleet.kill([0, 1, 5, 6, 7]).await;
    (2..5).for_each(|number| fleet.start(number));
    fleet.await_meeting().await;
    assert_refuses(&fleet).await;
    assert!(fleet.status()["concerns"].to_string().contains("has gone on without these nodes"));
    let (succeeded, said) = recover(&fleet, "recover");
    assert!(!succeeded && said.contains("a second ring"), "{said}");
    eventually(async || {
        let (succeeded, said) = recover_with(&fleet, &["--not-a-partition"], "recover");
        assert!(!said.contains("LOST"), "{said}");
        succeeded.then_some(()).ok_or(said)
    })
    .await;
    for number in 0..2 {
        std::fs::remove_dir_all(&fleet[number].data).unwrap();
        fleet.start(number);
    }
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
    assert!(!has_key_of_new_era(&fleet).await);
    Receipts::collect(&fleet).await.assert_honoured(&fleet).await;
}

/// Of the three that were given up, only one wakes. It has had a vote in every write before.
#[tokio::test]
async fn a_minority_that_was_given_up_can_be_chosen_over_the_group_that_serves() {
    let mut fleet = Fleet::found(5).await;
    fleet.kill([3, 4]).await;
    let receipts = Receipts::collect(&fleet).await;
    fleet.give_up(2..3, "").await;
    call(&fleet, put("new era", "")).await;
    fleet.start(2);
    assert_eq!(fleet[2].ended().await.code(), Some(OUT));

    fleet.kill([0, 1, 5]).await;
    fleet.start(2);
    (0..4).for_each(|_| fleet.add());
    let (succeeded, said) = recover_with(&fleet, &["--not-a-partition"], "recover");
    assert!(succeeded && said.contains("serve again"), "{said}");
    fleet.await_whole().await;
    assert!(!has_key_of_new_era(&fleet).await);
    // It may have been killed between its vote for the last writes and their outcome.
    receipts.excuse_those_in(&fleet.running().map(|node| node.log()).collect::<String>());
    receipts.assert_honoured(&fleet).await;
    Receipts::collect(&fleet).await.assert_honoured(&fleet).await;
}

#[test]
fn whoever_types_the_flag_that_chose_a_group_is_told_what_to_do() {
    let output = torc().args(["recover", "--keep-group-of=node2"]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && said.contains("is gone") && said.contains("stop the nodes"),
        "{said}"
    );
}

#[tokio::test]
async fn keys_without_any_replica_begin_again_only_if_that_is_asked_for_and_confirmed() {
    let mut fleet = Fleet::found(10).await;
    Receipts::collect(&fleet).await;
    let members = fleet.await_members().await;
    fleet.kill(members).await;

    let (succeeded, said) = recover(&fleet, "recover");
    assert!(!succeeded && said.contains("--found-anew"), "{said}");
    let (succeeded, said) = recover_with(&fleet, &["--found-anew", "--yes"], "");
    assert!(
        !succeeded && said.contains("nothing was changed") && said.contains("--not-a-partition"),
        "{said}"
    );
    let (succeeded, said) = recover_with(&fleet, &["--found-anew", "--not-a-partition"], "no");
    assert!(!succeeded && said.contains("ALL KEYS") && said.contains("nothing was changed"), "{said}");

    let (succeeded, said) = recover_with(&fleet, &["--found-anew", "--not-a-partition"], "recover");
    assert!(succeeded && said.contains("serve again, empty"), "{said}");
    fleet.await_whole().await;
    Receipts::collect(&fleet).await.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn three_survivors_of_a_blackout_lose_nothing() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::default();
    let mut writers = receipts.keep_writing(&fleet);
    receipts.await_more().await;
    // So that two of the survivors lack the newest writes.
    fleet.kill([0, 1]).await;
    receipts.await_more().await;
    fleet.kill(2..5).await;
    writers.shutdown().await;

    (0..3).for_each(|number| fleet.start_after_power_cut(number));
    fleet.await_meeting().await;
    assert_refuses(&fleet).await;

    eventually(async || {
        let status = fleet.status()["concerns"].to_string();
        let command = format!("torc recover --endpoint {}", fleet.endpoint());
        let words = ["node3", "node4", "loses nothing", &command];
        words.iter().all(|word| status.contains(word)).then_some(()).ok_or(status)
    })
    .await;

    let (succeeded, said) = recover(&fleet, "recover");
    assert!(succeeded && said.contains("Nothing is lost"), "{said}");
    receipts.assert_honoured(&fleet).await;

    (0..2).for_each(|_| fleet.add());
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn three_survivors_serve_after_one_is_killed_or_stopped() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::default();
    let mut writers = receipts.keep_writing(&fleet);
    receipts.await_more().await;
    fleet.kill([3, 4]).await;
    for signal in [Signal::SIGKILL, Signal::SIGINT] {
        fleet[2].stop(signal).await;
        fleet.start(2);
        receipts.await_more().await;
    }
    writers.shutdown().await;
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn a_third_survivor_on_an_old_copy_refuses_and_the_missing_are_named() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::default();
    let mut writers = receipts.keep_writing(&fleet);
    let (data, copy) = (fleet[2].data.clone(), fleet.folder().join("copy"));
    fleet.kill([2]).await;
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    fleet.start(2);
    fleet.await_whole().await;
    fleet.kill([3, 4]).await;
    receipts.await_more().await;
    writers.shutdown().await;

    fleet.kill([2]).await;
    // The folder and the store's lock stay, so that only the token's position gives the copy away.
    let (lock, kept) = (data.join("store/LOCK"), fleet.folder().join("lock"));
    std::fs::rename(&lock, &kept).unwrap();
    assert!(Command::new("find").arg(&data).args(["-mindepth", "1", "-delete"]).status().unwrap().success());
    assert!(Command::new("cp").arg("-a").args([&copy.join("."), &data]).status().unwrap().success());
    std::fs::rename(&kept, &lock).unwrap();
    fleet.start(2);
    assert_refuses(&fleet).await;
    eventually(async || {
        let status = torc().args(["status", &format!("--endpoint={}", fleet.endpoint())]).output().unwrap();
        let said = String::from_utf8_lossy(&status.stdout);
        let is_named = |number: usize| said.contains(&format!("node{number} ({})", fleet[number].peer));
        (!status.status.success() && is_named(3) && is_named(4)).then_some(()).ok_or(said.into_owned())
    })
    .await;
}

#[tokio::test]
async fn a_transaction_whose_outcome_is_lost_is_dropped_and_logged() {
    let mut fleet = Fleet::found(5).await;
    let client = Client::new(fleet.endpoint());
    Receipts::collect(&fleet).await;
    (2..5).for_each(|number| fleet[number].signal(Signal::SIGSTOP));
    let request = txn(["left", "right"].map(|key| put(key, "")));
    let is_locked = eventually(async || {
        let report = reqwest::get(format!("http://{}/node", fleet[1].client)).await.unwrap();
        let intents = report.json::<Value>().await.unwrap()["intents"].as_u64();
        (intents > Some(0)).then_some(()).ok_or("nothing is locked".into())
    });
    // A coordinator that gave up would release its locks, so it dies first.
    tokio::select! {
        answer = client.call(Transport::Grpc, &request) => panic!("a minority has answered {answer:?}"),
        () = async { tokio::time::sleep(Duration::from_millis(700)).await; is_locked.await } => fleet[0].signal(Signal::SIGSTOP),
    }
    fleet.kill([0]).await;
    fleet.start(0);
    fleet.give_up(2..5, "").await;

    let entries = entries_of(&call(&fleet, Request::RequestRange(everything())).await);
    assert!(entries.iter().all(|entry| entry.key != "left" && entry.key != "right"));
    // Another thread writes the log.
    eventually(async || {
        let logs = String::from_iter(fleet.running().map(|node| node.log()));
        let tells = |line: &str| line.contains("orphan_dropped") && line.contains(r#""left" "right""#);
        if logs.lines().any(tells) { Ok(()) } else { Err(logs) }
    })
    .await;
}

#[tokio::test]
async fn a_ring_with_tls_is_recovered_through_one_client_port_by_an_admin_only() {
    let mut fleet = Fleet::found_with_tls(5).await;
    let [admin, reader] =
        ["admin", "read-only"].map(|role| fleet.authority(&format!("certify {role} --role {role}")));
    fleet.kill(0..5).await;
    // A port of this test's, at which nothing answers.
    let closed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for number in 0..3 {
        fleet[number].advertised_client = Some(closed.local_addr().unwrap());
        fleet.start_after_power_cut(number);
    }
    fleet.await_meeting().await;
    let recover = |certificates: &str| {
        let mut command = torc();
        command.args(["recover", "--yes", &format!("--endpoint={}", fleet.endpoint())]);
        let output = command.args(certificates.split_whitespace()).current_dir(fleet.folder()).output();
        let output = output.unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let said = recover(&reader);
    assert!(said.contains("needs an admin's certificate") && !said.contains("Pausing"), "{said}");
    let said = recover(&admin);
    assert!(said.contains("serve again, and nothing was lost"), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_survivors_wait_for_an_empty_node_to_make_a_majority() {
    let mut fleet = Fleet::found(5).await;
    fleet.kill(2..5).await;
    let mut command = torc();
    command.args(["recover", "--yes", "--not-a-partition", &format!("--endpoint={}", fleet.endpoint())]);
    let mut recovery = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(recovery.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("start 1 more")));
    fleet.add();
    assert!(lines.last().unwrap().contains("serve again") && recovery.wait().unwrap().success());
    Receipts::collect(&fleet).await.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn members_that_answer_but_do_not_hear_each_other_are_not_called_a_majority() {
    Sandbox::enter().unwrap();
    let mut fleet = Fleet::found(5).await;
    fleet.kill([3, 4]).await;
    cut(&fleet, &[2], &[0, 1]);
    assert_refuses(&fleet).await;
    eventually(async || match recover(&fleet, "") {
        (false, said) if said.contains("do not all hear each other") => Ok(()),
        (_, said) => Err(said),
    })
    .await;
}

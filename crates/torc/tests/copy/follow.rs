//! `torc backup --follow` and restores to a moment, checked against a model while keys are written and nodes fail.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::Child;
use tokio::time::{sleep, timeout};
use torc_etcd_api::pb::{RangeRequest, kv_client::KvClient};
use torc_protocol::api::LEAP;

use crate::copy::folder::dump;
use crate::copy::model::Model;
use crate::copy::taps::{await_parked, tapped_ring};
use crate::copy::{Contents, command, contents, run};
use crate::network::forwarder::{Forwarder, public_address};
use crate::support::Ring;
use crate::support::client::{Client, Transport, everything, put, revision_of, txn};
use crate::support::fleet::{Fleet, Node, eventually};

pub fn follow(node: SocketAddr, folder: &str, options: &[&str]) -> Child {
    let mut command =
        command(node, &[&["backup", folder, "--follow", "--save-every=300ms"], options].concat());
    command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Gives what it has complained of.
pub async fn stop(follower: Child) -> String {
    kill(Pid::from_raw(follower.id().unwrap().cast_signed()), Signal::SIGTERM).unwrap();
    let output = follower.wait_with_output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// The names that begin with `kind`, in order.
pub fn files(folder: &str, kind: &str) -> Vec<String> {
    let names =
        fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().file_name().into_string().unwrap());
    let mut names = Vec::from_iter(names.filter(|name| name.starts_with(kind)));
    names.sort();
    names
}

/// The last revision in the name of the last such file, or zero.
pub fn last_revision(folder: &str, kind: &str) -> i64 {
    let Some(name) = files(folder, kind).pop() else { return 0 };
    name.trim_end_matches(".torc").rsplit('-').next().unwrap().parse().unwrap()
}

pub async fn await_file(folder: &str, kind: &str, revision: i64) {
    let lacking = || format!("no {kind} file reaches {revision}");
    eventually(async || (last_revision(folder, kind) >= revision).then_some(()).ok_or_else(lacking)).await;
}

pub async fn write(node: SocketAddr, key: &'static str, value: &'static str) -> i64 {
    revision_of(&Client::new(node).call(Transport::Grpc, &put(key, value)).await.unwrap())
}

async fn restored(target: SocketAddr, folder: &str, options: &[&str]) -> Result<Contents, String> {
    run(target, &[&["restore", folder, "--overwrite", "--yes"], options].concat()).await?;
    Ok(contents(target, 0).await)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_moment_comes_back_although_nodes_and_the_follower_have_failed() {
    let mut fleet = Fleet::found_with(8, &["--segment-kib=2048"]).await;
    let nodes = Vec::from_iter(fleet.running().map(|node| node.client));
    let folder = &fleet.folder().join("backups").display().to_string();
    let model = Model::default();
    let writers = model.start_writers(&nodes, &["a/", "b/"]);
    model.await_more_commits(100).await;

    // The follower loses its own node, and meets a paused one.
    let mut follower = follow(nodes[0], folder, &[]);
    await_file(folder, "full", 1).await;
    let first_full = last_revision(folder, "full");
    let complaint = run(nodes[1], &["backup", folder, "--follow"]).await.unwrap_err();
    assert!(complaint.contains("is writing to"), "{complaint}");
    model.await_more_commits(100).await;
    fleet.kill([0]).await;
    fleet[1].signal(Signal::SIGSTOP);
    model.await_more_commits(50).await;
    fleet[1].signal(Signal::SIGCONT);
    await_file(folder, "changes", model.last_revision()).await;

    // It is killed itself, and the next one also takes a second full backup, while a node leaves and another joins.
    follower.kill().await.unwrap();
    model.await_more_commits(100).await;
    let follower = follow(nodes[2], folder, &["--full-every=1s"]);
    await_file(folder, "full", first_full + 1).await;
    stop(follower).await;
    let follower = follow(nodes[2], folder, &[]);
    fleet.add();
    assert!(fleet[3].stop(Signal::SIGTERM).await.success());
    model.await_more_commits(100).await;
    writers.stop().await;
    await_file(folder, "changes", model.last_revision()).await;
    assert!(!stop(follower).await.contains("gap"));
    assert_eq!(files(folder, "unfinished"), [""; 0]);
    let last_full = last_revision(folder, "full");
    fleet.kill([1, 2, 4, 5, 6, 7, 8]).await;

    // Some of the moments are the very revisions of transactions, and some lie just below.
    let fresh = Ring::start(5);
    let target = fresh.endpoints[0];
    run(target, &["restore", folder]).await.unwrap();
    assert!(contents(target, 0).await == model.at(i64::MAX));
    let [early, late] =
        [first_full.midpoint(last_full), last_full].map(|after| model.first_revision_after(after));
    for revision in [early, first_full, late - 1, late] {
        let contents = restored(target, folder, &[&format!("--until-revision={revision}")]).await.unwrap();
        assert!(contents == model.at(revision), "at {revision}");
    }

    let mut expected = model.at(late);
    expected.retain(|key, _| !key.starts_with(b"a/"));
    expected.extend(model.at(early).into_iter().filter(|(key, _)| key.starts_with(b"a/")));
    let one_prefix = restored(target, folder, &["--prefix=a/", &format!("--until-revision={early}")]).await;
    assert!(one_prefix.unwrap() == expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_time_of_day_can_be_restored_and_a_gap_or_damage_is_never_passed_over() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let temporary = tempfile::tempdir().unwrap();
    let folder = &temporary.path().join("backups").display().to_string();
    let follower = follow(node, folder, &["--prefix=page"]);
    await_file(folder, "full", 1).await;

    // A moment errs towards the past by as long as a read of the ring takes, which on a busy machine may be long.
    let good = write(node, "page", "good").await;
    sleep(Duration::from_secs(3)).await;
    let before_the_bot = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    await_file(folder, "changes", good).await;
    sleep(Duration::from_millis(200)).await;
    let bad = write(node, "page", "bad").await;
    await_file(folder, "changes", bad).await;
    await_file(folder, "changes", write(node, "page", "worse").await).await;
    stop(follower).await;
    assert_eq!(restored(node, folder, &["--until", &before_the_bot]).await.unwrap()[&b"page"[..]], "good");

    for (arguments, complaint) in [
        (&["restore", folder, "--check", "--until=2001-01-01 00:00:00"][..], "can be restored to any moment"),
        (&["restore", folder, "--check", "--until=2201-01-01 00:00:00"], "does not reach that moment"),
        (&["restore", folder, "--check", "--until=2201-01-01 00:00:00"], "try again when"),
        (&["restore", "/dev/null", "--until-revision=5"], "only one moment"),
        (&["backup", folder, "--follow"], "it has backups of the keys that begin with \"page\""),
        (&["backup", "-", "--follow"], "needs a folder"),
    ] {
        let said = run(node, arguments).await.unwrap_err();
        assert!(said.contains(complaint), "{arguments:?}: {said}");
    }

    let at_bad = [&format!("--until-revision={bad}")[..]];
    let first = Path::new(folder).join(&files(folder, "changes")[0]);
    let mut bytes = fs::read(&first).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&first, bytes).unwrap();
    assert!(restored(node, folder, &at_bad).await.unwrap_err().contains("damaged"));
    fs::remove_file(&first).unwrap();
    assert!(restored(node, folder, &at_bad).await.unwrap_err().contains("does not reach"));
    assert_eq!(contents(node, 0).await[&b"page"[..]], "good");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_gets_a_lease_is_left_out_as_from_a_full_backup() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let temporary = tempfile::tempdir().unwrap();
    let folder = &temporary.path().join("backups").display().to_string();
    write(node, "lock", "free").await;
    let follower = follow(node, folder, &[]);
    await_file(folder, "full", 1).await;

    let mut client = etcd_client::Client::connect([node.to_string()], None).await.unwrap();
    let lease = client.lease_grant(600, None).await.unwrap().id();
    client.put("lock", "taken", Some(etcd_client::PutOptions::new().with_lease(lease))).await.unwrap();
    await_file(folder, "changes", write(node, "page", "").await).await;
    stop(follower).await;
    client.lease_revoke(lease).await.unwrap();
    assert_eq!(Vec::from_iter(restored(node, folder, &[]).await.unwrap().into_keys()), ["page"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_full_backup_is_merged_without_the_ring_and_status_shows_the_follower() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let node = fleet.endpoint();
    let folder = &fleet.folder().join("backups").display().to_string();
    let write = async |key| write_beyond(node, key, 0).await;
    write("log/1").await;
    write("page").await;
    let follower = follow(proxy, folder, &["--full-every=1s"]);
    await_file(folder, "full", 1).await;
    let reads = || taps.lock().unwrap().connections_with("POST /pages").len();
    let first_reads = reads();
    write("log/2").await;
    run(node, &["delete-range", "--prefix=log/", "--yes"]).await.unwrap();
    let last = write("log/3").await;
    await_file(folder, "full", last).await;
    let merged = dump(&[&format!("{folder}/{}", files(folder, "full").pop().unwrap())]).unwrap();
    assert_eq!(Vec::from_iter(merged.into_keys()), ["log/3", "page"]);
    assert_eq!(reads(), first_reads);

    eventually(async || {
        let status = fleet.status();
        let (backup, hold) = (&status["last_backup"], &status["oldest_hold"]);
        let is_shown = backup["revision"].as_i64() >= Some(last) && hold["holder"].is_string();
        is_shown.then_some(()).ok_or(format!("it shows {backup} and {hold}"))
    })
    .await;
    stop(follower).await;
    assert_eq!(files(folder, "unfinished"), [""; 0]);
    eventually(async || run(node, &["release-holds", &format!("--up-to={last}")]).await).await;
    for (revision, expected) in [(last, 410), (last + 1, 200)] {
        eventually(async || {
            let status = reqwest::Client::new()
                .post(format!("http://{node}/hold/{revision}"))
                .send()
                .await
                .unwrap()
                .status();
            (status == expected).then_some(()).ok_or(format!("a hold on {revision} gets {status}"))
        })
        .await;
    }
}

/// A follower stops, the whole ring restarts, and a write grows older than its history of two seconds. Gives the revisions of
/// the follower's last write and of that one.
async fn miss_a_restart_and_a_write(fleet: &mut Fleet, node: SocketAddr, folder: &str) -> (i64, i64) {
    let follower = follow(node, folder, &[]);
    await_file(folder, "full", 1).await;
    let saved = write(node, "page", "saved").await;
    await_file(folder, "changes", saved).await;
    stop(follower).await;

    fleet.kill(0..5).await;
    (0..5).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    let unsaved = write(node, "page", "unsaved").await;
    eventually(async || {
        let present = write(node, "other", "").await;
        (present > unsaved + 8_000_000).then_some(()).ok_or("history has yet to expire".into())
    })
    .await;
    (saved, unsaved)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_followers_hold_outlasts_a_restart_of_the_ring() {
    let mut fleet = Fleet::found_with(5, &["--history-secs=2"]).await;
    let node = fleet.endpoint();
    let folder = &fleet.folder().join("backups").display().to_string();
    let (saved, unsaved) = miss_a_restart_and_a_write(&mut fleet, node, folder).await;

    let follower = follow(node, folder, &[]);
    await_file(folder, "changes", write(node, "page", "latest").await).await;
    assert!(!stop(follower).await.contains("there is a gap"));
    for (revision, value) in [(saved, "saved"), (unsaved, "unsaved")] {
        let contents = restored(node, folder, &[&format!("--until-revision={revision}")]).await.unwrap();
        assert_eq!(contents[&b"page"[..]], value);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_comes_back_too_late_says_so_and_begins_again() {
    let (mut fleet, node, taps) = tapped_ring(&["--history-secs=2"]).await;
    // The follower's hold would otherwise last for minutes.
    taps.lock().unwrap().swallows_holds = true;
    let folder = &fleet.folder().join("backups").display().to_string();
    let (saved, unsaved) = miss_a_restart_and_a_write(&mut fleet, node, folder).await;

    let follower = follow(node, folder, &[]);
    await_file(folder, "full", unsaved).await;
    await_file(folder, "changes", write(node, "page", "latest").await).await;
    assert!(stop(follower).await.contains("there is a gap"));
    let in_the_gap = restored(node, folder, &[&format!("--until-revision={unsaved}")]).await.unwrap_err();
    assert_eq!(in_the_gap.matches("\n  from ").count(), 2, "{in_the_gap}");
    assert_eq!(
        restored(node, folder, &[&format!("--until-revision={saved}")]).await.unwrap()[&b"page"[..]],
        "saved"
    );
    assert_eq!(restored(node, folder, &[]).await.unwrap()[&b"page"[..]], "latest");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_files_are_deleted_and_all_that_is_to_be_kept_comes_back() {
    const KEPT_MICROS: i64 = 3_000_000;
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let temporary = tempfile::tempdir().unwrap();
    let folder = &temporary.path().display().to_string();
    fs::write(temporary.path().join("notes.txt"), "").unwrap();
    let model = Model::default();
    let writers = model.start_writers(&ring.endpoints, &["a/"]);
    let follower = follow(node, folder, &["--full-every=1s", "--keep=3s"]);
    await_file(folder, "changes", 1).await;
    let oldest = || ["full", "changes"].map(|kind| files(folder, kind).into_iter().next());
    await_file(folder, "full", 1).await;
    let first = oldest();
    eventually(async || {
        let are_gone = oldest().iter().zip(&first).all(|(now, then)| now > then);
        are_gone.then_some(()).ok_or(format!("{first:?} are still there"))
    })
    .await;
    writers.stop().await;
    await_file(folder, "changes", model.last_revision().max(last_revision(folder, "full"))).await;
    assert!(!stop(follower).await.contains("warning"));

    assert_eq!(files(folder, "notes"), ["notes.txt"]);
    let edge = last_revision(folder, "full") - KEPT_MICROS;
    for revision in [edge, model.last_revision().max(edge)] {
        let contents = restored(node, folder, &[&format!("--until-revision={revision}")]).await.unwrap();
        assert!(contents == model.at(revision), "at {revision}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_is_killed_just_after_a_gap_goes_on_from_its_full_backup() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let node = fleet.endpoint();
    let folder = &fleet.folder().join("backups").display().to_string();
    taps.lock().unwrap().swallows_holds = true;
    let follower = follow(proxy, folder, &[]);
    await_file(folder, "full", 1).await;
    await_file(folder, "changes", write(node, "page", "saved").await).await;
    stop(follower).await;
    write(node, "page", "in the gap").await;
    let compacted = write(node, "page", "after the gap").await;
    let mut client = etcd_client::Client::connect([node.to_string()], None).await.unwrap();
    client.compact(compacted, None).await.unwrap();

    let mut follower = command(proxy, &["backup", folder, "--follow", "--save-every=1h"]);
    let mut follower = follower.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    await_file(folder, "full", compacted).await;
    follower.kill().await.unwrap();
    let unsaved = write(node, "page", "unsaved").await;
    let follower = follow(proxy, folder, &[]);
    await_file(folder, "changes", write(node, "page", "latest").await).await;
    stop(follower).await;
    let contents = restored(node, folder, &[&format!("--until-revision={unsaved}")]).await.unwrap();
    assert_eq!(contents[&b"page"[..]], "unsaved");
}

/// The transaction takes longer to arrive than a node may be silent.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_transaction_is_saved_over_a_slow_link() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let node = fleet.endpoint();
    let folder = &fleet.folder().join("backups").display().to_string();
    let follower = follow(proxy, folder, &[]);
    await_file(folder, "full", 1).await;
    taps.lock().unwrap().bytes_per_second = Some(450 << 10);
    let large = txn((0..96).map(|number| put(format!("page/{number}"), vec![number; 64 << 10])));
    let revision = revision_of(&Client::new(node).call(Transport::Grpc, &large).await.unwrap());
    await_file(folder, "changes", revision).await;
    stop(follower).await;
    let said = run(node, &["restore", folder, "--check"]).await.unwrap();
    assert!(said.contains("96 changes"), "{said}");
}

/// The follower is killed after longer than a time of day may lie from a reading of the clocks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_is_killed_keeps_the_times_of_its_unsaved_changes() {
    let fleet = Fleet::found(5).await;
    let node = fleet.endpoint();
    let folder = &fleet.folder().join("backups").display().to_string();
    let mut follower = command(node, &["backup", folder, "--follow", "--save-every=1h"]);
    let mut follower = follower.stdout(Stdio::null()).spawn().unwrap();
    await_file(folder, "full", 1).await;
    write(node, "page", "honest").await;
    sleep(Duration::from_secs(14)).await;
    let moment = humantime::format_rfc3339_micros(SystemTime::now());
    write(node, "page", "spoilt").await;
    follower.kill().await.unwrap();

    let follower = follow(node, folder, &[]);
    let contents = eventually(async || {
        await_file(folder, "changes", write(node, "page", "latest").await).await;
        restored(node, folder, &[&format!("--until={moment}")]).await
    })
    .await;
    assert_eq!(contents[&b"page"[..]], "honest");
    stop(follower).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_does_not_carry_a_write_past_the_recovery_that_has_lost_it() {
    let mut fleet = Fleet::found(5).await;
    let folder = &fleet.folder().join("backups").display().to_string();
    let follower = follow(fleet[4].client, folder, &[]);
    await_file(folder, "full", 1).await;
    let stopped = Instant::now();
    fleet.kill(0..2).await;
    let lost = write(fleet[4].client, "lost", "").await;
    await_file(folder, "changes", lost).await;
    stop(follower).await;
    fleet.kill(2..5).await;
    let downtime = stopped.elapsed();
    (0..2).for_each(|number| fleet.start(number));
    (0..3).for_each(|_| fleet.add());
    // The survivors' time has stood still, and is to be beyond the follower's.
    sleep(downtime + Duration::from_secs(3)).await;
    let node = fleet[0].client;
    eventually(async || {
        let has_joined = fleet.status()["nodes"].get(4).is_some();
        has_joined.then_some(()).ok_or("the new nodes have not joined".to_owned())
    })
    .await;
    run(node, &["recover", "--yes", "--not-a-partition"]).await.unwrap();

    let follower = follow(node, folder, &[]);
    await_file(folder, "changes", write(node, "later", "").await).await;
    let (present, last_saved) = (contents(node, 0).await, last_revision(folder, "changes"));
    eventually(async || run(node, &["restore", folder, "--check"]).await).await;
    stop(follower).await;
    assert!(last_saved > lost && !present.contains_key(&b"lost"[..]));
    let leap = LEAP.as_micros() as i64;
    assert_eq!((last_saved - lost) / leap, 1, "the command is to make the ring's time leap once");
    assert!(restored(node, folder, &[]).await.unwrap() == present, "the ring never was in that state");
}

/// As after a recovery from disks that had been down, the ring has not reached the folder's last revision yet.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_is_ahead_of_its_ring_is_never_continued() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let temporary = tempfile::tempdir().unwrap();
    let folder = &temporary.path().display().to_string();
    let follower = follow(node, folder, &[]);
    await_file(folder, "full", 1).await;
    await_file(folder, "changes", 1).await;
    stop(follower).await;

    let last = files(folder, "changes").pop().unwrap();
    let until = last_revision(folder, "changes");
    let ahead = last.replace(&format!("{until}.torc"), &format!("{}.torc", until + 3_600_000_000));
    let [last, ahead] = [last, ahead].map(|name| temporary.path().join(name));
    // The second time, the ring's time seems to have caught up.
    for (from, to) in [(&last, &ahead), (&ahead, &last)] {
        fs::rename(from, to).unwrap();
        let refusal = timeout(Duration::from_secs(60), run(node, &["backup", folder, "--follow"])).await;
        let complaint = refusal.expect("the follower goes on").unwrap_err();
        assert!(complaint.contains("use a new folder"), "{complaint}");
    }
}

/// Writes until the time of this node's ring is beyond `revision`.
async fn write_beyond(node: SocketAddr, key: &'static str, revision: i64) -> i64 {
    eventually(async || {
        let answer = Client::new(node).call(Transport::Grpc, &put(key, "")).await;
        let written = revision_of(&answer.map_err(|error| format!("{error:?}"))?);
        if written > revision { Ok(written) } else { Err(format!("{written} is not beyond {revision}")) }
    })
    .await
}

/// The majority serves on after it has been given up, and the two groups never meet.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_carried_over_from_a_majority_that_has_served_beyond_its_recovery() {
    let mut fleet = Fleet::found(5).await;
    let folder = &fleet.folder().join("backups").display().to_string();
    let (survivor, given_up) = (fleet[0].client, fleet[4].client);
    let follower = follow(given_up, folder, &[]);
    await_file(folder, "full", 1).await;
    await_file(folder, "changes", 1).await;
    stop(follower).await;
    fleet.give_up(2..5, "").await;
    let recovered = write_beyond(survivor, "clock", 0).await;
    fleet.await_whole().await;

    fleet.kill([0, 1, 5, 6, 7]).await;
    (2..5).for_each(|number| fleet.start(number));
    // Only a leap of its own takes the majority's time beyond the survivors'.
    fleet.give_up(2..3, "").await;
    fleet.restart_at_time(3, recovered).await;
    write_beyond(given_up, "clock", recovered).await;
    let follower = follow(given_up, folder, &[]);
    let lost = write_beyond(given_up, "lost", 0).await;
    await_file(folder, "changes", lost).await;
    stop(follower).await;

    fleet.kill([3, 4, 8]).await;
    fleet[0].advance_time(lost);
    [0, 1, 5, 6, 7].into_iter().for_each(|number| fleet.start(number));
    write_beyond(survivor, "clock", last_revision(folder, "changes")).await;
    let follower = follow(survivor, folder, &[]);
    await_file(folder, "changes", write_beyond(survivor, "later", 0).await).await;
    let present = contents(survivor, 0).await;
    eventually(async || run(survivor, &["restore", folder, "--check"]).await).await;
    stop(follower).await;
    assert!(restored(survivor, folder, &[]).await.unwrap() == present, "the ring never was in that state");
}

/// Both halves are recovered by themselves, and run on side by side.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_does_not_join_two_halves_that_have_leapt_in_the_same_second() {
    let mut fleet = Fleet::found(5).await;
    let folder = &fleet.folder().join("backups").display().to_string();
    let (left, right) = (fleet[0].client, fleet[4].client);
    let (left_half, right_half) = ([0, 1, 5, 6, 7], [3, 4, 8]);
    // A node that is killed just after the founding may not have the ring on its disk yet.
    for number in 2..5 {
        fleet[number].stop(Signal::SIGINT).await;
        fleet.start(number);
    }
    fleet.await_whole().await;
    fleet.give_up(2..5, "").await;
    fleet.await_whole().await;
    let ask = reqwest::Client::new().post(format!("http://{left}/given-up"));
    let ask = ask.header("content-type", "application/json").body(r#"{"start": [0], "end": "Open"}"#);
    let left_leap: i64 = eventually(async || {
        let answer = ask.try_clone().unwrap().send().await.unwrap().text().await.unwrap();
        answer.parse().map_err(|_| answer)
    })
    .await;
    fleet.kill(left_half).await;
    (2..5).for_each(|number| fleet.start(number));
    fleet.give_up(2..3, "").await;
    fleet.restart_at_time(3, left_leap).await;
    let only_right = write_beyond(right, "right", left_leap).await;
    fleet[0].advance_time(only_right);
    left_half.into_iter().for_each(|number| fleet.start(number));
    write_beyond(left, "left", 0).await;

    let both = run(left, &["backup", &format!("{folder}.torc"), &format!("--endpoint={right}")]).await;

    // The address of a running follower passes to the other half.
    let entrance = public_address();
    let forwarder = Forwarder::start(entrance, right);
    let follower = follow(entrance, folder, &[]);
    await_file(folder, "full", only_right).await;
    stop(follower).await;
    // No test can time the leaps, so the note is made to say that they were the same.
    let same_leap = format!("{} {left_leap}.", last_revision(folder, "full"));
    fs::write(Path::new(folder).join("given-up"), same_leap).unwrap();
    let follower = follow(entrance, folder, &[]);
    await_file(folder, "changes", write_beyond(right, "right", 0).await).await;
    fleet.kill(right_half).await;
    drop(forwarder);
    let only_left = write_beyond(left, "left", last_revision(folder, "changes") + 2_000_000).await;
    let forwarder = Forwarder::start(entrance, left);
    eventually(async || (forwarder.connections() >= 10).then_some(()).ok_or("it has not called".into()))
        .await;
    stop(follower).await;
    assert!(last_revision(folder, "changes") < only_left, "it has taken in the other half's write");

    // One that is started there begins anew.
    let follower = follow(left, folder, &[]);
    await_file(folder, "changes", write_beyond(left, "later", 0).await).await;
    let present = contents(left, 0).await;
    eventually(async || run(left, &["restore", folder, "--check"]).await).await;
    stop(follower).await;
    assert!(restored(left, folder, &[]).await.unwrap() == present, "neither half ever was in that state");
    assert!(both.as_ref().is_err_and(|complaint| complaint.contains("two recoveries")), "{both:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_of_another_ring_does_not_end_a_followers_folder() {
    let other = Fleet::found_with(5, &["--clock-offset-ms=-600000"]).await;
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let folder = &fleet.folder().join("backups").display().to_string();
    let mut follower = follow(proxy, folder, &[]);
    await_file(folder, "full", 1).await;

    let holds = || taps.lock().unwrap().connections_with("POST /hold/").len();
    taps.lock().unwrap().diverts = Some(("POST /hold/", other.endpoint()));
    let before = holds();
    eventually(async || {
        assert!(follower.try_wait().unwrap().is_none(), "the follower has ended");
        (holds() >= before + 3).then_some(()).ok_or("it has not asked the other ring".into())
    })
    .await;
    taps.lock().unwrap().diverts = None;
    await_file(folder, "changes", write(fleet.endpoint(), "page", "later").await).await;
    stop(follower).await;
    assert!(files(folder, "ended").is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_goes_on_although_all_the_nodes_that_it_began_with_leave_together() {
    let mut fleet = Fleet::found(5).await;
    let folder = &fleet.folder().join("backups").display().to_string();
    let follower = follow(fleet.endpoint(), folder, &[]);
    await_file(folder, "full", 1).await;
    (0..5).for_each(|_| fleet.add());
    fleet.await_whole().await;
    sleep(Duration::from_secs(25)).await;

    // The follower is paused meanwhile, so that no failure can make it ask a node that has yet to go.
    let pid = Pid::from_raw(follower.id().unwrap().cast_signed());
    kill(pid, Signal::SIGSTOP).unwrap();
    (0..5).for_each(|number| fleet[number].signal(Signal::SIGTERM));
    for number in 0..5 {
        fleet[number].ended().await;
    }
    fleet.await_whole().await;
    kill(pid, Signal::SIGCONT).unwrap();
    await_file(folder, "changes", write(fleet.endpoint(), "page", "later").await).await;
    stop(follower).await;
}

/// The running nodes that vote on a segment of `torc status --json`.
fn members_in(segment: &serde_json::Value, fleet: &Fleet) -> Vec<usize> {
    let is_member =
        |node: &&Node| segment["members"].as_array().unwrap().contains(&node.client.to_string().into());
    Vec::from_iter(fleet.running().filter(is_member).map(|node| node.number))
}

/// The nodes of such a segment may come back with a time that has stood still, and take writes before they hear of the ring's.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_time_is_placed_while_a_later_segment_has_no_majority() {
    let mut fleet = Fleet::found_with(9, &["--segment-kib=64"]).await;
    let client = Client::new(fleet.endpoint());
    for batch in 0..30 {
        let pages = txn((0..50).map(|number| put(format!("page/{batch:02}{number:02}"), vec![0; 1000])));
        eventually(async || client.call(Transport::Grpc, &pages).await.map_err(|it| it.message)).await;
    }
    let folder = &fleet.folder().join("backups").display().to_string();
    let mut follower = command(fleet.endpoint(), &["backup", folder, "--follow", "--save-every=1h"]);
    let follower = follower.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    await_file(folder, "full", 1).await;

    // Seats may move between the look and the kill, so it is seen whether the kill has had its effect.
    eventually(async || {
        let status = fleet.status();
        let members = |segment| members_in(segment, &fleet);
        let groups = Vec::from_iter(status["segments"].as_array().into_iter().flatten().map(members));
        let majority = groups.iter().find_map(|group| {
            let mut group = group.clone();
            group.sort_by_key(|number| groups[0].contains(number));
            (group.len() == 5 && !groups[0].contains(&group[0])).then(|| group[..3].to_vec())
        });
        let majority = majority.ok_or("all segments have the same members")?;
        fleet.kill(majority.clone()).await;
        let mut kv = KvClient::new(Client::new(fleet.endpoint()).channel);
        let count = RangeRequest { count_only: true, ..everything() };
        let is_served = matches!(timeout(Duration::from_secs(5), kv.range(count)).await, Ok(Ok(_)));
        // On a busy machine that read may also fail while every segment has its majority.
        let is_short = |segment: &serde_json::Value| members_in(segment, &fleet).len() < 3;
        if !is_served && fleet.status()["segments"].as_array().into_iter().flatten().any(is_short) {
            return Ok(());
        }
        majority.into_iter().for_each(|number| fleet.start(number));
        fleet.await_whole().await;
        Err("every segment has kept its majority".to_owned())
    })
    .await;

    let readings = || {
        let notes = files(folder, "unsaved-clock-readings").pop().map(|name| Path::new(folder).join(name));
        notes.map(|path| fs::read_to_string(path).unwrap())
    };
    sleep(Duration::from_secs(10)).await;
    let before = readings();
    sleep(Duration::from_secs(12)).await;
    assert_eq!(readings(), before, "the clocks were read without that segment");
    stop(follower).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_is_stopped_saves_the_last_write_although_its_first_source_is_silent() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let folder = &fleet.folder().join("backups").display().to_string();
    let follower = follow(proxy, folder, &[]);
    await_file(folder, "full", 1).await;
    taps.lock().unwrap().parks = Some("POST /changes");
    await_parked(&taps, 1).await;
    let last = write(fleet.endpoint(), "page", "").await;
    tokio::join!(stop(follower), async {
        await_parked(&taps, 2).await;
        taps.lock().unwrap().parks = None;
    });
    assert!(last_revision(folder, "changes") >= last);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_saves_what_it_has_fetched_when_the_ring_is_lost() {
    let mut fleet = Fleet::found(5).await;
    let (node, folder) = (fleet.endpoint(), &fleet.folder().join("backups").display().to_string());
    let mut follower = command(node, &["backup", folder, "--follow", "--save-every=15s", "--compression=0"]);
    let _follower = follower.spawn().unwrap();
    await_file(folder, "full", 1).await;
    // Once the second has come, the round with the first has ended.
    let mut revisions = Vec::new();
    for value in ["first value", "second value"] {
        revisions.push(write(node, "page", value).await);
        let read = |name| fs::read(Path::new(folder).join(name));
        let has_come = || {
            files(folder, "")
                .into_iter()
                .flat_map(read)
                .any(|it| String::from_utf8_lossy(&it).contains(value))
        };
        eventually(async || has_come().then_some(()).ok_or(format!("the {value} has not come"))).await;
    }
    fleet.kill(0..3).await;
    await_file(folder, "changes", revisions[0]).await;
    assert_eq!(
        dump(&[folder, &format!("--until-revision={}", revisions[0])]).unwrap()[&b"page"[..]],
        "first value"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_is_stopped_in_its_first_full_backup_fails() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    for key in 0..60 {
        let noise = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(200_000));
        Client::new(node).call(Transport::Grpc, &put(key.to_string(), noise)).await.unwrap();
    }
    let temporary = tempfile::tempdir().unwrap();
    let folder = &temporary.path().join("backups").display().to_string();
    let follower = follow(node, folder, &["--mib-per-second=0.1"]);
    let has_draft = || !files(folder, "unfinished").is_empty();
    eventually(async || has_draft().then_some(()).ok_or("no draft".to_owned())).await;
    kill(Pid::from_raw(follower.id().unwrap().cast_signed()), Signal::SIGTERM).unwrap();
    let output = follower.wait_with_output().await.unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("before the full backup"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_has_lost_its_last_files_does_not_pass_for_the_latest() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let temporary = tempfile::tempdir().unwrap();
    let folder = &temporary.path().join("backups").display().to_string();
    let follower = follow(node, folder, &[]);
    await_file(folder, "full", 1).await;
    let revision = write(node, "page", "new").await;
    await_file(folder, "changes", revision).await;
    stop(follower).await;
    while last_revision(folder, "changes") >= revision {
        fs::remove_file(Path::new(folder).join(files(folder, "changes").pop().unwrap())).unwrap();
    }
    assert!(restored(node, folder, &[]).await.unwrap_err().contains("a file is missing"));
    assert_eq!(contents(node, 0).await[&b"page"[..]], "new");
}

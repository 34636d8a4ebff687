//! Undoing a bad bot's work on one prefix, checked against a model while other keys are written and nodes fail.

use std::collections::BTreeSet;
use std::process::Stdio;

use nix::sys::signal::Signal;
use tokio::io::AsyncReadExt;
use tokio::task::JoinSet;

use crate::copy::model::Model;
use crate::copy::{Contents, command, contents, revision_in, run, run_with_input};
use crate::support::Ring;
use crate::support::client::{Client, Transport, put, txn};
use crate::support::fleet::{Fleet, eventually};

const PREFIX: &str = "wiki/";
/// What sorts just before and just after the prefix.
const NEIGHBOURS: &[&str] = &["wiki.", "wiki0"];
const PAGE_BYTES: u64 = 1 << 20;

fn within_prefix(mut contents: Contents) -> Contents {
    contents.retain(|key, _| key.starts_with(PREFIX.as_bytes()));
    contents
}

/// The lines that `--list` must print, for a ring that has `present` and is to have `wanted`.
fn differences(present: &Contents, wanted: &Contents) -> BTreeSet<String> {
    let mut lines = BTreeSet::new();
    for key in present.keys().chain(wanted.keys()) {
        let verb = match (present.get(key), wanted.get(key)) {
            (None, _) => "add",
            (_, None) => "delete",
            (value, other) if value != other => "overwrite",
            _ => continue,
        };
        lines.insert(format!("{verb} \"{}\"", key.escape_ascii()));
    }
    lines
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_prefix_goes_back_to_the_backup_and_all_other_keys_go_on() {
    let mut fleet = Fleet::found_with(8, &["--segment-kib=2048"]).await;
    let nodes = Vec::from_iter(fleet.running().map(|node| node.client));
    let model = Model::default();
    let site = model.start_writers(&nodes, NEIGHBOURS);
    let bot = model.start_writers(&nodes, &[PREFIX]);
    model.await_more_commits(600).await;

    // The backup cannot end before the pipe is drained, so its own node dies in the middle of it.
    let mut backup = command(nodes[0], &["backup", "-", "--parallel=2"]);
    let mut backup = backup.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut pipe = backup.stdout.take().unwrap();
    let mut archive = Vec::new();
    (&mut pipe).take(PAGE_BYTES).read_to_end(&mut archive).await.unwrap();
    fleet.kill([0]).await;
    pipe.read_to_end(&mut archive).await.unwrap();
    let backup = backup.wait_with_output().await.unwrap();
    assert!(backup.status.success(), "{backup:?}");
    let revision = revision_in(str::from_utf8(&backup.stderr).unwrap());
    let file = fleet.folder().join("backup").display().to_string();
    std::fs::write(&file, &archive).unwrap();

    model.await_more_commits(600).await;
    bot.stop().await;
    fleet.await_whole().await;
    let damaged = within_prefix(model.at(i64::MAX));
    let wanted = within_prefix(model.at(revision));

    let restore = ["restore", &file, "--prefix", PREFIX, "--overwrite"];
    let said = run(nodes[1], &[&restore[..], &["--dry-run", "--list"]].concat()).await.unwrap();
    let listed = said.lines().filter(|line| line.starts_with(char::is_lowercase)).map(str::to_owned);
    assert!(BTreeSet::from_iter(listed) == differences(&damaged, &wanted), "{said}");
    assert!(run_with_input(nodes[1], &restore, b"no\n").await.unwrap_err().contains("not confirmed"));
    assert!(within_prefix(contents(nodes[1], 0).await) == damaged, "a dry run has written");

    // A first attempt is killed as soon as it has written. Then the second meets a paused node and a dead one.
    let slowly = [&restore[..], &["--yes", "--parallel=1"]].concat();
    let mut first = command(nodes[1], &slowly).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    while within_prefix(contents(nodes[1], 0).await) == damaged {
        assert!(first.try_wait().unwrap().is_none_or(|status| status.success()));
    }
    _ = first.kill().await;
    let (said, ()) = tokio::join!(run_with_input(nodes[1], &restore, b"overwrite\n"), async {
        model.await_more_commits(5).await;
        fleet[2].signal(Signal::SIGSTOP);
        fleet.kill([3]).await;
    });
    said.unwrap();
    fleet[2].signal(Signal::SIGCONT);
    model.await_more_commits(100).await;
    site.stop().await;

    let mut expected = model.at(i64::MAX);
    expected.retain(|key, _| !key.starts_with(PREFIX.as_bytes()));
    expected.extend(wanted);
    assert!(contents(nodes[1], 0).await == expected);
    drop(fleet);

    let fresh = Ring::start(5);
    run_with_input(fresh.endpoints[0], &["restore", "-"], &archive).await.unwrap();
    assert!(contents(fresh.endpoints[1], 0).await == model.at(revision));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_outlives_every_node_that_it_began_with() {
    let mut fleet = Fleet::found(5).await;
    let client = Client::new(fleet.endpoint());
    // Small values, so that no page is much larger than a megabyte, and the backup cannot read far ahead of the pipe.
    for batch in 0..24 {
        let entry = |number| put(format!("{PREFIX}{batch}/{number}"), format!("{number:<8192}"));
        let request = txn((0..128).map(entry).chain(NEIGHBOURS.iter().map(|key| put(*key, ""))));
        eventually(async || client.call(Transport::Grpc, &request).await.map_err(|it| it.message)).await;
    }
    let expected = within_prefix(contents(fleet.endpoint(), 0).await);

    let mut backup =
        command(fleet.endpoint(), &["backup", "-", "--prefix", PREFIX, "--compression=0", "--parallel=1"]);
    let mut backup = backup.stdout(Stdio::piped()).spawn().unwrap();
    let mut pipe = backup.stdout.take().unwrap();
    let mut archive = vec![pipe.read_u8().await.unwrap()];
    for old in 0..5 {
        fleet.add();
        fleet.await_whole().await;
        assert!(fleet[old].stop(Signal::SIGTERM).await.success());
        (&mut pipe).take(2 * PAGE_BYTES).read_to_end(&mut archive).await.unwrap();
    }
    pipe.read_to_end(&mut archive).await.unwrap();
    assert!(backup.wait().await.unwrap().success());

    let fresh = Ring::start(5);
    run_with_input(fresh.endpoints[0], &["restore", "-", "--streaming"], &archive).await.unwrap();
    assert!(contents(fresh.endpoints[0], 0).await == expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_is_written_without_a_pause_does_not_stop_an_overwrite() {
    let ring = Ring::start(5);
    let endpoint = ring.endpoints[0];
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("backup").display().to_string();
    let client = Client::new(endpoint);
    let set_all = |value| txn((0..1000).map(|number| put(format!("{PREFIX}{number}"), value)));
    client.call(Transport::Grpc, &set_all("good")).await.unwrap();
    run(endpoint, &["backup", &file]).await.unwrap();
    client.call(Transport::Grpc, &set_all("bad")).await.unwrap();

    let mut writer = JoinSet::new();
    writer.spawn(async move {
        loop {
            _ = client.call(Transport::Grpc, &put("wiki/500", "hot")).await;
        }
    });
    run(endpoint, &["restore", &file, "--overwrite", "--yes"]).await.unwrap();
    let restored = contents(endpoint, 0).await;
    assert_eq!(restored.len(), 1000);
    assert!(restored.iter().all(|(key, value)| value == "good" || (key == "wiki/500" && value == "hot")));
}

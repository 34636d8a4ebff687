//! Writes that are held up on their way until their command has ended.

use std::process::Stdio;
use std::time::Duration;

use etcd_client::{Client, DeleteOptions};
use nix::sys::signal::Signal;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::signal::unix::SignalKind;
use tokio::time::sleep;
use torc_etcd_api::pb;

use crate::copy::plumbing::signal;
use crate::copy::taps::{await_parked, tapped_ring};
use crate::copy::{command, contents, lines, run};
use crate::support::client::{self, Request, Transport};
use crate::support::fleet::{Fleet, eventually};

const TIME_TO_RUN: Duration = Duration::from_secs(2);
const THREE_KEYS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/copy/archive/format-2.torc");

async fn await_end_of_leases(client: &mut Client) {
    let mut has_lease = async || !client.leases().await.is_ok_and(|all| all.leases().is_empty());
    eventually(async || if has_lease().await { Err("its lease lives on".into()) } else { Ok(()) }).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_addition_that_arrives_after_its_command_was_killed_does_nothing() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let mut client = Client::connect([fleet.endpoint().to_string()], None).await.unwrap();
    taps.lock().unwrap().swallows = Some("bluestem");
    let mut restore = command(proxy, &["restore", THREE_KEYS]).spawn().unwrap();
    let copy = || taps.lock().unwrap().connections_with("bluestem").into_iter().next();
    let copy = eventually(async || copy().ok_or("nothing has been sent".into())).await;
    restore.kill().await.unwrap();
    await_end_of_leases(&mut client).await;

    let mut late = TcpStream::connect(fleet.endpoint()).await.unwrap();
    late.write_all(&copy).await.unwrap();
    sleep(TIME_TO_RUN).await;
    assert_eq!(contents(fleet.endpoint(), 0).await.get(&b"a"[..]), None);
}

/// Keeps every lease alive, so that only its guard can stop a late write.
async fn renew_leases(mut client: Client) {
    loop {
        for lease in client.leases().await.iter().flat_map(|all| all.leases()) {
            _ = client.lease_keep_alive(lease.id()).await;
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// A few keys go as a batch, and many as a file.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_late_write_of_a_killed_command_brings_no_deleted_key_back() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let node = fleet.endpoint();
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    tokio::spawn(renew_leases(client.clone()));
    let file = &fleet.folder().join("lines").display().to_string();
    for (keys, write, is_dropped) in
        [(3, "k/000001", false), (3, "k/000001", true), (300, "torc bulk", false), (300, "torc bulk", true)]
    {
        std::fs::write(file, lines(0..keys, 1)).unwrap();
        let attempt = {
            let mut taps = taps.lock().unwrap();
            (taps.parks, taps.lingers) = (Some(write), Some(TIME_TO_RUN));
            taps.parked + 1
        };
        let mut import = command(proxy, &["import", file]).stdout(Stdio::null()).spawn().unwrap();
        await_parked(&taps, attempt).await;
        import.kill().await.unwrap();

        let revision = client.put("k/000001", "", None).await.unwrap().header().unwrap().revision();
        let unchanged_since = if is_dropped { revision } else { 0 };
        let delete = pb::DeleteRangeRequest {
            key: "k/".into(),
            range_end: "k0".into(),
            prev_kv: false,
            unchanged_since,
        };
        client::Client::new(node).call(Transport::Grpc, &Request::RequestDeleteRange(delete)).await.unwrap();
        taps.lock().unwrap().released = attempt;
        sleep(TIME_TO_RUN).await;
        assert_eq!(contents(node, 0).await.len(), 0, "{keys} keys, {is_dropped}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_command_adds_a_key_that_has_come_and_gone() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let mut client = Client::connect([fleet.endpoint().to_string()], None).await.unwrap();
    let file = &fleet.folder().join("lines").display().to_string();
    for (keys, write) in [(3, "k/000001"), (300, "torc bulk")] {
        std::fs::write(file, lines(0..keys, 1)).unwrap();
        let attempt = {
            let mut taps = taps.lock().unwrap();
            (taps.parks, taps.released) = (Some(write), taps.parked);
            taps.parked + 1
        };
        let line = ["import", file];
        let (said, ()) = tokio::join!(run(proxy, &line), async {
            await_parked(&taps, attempt).await;
            client.put("k/000001", "", None).await.unwrap();
            client.delete("k/000001", None).await.unwrap();
            taps.lock().unwrap().released = usize::MAX;
        });
        said.unwrap();
        let deleted = client.delete("k/", Some(DeleteOptions::new().with_prefix())).await.unwrap();
        assert_eq!(deleted.deleted(), keys as i64);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_whose_answer_is_lost_with_its_lease_undoes_no_later_write() {
    lose_answers_with_their_leases(async |_| {}).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn such_a_write_is_found_although_a_client_compacts() {
    lose_answers_with_their_leases(async |client| {
        let revision = client.put("k2", "", None).await.unwrap().header().unwrap().revision();
        client.delete("k2", None).await.unwrap();
        client.compact(revision, None).await.unwrap();
    })
    .await;
}

async fn lose_answers_with_their_leases(meanwhile: impl AsyncFn(&mut Client)) {
    // A backup's hold would outrank any compaction of its own ring.
    let source = Fleet::found(5).await;
    let file = &source.folder().join("backup").display().to_string();
    let mut client = Client::connect([source.endpoint().to_string()], None).await.unwrap();
    client.put("k", "restored", None).await.unwrap();
    run(source.endpoint(), &["backup", file]).await.unwrap();

    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let node = fleet.endpoint();
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    let value = async || contents(node, 0).await.remove(&b"k"[..]);
    let set = async |client: &mut Client, value: Option<&str>| match value {
        Some(value) => drop(client.put("k", value, None).await.unwrap()),
        None => drop(client.delete("k", None).await.unwrap()),
    };
    for (line, before, later) in [
        (&["restore", file][..], None, None),
        (&["restore", file, "--overwrite", "--yes"], Some("spoilt"), Some("later")),
        (&["restore", file, "--overwrite", "--yes"], Some("spoilt"), None),
    ] {
        set(&mut client, before).await;
        taps.lock().unwrap().mutes = Some("restored");
        let (said, ()) = tokio::join!(run(proxy, line), async {
            let is_restored = async || value().await.filter(|value| value == "restored");
            eventually(async || is_restored().await.ok_or("it has not run".into())).await;
            taps.lock().unwrap().is_down = true;
            set(&mut client, later).await;
            await_end_of_leases(&mut client).await;
            meanwhile(&mut client).await;
            let mut taps = taps.lock().unwrap();
            (taps.mutes, taps.is_down) = (None, false);
        });
        said.unwrap();
        assert_eq!(value().await.as_deref(), later.map(str::as_bytes), "{line:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deletion_that_arrives_after_its_command_has_ended_does_nothing() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let node = fleet.endpoint();
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    let file = &fleet.folder().join("backup").display().to_string();
    run(node, &["backup", file]).await.unwrap();

    // Under `nohup` the command would inherit that this is ignored.
    let _caught = tokio::signal::unix::signal(SignalKind::hangup()).unwrap();
    let restore = &["restore", file, "--overwrite", "--yes"][..];
    for (key, line, ending) in [
        ("k/interrupted", restore, Signal::SIGINT),
        ("k/hung up", restore, Signal::SIGHUP),
        ("k/killed", restore, Signal::SIGKILL),
        ("k/dropped", &["delete-range", "--prefix=k/", "--yes"], Signal::SIGINT),
    ] {
        client.put(key, "", None).await.unwrap();
        taps.lock().unwrap().swallows = Some(key);
        let mut child = command(proxy, line).stdout(Stdio::null()).spawn().unwrap();
        let copy = || taps.lock().unwrap().connections_with(key).into_iter().next();
        let copy = eventually(async || copy().ok_or("nothing has been sent".into())).await;
        signal(&child, ending);
        assert!(!child.wait().await.unwrap().success());
        if ending == Signal::SIGKILL {
            await_end_of_leases(&mut client).await;
        }

        let mut late = TcpStream::connect(node).await.unwrap();
        late.write_all(&copy).await.unwrap();
        sleep(TIME_TO_RUN).await;
        assert_eq!(client.delete(key, None).await.unwrap().deleted(), 1, "{key}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_is_killed_over_a_busy_key_replaces_no_later_write() {
    const ATTEMPTS: usize = 6;
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let node = fleet.endpoint();
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    let file = &fleet.folder().join("backup").display().to_string();
    client.put("busy", "restored", None).await.unwrap();
    run(node, &["backup", file]).await.unwrap();
    client.put("busy", "", None).await.unwrap();

    taps.lock().unwrap().parks = Some("restored");
    let mut restore = command(proxy, &["restore", file, "--overwrite", "--yes"]).spawn().unwrap();
    for attempt in 1..ATTEMPTS {
        await_parked(&taps, attempt).await;
        client.put("busy", "", None).await.unwrap();
        taps.lock().unwrap().released = attempt;
    }
    await_parked(&taps, ATTEMPTS).await;
    restore.kill().await.unwrap();
    sleep(Duration::from_millis(10)).await;
    client.put("busy", "later", None).await.unwrap();
    taps.lock().unwrap().lingers = Some(TIME_TO_RUN);
    taps.lock().unwrap().released = usize::MAX;
    sleep(TIME_TO_RUN).await;
    assert_eq!(contents(node, 0).await[&b"busy"[..]], "later");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_loses_its_lease_goes_on() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let mut client = Client::connect([fleet.endpoint().to_string()], None).await.unwrap();
    let line = ["restore", THREE_KEYS];
    taps.lock().unwrap().parks = Some("bluestem");
    let (said, ()) = tokio::join!(run(proxy, &line), async {
        await_parked(&taps, 1).await;
        for lease in client.leases().await.unwrap().leases() {
            _ = client.lease_revoke(lease.id()).await;
        }
        taps.lock().unwrap().released = usize::MAX;
    });
    said.unwrap();
    assert_eq!(contents(fleet.endpoint(), 0).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_fails_if_a_recovery_gives_up_writes_meanwhile() {
    let mut fleet = Fleet::found(5).await;
    let (node, backup) = (fleet[0].client, std::fs::read(THREE_KEYS).unwrap());
    let mut restore = command(node, &["restore", "-", "--streaming"]);
    let mut restore = restore.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut pipe, (pages, last_byte)) = (restore.stdin.take().unwrap(), backup.split_at(backup.len() - 1));
    pipe.write_all(pages).await.unwrap();
    eventually(async || (!contents(node, 0).await.is_empty()).then_some(()).ok_or("no page is in".into()))
        .await;
    fleet.give_up(2..5, "").await;
    pipe.write_all(last_byte).await.unwrap();
    drop(pipe);
    let said = String::from_utf8(restore.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(said.contains("a recovery has given up writes"), "{said}");
}

//! Only `torc found` makes a ring, and only once, whatever becomes of the founder's folder.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::support::fleet::Fleet;
use crate::support::receipts::Receipts;
use crate::support::{TORC, torc};

/// Several of the ticks at which a founder would draw the first view.
const TIME_TO_FOUND: Duration = Duration::from_secs(4);

fn command(name: &str, data: &Path) -> std::process::Command {
    let mut command = torc();
    command.args([name, "--listen=127.0.0.1:0", "--client=127.0.0.1:0", "--data"]).arg(data);
    command
}

fn found(data: &Path) -> Output {
    command("found", data).output().unwrap()
}

fn assert_refused(output: Output, complaint: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(complaint), "{output:?}");
}

/// Four new machines join through node 0, which would be enough for a ring.
async fn assert_founds_nothing(fleet: &mut Fleet) {
    let seed = [format!("--join={}", fleet[0].peer)];
    for _ in 0..4 {
        let number = fleet.prepare();
        fleet[number].start(&seed);
    }
    fleet.await_meeting().await;
    tokio::time::sleep(TIME_TO_FOUND).await;
    let status = fleet.status();
    assert!(status["segments"].as_array().unwrap().is_empty(), "{status:#}");
}

#[tokio::test]
async fn a_founder_that_has_lost_its_disk_needs_seeds_and_then_rejoins() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::collect(&fleet).await;
    fleet.kill([0]).await;
    fleet[0].wipe().unwrap();
    fleet[0].start(&[]);
    assert_eq!(fleet[0].ended().await.code(), Some(1));
    assert!(fleet[0].log().contains("give --join") && !fleet[0].data.exists());

    fleet.start(0);
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn a_copy_of_a_prepared_folder_founds_nothing_and_joins_the_ring_of_the_original() {
    put_a_prepared_folder_back(&[], &[]).await;
}

#[tokio::test]
async fn a_prepared_folder_that_is_copied_over_its_original_founds_nothing() {
    put_a_prepared_folder_back(&["FORMAT", "store/LOCK"], &[]).await;
}

#[tokio::test]
async fn a_copy_of_a_prepared_folder_that_has_lost_its_notes_founds_nothing() {
    put_a_prepared_folder_back(&[], &["SURROUNDINGS"]).await;
}

/// The files that are `kept` stay the same inodes, as when a tool finds them unchanged or writes into them.
async fn put_a_prepared_folder_back(kept: &[&str], lost: &[&str]) {
    let mut fleet = Fleet::without_nodes(&[]);
    fleet.prepare();
    fleet[0].found(&[]);
    fleet[0].back_up().await.unwrap();
    fleet[0].start(&[]);
    (1..5).for_each(|_| fleet.add());
    fleet.await_whole().await;
    let receipts = Receipts::collect(&fleet).await;

    fleet.kill(0..5).await;
    for file in kept {
        fs::rename(fleet[0].data.join(file), fleet[0].data.with_extension("old").join(file)).unwrap();
    }
    assert!(!fleet[0].data.join("MAY-FOUND").exists());
    fs::remove_dir_all(&fleet[0].data).unwrap();
    fs::rename(fleet[0].data.with_extension("old"), &fleet[0].data).unwrap();
    lost.iter().for_each(|file| fs::remove_file(fleet[0].data.join(file)).unwrap());
    fleet[0].start(&[]);
    assert_founds_nothing(&mut fleet).await;
    assert!(fleet[0].log().contains("this folder is a copy"));

    (1..5).for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
}

/// The files are the same in every way, as in a snapshot of their volume. Only the kernel's id of the boot differs.
#[tokio::test]
async fn a_prepared_volume_founds_nothing_in_another_boot() {
    let mut fleet = Fleet::without_nodes(&[]);
    fleet.prepare();
    let boot_id = fleet.folder().join("boot_id");
    fs::write(&boot_id, "00000000-0000-4000-8000-000000000000\n").unwrap();
    let script = r#"mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@""#;
    let mut in_other_boot = Command::new("unshare");
    in_other_boot.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(boot_id).arg(TORC);
    let output = in_other_boot.args(command("found", &fleet[0].data).get_args()).output().unwrap();
    assert!(output.status.success(), "{output:?}");

    fleet[0].start(&[]);
    assert_founds_nothing(&mut fleet).await;
    assert!(fleet[0].log().contains("the machine has rebooted"));
}

#[tokio::test]
async fn a_founder_whose_seed_has_a_ring_founds_nothing() {
    let (ring, mut second) = (Fleet::found(5).await, Fleet::without_nodes(&[]));
    second.prepare();
    second[0].found(&[]);
    second[0].start(&[format!("--join={}", ring[0].peer)]);
    second[0].await_log("belongs to another ring").await;
    assert_founds_nothing(&mut second).await;
}

#[tokio::test]
async fn a_folder_that_was_founded_or_has_been_in_a_ring_is_refused() {
    let mut fleet = Fleet::found(6).await;
    let receipts = Receipts::collect(&fleet).await;
    assert!(fleet[5].stop(Signal::SIGTERM).await.success());
    fleet.kill([0, 1]).await;
    fs::remove_dir_all(fleet[1].data.join("store")).unwrap();
    let (prepared, older) = (fleet.folder().join("prepared"), fleet.folder().join("older"));
    assert!(found(&prepared).status.success());
    fs::create_dir(&older).unwrap();
    fs::write(older.join("FORMAT"), "torc data format 11\n").unwrap();

    for data in [&fleet[0].data, &fleet[1].data, &fleet[5].data, &prepared, &older] {
        assert_refused(found(data), "no ring was founded");
    }
    assert_eq!(fs::read_dir(older).unwrap().count(), 1);
    [0, 1].into_iter().for_each(|number| fleet.start(number));
    fleet.await_whole().await;
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn a_founding_that_is_killed_at_any_time_can_be_repeated_or_has_succeeded() {
    let mut pause = Duration::from_millis(1);
    loop {
        let mut fleet = Fleet::without_nodes(&[]);
        fleet.prepare();
        let mut first = command("found", &fleet[0].data).stderr(Stdio::null()).spawn().unwrap();
        tokio::time::sleep(pause).await;
        first.kill().unwrap();
        let had_ended = first.wait().unwrap().success();
        let second = found(&fleet[0].data);
        if had_ended || !second.status.success() {
            assert_refused(second, "founded already");
        }
        fleet[0].start(&[]);
        if had_ended {
            (1..5).for_each(|_| fleet.add());
            return fleet.await_whole().await;
        }
        // A blank folder without seeds would not get this far.
        fleet[0].await_log("listening").await;
        assert!(!fleet[0].log().contains("is a copy"), "after {pause:?}");
        pause = pause * 5 / 4;
    }
}

#[test]
fn a_settings_file_serves_for_founding_but_cannot_ask_for_it() {
    let folder = tempfile::tempdir().unwrap();
    let (data, file) = (folder.path().join("data"), folder.path().join("torc.toml"));
    let run = |name| command(name, &data).arg("--config").arg(&file).output().unwrap();
    fs::write(&file, "found = true").unwrap();
    assert_refused(run("node"), "run `torc found` once");
    assert!(!data.exists());
    fs::write(&file, "replicas = 7").unwrap();
    assert!(String::from_utf8_lossy(&run("found").stderr).contains("with 7 replicas"));
}

#[test]
fn founding_as_root_leaves_files_that_the_owner_of_the_folder_can_use() {
    const OWNER: u32 = 980;
    let data = tempfile::tempdir_in("/tmp").unwrap();
    chown(&data, Some(OWNER), Some(OWNER)).unwrap();
    assert!(found(data.path()).status.success());
    assert_eq!(data.path().join("store/LOCK").metadata().unwrap().uid(), OWNER);
}

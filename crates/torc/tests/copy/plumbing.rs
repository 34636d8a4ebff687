//! The commands among pipes, redirections and signals.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::{Pid, mkfifo};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::copy::follow::{await_file, follow, stop, write};
use crate::copy::import;
use crate::support::fleet::{Fleet, eventually};
use crate::support::{TIMEOUT, torc};

const BACKUP: &[u8] = include_bytes!("../../src/copy/archive/format-2.torc");

pub fn signal(child: &Child, signal: Signal) {
    kill(Pid::from_raw(child.id().unwrap().cast_signed()), signal).unwrap();
}

#[test]
fn the_standard_input_is_read_from_where_it_stands() {
    for (verb, rest) in [("import", &br#"{"key":"a","value":""}"#[..]), ("restore", BACKUP)] {
        let mut file: File = tempfile::tempfile().unwrap();
        file.write_all(&[b"title\n", rest].concat()).unwrap();
        file.seek(SeekFrom::Start(6)).unwrap();
        let output = torc().args([verb, "-", "--check"]).stdin(file).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[tokio::test]
async fn a_part_of_a_piped_backup_can_be_checked() {
    let mut check = Command::from(torc());
    let mut check =
        check.args(["restore", "-", "--check", "--part=2/2"]).stdin(Stdio::piped()).spawn().unwrap();
    check.stdin.take().unwrap().write_all(BACKUP).await.unwrap();
    assert!(check.wait().await.unwrap().success());
}

#[tokio::test]
async fn a_backup_that_waits_for_the_reader_of_its_pipe_can_be_stopped() {
    let folder = tempfile::tempdir().unwrap();
    let pipe = folder.path().join("pipe");
    mkfifo(&pipe, Mode::S_IRWXU).unwrap();
    let mut backup = Command::from(torc()).arg("backup").arg(pipe).kill_on_drop(true).spawn().unwrap();
    eventually(async || {
        let stat = fs::read_to_string(format!("/proc/{}/stat", backup.id().unwrap())).unwrap();
        stat.contains("(torc) S").then_some(()).ok_or(stat)
    })
    .await;
    signal(&backup, Signal::SIGTERM);
    assert!(!timeout(TIMEOUT, backup.wait()).await.expect("it goes on").unwrap().success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_a_closed_pipe_nor_a_signal_leaves_the_sorted_changes_behind() {
    let fleet = Fleet::found(5).await;
    let (node, folder) = (fleet.endpoint(), &fleet.folder().join("backups").display().to_string());
    import(node, 0..6000, 1000).await.unwrap();
    let follower = follow(node, folder, &[]);
    await_file(folder, "full", 1).await;
    stop(follower).await;
    write(node, "page", "").await;
    let temporary = tempfile::tempdir().unwrap();
    let start = |line: &[&str]| {
        let mut command = Command::from(torc());
        command.args(line).env("TMPDIR", temporary.path());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };
    let left = || fs::read_dir(&temporary).unwrap().count();

    let mut dump = start(&["dump", folder]);
    dump.stdout.take().unwrap().read_u8().await.unwrap();
    assert!(dump.wait().await.unwrap().success());
    assert_eq!(left(), 0);

    let mut restore = start(&["restore", folder, "--overwrite", &format!("--endpoint={node}")]);
    let (_keyboard, mut lines) =
        (restore.stdin.take(), BufReader::new(restore.stdout.take().unwrap()).lines());
    while !lines.next_line().await.unwrap().unwrap().contains("To go ahead") {}
    assert_eq!(left(), 1);
    signal(&restore, Signal::SIGINT);
    assert!(!restore.wait().await.unwrap().success());
    assert_eq!(left(), 0);
}

#[tokio::test]
async fn a_command_finishes_its_work_although_the_reader_of_its_output_has_gone() {
    let fleet = Fleet::found(5).await;
    import(fleet.endpoint(), 0..10, 10).await.unwrap();
    let at = format!("--endpoint={}", fleet.endpoint());
    for line in [
        format!("backup monday {at}"),
        "restore monday --check".into(),
        format!("delete-range --prefix k/ --yes {at}"),
        format!("restore monday --dry-run --list {at}"),
        format!("restore monday {at}"),
        format!("safe-to-stop --dry-run --wait-secs=100 {at}"),
        format!("retire --cancel {at}"),
    ] {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = torc();
        command.current_dir(fleet.folder()).args(line.split(' ')).stdout(writer.try_clone().unwrap());
        assert!(command.stderr(writer).status().unwrap().success(), "{line}");
    }
    assert_eq!(crate::copy::contents(fleet.endpoint(), 0).await.len(), 10);
}

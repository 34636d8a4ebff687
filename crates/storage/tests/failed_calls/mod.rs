//! Fails each call on a store's files in turn. The store may stop, but it must not hang, and it must keep every row.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use tempfile::TempDir;
use torc_protocol::memory_store::Memory;
use torc_protocol::store::{Change, Store, Table};
use torc_storage::DiskStore;

use crate::child::{child_folder, child_in, copy_of, library};
use crate::damage::{largest_file, open};
use crate::ingestion::{everything, ingestion_of, key, replacing};
use crate::noise::noise;

/// A child mostly waits, as after a checkpoint that has lacked room.
const CHILDREN_AT_ONCE: usize = 8;
const HANG: Duration = Duration::from_secs(100);

/// Gives the log of a child for which this call has failed. It may have stopped, as the store does, or ended well.
fn run_child(mut child: Command, folder: &Path, call: &str, error: Errno) -> (bool, String) {
    let log = folder.join("log");
    child.env("FAIL_FOLDER", folder.join("store")).env("FAIL_CALL", call);
    child.env("FAIL_ERRNO", (error as i32).to_string());
    let file = File::create(&log).unwrap();
    let mut child = child.stdout(file.try_clone().unwrap()).stderr(file).spawn().unwrap();
    let began = Instant::now();
    while child.try_wait().unwrap().is_none() && began.elapsed() < HANG {
        thread::sleep(Duration::from_millis(30));
    }
    child.kill().unwrap();
    let (status, log) = (child.wait().unwrap(), fs::read_to_string(log).unwrap());
    assert!(matches!(status.code(), Some(0 | 1)), "the child has hung or crashed: {status}\n{log}");
    (status.success(), log)
}

/// Runs the calling test again as a child, each time in a fresh copy of `original`, which `check` is given afterwards.
fn fail_each_call(original: &Path, error: Errno, check: impl Fn(&Path, &str) + Sync) {
    let (library, next, test) = (library("failed_calls/fail.c"), AtomicUsize::new(0), thread::current());
    let fail_next = || {
        let copy = copy_of(original);
        let mut child = child_in(copy.path(), &test);
        child.env("LD_PRELOAD", &library);
        let (has_ended_well, log) =
            run_child(child, copy.path(), &next.fetch_add(1, Relaxed).to_string(), error);
        let file = log.lines().find_map(|line| line.strip_prefix("struck "));
        let has_failed = file.is_some();
        assert!(has_failed || has_ended_well, "{log}");
        // A node restarts by itself for want of room. Any other error is for a person to read, and the node adds the folder.
        let is_named = file.is_some_and(|file| file.ends_with("/store") || log.matches(file).count() > 1);
        assert!(has_ended_well || is_named || error != Errno::EIO, "{log}");
        check(copy.path(), &log);
        has_failed
    };
    thread::scope(|scope| (0..CHILDREN_AT_ONCE).for_each(|_| _ = scope.spawn(|| while fail_next() {})));
    assert!(next.into_inner() > 50, "hardly any call was caught");
}

/// Opens the store as a node does, and waits for the checkpoints of what it has replayed.
fn open_and_checkpoint(path: &Path) -> DiskStore {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let store = torc_storage::Folder::claim(path).and_then(DiskStore::open).unwrap_or_else(|error| {
        eprintln!("cannot open: {error}");
        std::process::exit(1)
    });
    await_rest(&store);
    store
}

pub fn await_rest(store: &DiskStore) {
    while !store.meter().is_at_rest() {
        thread::sleep(Duration::from_millis(20));
    }
}

fn puts(numbers: impl Iterator<Item = u16>, seed: u64) -> Vec<Change> {
    let value = |number| noise(seed + u64::from(number), 2000);
    numbers
        .map(|number| Change::Put { table: Table::Current, key: key(number), value: value(number) })
        .collect()
}

/// Each batch is one checkpoint. The third frees a file of values both as it expires history and as it overwrites rows, has a
/// file of its own, and moves large values to the history. The fourth would take the name of a file that was written too late.
fn batches(has_bulk_file: bool) -> [Vec<Change>; 4] {
    let retire = |number| Change::Retire { key: key(number), from: key(number) };
    let expiry = Change::DeleteRange { table: Table::History, start: key(100), end: None };
    let old = Change::Put { table: Table::History, key: key(100), value: noise(0, 2000) };
    let mut third = vec![expiry];
    third.extend((0..4).map(retire).chain(puts(0..14, 300)));
    if has_bulk_file {
        third.extend(replacing(ingestion_of(1000..1400, 1), true));
    }
    [[puts(0..6, 100), vec![old]].concat(), puts(10..14, 200), third, puts(20..24, 400)]
}

/// The last of the batches is still in the WAL.
fn store_with(batches: &[Vec<Change>]) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    for batch in batches {
        let mut store = open(dir.path());
        store.write(batch.clone());
        store.syncer().sync();
    }
    dir
}

/// Goes on after the child, through two more checkpoints, and compares all the rows.
fn assert_is_whole(path: &Path, batches: &[Vec<Change>; 4], log: &str) {
    let mut model = Memory::default();
    batches.iter().for_each(|batch| model.write(batch.clone()));
    open(path).write(batches[3].clone());
    let mut store = open(path);
    await_rest(&store);
    assert!(!store.replaces_damaged() && store.lost_rows().is_empty(), "{log}");
    assert!(everything(&store) == everything(&model), "{log}");
    assert!(!log.contains("damage"), "{log}");
    let tables = [Table::Current, Table::History];
    store.write(tables.map(|table| Change::DeleteRange { table, start: Vec::new(), end: None }).into());
    drop(store);
    drop(open(path));
    let names = fs::read_dir(path.join("store")).unwrap().map(|it| it.unwrap().file_name());
    let left = Vec::from_iter(names.filter(|name| name.to_string_lossy().ends_with(".values")));
    assert!(left.is_empty(), "{left:?} are left after {log}");
}

fn fail_each_call_of_a_checkpoint(has_bulk_file: bool, error: Errno) {
    if let Some(path) = child_folder() {
        return drop(open_and_checkpoint(&path));
    }
    let batches = batches(has_bulk_file);
    fail_each_call(store_with(&batches[..3]).path(), error, |path, log| assert_is_whole(path, &batches, log));
}

#[test]
fn any_call_of_a_checkpoint_may_lack_room() {
    fail_each_call_of_a_checkpoint(false, Errno::ENOSPC);
}

#[test]
fn any_call_of_an_ingestion_may_exceed_a_quota() {
    fail_each_call_of_a_checkpoint(true, Errno::EDQUOT);
}

#[test]
fn any_call_of_an_ingestion_may_fail() {
    fail_each_call_of_a_checkpoint(true, Errno::EIO);
}

/// A full ZFS refuses to delete any file that is in a snapshot.
#[test]
fn a_store_starts_and_checkpoints_although_it_can_delete_nothing() {
    if let Some(path) = child_folder() {
        return drop(open_and_checkpoint(&path));
    }
    let (batches, library) = (batches(false), library("failed_calls/fail.c"));
    let dir = store_with(&batches[..3]);
    for _start in 0..2 {
        let mut child = child_in(dir.path(), &thread::current());
        child.env("LD_PRELOAD", &library);
        let (has_ended_well, log) = run_child(child, dir.path(), "unlink", Errno::ENOSPC);
        assert!(has_ended_well && log.contains(".values"), "{log}");
    }
    assert_is_whole(dir.path(), &batches, "");
}

fn fail_each_call_of_a_salvage(error: Errno) {
    if let Some(path) = child_folder() {
        return drop(open_and_checkpoint(&path));
    }
    let small = |number: u16| Change::Put {
        table: Table::Current,
        key: key(number),
        value: noise(number.into(), 300),
    };
    let sample = |number: u16| Change::Put { table: Table::Sample, key: key(number), value: "".into() };
    let rows =
        Vec::from_iter((100..500).map(small).chain((100..500).step_by(20).map(sample)).chain(puts(0..20, 0)));
    let dir = store_with(&[rows, puts(20..24, 0)]);
    let [whole, ..] = everything(&open(copy_of(dir.path()).path()));
    for kind in [".sst", ".values"] {
        let file = largest_file(dir.path(), kind);
        let mut bytes = fs::read(&file).unwrap();
        bytes[20_000..30_000].fill(0);
        fs::write(&file, bytes).unwrap();
        fs::write(dir.path().join("store/DAMAGE"), format!("{} has changed", file.display())).unwrap();
    }
    let outcome_in = |path: &Path| {
        let store = open(path);
        let [rows, ..] = everything(&store);
        (
            store.replaces_damaged(),
            std::collections::BTreeSet::from_iter(store.lost_rows().iter().map(|it| format!("{it:?}"))),
            rows,
        )
    };
    let expected = outcome_in(copy_of(dir.path()).path());
    assert!(!expected.0 && !expected.1.is_empty() && (300..whole.len()).contains(&expected.2.len()));
    assert!(expected.2.iter().all(|row| whole.contains(row)));
    fail_each_call(dir.path(), error, |path, log| assert!(outcome_in(path) == expected, "{log}"));
}

#[test]
fn any_call_of_a_salvage_may_lack_room() {
    fail_each_call_of_a_salvage(Errno::ENOSPC);
}

#[test]
fn any_call_of_a_salvage_may_fail() {
    fail_each_call_of_a_salvage(Errno::EIO);
}

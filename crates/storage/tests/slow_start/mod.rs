//! A flush of the engine takes some twenty syncs in a row. A restart must not wait for it, and must lose nothing if the
//! process ends before it is over. The syncs that it does wait for are counted.

use std::os::unix::process::parent_id;
use std::path::Path;
use std::process::Command;
use std::{env, fs, thread};

use crate::noise::noise;
use torc_protocol::store::{Change, Store, Table};
use torc_storage::{DiskStore, Folder};

const WORK_IN: &str = "TORC_TEST_WORK_IN";
const VALUE_BYTES: usize = 5000;
/// Each run replaces the value in this row, and so leaves the last file of values unused.
const LAST_RUN: &[u8] = b"last";

/// Checks what the earlier runs have written, and adds to it.
fn run(path: &Path) -> (DiskStore, u8) {
    let mut store = DiskStore::open(Folder::claim(path).unwrap()).unwrap();
    assert!(!store.replaces_damaged(), "the store was set aside");
    let runs = (0..).take_while(|&run| store.get(Table::Meta, &[run]).is_some()).count() as u8;
    let value = |run: u8| noise(run.into(), VALUE_BYTES);
    assert_eq!(store.get(Table::Current, LAST_RUN), runs.checked_sub(1).map(value));
    store.write(vec![
        Change::Put { table: Table::Meta, key: vec![runs], value: "ran".into() },
        Change::Put { table: Table::Current, key: LAST_RUN.to_vec(), value: value(runs) },
    ]);
    store.syncer().sync();
    (store, runs)
}

fn files_with(path: &Path, name_part: &str) -> usize {
    let files = path.join("store").read_dir().unwrap();
    let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.contains(name_part) && !name.ends_with(".parity")).count()
}

#[test]
fn a_restart_serves_before_the_engine_has_been_flushed() {
    if let Some(path) = env::var_os(WORK_IN) {
        let _store = run(Path::new(&path));
        signal_hook::low_level::exit(0);
    }
    let (build, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let library = build.path().join("stall.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/slow_start/stall.c");
    let compiled = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());

    run(dir.path());
    run(dir.path());
    let run_child = || {
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--nocapture", "--exact", thread::current().name().unwrap()]);
        child.env(WORK_IN, dir.path()).env("LD_PRELOAD", &library).output().unwrap()
    };
    for _ in 0..3 {
        let output = run_child();
        assert!(output.status.success(), "the start waits for a flush, or has failed: {output:?}");
    }

    assert_eq!(files_with(dir.path(), "changes-"), 4);
    let (mut store, earlier_runs) = run(dir.path());
    assert_eq!(earlier_runs, 5);
    assert_eq!(files_with(dir.path(), "changes-"), 1, "the files of short runs pile up");
    assert_eq!(files_with(dir.path(), ".values"), 1);

    // This write is left in the page cache, so the next start has to sync it.
    store.write(vec![Change::Put { table: Table::Meta, key: b"unsynced".to_vec(), value: "".into() }]);
    drop(store);
    let output = run_child();
    assert!(String::from_utf8_lossy(&output.stderr).contains("a sync of the earlier run's"), "{output:?}");
}

/// Both the old WAL and its sync point need a sync, and there are large values. In the child it does not return.
fn syncs_in_a_row_of_a_restart() -> u64 {
    let open = |path: &Path| DiskStore::open(Folder::claim(path).unwrap()).unwrap();
    let keys = 0..50;
    let value = |key: u8| noise(key.into(), 100_000);
    if let Some(path) = env::var_os(WORK_IN) {
        let store = open(Path::new(&path));
        println!("syncs in a row: {}", parent_id());
        assert!(keys.into_iter().all(|key| store.get(Table::Current, &[key]) == Some(value(key))));
        signal_hook::low_level::exit(0);
    }
    let (build, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let library = build.path().join("count.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/slow_start/count.c");
    let compiled = Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());

    let mut store = open(dir.path());
    store.write(
        keys.map(|key| Change::Put { table: Table::Current, key: vec![key], value: value(key) }).collect(),
    );
    store.syncer().sync();
    drop(store);
    fs::write(dir.path().join("store/SYNCED"), "garbled").unwrap();

    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["--nocapture", "--exact", thread::current().name().unwrap()]);
    let output = child.env(WORK_IN, dir.path()).env("LD_PRELOAD", &library).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{output:?}");
    report.split_once("syncs in a row: ").unwrap().1.trim().parse().unwrap()
}

/// They are those of the old WAL, its sync point and the new file.
#[test]
fn a_restart_waits_for_three_syncs_in_a_row() {
    assert_eq!(syncs_in_a_row_of_a_restart(), 3);
}

/// With syncs of 500 ms, the protocol has taken up to 7.4 s from when the stores were open.
#[test]
fn a_restart_with_slow_syncs_leaves_time_to_resolve_orphans() {
    let millis = 500 * syncs_in_a_row_of_a_restart() + 7400;
    assert!(millis <= 10_000, "the start leaves too little of the ten seconds: {millis} ms");
}

//! Values that are logged once survive a checkpoint that is cut short at any step.

use std::fs;
use std::path::Path;

use crate::noise::noise;
use bytes::Bytes;
use torc_protocol::store::{Change, Source, Store, Table};
use torc_storage::{DiskStore, Folder};

const KEY: &[u8] = b"key";
const VALUE_BYTES: usize = 10_000;

fn open(path: &Path) -> DiskStore {
    DiskStore::open(Folder::claim(path).unwrap()).unwrap()
}

fn framed(before: &[u8], edit: u8, after: &[u8]) -> Bytes {
    [before, &noise(edit.into(), VALUE_BYTES), after].concat().into()
}

fn version(edit: u8) -> Bytes {
    framed(b"version", edit, b"")
}

fn prepare(store: &mut DiskStore, edit: u8) {
    store.write(vec![Change::Put {
        table: Table::Intents,
        key: vec![edit],
        value: framed(b"<", edit, b">"),
    }]);
}

fn commit(store: &mut DiskStore, edit: u8) {
    let intent = Source { table: Table::Intents, key: vec![edit], bytes: 1..1 + VALUE_BYTES };
    // As for a replica, reading a row brings it into memory.
    store.get(intent.table, &intent.key).unwrap();
    let retirement = store.get(Table::Current, KEY).map(|value| {
        let source = Source { table: Table::Current, key: KEY.into(), bytes: 0..value.len() };
        Change::Repeat { table: Table::History, key: vec![edit - 1], value, source }
    });
    let rest = [
        Change::Repeat { table: Table::Current, key: KEY.into(), value: version(edit), source: intent },
        Change::Delete { table: Table::Intents, key: vec![edit] },
    ];
    store.write(retirement.into_iter().chain(rest).collect());
    store.syncer().sync();
}

/// The engine has the first version and the second intent, and the WAL has two more commits.
fn edited() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open(dir.path());
    (1..=2).for_each(|edit| prepare(&mut store, edit));
    commit(&mut store, 1);
    drop(store);
    let mut store = open(dir.path());
    prepare(&mut store, 3);
    (2..=3).for_each(|edit| commit(&mut store, edit));
    dir
}

fn assert_whole(store: &DiskStore) {
    assert!(!store.replaces_damaged());
    assert_eq!(store.get(Table::Current, KEY), Some(version(3)));
    for edit in 1..=2 {
        assert_eq!(store.get(Table::History, &[edit]), Some(version(edit)));
        assert_eq!(store.get(Table::Intents, &[edit]), None);
    }
}

/// The names and contents of the store's files that have `part` in their names.
fn files(path: &Path, part: &str) -> Vec<(String, Vec<u8>)> {
    let entries = fs::read_dir(path.join("store")).unwrap().map(Result::unwrap);
    let named = entries.map(|entry| (entry.file_name().into_string().unwrap(), entry.path()));
    named
        .filter(|(name, _)| name.contains(part))
        .map(|(name, file)| (name, fs::read(file).unwrap()))
        .collect()
}

fn restore(path: &Path, files: &[(String, Vec<u8>)]) {
    files.iter().for_each(|(name, bytes)| fs::write(path.join("store").join(name), bytes).unwrap());
}

#[test]
fn a_value_is_logged_once() {
    let dir = edited();
    assert_eq!(files(dir.path(), "changes-")[0].1.len() / VALUE_BYTES, 1);
    assert_whole(&open(dir.path()));
}

/// Every step of a checkpoint ends with a write to the engine's manifest.
#[test]
fn a_checkpoint_can_be_taken_up_after_any_of_its_steps() {
    /// Opening RocksDB and the checkpoint each write a whole manifest, record by record.
    const STEPS: usize = 6;
    if let Some(path) = crate::child::child_folder() {
        open(&path);
        return;
    }
    let check = |path: &Path, _: &str| assert_whole(&open(path));
    assert!(crate::power_cut::during_each_write(edited().path(), "/store/MANIFEST-", check) > STEPS);
}

/// No write to the manifest follows the last step, so the test above never stops there.
#[test]
fn a_finished_checkpoint_may_leave_its_wal_file_behind() {
    let dir = edited();
    let before = files(dir.path(), "");
    drop(open(dir.path()));
    let after = files(dir.path(), "");
    restore(dir.path(), &before);
    restore(dir.path(), &after);
    assert_whole(&open(dir.path()));
}

#[test]
fn a_reference_to_a_row_that_has_changed_sets_the_store_aside() {
    let (dir, other) = (edited(), tempfile::tempdir().unwrap());
    // An engine that has come as far in its WAL, by other edits.
    let mut store = open(other.path());
    (8..=9).for_each(|edit| prepare(&mut store, edit));
    commit(&mut store, 8);
    drop(store);
    drop(open(other.path()));
    let log = files(dir.path(), "changes-");
    assert_eq!(log[0].0, files(other.path(), "changes-")[0].0);
    restore(other.path(), &log);
    assert!(open(other.path()).replaces_damaged());
}

/// Reading it again for each reference would make this restart take most of a minute.
#[test]
fn one_intent_in_the_engine_may_be_referred_to_thousands_of_times() {
    let values: Vec<Bytes> = (0..8000u32)
        .map(|number| [&number.to_be_bytes()[..], &noise(number.into(), 996)].concat().into())
        .collect();
    let dir = tempfile::tempdir().unwrap();
    let intent = Change::Put { table: Table::Intents, key: KEY.into(), value: values.concat().into() };
    open(dir.path()).write(vec![intent]);

    let mut store = open(dir.path());
    store.get(Table::Intents, KEY).unwrap();
    for (index, value) in values.iter().cloned().enumerate() {
        let bytes = index * value.len()..(index + 1) * value.len();
        let source = Source { table: Table::Intents, key: KEY.into(), bytes };
        store.write(vec![Change::Repeat { table: Table::Current, key: value[..4].into(), value, source }]);
    }
    drop(store);
    assert!(files(dir.path(), "changes-")[0].1.len() < values.concat().len() / 10);
    let store = open(dir.path());
    assert!(values.iter().all(|value| store.get(Table::Current, &value[..4]).as_ref() == Some(value)));
}

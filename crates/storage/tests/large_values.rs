//! Large values lie in files of their own. They are written once, are found again, and their files go when they do.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{env, fs, thread};

use crate::noise::noise;
use bytes::Bytes;
use fastrand::Rng;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, Extent, LostRows, Miss, Source, Store, Table};
use torc_storage::{DiskStore, Folder, Sizes};

const VALUE_BYTES: usize = 3000;
const SMALL: Sizes = Sizes { cache: 64 << 10, wal_file: 128 << 10 };

fn open(path: &Path) -> DiskStore {
    DiskStore::open_with(Folder::claim(path).unwrap(), SMALL).unwrap()
}

fn value_files(path: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(path.join("store")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|extension| extension == "values")).collect()
}

/// How many values of the usual size the files have room for, once a restart has checkpointed everything.
fn room_after_restart(path: &Path) -> usize {
    drop(open(path));
    value_files(path).iter().map(|file| file.metadata().unwrap().len() as usize).sum::<usize>() / VALUE_BYTES
}

fn put(key: u16, seed: u64) -> Change {
    Change::Put { table: Table::Current, key: key.to_be_bytes().into(), value: noise(seed, VALUE_BYTES) }
}

/// Files the key's newest version in history, as a replica does before it writes the next.
fn retire(store: &DiskStore, key: &[u8], at: u32) -> Option<Change> {
    let value = store.get(Table::Current, key)?;
    let source = Source { table: Table::Current, key: key.into(), bytes: 0..value.len() };
    Some(Change::Repeat { table: Table::History, key: at.to_be_bytes().into(), value, source })
}

fn rows(store: &DiskStore, table: Table) -> Vec<(Vec<u8>, Bytes)> {
    let mut rows = Vec::new();
    store.scan(table, &[], None, Direction::Ascending, &mut |key, value| {
        rows.push((key.to_vec(), Bytes::copy_from_slice(value)));
        ControlFlow::Continue(())
    });
    rows
}

/// A closed store with so many values, all in one file.
fn filled(count: u16) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    open(dir.path()).write((0..count).map(|key| put(key, key.into())).collect());
    assert_eq!(room_after_restart(dir.path()), usize::from(count));
    dir
}

#[test]
fn a_value_stays_where_it_is_when_it_passes_into_history() {
    let dir = filled(10);
    let mut store = open(dir.path());
    for key in 0..10u16 {
        let retirement = retire(&store, &key.to_be_bytes(), key.into()).unwrap();
        store.write(vec![retirement, put(key, 100)]);
    }
    drop(store);
    assert_eq!(room_after_restart(dir.path()), 20);

    let mut store = open(dir.path());
    let history = rows(&store, Table::History).into_iter().map(|(_, value)| value);
    assert!(history.eq((0..10).map(|seed| noise(seed, VALUE_BYTES))));
    store.write(vec![Change::DeleteRange { table: Table::History, start: Vec::new(), end: None }]);
    drop(store);
    assert_eq!(room_after_restart(dir.path()), 10);
}

/// Every file keeps a few values that are never written again.
#[test]
fn values_that_stay_do_not_keep_the_room_of_those_that_go() {
    const STAYING: u16 = 400;
    for one_in in [3, 20] {
        let dir = tempfile::tempdir().unwrap();
        let mut store = open(dir.path());
        for key in 0..STAYING {
            store.write((1..one_in).map(|hot| put(STAYING + hot + key % 2 * one_in, 0)).collect());
            store.write(vec![put(key, key.into())]);
            store.syncer().sync();
        }
        drop(store);
        let room = room_after_restart(dir.path());
        assert!(room < usize::from(STAYING) * 7 / 4, "room for {room} values");
        let found = rows(&open(dir.path()), Table::Current).into_iter().map(|(_, value)| value);
        assert!(found.take(STAYING.into()).eq((0..STAYING).map(|key| noise(key.into(), VALUE_BYTES))));
    }
}

/// If a pointer were counted too seldom its file would be missed, and if too often the file would stay at the end.
#[test]
fn agrees_with_ordered_maps_and_leaves_no_file_behind() {
    const TABLES: [Table; 2] = [Table::Current, Table::History];
    let dir = tempfile::tempdir().unwrap();
    let mut rng = Rng::with_seed(1);
    let mut model: [BTreeMap<Vec<u8>, Bytes>; 2] = Default::default();
    for _restart in 0..8 {
        let mut store = open(dir.path());
        for _ in 0..3000 {
            let table = TABLES[usize::from(rng.u8(..4) == 0)];
            let number = rng.u32(..300) >> rng.u8(..4);
            let key = number.to_be_bytes().to_vec();
            let end = (rng.u8(..20) > 0).then(|| (number + rng.u32(..20)).to_be_bytes().into());
            let change = match rng.u8(..100) {
                0..2 => Some(Change::DeleteRange { table, start: key, end }),
                2..12 => Some(Change::Delete { table, key }),
                12..50 => retire(&store, &key, rng.u32(..300)),
                _ => {
                    let value = noise(rng.u64(..4), [10, 1023, 1024, VALUE_BYTES][rng.usize(..4)]);
                    Some(Change::Put { table, key, value })
                }
            };
            let Some(change) = change else { continue };
            store.write(vec![change.clone()]);
            let rows_of = |table| usize::from(table == Table::History);
            match change {
                Change::Put { table, key, value } | Change::Repeat { table, key, value, .. } => {
                    drop(model[rows_of(table)].insert(key, value))
                }
                Change::Retire { .. } | Change::Ingest { .. } => {
                    unreachable!("heads.rs and ingestion.rs test those")
                }
                Change::Delete { table, key } => drop(model[rows_of(table)].remove(&key)),
                Change::DeleteRange { table, start, end } => model[rows_of(table)]
                    .retain(|key, _| *key < start || end.as_ref().is_some_and(|end| key >= end)),
            }
            if rng.u8(..8) == 0 {
                store.syncer().sync();
            }
            if rng.u8(..100) == 0 {
                assert!(rows(&store, table).into_iter().eq(model[rows_of(table)].clone()));
            }
        }
    }
    let mut store = open(dir.path());
    for (table, expected) in TABLES.into_iter().zip(model) {
        assert!(rows(&store, table).into_iter().eq(expected));
        store.write(vec![Change::DeleteRange { table, start: Vec::new(), end: None }]);
    }
    drop(store);
    drop(open(dir.path()));
    assert_eq!(value_files(dir.path()), [] as [PathBuf; 0]);
}

/// A scan that has found its pointers would miss their file, and end the process.
#[test]
fn no_file_goes_from_under_a_load() {
    const KEYS: u16 = 40;
    let dir = filled(KEYS);
    let mut store = open(dir.path());
    let (loader, is_done) = (store.loader(), AtomicBool::new(false));
    let all = Miss::Scan {
        table: Table::Current,
        start: Vec::new(),
        end: None,
        direction: Direction::Ascending,
        extent: Extent::Whole,
    };
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    assert_eq!(loader.load(all.clone(), 100).rows.len(), usize::from(KEYS));
                }
            });
        }
        for round in 0..100 {
            store.write((0..KEYS).map(|key| put(key, round)).collect());
            store.syncer().sync();
        }
        is_done.store(true, Relaxed);
    });
}

type Versions = [Vec<(Vec<u8>, Bytes)>; 2];

/// A closed store whose WAL expires history, inherits a pointer, empties a file, and leaves one unused. Also returns its rows.
fn about_to_move_values() -> (tempfile::TempDir, Versions) {
    let dir = with_history();
    let mut store = open(dir.path());
    move_values(&mut store);
    let expected = versions(&store);
    drop(store);
    (dir, expected)
}

fn with_history() -> tempfile::TempDir {
    let dir = filled(20);
    let expiring = Change::Put { table: Table::History, key: vec![0], value: noise(50, VALUE_BYTES) };
    open(dir.path()).write(vec![expiring]);
    drop(open(dir.path()));
    dir
}

fn move_values(store: &mut DiskStore) {
    let after = |key: u16| Some(key.to_be_bytes().to_vec());
    store.write(vec![
        Change::DeleteRange { table: Table::History, start: Vec::new(), end: None },
        retire(store, &[0, 0], 1).unwrap(),
        put(0, 100),
        Change::DeleteRange { table: Table::Current, start: vec![0, 1], end: after(19) },
    ]);
}

fn versions(store: &DiskStore) -> Versions {
    [Table::Current, Table::History].map(|table| rows(store, table))
}

#[test]
fn a_power_cut_during_any_write_of_a_checkpoint_loses_no_value() {
    if let Some(path) = crate::child::child_folder() {
        open(&path);
        return;
    }
    let (dir, expected) = about_to_move_values();
    let check = |path: &Path, _: &str| {
        assert!(versions(&open(path)) == expected);
        assert_eq!(value_files(path).len(), 2);
    };
    assert!(crate::power_cut::during_each_write(dir.path(), ".values", check) > 0);
    assert!(crate::power_cut::during_each_write(dir.path(), "/store/", check) > 0);
}

/// Unlike a restart, a running store flushes what has expired by itself, and removes files after each flush.
#[test]
fn nor_does_one_during_the_checkpoint_of_a_running_store() {
    if let Some(path) = crate::child::child_folder() {
        let mut store = open(&path);
        move_values(&mut store);
        store.syncer().sync();
        println!("synced");
        store.write(vec![Change::Put {
            table: Table::Meta,
            key: vec![0],
            value: vec![0; SMALL.wal_file].into(),
        }]);
        return store.syncer().sync();
    }
    let (_, expected) = about_to_move_values();
    let check = |path: &Path, output: &str| {
        if output.contains("synced") {
            assert!(versions(&open(path)) == expected);
            assert_eq!(value_files(path).len(), 2);
        }
    };
    let dir = with_history();
    assert!(crate::power_cut::during_each_write(dir.path(), ".values", check) > 0);
    assert!(crate::power_cut::during_each_write(dir.path(), "/store/", check) > 0);
}

#[test]
fn the_values_of_a_missing_or_shortened_file_are_said_to_be_lost() {
    let harms: [fn(&Path); 2] =
        [|file| fs::remove_file(file).unwrap(), |file| fs::write(file, "short").unwrap()];
    for harm in harms {
        let dir = filled(3);
        harm(&value_files(dir.path())[0]);
        let lost = LostRows { table: Table::Current, start: vec![0, 0], end: Some(vec![0, 2, 0]) };
        assert_eq!(open(dir.path()).lost_rows(), [lost]);
    }
}

/// Runs itself again as a child, since the reader's process has to end.
#[test]
fn a_flipped_bit_in_a_value_without_parity_ends_the_process_and_loses_that_value() {
    const READ_FROM: &str = "TORC_TEST_READ_FROM";
    if let Some(path) = env::var_os(READ_FROM) {
        rows(&open(path.as_ref()), Table::Current);
        return;
    }
    let dir = filled(3);
    let file = &value_files(dir.path())[0];
    let mut bytes = fs::read(file).unwrap();
    bytes[VALUE_BYTES / 2] ^= 1;
    fs::write(file, bytes).unwrap();
    fs::remove_file(file.with_extension("values.parity")).unwrap();

    let mut reader = Command::new(env::current_exe().unwrap());
    let outcome = reader.arg("a_flipped_bit_in_a_value").env(READ_FROM, dir.path()).output().unwrap();
    assert_eq!(outcome.status.code(), Some(1));
    let lost = LostRows { table: Table::Current, start: vec![0, 0], end: Some(vec![0, 0, 0]) };
    assert_eq!(open(dir.path()).lost_rows(), [lost]);
}

/// A node that gives up all its seats deletes them within one file of the WAL. Runs itself again as a child, whose
/// memory is its own.
#[test]
fn the_memory_of_a_checkpoint_does_not_grow_with_the_ranges_that_it_deletes() {
    const RESTART_IN: &str = "TORC_TEST_RESTART_IN";
    const KEY_BYTES: usize = 4000;
    const KEYS: usize = 40_000;
    if let Some(path) = env::var_os(RESTART_IN) {
        open(path.as_ref());
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
        assert!(peak.trim().parse::<usize>().unwrap() << 10 < KEYS * KEY_BYTES / 2, "it took {peak} KiB");
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    let mut store = DiskStore::open(Folder::claim(dir.path()).unwrap()).unwrap();
    for number in 0..KEYS {
        let key = [&number.to_be_bytes()[..], &[0; KEY_BYTES]].concat();
        store.write(vec![Change::Put { table: Table::Current, key, value: vec![0; VALUE_BYTES].into() }]);
    }
    drop(store);
    open(dir.path()).write(vec![Change::DeleteRange { table: Table::Current, start: Vec::new(), end: None }]);

    let mut restart = Command::new(env::current_exe().unwrap());
    let outcome = restart.arg("the_memory_of_a_checkpoint").env(RESTART_IN, dir.path()).output().unwrap();
    assert!(outcome.status.success(), "{}", String::from_utf8_lossy(&outcome.stdout));
    assert_eq!(value_files(dir.path()), [] as [PathBuf; 0]);
}

#[test]
fn the_cache_gives_way_while_the_process_is_short_of_memory() {
    const ROWS: u16 = 1000;
    let dir = tempfile::tempdir().unwrap();
    let sizes = Sizes { cache: 8 << 20, ..Sizes::default() };
    let open = || DiskStore::open_with(Folder::claim(dir.path()).unwrap(), sizes).unwrap();
    let keys = || (0..ROWS).map(u16::to_be_bytes);
    let put = |key: [u8; 2]| Change::Put { table: Table::Current, key: key.into(), value: noise(1, 4000) };
    open().write(keys().map(put).collect());
    drop(open());

    let mut store = open();
    let mut rows_kept_with = |spare_memory: isize| {
        store.cache_limit().note_spare_memory(spare_memory);
        store.learn(Vec::new());
        // The cache is trimmed only as it learns, here of absent rows.
        keys().for_each(|key| {
            assert!(store.get(Table::Current, &[&key[..], &spare_memory.to_be_bytes()].concat()).is_none())
        });
        keys().for_each(|key| assert!(store.get(Table::Current, &key).is_some()));
        keys().filter(|key| store.try_get(Table::Current, key).is_ok()).count() as u16
    };
    assert_eq!(rows_kept_with(0), ROWS);
    assert!(rows_kept_with(-1 << 30) < ROWS * 2 / 3);
    assert_eq!(rows_kept_with(1 << 30), ROWS);
}

#[test]
fn a_large_range_is_deleted_over_many_checkpoints_and_its_values_go() {
    const KEYS: u16 = 2000;
    let dir = tempfile::tempdir().unwrap();
    let mut store = open(dir.path());
    for key in 0..KEYS {
        let value = noise(key.into(), if key % 10 == 0 { VALUE_BYTES } else { 500 });
        store.write(vec![Change::Put { table: Table::Current, key: key.to_be_bytes().into(), value }]);
    }
    store.syncer().sync();
    drop(store);
    assert!(room_after_restart(dir.path()) > 0);

    let (mut store, mut waits) = (open(dir.path()), 0);
    for first in (0..KEYS).step_by(50) {
        let [start, end] = [first, first + 50].map(|key| key.to_be_bytes().to_vec());
        store.write(vec![Change::DeleteRange { table: Table::Current, start, end: Some(end) }]);
        waits += usize::from(store.has_deleted_enough());
        while store.has_deleted_enough() {
            store.syncer().sync();
        }
    }
    assert!((8..=20).contains(&waits), "a megabyte has taken {waits} checkpoints");
    store.syncer().sync();
    drop(store);
    assert_eq!(room_after_restart(dir.path()), 0);
}

//! The head of a large value is read, and the value passes into history, without reading the value.

use std::collections::BTreeMap;
use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use crate::noise::noise;
use bytes::Bytes;
use fastrand::Rng;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, HEAD_BYTES, Store, Table};
use torc_storage::{DiskStore, Folder, Sizes};

const TABLES: [Table; 2] = [Table::Current, Table::History];

type Model = BTreeMap<(Table, Vec<u8>), Bytes>;

fn open(path: &Path, cache: usize) -> DiskStore {
    DiskStore::open_with(Folder::claim(path).unwrap(), Sizes { cache, wal_file: 32 << 10 }).unwrap()
}

fn value_files(path: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(path.join("store")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|extension| extension == "values")).collect()
}

fn key(rng: &mut Rng) -> Vec<u8> {
    [vec![rng.u8(..40)], vec![0; rng.usize(..2)]].concat()
}

fn change(rng: &mut Rng) -> Vec<Change> {
    let table = TABLES[usize::from(rng.u8(..4) == 0)];
    let value = noise(rng.u64(..), [10, 1023, 1024, 3000][rng.usize(..4)]);
    let (key, other) = (key(rng), key(rng));
    let retire = Change::Retire { key: other.clone(), from: key.clone() };
    match rng.u8(..100) {
        0 => vec![Change::DeleteRange { table, start: key, end: Some(other) }],
        1..8 => vec![Change::Delete { table, key }],
        8..30 => vec![retire],
        30..60 => vec![retire, Change::Put { table: Table::Current, key, value }],
        60..65 => vec![Change::Put { table: Table::Current, key, value }, retire],
        _ => vec![Change::Put { table, key, value }],
    }
}

fn apply(model: &mut Model, change: Change) {
    match change {
        Change::Put { table, key, value } | Change::Repeat { table, key, value, .. } => {
            drop(model.insert((table, key), value))
        }
        Change::Retire { key, from } => {
            let value = model.get(&(Table::Current, from)).cloned();
            model.extend(value.map(|value| ((Table::History, key), value)));
        }
        Change::Ingest { .. } => unreachable!("ingestion.rs tests those"),
        Change::Delete { table, key } => drop(model.remove(&(table, key))),
        Change::DeleteRange { table, start, end } => model.retain(|(of, key), _| {
            *of != table || *key < start || end.as_ref().is_some_and(|end| key >= end)
        }),
    }
}

fn is_head_of(head: &[u8], value: &[u8]) -> bool {
    value.starts_with(head) && head.len() >= value.len().min(HEAD_BYTES)
}

fn compare(store: &DiskStore, model: &Model, rng: &mut Rng) {
    let (table, start, limit) = (TABLES[rng.usize(..2)], key(rng), rng.usize(1..8));
    let value = model.get(&(table, start.clone()));
    let direction = if rng.bool() { Direction::Ascending } else { Direction::Descending };
    let end = key(rng);
    let within = |(of, key): &(Table, Vec<u8>)| *of == table && (&start..&end).contains(&key);
    let mut expected: Vec<_> = model.iter().filter(|(row, _)| within(row)).collect();
    if direction == Direction::Descending {
        expected.reverse();
    }
    expected.truncate(limit);
    let mut seen = Vec::new();
    let mut visit = |key: &[u8], bytes: &[u8]| {
        seen.push((key.to_vec(), bytes.to_vec()));
        if seen.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    };
    let agrees: fn(&[u8], &[u8]) -> bool = match rng.u8(..6) {
        0 => return assert_eq!(store.get(table, &start).as_ref(), value),
        1 => {
            store.scan(table, &start, Some(&end), direction, &mut visit);
            |seen, value| seen == value
        }
        2 | 3 => {
            store.scan_heads(table, &start, Some(&end), direction, &mut visit);
            is_head_of
        }
        _ => {
            let head = store.head(table, &start);
            assert_eq!(head.as_ref().map(|head| head.length), value.map(Bytes::len));
            return assert!(head.zip(value).is_none_or(|(head, value)| is_head_of(&head.bytes, value)));
        }
    };
    assert_eq!(seen.len(), expected.len());
    for ((key, bytes), ((_, expected_key), value)) in seen.iter().zip(expected) {
        assert!(key == expected_key && agrees(bytes, value), "{table:?} {key:?}");
    }
}

/// Checkpoints run meanwhile, and loads come late. A pointer that was miscounted would lose a file or keep one.
#[test]
fn agrees_with_ordered_maps_and_leaves_no_file_behind() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rng, mut model) = (Rng::with_seed(1), Model::new());
    for cache in [0, 16 << 10, 64 << 10, 4 << 20, 0, 32 << 10] {
        let mut store = open(dir.path(), cache);
        let mut under_way = Vec::new();
        for _ in 0..2000 {
            (0..3).for_each(|_| compare(&store, &model, &mut rng));
            let (table, key) = (TABLES[rng.usize(..2)], key(&mut rng));
            let go_on = &mut |_: &[u8], _: &[u8]| ControlFlow::Continue(());
            let miss = match rng.u8(..4) {
                0 => store.try_get(table, &key).err(),
                1 => store.try_head(table, &key).err(),
                2 => store.try_scan(table, &key, None, Direction::Ascending, go_on).err(),
                _ => store.try_scan_heads(table, &key, None, Direction::Descending, go_on).err(),
            };
            under_way.extend(miss.map(|miss| store.loader().load(miss, 4)));
            let batch = change(&mut rng);
            store.write(batch.clone());
            batch.into_iter().for_each(|change| apply(&mut model, change));
            match rng.u8(..16) {
                0..2 => store.syncer().sync(),
                2 => store.learn(std::mem::take(&mut under_way)),
                _ => {}
            }
        }
    }
    let mut store = open(dir.path(), 0);
    assert!(model.iter().all(|((table, key), value)| store.get(*table, key).as_ref() == Some(value)));
    store.write(TABLES.map(|table| Change::DeleteRange { table, start: Vec::new(), end: None }).into());
    drop(store);
    drop(open(dir.path(), 0));
    assert_eq!(value_files(dir.path()), [] as [PathBuf; 0]);
}

/// The files of values hold zeros meanwhile, so a read of any value would end the process.
#[test]
fn neither_a_head_nor_a_retirement_reads_the_value() {
    let dir = tempfile::tempdir().unwrap();
    let open = || open(dir.path(), 1 << 20);
    let put = |key, value| Change::Put { table: Table::Current, key: vec![key], value };
    open().write((0..10).map(|key| put(key, noise(key.into(), 3000))).collect());
    drop(open());
    let mut store = open();
    let file = value_files(dir.path()).pop().unwrap();
    let values = fs::read(&file).unwrap();
    fs::write(&file, vec![0; values.len()]).unwrap();

    for key in 0..10 {
        assert_eq!(store.head(Table::Current, &[key]).unwrap().length, 3000);
        store.write(vec![Change::Retire { key: vec![key], from: vec![key] }, put(key, Bytes::new())]);
    }
    drop(store);
    let store = open();
    let mut rows = 0;
    store.scan_heads(Table::History, &[], None, Direction::Ascending, &mut |key, head| {
        rows += usize::from(is_head_of(head, &noise(key[0].into(), 3000)));
        ControlFlow::Continue(())
    });
    assert_eq!(rows, 10);

    fs::write(&file, values).unwrap();
    assert!((0..10).all(|key| store.get(Table::History, &[key]) == Some(noise(key.into(), 3000))));
}

/// The child retires values that are in the engine alone. Its checkpoints hand their pointers over and let some of
/// them expire, while later retirements are on their way into the WAL.
#[test]
fn a_power_cut_in_the_wal_or_a_checkpoint_loses_no_retired_value() {
    const KEYS: u8 = 10;
    const BATCHES: u8 = 3;
    let put = |key, value| Change::Put { table: Table::Current, key: vec![key], value };
    let filling = || (0..KEYS).map(|key| put(key, noise(key.into(), 1500))).collect::<Vec<_>>();
    let batch = |number: u8| {
        let (first, second, end) = (3 * number, 3 * number + 1, Some(vec![3 * number + 3]));
        vec![
            Change::DeleteRange { table: Table::History, start: Vec::new(), end: Some(vec![number]) },
            Change::Retire { key: vec![first], from: vec![first] },
            Change::Retire { key: vec![second], from: vec![second] },
            put(first, Bytes::new()),
            Change::DeleteRange { table: Table::Current, start: vec![second], end },
        ]
    };
    if let Some(path) = crate::child::child_folder() {
        let sizes = Sizes { cache: 0, wal_file: 1 << 10 };
        let mut store = DiskStore::open_with(Folder::claim(&path).unwrap(), sizes).unwrap();
        for number in 0..BATCHES {
            store.write(batch(number));
            store.syncer().sync();
            println!("synced");
        }
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    open(dir.path(), 0).write(filling());
    drop(open(dir.path(), 0));

    let check = |path: &Path, output: &str| {
        let store = open(path, 0);
        assert!(!store.replaces_damaged(), "the store was set aside");
        let mut found = Model::new();
        for table in TABLES {
            store.scan(table, &[], None, Direction::Ascending, &mut |key, value| {
                found.insert((table, key.to_vec()), Bytes::copy_from_slice(value));
                ControlFlow::Continue(())
            });
        }
        let after = |batches| {
            let mut model = Model::new();
            filling().into_iter().chain((0..batches).flat_map(batch)).for_each(|it| apply(&mut model, it));
            model
        };
        let synced = output.matches("synced").count() as u8;
        assert!((synced..=BATCHES).any(|batches| after(batches) == found), "{synced} batches were synced");
    };
    for files in ["/store/changes-", "/store/MANIFEST-"] {
        assert!(crate::power_cut::during_each_write(dir.path(), files, check) > 0);
    }
}

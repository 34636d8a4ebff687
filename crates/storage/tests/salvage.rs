//! Whatever damage leaves of a store is right, and all the rest is said to be lost.

use std::collections::BTreeMap;
use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, LostRows, Store, Table};
use torc_storage::{DiskStore, Folder};

use crate::noise::noise;

const KEYS: u32 = 3000;
const TABLES: [Table; 4] = [Table::Current, Table::History, Table::Sample, Table::Meta];

type Rows = BTreeMap<(Table, Vec<u8>), Bytes>;

fn open(path: &Path) -> DiskStore {
    DiskStore::open(Folder::claim(path).unwrap()).unwrap()
}

/// Each round overwrites and deletes rows of the ones before, in files of its own. The last stays in the WAL.
fn filled() -> (tempfile::TempDir, Rows) {
    let (dir, mut rows, mut rng) = (tempfile::tempdir().unwrap(), Rows::new(), fastrand::Rng::with_seed(1));
    for round in 0..4 {
        let mut store = open(dir.path());
        for number in (0..KEYS).filter(|number| number % (round + 1) == 0) {
            let key = number.to_be_bytes().to_vec();
            let value = noise(rng.u64(..), if rng.u8(..8) == 0 { 1500 } else { 150 });
            let put = |table| Change::Put { table, key: key.clone(), value: value.clone() };
            if round > 0
                && let Some(former) = rows.get(&(Table::Current, key.clone())).cloned()
            {
                store.write(vec![Change::Retire { key: key.clone(), from: key.clone() }]);
                rows.insert((Table::History, key.clone()), former);
            }
            if round > 0 && rng.u8(..4) == 0 {
                store.write(vec![Change::Delete { table: Table::Current, key: key.clone() }]);
                rows.remove(&(Table::Current, key));
                continue;
            }
            let is_sampled = number % 100 == 0;
            for table in [Table::Current]
                .into_iter()
                .chain([Table::Sample, Table::Meta].into_iter().filter(|_| is_sampled))
            {
                store.write(vec![put(table)]);
                rows.insert((table, key.clone()), value.clone());
            }
        }
        store.syncer().sync();
    }
    (dir, rows)
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let mut files = Vec::from_iter(fs::read_dir(dir.join("store")).unwrap().map(|file| file.unwrap().path()));
    files.sort();
    files
}

fn copy_of(dir: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    fs::create_dir(copy.path().join("store")).unwrap();
    for file in
        files_in(dir).into_iter().chain([dir.join("FORMAT")]).filter(|file| !file.ends_with("RESERVE"))
    {
        fs::copy(&file, copy.path().join(file.strip_prefix(dir).unwrap())).unwrap();
    }
    copy
}

fn rows_of(store: &DiskStore) -> Rows {
    let mut rows = Rows::new();
    for table in TABLES {
        store.scan(table, &[], None, Direction::Ascending, &mut |key, value| {
            rows.insert((table, key.to_vec()), Bytes::copy_from_slice(value));
            ControlFlow::Continue(())
        });
    }
    rows
}

/// Deletes the lost rows as the protocol does, and returns how many of the newest versions that were.
fn assert_rest_is_right(dir: &Path, mut expected: Rows) -> usize {
    // A crash before the protocol has taken note must not hide the loss.
    let lost = open(dir).lost_rows();
    let mut store = open(dir);
    assert!(!store.replaces_damaged() && store.lost_rows() == lost);
    let newest = |rows: &Rows| rows.keys().filter(|(table, _)| *table == Table::Current).count();
    let before = newest(&expected);
    for LostRows { table, start, end } in lost {
        for table in [table].into_iter().chain((table == Table::Current).then_some(Table::History)) {
            expected.retain(|(of, key), _| {
                *of != table || *key < start || end.as_ref().is_some_and(|end| key >= end)
            });
            store.write(vec![Change::DeleteRange { table, start: start.clone(), end: end.clone() }]);
        }
    }
    store.forget_lost_rows();
    store.syncer().sync();
    assert!(rows_of(&store) == expected);
    drop(store);
    let mut store = open(dir);
    assert!(store.lost_rows().is_empty() && rows_of(&store) == expected);

    store.write(TABLES.map(|table| Change::DeleteRange { table, start: Vec::new(), end: None }).into());
    drop(store);
    drop(open(dir));
    assert!(
        files_in(dir).iter().all(|file| file.extension().is_none_or(|it| it != "values")),
        "the ledger is wrong"
    );
    before - newest(&expected)
}

#[test]
fn a_flipped_bit_in_any_file_loses_nothing() {
    let (original, rows) = filled();
    let mut rng = fastrand::Rng::with_seed(2);
    for file in files_in(original.path()).iter().filter(|file| !file.ends_with("RESERVE")) {
        let (dir, mut bytes) = (copy_of(original.path()), fs::read(file).unwrap());
        let Some(at) = rng.choice(0..bytes.len()) else { continue };
        bytes[at] ^= 1 << rng.u8(..8);
        fs::write(dir.path().join("store").join(file.file_name().unwrap()), bytes).unwrap();
        let store = open(dir.path());
        assert!(store.lost_rows().is_empty() && rows_of(&store) == rows, "byte {at} of {file:?}");
    }
}

#[test]
fn worse_damage_to_versions_costs_only_the_rows_near_it() {
    let (original, rows) = filled();
    let is_large = |file: &&PathBuf| file.metadata().unwrap().len() > 60_000;
    let is_of_rows = |file: &&PathBuf| file.extension().is_some_and(|it| it == "sst" || it == "values");
    type Harm = fn(&mut Vec<u8>);
    let harms: [(Harm, usize); 3] = [
        (
            |bytes| {
                [4, 2].into_iter().for_each(|part| {
                    let at = bytes.len() / part;
                    bytes[at..][..9000].fill(0)
                })
            },
            KEYS as usize / 4,
        ),
        (|bytes| bytes.truncate(bytes.len() - 9000), KEYS as usize),
        (Vec::clear, KEYS as usize),
    ];
    let mut losses = 0;
    for file in files_in(original.path()).iter().filter(is_of_rows).filter(is_large) {
        for (harm, most_lost) in harms {
            let (dir, mut bytes) = (copy_of(original.path()), fs::read(file).unwrap());
            let path = dir.path().join("store").join(file.file_name().unwrap());
            harm(&mut bytes);
            if bytes.is_empty() { fs::remove_file(&path) } else { fs::write(&path, bytes) }.unwrap();
            // As a run leaves it that has met the damage.
            fs::write(dir.path().join("store/DAMAGE"), format!("{} has changed", path.display())).unwrap();
            let lost = assert_rest_is_right(dir.path(), rows.clone());
            assert!(lost <= most_lost, "{lost} rows were lost from {file:?}");
            losses += usize::from(lost > 0);
        }
    }
    assert!(losses >= 12, "only {losses} cases lost anything");
}

/// Otherwise the scrub would meet it after every start, and so would each compaction of those records.
#[test]
fn a_suspect_table_of_the_engines_own_records_does_not_outlast_a_salvage() {
    let (dir, rows) = filled();
    let is_own = |file: &PathBuf| {
        file.extension().is_some_and(|it| it == "sst")
            && fs::read(file).unwrap().windows(6).any(|it| it == b"folded")
    };
    let oldest = files_in(dir.path()).into_iter().find(is_own).unwrap();
    fs::write(dir.path().join("store/DAMAGE"), format!("{} has changed", oldest.display())).unwrap();
    assert!(rows_of(&open(dir.path())) == rows && !oldest.exists());
}

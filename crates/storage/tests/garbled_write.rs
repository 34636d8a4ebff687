//! A drive may garble any block that it is writing when the power fails. Whichever write of whichever file that is,
//! the store must open with every batch that it had synced.

use std::path::Path;

use crate::noise::noise;
use bytes::Bytes;
use torc_protocol::store::{Change, Store, Table};
use torc_storage::{DiskStore, Folder, Sizes};

/// The batches that the store holds before the child opens it.
const EARLIER: usize = 3;
/// One batch is synced at a time. They end early and late in a block, and fill several WAL files, so that one is reused.
const VALUE_BYTES: [usize; 16] =
    [10, 10, 5000, 100, 100, 3000, 1000, 9000, 20_000, 50, 30_000, 50, 30_000, 50, 4000, 50];

fn open(path: &Path) -> DiskStore {
    let sizes = Sizes { wal_file: 30_000, ..Sizes::default() };
    DiskStore::open_with(Folder::claim(path).unwrap(), sizes).unwrap()
}

fn value(batch: usize) -> Bytes {
    noise(batch as u64, VALUE_BYTES[batch])
}

fn write_and_sync(store: &mut DiskStore, batch: usize) {
    store.write(vec![Change::Put { table: Table::Current, key: vec![batch as u8], value: value(batch) }]);
    store.syncer().sync();
}

fn batches_held(store: &DiskStore) -> usize {
    assert!(!store.replaces_damaged(), "the store was set aside");
    let row = |batch: usize| store.get(Table::Current, &[batch as u8]);
    let held = (0..VALUE_BYTES.len()).take_while(|&batch| row(batch) == Some(value(batch))).count();
    assert!((held..VALUE_BYTES.len()).all(|batch| row(batch).is_none()), "the batches are not a prefix");
    held
}

fn garble_each_write_to(files: &str) {
    if let Some(path) = crate::child::child_folder() {
        let mut store = open(&path);
        for batch in EARLIER..VALUE_BYTES.len() {
            write_and_sync(&mut store, batch);
            println!("synced");
        }
        return;
    }
    let original = tempfile::tempdir().unwrap();
    let mut store = open(original.path());
    for batch in 0..EARLIER {
        write_and_sync(&mut store, batch);
    }
    drop(store);

    let writes = crate::power_cut::during_each_write(original.path(), files, |path, output| {
        let synced = EARLIER + output.matches("synced").count();
        let mut store = open(path);
        let held = batches_held(&store);
        assert!(held >= synced, "{synced} batches were synced, and {held} are left");

        // What the garbled write left behind must not get in the way of later ones.
        for batch in held..VALUE_BYTES.len() {
            write_and_sync(&mut store, batch);
        }
        drop(store);
        assert_eq!(batches_held(&open(path)), VALUE_BYTES.len());
    });
    assert!(writes > 0, "nothing was written to {files}");
}

#[test]
fn a_garbled_write_to_the_wal_loses_nothing_that_was_synced() {
    garble_each_write_to("/store/changes-");
}

#[test]
fn nor_does_one_to_the_sync_point() {
    garble_each_write_to("/store/SYNCED");
}

#[test]
fn nor_does_one_to_the_manifest() {
    garble_each_write_to("/store/MANIFEST-");
}

/// Tables, and the drafts of `CURRENT`, have names that begin with a number.
#[test]
fn nor_does_one_to_a_numbered_file() {
    garble_each_write_to("/store/0");
}

/// RocksDB appends to its manifest while it creates the tables, so this store may be set aside. It held nothing.
#[test]
fn a_garbled_write_during_the_first_start_does_not_prevent_the_second() {
    if let Some(path) = crate::child::child_folder() {
        open(&path);
        return;
    }
    let original = tempfile::tempdir().unwrap();
    drop(Folder::claim(original.path()).unwrap());
    std::fs::create_dir(original.path().join("store")).unwrap();
    let check = |path: &Path, _: &str| assert!(open(path).is_blank());
    assert!(crate::power_cut::during_each_write(original.path(), "/store/", check) > 0);
}

#[test]
fn nor_does_one_to_the_options() {
    garble_each_write_to("/store/OPTIONS-");
}

//! How the caches fill, and what leaves them full.

use std::fs::{self, File};
use std::ops::ControlFlow;
use std::path::Path;
use std::thread;
use std::time::Duration;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::resource::{UsageWho, getrusage};
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, Extent, Miss, Store, Table};
use torc_storage::{DiskStore, Folder, Sizes};

use crate::noise::noise;

const TABLE: Table = Table::Current;
const SIZES: Sizes = Sizes { cache: 16 << 20, wal_file: 64 << 20 };

fn key(number: u16) -> Vec<u8> {
    number.to_be_bytes().into()
}

fn await_rest(store: &DiskStore) {
    while !store.meter().is_at_rest() {
        thread::sleep(Duration::from_millis(5));
    }
}

/// A store that has just started, with so many rows on its disk alone.
fn cold_store(path: &Path, rows: u16, value_bytes: usize) -> DiskStore {
    let open = || DiskStore::open_with(Folder::claim(path).unwrap(), SIZES).unwrap();
    let put = |row: u16| Change::Put { table: TABLE, key: key(row), value: noise(row.into(), value_bytes) };
    open().write((0..rows).map(put).collect());
    drop(open());
    let store = open();
    await_rest(&store);
    for entry in fs::read_dir(path.join("store")).unwrap().map(|entry| entry.unwrap().path()) {
        if entry.extension().is_some_and(|it| it == "sst" || it == "values") {
            posix_fadvise(File::open(entry).unwrap(), 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).unwrap();
        }
    }
    store
}

/// As a node does it, with a dry run before each load. Gives the number of loads.
fn read_page(store: &mut DiskStore, first: u16, rows: u16) -> usize {
    let (start, end, mut loads) = (key(first), key(first + rows), 0);
    let go_on = &mut |_: &[u8], _: &[u8]| ControlFlow::Continue(());
    while let Err(miss) = store.try_scan(TABLE, &start, Some(&end), Direction::Ascending, go_on) {
        store.learn(vec![store.loader().load(miss, rows.into())]);
        loads += 1;
        assert!(loads < 10, "the page never gets into memory");
    }
    store.scan(TABLE, &start, Some(&end), Direction::Ascending, go_on);
    loads
}

#[test]
fn a_page_that_begins_with_a_cached_row_is_loaded_once() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = cold_store(dir.path(), 1000, 500);
    store.write(vec![Change::Put { table: TABLE, key: key(500), value: "edited".into() }]);
    assert_eq!([(); 2].map(|()| read_page(&mut store, 500, 100)), [1, 0]);
}

#[test]
fn a_crawl_leaves_the_rows_and_pages_in_memory_that_others_use() {
    const USED: u16 = 2000;
    let dir = tempfile::tempdir().unwrap();
    let mut store = cold_store(dir.path(), 64_000, 900);
    for row in 0..USED / 2 {
        store.get(TABLE, &key(row)).unwrap();
    }
    for _twice in 0..2 {
        (USED / 2..USED).step_by(100).for_each(|first| _ = read_page(&mut store, first, 100));
    }
    (USED..64_000).step_by(100).for_each(|first| _ = read_page(&mut store, first, 100));
    let is_cached = |row: &u16| {
        let stop = &mut |_: &[u8], _: &[u8]| ControlFlow::Break(());
        store.try_scan(TABLE, &key(*row), None, Direction::Ascending, stop).is_ok()
    };
    assert_eq!((0..USED).filter(is_cached).count(), usize::from(USED));
}

#[test]
fn a_few_cold_reads_on_ext4_spare_all_later_ones_the_disk() {
    // In the tables, and in a file of values.
    for (rows, value_bytes) in [(10_000, 900), (2000, 5000)] {
        let dir = tempfile::tempdir().unwrap();
        let store = cold_store(dir.path(), rows, value_bytes);
        let is_cold = |row: &u16| {
            let blocks_read = || getrusage(UsageWho::RUSAGE_THREAD).unwrap().block_reads();
            let before = blocks_read();
            store.loader().load(Miss::Row { table: TABLE, key: key(*row), extent: Extent::Whole }, 1);
            await_rest(&store);
            blocks_read() > before
        };
        let cold = (0..rows).step_by(10).filter(is_cold).count();
        assert!((1..=64).contains(&cold), "{cold} of {} reads went to the disk", rows / 10);
    }
}

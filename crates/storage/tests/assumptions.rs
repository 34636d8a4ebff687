//! Breaks what the storage assumes of disks and file systems, and shows what happens then.
//! `docs/design/storage.md` has the list.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, thread};

use tempfile::TempDir;
use torc_protocol::store::{Change, Store, Table};
use torc_storage::{DiskStore, Folder, OpenError, Sizes};
use torc_wal::{BLOCK_BYTES, SyncPointFile, files};

const ROWS: u8 = 8;

fn try_open(dir: &TempDir) -> Result<DiskStore, OpenError> {
    DiskStore::open(Folder::claim(dir.path())?)
}

fn put_and_sync(store: &mut DiskStore, row: u8) {
    store.write(vec![Change::Put { table: Table::Meta, key: vec![row], value: vec![7; 100].into() }]);
    store.syncer().sync();
}

/// A closed store with one synced row in each block of its WAL.
fn filled() -> TempDir {
    let dir = TempDir::new().unwrap();
    let mut store = try_open(&dir).unwrap();
    for row in 0..ROWS {
        put_and_sync(&mut store, row);
    }
    dir
}

fn newest_wal_file(dir: &TempDir) -> PathBuf {
    let store = dir.path().join("store");
    files::path(&store, *files::list(&store).unwrap().last().unwrap())
}

fn sync_point(dir: &TempDir) -> PathBuf {
    SyncPointFile::path(&dir.path().join("store"))
}

fn edit(file: &Path, how: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    how(&mut bytes);
    fs::write(file, bytes).unwrap();
}

fn assert_set_aside(dir: &TempDir) {
    let store = try_open(dir).unwrap();
    assert!(store.replaces_damaged() && store.is_blank());
}

fn assert_holds_only_the_first(rows: u8, dir: &TempDir) {
    let store = try_open(dir).unwrap();
    assert!(!store.replaces_damaged());
    for row in 0..ROWS {
        assert_eq!(store.get(Table::Meta, &[row]).is_some(), row < rows, "row {row}");
    }
}

/// As a drive would that writes in units of several blocks.
fn garble_the_last_two_synced_blocks(dir: &TempDir) {
    edit(&newest_wal_file(dir), |bytes| bytes[usize::from(ROWS - 2) * BLOCK_BYTES..].fill(0xa5));
}

#[test]
fn a_drive_that_garbles_neighbouring_blocks_has_its_store_set_aside() {
    let dir = filled();
    garble_the_last_two_synced_blocks(&dir);
    assert_set_aside(&dir);
}

#[test]
fn without_a_sync_point_the_same_drive_is_silently_old() {
    let dir = filled();
    garble_the_last_two_synced_blocks(&dir);
    edit(&sync_point(&dir), |bytes| bytes.fill(0xa5));
    assert_holds_only_the_first(ROWS - 2, &dir);
}

#[test]
fn a_synced_write_that_never_reached_the_disk_is_noticed() {
    let dir = filled();
    edit(&newest_wal_file(&dir), |bytes| bytes[3 * BLOCK_BYTES..4 * BLOCK_BYTES].fill(0));
    assert_set_aside(&dir);
}

#[test]
fn a_block_that_was_written_in_the_wrong_place_is_noticed() {
    let dir = filled();
    edit(&newest_wal_file(&dir), |bytes| {
        bytes.copy_within(4 * BLOCK_BYTES..5 * BLOCK_BYTES, 3 * BLOCK_BYTES)
    });
    assert_set_aside(&dir);
}

#[test]
fn a_wal_file_whose_name_was_lost_is_noticed() {
    for is_checkpointed in [false, true] {
        let dir = filled();
        if is_checkpointed {
            drop(try_open(&dir));
        }
        fs::remove_file(newest_wal_file(&dir)).unwrap();
        assert_set_aside(&dir);
    }
}

#[test]
fn a_wal_file_whose_length_was_lost_is_silently_old() {
    let dir = filled();
    edit(&newest_wal_file(&dir), |bytes| bytes.truncate(3 * BLOCK_BYTES));
    assert_holds_only_the_first(3, &dir);
}

#[test]
fn a_wal_file_that_comes_back_after_its_checkpoint_is_ignored() {
    let dir = filled();
    let path = newest_wal_file(&dir);
    let bytes = fs::read(&path).unwrap();
    try_open(&dir).unwrap().write(vec![Change::Delete { table: Table::Meta, key: vec![ROWS - 1] }]);
    drop(try_open(&dir));
    fs::write(&path, bytes).unwrap();
    assert_holds_only_the_first(ROWS - 1, &dir);
    assert!(!path.exists());
}

#[test]
fn a_wal_file_that_cannot_be_read_prevents_the_start_and_nothing_is_lost() {
    let dir = filled();
    let path = newest_wal_file(&dir);
    let elsewhere = dir.path().join("elsewhere");
    // Reading a folder fails, whoever runs the test.
    fs::rename(&path, &elsewhere).unwrap();
    fs::create_dir(&path).unwrap();
    assert!(matches!(try_open(&dir), Err(OpenError::Io(_))));

    fs::remove_dir(&path).unwrap();
    fs::rename(&elsewhere, &path).unwrap();
    assert_holds_only_the_first(ROWS, &dir);
}

/// Each sync takes a block, so the weight of the changes alone would let a file grow to many times its size.
#[test]
fn many_small_syncs_do_not_make_a_long_wal_file() {
    const FILE_BYTES: usize = 128 << 10;
    let dir = TempDir::new().unwrap();
    let sizes = Sizes { wal_file: FILE_BYTES, ..Sizes::default() };
    let mut store = DiskStore::open_with(Folder::claim(dir.path()).unwrap(), sizes).unwrap();
    for row in 0..100 {
        put_and_sync(&mut store, row);
        assert!(fs::metadata(newest_wal_file(&dir)).unwrap().len() <= FILE_BYTES as u64);
    }
}

/// The second process gets past `flock`, since it has a data folder of its own with a link to the same store.
#[test]
fn without_flock_a_second_process_is_still_refused_before_it_touches_the_wal() {
    const SECOND_FOLDER: &str = "TORC_TEST_SECOND_FOLDER";
    if let Some(path) = env::var_os(SECOND_FOLDER) {
        assert!(DiskStore::open(Folder::claim(Path::new(&path)).unwrap()).is_err());
        return;
    }
    let (dir, second) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let mut store = try_open(&dir).unwrap();
    put_and_sync(&mut store, 0);
    fs::copy(dir.path().join("FORMAT"), second.path().join("FORMAT")).unwrap();
    symlink(dir.path().join("store"), second.path().join("store")).unwrap();

    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["--exact", thread::current().name().unwrap()]).env(SECOND_FOLDER, second.path());
    let output = child.output().unwrap();
    assert!(output.status.success(), "{output:?}");

    (1..ROWS).for_each(|row| put_and_sync(&mut store, row));
    drop(store);
    assert_holds_only_the_first(ROWS, &dir);
}

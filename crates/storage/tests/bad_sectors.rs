//! A disk that has noticed the damage itself gives an error, and no bytes.

use std::path::Path;
use std::process::Output;
use std::{fs, thread};

use bytes::Bytes;
use tempfile::TempDir;
use torc_protocol::store::{Change, LostRows, Store, Table};

use crate::child::{child_folder, child_in, library};
use crate::damage::{largest_file, open};
use crate::noise::noise;

pub const ROWS: u32 = 1000;
/// Kinds of file, each with a divisor of its length. The end of a table is read as the store opens.
const PLACES: [(&str, u64); 3] = [(".values", 2), (".sst", 2), (".sst", 1)];

fn value(row: u32) -> Bytes {
    noise(row.into(), if row.is_multiple_of(2) { 200 } else { 3000 })
}

pub fn fill(path: &Path) {
    let put =
        |row: u32| Change::Put { table: Table::Current, key: row.to_be_bytes().into(), value: value(row) };
    open(path).write((0..ROWS).map(put).collect());
    drop(open(path));
}

fn filled() -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    fill(dir.path());
    dir
}

/// Returns how many rows are not said to be lost.
pub fn read_sound_rows(path: &Path) -> u32 {
    let store = open(path);
    let lost = store.lost_rows();
    let includes =
        |it: &LostRows, key: &[u8]| *it.start <= *key && it.end.as_deref().is_none_or(|end| key < end);
    let sound =
        Vec::from_iter((0..ROWS).filter(|row| !lost.iter().any(|it| includes(it, &row.to_be_bytes()))));
    assert!(sound.iter().all(|&row| store.get(Table::Current, &row.to_be_bytes()) == Some(value(row))));
    sound.len() as u32
}

/// Runs the present test again as a child, for which so many pages cannot be read.
fn read_with_bad_pages(dir: &Path, (kind, divisor): (&str, u64), pages: u8, more: &[&str]) -> Output {
    let library = library("bad_sector.c");
    let file = largest_file(dir, kind).canonicalize().unwrap();
    let offset = file.metadata().unwrap().len() / divisor - 1;
    let mut reader = child_in(dir, &thread::current());
    reader.env("LD_PRELOAD", &library).envs(more.iter().map(|name| (name, "")));
    reader.env("TORC_TEST_BAD_FILE", &file).env("TORC_TEST_BAD_OFFSET", offset.to_string());
    let written_at = || file.metadata().and_then(|it| it.modified()).ok();
    let before = written_at();
    let outcome = reader.env("TORC_TEST_BAD_PAGES", pages.to_string()).output().unwrap();
    assert!(written_at() != before, "byte {offset} of {file:?} was not written again: {outcome:?}");
    outcome
}

#[test]
fn a_sector_that_cannot_be_read_is_mended_from_its_parity() {
    if let Some(path) = child_folder() {
        return assert_eq!(read_sound_rows(&path), ROWS);
    }
    let dir = filled();
    for place in PLACES {
        let outcome = read_with_bad_pages(dir.path(), place, 1, &[]);
        assert!(outcome.status.success(), "{place:?}: {outcome:?}");
    }
}

#[test]
fn two_sectors_of_a_stripe_that_cannot_be_read_are_salvaged() {
    if let Some(path) = child_folder() {
        read_sound_rows(&path);
        return;
    }
    for (place, least_kept) in PLACES.into_iter().zip([ROWS - 20, ROWS / 2, 0]) {
        let dir = filled();
        // A store that meets them in a read ends its process, and the next start salvages it.
        read_with_bad_pages(dir.path(), place, 2, &[]);
        let kept = read_sound_rows(dir.path());
        assert!((least_kept..ROWS).contains(&kept), "{place:?} leaves {kept} rows");
    }
}

#[test]
fn the_other_sectors_of_a_page_that_is_given_up_are_kept() {
    if let Some(path) = child_folder() {
        read_sound_rows(&path);
        return;
    }
    let dir = filled();
    let file = largest_file(dir.path(), ".values");
    let before = fs::read(&file).unwrap();
    read_with_bad_pages(dir.path(), PLACES[0], 2, &[]);
    let after = fs::read(&file).unwrap();
    let changed = before.chunks(512).zip(after.chunks(512)).filter(|(before, after)| before != after);
    assert_eq!((changed.count(), after.len()), (2, before.len()));
}

#[test]
fn a_sector_that_stays_unreadable_sets_the_store_aside() {
    if let Some(path) = child_folder() {
        let store = open(&path);
        return (0..ROWS).for_each(|row| _ = store.get(Table::Current, &row.to_be_bytes()));
    }
    let dir = filled();
    let outcome = read_with_bad_pages(dir.path(), PLACES[2], 1, &["TORC_TEST_NO_SPARES"]);
    assert!(outcome.status.success() && open(dir.path()).replaces_damaged(), "{outcome:?}");
}

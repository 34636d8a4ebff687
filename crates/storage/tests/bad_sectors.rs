//! A disk that has noticed the damage itself gives an error, and no bytes.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::{env, thread};

use bytes::Bytes;
use tempfile::TempDir;
use torc_protocol::store::{Change, LostRows, Store, Table};

use crate::damage::{largest_file, open};
use crate::noise::noise;

const ROWS: u32 = 1000;
const READ_FROM: &str = "TORC_TEST_READ_FROM";
/// Kinds of file, each with a divisor of its length. The end of a table is read as the store opens.
const PLACES: [(&str, u64); 3] = [(".values", 2), (".sst", 2), (".sst", 1)];

fn value(row: u32) -> Bytes {
    noise(row.into(), if row.is_multiple_of(2) { 200 } else { 3000 })
}

fn filled() -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    let put =
        |row: u32| Change::Put { table: Table::Current, key: row.to_be_bytes().into(), value: value(row) };
    open(dir.path()).write((0..ROWS).map(put).collect());
    drop(open(dir.path()));
    dir
}

/// Returns how many rows are not said to be lost.
fn read_sound_rows(path: &Path) -> u32 {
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
fn read_with_bad_pages(dir: &Path, (kind, divisor): (&str, u64), pages: u8) -> Output {
    let (source, library) = (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/bad_sector.c"), dir.join("bad.so"));
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success()
    );
    let file = largest_file(dir, kind).canonicalize().unwrap();
    let offset = file.metadata().unwrap().len() / divisor - 1;
    let mut reader = Command::new(env::current_exe().unwrap());
    reader
        .args(["--exact", thread::current().name().unwrap()])
        .env(READ_FROM, dir)
        .env("LD_PRELOAD", &library);
    reader.env("TORC_TEST_BAD_FILE", &file).env("TORC_TEST_BAD_OFFSET", offset.to_string());
    let written_at = || file.metadata().and_then(|it| it.modified()).ok();
    let before = written_at();
    let outcome = reader.env("TORC_TEST_BAD_PAGES", pages.to_string()).output().unwrap();
    assert!(written_at() != before, "byte {offset} of {file:?} was not written again: {outcome:?}");
    outcome
}

fn child_folder() -> Option<PathBuf> {
    env::var_os(READ_FROM).map(PathBuf::from)
}

#[test]
fn a_sector_that_cannot_be_read_is_mended_from_its_parity() {
    if let Some(path) = child_folder() {
        return assert_eq!(read_sound_rows(&path), ROWS);
    }
    let dir = filled();
    for place in PLACES {
        let outcome = read_with_bad_pages(dir.path(), place, 1);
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
        read_with_bad_pages(dir.path(), place, 2);
        let kept = read_sound_rows(dir.path());
        assert!((least_kept..ROWS).contains(&kept), "{place:?} leaves {kept} rows");
    }
}

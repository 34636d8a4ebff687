//! The WAL is a chain of files in one folder, each named for the LSN at which it begins. A file is synced whole
//! before the next one exists, and none is appended to after a restart.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use crate::block_file::DirectFile;
use crate::frame::Lsn;
use crate::reader::Contents;
use crate::writer::Writer;

const SPARE: &str = "changes.spare";
const READ_AT_ONCE: usize = 256 << 10;

pub fn path(folder: &Path, start: Lsn) -> PathBuf {
    folder.join(format!("changes-{start:016x}.log"))
}

/// The LSN at which each file begins, in order.
pub fn list(folder: &Path) -> io::Result<Vec<Lsn>> {
    let mut starts = Vec::new();
    for entry in fs::read_dir(folder)? {
        if let Some(start) = entry?.file_name().to_str().and_then(start_in_name) {
            starts.push(start);
        }
    }
    starts.sort();
    Ok(starts)
}

/// Begins a file, in place of any that has the same start.
pub fn create(folder: &Path, start: Lsn) -> io::Result<Writer<DirectFile>> {
    let path = path(folder, start);
    // Writing over an old file spares each sync the file system's own records.
    let is_recycled = fs::rename(folder.join(SPARE), &path).is_ok();
    let file = File::options().write(true).create(true).truncate(!is_recycled).open(path)?;
    let (contents, name) = crate::side_by_side(|| file.sync_all(), || File::open(folder)?.sync_all())?;
    contents.and(name)?;
    Ok(Writer::new(DirectFile::new(file)?, start))
}

pub fn read(folder: &Path, start: Lsn) -> io::Result<Contents> {
    let mut contents = Contents::default();
    contents.read(BufReader::with_capacity(READ_AT_ONCE, File::open(path(folder, start))?), start)?;
    Ok(contents)
}

/// Keeps a file that is no longer needed, to be written over. Any frames in it are valid at no later LSN.
pub fn keep_as_spare(folder: &Path, file: &Path) -> io::Result<()> {
    fs::rename(file, folder.join(SPARE))
}

/// Gives up the room of the file that was kept for reuse, if it is longer than this.
pub fn remove_spare(folder: &Path, kept_bytes: u64) {
    if fs::metadata(folder.join(SPARE)).is_ok_and(|spare| spare.len() > kept_bytes) {
        let _ = fs::remove_file(folder.join(SPARE));
    }
}

fn start_in_name(name: &str) -> Option<Lsn> {
    Lsn::from_str_radix(name.strip_prefix("changes-")?.strip_suffix(".log")?, 16).ok()
}

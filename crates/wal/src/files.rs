//! The WAL is a chain of files in one folder, each named for the LSN at which it begins. A file is synced whole
//! before the next one exists, and none is appended to after a restart.

use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use fs_err::{self as fs, File};
use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};

use crate::block_file::DirectFile;
use crate::frame::Lsn;
use crate::reader::Contents;
use crate::writer::Writer;

const SPARE: &str = "changes.spare";
const READ_AT_ONCE: usize = 256 << 10;
/// To pack a file is worth its while if this fraction of the other stays free.
const FREE_AFTER_PACKING_DIVISOR: u64 = 8;
/// Entries are not compressed merely to find that they are far too long.
const BEST_COMPRESSION: u64 = 255;
/// They are all in memory, and are copied at each packing.
const MOST_PACKED: u64 = 64 << 20;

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

/// Gets back the padding of the last file, which holds `contents`, without taking a block or an inode from the file system.
/// It writes them into `other` as one frame, and has the two files change names. Gives nothing if that would not leave room for
/// `more` bytes, or the file system cannot do it.
pub fn pack(
    folder: &Path,
    contents: &Contents,
    other: &Path,
    more: u64,
) -> io::Result<Option<Writer<DirectFile>>> {
    let file = File::options().write(true).open(other)?;
    let (start, length) = (contents.start(), file.metadata()?.len());
    if !(1..=MOST_PACKED.min(BEST_COMPRESSION * length)).contains(&(contents.end() - start)) {
        return Ok(None);
    }
    let entries = contents.to_buffer();
    if entries.frame(start)?.len() as u64 + more + length / FREE_AFTER_PACKING_DIVISOR > length {
        return Ok(None);
    }
    // An earlier run may have ended just after an exchange. A power cut must not give `other` its place in the WAL back.
    let names = File::open(folder)?;
    names.sync_all()?;
    let mut packed = Writer::new(DirectFile::new(file)?, start);
    packed.write(&entries)?;
    packed.sync()?;
    match renameat2(AT_FDCWD, other, AT_FDCWD, &path(folder, start), RenameFlags::RENAME_EXCHANGE) {
        Err(nix::Error::EINVAL) => return Ok(None),
        exchanged => exchanged?,
    }
    // The former writer is of no use any more, so this must not pass for a failure that can be waited out.
    names.sync_all().map_err(io::Error::other)?;
    Ok(Some(packed))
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use torc_protocol::store::Table;
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;
    use crate::frame::{Action, Entry, EntryBuffer};

    #[test]
    fn the_smallest_kept_file_takes_a_day_of_the_rows_that_reads_rewrite() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, mut entries, mut contents) =
            (folder.path(), EntryBuffer::default(), Contents::default());
        for (table, operand) in [(Table::Meta, b"own"), (Table::Current, b"old"), (Table::Current, b"new")] {
            entries.add(Entry { action: Action::Put, table, key: b"other", operand });
        }
        for second in 0..24 * 3600_u32 {
            let operand = &xxh3_128(&second.to_le_bytes()).to_le_bytes();
            for key in [&b"ceiling"[..], b"runs"] {
                entries.add(Entry { action: Action::Update, table: Table::Meta, key, operand });
            }
        }
        contents.take_from(&mut entries);
        create(folder, 0).unwrap();
        fs::write(folder.join("kept"), [0; 128 << 10]).unwrap();
        let packed = pack(folder, &contents, &folder.join("kept"), 0).unwrap().expect("they do not fit");

        let stored = read(folder, 0).unwrap();
        assert_eq!([packed.end(), stored.end()], [contents.end(); 2]);
        let [was, is] =
            [&contents, &stored].map(|it| Vec::from_iter(it.entries().map(|entry| entry.operand)));
        assert_eq!((&is[..3], is.last_chunk::<2>()), (&was[..3], was.last_chunk()));
    }

    /// Each start adopts a new view, whose pedigree is a row of a new name that takes the place of the last.
    #[test]
    fn the_smallest_kept_file_takes_a_day_of_restarts() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, mut entries, mut contents) =
            (folder.path(), EntryBuffer::default(), Contents::default());
        let key_at =
            |second: u32| [&b"pedigree/"[..], &xxh3_128(&second.to_le_bytes()).to_le_bytes()].concat();
        for second in (3..=24 * 3600).step_by(3) {
            let (table, key) = (Table::Meta, &key_at(second));
            entries.add(Entry { action: Action::Create, table, key, operand: key });
            entries.add(Entry { action: Action::Delete, table, key: &key_at(second - 3), operand: &[] });
        }
        contents.take_from(&mut entries);
        create(folder, 0).unwrap();
        fs::write(folder.join("kept"), [0; 128 << 10]).unwrap();
        let packed = pack(folder, &contents, &folder.join("kept"), 0).unwrap();
        assert!(packed.is_some(), "the starts have used the file up");

        let (stored, first, last) = (read(folder, 0).unwrap(), key_at(0), key_at(24 * 3600));
        let mut rows = BTreeMap::from([(&first[..], &first[..])]);
        for Entry { action, key, operand, .. } in stored.entries() {
            _ = if action == Action::Delete { rows.remove(key) } else { rows.insert(key, operand) };
        }
        assert_eq!((stored.end(), rows), (contents.end(), BTreeMap::from([(&last[..], &last[..])])));
    }
}

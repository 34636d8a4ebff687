//! A disk that has noticed damage itself gives an error and no bytes, until the sector is written again. So does btrfs.

use std::fs;
use std::io::{self, Read};
use std::path::Path;

use torc_wal::{Contents, Lsn, files};

use crate::device_file::{DeviceFile, PAGE_BYTES, is_bad_sector};
use crate::folder::Folder;
use crate::leftovers;
use crate::lost::LOST_FILE;
use crate::open_error::OpenError;
use crate::parity::{self, Finding};
use crate::small_files::write_durably;

pub const PROBE: &str = "PROBE";

/// What a start reads besides the tables, the values and the WAL. It knows what to do if one of these is garbled.
const SMALL_FILES: [&str; 5] = ["CURRENT", "IDENTITY", "MANIFEST-", "SYNCED", LOST_FILE];

/// Writes over the unreadable pages that may have caused the error, and returns whether there were any. The sectors that
/// neither parity nor the kernel's cache can give back become zeros, which the next start treats like any other damage.
pub fn overwrite(folder: &Folder, error: &OpenError) -> Result<bool, OpenError> {
    if !is_bad_sector(error) {
        return Ok(false);
    }
    let (store, complaint) = (folder.store(), error.to_string());
    let is_named = parity::names_a_file(&complaint);
    let mut has_any = is_named && parity::mend_for(&store, &complaint)?.contains(&Finding::Mended);
    for entry in fs::read_dir(&store)? {
        let (name, path) =
            entry.map(|entry| (entry.file_name().to_string_lossy().into_owned(), entry.path()))?;
        let is_small = SMALL_FILES.iter().any(|prefix| name.starts_with(prefix)) && !name.contains('.');
        if is_small && !is_named {
            has_any |= parity::Check::whole(&path) == Finding::Mended;
            has_any |= replace_unreadable_pages(&store, &path, || Ok(()))?;
        } else if parity::names_a_file(&name) && parity::is_named_in(&complaint, &path) {
            let note = || folder.note_damage(&OpenError::changed(&path).to_string());
            has_any |= replace_unreadable_pages(&store, &path, note)?;
        }
    }
    Ok(has_any)
}

fn replace_unreadable_pages(
    store: &Path,
    path: &Path,
    note_damage: impl FnOnce() -> io::Result<()>,
) -> Result<bool, OpenError> {
    let file = DeviceFile::open(path)?;
    let length = file.length()?;
    let page_at = |offset: u64| vec![0; (length - offset).min(PAGE_BYTES as u64) as usize];
    let is_unreadable =
        |&offset: &u64| file.read(&mut page_at(offset), offset).is_err_and(|error| is_bad_sector(&error));
    let pages = Vec::from_iter((0..length).step_by(PAGE_BYTES).filter(is_unreadable));
    if pages.is_empty() {
        return Ok(false);
    }
    prove_disk_works(store)?;
    note_damage()?;
    // A write takes its neighbours out of the kernel's cache, so all are read first.
    let remains = Vec::from_iter(pages.into_iter().filter(is_unreadable).map(|offset| {
        let mut page = page_at(offset);
        (file.read_remains(&mut page, offset), page, offset)
    }));
    for (is_whole, page, offset) in remains {
        if !is_whole {
            tracing::error!("gave up the unreadable page at {offset} of {}", path.display());
        }
        if !file.replace_page(&page, offset)? {
            let path = path.display();
            return Err(OpenError::Unsalvageable(format!("the page at {offset} of {path} stays unreadable")));
        }
    }
    Ok(true)
}

/// A disk that is away as a whole fails here. One that has just come back can read its pages again.
fn prove_disk_works(store: &Path) -> io::Result<()> {
    let (path, mut page) = (store.join(PROBE), [1; PAGE_BYTES]);
    let outcome = write_durably(&path, page).and_then(|()| DeviceFile::open(&path)?.read(&mut page, 0));
    leftovers::discard(&path);
    outcome
}

/// Reads a file of the WAL, and says whether a bad sector may have hidden further frames. That is not written over, since
/// nothing is appended to an old file.
pub fn read_wal_file(store: &Path, start: Lsn) -> io::Result<(Contents, bool)> {
    match files::read(store, start) {
        Err(error) if is_bad_sector(&error) => prove_disk_works(store).map_err(|_| error)?,
        read => return Ok((read?, false)),
    }
    let file = DeviceFile::open(&files::path(store, start))?;
    let (mut pages, mut contents) = (Remains { file, offset: 0, has_gap: false }, Contents::default());
    contents.read(io::BufReader::with_capacity(PAGE_BYTES, &mut pages), start)?;
    Ok((contents, pages.has_gap))
}

/// A file with zeros in the place of its bad sectors. Each read must have room for a page.
struct Remains {
    file: DeviceFile,
    offset: u64,
    has_gap: bool,
}

impl Read for Remains {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = (self.file.length()? - self.offset).min(PAGE_BYTES as u64) as usize;
        let page = &mut buffer[..size];
        if self.file.read(page, self.offset).is_err() && !self.file.read_remains(page, self.offset) {
            tracing::error!("cannot read the page at {} of {}", self.offset, self.file.path.display());
            self.has_gap = true;
        }
        self.offset += size as u64;
        Ok(size)
    }
}

//! A disk that has noticed damage itself gives an error and no bytes, until the sector is written again.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nix::libc::EIO;

use crate::folder::Folder;
use crate::open_error::OpenError;
use crate::parity::{self, Finding, PAGE_BYTES};

/// Writes over the unreadable pages of the file that the error names, and returns whether there were any. Those that parity
/// cannot give back become zeros, which the next start salvages like any other damage.
pub fn overwrite(folder: &Folder, error: &OpenError) -> bool {
    let (store, complaint) = (folder.store(), error.to_string());
    let overwrite_named = || -> io::Result<bool> {
        let mut has_any = parity::mend_for(&store, &complaint)?.contains(&Finding::Mended);
        for entry in fs::read_dir(&store)? {
            let entry = entry?;
            if parity::names_a_file(&entry.file_name().to_string_lossy())
                && parity::is_named_in(&complaint, &entry.path())
            {
                has_any |= give_up_unreadable_pages(folder, &entry.path())?;
            }
        }
        Ok(has_any)
    };
    error.is_unreadable_file() && overwrite_named().unwrap_or(false)
}

fn give_up_unreadable_pages(folder: &Folder, path: &Path) -> io::Result<bool> {
    let file = File::options().read(true).write(true).open(path)?;
    let length = file.metadata()?.len();
    let zeros_at = |offset: u64| vec![0; (length - offset).min(PAGE_BYTES as u64) as usize];
    let is_unreadable = |&offset: &u64| {
        file.read_exact_at(&mut zeros_at(offset), offset)
            .is_err_and(|error| error.raw_os_error() == Some(EIO))
    };
    let pages = Vec::from_iter((0..length).step_by(PAGE_BYTES).filter(is_unreadable));
    if pages.is_empty() {
        return Ok(false);
    }
    // A disk that is away as a whole fails here. One that has just come back can read the pages again.
    folder.note_damage(&OpenError::changed(path).to_string())?;
    for offset in pages.into_iter().filter(is_unreadable) {
        tracing::error!("gave up the unreadable page at {offset} of {}", path.display());
        file.write_all_at(&zeros_at(offset), offset)?;
    }
    file.sync_data()?;
    Ok(true)
}

//! Writes the small files of a data folder, and mends those whose text is known.

use std::io::{self, Write};
use std::path::Path;

use fs_err::{self as fs, File};
pub(crate) fn write_durably(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(contents.as_ref())?;
    file.sync_all()
}

/// Has the file say `text`, if it is one flipped bit away from that. Returns whether it was.
pub(crate) fn mend_flipped_bit(path: &Path, text: &str) -> io::Result<bool> {
    let is_mendable = is_one_bit_from(text, &fs::read(path)?);
    if is_mendable {
        write_in_place(path, text)?;
    }
    Ok(is_mendable)
}

pub(crate) fn write_in_place(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_data()
}

pub(crate) fn is_one_bit_from(text: &str, found: &[u8]) -> bool {
    let flipped: u32 = text.bytes().zip(found).map(|(one, other)| (one ^ other).count_ones()).sum();
    text.len() == found.len() && flipped == 1
}

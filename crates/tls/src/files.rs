//! Small files, such as keys, certificates and settings. Errors name the file, and nobody ever sees half of one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};
use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use tempfile::NamedTempFile;

/// Editors on Windows may save UTF-16, or put a byte order mark first.
pub fn read<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let parsed = fs::read(path).map_err(Into::into).and_then(|bytes| parse(&UTF_8.decode(&bytes).0));
    parsed.with_context(|| format!("cannot use {}", path.display()))
}

/// Keeps the file's owner, mode and encoding, and needs no right to write in its folder. A crash may leave a part of `text`.
pub fn append(path: &Path, text: &str) -> Result<()> {
    let append = || -> io::Result<()> {
        let units = text.encode_utf16();
        let bytes: Vec<u8> = match Encoding::for_bom(&fs::read(path)?) {
            Some((encoding, _)) if encoding == UTF_16LE => units.flat_map(u16::to_le_bytes).collect(),
            Some((encoding, _)) if encoding == UTF_16BE => units.flat_map(u16::to_be_bytes).collect(),
            _ => text.into(),
        };
        let mut file = File::options().append(true).open(path)?;
        file.write_all(&bytes)?;
        file.sync_all()
    };
    append().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes the file durably, and so that only its owner can read it.
pub fn write(path: &Path, contents: &(impl AsRef<[u8]> + ?Sized)) -> Result<()> {
    let replace = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        fs::create_dir_all(folder)?;
        let mut draft = NamedTempFile::new_in(folder)?;
        draft.write_all(contents.as_ref())?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        File::open(folder)?.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

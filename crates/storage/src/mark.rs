//! How far the log is known to have been synced, which tells a torn tail from damage.
//!
//! The mark is written after each sync and is never synced itself. So it may fall behind when the power
//! fails, but is never ahead: a log that cannot be read up to it has certainly lost synced writes.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Holds a position in the log.
pub struct SyncMark(File);

impl SyncMark {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }

    pub fn get(&self) -> io::Result<u64> {
        let mut bytes = [0; 8];
        match self.0.read_exact_at(&mut bytes, 0) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(0),
            read => read.map(|()| u64::from_le_bytes(bytes)),
        }
    }

    pub fn set(&self, sequence: u64) -> io::Result<()> {
        self.0.write_all_at(&sequence.to_le_bytes(), 0)
    }

    /// For a store that has just opened, and may hold less than was once marked. Only this is synced.
    pub fn reset(&self) -> io::Result<()> {
        self.set(0)?;
        self.0.sync_all()
    }
}

//! How far the log is known to have been synced, which tells a torn tail from damage.
//!
//! The mark is written after each sync and is never synced itself. So it may fall behind when the power
//! fails, but is never ahead: a log that cannot be read up to it has certainly lost synced writes.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::log::Position;

/// Holds the synced part of the log's newest file.
pub struct SyncMark(File);

impl SyncMark {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }

    pub fn get(&self) -> io::Result<Range<Position>> {
        let mut bytes = [[0; 8]; 2];
        match self.0.read_exact_at(bytes.as_flattened_mut(), 0) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(0..0),
            read => read.map(|()| Position::from_le_bytes(bytes[0])..Position::from_le_bytes(bytes[1])),
        }
    }

    pub fn set(&self, synced: Range<Position>) -> io::Result<()> {
        self.0.write_all_at([synced.start, synced.end].map(Position::to_le_bytes).as_flattened(), 0)
    }

    /// For a store that has just opened, and may hold less than was once marked. Only this is synced.
    pub fn reset(&self) -> io::Result<()> {
        self.set(0..0)?;
        self.0.sync_all()
    }
}

//! How far the WAL is known to have been synced, which tells a torn tail from damage.
//!
//! This is written in place after each sync, and is not synced itself. A power cut may therefore leave it behind or
//! garble it, and its checksum turns a garbled one into none. It is never ahead, so a WAL that cannot be read up to it
//! has certainly lost synced frames.
//!
//! ```text
//! file start: u64  end: u64  offset: u64  checksum of those: u64
//! ```

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use xxhash_rust::xxh3::xxh3_64;

use crate::frame::Lsn;

const FILE_NAME: &str = "SYNCED";

/// The default says that nothing is known to have been synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncPoint {
    /// The LSN at which the file that was last synced begins.
    pub file_start: Lsn,
    /// The LSN after its last synced frame.
    pub end: Lsn,
    /// Where in that file the next write begins.
    pub offset: u64,
}

impl SyncPoint {
    /// How much of the file that begins at `start` is known to have been synced, if no later file exists.
    pub fn offset_in(self, start: Lsn) -> u64 {
        if self.file_start == start { self.offset } else { 0 }
    }

    fn to_bytes(self) -> [[u8; 8]; 4] {
        let fields = [self.file_start, self.end, self.offset].map(u64::to_le_bytes);
        [fields[0], fields[1], fields[2], xxh3_64(fields.as_flattened()).to_le_bytes()]
    }

    fn from_bytes(bytes: [[u8; 8]; 4]) -> Option<Self> {
        let [file_start, end, offset, _] = bytes.map(u64::from_le_bytes);
        let point = Self { file_start, end, offset };
        (point.to_bytes() == bytes).then_some(point)
    }
}

pub struct SyncPointFile(File);

impl SyncPointFile {
    pub fn path(folder: &Path) -> PathBuf {
        folder.join(FILE_NAME)
    }

    pub fn open(folder: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(Self::path(folder)).map(Self)
    }

    pub fn get(&self) -> io::Result<SyncPoint> {
        let mut bytes = [[0; 8]; 4];
        match self.0.read_exact_at(bytes.as_flattened_mut(), 0) {
            Ok(()) => Ok(SyncPoint::from_bytes(bytes).unwrap_or_default()),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(SyncPoint::default()),
            Err(error) => Err(error),
        }
    }

    pub fn set(&self, point: SyncPoint) -> io::Result<()> {
        self.0.write_all_at(point.to_bytes().as_flattened(), 0)
    }

    /// For a store that has just opened, and may hold less than the file says. Only this is synced.
    pub fn reset(&self) -> io::Result<()> {
        self.set(SyncPoint::default())?;
        self.0.sync_all()
    }
}

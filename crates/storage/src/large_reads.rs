//! Brings a whole file into the kernel's cache with few operations of the disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

/// Disks take about this much in one request.
pub const PIECE_BYTES: u64 = 1 << 20;

pub struct LargeReads {
    file: File,
    offset: u64,
    piece: Vec<u8>,
}

impl LargeReads {
    pub fn of(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        // The kernel would otherwise read in pieces of its own size.
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
        Ok(Self { file, offset: 0, piece: vec![0; PIECE_BYTES as usize] })
    }

    /// Returns false at the end of the file.
    pub fn read_piece(&mut self) -> io::Result<bool> {
        // Each page that is cached already would cut the request in two.
        let (offset, length) = (self.offset as i64, PIECE_BYTES as i64);
        posix_fadvise(&self.file, offset, length, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        let length = self.file.read_at(&mut self.piece, self.offset)? as u64;
        self.offset += length;
        Ok(length == PIECE_BYTES)
    }
}

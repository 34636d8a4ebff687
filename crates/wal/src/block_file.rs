//! What the WAL needs of a file, and a real file that provides it.

use std::io;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use nix::fcntl::{FcntlArg, OFlag, fcntl};

/// A power cut may garble any block of this size that is being written, and is assumed to spare all others.
pub const BLOCK_BYTES: usize = 4 << 10;
/// A file grows by at least this many zeros at a time.
pub const GROWTH_BYTES: u64 = 64 << 10;
/// A longer one grows by this fraction, since each new length costs a commit of the file system's journal.
const GROWTH_DIVISOR: u64 = 8;
/// Each write is copied to aligned memory, and this bounds how much that takes.
const LARGEST_WRITE: usize = 1 << 20;

pub trait BlockFile {
    /// Both `offset` and the length of `blocks` are multiples of [`BLOCK_BYTES`].
    fn write_blocks(&mut self, offset: u64, blocks: &[u8]) -> io::Result<()>;

    /// Returns once all that was written will outlast a power cut.
    fn sync(&mut self) -> io::Result<()>;
}

/// A file that is written past the page cache.
///
/// A sync then has no pages to find and write, and seldom a new length to record. Where many nodes share a disk,
/// that lets it take half as many syncs again.
pub struct DirectFile {
    file: File,
    length: u64,
}

impl DirectFile {
    pub fn new(file: File) -> io::Result<Self> {
        // A file system that refuses this is served as well, only through its cache.
        let _ = fcntl(&file, FcntlArg::F_SETFL(OFlag::O_DIRECT));
        Ok(Self { length: file.metadata()?.len(), file })
    }

    /// `length` must be a multiple of [`BLOCK_BYTES`], since a file system writes a block again to end a file within it.
    pub fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.length = length;
        self.file.set_len(length)
    }

    fn write_aligned(&mut self, offset: u64, blocks: &[u8], ahead: u64) -> io::Result<()> {
        let mut end = offset + blocks.len() as u64;
        if end > self.length {
            end = (end + ahead).next_multiple_of(GROWTH_BYTES);
        }
        let size = (end - offset) as usize;
        let mut buffer = Vec::<u8>::with_capacity(size + BLOCK_BYTES);
        let aligned = buffer.as_ptr().align_offset(BLOCK_BYTES);
        buffer.resize(aligned, 0);
        buffer.extend_from_slice(blocks);
        buffer.resize(aligned + size, 0);
        match self.file.write_all_at(&buffer[aligned..], offset) {
            // The device wants larger blocks, or a limit on the file's size has cut one short. The cache copes, or says why not.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                fcntl(&self.file, FcntlArg::F_SETFL(OFlag::empty()))?;
                self.file.write_all_at(&buffer[aligned..], offset)
            }
            written => written,
        }?;
        self.length = self.length.max(end);
        Ok(())
    }
}

impl BlockFile for DirectFile {
    fn write_blocks(&mut self, mut offset: u64, blocks: &[u8]) -> io::Result<()> {
        for piece in blocks.chunks(LARGEST_WRITE) {
            // Large writes would overtake the zeros at once, and a full disk has no room for them.
            let is_small = piece.len() < GROWTH_BYTES as usize;
            let ahead = if is_small { (self.length / GROWTH_DIVISOR).min(LARGEST_WRITE as u64) } else { 0 };
            match self.write_aligned(offset, piece, ahead - ahead % GROWTH_BYTES) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                    self.write_aligned(offset, piece, 0)
                }
                written => written,
            }?;
            offset += piece.len() as u64;
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_holds_what_was_written_and_then_zeros() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let mut file = DirectFile::new(File::from_parts(path.reopen().unwrap(), path.path())).unwrap();
        let mut all = Vec::new();
        for size in [0, BLOCK_BYTES, 3 * BLOCK_BYTES, GROWTH_BYTES as usize, LARGEST_WRITE + BLOCK_BYTES] {
            let blocks: Vec<u8> = (0..size).map(|at| (at % 251 + 1) as u8).collect();
            file.write_blocks(all.len() as u64, &blocks).unwrap();
            all.extend(blocks);
            let stored = std::fs::read(&path).unwrap();
            assert!(stored.starts_with(&all) && stored[all.len()..].iter().all(|&byte| byte == 0));
        }
        file.truncate(all.len() as u64).unwrap();
        assert!(std::fs::read(&path).unwrap() == all);
    }
}

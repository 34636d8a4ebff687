//! Appends to a file in whole blocks, past the page cache.
//!
//! A sync then has no pages to find and write, and seldom a new length to record. Where many nodes share a disk,
//! that raises the syncs that it takes by half. The block in which the last append ended is written again by the next,
//! with the same bytes at its front, just as the page cache would do.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use nix::fcntl::{FcntlArg, OFlag, fcntl};

const BLOCK: usize = 4 << 10;
/// The file grows by this many zeros at a time.
const STRIDE: u64 = 64 << 10;
const LARGEST_WRITE: usize = 1 << 20;

pub struct Blocks {
    file: File,
    length: u64,
    /// Where the unfinished block begins, and what it holds so far.
    offset: u64,
    unfinished: Vec<u8>,
}

impl Blocks {
    /// Begins at the start of the file, over whatever it holds.
    pub fn new(file: File) -> io::Result<Self> {
        // A file system that refuses this is served as well, only through its cache.
        let _ = fcntl(&file, FcntlArg::F_SETFL(OFlag::O_DIRECT));
        Ok(Self { length: file.metadata()?.len(), file, offset: 0, unfinished: Vec::new() })
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        bytes.chunks(LARGEST_WRITE).try_for_each(|piece| self.write(piece))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Ends the file with the last byte that was appended.
    pub fn trim(&mut self) -> io::Result<()> {
        self.length = self.offset + self.unfinished.len() as u64;
        self.file.set_len(self.length)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let filled = self.unfinished.len() + bytes.len();
        let mut end = self.offset + filled.next_multiple_of(BLOCK) as u64;
        if end > self.length {
            end = end.next_multiple_of(STRIDE);
            self.length = end;
        }
        let size = (end - self.offset) as usize;
        let mut buffer = Vec::<u8>::with_capacity(size + BLOCK);
        let aligned = buffer.as_ptr().align_offset(BLOCK);
        buffer.resize(aligned, 0);
        buffer.extend_from_slice(&self.unfinished);
        buffer.extend_from_slice(bytes);
        buffer.resize(aligned + size, 0);
        let blocks = &buffer[aligned..];
        match self.file.write_all_at(blocks, self.offset) {
            // The device wants larger blocks, or a limit on the file's size has cut one short. The cache copes, or says why not.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                fcntl(&self.file, FcntlArg::F_SETFL(OFlag::empty()))?;
                self.file.write_all_at(blocks, self.offset)?;
            }
            written => written?,
        }

        let finished = filled - filled % BLOCK;
        self.offset += finished as u64;
        blocks[finished..filled].clone_into(&mut self.unfinished);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_holds_what_was_appended_and_then_zeros() {
        let (mut rng, file) = (fastrand::Rng::with_seed(1), tempfile::NamedTempFile::new().unwrap());
        let (mut blocks, mut all) = (Blocks::new(file.reopen().unwrap()).unwrap(), Vec::new());
        for size in [0, 1, BLOCK - 1, BLOCK, 7, 3 * BLOCK, STRIDE as usize, LARGEST_WRITE + 9, 100] {
            let bytes: Vec<u8> = (0..size).map(|_| rng.u8(1..)).collect();
            blocks.append(&bytes).unwrap();
            all.extend(bytes);
            let stored = std::fs::read(&file).unwrap();
            assert!(stored.starts_with(&all) && stored[all.len()..].iter().all(|&byte| byte == 0));
        }
        blocks.trim().unwrap();
        assert!(std::fs::read(&file).unwrap() == all);
    }
}

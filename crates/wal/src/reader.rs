//! Finds the frames of a file again.

use std::io::{self, Read};

use crate::block_file::BLOCK_BYTES;
use crate::frame::{self, Entry, Lsn};

/// One file of the WAL, up to its first flaw.
#[derive(Default)]
pub struct Contents {
    start: Lsn,
    entries: Vec<u8>,
}

impl Contents {
    /// Reads a file that begins at `start`, in place of the one that this held.
    pub fn read(&mut self, mut file: impl Read, start: Lsn) -> io::Result<()> {
        self.start = start;
        self.entries.clear();
        let mut blocks = Vec::new();
        loop {
            blocks.clear();
            file.by_ref().take(BLOCK_BYTES as u64).read_to_end(&mut blocks)?;
            let size = frame::size_of_frame(&blocks).unwrap_or(0).next_multiple_of(BLOCK_BYTES);
            file.by_ref().take((size - blocks.len().min(size)) as u64).read_to_end(&mut blocks)?;
            match frame::valid_frame(&blocks, self.end()) {
                Some(frame) => frame::unpack(frame, &mut self.entries),
                None => return Ok(()),
            }
        }
    }

    /// The LSN after the last valid frame.
    pub fn end(&self) -> Lsn {
        self.start + self.entries.len() as u64
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        frame::entries(&self.entries)
    }

    /// Empties it, and makes room for so many bytes of entries.
    pub fn reserve(&mut self, size: usize) {
        /// Files differ a little in size. Rounding up to this lets one buffer serve them all.
        const STEP: usize = 8 << 20;
        self.entries.clear();
        self.entries.reserve_exact(size.next_multiple_of(STEP));
    }
}

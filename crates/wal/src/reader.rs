//! Finds the frames of a file again.

use std::io::{self, Read};
use std::ops::Range;

use crate::block_file::BLOCK_BYTES;
use crate::frame::{self, Entry, Lsn};

/// One file of the WAL, up to its first flaw.
#[derive(Default)]
pub struct Contents {
    bytes: Vec<u8>,
    frames: Vec<Range<usize>>,
    end: Lsn,
}

impl Contents {
    /// Reads a file that begins at `start`, in place of the one that this held.
    pub fn read(&mut self, mut file: impl Read, start: Lsn) -> io::Result<()> {
        self.bytes.clear();
        self.frames.clear();
        self.end = start;
        file.read_to_end(&mut self.bytes)?;

        // The next frame follows at once if it was part of the same write, and begins the next block if not.
        // That cannot skip a damaged frame, since the frames after one are not valid at its LSN.
        let mut offset = 0;
        while let Some(frame) =
            self.next_frame_at(offset).or_else(|| self.next_frame_at(offset.next_multiple_of(BLOCK_BYTES)))
        {
            offset = frame.end;
            self.end += frame.len() as u64;
            self.frames.push(frame);
        }
        Ok(())
    }

    /// The LSN after the last valid frame.
    pub fn end(&self) -> Lsn {
        self.end
    }

    /// The length of the file, with whatever follows its valid frames.
    pub fn file_length(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.frames.iter().flat_map(|frame| frame::entries(&self.bytes[frame.clone()]))
    }

    /// Empties it, and makes room for a file of this length.
    pub(crate) fn reserve(&mut self, length: usize) {
        self.bytes.clear();
        self.frames.clear();
        self.bytes.reserve_exact(length);
    }

    fn next_frame_at(&self, offset: usize) -> Option<Range<usize>> {
        let frame = frame::valid_frame(self.bytes.get(offset..)?, self.end)?;
        Some(offset..offset + frame.len())
    }
}

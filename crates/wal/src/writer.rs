//! Places frames in the blocks of a file.

use std::io;

use crate::block_file::{BLOCK_BYTES, BlockFile};
use crate::frame::{EntryBuffer, Lsn};

/// Appends to one file of the WAL.
pub struct Writer<F> {
    file: F,
    start: Lsn,
    end: Lsn,
    offset: u64,
}

impl<F: BlockFile> Writer<F> {
    /// Begins at the front of `file`, over whatever it holds.
    pub fn new(file: F, start: Lsn) -> Self {
        Self { file, start, end: start, offset: 0 }
    }

    pub fn start(&self) -> Lsn {
        self.start
    }

    pub fn end(&self) -> Lsn {
        self.end
    }

    /// Where in the file the next write will begin.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    pub fn file_mut(&mut self) -> &mut F {
        &mut self.file
    }

    /// Like [`write`](Self::write), and leaves the buffer empty.
    pub fn append(&mut self, entries: &mut EntryBuffer) -> io::Result<()> {
        self.write(entries).map(|()| entries.clear())
    }

    /// Writes the entries as one frame. After a failure it can be called again.
    ///
    /// The rest of the last block is padded and never used. To fill it later would mean writing that block again, and a
    /// power cut during that write could destroy the synced frame at its front.
    pub fn write(&mut self, entries: &EntryBuffer) -> io::Result<()> {
        let size = entries.size();
        if size > 0 {
            let mut blocks = entries.frame(self.end)?;
            blocks.resize(blocks.len().next_multiple_of(BLOCK_BYTES), 0);
            self.file.write_blocks(self.offset, &blocks)?;
            self.end += size as u64;
            self.offset += blocks.len() as u64;
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }
}

//! A file that is read several times, and gives the same bytes each time or fails. Another program may be writing it.

use std::fs::File;
use std::io::{self, BufRead, Read, Seek, SeekFrom};
use std::sync::{Arc, Mutex};

use bytes::{Buf, Bytes};
use xxhash_rust::xxh3::xxh3_64;

pub const CHANGED: &str = "the file is no longer as it was when it was checked";
const BLOCK_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub struct SteadyFile {
    /// With the checksum of each block that has been read so far.
    file: Arc<Mutex<(File, Vec<u64>)>>,
    start: u64,
    /// When it was opened.
    pub length: u64,
}

impl SteadyFile {
    /// It begins at the file's present position.
    pub fn new(mut file: File) -> io::Result<Self> {
        let start = file.stream_position()?;
        let length = file.metadata()?.len().saturating_sub(start);
        Ok(Self { file: Arc::new(Mutex::new((file, Vec::new()))), start, length })
    }

    /// All before `offset` must have been read once.
    pub fn read_from(&self, offset: u64) -> Cursor {
        Cursor { file: self.clone(), offset, unread: Bytes::new() }
    }

    fn block(&self, number: u64) -> io::Result<Bytes> {
        let (file, checksums) = &mut *self.file.lock().expect("nothing panics with it");
        let mut block = Vec::with_capacity(BLOCK_BYTES as usize);
        file.seek(SeekFrom::Start(self.start + number * BLOCK_BYTES))?;
        Read::take(file, BLOCK_BYTES).read_to_end(&mut block)?;
        let checksum = xxh3_64(&block);
        if number == checksums.len() as u64 {
            checksums.push(checksum);
        }
        if checksums[number as usize] == checksum { Ok(block.into()) } else { Err(io::Error::other(CHANGED)) }
    }
}

/// A place of its own in a file that other threads read too.
pub struct Cursor {
    file: SteadyFile,
    pub offset: u64,
    /// The rest of the block.
    unread: Bytes,
}

impl BufRead for Cursor {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.unread.is_empty() {
            self.unread =
                self.file.block(self.offset / BLOCK_BYTES)?.slice((self.offset % BLOCK_BYTES) as usize..);
        }
        Ok(&self.unread)
    }

    fn consume(&mut self, count: usize) {
        self.unread.advance(count);
        self.offset += count as u64;
    }
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(buffer)?;
        self.consume(count);
        Ok(count)
    }
}

//! What wraps each record of a backup.
//!
//! ```text
//! length: u32  checksum: u64  that many bytes
//! ```
//! Numbers are big-endian. Each checksum is XXH3, seeded with the one before, so frames can be neither dropped nor moved.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Seek, SeekFrom, Write};

use anyhow::{Result, anyhow, ensure};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Record;
use crate::copy::nodes::MAX_PAGE_BYTES;

/// A damaged length must not make a reader ask for gigabytes. Only the pages that earlier releases merged may be longer.
pub const MAX_FRAME_BYTES: usize = 2 * MAX_PAGE_BYTES;

/// For whoever is about to write a record, packed or not.
pub fn check_length(length: usize) -> Result<()> {
    ensure!(length <= MAX_FRAME_BYTES, "a record of {length} bytes is longer than a backup may have");
    Ok(())
}

pub struct Frames<F> {
    pub file: F,
    checksum: u64,
    /// How many bytes of the file have been read.
    pub position: u64,
}

impl<F> Frames<F> {
    pub fn new(file: F, position: u64) -> Self {
        Self { file, checksum: 0, position }
    }
}

impl<W: Write> Frames<W> {
    pub fn write_record(&mut self, record: &impl Serialize) -> Result<()> {
        self.write(&postcard::to_stdvec(record)?)
    }

    pub fn write(&mut self, body: &[u8]) -> Result<()> {
        check_length(body.len())?;
        self.checksum = xxh3_64_with_seed(body, self.checksum);
        let length = u32::try_from(body.len())?;
        self.file.write_all(&[&length.to_be_bytes()[..], &self.checksum.to_be_bytes()].concat())?;
        Ok(self.file.write_all(body)?)
    }
}

#[derive(Clone, Copy)]
pub struct Bookmark {
    position: u64,
    checksum: u64,
}

impl Frames<File> {
    pub fn bookmark(&mut self) -> Result<Bookmark> {
        Ok(Bookmark { position: self.file.stream_position()?, checksum: self.checksum })
    }

    /// Writes the frames that have been written since into `other` too.
    pub fn copy_from(&mut self, Bookmark { position, checksum }: Bookmark, other: &mut Self) -> Result<()> {
        let end = self.file.stream_position()?;
        self.file.seek(SeekFrom::Start(position))?;
        let mut written = Frames { file: BufReader::new(&self.file), checksum, position };
        while written.position < end {
            other.write(&written.read()?)?;
        }
        Ok(())
    }

    /// Takes back the frames that have been written since.
    pub fn go_back_to(&mut self, Bookmark { position, checksum }: Bookmark) -> Result<()> {
        self.file.set_len(position)?;
        self.file.seek(SeekFrom::Start(position))?;
        self.checksum = checksum;
        Ok(())
    }
}

impl<R: BufRead> Frames<R> {
    pub fn read(&mut self) -> Result<Vec<u8>> {
        let damaged = format!("it is damaged in the record at byte {}", self.position);
        let length = u32::from_be_bytes(self.read_array()?) as usize;
        let checksum = u64::from_be_bytes(self.read_array()?);
        let mut body = vec![0; length.min(MAX_FRAME_BYTES)];
        self.fill(&mut body)?;
        if length > MAX_FRAME_BYTES {
            ensure!(Record::is_page_of(length, &body), damaged);
            body.resize(length, 0);
            self.fill(&mut body[MAX_FRAME_BYTES..])?;
        }
        self.checksum = xxh3_64_with_seed(&body, self.checksum);
        ensure!(self.checksum == checksum, damaged);
        Ok(body)
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        let mut array = [0; LENGTH];
        self.fill(&mut array)?;
        Ok(array)
    }

    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.position += buffer.len() as u64;
        self.file.read_exact(buffer).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => anyhow!("it is cut off"),
            _ => error.into(),
        })
    }
}

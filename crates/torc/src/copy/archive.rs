//! The backup file. Reading it to its end without an error proves that it is just as it was written.
//!
//! ```text
//! "torc backup 1\n"
//! length: u32  checksum: u64  that many bytes of one record, in postcard      (repeated)
//! ```
//! Numbers are big-endian. Each checksum is XXH3, seeded with the one before, so records can be neither
//! dropped nor moved. The last record says that it is the last.

use std::io::{BufRead, ErrorKind, Read, Write};

use anyhow::{Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::store::MAX_PAGE_BYTES;
use super::{Pair, Tally};

const MAGIC: &str = "torc backup ";
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// Ascending within a page. Pages are in no order.
    Page(Vec<Pair>),
    End(Summary),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub revision: i64,
    pub tally: Tally,
}

pub struct Writer<W> {
    file: W,
    checksum: u64,
    pub tally: Tally,
}

impl<W: Write> Writer<W> {
    pub fn begin(mut file: W) -> Result<Self> {
        writeln!(file, "{MAGIC}{VERSION}")?;
        Ok(Self { file, checksum: 0, tally: Tally::default() })
    }

    pub fn add(&mut self, page: Vec<Pair>) -> Result<()> {
        self.tally.add(&page);
        self.write(&Record::Page(page))
    }

    pub fn end(mut self, revision: i64) -> Result<Summary> {
        let summary = Summary { revision, tally: self.tally };
        self.write(&Record::End(summary)).map(|()| summary)
    }

    fn write(&mut self, record: &Record) -> Result<()> {
        let body = postcard::to_stdvec(record)?;
        self.checksum = xxh3_64_with_seed(&body, self.checksum);
        let length = u32::try_from(body.len())?;
        self.file.write_all(&[&length.to_be_bytes()[..], &self.checksum.to_be_bytes()].concat())?;
        Ok(self.file.write_all(&body)?)
    }
}

pub struct Reader<R> {
    file: R,
    checksum: u64,
    pub position: u64,
}

impl<R: BufRead> Reader<R> {
    pub fn begin(mut file: R) -> Result<Self> {
        let mut line = Vec::new();
        let position = file.by_ref().take(32).read_until(b'\n', &mut line)? as u64;
        let number = str::from_utf8(&line).ok().and_then(|line| line.strip_prefix(MAGIC)?.strip_suffix('\n'));
        match number.and_then(|number| number.parse().ok()) {
            Some(VERSION) => Ok(Self { file, checksum: 0, position }),
            Some(other) => bail!("it is in format {other}, and this release of torc reads format {VERSION}"),
            None => bail!("it is not a backup made by torc"),
        }
    }

    pub fn read(&mut self) -> Result<Record> {
        let damaged = format!("it is damaged in the record at byte {}", self.position);
        let (mut length, mut checksum) = ([0; 4], [0; 8]);
        self.fill(&mut length)?;
        self.fill(&mut checksum)?;
        let length = u32::from_be_bytes(length) as usize;
        ensure!(length <= 2 * MAX_PAGE_BYTES, damaged);
        let mut body = vec![0; length];
        self.fill(&mut body)?;
        self.checksum = xxh3_64_with_seed(&body, self.checksum);
        ensure!(self.checksum.to_be_bytes() == checksum, damaged);
        let record = postcard::from_bytes(&body).map_err(|_| anyhow!(damaged))?;
        if let Record::End(_) = record {
            ensure!(self.file.fill_buf()?.is_empty(), "it is damaged: something follows its end");
        }
        Ok(record)
    }

    fn fill(&mut self, buffer: &mut [u8]) -> Result<()> {
        self.position += buffer.len() as u64;
        self.file.read_exact(buffer).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => anyhow!("it is cut off"),
            _ => error.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Files that exist must stay readable, whatever becomes of the writer.
    const FORMAT_1: &[u8] = include_bytes!("format-1.torc");

    fn pages() -> [Vec<Pair>; 2] {
        let pair = |key: &'static str, value: &'static str| Pair { key: key.into(), value: value.into() };
        [vec![pair("m", ""), pair("n", "switch")], vec![pair("a", "bluestem")]]
    }

    fn read_all(file: &[u8]) -> Result<(Vec<Vec<Pair>>, Summary)> {
        let (mut reader, mut pages) = (Reader::begin(file)?, Vec::new());
        loop {
            match reader.read()? {
                Record::Page(page) => pages.push(page),
                Record::End(summary) => return Ok((pages, summary)),
            }
        }
    }

    #[test]
    fn writes_and_reads_format_1() {
        let mut file = Vec::new();
        let mut writer = Writer::begin(&mut file).unwrap();
        pages().into_iter().for_each(|page| writer.add(page).unwrap());
        let summary = writer.end(7).unwrap();
        assert_eq!(file, FORMAT_1);
        assert_eq!(read_all(FORMAT_1).unwrap(), (pages().to_vec(), summary));
    }

    #[test]
    fn notices_every_flipped_bit_every_missing_stretch_and_any_addition() {
        for start in 0..FORMAT_1.len() {
            for bit in 0..8 {
                let mut file = FORMAT_1.to_vec();
                file[start] ^= 1 << bit;
                assert!(read_all(&file).is_err(), "bit {bit} of byte {start}");
            }
            for end in start + 1..=FORMAT_1.len() {
                assert!(
                    read_all(&[&FORMAT_1[..start], &FORMAT_1[end..]].concat()).is_err(),
                    "{start}..{end}"
                );
            }
        }
        assert!(read_all(&[FORMAT_1, b"\0"].concat()).is_err());
    }
}

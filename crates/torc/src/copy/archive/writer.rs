//! Writes a backup in the newest format.

use std::io::Write;

use anyhow::Result;
use torc_protocol::keys::KeyRange;

use super::coverage::Gaps;
use super::frames::Frames;
use super::{MAGIC, Origin, Packed, Record, Summary, VERSION};
use crate::copy::{Page, Tally};

pub struct Writer<W> {
    frames: Frames<W>,
    /// zstd's level, or 0 for none.
    compression: u8,
    gaps: Gaps,
    pub summary: Summary,
}

impl<W: Write> Writer<W> {
    pub fn begin(mut file: W, origin: Origin, range: &KeyRange, compression: u8) -> Result<Self> {
        writeln!(file, "{MAGIC}{VERSION}")?;
        let summary = Summary { revision: origin.revision, tally: Tally::default() };
        let mut writer = Self { frames: Frames::new(file, 0), compression, gaps: Gaps::new(range), summary };
        writer.frames.write_record(&Record::Begin { origin, range: range.into() })?;
        Ok(writer)
    }

    pub fn add(&mut self, Page { range, pairs }: Page) -> Result<()> {
        self.gaps.cover(&range)?;
        let tally = Tally::of(&pairs);
        self.summary.tally += tally;
        let pairs = Packed::new(pairs, self.compression)?;
        self.frames.write_record(&Record::Page { range: (&range).into(), tally, pairs })
    }

    /// Fails unless the pages have covered the whole range.
    pub fn end(mut self) -> Result<Summary> {
        self.gaps.expect_none()?;
        self.frames.write_record(&Record::End(self.summary))?;
        self.frames.file.flush()?;
        Ok(self.summary)
    }
}

//! Writes a backup in the newest format.

use std::io::Write;

use anyhow::Result;
use torc_protocol::keys::KeyRange;

use super::coverage::Gaps;
use super::frames::Frames;
use super::{MAGIC, Origin, PackedPage, Record, Summary, VERSION};
use crate::copy::Tally;

pub struct Writer<W> {
    frames: Frames<W>,
    gaps: Gaps,
    summary: Summary,
}

impl<W: Write> Writer<W> {
    pub fn begin(mut file: W, origin: Origin, range: &KeyRange) -> Result<Self> {
        writeln!(file, "{MAGIC}{VERSION}")?;
        let summary = Summary { revision: origin.revision, tally: Tally::default() };
        let mut writer = Self { frames: Frames::new(file, 0), gaps: Gaps::new(range), summary };
        writer.frames.write_record(&Record::Begin { origin, range: range.into() })?;
        Ok(writer)
    }

    pub fn add(&mut self, PackedPage { range, tally, pairs }: PackedPage) -> Result<()> {
        self.gaps.cover(&range)?;
        self.summary.tally += tally;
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

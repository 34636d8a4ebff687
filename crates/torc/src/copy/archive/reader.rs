//! Reads a backup of any format so far, and checks it on the way.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, bail, ensure};
use torc_protocol::keys::{KeyRange, successor};

use super::coverage::Gaps;
use super::frames::Frames;
use super::{LATEST_MICROS, MAGIC, Origin, Packed, PackedPage, Record, Summary, VERSION};
use crate::copy::etcd::snapshot;
use crate::copy::selection::EVERY_KEY;
use crate::copy::{Page, Tally};

pub struct Reader<R> {
    frames: Frames<R>,
    /// None in format 1.
    pub origin: Option<Origin>,
    /// The keys that the backup speaks for.
    pub range: KeyRange,
    gaps: Gaps,
    tally: Tally,
    /// Set once the last record has been read.
    pub summary: Option<Summary>,
}

impl<R: BufRead> Reader<R> {
    pub fn begin(file: R) -> Result<Self> {
        let (format, mut frames) = read_first_line(file)?;
        let (origin, range) = match format {
            1 => (None, EVERY_KEY),
            _ => match decode(&frames.read()?)? {
                Record::Begin { origin, range } => (Some(origin), range.into()),
                Record::EditsBegin { .. } => bail!("it has only changes; restore the folder that it is in"),
                Record::Manifest { .. } => bail!("it is only a manifest; restore the folder that it is in"),
                _ => bail!("it does not begin as a backup does"),
            },
        };
        Ok(Self { frames, origin, gaps: Gaps::new(&range), range, tally: Tally::default(), summary: None })
    }

    /// How many bytes have been read.
    pub fn position(&self) -> u64 {
        self.frames.position
    }

    /// The next page that has to do with `wanted`, cut down to that. Together they cover all of `wanted`.
    pub fn next_page(&mut self, wanted: &KeyRange) -> Result<Option<Page>> {
        while let Some(page) = self.next_packed_page()? {
            if !page.range.overlaps(wanted) {
                continue;
            }
            let Page { range, mut pairs } = page.unpack()?;
            pairs.retain(|pair| wanted.contains(&pair.key));
            return Ok(Some(Page { range: range.intersect(wanted), pairs }));
        }
        Ok(None)
    }

    pub fn next_packed_page(&mut self) -> Result<Option<PackedPage>> {
        while self.summary.is_none() {
            let (range, tally, pairs) = match decode(&self.frames.read()?)? {
                Record::Page { range, tally, pairs } if self.origin.is_some() => (range.into(), tally, pairs),
                Record::BarePage(pairs) if self.origin.is_none() => {
                    let Some((first, last)) = pairs.first().zip(pairs.last()) else { continue };
                    let range = KeyRange::new(first.key.clone(), successor(&last.key));
                    (range, Tally::of(&pairs), Packed::Plain(pairs))
                }
                Record::End(summary) => {
                    self.end(summary)?;
                    break;
                }
                _ => bail!("it has a record out of place, before byte {}", self.position()),
            };
            self.gaps.cover(&range)?;
            self.tally += tally;
            return Ok(Some(PackedPage { range, tally, pairs }));
        }
        // Format 1 says only by reaching its end that there were no keys between its pages.
        Ok(self.gaps.take_first().map(|range| PackedPage {
            range,
            tally: Tally::default(),
            pairs: Packed::Plain(Vec::new()),
        }))
    }

    fn end(&mut self, summary: Summary) -> Result<()> {
        ensure!(self.frames.file.fill_buf()?.is_empty(), "it is damaged: something follows its end");
        ensure!(summary.tally == self.tally, "it should have {}, but has {}", summary.tally, self.tally);
        if self.origin.is_some() {
            self.gaps.expect_none()?;
        }
        self.summary = Some(summary);
        Ok(())
    }
}

/// Gives the file's format, and the frames that follow.
pub(super) fn read_first_line<R: BufRead>(mut file: R) -> Result<(u32, Frames<R>)> {
    let mut line = Vec::new();
    let position = file.by_ref().take(32).read_until(b'\n', &mut line)? as u64;
    ensure!(position > 0, "it is empty");
    ensure!(!snapshot::is_snapshot(&line), snapshot::ADVICE);
    let number = str::from_utf8(&line).ok().and_then(|line| line.strip_prefix(MAGIC)?.strip_suffix('\n'));
    match number.and_then(|number| number.parse().ok()) {
        Some(format @ 1..=VERSION) => Ok((format, Frames::new(file, position))),
        Some(other) => bail!("it is in format {other}, and this release reads formats up to {VERSION}"),
        None => bail!("it is not a backup made by torc"),
    }
}

/// The checksum was right, so a record that makes no sense was written that way.
pub(super) fn decode(body: &[u8]) -> Result<Record> {
    let record = postcard::from_bytes(body)
        .ok()
        .context("it has a kind of record that only a later release can read")?;
    let has_real_times = match &record {
        Record::Begin { origin, .. } | Record::EditsBegin { origin, .. } => {
            origin.unix_seconds <= (LATEST_MICROS / 1_000_000).cast_unsigned()
        }
        Record::Clock(readings) => readings.iter().all(|it| (0..=LATEST_MICROS).contains(&it.unix_micros)),
        _ => true,
    };
    ensure!(has_real_times, "it is damaged: it names a time that no clock shows");
    Ok(record)
}

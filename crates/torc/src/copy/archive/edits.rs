//! A file of changes: every write to a range of keys between two revisions, in order. It has a backup's first line and
//! frames, and records of its own.
//!
//! ```text
//! EditsBegin   which keys of which ring, and after what revision
//! Edits        some writes                                  (repeated)
//! Clock        the ring's revisions at some times of day
//! EditsEnd     the revision up to which it is complete
//! ```

use std::io::{BufRead, Write};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torc_protocol::keys::KeyRange;

use super::frames::Frames;
use super::reader::{decode, read_first_line};
use super::{MAGIC, Origin, Packed, Record, VERSION};

/// Edits are compressed in records of about this size.
const RECORD_BYTES: usize = 1 << 20;

/// One write to one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edit {
    pub revision: i64,
    pub key: Bytes,
    /// None if the key was deleted.
    pub value: Option<Bytes>,
}

/// Revisions follow the ring's own time, which stands still while the ring is down. These tie them to the time of day.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockReading {
    pub revision: i64,
    /// By the clock of the machine that made the file, just after it was given the revision.
    pub unix_micros: i64,
}

pub struct EditWriter<W> {
    frames: Frames<W>,
    compression: u8,
    unwritten: Vec<Edit>,
    unwritten_bytes: usize,
}

impl<W: Write> EditWriter<W> {
    pub fn begin(mut file: W, origin: Origin, range: &KeyRange, compression: u8) -> Result<Self> {
        writeln!(file, "{MAGIC}{VERSION}")?;
        let mut frames = Frames::new(file, 0);
        frames.write_record(&Record::EditsBegin { origin, range: range.into() })?;
        Ok(Self { frames, compression, unwritten: Vec::new(), unwritten_bytes: 0 })
    }

    pub fn add(&mut self, edit: Edit) -> Result<()> {
        self.unwritten_bytes += size_of::<i64>() + edit.key.len() + edit.value.as_ref().map_or(0, Bytes::len);
        self.unwritten.push(edit);
        if self.unwritten_bytes >= RECORD_BYTES {
            self.write_edits()?;
        }
        Ok(())
    }

    pub fn end(mut self, readings: Vec<ClockReading>, until: i64) -> Result<()> {
        self.write_edits()?;
        self.frames.write_record(&Record::Clock(readings))?;
        self.frames.write_record(&Record::EditsEnd { until })?;
        Ok(self.frames.file.flush()?)
    }

    fn write_edits(&mut self) -> Result<()> {
        self.unwritten_bytes = 0;
        let packed = Packed::new(std::mem::take(&mut self.unwritten), self.compression)?;
        self.frames.write_record(&Record::Edits(packed))
    }
}

pub struct EditReader<R> {
    frames: Frames<R>,
    /// The edits begin after its revision.
    pub origin: Origin,
    pub range: KeyRange,
}

/// What a file says besides its edits.
pub struct EditsSummary {
    pub until: i64,
    pub readings: Vec<ClockReading>,
}

impl<R: BufRead> EditReader<R> {
    pub fn begin(file: R) -> Result<Self> {
        let (_, mut frames) = read_first_line(file)?;
        match decode(&frames.read()?)? {
            Record::EditsBegin { origin, range } => Ok(Self { frames, origin, range: range.into() }),
            _ => bail!("it does not begin as a file of changes does"),
        }
    }

    /// Reads to the end, and checks everything on the way. Without `visit`, it unpacks no edits.
    pub fn read(mut self, mut visit: Option<&mut dyn FnMut(Edit) -> Result<()>>) -> Result<EditsSummary> {
        let mut readings = Vec::new();
        let mut last = self.origin.revision;
        loop {
            match decode(&self.frames.read()?)? {
                Record::Edits(packed) => {
                    let Some(visit) = &mut visit else { continue };
                    for edit in packed.unpack()? {
                        let is_in_order = edit.revision >= last && edit.revision > self.origin.revision;
                        ensure!(
                            is_in_order && self.range.contains(&edit.key),
                            "it has a change out of place"
                        );
                        last = edit.revision;
                        visit(edit)?;
                    }
                }
                Record::Clock(more) => readings.extend(more),
                Record::EditsEnd { until } => {
                    ensure!(
                        self.frames.file.fill_buf()?.is_empty(),
                        "it is damaged: something follows its end"
                    );
                    ensure!(last <= until, "it has a change beyond its end");
                    return Ok(EditsSummary { until, readings });
                }
                _ => bail!("it has a record out of place, before byte {}", self.frames.position),
            }
        }
    }
}

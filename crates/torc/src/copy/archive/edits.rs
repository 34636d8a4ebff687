//! A file of changes: every write to a range of keys between two revisions, with those of each key in order. It has a
//! backup's first line and frames, and records of its own.
//!
//! ```text
//! EditsBegin   which keys of which ring, and after what revision
//! Edits        some writes                                  (repeated)
//! Clock        the ring's revisions at some times of day
//! EditsEnd     the revision up to which it is complete
//! ```

use std::fs::File;
use std::io::{BufRead, Write};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use torc_node::backup_calls::Edit;
use torc_protocol::keys::KeyRange;

use super::frames::{Bookmark, Frames};
use super::reader::{decode, read_first_line};
use super::{MAGIC, Origin, Packed, Record, VERSION};

/// Revisions follow the ring's own time, which stands still while the ring is down. These tie them to the time of day.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockReading {
    pub revision: i64,
    /// By the clock of the machine that made the file, just after it was given the revision.
    pub unix_micros: i64,
}

pub struct EditWriter {
    frames: Frames<File>,
    /// The end of the last round that was finished.
    finished: Bookmark,
}

impl EditWriter {
    pub fn begin(mut file: File, origin: Origin, range: &KeyRange) -> Result<Self> {
        writeln!(file, "{MAGIC}{VERSION}")?;
        let mut frames = Frames::new(file, 0);
        frames.write_record(&Record::EditsBegin { origin, range: range.into() })?;
        Ok(Self { finished: frames.bookmark()?, frames })
    }

    pub fn add(&mut self, edits: Packed<Edit>) -> Result<()> {
        self.frames.write_record(&Record::Edits(edits))
    }

    /// Says that the file now has every change of its range up to some revision, and none beyond.
    pub fn finish_round(&mut self) -> Result<()> {
        self.finished = self.frames.bookmark()?;
        Ok(())
    }

    /// What has been added since may be a part of a transaction.
    pub fn discard_unfinished(&mut self) -> Result<()> {
        self.frames.go_back_to(self.finished)
    }

    /// For a round that is to go on in the `next` file.
    pub fn pass_unfinished_to(&mut self, next: &mut Self) -> Result<()> {
        self.frames.copy_from(self.finished, &mut next.frames)
    }

    pub fn end(mut self, readings: Vec<ClockReading>, until: i64) -> Result<()> {
        self.discard_unfinished()?;
        self.frames.write_record(&Record::Clock(readings))?;
        self.frames.write_record(&Record::EditsEnd { until })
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
                    let edits = packed.unpack()?;
                    let is_in_order = edits.is_sorted_by_key(|edit| edit.revision);
                    for edit in edits {
                        ensure!(
                            is_in_order
                                && edit.revision > self.origin.revision
                                && self.range.contains(&edit.key),
                            "it has a change out of place"
                        );
                        last = last.max(edit.revision);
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

//! Finds in a folder the full backup and the changes that make up one moment of the past.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use torc_bench::Progress;
use torc_protocol::keys::KeyRange;

use super::folder::{Changes, Folder, Full};
use super::overlay::Overlay;
use crate::copy::archive::{ClockReading, Edit, EditsSummary};

const NOT_SAVED_YET: &str = "\nIf that moment has only just passed, try again when `torc backup --follow` has saved \
    its changes, which it does once a minute by default.";

#[derive(clap::Args)]
pub struct Moment {
    /// Restore a folder as of this time in UTC, such as "2027-01-04 15:30:00" [default: as late as it can]
    #[arg(long, value_name = "TIME", value_parser = time_in_utc)]
    until: Option<SystemTime>,
    /// Restore a folder as of this revision, with the writes at it
    #[arg(long, value_name = "REVISION", conflicts_with = "until")]
    until_revision: Option<i64>,
}

fn time_in_utc(text: &str) -> Result<SystemTime, &'static str> {
    humantime::parse_rfc3339_weak(text).map_err(
        |_| r#"it must be a date and a time in UTC, with its seconds, such as "2027-01-04 15:30:00""#,
    )
}

impl Moment {
    pub fn is_given(&self) -> bool {
        self.until.is_some() || self.until_revision.is_some()
    }

    fn is_after(&self, full: &Full) -> bool {
        let taken = UNIX_EPOCH + Duration::from_secs(full.origin.unix_seconds);
        self.until > Some(taken) || self.until_revision > Some(full.origin.revision)
    }
}

pub struct Past {
    folder: Folder,
    /// The full backup to begin with, by its place in the folder.
    base: usize,
    revision: i64,
}

impl Past {
    pub fn find(path: &Path, moment: &Moment) -> Result<Self> {
        let folder = Folder::list(path)?;
        ensure!(!folder.fulls.is_empty(), "{} has no full backup", path.display());
        let found = match (moment.until, moment.until_revision) {
            (Some(time), _) => revision_at(&folder, time)?,
            (None, Some(revision)) => Some(revision),
            (None, None) => folder.fulls.iter().map(|full| folder.reach_of(full)).max(),
        };
        let reaches =
            |revision, full: &Full| (full.origin.revision..=folder.reach_of(full)).contains(&revision);
        if let Some(revision) = found
            && let Some(base) = folder.fulls.iter().rposition(|full| reaches(revision, full))
        {
            return Ok(Self { folder, base, revision });
        }
        let advice = if folder.fulls.iter().all(|full| moment.is_after(full)) { NOT_SAVED_YET } else { "" };
        bail!("{} does not reach that moment.\n{}{advice}", path.display(), describe(&folder)?)
    }

    pub fn full_backup(&self) -> PathBuf {
        self.folder.fulls[self.base].path.clone()
    }

    /// What can be restored from the folder.
    pub fn describe_folder(&self) -> Result<String> {
        describe(&self.folder)
    }

    /// Reads and checks the changes since the full backup, adds those of `wanted` to `overlay`, and says what they are.
    pub fn read_changes(&self, wanted: &KeyRange, overlay: Option<&Overlay>) -> Result<()> {
        let full = &self.folder.fulls[self.base];
        let mut chain = self.folder.chain_from(full.origin.revision);
        chain.retain(|file| file.after < self.revision);
        let revisions = full.origin.revision + 1..=self.revision;
        let mut count = 0;
        let mut add = |edit: Edit| {
            if !revisions.contains(&edit.revision) || !wanted.contains(&edit.key) {
                return Ok(());
            }
            count += 1;
            overlay.map_or(Ok(()), |overlay| overlay.add(edit))
        };
        let progress = Progress::new("changes", chain.len() as u64);
        let mut readings = Vec::new();
        for file in chain {
            readings = read(file, full, Some(&mut add))?.readings;
            progress.advance();
        }
        progress.finish(String::new());
        let time = time_of(self.revision, full, &readings);
        let changes = if count == 1 {
            "1 change brings".into()
        } else {
            format!("{} changes bring", HumanCount(count))
        };
        println!("{changes} it to revision {}, at about {time}.", self.revision);
        Ok(())
    }
}

/// `full` is the backup that the file is to go on from.
fn read(
    file: &Changes,
    full: &Full,
    visit: Option<&mut dyn FnMut(Edit) -> Result<()>>,
) -> Result<EditsSummary> {
    let read = || {
        let reader = file.open()?;
        ensure!(reader.origin.ring == full.origin.ring, "it is of another ring than the full backup");
        ensure!(reader.range == full.range, "it is of other keys than the full backup");
        let summary = reader.read(visit)?;
        ensure!(summary.until == file.until, "it does not end where its name says");
        Ok(summary)
    };
    read().with_context(|| format!("cannot read {}", file.path.display()))
}

fn revision_at(folder: &Folder, time: SystemTime) -> Result<Option<i64>> {
    let time = time.duration_since(UNIX_EPOCH)?;
    // A full backup's time is rounded down.
    let Some(full) = folder.fulls.iter().rfind(|full| full.origin.unix_seconds < time.as_secs()) else {
        return Ok(None);
    };
    let mut earliest = full.origin.revision;
    for file in folder.chain_from(full.origin.revision) {
        if let Some(revision) =
            place(time.as_micros() as i64, &read(file, full, None)?.readings, &mut earliest)
        {
            return Ok(Some(revision));
        }
    }
    Ok(None)
}

/// The revision at a time of day, if some reading is that late. `earliest` rises with the readings before it.
///
/// It counts back from the next reading. The ring's time may have stood still in between, but has not run fast. So
/// the result errs towards the past, which is the safe side for somebody who is undoing a mistake.
fn place(unix_micros: i64, readings: &[ClockReading], earliest: &mut i64) -> Option<i64> {
    for reading in readings {
        if reading.unix_micros >= unix_micros {
            return Some((reading.revision - (reading.unix_micros - unix_micros)).max(*earliest));
        }
        *earliest = reading.revision.max(*earliest);
    }
    None
}

/// Goes by the nearest of `readings`, or else by the full backup's own time.
fn time_of(revision: i64, full: &Full, readings: &[ClockReading]) -> String {
    let taken = ClockReading {
        revision: full.origin.revision,
        unix_micros: full.origin.unix_seconds as i64 * 1_000_000,
    };
    let nearest = readings.iter().min_by_key(|reading| reading.revision.abs_diff(revision)).unwrap_or(&taken);
    let micros = nearest.unix_micros + (revision - nearest.revision);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(micros.max(0) as u64)).to_string()
}

fn describe(folder: &Folder) -> Result<String> {
    let mut text = "The folder can be restored to any moment".to_owned();
    let mut reach = 0;
    for full in &folder.fulls {
        let first = full.origin.revision;
        if first <= reach {
            continue;
        }
        reach = folder.reach_of(full);
        let last_file = folder.chain_from(first).pop();
        let readings = last_file.map(|file| read(file, full, None)).transpose()?.map(|it| it.readings);
        let [from, to] = [time_of(first, full, &[]), time_of(reach, full, &readings.unwrap_or_default())];
        text += &format!("\n  from {from} to {to}, which are the revisions {first} to {reach}");
    }
    Ok(text + ".")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_during_an_outage_is_placed_before_it() {
        let readings = [(10, 1010), (20, 1020), (30, 5030)];
        let readings = readings.map(|(revision, unix_micros)| ClockReading { revision, unix_micros });
        let revisions = [1002, 1015, 3000, 5025, 5031].map(|time| place(time, &readings, &mut 5));
        assert_eq!(revisions, [Some(5), Some(15), Some(20), Some(25), None]);
    }
}

//! The files of a folder of backups. Each gets its name only when it is whole, and never changes afterwards.
//!
//! ```text
//! full-REVISION.torc
//! changes-AFTER-UNTIL.torc
//! reached-UNTIL                an empty file, by which the loss of the last changes shows
//! ```

use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use torc_protocol::keys::KeyRange;

use super::background::GoOn;
use crate::copy::archive::{Edit, EditReader, EditsSummary, Origin, Reader};

pub struct Full {
    pub path: PathBuf,
    pub origin: Origin,
    pub range: KeyRange,
}

pub struct Changes {
    pub path: PathBuf,
    pub after: i64,
    pub until: i64,
}

/// A full backup whose first record cannot be read.
pub struct Unreadable {
    /// By its name. If that does not say, it may be the latest.
    pub revision: i64,
    pub complaint: String,
}

/// The first two lists are in the order of their revisions.
pub struct Folder {
    pub fulls: Vec<Full>,
    pub changes: Vec<Changes>,
    pub unreadable: Vec<Unreadable>,
}

pub fn full_path(folder: &Path, revision: i64) -> PathBuf {
    folder.join(format!("full-{revision:019}.torc"))
}

pub fn changes_path(folder: &Path, after: i64, until: i64) -> PathBuf {
    folder.join(format!("changes-{after:019}-{until:019}.torc"))
}

/// A file of changes has been saved. The folder is whole without this note, so it may fail.
pub fn note_reach(folder: &Path, after: i64, until: i64) {
    let path = |revision| folder.join(format!("reached-{revision:019}"));
    _ = fs::rename(path(after), path(until)).or_else(|_| fs::write(path(until), ""));
}

/// The revision up to which the folder has once had the changes, or zero.
pub fn noted_reach(folder: &Path) -> i64 {
    let revision_in =
        |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix("reached-")?.parse().ok();
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(revision_in).max().unwrap_or(0)
}

impl Folder {
    /// Ignores files with other names.
    pub fn list(folder: &Path) -> Result<Self> {
        let mut fulls = Vec::new();
        let mut changes = Vec::new();
        let mut unreadable = Vec::new();
        for entry in fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))? {
            let path = entry?.path();
            let Some(name) = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".torc")) else {
                continue;
            };
            if let Some(revision) = name.strip_prefix("full-") {
                match Full::open(&path) {
                    Ok(full) => fulls.push(full),
                    Err(error) => unreadable.push(Unreadable {
                        revision: revision.parse().unwrap_or(i64::MAX),
                        complaint: format!("cannot read {}: {error:#}", path.display()),
                    }),
                }
            } else if let Some((after, until)) =
                name.strip_prefix("changes-").and_then(|it| it.split_once('-'))
                && let (Ok(after), Ok(until)) = (after.parse(), until.parse())
            {
                changes.push(Changes { path, after, until });
            }
        }
        fulls.sort_by_key(|full| full.origin.revision);
        changes.sort_by_key(|file| file.after);
        Ok(Self { fulls, changes, unreadable })
    }

    pub fn warn_of_unreadable(&self) {
        for full in &self.unreadable {
            eprintln!("warning: {}", full.complaint);
        }
    }

    /// The highest that any file has, or zero.
    pub fn last_revision(&self) -> i64 {
        let fulls = self.fulls.iter().map(|full| full.origin.revision);
        let unreadable = self.unreadable.iter().map(|full| full.revision).filter(|&it| it < i64::MAX);
        fulls.chain(unreadable).chain(self.changes.iter().map(|file| file.until)).max().unwrap_or(0)
    }

    /// The files that go on from `revision` without a gap. The first may begin before it.
    pub fn chain_from(&self, revision: i64) -> Vec<&Changes> {
        let mut reach = revision;
        let mut chain = Vec::new();
        for file in &self.changes {
            if file.after <= reach && reach < file.until {
                reach = file.until;
                chain.push(file);
            }
        }
        chain
    }

    /// The last revision that can be restored from `full`.
    pub fn reach_of(&self, full: &Full) -> i64 {
        self.chain_from(full.origin.revision).last().map_or(full.origin.revision, |file| file.until)
    }

    /// The place of the full backup with which a restore to `revision` begins.
    pub fn base_of(&self, revision: i64) -> Option<usize> {
        self.fulls.iter().rposition(|full| (full.origin.revision..=self.reach_of(full)).contains(&revision))
    }

    /// A revision that is at least `keep` older than `newest` by both clocks. That of this machine may be wrong, and the
    /// ring's time may have leapt.
    pub fn oldest_to_keep(&self, newest: Origin, keep: Duration) -> i64 {
        let by_ring = newest.revision.saturating_sub(keep.as_micros().try_into().unwrap_or(i64::MAX));
        let is_old = |origin: &Origin| {
            Duration::from_secs(newest.unix_seconds.saturating_sub(origin.unix_seconds)) >= keep
        };
        let last_old = self.fulls.iter().map(|full| full.origin).take_while(is_old).last();
        by_ring.min(last_old.map_or(0, |origin| origin.revision))
    }

    /// The files that no restore to `revision` or later needs. Full backups come first, so that deleting in this
    /// order never leaves one without its changes.
    pub fn not_needed_from(&self, revision: i64) -> Vec<&Path> {
        let Some(base) = self.fulls.iter().rposition(|full| full.origin.revision <= revision) else {
            return Vec::new();
        };
        let changes = self.changes.iter().filter(|file| file.until <= self.fulls[base].origin.revision);
        self.fulls[..base].iter().map(|full| &*full.path).chain(changes.map(|file| &*file.path)).collect()
    }
}

impl Full {
    fn open(path: &Path) -> Result<Self> {
        let reader = Reader::begin(BufReader::new(File::open(path)?))?;
        let origin = reader.origin.context("it is too old to say which ring it is of")?;
        Ok(Self { path: path.into(), origin, range: reader.range })
    }

    /// Reads and unpacks all of it, as a restore would.
    pub fn check(&self, go_on: GoOn) -> Result<()> {
        let read = || {
            let mut reader = Reader::begin(BufReader::new(File::open(&self.path)?))?;
            while reader.next_page(&self.range)?.is_some() {
                go_on()?;
            }
            reader.summary.map(drop).context("it has no end")
        };
        read().with_context(|| format!("cannot read {}", self.path.display()))
    }
}

impl Changes {
    pub fn open(&self) -> Result<EditReader<BufReader<File>>> {
        let reader = EditReader::begin(BufReader::new(File::open(&self.path)?))?;
        ensure!(reader.origin.revision == self.after, "it does not begin where its name says");
        Ok(reader)
    }

    /// Reads to the end. `full` is the backup that the file is to go on from.
    pub fn read(
        &self,
        full: &Full,
        visit: Option<&mut dyn FnMut(Edit) -> Result<()>>,
    ) -> Result<EditsSummary> {
        let read = || {
            let reader = self.open()?;
            ensure!(reader.origin.ring == full.origin.ring, "it is of another ring than the full backup");
            ensure!(reader.range == full.range, "it is of other keys than the full backup");
            let summary = reader.read(visit)?;
            ensure!(summary.until == self.until, "it does not end where its name says");
            Ok(summary)
        };
        read().with_context(|| format!("cannot read {}", self.path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copy::selection::EVERY_KEY;

    #[test]
    fn a_moment_needs_the_last_full_backup_before_it_and_all_changes_from_there() {
        let full = |revision| Full {
            path: format!("{revision}").into(),
            origin: Origin { ring: 1, revision, unix_seconds: 0 },
            range: EVERY_KEY,
        };
        let changes = |(after, until)| Changes { path: format!("{after}-{until}").into(), after, until };
        let folder = Folder {
            fulls: [10, 20, 30].map(full).into(),
            changes: [(10, 15), (15, 22), (22, 30), (30, 35)].map(changes).into(),
            unreadable: Vec::new(),
        };
        for (revision, files) in [
            (5, &[][..]),
            (19, &[]),
            (20, &["10", "10-15"]),
            (29, &["10", "10-15"]),
            (99, &["10", "20", "10-15", "15-22", "22-30"]),
        ] {
            assert_eq!(folder.not_needed_from(revision), Vec::from_iter(files.iter().map(Path::new)));
        }
    }

    #[test]
    fn neither_clock_alone_makes_a_backup_old() {
        let origin = |(ring_seconds, unix_seconds): (i64, u64)| Origin {
            ring: 1,
            revision: ring_seconds * 1_000_000,
            unix_seconds,
        };
        let full = |times| Full { path: PathBuf::new(), origin: origin(times), range: EVERY_KEY };
        let fulls = [(10, 10), (20, 20), (30, 30)].map(full).into();
        let folder = Folder { fulls, changes: Vec::new(), unreadable: Vec::new() };
        let deleted =
            |now| folder.not_needed_from(folder.oldest_to_keep(origin(now), Duration::from_secs(20))).len();
        assert_eq!([(40, 40), (900, 40), (40, 900), (900, 900)].map(deleted), [1, 1, 1, 2]);
    }
}

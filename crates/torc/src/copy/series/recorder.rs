//! Fetches a range's changes in rounds, and writes them into one file after another.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep, sleep_until};
use torc_protocol::keys::KeyRange;

use super::clocks::{self, Sighting, Sightings};
use super::folder::{changes_path, note_reach};
use super::given_up;
use super::readings::Readings;
use crate::copy::archive::{EditWriter, Origin};
use crate::copy::fetch::{Broken, Rounds, at_level};
use crate::copy::output::Draft;

/// A replica may get a write a little after the others. If it were asked sooner, all of them would have to send the values.
const SETTLING: Duration = Duration::from_millis(500);
/// The revisions that one round covers at most. That is doubled after a quick round and halved after a slow one, so that a
/// follower which is behind catches up in long steps, and still saves its progress.
const LEAST_SPAN: i64 = 4_000_000;
const QUICK_ROUND: Duration = Duration::from_secs(2);
/// A file is closed at the end of a round, unless that is so much overdue.
const OVERDUE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Settings<'a> {
    pub folder: &'a Path,
    pub ring: u64,
    pub range: &'a KeyRange,
    pub compression: u8,
    /// How long a file stays open.
    pub every: Duration,
    /// The revision of the full backup from which the changes lead here without a gap.
    pub unbroken_since: i64,
}

/// The ring no longer has the changes that were to come next.
pub struct Compacted {
    pub after: i64,
}

struct OpenFile {
    draft: Draft,
    writer: EditWriter,
}

pub struct Recorder<'a> {
    settings: Settings<'a>,
    rounds: &'a Rounds<'a>,
    readings: &'a Readings,
    /// When writes had last been given up, as of the full backup.
    given_up_at: Option<i64>,
    /// The folder has every change up to here.
    saved: &'a Cell<i64>,
    /// With the open file, it has every change up to here.
    through: &'a Cell<i64>,
    file: RefCell<Option<OpenFile>>,
    last_closed: Cell<Instant>,
}

impl<'a> Recorder<'a> {
    pub fn new(
        settings: Settings<'a>,
        rounds: &'a Rounds<'a>,
        readings: &'a Readings,
        saved: &'a Cell<i64>,
        through: &'a Cell<i64>,
    ) -> Result<Self> {
        let given_up_at = given_up::noted(settings.folder, settings.unbroken_since)?;
        Ok(Self {
            settings,
            rounds,
            readings,
            given_up_at,
            saved,
            through,
            file: RefCell::default(),
            last_closed: Cell::new(Instant::now()),
        })
    }

    /// It may be dropped at any point, and the open file then closed.
    pub async fn run(&self, sightings: Sightings) -> Result<Compacted> {
        tokio::select! {
            compacted = self.keep_recording(sightings) => compacted,
            Err(error) = self.save_when_overdue() => Err(error.context("cannot write")),
        }
    }

    /// If the ring is lost, no further round ever ends.
    async fn save_when_overdue(&self) -> Result<()> {
        loop {
            sleep(OVERDUE / 4).await;
            let is_overdue = self.last_closed.get().elapsed().saturating_sub(self.settings.every) >= OVERDUE;
            if is_overdue && self.saved.get() < self.through.get() {
                let mut next = self.open_file()?;
                self.write(|writer| writer.pass_unfinished_to(&mut next.writer))?;
                self.close_file()?;
                self.file.replace(Some(next));
            }
        }
    }

    async fn keep_recording(&self, mut sightings: Sightings) -> Result<Compacted> {
        let (mut span, mut ended_term) = (LEAST_SPAN, None);
        loop {
            let after = self.through.get();
            let is_news = |it: &Sighting| {
                Some(it.term) != ended_term && (it.present.highest > after || self.is_gap(it))
            };
            let sighting =
                sightings.wait_for(|it| it.as_ref().is_some_and(is_news)).await?.expect("it is news");
            sleep_until(sighting.at + SETTLING.min(self.settings.every / 4)).await;
            let (began, until) = (Instant::now(), sighting.present.highest.min(after.saturating_add(span)));
            if let Err(error) = self.record(sighting, until).await {
                match error.downcast()? {
                    Broken::Compacted => return Ok(Compacted { after }),
                    Broken::NewEra => ended_term = Some(sighting.term),
                }
            }
            span = LEAST_SPAN.max(if began.elapsed() < QUICK_ROUND {
                (until - after).saturating_mul(2)
            } else {
                span / 2
            });
            if self.last_closed.get().elapsed() >= self.settings.every {
                self.close_file().context("cannot write")?;
            }
        }
    }

    /// Records every write that has been acknowledged so far.
    pub async fn catch_up(&self, term: u64) -> Result<()> {
        let sighting = clocks::read(self.rounds, term, self.readings).await?;
        self.record(sighting, sighting.present.highest.max(self.through.get())).await
    }

    /// The ring refuses only the revisions before a recovery. A majority that was given up may have leapt too.
    fn is_gap(&self, sighting: &Sighting) -> bool {
        let at = sighting.present.given_up_at;
        at > self.settings.unbroken_since || self.given_up_at.is_some_and(|noted| noted != at)
    }

    /// Only the era of the sighting is asked, since another may have given up writes.
    async fn record(&self, sighting: Sighting, until: i64) -> Result<()> {
        ensure!(!self.is_gap(&sighting), Broken::Compacted);
        self.write(EditWriter::discard_unfinished)?;
        let store = |edits| self.write(|writer| writer.add(at_level(edits, self.settings.compression)?));
        self.rounds.changes(sighting.term, self.through.get(), until, store).await?;
        self.write(EditWriter::finish_round)?;
        self.through.set(until);
        Ok(())
    }

    fn write(&self, write: impl FnOnce(&mut EditWriter) -> Result<()>) -> Result<()> {
        let mut file = self.file.borrow_mut();
        let file = match &mut *file {
            Some(file) => file,
            closed => closed.insert(self.open_file().context("cannot write")?),
        };
        write(&mut file.writer).context("cannot write")
    }

    fn open_file(&self) -> Result<OpenFile> {
        let Settings { folder, ring, range, .. } = self.settings;
        let origin =
            Origin { ring, revision: self.through.get(), unix_seconds: UNIX_EPOCH.elapsed()?.as_secs() };
        let draft = Draft::in_folder(folder)?;
        let writer = EditWriter::begin(draft.file()?, origin, range)?;
        Ok(OpenFile { draft, writer })
    }

    pub fn close_file(&self) -> Result<()> {
        let (after, until) = (self.saved.get(), self.through.get());
        let Some(OpenFile { draft, writer }) = self.file.take().filter(|_| after < until) else {
            return Ok(());
        };
        self.last_closed.set(Instant::now());
        writer.end(self.readings.unsaved(), until)?;
        draft.keep_as(&changes_path(self.settings.folder, after, until))?;
        note_reach(self.settings.folder, after, until);
        self.saved.set(until);
        Ok(self.readings.clear()?)
    }
}

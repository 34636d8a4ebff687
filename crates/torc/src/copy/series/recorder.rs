//! Watches a range through whichever node serves, and writes its changes into one file after another.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail};
use tokio::time::{Instant, sleep, timeout};
use torc_etcd_api::pb;
use torc_etcd_api::pb::event::EventType;
use torc_protocol::keys::KeyRange;

use super::folder::changes_path;
use crate::copy::archive::{ClockReading, Edit, EditWriter, Origin};
use crate::copy::output::Draft;
use crate::copy::selection::ZERO;
use crate::copy::store::Store;

/// A node that serves tells of progress sooner than this.
const LONGEST_SILENCE: Duration = Duration::from_secs(12);
const READ_CLOCK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Settings<'a> {
    pub folder: &'a Path,
    pub ring: u64,
    pub range: &'a KeyRange,
    pub compression: u8,
    pub keeps_leased: bool,
    /// How long a file stays open.
    pub every: Duration,
}

/// The ring no longer has the changes that were to come next.
pub struct Compacted;

struct OpenFile {
    draft: Draft,
    writer: EditWriter<BufWriter<File>>,
    began: Instant,
}

pub struct Recorder<'a> {
    settings: Settings<'a>,
    /// The folder has every change up to here.
    saved: &'a Cell<i64>,
    /// With the open file, it has every change up to here.
    through: i64,
    file: Option<OpenFile>,
    /// The clock readings that no file has yet.
    readings: &'a RefCell<Vec<ClockReading>>,
}

impl<'a> Recorder<'a> {
    pub fn new(
        settings: Settings<'a>,
        saved: &'a Cell<i64>,
        readings: &'a RefCell<Vec<ClockReading>>,
    ) -> Self {
        Self { settings, saved, through: saved.get(), file: None, readings }
    }

    /// It may be dropped at any point, and the open file then closed.
    pub async fn run(&mut self, ring: &Store) -> Result<Compacted> {
        let range = self.settings.range;
        loop {
            let request = pb::WatchCreateRequest {
                key: range.start.clone().into(),
                range_end: range.end.key().cloned().map_or(ZERO, Into::into),
                start_revision: self.through + 1,
                progress_notify: true,
                ..Default::default()
            };
            let watch = ring.watch(&request).await;
            let (node, mut responses) =
                watch.map_err(|it| anyhow!("cannot watch the keys: {}", it.message()))?;
            while let Ok(Ok(Some(response))) = timeout(LONGEST_SILENCE, responses.message()).await {
                if response.compact_revision > 0 {
                    return Ok(Compacted);
                }
                if response.canceled {
                    bail!("the ring has cancelled the watch: {}", response.cancel_reason);
                }
                self.add(response).context("cannot write")?;
            }
            ring.has_failed(&node);
        }
    }

    fn add(&mut self, response: pb::WatchResponse) -> Result<()> {
        let through = response.header.context("a response names no revision")?.revision;
        // After an error the file is dropped, since it may have a part of a transaction.
        let mut file = self.file.take().map_or_else(|| self.open_file(), Ok)?;
        for event in response.events {
            let is_put = event.r#type() == EventType::Put;
            let pb::KeyValue { key, value, mod_revision, lease, .. } =
                event.kv.context("an event has no key")?;
            // A full backup leaves out a key that has got a lease, so here it must vanish too.
            let is_kept = is_put && (lease == 0 || self.settings.keeps_leased);
            file.writer.add(Edit { revision: mod_revision, key, value: is_kept.then_some(value) })?;
        }
        let is_due = file.began.elapsed() >= self.settings.every;
        self.file = Some(file);
        self.through = through;
        if is_due { self.close_file() } else { Ok(()) }
    }

    fn open_file(&self) -> Result<OpenFile> {
        let Settings { folder, ring, range, compression, .. } = self.settings;
        let origin =
            Origin { ring, revision: self.saved.get(), unix_seconds: UNIX_EPOCH.elapsed()?.as_secs() };
        let draft = Draft::in_folder(folder)?;
        let writer = EditWriter::begin(BufWriter::new(draft.file()?), origin, range, compression)?;
        Ok(OpenFile { draft, writer, began: Instant::now() })
    }

    pub fn close_file(&mut self) -> Result<()> {
        let Some(OpenFile { draft, writer, .. }) = self.file.take() else { return Ok(()) };
        writer.end(self.readings.take(), self.through)?;
        draft.keep_as(&changes_path(self.settings.folder, self.saved.get(), self.through))?;
        self.saved.set(self.through);
        Ok(())
    }
}

/// Returns only if the ring cannot be read for a long time.
pub async fn read_clocks(
    ring: &Store,
    range: &KeyRange,
    readings: &RefCell<Vec<ClockReading>>,
) -> Result<()> {
    let any_key = pb::RangeRequest { key: range.start.clone().into(), keys_only: true, ..Default::default() };
    loop {
        let answer =
            ring.range(&any_key).await.map_err(|it| anyhow!("cannot read the ring: {}", it.message()))?;
        let revision = answer.header.context("the answer names no revision")?.revision;
        let unix_micros = UNIX_EPOCH.elapsed()?.as_micros() as i64;
        readings.borrow_mut().push(ClockReading { revision, unix_micros });
        sleep(READ_CLOCK_EVERY).await;
    }
}

//! Watches a range through whichever node serves, and writes its changes into one file after another.

use std::cell::Cell;
use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail};
use tokio::time::{Instant, sleep, timeout};
use torc_etcd_api::pb;
use torc_etcd_api::pb::event::EventType;
use torc_etcd_api::pb::watch_create_request::FilterType;
use torc_protocol::keys::KeyRange;

use super::folder::changes_path;
use super::given_up;
use super::readings::Readings;
use crate::caller::Caller;
use crate::copy::archive::{ClockReading, Edit, EditWriter, Origin};
use crate::copy::output::Draft;
use crate::copy::selection::ZERO;
use crate::copy::store::Store;

/// A node that serves tells of progress sooner than this.
const LONGEST_SILENCE: Duration = Duration::from_secs(12);
/// On a slow link one large response takes longer, so the patience doubles up to this while nothing gets through.
const MOST_PATIENCE: Duration = Duration::from_secs(600);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
const READ_CLOCK_EVERY: Duration = Duration::from_secs(1);
const LONGEST_READ: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct Settings<'a> {
    pub folder: &'a Path,
    pub ring: u64,
    pub range: &'a KeyRange,
    pub compression: u8,
    pub keeps_leased: bool,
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
    readings: &'a Readings,
}

impl<'a> Recorder<'a> {
    pub fn new(settings: Settings<'a>, saved: &'a Cell<i64>, readings: &'a Readings) -> Self {
        Self { settings, saved, through: saved.get(), file: None, readings }
    }

    /// It may be dropped at any point, and the open file then closed.
    pub async fn run(&mut self, caller: &Caller, ring: &Store) -> Result<Compacted> {
        let Settings { folder, range, unbroken_since, .. } = self.settings;
        let noted = given_up::noted(folder, unbroken_since)?;
        let mut patience = LONGEST_SILENCE;
        loop {
            let request = pb::WatchCreateRequest {
                start_revision: self.through + 1,
                progress_notify: true,
                fragment: true,
                ..watch_of(range)
            };
            let watch = ring.watch(&request).await;
            let (node, mut responses) =
                watch.map_err(|it| anyhow!("cannot watch the keys: {}", it.message()))?;
            // The ring refuses only the revisions before a recovery. A majority that was given up may have leapt too.
            match caller.given_up_at(&node.address, ring.in_era(), range).await {
                Ok(at) if at > unbroken_since || noted.is_some_and(|noted| noted != at) => {
                    return Ok(Compacted { after: self.through });
                }
                Ok(_) => {}
                Err(error) => {
                    eprintln!("{} cannot say yet whether writes have been given up: {error}", node.address);
                    ring.has_failed(&node);
                    sleep(ASK_AGAIN_AFTER).await;
                    continue;
                }
            }
            // The events of a revision that has not come whole yet.
            let mut pending = Vec::new();
            let why = loop {
                let response = match timeout(patience, responses.message()).await {
                    Ok(Ok(Some(response))) => response,
                    Ok(Ok(None)) => break "it has ended the call".to_owned(),
                    Ok(Err(failure)) => break failure.message().to_owned(),
                    Err(_) => {
                        let why = format!("no whole response has come in {patience:?}");
                        patience = MOST_PATIENCE.min(2 * patience);
                        break why;
                    }
                };
                if let Err(failure) = ring.check_ring(&node, response.header).await {
                    break failure.message().to_owned();
                }
                if response.compact_revision > 0 {
                    return Ok(Compacted { after: self.through });
                }
                if response.canceled {
                    bail!("the ring has cancelled the watch: {}", response.cancel_reason);
                }
                if let Some((events, through)) = whole_revisions(&mut pending, response)? {
                    self.add(events, through).context("cannot write")?;
                    patience = LONGEST_SILENCE;
                }
            };
            eprintln!("The watch at {} begins again after revision {}: {why}", node.address, self.through);
            ring.has_failed(&node);
        }
    }

    fn add(&mut self, events: Vec<pb::Event>, through: i64) -> Result<()> {
        // After an error the file is dropped, since it may have a part of a transaction.
        let mut file = self.file.take().map_or_else(|| self.open_file(), Ok)?;
        for event in events {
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
        writer.end(self.readings.unsaved(), self.through)?;
        draft.keep_as(&changes_path(self.settings.folder, self.saved.get(), self.through))?;
        self.saved.set(self.through);
        Ok(self.readings.clear()?)
    }
}

/// Adds a response to the `pending` events, and takes out those that are now complete, with the revision up to which they are.
fn whole_revisions(
    pending: &mut Vec<pb::Event>,
    response: pb::WatchResponse,
) -> Result<Option<(Vec<pb::Event>, i64)>> {
    pending.extend(response.events);
    if !response.fragment {
        let through = response.header.context("a response names no revision")?.revision;
        return Ok(Some((std::mem::take(pending), through)));
    }
    let revision_of = |event: &pb::Event| event.kv.as_ref().map_or(0, |entry| entry.mod_revision);
    let divided = pending.last().map_or(0, revision_of);
    let whole = pending.partition_point(|event| revision_of(event) < divided);
    Ok((whole > 0).then(|| (pending.drain(..whole).collect(), divided - 1)))
}

/// Returns only if the folder cannot be written.
///
/// A reading is the revision after which a watch from now begins, since every later write to the range has a higher one.
/// A read of one key would not do: the time of another segment's nodes may have fallen behind.
pub async fn read_clocks(ring: &Store, range: &KeyRange, readings: &Readings) -> Result<()> {
    let filters = vec![FilterType::Noput.into(), FilterType::Nodelete.into()];
    let from_now = pb::WatchCreateRequest { filters, ..watch_of(range) };
    // It stays with one node, which has to know all of the range's groups.
    let mut node = ring.any_node();
    loop {
        if let Ok(Ok((revision, _))) = timeout(LONGEST_READ, ring.watch_at(&node, &from_now)).await {
            let unix_micros = UNIX_EPOCH.elapsed()?.as_micros() as i64;
            readings.add(ClockReading { revision, unix_micros }).context("cannot write")?;
            sleep(READ_CLOCK_EVERY).await;
        } else {
            ring.has_failed(&node);
            node = ring.any_node();
            sleep(ASK_AGAIN_AFTER).await;
        }
    }
}

fn watch_of(range: &KeyRange) -> pb::WatchCreateRequest {
    let range_end = range.end.key().cloned().map_or(ZERO, Into::into);
    pb::WatchCreateRequest { key: range.start.clone().into(), range_end, ..Default::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_divided_revision_waits_for_its_last_fragment() {
        let mut pending = Vec::new();
        let mut receive = |revisions: &[i64], fragment| {
            let entry = |&mod_revision| pb::KeyValue { mod_revision, ..Default::default() };
            let events = revisions.iter().map(|it| pb::Event { kv: Some(entry(it)), ..Default::default() });
            let header = Some(pb::ResponseHeader { revision: 99, ..Default::default() });
            let response =
                pb::WatchResponse { header, events: events.collect(), fragment, ..Default::default() };
            whole_revisions(&mut pending, response).unwrap().map(|(events, through)| (events.len(), through))
        };
        assert_eq!(receive(&[10, 20], true), Some((1, 19)));
        assert_eq!(receive(&[20, 20], true), None);
        assert_eq!(receive(&[20, 30], true), Some((4, 29)));
        assert_eq!(receive(&[30], false), Some((2, 99)));
    }
}

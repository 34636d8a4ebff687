//! Cancels the watches that cross a restore or an import of their keys, so that their clients read those again.
//!
//! Such a watch may come from the ring that was backed up, and would never hear of the keys that the backup lacks. And a restore
//! writes many keys at one revision, of which Kubernetes' controllers may get only some.

use std::sync::Arc;
use std::time::Duration;

use ring::digest::{SHA256, digest};
use tokio::sync::{Notify, watch};
use torc_protocol::api::{Effect, Entry, Operation, Read, Refusal, Transaction};
use torc_protocol::keys::{Key, KeyRange, prefix_range};
use torc_protocol::reserved::RESTORED;
use torc_protocol::time::Timestamp;

use super::cursor::Cursor;
use crate::backend::Backend;

const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// Every node with a watch holds the notes, so only the latest are kept.
const MOST_NOTES: usize = 256;

/// The ranges that have been restored, each with a revision above all of that restore's writes.
#[derive(Default)]
pub(super) struct Restored(Vec<(KeyRange, Timestamp)>);

impl Restored {
    /// The latest in any part of `range`, or zero.
    pub fn latest_in(&self, range: &KeyRange) -> Timestamp {
        self.0
            .iter()
            .filter(|(restored, _)| restored.overlaps(range))
            .map(|it| it.1)
            .max()
            .unwrap_or_default()
    }
}

/// What one node knows of the ring's notes.
#[derive(Default)]
pub struct Restores {
    known: watch::Sender<Restored>,
    is_wanted: Notify,
}

impl Restores {
    pub(super) fn subscribe(&self) -> watch::Receiver<Restored> {
        let known = self.known.subscribe();
        self.is_wanted.notify_one();
        known
    }

    /// Never returns. It costs nothing while the node has no watches.
    pub async fn keep_up(self: Arc<Self>, backend: impl Backend) {
        loop {
            self.is_wanted.notified().await;
            tokio::select! {
                biased;
                () = self.known.closed() => {}
                never = self.follow(&backend) => match never {},
            }
        }
    }

    async fn follow(&self, backend: &impl Backend) -> std::convert::Infallible {
        let note = |row: &Entry| Some((serde_json::from_slice(&row.value).ok()?, row.modified));
        loop {
            let Ok((rows, at)) = read_notes(backend).await else {
                tokio::time::sleep(PAUSE_AFTER_REFUSAL).await;
                continue;
            };
            self.known.send_replace(Restored(rows.iter().filter_map(note).collect()));
            let mut cursor = Cursor::after(prefix_range(RESTORED), at);
            while cursor.next(backend).await.is_ok_and(|batch| batch.changes.is_empty()) {}
        }
    }
}

/// To be called once all of the restore's writes to `range` have been answered. Gives the revision at which it has ended.
pub async fn note_restore(backend: &impl Backend, range: &KeyRange) -> Result<Timestamp, Refusal> {
    let bounds = serde_json::to_vec(range).expect("a range is plain data");
    let key = Key::joined(RESTORED, digest(&SHA256, &bounds).as_ref());
    let (mut rows, _) = read_notes(backend).await?;
    rows.retain(|row| row.key != key);
    rows.sort_by_key(|row| std::cmp::Reverse(row.modified));
    let old =
        rows.iter().skip(MOST_NOTES - 1).map(|row| Operation::Delete { range: KeyRange::single(&row.key) });
    let then = old.chain([Operation::Put { key, value: bounds.into() }]).collect();
    Ok(backend.execute(Transaction { then, ..Transaction::default() }, TIMEOUT).await.result?.timestamp)
}

async fn read_notes(backend: &impl Backend) -> Result<(Vec<Entry>, Timestamp), Refusal> {
    let read = Operation::Read(Read::of(prefix_range(RESTORED)));
    let mut answer = backend.execute(read.into(), TIMEOUT).await.result?;
    let Some(Effect::Read(page)) = answer.outcome.effects.pop() else { unreachable!("a read gives a page") };
    Ok((page.entries, answer.timestamp))
}

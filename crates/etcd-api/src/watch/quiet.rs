//! Lets a watch of a quiet range resume from before the history.
//!
//! A client without notices of progress resumes from its last event, however long ago that was. So a node writes down in the ring
//! what it would have told such clients: that their range had no change between two revisions. That is true whoever reads it.
//! A note that is lost or too old only means that the watch is cancelled as compacted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use ring::digest::{SHA256, digest};
use torc_protocol::api::{
    Condition, Effect, Entry, Operand, Operation, Read, Refusal, Relation, Transaction,
};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError, FollowFrom, Topic};
use torc_protocol::keys::{Key, KeyRange, prefix_range, successor};
use torc_protocol::reserved::QUIET_RANGES;
use torc_protocol::time::Timestamp;

use crate::backend::Backend;

const NOTES_PER_HISTORY: u32 = 8;
/// Each costs a read and a write whenever the notes are written.
const MOST_RANGES: usize = 4096;
const RANGES_AT_ONCE: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(5);

/// A range has no change above `after` and up to `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Lull {
    after: Timestamp,
    until: Timestamp,
}

impl Lull {
    /// Both together if they leave no gap, and otherwise the later.
    fn join(self, other: Self) -> Self {
        if self.after.max(other.after) <= self.until.min(other.until) {
            return Self { after: self.after.min(other.after), until: self.until.max(other.until) };
        }
        std::cmp::max_by_key(self, other, |lull| lull.until)
    }

    fn in_note(note: &Entry) -> Self {
        let mut value = &note.value[..];
        Self { after: Timestamp(value.get_u64()), until: Timestamp(value.get_u64()) }
    }
}

/// What this node's watches have seen since the notes were last written.
pub struct QuietRanges {
    history: Duration,
    lulls: Mutex<BTreeMap<KeyRange, Lull>>,
}

impl QuietRanges {
    pub fn new(history: Duration) -> Self {
        Self { history, lulls: Mutex::default() }
    }

    pub(super) fn saw(&self, range: &KeyRange, after: Timestamp, until: Timestamp) {
        // One key can show by itself that it is unchanged.
        if until < after + self.history / NOTES_PER_HISTORY || range.only_key().is_some() {
            return;
        }
        let (lull, mut lulls) = (Lull { after, until }, self.lulls.lock());
        if let Some(known) = lulls.get_mut(range) {
            *known = known.join(lull);
        } else if lulls.len() < MOST_RANGES {
            lulls.insert(range.clone(), lull);
        }
    }

    /// Never returns.
    pub async fn keep_notes(self: Arc<Self>, backend: impl Backend) {
        let mut unswept = prefix_range(QUIET_RANGES);
        loop {
            tokio::time::sleep(self.history / NOTES_PER_HISTORY).await;
            let lulls = std::mem::take(&mut *self.lulls.lock());
            let Some(present) = lulls.values().map(|lull| lull.until).max() else { continue };
            let written = lulls.len();
            let writes = stream::iter(lulls).map(|(range, lull)| write_note(&backend, range, lull));
            writes.buffer_unordered(RANGES_AT_ONCE).count().await;
            // More notes are looked at than can have been added, so those that nobody renews do not pile up.
            _ = sweep(&backend, &mut unswept, 2 * written, present - 2 * self.history).await;
        }
    }
}

/// An empty batch that leads from `after` into the history, which begins at `oldest`.
pub(super) async fn skip_lull(
    backend: &impl Backend,
    range: &KeyRange,
    after: Timestamp,
    oldest: Timestamp,
) -> Option<Result<Arc<ChangeBatch>, FollowError>> {
    let Ok(notes) = read(backend, KeyRange::single(&key_of(range)), 1).await else {
        return Some(Err(FollowError::Unavailable));
    };
    let lull = Lull::in_note(notes.first()?);
    let leads_on = lull.after <= after && after < lull.until && oldest <= lull.until;
    leads_on.then(|| Ok(Arc::new(ChangeBatch::new(after, lull.until, Vec::new()))))
}

async fn write_note(backend: &impl Backend, range: KeyRange, seen: Lull) -> Result<(), Refusal> {
    let key = key_of(&range);
    let old = read(backend, KeyRange::single(&key), 1).await?.pop();
    let mut lull = old.as_ref().map_or(seen, |old| seen.join(Lull::in_note(old)));
    if old.as_ref().is_none_or(|old| Lull::in_note(old).after != lull.after) {
        lull.after = just_before(backend, range, lull.after).await;
    }
    let operand = Operand::Modified(old.map_or(0, |old| old.modified.0.cast_signed()));
    let is_unchanged = Condition { range: KeyRange::single(&key), relation: Relation::Equal, operand };
    let value = [lull.after, lull.until].map(|at| at.0.to_be_bytes()).concat().into();
    let put = Transaction { conditions: vec![is_unchanged], ..Operation::Put { key, value }.into() };
    backend.execute(put, TIMEOUT).await.result.map(drop)
}

/// etcd's Go client resumes a watch that has had no event *at* the revision of its creation, and not after it. So a lull takes that
/// revision in, if nothing was written at it.
async fn just_before(backend: &impl Backend, range: KeyRange, at: Timestamp) -> Timestamp {
    let position = FollowFrom::PromptlyAfter(at.previous());
    match backend
        .follow(
            Follow { topic: Topic { range, with_previous: false, with_ranges: false }, position },
            TIMEOUT,
        )
        .await
    {
        Ok(batch) if batch.until >= at && batch.above(at).len() == batch.changes.len() => at.previous(),
        _ => at,
    }
}

/// Looks at the next `most` notes, and deletes those that end before `useless`.
async fn sweep(
    backend: &impl Backend,
    unswept: &mut KeyRange,
    most: usize,
    useless: Timestamp,
) -> Result<(), Refusal> {
    let notes = read(backend, unswept.clone(), most).await?;
    unswept.start = notes.get(most - 1).map_or(Key::from_static(QUIET_RANGES), |last| successor(&last.key));
    let old = notes.iter().filter(|note| Lull::in_note(note).until < useless);
    let then = old.map(|note| Operation::Delete { range: KeyRange::single(&note.key) }).collect();
    backend.execute(Transaction { then, ..Transaction::default() }, TIMEOUT).await.result.map(drop)
}

async fn read(backend: &impl Backend, range: KeyRange, most: usize) -> Result<Vec<Entry>, Refusal> {
    let read = Operation::Read(Read { limit: Some(most), ..Read::of(range) });
    match backend.execute(read.into(), TIMEOUT).await.result?.outcome.effects.pop() {
        Some(Effect::Read(page)) => Ok(page.entries),
        _ => unreachable!("a read gives a page"),
    }
}

/// The hash must resist collisions, or one client could have another's watch skip changes.
fn key_of(range: &KeyRange) -> Key {
    let bounds = serde_json::to_vec(range).expect("a range is plain data");
    [QUIET_RANGES, digest(&SHA256, &bounds).as_ref()].concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lulls_are_joined_only_if_no_revision_lies_between_them() {
        let lull = |after, until| Lull { after: Timestamp(after), until: Timestamp(until) };
        for (other, joined) in [(lull(5, 9), lull(1, 9)), (lull(2, 3), lull(1, 5)), (lull(6, 9), lull(6, 9))]
        {
            assert_eq!([lull(1, 5).join(other), other.join(lull(1, 5))], [joined; 2]);
        }
    }
}

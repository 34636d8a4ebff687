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
use torc_protocol::api::{
    Condition, Detail, Effect, Entry, Operand, Operation, Read, Refusal, Relation, Transaction,
};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError, FollowFrom, Topic};
use torc_protocol::keys::{Key, KeyRange, Value, prefix_range, successor};
use torc_protocol::reserved::QUIET_RANGES;
use torc_protocol::time::Timestamp;

use super::watcher::Watcher;
use crate::backend::Backend;

const NOTES_PER_HISTORY: u32 = 8;
/// For ranges, and as many again for single keys. Each costs a read and a write whenever the notes are written.
const MOST_RANGES: usize = 4096;
/// No lull is shorter than the time between two notes, so these reach back beyond the history.
const LULLS_PER_NOTE: usize = 2 * NOTES_PER_HISTORY as usize;
const RANGES_AT_ONCE: usize = 32;
/// Other nodes may write the same note at the same moment.
const ATTEMPTS: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(5);

/// A range has no change above `after` and up to `until` that the watch's filters let through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Lull {
    after: Timestamp,
    until: Timestamp,
}

impl Lull {
    fn touches(self, other: Self) -> bool {
        self.after.max(other.after) <= self.until.min(other.until)
    }

    /// Both together if they leave no gap, and otherwise the later.
    fn join(self, other: Self) -> Self {
        if self.touches(other) {
            return Self { after: self.after.min(other.after), until: self.until.max(other.until) };
        }
        std::cmp::max_by_key(self, other, |lull| lull.until)
    }
}

/// The latest lulls of one range, in order. A client that has missed a change needs the one before that.
#[derive(Debug, Default, PartialEq)]
struct Note(Vec<Lull>);

impl Note {
    fn of(row: &Entry) -> Self {
        let lull = |mut it: &[u8]| Lull { after: Timestamp(it.get_u64()), until: Timestamp(it.get_u64()) };
        Self(row.value.chunks_exact(2 * size_of::<u64>()).map(lull).collect())
    }

    fn value(&self) -> Value {
        let bounds = self.0.iter().flat_map(|lull| [lull.after, lull.until]);
        Vec::from_iter(bounds.flat_map(|at| at.0.to_be_bytes())).into()
    }

    fn add(&mut self, lull: Lull) {
        let joined = self.0.extract_if(.., |known| known.touches(lull)).fold(lull, Lull::join);
        self.0.insert(self.0.partition_point(|known| known.until < joined.until), joined);
        self.0.drain(..self.0.len().saturating_sub(LULLS_PER_NOTE));
    }

    fn end(&self) -> Timestamp {
        self.0.last().map_or(Timestamp::ZERO, |lull| lull.until)
    }
}

/// What this node's watches have seen since the notes were last written, by the keys of their notes.
#[derive(Default)]
struct Seen {
    ranges: BTreeMap<Key, (KeyRange, Lull)>,
    /// Of the watches of one key without a filter. These are many, and must not crowd out the others.
    keys: BTreeMap<Key, (KeyRange, Lull)>,
    /// The lulls in which such a key is known to exist. It then needs no note, since it can show that it is unchanged.
    existing: BTreeMap<Key, Lull>,
}

pub struct QuietRanges {
    history: Duration,
    seen: Mutex<Seen>,
}

impl QuietRanges {
    pub fn new(history: Duration) -> Self {
        Self { history, seen: Mutex::default() }
    }

    pub(super) fn saw(&self, watcher: &Watcher, after: Timestamp, until: Timestamp) {
        if until < after + self.history / NOTES_PER_HISTORY {
            return;
        }
        let (lull, range, mut seen) = (Lull { after, until }, &watcher.topic.range, self.seen.lock());
        if let Some(known) = seen.existing.get_mut(&watcher.note).filter(|known| known.touches(lull)) {
            *known = known.join(lull);
            return;
        }
        let is_one_key = range.only_key().is_some() && !watcher.has_filter();
        let lulls = if is_one_key { &mut seen.keys } else { &mut seen.ranges };
        if let Some((_, known)) = lulls.get_mut(&watcher.note) {
            *known = known.join(lull);
        } else if lulls.len() < MOST_RANGES {
            lulls.insert(watcher.note.clone(), (range.clone(), lull));
        }
    }

    /// Never returns.
    pub async fn keep_notes(self: Arc<Self>, backend: impl Backend) {
        let mut unswept = prefix_range(QUIET_RANGES);
        loop {
            tokio::time::sleep(self.history / NOTES_PER_HISTORY).await;
            let ranges = std::mem::take(&mut self.seen.lock().ranges);
            let keys = std::mem::take(&mut self.seen.lock().keys);
            let ends = ranges.values().chain(keys.values()).map(|(_, lull)| lull.until);
            let Some(present) = ends.max() else { continue };
            self.seen.lock().existing.retain(|_, lull| lull.until + self.history > present);
            let written = ranges.len() + keys.len();
            let writes =
                stream::iter(ranges).map(|(key, (range, lull))| write_note(&backend, key, range, lull));
            writes.buffer_unordered(RANGES_AT_ONCE).count().await;
            let writes =
                stream::iter(keys).map(|(key, (range, lull))| self.note_key(&backend, key, range, lull));
            writes.buffer_unordered(RANGES_AT_ONCE).count().await;
            // More notes are looked at than can have been added, so those that nobody renews do not pile up.
            _ = sweep(&backend, &mut unswept, 2 * written, present - 2 * self.history).await;
        }
    }

    async fn note_key(
        &self,
        backend: &impl Backend,
        key: Key,
        range: KeyRange,
        lull: Lull,
    ) -> Result<(), Refusal> {
        let found = read(backend, Read { detail: Detail::Keys, ..Read::of(range.clone()) }).await?;
        if found.first().is_none_or(|entry| entry.modified > lull.after) {
            return write_note(backend, key, range, lull).await;
        }
        let mut seen = self.seen.lock();
        // Its watch may have reported it again meanwhile, and would take another's turn.
        seen.keys.remove(&key);
        seen.existing.insert(key, lull);
        Ok(())
    }
}

/// An empty batch that leads from `after` to the end of its lull. Only the replicas know whether that is far enough.
pub(super) async fn skip_lull(
    backend: &impl Backend,
    key: &Key,
    after: Timestamp,
) -> Option<Result<Arc<ChangeBatch>, FollowError>> {
    let Ok(rows) = read(backend, Read::of(KeyRange::single(key))).await else {
        return Some(Err(FollowError::Unavailable));
    };
    let leads_on = |lull: &Lull| lull.after <= after && after < lull.until;
    let lull = Note::of(rows.first()?).0.into_iter().find(leads_on)?;
    Some(Ok(Arc::new(ChangeBatch::new(after, lull.until, Vec::new()))))
}

async fn write_note(backend: &impl Backend, key: Key, range: KeyRange, seen: Lull) -> Result<(), Refusal> {
    for _ in 0..ATTEMPTS {
        let old = read(backend, Read::of(KeyRange::single(&key))).await?.pop();
        let mut note = old.as_ref().map(Note::of).unwrap_or_default();
        let is_new = !note.0.iter().any(|known| known.after <= seen.after && known.touches(seen));
        let after = if is_new { just_before(backend, range.clone(), seen.after).await } else { seen.after };
        note.add(Lull { after, ..seen });
        let (key, value) = (key.clone(), note.value());
        if old.as_ref().is_some_and(|old| old.value == value) {
            break;
        }
        let operand = Operand::Modified(old.map_or(0, |old| old.modified.0.cast_signed()));
        let is_unchanged = Condition { range: KeyRange::single(&key), relation: Relation::Equal, operand };
        let put = Transaction { conditions: vec![is_unchanged], ..Operation::Put { key, value }.into() };
        // Whoever has won has brought a lull that was known up to date as well.
        if backend.execute(put, TIMEOUT).await.result?.outcome.conditions_held || !is_new {
            break;
        }
    }
    Ok(())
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

/// Looks at the next `most` notes, and deletes those that end before `old` and before the history.
async fn sweep(
    backend: &impl Backend,
    unswept: &mut KeyRange,
    most: usize,
    old: Timestamp,
) -> Result<(), Refusal> {
    let mut rows = read(backend, Read { limit: Some(most), ..Read::of(unswept.clone()) }).await?;
    unswept.start = rows.get(most - 1).map_or(Key::from_static(QUIET_RANGES), |last| successor(&last.key));
    rows.retain(|row| Note::of(row).end() < old);
    rows.sort_by_cached_key(|row| Note::of(row).end());
    // An outage or a hold prolongs the history.
    while let Some(last) = rows.last()
        && let at_end = (Read { at: Some(Note::of(last).end()), ..Read::of(KeyRange::single(&last.key)) })
        && read(backend, at_end).await != Err(Refusal::Collected)
    {
        rows.truncate(rows.len() / 2);
    }
    let then = rows.iter().map(|row| Operation::Delete { range: KeyRange::single(&row.key) }).collect();
    backend.execute(Transaction { then, ..Transaction::default() }, TIMEOUT).await.result.map(drop)
}

async fn read(backend: &impl Backend, read: Read) -> Result<Vec<Entry>, Refusal> {
    match backend.execute(Operation::Read(read).into(), TIMEOUT).await.result?.outcome.effects.pop() {
        Some(Effect::Read(page)) => Ok(page.entries),
        _ => unreachable!("a read gives a page"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pb;
    use crate::rights::Rights;

    fn lull(after: u64, until: u64) -> Lull {
        Lull { after: Timestamp(after), until: Timestamp(until) }
    }

    #[test]
    fn lulls_are_joined_only_if_no_revision_lies_between_them() {
        for (other, joined) in [(lull(5, 9), lull(1, 9)), (lull(2, 3), lull(1, 5)), (lull(6, 9), lull(6, 9))]
        {
            assert_eq!([lull(1, 5).join(other), other.join(lull(1, 5))], [joined; 2]);
        }
    }

    #[test]
    fn a_note_keeps_the_latest_lulls_apart() {
        let mut note = Note::default();
        [lull(6, 9), lull(1, 5), lull(20, 30), lull(9, 20)].into_iter().for_each(|it| note.add(it));
        assert_eq!(note.0, [lull(1, 5), lull(6, 30)]);
        (4..100).for_each(|number| note.add(lull(10 * number, 10 * number + 9)));
        assert_eq!((note.0.len(), note.end()), (LULLS_PER_NOTE, Timestamp(999)));
    }

    #[test]
    fn watches_of_single_keys_crowd_out_no_range() {
        let quiet = QuietRanges::new(Duration::ZERO);
        let see = |key: String, range_end: &'static str| {
            let request =
                pb::WatchCreateRequest { key: key.into(), range_end: range_end.into(), ..Default::default() };
            quiet.saw(&Watcher::of(&request, &Rights::everything()).unwrap(), Timestamp(1), Timestamp(2));
        };
        (0..=MOST_RANGES).for_each(|number| see(number.to_string(), ""));
        see("a".to_owned(), "b");
        let seen = quiet.seen.lock();
        assert_eq!((seen.keys.len(), seen.ranges.len()), (MOST_RANGES, 1));
    }
}

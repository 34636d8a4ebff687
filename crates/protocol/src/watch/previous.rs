//! Adds to each change of a batch the entry that it replaced.
//!
//! A replica cannot say what that was, since it may have missed the write before. But a key's first change in a batch
//! replaced what the key had at the batch's start, which is an ordinary read of the past. Any later change replaced
//! the one before it.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, ready};

use crate::quorum::Context;
use crate::read::{Audience, Consistency, Need, Reading};
use crate::types::changes::{ChangeBatch, FollowError};
use crate::types::{Detail, Entry, Key, KeyRange, MAX_ANSWER_BYTES, Refusal, Timestamp};

const KEYS_PER_READING: usize = 512;

#[derive(Debug)]
pub(super) struct PreviousEntries {
    unread: Vec<Key>,
    reading: Option<Reading>,
    entries: BTreeMap<Key, Entry>,
    bytes: usize,
}

impl PreviousEntries {
    pub fn of(batch: &ChangeBatch) -> Self {
        let mut seen = BTreeSet::new();
        // Even a key's first version may have replaced one, if a transaction has deleted the key and made it anew.
        let keys = batch.changes.iter().map(|change| &change.entry.key);
        let unread = keys.filter(|&key| seen.insert(key)).cloned().collect();
        Self { unread, reading: None, entries: BTreeMap::new(), bytes: 0 }
    }

    pub fn bytes_held(&self) -> usize {
        let entries = 2 * self.entries.len() * size_of::<(Key, Entry)>();
        self.bytes + entries + self.reading.as_ref().map_or(0, Reading::bytes_held)
    }

    /// Whether the batch has any change.
    pub fn needs_reading(&self) -> bool {
        !self.unread.is_empty()
    }

    /// If there is too much to hold, it shortens the batch.
    pub fn advance(&mut self, cx: &mut Context, batch: &mut ChangeBatch) -> Poll<Result<(), FollowError>> {
        loop {
            match ready!(self.read(cx, batch)) {
                Ok(()) => break,
                Err(Refusal::TooLarge) => halve(batch)?,
                Err(Refusal::Collected) => {
                    // The sweep has just been served, so its writes have not been given up.
                    let (oldest, given_up_at) = (batch.after.next(), Timestamp::ZERO);
                    return Poll::Ready(Err(FollowError::Collected { oldest, given_up_at }));
                }
                Err(_) => return Poll::Ready(Err(FollowError::Unavailable)),
            }
            *self = Self::of(batch);
        }
        for change in &mut batch.changes {
            change.previous = self.entries.remove(&change.entry.key);
            if !change.is_deletion() {
                self.entries.insert(change.entry.key.clone(), change.entry.clone());
            }
        }
        Poll::Ready(Ok(()))
    }

    fn read(&mut self, cx: &mut Context, batch: &ChangeBatch) -> Poll<Result<(), Refusal>> {
        loop {
            if let Some(reading) = &mut self.reading {
                let findings = ready!(reading.advance(cx))?;
                let rows = findings.facts.into_values().flat_map(|seen| seen.rows);
                for row in rows.filter(|row| row.version.is_live()) {
                    self.bytes += row.weight();
                    self.entries.insert(row.key.clone(), row.into_entry());
                }
            }
            if self.bytes > MAX_ANSWER_BYTES {
                return Poll::Ready(Err(Refusal::TooLarge));
            }
            if self.unread.is_empty() {
                return Poll::Ready(Ok(()));
            }
            let keys = self.unread.split_off(self.unread.len().saturating_sub(KEYS_PER_READING));
            let needs = keys.iter().map(|key| Need {
                at: Some(batch.after),
                ..Need::all(KeyRange::single(key), Detail::Values)
            });
            let room = MAX_ANSWER_BYTES - self.bytes;
            self.reading =
                Some(Reading::new(cx, Consistency::At(batch.after), needs, Audience::OneClient, room));
        }
    }
}

/// Drops the later half of the changes, as far as that divides no transaction.
fn halve(batch: &mut ChangeBatch) -> Result<(), FollowError> {
    let at = |index: usize| batch.changes[index].entry.modified;
    let until = at(batch.changes.len() / 2).previous().max(at(0));
    let dropped = batch.above(until).len();
    if dropped == 0 {
        return Err(FollowError::TooLarge);
    }
    batch.changes.truncate(batch.changes.len() - dropped);
    batch.until = until;
    Ok(())
}

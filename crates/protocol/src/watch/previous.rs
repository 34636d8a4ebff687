//! Adds to each change of a batch the entry that it replaced.
//!
//! A replica cannot say what that was, since it may have missed the write before. But a key's first change in a batch
//! replaced what the key had at the batch's start, which is an ordinary read of the past. Any later change replaced
//! the one before it.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, ready};

use super::shared::SharedByFeeds;
use super::sweep::{CHUNKS_PER_BATCH, frugal_bytes};
use crate::quorum::Context;
use crate::read::{Audience, Consistency, Need, Reading};
use crate::types::changes::{ChangeBatch, FollowError};
use crate::types::{Detail, Entry, Instant, Key, KeyRange, MAX_ANSWER_BYTES, Refusal, Timestamp};

const KEYS_PER_READING: usize = 512;

/// How much it may read. Without a slot, it gives up if there is more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Room {
    /// All the keys are new, so it only checks that they were absent.
    NoValues,
    AwaitsSmallSlotSince(Instant),
    SmallSlot,
    Slot,
}

#[derive(Debug)]
pub(super) struct PreviousEntries {
    room: Room,
    unread: Vec<Key>,
    reading: Option<Reading>,
    entries: BTreeMap<Key, Entry>,
    bytes: usize,
}

impl PreviousEntries {
    pub fn of(batch: &ChangeBatch) -> Self {
        // Even a key's first version may have replaced one, if a transaction has deleted the key and made it anew.
        let unread = first_changes(batch).map(|entry| entry.key.clone()).collect();
        Self { room: Room::Slot, unread, reading: None, entries: BTreeMap::new(), bytes: 0 }
    }

    /// For a feed without a slot.
    pub fn frugally(now: Instant, batch: &ChangeBatch) -> Self {
        let are_new = first_changes(batch).all(|entry| entry.generation == 1);
        Self {
            room: if are_new { Room::NoValues } else { Room::AwaitsSmallSlotSince(now) },
            ..Self::of(batch)
        }
    }

    pub fn is_frugal(&self) -> bool {
        self.room != Room::Slot
    }

    pub fn bytes_held(&self) -> usize {
        let entries = 2 * self.entries.len() * size_of::<(Key, Entry)>();
        self.bytes + entries + self.reading.as_ref().map_or(0, Reading::bytes_held)
    }

    /// If there is too much to hold, it shortens the batch, unless it is frugal.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        shared: &mut SharedByFeeds,
        batch: &mut ChangeBatch,
    ) -> Poll<Result<(), FollowError>> {
        if let Room::AwaitsSmallSlotSince(since) = self.room {
            ready!(shared.poll_small_slot(cx, since));
            self.room = Room::SmallSlot;
        }
        loop {
            match ready!(self.read(cx, batch)) {
                Ok(()) => break,
                Err(Refusal::TooLarge) if self.is_frugal() => return Poll::Ready(Err(FollowError::TooLarge)),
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
        let is_divisible = batch.changes.first().is_some_and(|it| !batch.above(it.entry.modified).is_empty());
        let (detail, most) = match self.room {
            Room::NoValues => (Detail::Keys, cx.io.tuning.chunk_bytes),
            Room::AwaitsSmallSlotSince(_) | Room::SmallSlot => (Detail::Values, frugal_bytes(&cx.io)),
            Room::Slot if is_divisible => (Detail::Values, CHUNKS_PER_BATCH * cx.io.tuning.chunk_bytes),
            Room::Slot => (Detail::Values, MAX_ANSWER_BYTES),
        };
        loop {
            if let Some(reading) = &mut self.reading {
                let findings = ready!(reading.advance(cx))?;
                let rows = findings.facts.into_values().flat_map(|seen| seen.rows);
                for row in rows.filter(|row| row.version.is_live()) {
                    self.bytes += row.weight();
                    self.entries.insert(row.key.clone(), row.into_entry());
                }
            }
            if self.bytes > most || detail == Detail::Keys && !self.entries.is_empty() {
                return Poll::Ready(Err(Refusal::TooLarge));
            }
            if self.unread.is_empty() {
                return Poll::Ready(Ok(()));
            }
            let keys = self.unread.split_off(self.unread.len().saturating_sub(KEYS_PER_READING));
            // After an outage the batch may begin long before that, where some segments have no history any more.
            let before = batch.changes[0].entry.modified.previous();
            let needs =
                keys.iter().map(|key| Need { at: Some(before), ..Need::all(KeyRange::single(key), detail) });
            let room = most - self.bytes;
            self.reading = Some(Reading::new(cx, Consistency::At(before), needs, Audience::OneClient, room));
        }
    }
}

fn first_changes(batch: &ChangeBatch) -> impl Iterator<Item = &Entry> {
    let mut seen = BTreeSet::new();
    batch.changes.iter().map(|change| &change.entry).filter(move |entry| seen.insert(&entry.key))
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

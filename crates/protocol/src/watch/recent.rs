//! What a node's wide feeds have read lately, so that a crowd of them need not each ask the same segments.
//!
//! A batch has every change of each of its keys in its span of time, and so is true of any part of its range. A feed
//! takes what is known here, and sweeps only the rest of its range, up to the same timestamp. It thus never depends on a
//! segment outside its own range.

use std::collections::BTreeMap;
use std::time::Duration;

use super::sweep::CHUNKS_PER_BATCH;
use crate::io::Io;
use crate::types::changes::{ChangeBatch, KeyChange};
use crate::types::{Direction, Entry, Instant, Key, KeyRange, RangeMap, Ranged, Timestamp};

/// It is in use for this long after a feed has had to wait.
const OPEN_FOR: Duration = Duration::from_secs(20);

/// Every change of these keys above `after` and up to `until` is known.
#[derive(Clone, Debug)]
struct Known {
    range: KeyRange,
    after: Timestamp,
    until: Timestamp,
}

impl Ranged for Known {
    fn range(&self) -> &KeyRange {
        &self.range
    }

    fn set_range(&mut self, range: KeyRange) {
        self.range = range;
    }
}

/// The part of a sweep that others have done.
#[derive(Debug)]
pub(super) struct HeadStart {
    /// The sweep must not go beyond this.
    pub until: Timestamp,
    /// What it still has to read.
    pub unread: Vec<KeyRange>,
    generation: u64,
}

#[derive(Debug, Default)]
pub(super) struct RecentChanges {
    closes: Option<Instant>,
    known: RangeMap<Known>,
    entries: BTreeMap<(Timestamp, Key), Entry>,
    bytes: usize,
    /// How often everything has been forgotten. Nothing is forgotten in any other way.
    generation: u64,
}

impl RecentChanges {
    pub fn open(&mut self, now: Instant) {
        self.closes.get_or_insert(now + OPEN_FOR);
    }

    pub fn close_if_due(&mut self, now: Instant) {
        if self.closes.take_if(|closes| *closes <= now).is_some() {
            self.forget();
        }
    }

    fn forget(&mut self) {
        *self = Self { closes: self.closes, generation: self.generation + 1, ..Self::default() };
    }

    /// `batch` must have all the changes of `range`.
    pub fn add(&mut self, io: &Io, range: &KeyRange, batch: &ChangeBatch) {
        let most_bytes = CHUNKS_PER_BATCH * io.tuning.chunk_bytes;
        if self.closes.is_none()
            || batch.weight() > most_bytes / 2
            || batch.changes.iter().any(|it| it.end.is_some())
        {
            return;
        }
        if self.bytes > most_bytes {
            self.forget();
        }
        for change @ KeyChange { entry, .. } in &batch.changes {
            self.entries.entry((entry.modified, entry.key.clone())).or_insert_with(|| {
                self.bytes += change.weight();
                entry.clone()
            });
        }
        let pieces = self.known.len();
        self.note(Known { range: range.clone(), after: batch.after, until: batch.until });
        let border_bytes =
            size_of::<Known>() + range.start.len() + range.end.key().map_or(0, |end| end.len());
        self.bytes += self.known.len().saturating_sub(pieces) * border_bytes;
    }

    /// Spans of time that meet are joined. Of two that do not, the later is kept.
    fn note(&mut self, new: Known) {
        let mut pieces: Vec<Known> = Vec::new();
        let mut push = |piece: Known| match pieces.last_mut() {
            _ if piece.range.is_empty() => {}
            Some(last) if (last.after, last.until) == (piece.after, piece.until) => {
                last.range.end = piece.range.end
            }
            _ => pieces.push(piece),
        };
        let mut rest = new.range.clone();
        for old in self.known.carve(&new.range) {
            push(Known { range: step_over(&mut rest, &old.range), ..new });
            push(if old.until < new.after {
                Known { range: old.range, ..new }
            } else if new.until < old.after {
                old
            } else {
                Known { after: old.after.min(new.after), until: old.until.max(new.until), ..old }
            });
        }
        push(Known { range: rest, ..new });
        pieces.into_iter().for_each(|piece| self.known.insert(piece));
    }

    /// What is known of `range` from `after` to `least_until` or beyond, if anything is.
    pub fn head_start(
        &self,
        range: &KeyRange,
        after: Timestamp,
        least_until: Timestamp,
    ) -> Option<HeadStart> {
        let is_useful = |known: &&Known| known.after <= after && known.until >= least_until.max(after.next());
        let (mut rest, mut unread, mut until) = (range.clone(), Vec::new(), None);
        for known in self.known.overlapping(range).filter(is_useful) {
            unread.extend(Some(step_over(&mut rest, &known.range)).filter(|gap| !gap.is_empty()));
            until = Some(known.until.min(until.unwrap_or(Timestamp::MAX)));
        }
        unread.extend(Some(rest).filter(|rest| !rest.is_empty()));
        Some(HeadStart { until: until?, unread, generation: self.generation })
    }

    /// Adds the changes of the rest of `range` to a batch of what a head start left unread. Returns how many changes it
    /// went through, or nothing if they have been forgotten meanwhile.
    pub fn complete(
        &self,
        head_start: &HeadStart,
        range: &KeyRange,
        batch: &mut ChangeBatch,
    ) -> Option<usize> {
        if head_start.generation != self.generation {
            return None;
        }
        let in_span = self.entries.range((batch.after.next(), Key::new())..(batch.until.next(), Key::new()));
        let in_range = in_span.clone().map(|(_, entry)| entry).filter(|entry| range.contains(&entry.key));
        batch.changes.extend(in_range.map(|entry| KeyChange {
            entry: entry.clone(),
            previous: None,
            end: None,
        }));
        batch.changes.sort_by(KeyChange::order);
        batch.changes.dedup_by(|a, b| a.order(b).is_eq());
        Some(in_span.count())
    }
}

/// Leaves what lies above `piece` in `rest`, and returns what lay below it.
fn step_over(rest: &mut KeyRange, piece: &KeyRange) -> KeyRange {
    let below;
    (below, *rest) = rest.around(piece, Direction::Ascending);
    below
}

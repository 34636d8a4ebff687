//! Replaces each dropped range in a batch by the deletions of its keys.
//!
//! No replica need know them all, so they come from an ordinary read just before the drop.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use crate::quorum::Context;
use crate::read::{Audience, Consistency, Findings, Need, Reading};
use crate::types::changes::{ChangeBatch, FollowError, KeyChange};
use crate::types::{Detail, Instant, Refusal, Timestamp};
use crate::wire::{Row, Version};

/// For the keys that one batch gains. That is about 400,000 of them, which is more than any other transaction can delete.
const MAX_BYTES: usize = 64 << 20;
/// So many drops are read at once. Those behind the first may only be small, or are read again in their turn.
const AT_ONCE: usize = 64;
/// After this the followers are given what has been found.
const LONGEST: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Listing {
    at: Timestamp,
    has_all_room: bool,
    reading: Reading,
    result: Option<Result<Findings, Refusal>>,
}

impl Listing {
    fn begin(cx: &mut Context, batch: &ChangeBatch, at: Timestamp, room: Option<usize>) -> Self {
        let before = at.previous();
        let changes = batch.above(before).iter().take_while(|change| change.entry.modified == at);
        let need = |range| Need { at: Some(before), ..Need::all(range, Detail::Keys) };
        let needs = changes.filter_map(KeyChange::dropped_range).map(need);
        let limit = room.unwrap_or(cx.io.tuning.chunk_bytes / AT_ONCE);
        let reading = Reading::new(cx, Consistency::At(before), needs, Audience::OneClient, limit);
        Self { at, has_all_room: room.is_some(), reading, result: None }
    }
}

#[derive(Debug, Default)]
pub(super) struct DroppedKeys {
    /// Of the batch's first drops, in their order.
    listings: VecDeque<Listing>,
    began: Option<Instant>,
    deletions: Vec<KeyChange>,
    bytes: usize,
}

impl DroppedKeys {
    pub fn bytes_held(&self) -> usize {
        size_of_val(&self.deletions[..])
            + self.listings.iter().map(|it| it.reading.bytes_held()).sum::<usize>()
    }

    /// It ends the batch before a drop for which there is no room. If that leaves nothing, the followers must start anew behind it.
    pub fn advance(&mut self, cx: &mut Context, batch: &mut ChangeBatch) -> Poll<Result<(), FollowError>> {
        let began = *self.began.get_or_insert(cx.io.now);
        while let Some(at) = first_drop_in(batch) {
            let (before, room) = (at.previous(), MAX_BYTES.saturating_sub(self.bytes));
            if self.listings.front().is_none_or(|first| first.at != at) {
                self.listings.push_front(Listing::begin(cx, batch, at, Some(room)));
            }
            while self.listings.len() < AT_ONCE
                && let Some(next) =
                    self.listings.back().and_then(|last| first_drop_among(batch.above(last.at)))
            {
                self.listings.push_back(Listing::begin(cx, batch, next, None));
            }
            if self.listings[0].result.is_none() {
                for listing in self.listings.iter_mut().filter(|it| it.result.is_none()) {
                    if let Poll::Ready(result) = listing.reading.advance(cx) {
                        listing.result = Some(result);
                    }
                }
            }
            let Some(Listing { result: Some(result), has_all_room, .. }) =
                self.listings.pop_front_if(|first| first.result.is_some())
            else {
                return Poll::Pending;
            };
            match result {
                Err(Refusal::TooLarge) if !has_all_room => {}
                Ok(findings) => {
                    for seen in findings.facts.into_values() {
                        self.bytes += seen.bytes;
                        let deletion = |row| Row { version: Version::tombstone(at), ..row }.into_entry();
                        let entries = seen.rows.into_iter().filter(|row| row.version.is_live()).map(deletion);
                        self.deletions.extend(entries.map(|entry| KeyChange {
                            entry,
                            previous: None,
                            end: None,
                        }));
                    }
                    batch.changes.retain(|change| change.end.is_none() || change.entry.modified != at);
                    // The followers should hear of progress, and reading for the next drop could well be in vain.
                    if (self.bytes > cx.io.tuning.chunk_bytes || cx.io.now - began > LONGEST)
                        && let Some(next) = first_drop_in(batch)
                    {
                        end_at(batch, next.previous());
                    }
                }
                Err(Refusal::TooLarge) if before > batch.after => end_at(batch, before),
                Err(Refusal::TooLarge | Refusal::Collected) => {
                    return Poll::Ready(Err(FollowError::Collected {
                        oldest: at,
                        given_up_at: Timestamp::ZERO,
                    }));
                }
                Err(_) => return Poll::Ready(Err(FollowError::Unavailable)),
            }
        }
        self.listings.clear();
        batch.changes.append(&mut self.deletions);
        batch.changes.sort_by(KeyChange::order);
        Poll::Ready(Ok(()))
    }
}

pub(super) fn first_drop_in(batch: &ChangeBatch) -> Option<Timestamp> {
    first_drop_among(&batch.changes)
}

fn first_drop_among(changes: &[KeyChange]) -> Option<Timestamp> {
    changes.iter().find(|change| change.end.is_some()).map(|change| change.entry.modified)
}

fn end_at(batch: &mut ChangeBatch, until: Timestamp) {
    batch.changes.retain(|change| change.entry.modified <= until);
    batch.until = until;
}

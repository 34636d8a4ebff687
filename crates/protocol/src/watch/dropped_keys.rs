//! Replaces each dropped range in a batch by the deletions of its keys.
//!
//! No replica need know them all, so they come from an ordinary read just before the drop.

use std::task::{Poll, ready};

use crate::quorum::Context;
use crate::read::{Audience, Consistency, Need, Reading};
use crate::types::changes::{ChangeBatch, FollowError, KeyChange};
use crate::types::{Detail, Refusal, Timestamp};
use crate::wire::{Row, Version};

/// For the keys that one batch gains. That is about 400,000 of them, which is more than any other transaction can delete.
const MAX_BYTES: usize = 64 << 20;

#[derive(Debug, Default)]
pub(super) struct DroppedKeys {
    reading: Option<Reading>,
    deletions: Vec<KeyChange>,
    bytes: usize,
}

impl DroppedKeys {
    pub fn bytes_held(&self) -> usize {
        size_of_val(&self.deletions[..]) + self.reading.as_ref().map_or(0, Reading::bytes_held)
    }

    /// It ends the batch before a drop for which there is no room. If that leaves nothing, the followers must start anew behind it.
    pub fn advance(&mut self, cx: &mut Context, batch: &mut ChangeBatch) -> Poll<Result<(), FollowError>> {
        while let Some(at) = first_drop_in(batch) {
            let (before, room) = (at.previous(), MAX_BYTES.saturating_sub(self.bytes));
            let reading = self.reading.get_or_insert_with(|| {
                let changes = batch.above(before).iter().take_while(|change| change.entry.modified == at);
                let need = |range| Need { at: Some(before), ..Need::all(range, Detail::Keys) };
                let needs = changes.filter_map(KeyChange::dropped_range).map(need);
                Reading::new(cx, Consistency::At(before), needs, Audience::OneClient, room)
            });
            let result = ready!(reading.advance(cx));
            self.reading = None;
            match result {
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
                    if self.bytes > cx.io.tuning.chunk_bytes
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
        batch.changes.append(&mut self.deletions);
        batch.changes.sort_by(KeyChange::order);
        Poll::Ready(Ok(()))
    }
}

pub(super) fn first_drop_in(batch: &ChangeBatch) -> Option<Timestamp> {
    batch.changes.iter().find(|change| change.end.is_some()).map(|change| change.entry.modified)
}

fn end_at(batch: &mut ChangeBatch, until: Timestamp) {
    batch.changes.retain(|change| change.entry.modified <= until);
    batch.until = until;
}

//! A feed's last few batches, for the followers that are a little behind.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::shared::SharedByFeeds;
use crate::types::changes::ChangeBatch;
use crate::types::{Instant, Timestamp};

const KEPT_FOR: Duration = Duration::from_secs(5);
const MAX_BYTES: usize = 16 << 20;
const MAX_BYTES_OF_ALL_FEEDS: usize = 64 << 20;
/// Small batches are joined into one answer up to this size.
const JOINED_BYTES: usize = 256 << 10;

#[derive(Debug)]
struct KeptBatch {
    batch: Arc<ChangeBatch>,
    bytes: usize,
    since: Instant,
}

#[derive(Debug)]
pub(super) struct Backlog {
    /// Each begins where the one before it ends.
    batches: VecDeque<KeptBatch>,
    bytes: usize,
    /// Where the last batch ends, and the next will begin.
    pub head: Timestamp,
}

impl Backlog {
    pub fn new(head: Timestamp) -> Self {
        Self { batches: VecDeque::new(), bytes: 0, head }
    }

    /// It has every change from here up to the head.
    pub fn start(&self) -> Timestamp {
        self.batches.front().map_or(self.head, |kept| kept.batch.after)
    }

    pub fn push(&mut self, shared: &mut SharedByFeeds, now: Instant, batch: Arc<ChangeBatch>) {
        assert!(batch.after == self.head && batch.until > self.head, "a feed's batches leave no gap");
        let bytes = batch.weight();
        self.head = batch.until;
        self.bytes += bytes;
        shared.backlog_bytes += bytes;
        self.batches.push_back(KeptBatch { batch, bytes, since: now });
    }

    pub fn has_more_than(&self, count: usize, after: Timestamp) -> bool {
        let later = self.batches.range(self.batches.partition_point(|kept| kept.batch.until <= after)..);
        later.flat_map(|kept| kept.batch.above(after)).nth(count).is_some()
    }

    /// The next changes after `after`, which is not below the start.
    pub fn next_after(&self, after: Timestamp) -> Option<Arc<ChangeBatch>> {
        let mut later = self.batches.range(self.batches.partition_point(|kept| kept.batch.until <= after)..);
        let first = later.next()?;
        // Followers that keep up all get the same batch, and nothing is copied.
        if first.batch.after == after && (later.len() == 0 || first.bytes >= JOINED_BYTES) {
            return Some(first.batch.clone());
        }
        let mut joined = ChangeBatch::new(after, first.batch.until, first.batch.above(after).to_vec());
        let mut bytes = first.bytes;
        for kept in later {
            bytes += kept.bytes;
            if bytes > JOINED_BYTES {
                break;
            }
            joined.until = kept.batch.until;
            joined.changes.extend_from_slice(&kept.batch.changes);
        }
        Some(Arc::new(joined))
    }

    /// Drops what is old, and whatever there is no room for. One batch may exceed a feed's share, since a crowd of
    /// followers comes for it a few at a time, and it would be read again for each few.
    pub fn trim(&mut self, shared: &mut SharedByFeeds, now: Instant) {
        while let Some(oldest) = self.batches.front()
            && (now - oldest.since > KEPT_FOR
                || self.bytes - oldest.bytes > MAX_BYTES
                || shared.backlog_bytes > MAX_BYTES_OF_ALL_FEEDS)
        {
            self.bytes -= oldest.bytes;
            shared.backlog_bytes -= oldest.bytes;
            self.batches.pop_front();
        }
    }

    pub fn clear(&mut self, shared: &mut SharedByFeeds) {
        shared.backlog_bytes -= std::mem::take(&mut self.bytes);
        self.batches.clear();
    }
}

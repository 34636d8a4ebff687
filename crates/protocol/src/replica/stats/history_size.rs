//! How many bytes of old versions a replica keeps. A copy of the segment carries them all, and for a key that is overwritten
//! often they are far more than its newest version.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::io::Io;
use crate::types::{Change, Key, KeyRange, Table, Timestamp, encoded_size};

/// A batch is closed once it has this fraction of the whole, so there are only a few of them.
const BATCHES: u64 = 8;
/// The estimates are saved again once the versions that they lack are this fraction of the whole.
const UNSAVED_DIVISOR: u64 = 4;
/// Saving them costs at most this fraction of the bytes that they count.
const COST_DIVISOR: u64 = 16;
const ROW: &[u8] = b"history-sizes";

/// Versions that were superseded one after another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct VersionBatch {
    /// The key of one of them, drawn by size. It decides which half of a split gets the batch.
    pub key: Key,
    /// When the last was superseded.
    until: Timestamp,
    bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct HistorySize {
    batches: Vec<VersionBatch>,
    bytes: u64,
    unsaved: u64,
}

impl HistorySize {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Counts a version of `key` that was superseded `at`.
    pub fn add(&mut self, key: &[u8], at: Timestamp, bytes: u64) {
        match self.batches.last_mut() {
            Some(batch) if batch.bytes < self.bytes / BATCHES => {
                batch.until = batch.until.max(at);
                batch.bytes += bytes;
                if xxh3_64_with_seed(key, at.0) % batch.bytes < bytes {
                    batch.key = Key::copy_from_slice(key);
                }
            }
            _ => self.batches.push(VersionBatch { key: Key::copy_from_slice(key), until: at, bytes }),
        }
        self.bytes += bytes;
        self.unsaved += bytes;
    }

    pub fn restore(&mut self, batch: VersionBatch) {
        self.bytes += batch.bytes;
        self.batches.push(batch);
    }

    pub fn expire(&mut self, history_gc_ts: Timestamp) {
        self.retain(|batch| batch.until > history_gc_ts);
    }

    pub fn narrow(&mut self, range: &KeyRange) {
        self.retain(|batch| range.contains(&batch.key));
    }

    pub fn absorb(&mut self, other: &Self) {
        self.batches.extend_from_slice(&other.batches);
        self.bytes += other.bytes;
        self.unsaved += other.unsaved;
    }

    fn retain(&mut self, is_kept: impl Fn(&VersionBatch) -> bool) {
        self.batches.retain(is_kept);
        self.bytes = self.batches.iter().map(|batch| batch.bytes).sum();
        self.unsaved = self.unsaved.min(self.bytes);
    }
}

/// The batches of all replicas as last saved. To count the old versions again after a restart would mean reading them all.
pub(in crate::replica) fn load(io: &Io) -> Vec<VersionBatch> {
    io.disk.load(Table::Meta, ROW).unwrap_or_default()
}

/// Saves the estimates of all replicas, if much in them is new.
pub(in crate::replica) fn save(io: &mut Io, sizes: &mut [&mut HistorySize]) {
    let bytes: u64 = sizes.iter().map(|size| size.bytes).sum();
    let unsaved: u64 = sizes.iter().map(|size| size.unsaved).sum();
    if unsaved <= (bytes / UNSAVED_DIVISOR).max(io.tuning.min_segment_bytes) {
        return;
    }
    let batches = Vec::from_iter(sizes.iter().flat_map(|size| &size.batches));
    if unsaved / COST_DIVISOR > encoded_size(&batches) as u64 {
        io.disk.write(vec![Change::put(Table::Meta, ROW, &batches)]);
        sizes.iter_mut().for_each(|size| size.unsaved = 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_batches_tell_which_half_has_the_history_and_when_it_expires() {
        let mut history = HistorySize::default();
        for at in 1..=100_000 {
            let (key, bytes) = if at % 10 == 0 { (b"z", 100_000) } else { (b"a", 100) };
            history.add(key, Timestamp(at), bytes);
        }
        assert!(history.batches.len() < 100);
        history.narrow(&KeyRange::new("m", "zz"));
        assert!((800_000_000..1_010_000_000).contains(&history.bytes()));
        history.expire(Timestamp(50_000));
        assert!((400_000_000..600_000_000).contains(&history.bytes()));
    }
}

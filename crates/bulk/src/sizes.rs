//! How a load's bytes lie among its keys, and so where its segments should meet.

use std::collections::BTreeMap;

use torc_protocol::keys::{End, Key, KeyRange};
use torc_protocol::presplit::PlannedSegment;

/// One key is noted for about this many bytes.
const SAMPLE_BYTES: u64 = 32 << 10;
/// The sample is thinned whenever it needs more memory.
const MEMORY_BYTES: usize = 16 << 20;
const BYTES_PER_ENTRY: usize = 64;

/// With fewer, the nodes cannot be evenly filled.
const SEATS_PER_NODE: u64 = 12;
const SMALLEST_SEGMENT: u64 = 4 << 20;
/// Two thirds of the size at which a ring splits a segment.
const LARGEST_SEGMENT: u64 = 340 << 20;

/// The size for a load's segments, if each node will hold `bytes_per_node` afterwards.
pub fn segment_bytes(bytes_per_node: u64) -> u64 {
    (bytes_per_node / SEATS_PER_NODE).clamp(SMALLEST_SEGMENT, LARGEST_SEGMENT)
}

/// A sample of bounded size. The same keys in the same order always give the same one, so machines that share a job agree.
#[derive(Debug, Default)]
pub struct Sizes {
    /// Each key stands for the bytes from it to the next.
    sample: BTreeMap<Key, u64>,
    memory: usize,
    unsampled: u64,
}

impl Sizes {
    /// The keys may come in any order. `bytes` counts the key and its value.
    pub fn add(&mut self, key: &[u8], bytes: u64) {
        self.unsampled += bytes;
        if self.unsampled >= SAMPLE_BYTES {
            *self.sample.entry(Key::copy_from_slice(key)).or_default() += std::mem::take(&mut self.unsampled);
            self.memory += key.len() + BYTES_PER_ENTRY;
            if self.memory > MEMORY_BYTES {
                self.thin();
            }
        }
    }

    fn thin(&mut self) {
        let runs = self.divide(&KeyRange::ALL, self.sample.len() / 2);
        let first = self.sample.pop_first().map(|(key, _)| key).unwrap_or_default();
        self.sample = runs.into_iter().map(|run| (run.range.start.max(first.clone()), run.bytes)).collect();
        self.memory = self.sample.keys().map(|key| key.len() + BYTES_PER_ENTRY).sum();
    }

    pub fn bytes_in(&self, range: &KeyRange) -> u64 {
        self.sample.range::<Key, _>(range.bounds()).map(|(_, bytes)| bytes).sum()
    }

    /// Covers `range` with at most `count` ranges of about equal size, and at least one.
    pub fn divide(&self, range: &KeyRange, count: usize) -> Vec<PlannedSegment> {
        let each = self.bytes_in(range).div_ceil(count.max(1) as u64).max(1);
        let mut runs = Vec::new();
        let mut run = PlannedSegment { range: range.clone(), bytes: 0 };
        let mut below = 0;
        for (key, &bytes) in self.sample.range::<Key, _>(range.bounds()) {
            if below / each > (below - run.bytes) / each {
                let end = std::mem::replace(&mut run.range.end, End::Before(key.clone()));
                let next = PlannedSegment { range: KeyRange { start: key.clone(), end }, bytes: 0 };
                runs.push(std::mem::replace(&mut run, next));
            }
            run.bytes += bytes;
            below += bytes;
        }
        runs.push(run);
        runs
    }

    pub fn segments(&self, range: &KeyRange, segment_bytes: u64) -> Vec<PlannedSegment> {
        self.divide(range, self.bytes_in(range).div_ceil(segment_bytes) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bounded_sample_gives_even_segments_whatever_the_order() {
        const KEYS: u64 = 1 << 20;
        for stride in [1, 648_055] {
            let mut sizes = Sizes::default();
            (0..KEYS).for_each(|index| sizes.add(&(index * stride % KEYS).to_be_bytes(), SAMPLE_BYTES));
            assert!(sizes.sample.len() <= MEMORY_BYTES / BYTES_PER_ENTRY);
            let [first, end] = [0, KEYS].map(|number| Key::copy_from_slice(&number.to_be_bytes()));
            let segments = sizes.divide(&KeyRange::new(first, end), 1024);
            assert_eq!(segments.len(), 1024);
            assert!(segments.is_sorted_by(|lower, upper| lower.range.end.key() == Some(&upper.range.start)));
            for PlannedSegment { range, .. } in segments {
                let number = |key: &Key| u64::from_be_bytes(key[..].try_into().unwrap());
                let keys = number(range.end.key().unwrap()) - number(&range.start);
                assert!(keys.abs_diff(1024) < 50, "{keys} keys in {range:?}");
            }
        }
    }
}

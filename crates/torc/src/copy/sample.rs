//! Divides a set of keys into even parts that depend on nothing but the keys and their sizes.
//!
//! The machines that restore one moment of a follower's folder may begin with different full backups, and so meet the keys in
//! different orders.

use std::collections::BinaryHeap;

use torc_protocol::keys::{Key, KeyRange};
use xxhash_rust::xxh3::xxh3_64;

use super::Pair;
use super::archive::divide;

const MEMORY_BYTES: usize = 16 << 20;
const BYTES_PER_ENTRY: usize = 64;

/// The keys of the lowest ranks that fit into its memory. A rank is the key's hash divided by the pair's size.
#[derive(Default)]
pub struct Sample {
    by_rank: BinaryHeap<(u64, Key)>,
    memory: usize,
    /// No higher one gets in, even if it would fit.
    lowest_dropped: Option<(u64, Key)>,
}

impl Sample {
    pub fn add(&mut self, pair: &Pair) {
        let rank = xxh3_64(&pair.key) / pair.size().max(1) as u64;
        if self.lowest_dropped.as_ref().is_some_and(|(its, key)| (rank, &pair.key[..]) > (*its, &key[..])) {
            return;
        }
        self.by_rank.push((rank, Key::copy_from_slice(&pair.key)));
        self.memory += pair.key.len() + BYTES_PER_ENTRY;
        while self.memory > MEMORY_BYTES {
            let (_, key) = self.lowest_dropped.insert(self.by_rank.pop().expect("it takes memory"));
            self.memory -= key.len() + BYTES_PER_ENTRY;
        }
    }

    /// They cover `range`, in key order.
    pub fn ranges(self, range: &KeyRange) -> Vec<KeyRange> {
        let keys = self.by_rank.into_iter().map(|(_, key)| key);
        let mut borders = Vec::from_iter(keys.filter(|key| range.is_divided_by(key)));
        borders.sort();
        divide(range, &borders).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_of_the_keys_makes_no_difference() {
        const KEYS: usize = 20_011;
        let [one, other] = [1, 7919].map(|stride| {
            let mut sample = Sample::default();
            for number in (0..KEYS).map(|index| index * stride % KEYS) {
                sample.add(&Pair { key: format!("{number:<0$}", number % 4000).into(), value: "".into() });
            }
            sample.ranges(&KeyRange::ALL)
        });
        assert!(one == other && (1000..KEYS / 2).contains(&one.len()));
    }
}

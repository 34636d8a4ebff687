//! Shortens keys to eight bytes, such that a lower key never has a higher head.
//!
//! Neighbours mostly follow one pattern, and differ in a few places that may lie far apart. Only those are kept.

use std::cmp::Ordering;

use smallvec::SmallVec;

use super::Key;

const HEAD_BYTES: usize = size_of::<u64>();

#[derive(Default)]
pub struct Sieve {
    /// Reaches up to the last hole.
    pattern: Key,
    holes: SmallVec<[u16; HEAD_BYTES]>,
}

impl Sieve {
    pub fn telling_apart(keys: &[Key]) -> Self {
        let longest = keys.iter().max_by_key(|key| key.len()).map_or(&[][..], |key| key);
        let varies = |&place: &usize| keys.iter().any(|key| key.get(place) != longest.get(place));
        let places = (0..longest.len()).filter(varies).map_while(|place| u16::try_from(place).ok());
        let holes: SmallVec<[u16; _]> = places.take(HEAD_BYTES).collect();
        Self { pattern: longest[..holes.last().map_or(0, |&last| last.into())].into(), holes }
    }

    pub fn head(&self, key: &[u8]) -> u64 {
        let (mut head, mut from, pattern) = ([0; HEAD_BYTES], 0, &self.pattern[..]);
        for (kept, hole) in self.holes.iter().map(|&hole| usize::from(hole)).enumerate() {
            // A key that leaves the pattern lies below, or above, all that have come as far and keep to it.
            let stretch = &key[from.min(key.len())..hole.min(key.len())];
            match if from == hole { Ordering::Equal } else { stretch.cmp(&pattern[from..hole]) } {
                Ordering::Less => break,
                Ordering::Equal => head[kept] = key.get(hole).copied().unwrap_or(0),
                Ordering::Greater => {
                    head[kept..].fill(u8::MAX);
                    break;
                }
            }
            from = hole + 1;
        }
        u64::from_be_bytes(head)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_order_of_any_keys_and_tells_its_own_apart() {
        let mut rng = fastrand::Rng::with_seed(1);
        let own: Vec<Key> =
            (0..100).map(|n| format!("ab{}aaaaaaaaab{}", n / 10, n % 10).as_bytes().into()).collect();
        let sieve = Sieve::telling_apart(&own);
        assert!(own.is_sorted_by(|a, b| sieve.head(a) < sieve.head(b)));
        let mut stray = |key: &Key| {
            let mut key = key.clone();
            key.insert(rng.usize(..=key.len()), [0, b'5', b'a', u8::MAX][rng.usize(..4)]);
            key.truncate(rng.usize(..30));
            key
        };
        let mut keys: Vec<Key> = own.iter().cycle().take(5000).map(&mut stray).chain(own.clone()).collect();
        keys.sort();
        assert!(keys.is_sorted_by_key(|key| sieve.head(key)));
    }
}

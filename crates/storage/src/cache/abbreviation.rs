//! Abbreviated keys: eight bytes for each, such that a lower key never has a higher abbreviation.
//!
//! Neighbours mostly follow one pattern, and differ in a few places that may lie far apart. Only those are kept.

use std::cmp::Ordering;

use smallvec::SmallVec;

use crate::span::Key;

const ABBREVIATION_BYTES: usize = size_of::<u64>();

#[derive(Default)]
pub struct Abbreviator {
    /// The bytes that the keys have in common, up to the last of the positions.
    pattern: Key,
    /// Where the keys differ.
    positions: SmallVec<[u16; ABBREVIATION_BYTES]>,
}

impl Abbreviator {
    pub fn telling_apart(keys: &[Key]) -> Self {
        let longest = keys.iter().max_by_key(|key| key.len()).map_or(&[][..], |key| key);
        let varies = |&place: &usize| keys.iter().any(|key| key.get(place) != longest.get(place));
        let places = (0..longest.len()).filter(varies).map_while(|place| u16::try_from(place).ok());
        let positions: SmallVec<[u16; _]> = places.take(ABBREVIATION_BYTES).collect();
        Self { pattern: longest[..positions.last().map_or(0, |&last| last.into())].into(), positions }
    }

    pub fn abbreviate(&self, key: &[u8]) -> u64 {
        let mut abbreviation = [0; ABBREVIATION_BYTES];
        let mut from = 0;
        for (kept, &position) in self.positions.iter().enumerate() {
            let position = usize::from(position);
            // A key that leaves the pattern lies below, or above, all that have come as far and keep to it.
            let stretch = &key[from.min(key.len())..position.min(key.len())];
            let order =
                if from == position { Ordering::Equal } else { stretch.cmp(&self.pattern[from..position]) };
            match order {
                Ordering::Less => break,
                Ordering::Equal => abbreviation[kept] = key.get(position).copied().unwrap_or(0),
                Ordering::Greater => {
                    abbreviation[kept..].fill(u8::MAX);
                    break;
                }
            }
            from = position + 1;
        }
        u64::from_be_bytes(abbreviation)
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
        let abbreviator = Abbreviator::telling_apart(&own);
        assert!(own.is_sorted_by(|a, b| abbreviator.abbreviate(a) < abbreviator.abbreviate(b)));
        let mut stray = |key: &Key| {
            let mut key = key.clone();
            key.insert(rng.usize(..=key.len()), [0, b'5', b'a', u8::MAX][rng.usize(..4)]);
            key.truncate(rng.usize(..30));
            key
        };
        let mut keys: Vec<Key> = own.iter().cycle().take(5000).map(&mut stray).chain(own.clone()).collect();
        keys.sort();
        assert!(keys.is_sorted_by_key(|key| abbreviator.abbreviate(key)));
    }
}

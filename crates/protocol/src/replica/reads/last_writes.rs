//! When each key was last written, in bounded memory.
//! It forgets by rounding up, so it may answer too late but never too early.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;

use crate::types::{Instant, Key, KeyRange, Timestamp};

const KEYS_PER_GENERATION: usize = 1 << 14;
const GENERATION_AGE: Duration = Duration::from_secs(3);
/// A query that spans more keys than this is answered by the generation's latest write, wherever that was.
const MAX_KEYS_READ: usize = 64;

#[derive(Debug, Default)]
struct Generation {
    /// Most keys lie in the tree itself, so that a search follows no pointers to them.
    keys: BTreeMap<SmallVec<[u8; 56]>, Timestamp>,
    ranges: Vec<(KeyRange, Timestamp)>,
    top: Timestamp,
}

impl Generation {
    fn keys_in(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = &Timestamp> {
        let (start, end) = range.bounds();
        let bounds = (start.map(|key| &key[..]), end.map(|key| &key[..]));
        self.keys.range::<[u8], _>(bounds).map(|(_, at)| at)
    }

    fn is_after(&self, range: &KeyRange, since: Timestamp) -> bool {
        let has_key = || match range.only_key() {
            Some(key) => self.keys.get(&key[..]).is_some_and(|&at| at > since),
            None => {
                self.keys_in(range).rev().enumerate().any(|(read, &at)| at > since || read >= MAX_KEYS_READ)
            }
        };
        self.top > since
            && (has_key() || self.ranges.iter().any(|(written, at)| *at > since && written.overlaps(range)))
    }
}

#[derive(Debug, Default)]
pub(super) struct LastWrites {
    young: Generation,
    old: Generation,
    floor: Timestamp,
    young_since: Instant,
}

impl LastWrites {
    pub fn raise_key(&mut self, now: Instant, key: &Key, to: Timestamp) {
        self.young_at(now, to).keys.insert(SmallVec::from_slice(key), to);
    }

    pub fn raise(&mut self, now: Instant, range: &KeyRange, to: Timestamp) {
        self.young_at(now, to).ranges.push((range.clone(), to));
    }

    pub fn raise_floor(&mut self, to: Timestamp) {
        self.floor = self.floor.max(to);
    }

    pub fn latest(&self) -> Timestamp {
        self.young.top
    }

    /// Whether anything in `range` may have been written after `since`.
    pub fn is_after(&self, range: &KeyRange, since: Timestamp) -> bool {
        self.floor > since || self.young.is_after(range, since) || self.old.is_after(range, since)
    }

    /// When the keys in `range` were last written, as far as that is still known for each.
    pub fn times_in<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = Timestamp> {
        let keys = self.young.keys_in(range).chain(self.old.keys_in(range));
        keys.copied()
    }

    /// `to` never falls from one call to the next.
    fn young_at(&mut self, now: Instant, to: Timestamp) -> &mut Generation {
        if self.young.keys.len() >= KEYS_PER_GENERATION || now - self.young_since >= GENERATION_AGE {
            self.floor = self.floor.max(self.old.top);
            self.old = std::mem::take(&mut self.young);
            self.young_since = now;
        }
        self.young.top = to;
        &mut self.young
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_misses_a_write_and_is_exact_until_it_forgets() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut marks, mut written) = (LastWrites::default(), Vec::new());
        for step in 1..600 {
            let (now, key) = (Instant(step * 20_000), Key::from(vec![rng.u8(..60)]));
            marks.raise_key(now, &key, Timestamp(step));
            written.push((key, Timestamp(step)));
            let (start, since) = (rng.u8(..60), Timestamp(rng.u64(..step)));
            let asked = KeyRange::new(vec![start], vec![start + rng.u8(1..4)]);
            let truth = written.iter().any(|(key, at)| asked.contains(key) && *at > since);
            assert!(marks.is_after(&asked, since) >= truth);
            assert!(now.0 >= 6_000_000 || marks.is_after(&asked, since) == truth);
        }
    }
}

//! A map from ranges of keys, for replicas, cached views and tombstone runs.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::keys::{Direction, Key, KeyRange};

/// Something that covers a range of keys.
pub(crate) trait Ranged: Clone {
    fn range(&self) -> &KeyRange;
    fn set_range(&mut self, range: KeyRange);
}

/// Items whose ranges do not overlap, in key order.
#[derive(Debug)]
pub(crate) struct RangeMap<T>(BTreeMap<Key, T>);

impl<T> Default for RangeMap<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Ranged> RangeMap<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.values_mut()
    }

    pub fn get(&self, key: &Key) -> Option<&T> {
        self.0
            .range::<Key, _>(..=key)
            .next_back()
            .map(|(_, item)| item)
            .filter(|item| item.range().end.is_above(key))
    }

    /// The item that holds the keys just below `key`.
    pub fn below(&self, key: &Key) -> Option<&T> {
        let (_, item) = self.0.range::<Key, _>(..key).next_back()?;
        item.range().end.key().is_none_or(|end| end >= key).then_some(item)
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut T> {
        let (_, item) = self.0.range_mut::<Key, _>(..=key).next_back()?;
        item.range().end.is_above(key).then_some(item)
    }

    pub fn overlapping<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a T> {
        let first = self.get(&range.start).map_or(&range.start, |item| &item.range().start);
        self.0.range::<Key, _>(first..).map(|(_, item)| item).take_while(|item| item.range().overlaps(range))
    }

    /// The items that overlap `range`, as a walk in `direction` meets them.
    pub fn along<'a>(&'a self, range: &'a KeyRange, direction: Direction) -> impl Iterator<Item = &'a T> {
        let first = self.get(&range.start).map_or(&range.start, |item| &item.range().start);
        let mut items = self.0.range::<Key, _>((Bound::Included(first), range.bounds().1));
        let next = move || if direction == Direction::Ascending { items.next() } else { items.next_back() };
        std::iter::from_fn(next).map(|(_, item)| item).take_while(|item| item.range().overlaps(range))
    }

    /// Removes and returns what lies in `range`. Items that stick out are cut, and the rest stays.
    pub fn carve(&mut self, range: &KeyRange) -> Vec<T> {
        let starts: Vec<Key> = self.overlapping(range).map(|item| item.range().start.clone()).collect();
        let mut carved = Vec::new();
        for start in starts {
            let Some(mut item) = self.0.remove(&start) else { continue };
            for rest in item.range().without(range) {
                let mut remainder = item.clone();
                remainder.set_range(rest);
                self.insert(remainder);
            }
            item.set_range(item.range().intersect(range));
            carved.push(item);
        }
        carved
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(&T) -> bool) {
        self.0.retain(|_, item| keeps(item));
    }

    /// The item's range must be free.
    pub fn insert(&mut self, item: T) {
        #[cfg(any(test, feature = "invariants"))]
        assert!(self.overlapping(item.range()).next().is_none());
        self.0.insert(item.range().start.clone(), item);
    }
}

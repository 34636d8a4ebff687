//! Finds the key at which to split a segment, from a sample of its bytes or of its traffic.
//!
//! Of the borders that divide the weight well enough, the shortest wins. Keys that share a long prefix
//! tend to be read together, so that keeps listings whole without knowing anything about them.

use std::ops::{ControlFlow, RangeInclusive};

use crate::io::Io;
use crate::replica::{HotSpot, Replica, scan_sample};
use crate::types::Key;

/// In bytes: a common prefix that is this much shorter probably belongs to another listing.
const FAR_SHORTER: usize = 6;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Below,
    Above,
}

/// Sampled keys in order, each with the weight that it stands for.
pub(super) struct Profile(Vec<(Key, f64)>);

impl Profile {
    pub fn of_bytes(io: &Io, replica: &Replica) -> Self {
        let mut points = Vec::new();
        scan_sample(io.disk.store(), &replica.range, |key, bytes| {
            points.push((Key::copy_from_slice(key), bytes as f64));
            ControlFlow::Continue(())
        });
        Self(points)
    }

    pub fn of_work(replica: &Replica) -> Self {
        let busy = replica.stats.traffic.keys().filter(|(key, _)| replica.range.contains(key));
        let mut points: Vec<_> = busy.map(|(key, work)| (key.clone(), work)).collect();
        points.sort_by(|a, b| a.0.cmp(&b.0));
        Self(points)
    }

    fn weight(&self) -> f64 {
        self.0.iter().map(|(_, weight)| weight).sum()
    }

    /// The shortest border that has a `wanted` fraction of the weight on its `side`.
    fn border(&self, side: Side, wanted: RangeInclusive<f64>) -> Option<Key> {
        let total = self.weight();
        let middle = wanted.start().midpoint(*wanted.end());
        let mut below = 0.0;
        let borders = self.0.windows(2).filter_map(|pair| {
            below += pair[0].1;
            let share = if side == Side::Below { below / total } else { 1.0 - below / total };
            let lower = &pair[0].0;
            let upper = &pair[1].0;
            let common = common_prefix(lower, upper);
            (lower < upper && wanted.contains(&share)).then(|| (&upper[..=common], (share - middle).abs()))
        });
        let best = borders.min_by(|a, b| a.0.len().cmp(&b.0.len()).then(a.1.total_cmp(&b.1)));
        best.map(|(border, _)| Key::copy_from_slice(border))
    }

    pub fn middle(&self) -> Option<Key> {
        self.border(Side::Below, 0.35..=0.65).or_else(|| self.border(Side::Below, 0.0..=1.0))
    }

    /// A border between a tail's own listing and other keys, which have far less in common with it.
    pub fn border_of_listing(&self, tail: &HotSpot) -> Option<Key> {
        let own = common_prefix(&tail.first, &tail.last);
        let keys = self.0.iter().map(|(key, _)| (common_prefix(key, &tail.first), key));
        let (common, stranger) = keys.filter(|(common, _)| common + FAR_SHORTER <= own).max()?;
        stranger.max(&tail.first).get(..=common).map(Key::copy_from_slice)
    }

    /// A border that separates a hot spot from most of what lies on its heavier side, if that weighs `enough`.
    pub fn border_beside(&self, spot: &HotSpot, enough: f64) -> Option<Key> {
        let flank = |side| {
            let (edge, beyond) = match side {
                Side::Below => (&spot.first, &self.0[..self.0.partition_point(|(key, _)| *key < spot.first)]),
                Side::Above => (&spot.last, &self.0[self.0.partition_point(|(key, _)| *key <= spot.last)..]),
            };
            let mut points = beyond.to_vec();
            points.insert(if side == Side::Below { points.len() } else { 0 }, (edge.clone(), 0.0));
            (side, Self(points))
        };
        let flanks =
            [Side::Below, Side::Above].into_iter().map(flank).filter(|(_, flank)| flank.weight() > enough);
        let (side, flank) = flanks.max_by(|a, b| a.1.weight().total_cmp(&b.1.weight()))?;
        // Both ranges are centred on 1, so that of two equally short borders the one nearer the hot spot wins.
        let near = flank.border(side, 0.6..=1.4)?;
        let any = flank.border(side, 0.1..=1.9)?;
        // A far shorter border is probably where the spot's own listing begins.
        Some(if any.len() + FAR_SHORTER <= near.len() { any } else { near })
    }
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn profile(keys: &[&'static str]) -> Profile {
        Profile(keys.iter().map(|&key| (Key::from(key), 1.0)).collect())
    }

    #[test]
    fn a_border_falls_between_listings_if_it_can() {
        let profile = profile(&["ant/1", "ant/2", "ant/3", "bee/1", "bee/2", "bee/3", "bee/4", "bee/5"]);
        assert_eq!(profile.middle().unwrap(), "b");
        assert_eq!(profile.border(Side::Above, 0.2..=0.3).unwrap(), "bee/4");
    }

    #[test]
    fn one_key_has_no_border() {
        assert_eq!(profile(&["key", "key", "key"]).middle(), None);
    }
}

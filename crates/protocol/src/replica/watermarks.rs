//! The highest timestamp that has touched each key, in bounded memory.
//! It forgets by rounding up, so it may answer too high but never too low.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use crate::keys::{Key, KeyRange};
use crate::time::{Instant, Timestamp};

const STEPS_PER_GENERATION: usize = 8192;
const GENERATION_AGE: Duration = Duration::from_secs(2);
/// A query that spans more steps than this settles for the highest of them all.
const MAX_STEPS_READ: usize = 128;

/// Each entry holds from its key up to the next entry's.
#[derive(Debug, Default)]
struct Steps {
    steps: BTreeMap<Key, Timestamp>,
    top: Timestamp,
}

impl Steps {
    fn at(&self, key: &Key) -> Timestamp {
        let step = self.steps.range::<Key, _>((Bound::Unbounded, Bound::Included(key))).next_back();
        step.map_or(Timestamp::ZERO, |(_, &at)| at)
    }

    fn raise(&mut self, range: &KeyRange, to: Timestamp) {
        for border in [Some(&range.start), range.end.key()].into_iter().flatten() {
            let there = self.at(border);
            self.steps.insert(border.clone(), there);
        }
        self.steps.range_mut::<Key, _>(range.bounds()).for_each(|(_, at)| *at = to.max(*at));
        self.top = self.top.max(to);
    }

    fn highest(&self, range: &KeyRange) -> Timestamp {
        let mut inside = self.steps.range::<Key, _>(range.bounds()).map(|(_, &at)| at);
        let highest = inside.by_ref().take(MAX_STEPS_READ).fold(self.at(&range.start), Timestamp::max);
        if inside.next().is_some() { self.top } else { highest }
    }
}

#[derive(Debug, Default)]
pub(super) struct Watermarks {
    young: Steps,
    old: Steps,
    floor: Timestamp,
    young_since: Instant,
}

impl Watermarks {
    pub fn raise(&mut self, now: Instant, range: &KeyRange, to: Timestamp) {
        if self.young.steps.len() >= STEPS_PER_GENERATION || now - self.young_since >= GENERATION_AGE {
            self.floor = self.floor.max(self.old.top);
            self.old = std::mem::take(&mut self.young);
            self.young_since = now;
        }
        self.young.raise(range, to);
    }

    pub fn highest(&self, range: &KeyRange) -> Timestamp {
        self.floor.max(self.young.highest(range)).max(self.old.highest(range))
    }

    pub fn at(&self, key: &Key) -> Timestamp {
        self.floor.max(self.young.at(key)).max(self.old.at(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_answers_too_low_and_is_exact_until_it_forgets() {
        let mut rng = fastrand::Rng::with_seed(1);
        let range = |rng: &mut fastrand::Rng| {
            let start = rng.u8(..60);
            KeyRange::new(vec![start], vec![start + rng.u8(1..4)])
        };
        let (mut marks, mut raised) = (Watermarks::default(), Vec::new());
        for step in 0..600 {
            let now = Instant(step * 20_000);
            raised.push((range(&mut rng), Timestamp(rng.u64(1..1000))));
            marks.raise(now, &raised[step as usize].0, raised[step as usize].1);
            let asked = range(&mut rng);
            let truth = raised.iter().filter(|(range, _)| range.overlaps(&asked)).map(|&(_, at)| at).max();
            assert!(marks.highest(&asked) >= truth.unwrap_or_default());
            assert!(now.0 >= 4_000_000 || marks.highest(&asked) == truth.unwrap_or_default());
        }
    }
}

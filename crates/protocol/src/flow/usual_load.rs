//! How many coordinators a gateway stands for in each segment.
//!
//! A window is meant for one coordinator among hundreds, which has about two requests in progress in the busiest segment. A
//! gateway may have hundreds there, and the first narrowing would refuse nearly all. So its window is wider by as much as
//! its load usually is. A flood must not earn itself room. So little is learned while the window is narrowed, and nothing
//! while it holds ordinary nodes back.

use std::collections::BTreeMap;

use super::window::NARROW;
use crate::types::Key;
use crate::wire::Pressure;

const IN_PROGRESS_AT_A_NODE: f32 = 2.0;
/// In requests. The busiest segment's window may never be quite open.
const MOST_LEARNED_UNDER_PRESSURE: f32 = 64.0;
/// In ticks.
const MEMORY: f32 = 20.0;
const NEGLIGIBLE: f32 = 0.1;

#[derive(Debug, Default)]
pub(crate) struct UsualLoad(BTreeMap<Key, f32>);

impl UsualLoad {
    /// A hitch multiplies the requests in progress faster than that is learned, so what could be learned is granted at once.
    pub fn widen(&self, segment: &Key, window: f32) -> f32 {
        let least = if window >= NARROW { MOST_LEARNED_UNDER_PRESSURE } else { 0.0 };
        let usual = self.0.get(segment).map_or(least, |usual| usual.max(least));
        (window * (1.0 + usual / IN_PROGRESS_AT_A_NODE)).min(Pressure::OPEN_WINDOW)
    }

    pub fn tick<'a>(
        &mut self,
        in_progress: impl Iterator<Item = (&'a Key, usize)>,
        window_in: impl Fn(&Key) -> f32,
    ) {
        let learns = |segment: &Key| window_in(segment) >= NARROW;
        self.0.retain(|segment, usual| {
            *usual -= if learns(segment) { *usual / MEMORY } else { 0.0 };
            *usual >= NEGLIGIBLE
        });
        for (segment, count) in in_progress.filter(|(segment, _)| learns(segment)) {
            let usual = self.0.entry(segment.clone()).or_default();
            let is_calm = window_in(segment) == Pressure::OPEN_WINDOW;
            let before = *usual / (1.0 - 1.0 / MEMORY);
            let most = if is_calm { f32::INFINITY } else { before.max(MOST_LEARNED_UNDER_PRESSURE) };
            *usual += (count as f32).min(most) / MEMORY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of the `offered` requests are in progress after a hundred ticks with this window.
    fn admitted(load: &mut UsualLoad, offered: usize, window: f32) -> usize {
        let segment = Key::from("k");
        let admitted = |load: &UsualLoad| offered.min(load.widen(&segment, window) as usize);
        for _ in 0..100 {
            load.tick([(&segment, admitted(load))].into_iter(), |_| window);
        }
        admitted(load)
    }

    #[test]
    fn a_gateway_learns_its_load_in_a_segment_that_is_never_calm() {
        assert_eq!(admitted(&mut UsualLoad::default(), 25, NARROW), 25);
    }

    #[test]
    fn a_flood_earns_little_room_and_none_at_the_cost_of_ordinary_nodes() {
        assert!(admitted(&mut UsualLoad::default(), 2000, 2.0 * NARROW) < 300);
        assert_eq!(admitted(&mut UsualLoad::default(), 2000, 3.0), 3);
    }

    #[test]
    fn a_load_from_calm_times_is_remembered_under_pressure() {
        let mut load = UsualLoad::default();
        admitted(&mut load, 500, Pressure::OPEN_WINDOW);
        assert_eq!(admitted(&mut load, 500, NARROW), 500);
    }
}

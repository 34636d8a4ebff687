//! How many coordinators a gateway stands for in each segment.
//!
//! A window is meant for one coordinator among hundreds, which has about two requests in progress in the busiest segment. A
//! gateway may have hundreds there, and the first narrowing would refuse nearly all. So its window is wider by as much as
//! its load usually is. That is learned only in calm times, or a flood would earn itself room.

use std::collections::BTreeMap;

use crate::types::Key;

const IN_PROGRESS_AT_A_NODE: f32 = 2.0;
/// In ticks.
const MEMORY: f32 = 20.0;
const NEGLIGIBLE: f32 = 0.1;

#[derive(Debug, Default)]
pub(crate) struct UsualLoad(BTreeMap<Key, f32>);

impl UsualLoad {
    pub fn coordinators_in(&self, segment: &Key) -> f32 {
        1.0 + self.0.get(segment).map_or(0.0, |usual| usual / IN_PROGRESS_AT_A_NODE)
    }

    pub fn tick<'a>(
        &mut self,
        in_progress: impl Iterator<Item = (&'a Key, usize)>,
        is_calm: impl Fn(&Key) -> bool,
    ) {
        self.0.retain(|segment, usual| {
            *usual -= if is_calm(segment) { *usual / MEMORY } else { 0.0 };
            *usual >= NEGLIGIBLE
        });
        for (segment, count) in in_progress.filter(|(segment, _)| is_calm(segment)) {
            *self.0.entry(segment.clone()).or_default() += count as f32 / MEMORY;
        }
    }
}

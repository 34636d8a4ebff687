//! Weighs what a cover saves a listing's readers against what it costs its writers.

use std::time::Duration;

use crate::types::{Direction, Instant, Tuning};
use crate::wire::PageCounts;

/// What a first page costs for each segment that it has to ask.
const MESSAGES_PER_SEGMENT: f32 = 6.0;
/// Further segments add nothing to a cover's worth. Otherwise a few scans of a large ring would justify sending all of
/// its writers to one root, on whose majority they would then all depend.
const MAX_SEGMENTS_COUNTED: u32 = 64;

/// Counts that fade with time.
#[derive(Clone, Debug)]
pub(super) struct CoverDemand {
    since: Instant,
    ascending_pages: f32,
    descending_pages: f32,
    /// The transactions that came to the root's segment only to lock the root.
    distant_writers: f32,
}

impl CoverDemand {
    pub fn new(now: Instant) -> Self {
        Self { since: now, ascending_pages: 0.0, descending_pages: 0.0, distant_writers: 0.0 }
    }

    /// For a cover that this node has only just come to hold. It is given the benefit of the doubt.
    pub fn presumed(now: Instant, tuning: &Tuning) -> Self {
        Self { ascending_pages: tuning.cover_pages as f32, ..Self::new(now) }
    }

    pub fn add_pages(&mut self, pages: PageCounts) {
        self.ascending_pages += pages.ascending as f32;
        self.descending_pages += pages.descending as f32;
    }

    pub fn add_distant_writers(&mut self, writers: u32) {
        self.distant_writers += writers as f32;
    }

    pub fn fade(&mut self, tuning: &Tuning) {
        let left = 1.0 / (1.0 + tuning.probe_interval.div_duration_f32(tuning.cover_memory));
        for count in [&mut self.ascending_pages, &mut self.descending_pages, &mut self.distant_writers] {
            *count *= left;
        }
    }

    pub fn is_strong(&self, tuning: &Tuning) -> bool {
        self.pages() >= tuning.cover_pages as f32
    }

    pub fn has_faded(&self, tuning: &Tuning) -> bool {
        self.pages() < (tuning.cover_pages as f32 / 16.0).min(0.5)
    }

    /// The direction of most pages.
    pub fn direction(&self) -> Direction {
        if self.ascending_pages > self.descending_pages {
            Direction::Ascending
        } else {
            Direction::Descending
        }
    }

    /// Whether to open a cover, if so many writers would have to come to its root from other segments.
    pub fn justifies(&self, now: Instant, tuning: &Tuning, segments: u32, writers_per_minute: u64) -> bool {
        let counted_for = (now - self.since + tuning.probe_interval).min(tuning.cover_memory);
        let writers = writers_per_minute as f32 * counted_for.div_duration_f32(Duration::from_secs(60));
        self.savings(segments) > writers * tuning.cover_write_cost as f32
    }

    /// Whether to keep a cover. That takes half as much as opening one, so that it does not come and go.
    pub fn sustains(&self, tuning: &Tuning, segments: u32) -> bool {
        let cost = self.distant_writers * tuning.cover_write_cost as f32;
        !self.has_faded(tuning) && 2.0 * self.savings(segments) > cost
    }

    fn pages(&self) -> f32 {
        self.ascending_pages + self.descending_pages
    }

    fn savings(&self, segments: u32) -> f32 {
        self.pages() * MESSAGES_PER_SEGMENT * segments.min(MAX_SEGMENTS_COUNTED) as f32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After two minutes with so many pages and distant writers at each tick.
    fn demand(pages: u32, writers: u32) -> CoverDemand {
        let tuning = Tuning::default();
        let mut demand = CoverDemand::presumed(Instant(0), &tuning);
        for _ in 0..240 {
            demand.fade(&tuning);
            demand.add_pages(PageCounts { ascending: 0, descending: pages });
            demand.add_distant_writers(writers);
        }
        demand
    }

    #[test]
    fn a_few_scans_of_a_large_ring_do_not_send_all_its_writers_to_one_root() {
        let (tuning, now) = (Tuning::default(), Instant(120_000_000));
        assert!(demand(1, 0).justifies(now, &tuning, 10_000, 10 * 60));
        assert!(!demand(1, 0).justifies(now, &tuning, 10_000, 100 * 60));
        assert!(demand(1, 25).sustains(&tuning, 10_000) && !demand(1, 50).sustains(&tuning, 10_000));
    }

    #[test]
    fn a_cover_outlasts_a_pause_of_its_readers_but_not_their_end() {
        let (tuning, mut demand) = (Tuning::default(), demand(0, 0));
        assert!(demand.sustains(&tuning, 4));
        (0..240).for_each(|_| demand.fade(&tuning));
        assert!(!demand.sustains(&tuning, 4));
    }
}

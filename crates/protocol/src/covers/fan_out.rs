//! Visits every key of a range, a few segments at a time, however their views change meanwhile.

use std::collections::VecDeque;
use std::task::Poll;

use crate::peers::Tile;
use crate::quorum::Context;
use crate::types::{Direction, Instant, KeyRange};

const VISITS_AT_ONCE: usize = 128;

/// What a fan-out does at one segment.
pub(super) trait Visit {
    type Finding;

    /// Gives nothing if the tile has to be visited again, with whatever views are known by then.
    fn advance(&mut self, cx: &mut Context) -> Poll<Option<Self::Finding>>;
}

#[derive(Debug)]
pub(super) struct FanOut<V: Visit> {
    /// Each with the earliest time of its visit, and in that order.
    unvisited: VecDeque<(Instant, KeyRange)>,
    visits: Vec<(KeyRange, V)>,
    findings: Vec<(KeyRange, V::Finding)>,
}

impl<V: Visit> FanOut<V> {
    pub fn new(range: KeyRange) -> Self {
        Self { unvisited: [(Instant(0), range)].into(), visits: Vec::new(), findings: Vec::new() }
    }

    /// Gives the findings in key order.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        begin: impl Fn(&mut Context, &Tile) -> V,
    ) -> Poll<Vec<V::Finding>> {
        let mut index = 0;
        while index < self.visits.len() || self.begin_visit(cx, &begin) {
            let Poll::Ready(finding) = self.visits[index].1.advance(cx) else {
                index += 1;
                continue;
            };
            let (range, _) = self.visits.swap_remove(index);
            match finding {
                Some(finding) => self.findings.push((range, finding)),
                None => self.unvisited.push_back((cx.io.now + cx.io.tuning.probe_interval / 4, range)),
            }
        }
        if !self.visits.is_empty() || !self.unvisited.is_empty() {
            return Poll::Pending;
        }
        self.findings.sort_by(|(a, _), (b, _)| a.cmp(b));
        Poll::Ready(self.findings.drain(..).map(|(_, finding)| finding).collect())
    }

    /// Returns whether one more visit could begin.
    fn begin_visit(&mut self, cx: &mut Context, begin: impl Fn(&mut Context, &Tile) -> V) -> bool {
        let Some((due, range)) = self.unvisited.front_mut() else { return false };
        if self.visits.len() >= VISITS_AT_ONCE || cx.io.sleep_until(*due).is_pending() {
            return false;
        }
        let Poll::Ready(mut tiles) = cx.tile_ahead(range, Direction::Ascending, 1) else { return false };
        let tile = tiles.swap_remove(0);
        match range.without(&tile.range).next() {
            Some(rest) => *range = rest,
            None => _ = self.unvisited.pop_front(),
        }
        let visit = begin(cx, &tile);
        self.visits.push((tile.range, visit));
        true
    }
}

//! Surveys a listing whose first pages ask many segments, and begins a cover if one is worth its cost.

use std::task::{Poll, ready};

use super::demand::CoverDemand;
use super::fan_out::{FanOut, Visit};
use super::stepping::Stepping;
use crate::io::Io;
use crate::membership::{CoverStep, MAX_LISTED};
use crate::peers::Tile;
use crate::quorum::{Call, Context};
use crate::types::{Direction, KeyRange};
use crate::wire::{RangeActivity, Reply, Request};

/// A listing grows at one end if fewer than one in this many of its segments have a newer key at a border.
const RARELY: usize = 8;

#[derive(Debug)]
pub(super) struct Nomination {
    listing: KeyRange,
    demand: CoverDemand,
    fan_out: FanOut<ActivityQuery>,
    first_step: Option<Stepping>,
}

impl Nomination {
    pub fn new(listing: KeyRange, demand: CoverDemand) -> Self {
        Self { fan_out: FanOut::new(listing.clone()), listing, demand, first_step: None }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<()> {
        loop {
            if let Some(step) = &mut self.first_step {
                return step.advance(cx);
            }
            let surveyed = ready!(self.fan_out.advance(cx, ActivityQuery::begin));
            self.first_step = self.judge(cx, &surveyed);
            if self.first_step.is_none() {
                return Poll::Ready(());
            }
        }
    }

    fn judge(&self, cx: &Context, surveyed: &[RangeActivity]) -> Option<Stepping> {
        let Io { now, tuning, .. } = &cx.io;
        let is_taken = cx.peers.views.views_in(&self.listing).any(|view| {
            let listed = &view.covers.listed;
            listed.len() >= MAX_LISTED || listed.iter().any(|cover| cover.range == self.listing)
        });
        // Splits then carry the root along with the writers, and they seldom have to go out of their way.
        let direction = towards_the_past(surveyed).unwrap_or(self.demand.direction());
        let root = self.listing.front(direction);
        let distant =
            if direction == Direction::Ascending { &surveyed[1..] } else { surveyed.split_last()?.1 };
        let writers = distant.iter().map(|activity| u64::from(activity.writers_per_minute)).sum();
        let segments = surveyed.len() as u32;
        if is_taken || !self.demand.justifies(*now, tuning, segments, writers) {
            return None;
        }
        Some(Stepping::new(root.clone(), CoverStep::Begin { range: self.listing.clone(), root, segments }))
    }
}

/// The direction of a walk that begins at the end at which the listing grows, if there is such an end.
fn towards_the_past(surveyed: &[RangeActivity]) -> Option<Direction> {
    let bottom = surveyed.first()?.lowest_created;
    let top = surveyed.last()?.highest_created;
    let is_newer =
        |activity: &&RangeActivity| activity.lowest_created.max(activity.highest_created) > top.max(bottom);
    if top == bottom || surveyed.iter().filter(is_newer).count() * RARELY >= surveyed.len() {
        return None;
    }
    Some(if top > bottom { Direction::Descending } else { Direction::Ascending })
}

#[derive(Debug)]
struct ActivityQuery(Call);

impl ActivityQuery {
    fn begin(cx: &mut Context, tile: &Tile) -> Self {
        let members = cx.nearest_first(&tile.view, 0);
        let targets = members.iter().map(|member| (member.peer, Request::CoverActivity(tile.range.clone())));
        let timeout = cx.io.tuning.probe_interval;
        Self(Call::hedged(cx, &tile.view, &tile.range.start, targets, 1).with_timeout(timeout))
    }
}

impl Visit for ActivityQuery {
    type Finding = RangeActivity;

    fn advance(&mut self, cx: &mut Context) -> Poll<Option<RangeActivity>> {
        _ = ready!(self.0.poll_count(cx, 1));
        match self.0.replies().next() {
            Some(&Reply::CoverActivity(activity)) => Poll::Ready(Some(activity)),
            _ => Poll::Ready(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Timestamp;

    fn growth(created: impl Iterator<Item = u64>) -> Option<Direction> {
        let activity = |at| RangeActivity {
            writers_per_minute: 0,
            lowest_created: Timestamp(at),
            highest_created: Timestamp(at),
        };
        towards_the_past(&created.map(activity).collect::<Vec<_>>())
    }

    #[test]
    fn the_growing_end_is_found_in_spite_of_purges_and_late_writes() {
        let troubled = |at| match at {
            0..10 => 0,
            50 => 1000,
            _ => at,
        };
        assert_eq!(growth((0..100).map(troubled)), Some(Direction::Descending));
        assert_eq!(growth((0..100).rev().map(troubled)), Some(Direction::Ascending));
        assert_eq!(growth((1..100).map(|at| at * 37 % 100)), None);
    }
}

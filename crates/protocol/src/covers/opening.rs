//! Opens a cover that its root's segment has begun to list. Any node may do this, and may start again at any time.
//!
//! Every segment of the range first lists the cover too. A majority in such a view then waits for the writers that are
//! pending, since they may not have locked the root, and reports its clocks. Only then does the root's segment choose a
//! view in which the cover is open, with the highest of those clocks as its floor.

use std::task::{Poll, ready};

use super::drain::Drain;
use super::fan_out::{FanOut, Visit};
use super::stepping::Stepping;
use crate::membership::CoverStep;
use crate::peers::Tile;
use crate::quorum::Context;
use crate::types::{Bug, Key, KeyRange, Timestamp};
use crate::wire::Cover;

#[derive(Debug)]
pub(super) struct Opening {
    cover: Cover,
    fan_out: FanOut<Enlistment>,
    last_step: Option<Stepping>,
}

impl Opening {
    pub fn new(cover: Cover) -> Self {
        Self { fan_out: FanOut::new(cover.range.clone()), cover, last_step: None }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<()> {
        loop {
            if let Some(step) = &mut self.last_step {
                return step.advance(cx);
            }
            let clocks =
                ready!(self.fan_out.advance(cx, |cx, tile| Enlistment::begin(cx, tile, &self.cover)));
            let highest = clocks.into_iter().max().unwrap_or_default();
            let floor = if cx.io.planted(Bug::OpenWithoutFloor) { Timestamp::ZERO } else { highest };
            let step = CoverStep::Open { cover: self.cover.clone(), floor };
            self.last_step = Some(Stepping::new(self.cover.root.clone(), step));
        }
    }
}

/// The visit to one segment. It finds a clock only if the view lists the cover already.
#[derive(Debug)]
enum Enlistment {
    Draining(Drain),
    /// Waits until the view is known to serve, so that no ballot disturbs a segment which is in trouble.
    Probing(Drain, Key, Cover),
    Listing(Stepping),
}

impl Enlistment {
    fn begin(cx: &mut Context, tile: &Tile, cover: &Cover) -> Self {
        let Tile { range, view } = tile;
        if !view.covers.listed.contains(cover) {
            let probe = Drain::begin(cx, view, &range.start, KeyRange::NONE);
            return Self::Probing(probe, range.start.clone(), cover.clone());
        }
        let drained = if cx.io.planted(Bug::OpenWithoutDraining) { KeyRange::NONE } else { range.clone() };
        Self::Draining(Drain::begin(cx, view, &range.start, drained))
    }
}

impl Visit for Enlistment {
    type Finding = Timestamp;

    fn advance(&mut self, cx: &mut Context) -> Poll<Option<Timestamp>> {
        match self {
            Self::Draining(_) if cx.io.planted(Bug::OpenOnChosenViews) => {
                Poll::Ready(Some(cx.io.timestamp()))
            }
            Self::Draining(drain) => drain.advance(cx),
            Self::Probing(probe, key, cover) => {
                if ready!(probe.advance(cx)).is_none() {
                    return Poll::Ready(None);
                }
                *self = Self::Listing(Stepping::new(key.clone(), CoverStep::List(cover.clone())));
                self.advance(cx)
            }
            Self::Listing(step) => step.advance(cx).map(|()| None),
        }
    }
}

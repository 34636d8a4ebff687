//! Finds out whether a cover has been closed, and if so has some of its segments stop listing it.
//!
//! A majority of the root's segment must answer in a view without the cover. No reader can rely on the cover after that,
//! and their clocks are above every revision that it gave out. Later pages at those revisions may still come, so the
//! segments must write nothing at or below them.

use std::task::{Poll, ready};

use super::drain::Drain;
use super::stepping::Stepping;
use crate::membership::CoverStep;
use crate::quorum::Context;
use crate::types::{Bug, Key, KeyRange, Timestamp};
use crate::wire::Cover;

#[derive(Debug)]
pub(super) struct Unlisting {
    cover: Cover,
    /// One key of each segment.
    segments: Vec<Key>,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Starting,
    AskingRoot(Drain),
    Unlisting(Vec<Stepping>),
}

impl Unlisting {
    pub fn new(cover: Cover, segments: Vec<Key>) -> Self {
        Self { cover, segments, stage: Stage::Starting }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<()> {
        loop {
            self.stage = match &mut self.stage {
                Stage::Starting => {
                    let view = ready!(cx.view_of(&self.cover.root));
                    if cx.io.planted(Bug::UnlistOnChosenView) && view.has_closed(&self.cover) {
                        self.unlist(cx.io.timestamp())
                    } else {
                        Stage::AskingRoot(Drain::begin(cx, &view, &self.cover.root, KeyRange::NONE))
                    }
                }
                Stage::AskingRoot(drain) => match ready!(drain.advance(cx)) {
                    None => Stage::Starting,
                    Some(_) if !drain.view().has_closed(&self.cover) => return Poll::Ready(()),
                    Some(_) if cx.io.planted(Bug::UnlistWithoutFloor) => self.unlist(Timestamp::ZERO),
                    Some(clock) => self.unlist(clock),
                },
                Stage::Unlisting(steps) => {
                    steps.retain_mut(|step| step.advance(cx).is_pending());
                    return if steps.is_empty() { Poll::Ready(()) } else { Poll::Pending };
                }
            };
        }
    }

    fn unlist(&self, floor: Timestamp) -> Stage {
        let step = CoverStep::Unlist { cover: self.cover.clone(), floor };
        Stage::Unlisting(self.segments.iter().map(|key| Stepping::new(key.clone(), step.clone())).collect())
    }
}

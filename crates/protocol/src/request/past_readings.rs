//! A transaction's readings of the past, one for each timestamp that it names, side by side.

use std::collections::BTreeMap;
use std::task::Poll;

use super::counting::CountingReading;
use super::planner::Planner;
use crate::quorum::Context;
use crate::read::{Audience, Consistency, Need};
use crate::types::trace::Stage;
use crate::types::{Refusal, Timestamp};

const FEWEST_AT_ONCE: usize = 8;
const MOST_AT_ONCE: usize = 512;
/// One more reading is let in for each that has found less than this, so that large replies come a few at a time.
const SMALL_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub(super) struct PastReadings {
    unread: BTreeMap<Timestamp, Vec<Need>>,
    open: Vec<CountingReading>,
    window: usize,
}

impl PastReadings {
    pub fn new(unread: BTreeMap<Timestamp, Vec<Need>>) -> Self {
        Self { unread, open: Vec::new(), window: FEWEST_AT_ONCE }
    }

    pub fn bytes_held(&self) -> usize {
        self.open.iter().map(CountingReading::bytes_held).sum()
    }

    pub fn waits_in(&self) -> Stage {
        self.open.first().map_or(Stage::Read, CountingReading::waits_in)
    }

    pub fn advance(&mut self, cx: &mut Context, planner: &mut Planner) -> Poll<Result<(), Refusal>> {
        let mut index = 0;
        while index < self.open.len() || self.begin_another(cx, planner) {
            let Poll::Ready(findings) = self.open[index].advance(cx)? else {
                index += 1;
                continue;
            };
            let is_small = findings.facts.values().map(|seen| seen.bytes).sum::<usize>() < SMALL_BYTES;
            self.window =
                if is_small { self.window + 1 } else { self.window / 2 }.clamp(FEWEST_AT_ONCE, MOST_AT_ONCE);
            planner.learn(self.open.swap_remove(index).consistency(), findings);
        }
        match self.open.is_empty() {
            true => Poll::Ready(Ok(())),
            false if self.bytes_held() >= planner.room(&cx.io.tuning) => Poll::Ready(Err(Refusal::TooLarge)),
            false => Poll::Pending,
        }
    }

    fn begin_another(&mut self, cx: &mut Context, planner: &Planner) -> bool {
        let Some(next) = self.unread.first_entry().filter(|_| self.open.len() < self.window) else {
            return false;
        };
        let (at, mut needs) = next.remove_entry();
        needs.sort();
        needs.dedup();
        let consistency = Consistency::At(at);
        self.open.push(CountingReading::new(
            cx,
            consistency,
            needs,
            Vec::new(),
            Audience::OneClient,
            planner.room(&cx.io.tuning),
        ));
        true
    }
}

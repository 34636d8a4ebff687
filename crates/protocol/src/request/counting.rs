//! A transaction's reading, in which long ranges are counted by their replicas.
//!
//! A count begins as a short page, which fixes its timestamp and is all that a small range takes. A range that is to be deleted
//! is counted beside its reading once that has grown long, so that one which no commit could hold is refused early.

use std::task::{Poll, ready};

use super::range_count::{RangeCount, beyond};
use crate::quorum::Context;
use crate::read::{Audience, Consistency, Findings, Need, Reading};
use crate::types::api::MAX_COMMIT_BYTES;
use crate::types::trace::Stage;
use crate::types::{Detail, Instant, KeyRange, Refusal};

/// The first page has this share of the rows that a replica counts for one reply.
const FIRST_PAGE_SHARE: usize = 256;

#[derive(Debug)]
pub(super) struct CountingReading {
    reading: Reading,
    began: Instant,
    /// The counts of which the reading gives only the first page.
    counts: Vec<Need>,
    doomed: Vec<KeyRange>,
    /// Of one of `doomed` while the reading lasts, and then of the last of `counts`.
    count: Option<Box<RangeCount>>,
    findings: Option<Findings>,
}

impl CountingReading {
    /// The transaction deletes the ranges that are `doomed`.
    pub fn new(
        cx: &mut Context,
        consistency: Consistency,
        mut needs: Vec<Need>,
        doomed: Vec<KeyRange>,
        audience: Audience,
        max_bytes: usize,
    ) -> Self {
        let is_count = |need: &&mut Need| {
            need.detail == Detail::Count
                && need.range.only_key().is_none()
                && consistency != Consistency::Latest
        };
        let counts = needs
            .iter_mut()
            .filter(is_count)
            .map(|need| std::mem::replace(need, first_page(cx, need)))
            .collect();
        let reading = Reading::new(cx, consistency, needs, audience, max_bytes);
        Self { reading, began: cx.io.now, counts, doomed, count: None, findings: None }
    }

    pub fn consistency(&self) -> Consistency {
        self.reading.consistency
    }

    pub fn waits_in(&self) -> Stage {
        if self.findings.is_some() { Stage::ReadMore } else { self.reading.waits_in() }
    }

    pub fn bytes_held(&self) -> usize {
        self.reading.bytes_held()
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Result<Findings, Refusal>> {
        if self.findings.is_none() {
            let Poll::Ready(findings) = self.reading.advance(cx)? else {
                return if self.deletes_too_much(cx) {
                    Poll::Ready(Err(Refusal::TooLarge))
                } else {
                    Poll::Pending
                };
            };
            (self.findings, self.count) = (Some(findings), None);
        }
        while let (Some(Findings { facts, marked, .. }), Some(need)) =
            (&mut self.findings, self.counts.last())
        {
            cx.io.hold_if_slow(*marked, self.began);
            let page = first_page(cx, need);
            let rest = || Box::new(RangeCount::new(beyond(&need.range, &facts[&page].covered), *marked));
            let count = self.count.get_or_insert_with(rest);
            ready!(count.advance(cx))?;
            let mut seen = facts.remove(&page).expect("a reading meets every need");
            (seen.live, seen.covered) = (seen.live + count.tally.keys, need.range.clone());
            facts.insert(need.clone(), seen);
            // A transaction may count one range many times.
            self.counts.retain(|need| !facts.contains_key(need));
            self.count = None;
        }
        Poll::Ready(Ok(self.findings.take().expect("the reading has ended")))
    }

    fn deletes_too_much(&mut self, cx: &mut Context) -> bool {
        loop {
            let Some(count) = &mut self.count else {
                let is_long = |_: &mut _| self.reading.bytes_held() > cx.io.tuning.chunk_bytes;
                let Some(range) = self.doomed.pop_if(is_long) else { return false };
                self.count = Some(Box::new(RangeCount::new(range, cx.io.timestamp())));
                continue;
            };
            let is_pending = count.advance(cx).is_pending();
            // A commit has each deleted key twice: as read, and as written.
            let is_too_much = count.tally.bytes > MAX_COMMIT_BYTES / 2;
            if is_pending || is_too_much {
                return is_too_much;
            }
            self.count = None;
        }
    }
}

fn first_page(cx: &Context, count: &Need) -> Need {
    Need { limit: cx.io.tuning.count_rows.div_ceil(FIRST_PAGE_SHARE), ..count.clone() }
}

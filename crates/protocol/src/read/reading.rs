//! Reads a set of ranges from majorities in two steps: it chooses a timestamp, and then reads at it.
//!
//! Only a snapshot of the present has to work for its timestamp. Any other reading begins with the second step.

use std::task::{Poll, ready};

use super::facts::{Facts, Need};
use super::paging::Paging;
use super::round::Routing;
use super::scan::Scan;
use super::snapshot::TimestampChoice;
use crate::quorum::Context;
use crate::types::trace::Stage;
use crate::types::{Bug, Instant, Refusal, Timestamp};
use crate::wire::ReadMode;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Consistency {
    /// Each key as it was at some instant during the reading.
    Latest,
    /// The newest versions that are stored, which may lack those of commits that have not been applied yet.
    Committed,
    /// All keys as they were at one instant during the reading.
    Snapshot,
    At(Timestamp),
}

/// Who is waiting for a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Audience {
    OneClient,
    /// Other nodes, whose reads of a popular page it serves together.
    Peers,
}

#[derive(Debug)]
pub(crate) struct Findings {
    pub facts: Facts,
    /// The timestamp at which the facts have been marked.
    pub marked: Timestamp,
    /// Whether a replica has said that its readers keep asking for this range, and keep meeting writers there.
    pub is_popular: bool,
}

#[derive(Debug)]
enum Step {
    Choosing(Box<TimestampChoice>),
    Paging(Paging),
}

#[derive(Debug)]
pub(crate) struct Reading {
    pub consistency: Consistency,
    scans: Vec<Scan>,
    routing: Routing,
    began: Instant,
    max_bytes: usize,
    is_popular: bool,
    step: Step,
}

impl Reading {
    /// It ends as too large once its rows take more than `max_bytes`.
    pub fn new(
        cx: &mut Context,
        consistency: Consistency,
        needs: impl IntoIterator<Item = Need>,
        audience: Audience,
        max_bytes: usize,
    ) -> Self {
        let scans: Vec<Scan> = needs.into_iter().map(Scan::new).collect();
        let is_shared = audience == Audience::Peers;
        let routing =
            Routing { rotation: cx.io.rng.usize(..1 << 16), values_from_all: false, is_narrow: false };
        let step = match consistency {
            Consistency::Latest => {
                Step::Paging(Paging::new(cx.io.timestamp(), ReadMode::Latest, routing, None, max_bytes))
            }
            Consistency::Committed => {
                Step::Paging(Paging::new(cx.io.timestamp(), ReadMode::Committed, routing, None, max_bytes))
            }
            Consistency::At(at) => Step::Paging(Paging::new(at, ReadMode::Past, routing, None, max_bytes)),
            Consistency::Snapshot if scans.iter().all(Scan::is_done) || cx.io.planted(Bug::TrustOneRound) => {
                Step::Paging(Paging::new(
                    cx.io.timestamp(),
                    ReadMode::Latest,
                    routing,
                    Some(cx.io.now),
                    max_bytes,
                ))
            }
            Consistency::Snapshot => {
                Step::Choosing(Box::new(TimestampChoice::new(cx.io.now, routing, is_shared)))
            }
        };
        Self { consistency, scans, routing, began: cx.io.now, max_bytes, is_popular: false, step }
    }

    pub fn waits_in(&self) -> Stage {
        match &self.step {
            Step::Choosing(choice) => choice.waits_in(),
            Step::Paging(paging) => paging.waits_in(),
        }
    }

    pub fn bytes_held(&self) -> usize {
        self.bytes_in_round() + if let Step::Paging(paging) = &self.step { paging.bytes } else { 0 }
    }

    fn bytes_in_round(&self) -> usize {
        match &self.step {
            Step::Choosing(choice) => choice.bytes_held(),
            Step::Paging(paging) => paging.bytes_in_round(),
        }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Result<Findings, Refusal>> {
        // A round may ask a thousand views, and each member's reply may have a value of the largest size.
        if !self.routing.is_narrow && self.bytes_in_round() > cx.io.tuning.read_memory_bytes / 2 {
            self.routing.is_narrow = true;
            match &mut self.step {
                Step::Choosing(choice) => choice.narrow(),
                Step::Paging(paging) => paging.narrow(),
            }
        }
        loop {
            match &mut self.step {
                Step::Choosing(choice) => {
                    let chosen = ready!(choice.advance(cx, &self.scans))?;
                    let mut paging = Paging::new(
                        chosen.at,
                        ReadMode::Past,
                        self.routing,
                        Some(self.began),
                        self.max_bytes,
                    );
                    paging.first_round = chosen.first_pages;
                    self.is_popular = chosen.is_popular;
                    self.step = Step::Paging(paging);
                }
                Step::Paging(paging) => {
                    ready!(paging.advance(cx, &mut self.scans))?;
                    return Poll::Ready(Ok(Findings {
                        facts: self.scans.drain(..).map(Scan::finish).collect(),
                        marked: paging.at,
                        is_popular: self.is_popular,
                    }));
                }
            }
        }
    }
}

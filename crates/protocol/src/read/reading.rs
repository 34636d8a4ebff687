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
    is_popular: bool,
    step: Step,
}

impl Reading {
    pub fn new(
        cx: &mut Context,
        consistency: Consistency,
        needs: impl IntoIterator<Item = Need>,
        audience: Audience,
    ) -> Self {
        let scans: Vec<Scan> = needs.into_iter().map(Scan::new).collect();
        let is_shared = audience == Audience::Peers;
        let routing = Routing { rotation: cx.io.rng.usize(..1 << 16), values_from_all: false };
        let step = match consistency {
            Consistency::Latest => {
                Step::Paging(Paging::new(cx.io.timestamp(), ReadMode::Latest, routing, None))
            }
            Consistency::At(at) => Step::Paging(Paging::new(at, ReadMode::Past, routing, None)),
            Consistency::Snapshot if scans.iter().all(Scan::is_done) || cx.io.planted(Bug::TrustOneRound) => {
                Step::Paging(Paging::new(cx.io.timestamp(), ReadMode::Latest, routing, Some(cx.io.now)))
            }
            Consistency::Snapshot => {
                Step::Choosing(Box::new(TimestampChoice::new(cx.io.now, routing, is_shared)))
            }
        };
        Self { consistency, scans, routing, began: cx.io.now, is_popular: false, step }
    }

    pub fn waits_in(&self) -> Stage {
        match &self.step {
            Step::Choosing(choice) => choice.waits_in(),
            Step::Paging(paging) => paging.waits_in(),
        }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Result<Findings, Refusal>> {
        loop {
            match &mut self.step {
                Step::Choosing(choice) => {
                    let chosen = ready!(choice.advance(cx, &self.scans))?;
                    let mut paging = Paging::new(chosen.at, ReadMode::Past, self.routing, Some(self.began));
                    if let Some(round) = chosen.first_pages {
                        paging.take_pages(&mut cx.io, &mut self.scans, round)?;
                    }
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

//! A client's request, from its first read to its answer.
//!
//! Execution is optimistic: read what the transaction needs, work out its effects, and commit them
//! on condition that the reads still hold. A transaction that turns out to write nothing takes no
//! locks, so its reads must have come from one instant.

mod evaluate;
mod pages;
mod reading;
mod snapshot;

use std::collections::BTreeSet;
use std::task::{Poll, ready};
use std::time::Duration;

use evaluate::{Evaluation, Facts, Need, evaluate};
use reading::{Consistency, Reading};
pub(crate) use snapshot::SharedSnapshots;

use crate::api::{Answer, Outcome, Refusal, Transaction};
use crate::commit::{Commit, Failure, Finisher};
use crate::runtime::{Context, RequestId};
use crate::time::{Instant, Timestamp};

/// A timestamp further ahead than this cannot have been handed out.
const FURTHEST_AHEAD: Duration = Duration::from_secs(5);
const LONGEST_BACKOFF: Duration = Duration::from_millis(250);

#[derive(Debug)]
enum Stage {
    Evaluating,
    Reading(Reading),
    Committing(Box<Commit>, Timestamp, Outcome),
    Resting(Instant),
}

/// How the facts about the present were read.
#[derive(Clone, Copy, Debug)]
struct Basis {
    consistency: Consistency,
    marked: Timestamp,
}

#[derive(Debug)]
pub(crate) struct Operation {
    pub request: RequestId,
    transaction: Transaction,
    deadline: Instant,
    /// All that any evaluation so far has asked of the present. It is always read together.
    needs: BTreeSet<Need>,
    facts: Facts,
    basis: Option<Basis>,
    conflicts: u32,
    /// How often a commit came too late for a reader's mark, and the highest such mark.
    overtaken: (u32, Timestamp),
    stage: Stage,
}

impl Operation {
    pub fn new(request: RequestId, transaction: Transaction, deadline: Instant) -> Self {
        let (needs, facts, overtaken) = Default::default();
        Self {
            request,
            transaction,
            deadline,
            needs,
            facts,
            basis: None,
            conflicts: 0,
            overtaken,
            stage: Stage::Evaluating,
        }
    }

    /// What is left to do about each commit attempt goes to `finishers`.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        finishers: &mut Vec<Finisher>,
    ) -> Poll<Result<Answer, Refusal>> {
        if cx.reached(self.deadline) {
            return Poll::Ready(Err(match std::mem::replace(&mut self.stage, Stage::Evaluating) {
                Stage::Committing(commit, ..) => {
                    finishers.push(commit.abandon());
                    Refusal::OutcomeUnknown
                }
                _ => Refusal::Unavailable,
            }));
        }
        loop {
            match &mut self.stage {
                Stage::Evaluating => {
                    if let Some(answer) = ready!(self.evaluate(cx))? {
                        return Poll::Ready(Ok(answer));
                    }
                    continue;
                }
                Stage::Reading(reading) => match (ready!(reading.advance(cx)), reading.consistency) {
                    (Ok((facts, marked)), consistency) => {
                        self.facts.extend(facts);
                        if !matches!(consistency, Consistency::At(_)) {
                            self.basis = Some(Basis { consistency, marked });
                        }
                    }
                    (Err(Refusal::Collected), Consistency::Snapshot) => self.forget_present(),
                    (Err(refusal), _) => return Poll::Ready(Err(refusal)),
                },
                Stage::Committing(commit, at, outcome) => {
                    let (result, finisher) = ready!(commit.advance(cx));
                    finishers.extend(finisher);
                    match result {
                        Ok(()) => {
                            let effects = std::mem::take(&mut outcome.effects);
                            return Poll::Ready(Ok(Answer {
                                timestamp: *at,
                                outcome: Outcome { effects, ..*outcome },
                            }));
                        }
                        Err(Failure::Forgotten) => return Poll::Ready(Err(Refusal::OutcomeUnknown)),
                        Err(Failure::Aborted { mark }) => self.retry(cx, mark),
                    }
                    continue;
                }
                Stage::Resting(until) if cx.reached(*until) => {}
                Stage::Resting(_) => return Poll::Pending,
            }
            self.stage = Stage::Evaluating;
        }
    }

    /// Gives the answer if the facts suffice for it, and otherwise sets the next stage.
    fn evaluate(&mut self, cx: &mut Context) -> Poll<Result<Option<Answer>, Refusal>> {
        let at = self.commit_timestamp(cx);
        let Evaluation { result, missing, used, writes } = evaluate(&self.transaction, &self.facts, at);
        if let Some(past) = missing.iter().find_map(|need| need.at) {
            let needs = missing.into_iter().filter(|need| need.at == Some(past));
            self.stage = ready!(read_past(cx, past, needs))?;
            return Poll::Ready(Ok(None));
        }
        if !missing.is_empty() {
            self.needs.extend(missing);
            let is_one_key = self.needs.iter().all(|need| {
                need.range.only_key().is_some()
                    && Some(&need.range) == self.needs.first().map(|first| &first.range)
            });
            let validated_later = self.basis.is_none() && self.transaction.may_write();
            self.read_present(
                cx,
                if is_one_key || validated_later { Consistency::Latest } else { Consistency::Snapshot },
            );
            return Poll::Ready(Ok(None));
        }
        let present = || used.iter().filter(|(need, _)| need.at.is_none());
        if result.is_ok() && !writes.is_empty() {
            let reads: Vec<_> = present().map(|(_, seen)| seen.observation()).collect();
            let commit = ready!(Commit::begin(cx, at, &reads, &writes));
            self.stage = Stage::Committing(Box::new(commit), at, result?);
            return Poll::Ready(Ok(None));
        }
        // One key's newest version is always the truth at some instant during its read.
        let is_one_key = present().count() <= 1 && present().all(|(need, _)| need.range.only_key().is_some());
        let timestamp = match self.basis.filter(|_| present().next().is_some()) {
            Some(Basis { consistency: Consistency::Latest, .. }) if !is_one_key => {
                self.read_present(cx, Consistency::Snapshot);
                return Poll::Ready(Ok(None));
            }
            Some(Basis { marked, .. }) => present().map(|(_, seen)| seen.newest).fold(marked, Timestamp::max),
            None => used.keys().filter_map(|need| need.at).max().unwrap_or_else(|| reading::recent(cx)),
        };
        Poll::Ready(result.map(|outcome| Some(Answer { timestamp, outcome })))
    }

    fn read_present(&mut self, cx: &mut Context, consistency: Consistency) {
        let needs = self
            .needs
            .iter()
            .filter(|need| !need.with_values().is_some_and(|fuller| self.needs.contains(&fuller)));
        self.stage = Stage::Reading(Reading::new(cx, consistency, needs.cloned()));
        self.forget_present();
    }

    fn forget_present(&mut self) {
        self.facts.retain(|need, _| need.at.is_some());
    }

    /// Above all that was read. A commit that readers keep overtaking aims ever further ahead.
    fn commit_timestamp(&self, cx: &mut Context) -> Timestamp {
        let (times, mark) = self.overtaken;
        let unit = cx.detector.slow_round_trip() + Duration::from_millis(2);
        let lead = times.checked_sub(2).map_or(Duration::ZERO, |doublings| unit * (1 << doublings.min(8)));
        let newest = self.facts.values().map(|seen| seen.newest).fold(mark, Timestamp::max);
        newest.next().max(cx.timestamp() + lead.min(Duration::from_secs(1)))
    }

    fn retry(&mut self, cx: &mut Context, mark: Option<Timestamp>) {
        self.forget_present();
        self.basis = None;
        self.stage = match mark {
            Some(mark) => {
                self.overtaken = (self.overtaken.0 + 1, self.overtaken.1.max(mark));
                Stage::Evaluating
            }
            None => {
                self.conflicts += 1;
                let unit = cx.detector.slow_round_trip() + Duration::from_millis(1);
                Stage::Resting(cx.now + cx.jitter((unit * (1 << self.conflicts.min(8))).min(LONGEST_BACKOFF)))
            }
        };
    }
}

fn read_past(
    cx: &mut Context,
    at: Timestamp,
    needs: impl Iterator<Item = Need>,
) -> Poll<Result<Stage, Refusal>> {
    // Until this node has heard from the ring, its clock may be too far off to judge a timestamp.
    ready!(cx.view_of(&Default::default()));
    let now = cx.timestamp();
    Poll::Ready(if at > now + FURTHEST_AHEAD {
        Err(Refusal::Future)
    } else if at < now - cx.tuning.history {
        Err(Refusal::Collected)
    } else if at > now {
        // A mark in the future would turn writers away, so wait for it to come.
        Ok(Stage::Resting(cx.now + Duration::from_micros(at.0 - now.0)))
    } else {
        Ok(Stage::Reading(Reading::new(cx, Consistency::At(at), needs)))
    })
}

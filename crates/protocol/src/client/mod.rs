//! A client's request, from its first read to its answer.
//!
//! A transaction reads what it needs, works out its effects, and commits them on condition that the
//! reads still hold. If its writes do not depend on what is there, it takes its locks first and
//! learns what is there on the way. One that turns out to write nothing takes no locks, so its
//! reads must have come from one instant.

mod cut;
mod evaluate;
mod facts;
mod fence_request;
mod fetch;
mod pages;
mod paging;
mod pass;
mod reading;
mod round;
mod scan;
mod shared_page;
mod sharing;
mod snapshot;
mod timestamp_choice;

use std::collections::BTreeSet;
use std::task::{Poll, ready};
use std::time::Duration;

use evaluate::{Evaluation, evaluate};
use facts::{Facts, Need};
pub(crate) use fetch::Fetch;
use pass::Pass;
use reading::{Audience, Consistency, Findings, Reading};
pub(crate) use shared_page::SharedPage;
use sharing::Errand;
pub(crate) use sharing::PopularPages;
pub(crate) use snapshot::SharedSnapshots;

use crate::api::{Answer, Outcome, Refusal, Transaction};
use crate::commit::{Commit, Failure, Finisher, Lineage, Locked, Locking, Thwarted};
use crate::events::Event;
use crate::keys::KeyRange;
use crate::replica::{Share, TxnId};
use crate::runtime::{Context, RequestId};
use crate::time::{Instant, Timestamp};

/// A timestamp further ahead than this cannot have been handed out.
const FURTHEST_AHEAD: Duration = Duration::from_secs(5);
/// From this far ahead on, it may be this node's clock that is wrong.
const DOUBTFULLY_AHEAD: Duration = Duration::from_millis(100);
const LONGEST_BACKOFF: Duration = Duration::from_millis(250);
const WAIT_AT_THE_DOOR: Duration = Duration::from_millis(100);

/// What a transaction will answer, and what its keys inherit, if it commits.
type Effects = (Outcome, Vec<Lineage>);

#[derive(Debug)]
enum Stage {
    /// Under overload, a node's only request waits where others are refused: its client is no flood.
    /// So does a bulk write, which is dear to send again.
    Arriving {
        may_wait: bool,
    },
    Waiting(Instant),
    Sharing(Errand),
    Evaluating,
    /// A read whose only use is to hear a majority's clocks, which a node that has just started has not.
    AskingTheTime(Reading),
    Reading(Reading),
    /// The effects of a blind attempt are not known yet.
    Locking(Locking, Option<Effects>),
    Committing(Commit, Outcome),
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
    /// What to lock without reading first, for as long as that seems likely to work.
    blind_share: Option<Share>,
    pass: Option<Pass>,
    /// All that any evaluation so far has asked of the present. It is always read together.
    needs: BTreeSet<Need>,
    facts: Facts,
    basis: Option<Basis>,
    first_tried: Option<Timestamp>,
    conflicts: u32,
    has_asked_the_time: bool,
    is_for_peers: bool,
    stage: Stage,
}

impl Operation {
    pub fn admit(
        cx: &mut Context,
        request: RequestId,
        transaction: Transaction,
        deadline: Instant,
        is_alone: bool,
    ) -> Result<Self, Refusal> {
        let pass = Pass::for_bulk(cx, &transaction, deadline);
        if pass.as_ref().is_some_and(|pass| !cx.backlog.takes_bulk(request, pass.cost)) {
            return Err(Refusal::Overloaded);
        }
        let stage = Stage::Arriving { may_wait: is_alone || pass.is_some() };
        Ok(Self { pass, ..Self::new(request, transaction, deadline, stage) })
    }

    fn new(request: RequestId, transaction: Transaction, deadline: Instant, stage: Stage) -> Self {
        let (blind_share, (needs, facts)) = (transaction.blind_share(), Default::default());
        Self {
            request,
            transaction,
            deadline,
            blind_share,
            pass: None,
            needs,
            facts,
            basis: None,
            first_tried: None,
            conflicts: 0,
            has_asked_the_time: false,
            is_for_peers: false,
            stage,
        }
    }

    /// A read that other nodes have admitted already. Its answer goes to them, so it needs no id.
    fn for_peers(transaction: Transaction, deadline: Instant) -> Self {
        Self { is_for_peers: true, ..Self::new(RequestId(0), transaction, deadline, Stage::Evaluating) }
    }

    /// What is left to do about each commit attempt goes to `finishers`.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        finishers: &mut Vec<Finisher>,
    ) -> Poll<Result<Answer, Refusal>> {
        let polled = self.go_on(cx, finishers);
        if let Some(pass) = &mut self.pass {
            // It must not keep others waiting while it waits for another segment.
            let is_needed = match &self.stage {
                Stage::Evaluating => true,
                Stage::Locking(locking, _) => !locking.has_locked(&pass.key),
                _ => false,
            };
            if polled.is_ready() || !is_needed {
                pass.hand_back(cx);
            }
        }
        polled
    }

    fn go_on(&mut self, cx: &mut Context, finishers: &mut Vec<Finisher>) -> Poll<Result<Answer, Refusal>> {
        if cx.sleep_until(self.deadline).is_ready() {
            return Poll::Ready(Err(self.give_up(cx, finishers)));
        }
        loop {
            self.stage = match &mut self.stage {
                Stage::Arriving { .. } if !cx.sheds(self.transaction.ranges()) => {
                    Errand::begin(cx, &self.transaction).map_or(Stage::Evaluating, Stage::Sharing)
                }
                Stage::Arriving { may_wait: true } => Stage::Waiting(cx.now + WAIT_AT_THE_DOOR),
                Stage::Arriving { may_wait: false } => return Poll::Ready(Err(Refusal::Overloaded)),
                Stage::Waiting(until) if cx.sleep_until(*until).is_ready() => {
                    Stage::Arriving { may_wait: true }
                }
                Stage::Sharing(errand) => match ready!(errand.advance(cx)) {
                    Some(answer) => return Poll::Ready(Ok(answer)),
                    None => Stage::Evaluating,
                },
                Stage::Evaluating => match ready!(self.evaluate(cx))? {
                    Ok(stage) => stage,
                    Err(answer) => return Poll::Ready(Ok(answer)),
                },
                Stage::AskingTheTime(reading) => {
                    self.has_asked_the_time = ready!(reading.advance(cx)).is_ok();
                    Stage::Evaluating
                }
                Stage::Reading(reading) => {
                    match (ready!(reading.advance(cx)), reading.consistency) {
                        (Ok(Findings { facts, .. }), Consistency::At(_)) => self.facts.extend(facts),
                        (Ok(Findings { facts, marked, has_read_a_stamper }), consistency) => {
                            if has_read_a_stamper && let Some(read) = sharing::only_page(&self.transaction) {
                                cx.popular_pages.note(cx.now, read);
                            }
                            self.facts.extend(facts);
                            self.basis = Some(Basis { consistency, marked });
                        }
                        (Err(Refusal::Collected), Consistency::Snapshot) => {}
                        (Err(refusal), _) => return Poll::Ready(Err(refusal)),
                    }
                    Stage::Evaluating
                }
                Stage::Locking(locking, effects) => match ready!(locking.advance(cx)) {
                    Ok(locked) => match effects.take().or_else(|| self.effects_under(&locked)) {
                        Some((outcome, lineages)) => {
                            Stage::Committing(Commit::begin(cx, locked, &lineages), outcome)
                        }
                        None => {
                            locked.abort(cx);
                            self.blind_share = None;
                            Stage::Evaluating
                        }
                    },
                    Err(thwarted) => {
                        locking.abort(cx);
                        if thwarted == Thwarted::NoRoom {
                            return Poll::Ready(Err(Refusal::NoRoom));
                        }
                        self.retry(cx, thwarted)
                    }
                },
                Stage::Committing(commit, outcome) => {
                    let (result, finisher) = ready!(commit.advance(cx));
                    finishers.extend(finisher);
                    match result {
                        Ok(timestamp) => {
                            cx.count(Event::Committed);
                            return Poll::Ready(Ok(Answer {
                                timestamp,
                                outcome: outcome.take_committed_at(timestamp),
                            }));
                        }
                        Err(Failure::Forgotten) => return Poll::Ready(Err(Refusal::OutcomeUnknown)),
                        Err(Failure::Aborted) => self.retry(cx, Thwarted::Conflict),
                    }
                }
                // Another attempt costs as much as a new request, so it passes the same door.
                Stage::Resting(until) if cx.sleep_until(*until).is_ready() => {
                    Stage::Arriving { may_wait: true }
                }
                Stage::Waiting(_) | Stage::Resting(_) => return Poll::Pending,
            };
        }
    }

    /// The commit that it is still trying to decide.
    pub fn attempt(&self) -> Option<TxnId> {
        match &self.stage {
            Stage::Locking(locking, _) => Some(locking.id),
            Stage::Committing(commit, _) => Some(commit.id),
            _ => None,
        }
    }

    fn give_up(&self, cx: &mut Context, finishers: &mut Vec<Finisher>) -> Refusal {
        match &self.stage {
            Stage::Waiting(_) => return Refusal::Overloaded,
            Stage::Evaluating if self.pass.as_ref().is_some_and(Pass::is_queued) => {
                return Refusal::Overloaded;
            }
            Stage::Locking(locking, _) => locking.abort(cx),
            Stage::Committing(commit, _) if let Some(finisher) = commit.abandon(cx) => {
                finishers.push(finisher);
                return Refusal::OutcomeUnknown;
            }
            _ => {}
        }
        Refusal::Unavailable
    }

    /// Gives the next stage, or else the answer if the facts suffice for it.
    fn evaluate(&mut self, cx: &mut Context) -> Poll<Result<Result<Stage, Answer>, Refusal>> {
        let go_on = |stage| Poll::Ready(Ok(Ok(stage)));
        let mut lock = |cx: &mut Context, share: &Share, is_blind| {
            if let Some(pass) = &mut self.pass {
                ready!(pass.obtain(cx, &self.transaction))?;
            }
            Locking::begin(cx, share, is_blind, &mut self.first_tried).map(Ok::<_, Refusal>)
        };
        if let Some(share) = &self.blind_share {
            return go_on(Stage::Locking(ready!(lock(cx, share, true))?, None));
        }
        let Evaluation { result, missing, used, writes, lineages } = evaluate(&self.transaction, &self.facts);
        if let Some((past, need)) = missing.iter().find_map(|need| Some((need.at?, need))) {
            if !self.has_asked_the_time && past > cx.timestamp() + DOUBTFULLY_AHEAD {
                let first_key = [need.first_key_now()].into_iter();
                return go_on(Stage::AskingTheTime(Reading::new(
                    cx,
                    Consistency::Latest,
                    first_key,
                    Audience::OneClient,
                )));
            }
            return go_on(read_past(cx, past, missing.into_iter().filter(|need| need.at == Some(past)))?);
        }
        if !missing.is_empty() {
            self.needs.extend(missing);
            let first_key = self.needs.first().and_then(|need| need.range.only_key());
            let is_one_key =
                first_key.is_some() && self.needs.iter().all(|need| need.range.only_key() == first_key);
            let is_validated_later = self.basis.is_none() && self.transaction.may_write();
            return go_on(self.read_present(
                cx,
                if is_one_key || is_validated_later { Consistency::Latest } else { Consistency::Snapshot },
            ));
        }
        let present = || used.iter().filter(|(need, _)| need.at.is_none());
        if result.is_ok() && !writes.is_empty() {
            let share = Share {
                scope: KeyRange::ALL,
                reads: present().map(|(_, seen)| seen.observation()).collect(),
                writes,
            };
            return go_on(Stage::Locking(ready!(lock(cx, &share, false))?, Some((result?, lineages))));
        }
        // One key's newest version is always the truth at some instant during its read.
        let is_one_key = present().count() <= 1 && present().all(|(need, _)| need.range.only_key().is_some());
        let timestamp = match self.basis.filter(|_| present().next().is_some()) {
            Some(Basis { consistency: Consistency::Latest, .. }) if !is_one_key => {
                return go_on(self.read_present(cx, Consistency::Snapshot));
            }
            Some(Basis { marked, .. }) => present().map(|(_, seen)| seen.newest).fold(marked, Timestamp::max),
            None => used.keys().filter_map(|need| need.at).max().unwrap_or_else(|| cx.timestamp()),
        };
        Poll::Ready(result.map(|outcome| Err(Answer { timestamp, outcome })))
    }

    /// What the transaction does, given what its locks have found; nothing if that is not what was locked for.
    fn effects_under(&self, locked: &Locked) -> Option<Effects> {
        let facts: Facts = locked.found().map(|(key, version)| evaluate::fact_about(key, version)).collect();
        let Evaluation { result, missing, writes, lineages, .. } = evaluate(&self.transaction, &facts);
        let is_as_planned = missing.is_empty() && writes.len() == self.blind_share.as_ref()?.writes.len();
        Some((result.ok().filter(|outcome| outcome.conditions_held && is_as_planned)?, lineages))
    }

    fn read_present(&mut self, cx: &mut Context, consistency: Consistency) -> Stage {
        self.facts.retain(|need, _| need.at.is_some());
        let is_implied = |need: &Need| need.with_values().is_some_and(|fuller| self.needs.contains(&fuller));
        let needs = self.needs.iter().filter(|need| !is_implied(need)).cloned();
        let audience = if self.is_for_peers { Audience::Peers } else { Audience::OneClient };
        Stage::Reading(Reading::new(cx, consistency, needs, audience))
    }

    fn retry(&mut self, cx: &mut Context, thwarted: Thwarted) -> Stage {
        cx.count(Event::Aborted);
        self.facts.retain(|need, _| need.at.is_some());
        self.basis = None;
        if thwarted == Thwarted::Superseded {
            return Stage::Evaluating;
        }
        // Reading first finds a lost race, or waits for an absent segment, without holding anyone up.
        self.blind_share
            .take_if(|_| thwarted == Thwarted::Silence || !self.transaction.conditions.is_empty());
        self.conflicts += 1;
        let unit = cx.detector.slow_round_trip() + Duration::from_millis(1);
        Stage::Resting(cx.now + cx.jitter((unit * (1 << self.conflicts.min(8))).min(LONGEST_BACKOFF)))
    }
}

fn read_past(cx: &mut Context, at: Timestamp, needs: impl Iterator<Item = Need>) -> Result<Stage, Refusal> {
    let now = cx.timestamp();
    if at > now + FURTHEST_AHEAD {
        Err(Refusal::Future)
    } else if at < cx.oldest_kept() {
        Err(Refusal::Collected)
    } else if at > now {
        // Marking it now would let any client push the ring's clock ahead.
        Ok(Stage::Resting(cx.now + Duration::from_micros(at.0 - now.0)))
    } else {
        Ok(Stage::Reading(Reading::new(cx, Consistency::At(at), needs, Audience::OneClient)))
    }
}

//! A coordinator's side of a combined write: it sends the write once, and finds out what has become of it.
//!
//! If the combiner does not say, the coordinator locks the write's ticket. A tombstone there has the revision at which the write
//! has run, and its result follows from the rows just before. Otherwise the coordinator revokes the ticket, by writing the tombstone.

use std::collections::BTreeSet;
use std::task::{Poll, ready};
use std::time::Duration;

use super::routing::Route;
use crate::quorum::Context;
use crate::read::{Audience, Consistency, Facts, Reading};
use crate::request::backoff::backoff;
use crate::request::evaluate::{Evaluation, evaluate};
use crate::txn::{Attempt, Commit, Failure, Finisher, Locked, Locking, Uploads};
use crate::types::{
    Answer, Bug, Event, Instant, MAX_ANSWER_BYTES, Refusal, RefusalReason, Timestamp, Transaction,
};
use crate::wire::{CallId, CombineRequest, Combined, Message, Reply, Ticket, TxnId, TxnPart};

pub(in crate::request) enum Forwarded {
    Ran(Result<Answer, Refusal>),
    /// It has not run and never will, so it may be tried again.
    Returned {
        suits_a_batch: bool,
    },
    Refused(RefusalReason),
}

#[derive(Debug)]
enum Stage {
    Waiting {
        looks_at: Instant,
        was_silent: bool,
        gives_up_at: Instant,
    },
    Pausing(Instant),
    LockingTicket(Locking),
    Revoking(Commit),
    /// To announce a raised timestamp before it has come would push the ring's time ahead.
    Revoked(Timestamp, Instant, Option<Finisher>),
    Recalling {
        at: Timestamp,
        facts: Facts,
        reading: Option<Reading>,
    },
}

#[derive(Debug)]
pub(in crate::request) struct Forwarding {
    route: Route,
    ticket: Ticket,
    call: CallId,
    first_tried: Option<Timestamp>,
    failures: u32,
    stage: Stage,
}

impl Forwarding {
    /// Sends nothing if the answer might come after the deadline, which would leave the outcome unknown.
    pub fn begin(
        cx: &mut Context,
        route: Route,
        transaction: &Transaction,
        deadline: Instant,
        first_tried: &mut Option<Timestamp>,
    ) -> Option<Self> {
        let (now, Route { combiner, epoch, .. }) = (cx.io.now, &route);
        let quickest = cx.io.tuning.commit_timeout + 4 * cx.peers.detector.slow_round_trip();
        // Its own disk is a hint at the others', but if it is the only slow one, that is no reason to stay out of the batches.
        let one_batch = quickest + 4 * cx.io.disk.last_wait.max(route.sync_overrun);
        let stay = (deadline - now).checked_sub(quickest)?.min(2 * one_batch);
        let ticket =
            Ticket { at: cx.io.timestamp(), nonce: cx.io.rng.u64(..), combiner: combiner.incarnation };
        let request = Box::new(CombineRequest {
            ticket,
            contended: route.contended.clone(),
            epoch: *epoch,
            first_tried: *first_tried.get_or_insert(ticket.at),
            stay,
            transaction: transaction.clone(),
        });
        let call = cx.io.new_call_id();
        cx.io.send(combiner.peer, Message::Combine { call, request });
        let stage = Stage::Waiting {
            looks_at: now + look_interval(cx, &route),
            was_silent: false,
            // To lock the ticket defeats the batch that has it, so the syncs of two batches get their time.
            gives_up_at: now
                + stay.min((deadline - now) / 4)
                + quickest / 2
                + (8 * cx.io.disk.sync_time().max(route.sync_overrun)).min((deadline - now) / 2),
        };
        Some(Self { route, ticket, call, first_tried: *first_tried, failures: 0, stage })
    }

    pub fn attempt(&self) -> Option<TxnId> {
        match &self.stage {
            Stage::LockingTicket(locking) => Some(locking.id),
            Stage::Revoking(commit) => Some(commit.id),
            _ => None,
        }
    }

    /// Lets go of the ticket's lock. The write may still run.
    pub fn abandon(&self, cx: &mut Context, finishers: &mut Vec<Finisher>) {
        match &self.stage {
            Stage::LockingTicket(locking) => locking.abort(cx),
            Stage::Revoking(commit) => finishers.push(commit.abandon()),
            _ => {}
        }
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        transaction: &Transaction,
        finishers: &mut Vec<Finisher>,
    ) -> Poll<Forwarded> {
        const UNKNOWN: Poll<Forwarded> = Poll::Ready(Forwarded::Refused(RefusalReason::OutcomeUnknown));
        const RETURNED: Poll<Forwarded> = Poll::Ready(Forwarded::Returned { suits_a_batch: true });
        match cx.io.take_reply(self.call) {
            _ if matches!(self.stage, Stage::Revoked(..)) => {}
            Some((_, Reply::Combined(combined))) => {
                self.abandon(cx, finishers);
                return Poll::Ready(self.on_answer(cx, *combined));
            }
            Some(_) if matches!(self.stage, Stage::Waiting { .. }) => self.stage = Stage::Pausing(cx.io.now),
            _ => {}
        }
        loop {
            self.stage = match &mut self.stage {
                Stage::Waiting { looks_at, was_silent, gives_up_at } => {
                    ready!(cx.io.sleep_until(*looks_at));
                    let (now, node, interval) =
                        (cx.io.now, self.route.combiner.peer.id, look_interval(cx, &self.route));
                    let is_silent =
                        node != cx.io.me.peer.id && !cx.peers.detector.heard_within(now, node, interval);
                    if is_silent {
                        cx.peers.detector.note_waiting(now, node, now);
                    }
                    if is_silent && *was_silent {
                        cx.peers.contended.note_silence(now, node);
                        Stage::Pausing(now)
                    } else if now >= *gives_up_at {
                        Stage::Pausing(now)
                    } else {
                        // With slow batches the last hint would lapse before the next, and new writes would lock by themselves.
                        if let Some(key) = self.route.contended.only_key() {
                            cx.peers.contended.note_conflict(now, key);
                        }
                        Stage::Waiting {
                            looks_at: now + interval,
                            was_silent: is_silent,
                            gives_up_at: *gives_up_at,
                        }
                    }
                }
                Stage::Pausing(_) if cx.io.planted(Bug::SilenceMeansNotCombined) => return RETURNED,
                Stage::Pausing(until) => {
                    ready!(cx.io.sleep_until(*until));
                    let part = TxnPart::whole(Vec::new(), vec![self.ticket.tombstone()]);
                    let residue = |cx: &mut Context, random| cx.choose_residue(random, self.failures.min(2));
                    let attempt =
                        ready!(Attempt::plan(cx, &part, true, None, residue, &mut self.first_tried));
                    Stage::LockingTicket(Locking::begin(cx, attempt, &Uploads::default()))
                }
                Stage::LockingTicket(locking) => match ready!(locking.advance(cx, &Uploads::default())) {
                    Ok(locked) => match self.after_locking(cx, locked) {
                        Some(stage) => stage,
                        None => return UNKNOWN,
                    },
                    Err(_) => {
                        locking.abort(cx);
                        self.back_off(cx)
                    }
                },
                Stage::Revoking(commit) => {
                    let (result, finisher) = ready!(commit.advance(cx));
                    match result {
                        Ok(at) => {
                            cx.io.count(Event::TicketRevoked);
                            let to_come = Duration::from_micros(at.0.saturating_sub(cx.io.timestamp().0));
                            Stage::Revoked(
                                at,
                                cx.io.now + to_come.min(commit.id.residue().max_raise()),
                                finisher,
                            )
                        }
                        Err(Failure::Aborted) => {
                            finishers.extend(finisher);
                            self.back_off(cx)
                        }
                        // A tombstone could now be either's.
                        Err(Failure::Forgotten) => return UNKNOWN,
                    }
                }
                Stage::Revoked(at, until, finisher) => {
                    ready!(cx.io.sleep_until(*until));
                    cx.io.clock.pass(*at);
                    finishers.extend(finisher.take());
                    return RETURNED;
                }
                Stage::Recalling { at, facts, reading } => {
                    if let Some(reading) = reading {
                        let Ok(findings) = ready!(reading.advance(cx)) else { return UNKNOWN };
                        facts.extend(findings.facts);
                    }
                    let Evaluation { result, missing, .. } = evaluate(transaction, facts);
                    if missing.is_empty() {
                        cx.io.count(Event::WriteRecalled);
                        let answer = result
                            .map(|mut it| Answer { timestamp: *at, outcome: it.take_committed_at(*at) });
                        return Poll::Ready(Forwarded::Ran(answer));
                    }
                    let (before, needs) = (Consistency::At(at.previous()), BTreeSet::from_iter(missing));
                    *reading = Some(Reading::new(cx, before, needs, Audience::OneClient, MAX_ANSWER_BYTES));
                    continue;
                }
            };
        }
    }

    fn on_answer(&self, cx: &mut Context, combined: Combined) -> Forwarded {
        match combined {
            Combined::Committed { at, result, contended } => {
                cx.io.clock.hear(cx.io.now, at);
                contended.into_iter().for_each(|range| cx.peers.contended.note(cx.io.now, range));
                Forwarded::Ran(result.map(|outcome| Answer { timestamp: at, outcome }))
            }
            Combined::GivenBack => Forwarded::Returned { suits_a_batch: true },
            Combined::Unsuited => Forwarded::Returned { suits_a_batch: false },
            Combined::NoRoom => Forwarded::Refused(RefusalReason::NoSpace),
            Combined::Overloaded => {
                cx.peers.contended.note(cx.io.now, self.route.contended.clone());
                Forwarded::Refused(RefusalReason::CombinerQueue)
            }
        }
    }

    /// Returns nothing if the tombstone may have been collected.
    fn after_locking(&self, cx: &mut Context, locked: Locked) -> Option<Stage> {
        let found = locked.found().find_map(|(_, version)| version);
        if found.is_none() && locked.tombstone_gc_ts(&self.ticket.key()) < self.ticket.at {
            return Some(Stage::Revoking(Commit::begin(cx, locked, &[])));
        }
        locked.abort(&mut cx.io);
        let at = found?.at;
        cx.io.clock.hear(cx.io.now, at);
        Some(Stage::Recalling { at, facts: Facts::new(), reading: None })
    }

    fn back_off(&mut self, cx: &mut Context) -> Stage {
        self.failures += 1;
        Stage::Pausing(cx.io.now + backoff(cx, self.failures))
    }
}

/// A combiner that has sent nothing for so long is probed, and has as long again to answer.
fn look_interval(cx: &Context, route: &Route) -> Duration {
    cx.io.tuning.commit_timeout / 4 + cx.peers.detector.timeout(cx.io.now, route.combiner.peer.id)
}

//! The second half of a commit: the coordinator proposes the segments' votes to the managers.
//!
//! If the anchor is hot, the votes take a stamp there first. Every lock is held by then, so the stamp is above the
//! timestamp of every stamped transaction that could have come before this one. That lets the anchor's readers
//! divide its writes by timestamp alone, without holding any writer back.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::announcement::Unconfirmed;
use super::chain::{Chain, ChainEnd};
use super::finisher::{Finisher, log_recovery};
use super::locking::{Locked, LockedPart};
use super::recovery::{Recovered, Recovery};
use super::stamping::Stamping;
use crate::io::Io;
use crate::quorum::{Call, Context};
use crate::types::trace;
use crate::types::transitions::RecoveryCause;
use crate::types::{Bug, Event, Key, Timestamp};
use crate::wire::{Ballot, Decision, KeyMeta, Prepare, Reply, Request, TxnId, Vote, Votes};

#[derive(Debug)]
pub(crate) enum Failure {
    /// Nothing was changed.
    Aborted,
    /// The managers have collected the transaction's record, so its outcome is unknown.
    Forgotten,
}

#[derive(Debug)]
enum Stage {
    /// Holds the index of the anchor's part.
    Chaining(Chain, usize),
    Stamping(Stamping),
    Proposing(Ballot, Option<Call>),
    Recovering(Box<Recovery>),
}

#[derive(Debug)]
pub(crate) struct Commit {
    pub id: TxnId,
    anchor: Key,
    locked: Locked,
    votes: Arc<Votes>,
    stage: Stage,
}

impl Commit {
    /// `key_metas` are in key order.
    pub fn begin(cx: &mut Context, locked: Locked, key_metas: &[KeyMeta]) -> Self {
        let parts = &locked.parts;
        let Prepare { id, anchor, .. } = &*parts[0].prepare;
        let id = *id;
        let anchor = anchor.clone();
        let vote = |part: &LockedPart| {
            let scope = part.prepare.part.scope.clone();
            let key_metas =
                key_metas.iter().filter(|key_meta| scope.contains(&key_meta.key)).cloned().collect();
            Vote { scope, at: part.proposal(), key_metas }
        };
        let votes = Arc::new(Votes(parts.iter().map(vote).collect()));
        let is_stamper =
            |part: &LockedPart| part.prepare.stamps_in(&part.view) && part.view.range.contains(&anchor);
        let stage = match parts.iter().position(is_stamper) {
            Some(hot) => match Chain::begin(cx, id, &anchor, &parts[hot], &votes) {
                Some(chain) => Stage::Chaining(chain, hot),
                None => Stage::Stamping(Stamping::begin(cx, id, &anchor, &parts[hot], &votes, false)),
            },
            None => Stage::Proposing(Ballot::default(), None),
        };
        Self { id, anchor, locked, votes, stage }
    }

    /// Returns the outcome, and whatever is left to do about it.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<(Result<Timestamp, Failure>, Option<Finisher>)> {
        let decision = match ready!(self.decide(cx)) {
            Some(decision) => decision,
            None if cx.io.planted(Bug::ForgottenMeansAborted) => Decision::Abort,
            None => return Poll::Ready((Err(Failure::Forgotten), None)),
        };
        let outcome = match decision {
            Decision::Commit { at, .. } => {
                cx.io.clock.hear(cx.io.now, at);
                Ok(at)
            }
            Decision::Abort => {
                self.locked.abort(&mut cx.io);
                Err(Failure::Aborted)
            }
        };
        let parts = if outcome.is_ok() {
            self.locked.parts.iter().map(Unconfirmed::of).collect()
        } else {
            Vec::new()
        };
        if !self.has_proposed() {
            return Poll::Ready((outcome, None));
        }
        let finisher = Finisher::of_decided(&cx.io, self.id, self.anchor.clone(), decision, parts);
        Poll::Ready((outcome, Some(finisher)))
    }

    /// Gives up because the client has stopped waiting. Returns a finisher if the transaction may still commit.
    pub fn abandon(&self, io: &mut Io) -> Option<Finisher> {
        if !self.has_proposed() {
            self.locked.abort(io);
            return None;
        }
        Some(Finisher::of_undecided(self.id, self.anchor.clone(), RecoveryCause::TimedOut))
    }

    pub fn waits_in(&self) -> trace::Stage {
        match self.stage {
            Stage::Chaining(..) => trace::Stage::Chain,
            Stage::Stamping(_) => trace::Stage::Stamp,
            Stage::Proposing(_, None) => trace::Stage::ViewLookup,
            Stage::Proposing(_, Some(_)) => trace::Stage::Accept,
            Stage::Recovering(_) => trace::Stage::Recovery,
        }
    }

    /// Whether the managers may have the votes. Until then, the coordinator can still abort by itself.
    fn has_proposed(&self) -> bool {
        !matches!(&self.stage, Stage::Stamping(stamping) if stamping.ballot == Ballot::default())
    }

    /// Returns nothing if the managers have forgotten the outcome.
    fn decide(&mut self, cx: &mut Context) -> Poll<Option<Decision>> {
        let recover = || Stage::Recovering(Box::new(Recovery::new(self.id, self.anchor.clone())));
        loop {
            self.stage = match &mut self.stage {
                Stage::Chaining(chain, hot) => match ready!(chain.advance(cx)) {
                    ChainEnd::Chosen(at) => {
                        cx.io.count(Event::CommitStamped);
                        cx.io.count(Event::CommitChained);
                        return Poll::Ready(Some(self.votes.commit_at(at)));
                    }
                    ChainEnd::Broken => {
                        cx.io.count(Event::ChainTakenOver);
                        let part = &self.locked.parts[*hot];
                        Stage::Stamping(Stamping::begin(cx, self.id, &self.anchor, part, &self.votes, true))
                    }
                    ChainEnd::Superseded => recover(),
                },
                Stage::Stamping(stamping) => match ready!(stamping.advance(cx, &mut self.votes)) {
                    Some(votes) => {
                        cx.io.count(Event::CommitStamped);
                        self.votes = votes;
                        Stage::Proposing(stamping.ballot, None)
                    }
                    None if stamping.ballot == Ballot::TAKEOVER => recover(),
                    None => return Poll::Ready(Some(Decision::Abort)),
                },
                &mut Stage::Proposing(ballot, None) => {
                    let view = ready!(cx.view_of(&self.anchor));
                    let request = Request::AcceptVotes { id: self.id, ballot, votes: self.votes.clone() };
                    let call = Call::everyone(cx, &view, &self.anchor, request);
                    Stage::Proposing(ballot, Some(call.with_timeout(cx.io.tuning.commit_timeout)))
                }
                Stage::Proposing(ballot, Some(call)) => {
                    let polled = call.poll_majority(cx);
                    if call.replies().any(|reply| !matches!(reply, Reply::AcceptedVotes { .. })) {
                        recover()
                    } else {
                        match ready!(polled) {
                            Ok(()) => return Poll::Ready(Some(self.votes.decision())),
                            Err(_) => Stage::Proposing(*ballot, None),
                        }
                    }
                }
                Stage::Recovering(recovery) => {
                    let recovered = ready!(recovery.advance(cx));
                    log_recovery(&mut cx.io, self.id, &self.anchor, &recovered, RecoveryCause::Interrupted);
                    return Poll::Ready(match recovered {
                        Recovered::Decided(votes) => Some(votes.decision()),
                        Recovered::Closed(decision) => Some(decision),
                        Recovered::Forgotten => None,
                    });
                }
            };
        }
    }
}

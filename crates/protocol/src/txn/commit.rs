//! The second half of a commit: the coordinator relays the votes to the managers.
//!
//! If the home is hot, they take a stamp there first. Since every lock is held by then, the stamp is
//! above the timestamp of every stamped transaction that could have come before this one. That lets
//! the home's readers cut its writes by timestamp alone, without holding any writer back.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::announcement::Unconfirmed;
use super::chain::{Chain, ChainEnd};
use super::finisher::Finisher;
use super::locking::{Held, Locked};
use super::recovery::{Recovered, Recovery};
use super::stamping::Stamping;
use crate::io::Io;
use crate::quorum::{Call, Context};
use crate::types::transitions::RecoveryCause;
use crate::types::{Bug, Event, Key, Timestamp};
use crate::wire::{Ballot, Decision, KeyMeta, Prepare, Reply, Request, TxnId, Vote, Votes};

#[derive(Debug)]
pub(crate) enum Failure {
    /// Nothing was changed.
    Aborted,
    /// The managers no longer know.
    Forgotten,
}

#[derive(Debug)]
enum Stage {
    /// With the index of the home's share.
    Chaining(Chain, usize),
    Stamping(Stamping),
    Relaying(Ballot, Option<Call>),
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
        let vote = |held: &Held| {
            let scope = held.prepare.part.scope.clone();
            let key_metas =
                key_metas.iter().filter(|key_meta| scope.contains(&key_meta.key)).cloned().collect();
            Vote { scope, at: held.proposal(), key_metas }
        };
        let votes = Arc::new(Votes(parts.iter().map(vote).collect()));
        let is_stamper =
            |held: &Held| held.prepare.stamps_in(&held.view) && held.view.range.contains(&anchor);
        let stage = match parts.iter().position(is_stamper) {
            Some(hot) => match Chain::begin(cx, id, &anchor, &parts[hot], &votes) {
                Some(chain) => Stage::Chaining(chain, hot),
                None => Stage::Stamping(Stamping::begin(cx, id, &anchor, &parts[hot], &votes, false)),
            },
            None => Stage::Relaying(Ballot::default(), None),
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
        let finisher = self
            .has_relayed()
            .then(|| Finisher::of_decided(&cx.io, self.id, self.anchor.clone(), decision, parts));
        Poll::Ready((outcome, finisher))
    }

    /// For a coordinator whose client has stopped waiting. Gives a finisher if it may yet commit.
    pub fn abandon(&self, io: &mut Io) -> Option<Finisher> {
        if !self.has_relayed() {
            self.locked.abort(io);
            return None;
        }
        Some(Finisher::of_undecided(self.id, self.anchor.clone(), RecoveryCause::TimedOut))
    }

    fn has_relayed(&self) -> bool {
        !matches!(&self.stage, Stage::Stamping(stamping) if stamping.ballot == Ballot::default())
    }

    fn decide(&mut self, cx: &mut Context) -> Poll<Option<Decision>> {
        let recover = || Stage::Recovering(Box::new(Recovery::new(self.id, self.anchor.clone())));
        loop {
            self.stage = match &mut self.stage {
                Stage::Chaining(chain, hot) => match ready!(chain.advance(&mut cx.io)) {
                    ChainEnd::Chosen(at) => {
                        cx.io.count(Event::CommitStamped);
                        cx.io.count(Event::CommitChained);
                        return Poll::Ready(Some(self.votes.commit_at(at)));
                    }
                    ChainEnd::Broken => {
                        cx.io.count(Event::ChainTakenOver);
                        let held = &self.locked.parts[*hot];
                        Stage::Stamping(Stamping::begin(cx, self.id, &self.anchor, held, &self.votes, true))
                    }
                    ChainEnd::Superseded => recover(),
                },
                Stage::Stamping(stamping) => match ready!(stamping.advance(cx, &mut self.votes)) {
                    Some(votes) => {
                        cx.io.count(Event::CommitStamped);
                        self.votes = votes;
                        Stage::Relaying(stamping.ballot, None)
                    }
                    None if stamping.ballot == Ballot::TAKEOVER => recover(),
                    None => return Poll::Ready(Some(Decision::Abort)),
                },
                &mut Stage::Relaying(ballot, None) => {
                    let view = ready!(cx.view_of(&self.anchor));
                    let request = Request::AcceptVotes { id: self.id, ballot, votes: self.votes.clone() };
                    let call = Call::everyone(cx, &view, &self.anchor, request);
                    Stage::Relaying(ballot, Some(call.with_timeout(cx.io.tuning.commit_timeout)))
                }
                Stage::Relaying(ballot, Some(call)) => {
                    let polled = call.poll_majority(cx);
                    if call.replies().any(|reply| !matches!(reply, Reply::AcceptedVotes { .. })) {
                        recover()
                    } else {
                        match ready!(polled) {
                            Ok(()) => return Poll::Ready(Some(self.votes.decision())),
                            Err(_) => Stage::Relaying(*ballot, None),
                        }
                    }
                }
                Stage::Recovering(recovery) => {
                    return recovery.advance(cx).map(|recovered| match recovered {
                        Recovered::Decided(votes) => Some(votes.decision()),
                        Recovered::Closed(decision) => Some(decision),
                        Recovered::Forgotten => None,
                    });
                }
            };
        }
    }
}

//! The second half of a commit: the coordinator relays the votes to the managers.
//!
//! If the home is hot, they take a stamp there first. Since every lock is held by then, the stamp is
//! above the timestamp of every stamped transaction that could have come before this one. That lets
//! the home's readers cut its writes by timestamp alone, without holding any writer back.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::announcement::Part;
use super::chain::{Chain, ChainEnd};
use super::locking::Held;
use super::recovery::{Recovered, Recovery};
use super::stamping::Stamping;
use super::{Decision, Finisher, Lineage, Locked, Prepare, Vote, Votes};
use crate::config::Bug;
use crate::events::Event;
use crate::keys::Key;
use crate::message::{Reply, Request};
use crate::replica::TxnId;
use crate::runtime::{Ballot, Call, Context};
use crate::time::Timestamp;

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
    home: Key,
    locked: Locked,
    votes: Arc<Votes>,
    stage: Stage,
}

impl Commit {
    /// `lineages` are in key order.
    pub fn begin(cx: &mut Context, locked: Locked, lineages: &[Lineage]) -> Self {
        let shares = &locked.shares;
        let Prepare { id, home, .. } = &*shares[0].prepare;
        let id = *id;
        let home = home.clone();
        let vote = |held: &Held| {
            let scope = held.prepare.share.scope.clone();
            let lineages = lineages.iter().filter(|lineage| scope.contains(&lineage.key)).cloned().collect();
            Vote { scope, at: held.proposal(), lineages }
        };
        let votes = Arc::new(Votes(shares.iter().map(vote).collect()));
        let is_stamper = |held: &Held| held.prepare.stamps_in(&held.view) && held.view.range.contains(&home);
        let stage = match shares.iter().position(is_stamper) {
            Some(hot) => match Chain::begin(cx, id, &home, &shares[hot], &votes) {
                Some(chain) => Stage::Chaining(chain, hot),
                None => Stage::Stamping(Stamping::begin(cx, id, &home, &shares[hot], &votes, false)),
            },
            None => Stage::Relaying(Ballot::default(), None),
        };
        Self { id, home, locked, votes, stage }
    }

    /// Returns the outcome, and whatever is left to do about it.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<(Result<Timestamp, Failure>, Option<Finisher>)> {
        let decision = match ready!(self.decide(cx)) {
            Some(decision) => decision,
            None if cx.planted(Bug::ForgottenMeansAborted) => Decision::Abort,
            None => return Poll::Ready((Err(Failure::Forgotten), None)),
        };
        let outcome = match decision {
            Decision::Commit { at, .. } => {
                cx.clock.hear(cx.now, at);
                Ok(at)
            }
            Decision::Abort => {
                self.locked.abort(cx);
                Err(Failure::Aborted)
            }
        };
        let parts =
            if outcome.is_ok() { self.locked.shares.iter().map(Part::of).collect() } else { Vec::new() };
        let finisher =
            self.has_relayed().then(|| Finisher::of_decided(cx, self.id, self.home.clone(), decision, parts));
        Poll::Ready((outcome, finisher))
    }

    /// For a coordinator whose client has stopped waiting. Gives a finisher if it may yet commit.
    pub fn abandon(&self, cx: &mut Context) -> Option<Finisher> {
        if !self.has_relayed() {
            self.locked.abort(cx);
            return None;
        }
        Some(Finisher::of_undecided(self.id, self.home.clone()))
    }

    fn has_relayed(&self) -> bool {
        !matches!(&self.stage, Stage::Stamping(stamping) if stamping.ballot == Ballot::default())
    }

    fn decide(&mut self, cx: &mut Context) -> Poll<Option<Decision>> {
        let recover = || Stage::Recovering(Box::new(Recovery::new(self.id, self.home.clone())));
        loop {
            self.stage = match &mut self.stage {
                Stage::Chaining(chain, hot) => match ready!(chain.advance(cx)) {
                    ChainEnd::Chosen(at) => {
                        cx.count(Event::CommitStamped);
                        cx.count(Event::CommitChained);
                        return Poll::Ready(Some(self.votes.commit_at(at)));
                    }
                    ChainEnd::Broken => {
                        cx.count(Event::ChainTakenOver);
                        let held = &self.locked.shares[*hot];
                        Stage::Stamping(Stamping::begin(cx, self.id, &self.home, held, &self.votes, true))
                    }
                    ChainEnd::Superseded => recover(),
                },
                Stage::Stamping(stamping) => match ready!(stamping.advance(cx, &mut self.votes)) {
                    Some(votes) => {
                        cx.count(Event::CommitStamped);
                        self.votes = votes;
                        Stage::Relaying(stamping.ballot, None)
                    }
                    None if stamping.ballot == Ballot::TAKEOVER => recover(),
                    None => return Poll::Ready(Some(Decision::Abort)),
                },
                &mut Stage::Relaying(ballot, None) => {
                    let view = ready!(cx.view_of(&self.home));
                    let request = Request::AcceptVotes { id: self.id, ballot, votes: self.votes.clone() };
                    let call = Call::everyone(cx, &view, &self.home, request);
                    Stage::Relaying(ballot, Some(call.patient(cx.tuning.commit_patience)))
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

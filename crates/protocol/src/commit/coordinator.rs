//! The second half of a commit: the coordinator relays the votes to the managers.
//!
//! If the home is hot, it first asks it for a stamp. Since every lock is held by then, the stamp is
//! above the timestamp of every stamped transaction that could have come before this one. That lets
//! the home's readers cut its writes by timestamp alone, without holding any writer back.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::finisher::Part;
use super::locking::Held;
use super::recovery::{Recovered, Recovery};
use super::{Decision, Finisher, Lineage, Locked, Prepare, Vote, Votes};
use crate::config::Bug;
use crate::events::Event;
use crate::keys::Key;
use crate::message::{Reply, Request};
use crate::replica::TxnId;
use crate::runtime::{Ballot, Call, Context};
use crate::time::{Instant, Timestamp};

#[derive(Debug)]
pub(crate) enum Failure {
    /// Nothing was changed.
    Aborted,
    /// The managers no longer know.
    Forgotten,
}

#[derive(Debug)]
enum Stage {
    /// One call for each share that was promised a stamp.
    Stamping(Vec<(usize, Call)>, Instant),
    Relaying(Option<Call>),
    Recovering(Box<Recovery>),
}

#[derive(Debug)]
pub(crate) struct Commit {
    id: TxnId,
    home: Key,
    locked: Locked,
    votes: Votes,
    stage: Stage,
}

impl Commit {
    /// `lineages` are in key order.
    pub fn begin(cx: &mut Context, locked: Locked, lineages: &[Lineage]) -> Self {
        let shares = &locked.shares;
        let Prepare { id, home, .. } = &*shares[0].prepare;
        let (id, home) = (*id, home.clone());
        let vote = |held: &Held| {
            let scope = held.prepare.share.scope.clone();
            let lineages = lineages.iter().filter(|lineage| scope.contains(&lineage.key)).cloned().collect();
            Vote { scope, at: held.proposal(), lineages }
        };
        let votes = Votes(shares.iter().map(vote).collect());
        let ask_for_stamp = |(index, held): (usize, &Held)| {
            let mut members = cx.nearest_first(&held.view, 0);
            members.sort_by_key(|member| held.holders.iter().all(|(holder, _)| *holder != member.peer));
            let targets = members.iter().map(|member| (member.peer, Request::Stamp { id }));
            (
                index,
                Call::hedged(cx, &held.view, &held.prepare.share.scope.start, targets, held.view.majority()),
            )
        };
        let stamps = shares
            .iter()
            .enumerate()
            .filter(|(_, held)| held.prepare.stamps_in(&held.view))
            .map(ask_for_stamp)
            .collect();
        let stage = Stage::Stamping(stamps, cx.now + cx.tuning.commit_patience * 4);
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
        let parts = self.locked.shares.iter().filter(|_| outcome.is_ok()).map(Part::of).collect();
        let finisher =
            self.has_relayed().then(|| Finisher::of_decided(self.id, self.home.clone(), decision, parts));
        Poll::Ready((outcome, finisher))
    }

    /// For a coordinator whose client has stopped waiting. Gives a finisher if it may yet commit.
    pub fn abandon(&self, cx: &mut Context) -> Option<Finisher> {
        if !self.has_relayed() {
            self.locked.abort(cx);
        }
        self.has_relayed().then(|| Finisher::of_undecided(self.id, self.home.clone()))
    }

    fn has_relayed(&self) -> bool {
        !matches!(self.stage, Stage::Stamping(..))
    }

    fn decide(&mut self, cx: &mut Context) -> Poll<Option<Decision>> {
        loop {
            self.stage = match &mut self.stage {
                Stage::Stamping(calls, deadline) => {
                    let polls: Vec<_> = calls.iter_mut().map(|(_, call)| call.poll_majority(cx)).collect();
                    if polls.iter().any(|poll| matches!(poll, Poll::Ready(Err(_)))) {
                        return Poll::Ready(Some(Decision::Abort));
                    }
                    if polls.iter().any(Poll::is_pending) {
                        return if cx.reached(*deadline) {
                            Poll::Ready(Some(Decision::Abort))
                        } else {
                            Poll::Pending
                        };
                    }
                    for (index, reply) in
                        calls.iter().flat_map(|(index, call)| call.replies().map(|reply| (*index, reply)))
                    {
                        let &Reply::Stamped(stamp) = reply else { return Poll::Ready(Some(Decision::Abort)) };
                        if !cx.planted(Bug::StampBeforeLocks) {
                            self.votes.0[index].at = self.votes.0[index].at.max(stamp);
                        }
                    }
                    cx.events.add(Event::CommitStamped, calls.len() as u64);
                    Stage::Relaying(None)
                }
                Stage::Relaying(None) => {
                    let view = ready!(cx.view_of(&self.home));
                    let request = Request::AcceptVotes {
                        id: self.id,
                        ballot: Ballot::default(),
                        votes: Arc::new(self.votes.clone()),
                    };
                    Stage::Relaying(Some(
                        Call::everyone(cx, &view, &self.home, request).patient(cx.tuning.commit_patience),
                    ))
                }
                Stage::Relaying(Some(call)) => match call.poll_majority(cx) {
                    _ if call.replies().any(|reply| !matches!(reply, Reply::AcceptedVotes)) => {
                        Stage::Recovering(Box::new(Recovery::new(self.id, self.home.clone())))
                    }
                    Poll::Pending => return Poll::Pending,
                    Poll::Ready(Ok(())) => return Poll::Ready(Some(self.votes.decision())),
                    Poll::Ready(Err(_)) => Stage::Relaying(None),
                },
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

//! The second half of a commit: the segments' votes are proposed to the managers.
//!
//! The coordinator does that itself, unless the transaction names a sequencer. It then leaves the votes with the managers,
//! and that node stamps and proposes them. Every lock is held by then, so the transaction can take effect at the instant of
//! its stamp. That lets readers divide a busy range's writes by timestamp alone, without holding any writer back.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::announcement::Unconfirmed;
use super::finisher::{Finisher, log_recovery};
use super::locking::{Locked, LockedPart};
use super::proposing::Proposing;
use super::read_locks::{Confirmation, ReadLocks};
use super::recovery::TxnRecovery;
use crate::quorum::{Context, SequencerCall};
use crate::types::trace;
use crate::types::transitions::RecoveryCause;
use crate::types::{Bug, Event, Key, Sender, Timestamp};
use crate::wire::{Decision, KeyMeta, Message, Prepare, Reply, StampRequest, Stamper, TxnId, Vote, Votes};

#[derive(Debug)]
pub(crate) enum Failure {
    /// Nothing was changed.
    Aborted,
    /// The managers have collected the transaction's record, or may have lost it, so its outcome is unknown.
    Forgotten,
}

#[derive(Debug)]
enum Stage {
    Confirming(Confirmation),
    Stamping(SequencerCall),
    Proposing(Box<Proposing>),
    Recovering(Box<TxnRecovery>),
}

#[derive(Debug)]
pub(crate) struct Commit {
    pub id: TxnId,
    anchor: Key,
    locked: Locked,
    votes: Arc<Votes>,
    read_locks: Option<Box<ReadLocks>>,
    stage: Stage,
}

impl Commit {
    /// `key_metas` are in key order.
    pub fn begin(cx: &mut Context, locked: Locked, key_metas: &[KeyMeta]) -> Self {
        let parts = &locked.parts;
        let Prepare { id, anchor, stamper, .. } = &*parts[0].prepare;
        let id = *id;
        let anchor = anchor.clone();
        let vote = |part: &LockedPart| {
            let scope = part.prepare.part.scope.clone();
            let key_metas =
                key_metas.iter().filter(|key_meta| scope.contains(&key_meta.key)).cloned().collect();
            Vote { scope, at: part.proposal(), key_metas }
        };
        let votes = Votes(parts.iter().map(vote).collect());
        let votes = Arc::new(if stamper.is_some() { votes } else { votes.raised_to(id.residue()) });
        let stage = match *stamper {
            Some(sequencer) => stamping(cx, sequencer, id, &anchor, &locked, &votes),
            None => Confirmation::of(&mut cx.io, &locked, &votes)
                .map_or_else(|| proposing(id, &anchor, &locked, &votes), Stage::Confirming),
        };
        let read_locks = ReadLocks::of(&cx.io, id, &locked, &votes).map(Box::new);
        Self { id, anchor, locked, votes, read_locks, stage }
    }

    /// Returns the outcome, and whatever is left to do about it.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<(Result<Timestamp, Failure>, Option<Finisher>)> {
        if let Some(read_locks) = &mut self.read_locks
            && !matches!(self.stage, Stage::Confirming(_))
        {
            read_locks.advance(cx);
        }
        let decision = match ready!(self.decide(cx)) {
            Some(decision) => decision,
            None if cx.io.planted(Bug::ForgottenMeansAborted) => Decision::Abort,
            None => return Poll::Ready((Err(Failure::Forgotten), None)),
        };
        let outcome = match decision {
            Decision::Commit { at, .. } => Ok(at),
            Decision::Abort => {
                self.locked.abort(&mut cx.io);
                Err(Failure::Aborted)
            }
        };
        let parts = if outcome.is_ok() {
            let unconfirmed = |part: &LockedPart| {
                Unconfirmed::prepared_in(&part.prepare, &part.view, part.bystanders.clone())
            };
            self.locked.parts.iter().map(unconfirmed).collect()
        } else {
            Vec::new()
        };
        let finisher = Finisher::of_decided(&cx.io, self.id, self.anchor.clone(), decision, parts);
        Poll::Ready((outcome, Some(finisher)))
    }

    /// Gives up because the client has stopped waiting. The transaction may still commit.
    pub fn abandon(&self) -> Finisher {
        Finisher::of_undecided(self.id, self.anchor.clone(), RecoveryCause::TimedOut)
            .releasing(self.read_locks.clone())
    }

    pub fn stamper(&self) -> Stamper {
        self.locked.stamper()
    }

    pub fn has_overloaded_managers(&self, cx: &Context) -> bool {
        cx.is_overloaded(&self.locked.part_with(&self.anchor).view)
    }

    pub fn waits_in(&self) -> trace::Stage {
        match &self.stage {
            Stage::Confirming(_) => trace::Stage::Lock,
            Stage::Stamping(_) => trace::Stage::Stamp,
            Stage::Proposing(proposing) if proposing.lacks_view() => trace::Stage::ViewLookup,
            Stage::Proposing(_) => trace::Stage::Accept,
            Stage::Recovering(_) => trace::Stage::Recovery,
        }
    }

    /// Returns nothing if the managers have forgotten the outcome.
    fn decide(&mut self, cx: &mut Context) -> Poll<Option<Decision>> {
        loop {
            match &mut self.stage {
                Stage::Confirming(confirmation) => {
                    if !ready!(confirmation.advance(cx, &self.locked)) {
                        return Poll::Ready(Some(Decision::Abort));
                    }
                    self.stage = proposing(self.id, &self.anchor, &self.locked, &self.votes);
                    continue;
                }
                Stage::Stamping(call) => {
                    if let Some(Reply::Committed(at)) = ready!(call.poll(cx)) {
                        cx.io.count(Event::CommitStamped);
                        return Poll::Ready(Some(self.votes.commit_at(at)));
                    }
                    // Even a sequencer that declines may have proposed an earlier copy of the request.
                    cx.io.count(Event::SequencerMissed);
                    if cx.io.planted(Bug::SilenceMeansAborted) {
                        return Poll::Ready(Some(Decision::Abort));
                    }
                }
                Stage::Proposing(proposing) => {
                    if ready!(proposing.advance(cx)).is_ok() {
                        return Poll::Ready(Some(self.votes.decision()));
                    }
                }
                Stage::Recovering(recovery) => {
                    let recovered = ready!(recovery.advance(cx));
                    log_recovery(&mut cx.io, self.id, &self.anchor, &recovered, RecoveryCause::Interrupted);
                    return Poll::Ready(recovered.decision());
                }
            }
            self.stage =
                Stage::Recovering(Box::new(TxnRecovery::by_coordinator(self.id, self.anchor.clone())));
        }
    }
}

fn stamping(
    cx: &mut Context,
    sequencer: Sender,
    id: TxnId,
    anchor: &Key,
    locked: &Locked,
    votes: &Votes,
) -> Stage {
    let managers = cx.peers.views.view_at(anchor).unwrap_or(&locked.part_with(anchor).view).clone();
    let unstamped = Arc::new(votes.clone().stamped(Timestamp::ZERO));
    for manager in managers.peers() {
        let manager = cx.peers.detector.locate(cx.io.now, manager);
        cx.io.send(manager, Message::UnstampedVotes { id, anchor: anchor.clone(), votes: unstamped.clone() });
    }
    let request = StampRequest {
        sequencer: sequencer.incarnation,
        id,
        anchor: anchor.clone(),
        highest_vote: votes.timestamp().unwrap_or_default(),
        digest: unstamped.digest(anchor),
        key_metas: votes.key_metas(),
    };
    Stage::Stamping(SequencerCall::send(cx, sequencer, managers, |call| Message::Stamp { call, request }))
}

fn proposing(id: TxnId, anchor: &Key, locked: &Locked, votes: &Arc<Votes>) -> Stage {
    // If a majority was enough for the anchor's locks, it is likely to answer as quickly again.
    let reserves = locked.part_with(anchor).bystanders.clone();
    Stage::Proposing(Box::new(Proposing::new(id, anchor.clone(), votes.clone(), reserves)))
}

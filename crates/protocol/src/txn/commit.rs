//! The second half of a commit: the segments' votes are proposed to the managers.
//!
//! The coordinator does that itself, unless the transaction names a sequencer. It then leaves the votes with the managers,
//! and that node stamps and proposes them. Every lock is held by then, so the transaction can take effect at the instant of
//! its stamp. That lets readers divide a busy range's writes by timestamp alone, without holding any writer back.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::announcement::Unconfirmed;
use super::finisher::{Finisher, log_recovery};
use super::locking::Locked;
use super::proposing::Proposing;
use super::read_locks::ReadLocks;
use super::recovery::TxnRecovery;
use crate::io::Io;
use crate::quorum::{Context, SequencerCall};
use crate::types::trace;
use crate::types::transitions::RecoveryCause;
use crate::types::{Bug, Event, Key, Peer, Sender, Timestamp};
use crate::wire::{
    Decision, KeyMeta, Listener, Message, Prepare, Reply, StampRequest, Stamper, TxnId, Votes,
};

#[derive(Debug)]
pub(crate) enum Failure {
    /// Nothing was changed.
    Aborted,
    /// The managers have collected the transaction's record, or may have lost it, so its outcome is unknown.
    Forgotten,
}

#[derive(Debug)]
enum Stage {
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
        let Prepare { id, anchor, stamper, .. } = &*locked.parts[0].prepare;
        let id = *id;
        let anchor = anchor.clone();
        let votes = locked.votes(key_metas);
        let votes = Arc::new(if stamper.is_some() { votes } else { votes.raised_to(id.residue()) });
        let stage = match *stamper {
            Some(sequencer) => Stage::Stamping(ask_for_stamp(cx, sequencer, &locked, &votes)),
            None => proposing(id, &anchor, &locked, &votes),
        };
        let read_locks = ReadLocks::of(&cx.io, id, &locked, &votes).map(Box::new);
        Self { id, anchor, locked, votes, read_locks, stage }
    }

    /// Returns the outcome, and whatever is left to do about it.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<(Result<Timestamp, Failure>, Option<Finisher>)> {
        if let Some(read_locks) = &mut self.read_locks {
            read_locks.advance(cx);
        }
        let decision = ready!(self.decide(cx));
        let concluded = conclude(&cx.io, self.id, &self.anchor, decision, self.locked.unconfirmed());
        if let (Err(Failure::Aborted), _) = concluded {
            self.locked.abort(&mut cx.io);
        }
        Poll::Ready(concluded)
    }

    /// Gives up because the client has stopped waiting. The transaction may still commit.
    pub fn abandon(&self) -> Finisher {
        Finisher::of_undecided(self.id, self.anchor.clone(), RecoveryCause::TimedOut)
            .releasing(self.read_locks.clone())
    }

    pub fn stamper(&self) -> Stamper {
        self.locked.stamper()
    }

    pub fn waits_in(&self) -> trace::Stage {
        match &self.stage {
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
                Stage::Stamping(call) => {
                    if let Some(Reply::Committed(at, _)) = ready!(call.poll(cx)) {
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
            self.stage = Stage::Recovering(Box::new(TxnRecovery::new(self.id, self.anchor.clone())));
        }
    }
}

/// There is no decision if the managers have forgotten it. After an abort, the caller has to unlock.
pub(super) fn conclude(
    io: &Io,
    id: TxnId,
    anchor: &Key,
    decision: Option<Decision>,
    parts: Vec<Unconfirmed>,
) -> (Result<Timestamp, Failure>, Option<Finisher>) {
    let decision = decision.or(io.planted(Bug::ForgottenMeansAborted).then_some(Decision::Abort));
    let (outcome, parts) = match decision {
        Some(Decision::Commit { at, .. }) => (Ok(at), parts),
        Some(Decision::Abort) => (Err(Failure::Aborted), Vec::new()),
        None => (Err(Failure::Forgotten), Vec::new()),
    };
    (outcome, decision.map(|decision| Finisher::of_decided(io, id, anchor.clone(), decision, parts)))
}

pub(super) fn ask_for_stamp(
    cx: &mut Context,
    sequencer: Sender,
    locked: &Locked,
    votes: &Votes,
) -> SequencerCall {
    let Prepare { id, anchor, .. } = &*locked.parts[0].prepare;
    let managers = cx.peers.views.view_at(anchor).unwrap_or(&locked.part_with(anchor).view).clone();
    let request =
        leave_with_managers(cx, managers.peers().map(|it| (it, None)), sequencer, *id, anchor, votes);
    SequencerCall::send(cx, sequencer, managers, |call| Message::Stamp { call, coordinator: None, request })
}

/// Sends them the votes, and returns what to ask of the sequencer.
pub(crate) fn leave_with_managers(
    cx: &mut Context,
    managers: impl Iterator<Item = (Peer, Listener)>,
    sequencer: Sender,
    id: TxnId,
    anchor: &Key,
    votes: &Votes,
) -> StampRequest {
    let unstamped = Arc::new(votes.clone().stamped(Timestamp::ZERO));
    for (manager, listener) in managers {
        let message =
            Message::UnstampedVotes { id, anchor: anchor.clone(), votes: unstamped.clone(), listener };
        cx.io.send(cx.peers.detector.locate(cx.io.now, manager), message);
    }
    StampRequest {
        sequencer: sequencer.incarnation,
        id,
        anchor: anchor.clone(),
        highest_vote: votes.timestamp().unwrap_or_default(),
        digest: unstamped.digest(anchor),
        key_metas: votes.key_metas(),
    }
}

fn proposing(id: TxnId, anchor: &Key, locked: &Locked, votes: &Arc<Votes>) -> Stage {
    // If a majority was enough for the anchor's locks, it is likely to answer as quickly again.
    let reserves = locked.part_with(anchor).bystanders.clone();
    Stage::Proposing(Box::new(Proposing::new(id, anchor.clone(), votes.clone(), reserves)))
}

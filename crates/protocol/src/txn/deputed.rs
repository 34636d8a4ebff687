//! The coordinator's side of a commit whose votes are collected by a deputy, at the far end of its majorities.
//!
//! Once the prepares have left, the transaction can commit without the coordinator. That may abort or use ballot 0 only if the
//! deputy has given the transaction back, and it has not asked for the stamp itself. Otherwise it has to recover it.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::announcement::Unconfirmed;
use super::commit::{Failure, ask_for_stamp, conclude};
use super::finisher::{Finisher, log_recovery};
use super::locking::{Attempt, LockFailure, Locked, Locking};
use super::recovery::TxnRecovery;
use super::upload::Uploads;
use super::withdrawal::Withdrawal;
use crate::peers::Tile;
use crate::quorum::{Context, SequencerCall};
use crate::types::transitions::RecoveryCause;
use crate::types::{Bug, Event, Instant, NodeId, Sender, Timestamp, trace};
use crate::wire::{
    CallId, Decision, KeyMeta, KeyMetas, Mandate, Member, Message, Prepare, Reply, SiteDigest, TxnId, View,
};

pub(crate) enum DeputedEnd {
    /// The outcome, and whatever is left to do about it.
    Decided(Result<Timestamp, Failure>, Option<Finisher>),
    /// The attempt goes on as one without a deputy. If the locking has failed, the locks have been released.
    GivenBack(Result<Locked, LockFailure>),
}

#[derive(Debug)]
enum Stage {
    Locking,
    /// The locking has ended, and the deputy has until then.
    Waiting(Instant),
    /// The deputy is late. It does no harm if both ask, since the sequencer stamps only one's votes.
    Stamping(SequencerCall, Vec<KeyMeta>),
    Recovering(Box<TxnRecovery>, Option<Box<Withdrawal>>),
}

#[derive(Debug)]
pub(crate) struct DeputedCommit {
    deputy: Sender,
    pub mandate: Arc<Mandate>,
    call: CallId,
    /// As they were first divided, which is how the deputy has them.
    parts: Vec<(Arc<Prepare>, Arc<View>)>,
    locking: Locking,
    locked: Option<Result<Locked, LockFailure>>,
    acceptors: Vec<NodeId>,
    is_given_back: bool,
    has_asked_for_stamp: bool,
    began: Instant,
    stage: Stage,
}

impl DeputedCommit {
    /// Gives nothing unless a deputy would save a trip between sites, and is likely to succeed.
    pub fn choose_deputy(cx: &Context, Attempt { parts, anchor, .. }: &Attempt) -> Option<Sender> {
        let (Tile { view: managers, .. }, Prepare { id, stamper, .. }) = &parts[*anchor];
        let here = &cx.io.location.site;
        // Without the votes, the coordinator could not free a segment that it has only read.
        let is_unfit = |(tile, Prepare { part, .. }): &(Tile, _)| {
            !part.ranges.is_empty() || part.only_reads() || cx.is_overloaded(&tile.view)
        };
        let writes: usize = parts.iter().map(|(_, prepare)| prepare.part.writes.len()).sum();
        if writes > cx.io.tuning.max_deputed_writes || parts.iter().any(is_unfit) {
            return None;
        }
        if cx.io.tuning.deputes_anybody {
            return Some(run_of(&managers.members[rotation(*id) % managers.members.len()]));
        }
        if managers.members.iter().all(|member| member.location.site == *here)
            || stamper.is_some() && cx.io.appointments.best?.site == SiteDigest::of(here)
        {
            return None;
        }
        let nearest = parts.iter().flat_map(|(Tile { view, .. }, _)| {
            cx.nearest_first(view, rotation(*id)).into_iter().take(view.majority())
        });
        let far = Vec::from_iter(nearest.filter(|member| member.location.site != *here));
        let is_busy = |node| managers.member(node).is_some() || stamper.is_some_and(|it| it.peer.id == node);
        let site = &far.first()?.location.site;
        let is_fit = |it: &&Member| {
            it.location.site == *site
                && !cx.avoids(it.peer.id)
                && !cx.peers.detector.last_heard_another_run(it)
        };
        let members = far.iter().copied().chain(parts.iter().flat_map(|(tile, _)| &tile.view.members));
        let deputy = members.filter(is_fit).min_by_key(|member| is_busy(member.peer.id))?;
        (far.iter().all(is_fit) && !(stamper.is_some() && is_busy(deputy.peer.id))).then(|| run_of(deputy))
    }

    pub fn begin(cx: &mut Context, mut attempt: Attempt, deputy: Sender, key_metas: KeyMetas) -> Self {
        for (index, (_tile, prepare)) in attempt.parts.iter_mut().enumerate() {
            #[cfg(feature = "invariants")]
            cx.io.facts.locked(prepare, &_tile.view);
            prepare.deputy = Some((deputy.peer, index));
        }
        let (Tile { view, .. }, Prepare { id, anchor, stamper, .. }) = &attempt.parts[attempt.anchor];
        let mandate = Arc::new(Mandate {
            scopes: attempt.parts.iter().map(|(_, prepare)| prepare.part.scope.clone()).collect(),
            majority: view.majority(),
            anchor: view.name_at(anchor),
            managers: cx.nearest_first(view, rotation(*id)).iter().map(|it| it.peer).collect(),
            stamper: *stamper,
            key_metas,
        });
        let (call, run) = (cx.io.new_call_id(), deputy.incarnation);
        cx.io.send(deputy.peer, Message::Mandate { call, id: *id, run, mandate: Some(mandate.clone()) });
        let locking = Locking::begin(cx, attempt, &Uploads::default());
        Self {
            deputy,
            mandate,
            call,
            parts: locking.prepares().collect(),
            locking,
            locked: None,
            acceptors: Vec::new(),
            is_given_back: false,
            has_asked_for_stamp: false,
            began: cx.io.now,
            stage: Stage::Locking,
        }
    }

    pub fn id(&self) -> TxnId {
        self.locking.id
    }

    /// `evaluate` gives nothing if the transaction would not write what it has locked.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        evaluate: impl Fn(&Locked) -> Option<Vec<KeyMeta>>,
    ) -> Poll<DeputedEnd> {
        let (id, stamper) = (self.id(), self.mandate.stamper);
        if let Some(decision) = self.take_reply(cx) {
            cx.io.count(Event::CommitDeputed);
            cx.io.events.add(Event::CommitStamped, stamper.is_some().into());
            return Poll::Ready(self.conclude(cx, Some(decision)));
        }
        loop {
            self.stage = match &mut self.stage {
                Stage::Locking => {
                    self.locked = Some(ready!(self.locking.advance(cx, &Uploads::default())));
                    let timeout = cx.peers.detector.timeout(cx.io.now, self.deputy.peer.id);
                    // To ask for the stamp needlessly costs far less than a recovery.
                    let patience = if stamper.is_some() && matches!(self.locked, Some(Ok(_))) {
                        timeout / 3
                    } else {
                        timeout
                    };
                    Stage::Waiting(cx.io.now + patience + 2 * cx.io.disk.last_wait)
                }
                _ if self.is_given_back && !self.has_asked_for_stamp => {
                    return Poll::Ready(self.take_back(cx));
                }
                Stage::Waiting(until) => {
                    if stamper.is_none() || stamper != cx.io.appointments.deposed {
                        ready!(cx.io.sleep_until(*until));
                        cx.peers.detector.note_waiting(cx.io.now, self.deputy.peer.id, self.began);
                    }
                    if cx.io.planted(Bug::AbortBesideDeputy) {
                        return Poll::Ready(self.conclude(cx, Some(Decision::Abort)));
                    }
                    cx.io.count(Event::DeputyMissed);
                    if let (Some(sequencer), Some(Ok(locked))) = (stamper, &self.locked)
                        && let Some(key_metas) = evaluate(locked)
                    {
                        self.has_asked_for_stamp = true;
                        Stage::Stamping(
                            ask_for_stamp(cx, sequencer, locked, &locked.votes(&key_metas)),
                            key_metas,
                        )
                    } else {
                        self.recovering()
                    }
                }
                Stage::Stamping(call, key_metas) => {
                    // This call is answered only if its own votes have got the stamp.
                    if let Some(Reply::Committed(at, _)) = ready!(call.poll(cx)) {
                        let decision = Decision::Commit { at, key_metas: std::mem::take(key_metas) };
                        cx.io.count(Event::CommitStamped);
                        return Poll::Ready(self.conclude(cx, Some(decision)));
                    }
                    cx.io.count(Event::SequencerMissed);
                    self.recovering()
                }
                Stage::Recovering(recovery, withdrawal) => {
                    if withdrawal.as_mut().is_some_and(|it| it.advance(&mut cx.io, id).is_ready()) {
                        return Poll::Ready(self.take_back(cx));
                    }
                    let recovered = ready!(recovery.advance(cx));
                    log_recovery(
                        &mut cx.io,
                        id,
                        &self.mandate.anchor.key,
                        &recovered,
                        RecoveryCause::Interrupted,
                    );
                    return Poll::Ready(self.conclude(cx, recovered.decision()));
                }
            };
        }
    }

    /// Gives up because the client has stopped waiting. Returns a finisher if the transaction may still commit.
    pub fn abandon(&self, cx: &mut Context) -> Option<Finisher> {
        if self.is_given_back && !self.has_asked_for_stamp {
            self.unlock(cx);
            return None;
        }
        let anchor = self.mandate.anchor.key.clone();
        Some(
            Finisher::of_undecided(self.id(), anchor, RecoveryCause::TimedOut).withdrawing(self.withdrawal()),
        )
    }

    pub fn waits_in(&self) -> trace::Stage {
        match self.stage {
            Stage::Locking => trace::Stage::Lock,
            Stage::Recovering(..) => trace::Stage::Recovery,
            _ if self.mandate.stamper.is_some() => trace::Stage::Stamp,
            _ => trace::Stage::Accept,
        }
    }

    /// Returns the decision once the deputy's votes are known to be chosen.
    fn take_reply(&mut self, cx: &mut Context) -> Option<Decision> {
        match cx.io.take_reply(self.call)? {
            (_, Reply::Committed(at, key_metas)) => {
                return Some(Decision::Commit { at, key_metas: key_metas? });
            }
            (from, Reply::AcceptedVotes(decision)) if !self.acceptors.contains(&from.peer.id) => {
                self.acceptors.push(from.peer.id);
                return decision.filter(|_| self.acceptors.len() == self.mandate.majority);
            }
            (_, Reply::GivenBack) => self.is_given_back = true,
            // A sequencer that has given up on the deputy's request would ignore another.
            (from, Reply::NotServing)
                if self.mandate.stamper == Some(from) && self.waits_in() == trace::Stage::Stamp =>
            {
                self.stage = self.recovering()
            }
            _ => {}
        }
        None
    }

    fn withdrawal(&self) -> Option<Box<Withdrawal>> {
        (!self.has_asked_for_stamp).then(|| Withdrawal::new(self.deputy, self.mandate.clone()))
    }

    fn recovering(&self) -> Stage {
        Stage::Recovering(
            TxnRecovery::new(self.id(), self.mandate.anchor.key.clone()).into(),
            self.withdrawal(),
        )
    }

    fn take_back(&mut self, cx: &mut Context) -> DeputedEnd {
        cx.io.count(Event::DeputyGaveBack);
        if !matches!(self.locked, Some(Ok(_))) {
            self.unlock(cx);
        }
        DeputedEnd::GivenBack(self.locked.take().expect("the locking has ended"))
    }

    /// There is no decision if the managers have forgotten it.
    fn conclude(&self, cx: &mut Context, decision: Option<Decision>) -> DeputedEnd {
        let as_first_divided = |(prepare, view): &(_, _)| {
            Unconfirmed::prepared_in(prepare, view, self.locking.bystanders_of(prepare))
        };
        let parts = match &self.locked {
            Some(Ok(locked)) => locked.unconfirmed(),
            _ => self.parts.iter().map(as_first_divided).collect(),
        };
        let (outcome, finisher) = conclude(&cx.io, self.id(), &self.mandate.anchor.key, decision, parts);
        if let Err(Failure::Aborted) = outcome {
            self.unlock(cx);
        }
        DeputedEnd::Decided(outcome, finisher)
    }

    fn unlock(&self, cx: &mut Context) {
        match &self.locked {
            Some(Ok(locked)) => locked.abort(&mut cx.io),
            _ => self.locking.abort(cx),
        }
    }
}

fn rotation(id: TxnId) -> usize {
    (id.nonce >> 48) as usize
}

fn run_of(member: &Member) -> Sender {
    Sender { peer: member.peer, incarnation: member.incarnation }
}

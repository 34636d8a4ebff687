//! How a learner, which is a new or restarted member, earns its vote.
//!
//! It takes over everything that its seat might be counted on for, from members that have sealed the epochs before
//! its own. `replica/transfer/sources.rs` has the rule for which members suffice.
//!
//! Views may change more often than a catch-up takes, so it goes on in the next one. The learner then ends up like one that
//! had caught up in time and missed everything since, which any voter may do.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::destination::Destination;
use super::pull::{Pull, may_outrun_a_copy};
use super::txn_state::TxnStateTransfer;
use crate::io::Io;
use crate::membership::view_name;
use crate::quorum::{Call, Context};
use crate::replica::{
    Contents, Failed, Inheritance, Replica, SourceChoice, Sources, choose_sources, majority_of_heirs,
};
use crate::types::transitions::Transition;
use crate::types::{Bug, Coverage, Instant, NodeId, Sender, Timestamp};
use crate::wire::{Reply, Request, SourceStatus, View, Watermarks};

const TIMEOUT: Duration = Duration::from_secs(3);
/// How long the learner waits for other answers, before it makes do with a source that keeps restarting.
const WAIT_FOR_STEADY_SOURCES: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct CatchUp {
    /// The latest view in which it has run.
    view: Arc<View>,
    /// The members that keep restarting. Whatever is being fetched from one of them is cut short.
    unsteady: BTreeSet<NodeId>,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    /// Asks the members, their predecessors and the holders of thin seats what they have.
    Asking { call: Call, asked_at: Instant },
    /// The next step is the last in the list.
    Copying { sources: Sources, inheritance: Inheritance, steps: Vec<Step>, not_before: Instant },
    /// The catch-up has to begin anew, but the pull that was under way saves it work.
    HeadStart(Box<Pull>),
}

#[derive(Debug)]
enum Step {
    /// Empties the range. Either the copy is to be thin, or none of the sources has one and the segment's past is empty.
    Afresh {
        thin_cursor: Option<Timestamp>,
    },
    /// Copies the bulk. This comes first because it may wipe the range, and with it any commit that an inherited
    /// intent had led to.
    HeadStart(Pull),
    /// Intents come before versions, or a commit could slip between the two. A segment that anchors many
    /// transactions has a long state, so all the sources are asked at once.
    TxnStates(Vec<TxnStateTransfer>),
    Versions(Pull),
}

impl CatchUp {
    pub fn begin(cx: &mut Context, replica: &Replica, unsteady: BTreeSet<NodeId>) -> Self {
        let call = ask_for_statuses(cx, replica);
        Self { view: replica.view.clone(), unsteady, stage: Stage::Asking { call, asked_at: cx.io.now } }
    }

    /// Returns what can go on under the view that `replica` has just adopted.
    pub fn carry_over(self, io: &Io, replica: &Replica) -> Option<Self> {
        let (old, new) = (&self.view, &replica.view);
        let seat_in = |view: &View| {
            view.member(io.me.peer.id)
                .map(|seat| (seat.incarnation, seat.replica_id, seat.thin.clone(), seat.attendance))
        };
        if !replica.is_intact() || new.range != old.range || !new.follows(old) || seat_in(new) != seat_in(old)
        {
            return None;
        }
        // Any other source may let go of the copy for which it has answered.
        let stays = |source: Sender| {
            let in_view = |view: &View| {
                Vec::from_iter(view.stays_of(source.peer.id).map(|stay| (stay.incarnation, stay.replica_id)))
            };
            !in_view(new).is_empty() && in_view(new) == in_view(old)
        };
        // In a view that this node has missed, another run of its disk may have had the seat, and voted.
        let is_next = new.epoch == old.epoch.next();
        let mut stage = match self.stage {
            Stage::Copying { ref sources, ref steps, .. }
                if is_next && !sources.is_roll_call() && steps.iter().flat_map(Step::sources).all(stays) =>
            {
                self.stage
            }
            Stage::Copying { mut steps, .. } => match steps.pop()? {
                Step::HeadStart(pull) | Step::Versions(pull) if stays(pull.source) => {
                    Stage::HeadStart(Box::new(pull))
                }
                _ => return None,
            },
            Stage::HeadStart(pull) if stays(pull.source) => Stage::HeadStart(pull),
            _ => return None,
        };
        match &mut stage {
            Stage::Copying { steps, .. } => steps.iter_mut().for_each(|step| step.carry_over(new)),
            Stage::HeadStart(pull) => pull.carry_over(new),
            Stage::Asking { .. } => {}
        }
        Some(Self { view: new.clone(), unsteady: self.unsteady, stage })
    }

    pub fn is_copying(&self) -> bool {
        !matches!(self.stage, Stage::Asking { .. })
    }

    /// Sets `is_outdated` if it finds that the catch-up cannot succeed without an operator.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        destination: &mut Destination,
        is_outdated: &mut bool,
    ) -> Poll<Result<(), Failed>> {
        loop {
            match &mut self.stage {
                Stage::Asking { call, asked_at } => {
                    // A source answers after a sync, which may find another under way.
                    let timeout = TIMEOUT + cx.overrun_in(call.view(), 2);
                    if call.poll(cx).is_err() || cx.io.sleep_until(*asked_at + timeout).is_ready() {
                        return Poll::Ready(Err(Failed));
                    }
                    call.ask_later(
                        |reply| matches!(reply, Reply::SourceStatus(status) if !status.holes.is_empty()),
                    );
                    let needed = if cx.io.planted(Bug::CatchUpFromOne) { 1 } else { call.view().majority() };
                    let is_patient = cx.io.sleep_until(*asked_at + (timeout - TIMEOUT / 2)).is_pending();
                    let hasty = cx
                        .io
                        .planted(Bug::MergeFromMajority)
                        .then(|| majority_of_heirs(call.view(), sound_statuses_in(call)));
                    let choice = match hasty.flatten().or(ready!(steady_sources(
                        &mut cx.io,
                        call,
                        *asked_at,
                        &self.unsteady,
                        needed
                    ))) {
                        Some(sources) => SourceChoice::Found(sources),
                        None => choose_sources(call.view(), sound_statuses_in(call), needed, is_patient),
                    };
                    let sources = match choice {
                        SourceChoice::Found(sources) => sources,
                        SourceChoice::Outdated => {
                            *is_outdated = true;
                            return Poll::Pending;
                        }
                        SourceChoice::TooFewAnswers => return Poll::Pending,
                    };
                    let steps = plan(&cx.io, destination, &sources, &self.unsteady)?;
                    // To jump to a ceiling would be as safe as to wait for it, but would cut the history short.
                    let not_before = cx.io.now + sources.until_ceilings(cx.io.timestamp());
                    let replica = destination.server.replicas.get(destination.key).ok_or(Failed)?;
                    let inheritance = Inheritance::new(&sources, replica);
                    self.stage = Stage::Copying { sources, inheritance, steps, not_before };
                }
                Stage::Copying { sources, inheritance, steps, not_before } => {
                    while let Some(step) = steps.last_mut() {
                        let result = ready!(step.advance(cx, destination, inheritance));
                        let has_vanished =
                            |source: &Sender| cx.peers.detector.has_missed_probes(source.peer.id);
                        // Such a source will not be chosen again, so there is no need to back off.
                        if result.is_err() && step.sources().iter().any(has_vanished) {
                            let replica = destination.server.replicas.get(destination.key).ok_or(Failed)?;
                            *self = Self::begin(cx, replica, std::mem::take(&mut self.unsteady));
                            return self.advance(cx, destination, is_outdated);
                        }
                        result?;
                        // Writes that have outrun one pull would outrun the next.
                        if let Some(Step::HeadStart(done) | Step::Versions(done)) = steps.pop() {
                            for step in steps.iter_mut() {
                                if let Step::Versions(pull) = step {
                                    pull.is_urgent |= done.is_urgent;
                                }
                            }
                        }
                    }
                    ready!(cx.io.sleep_until(*not_before));
                    return Poll::Ready(finish(&mut cx.io, destination, sources, inheritance));
                }
                Stage::HeadStart(pull) => {
                    ready!(pull.advance(cx, destination))?;
                    let replica = destination.server.replicas.get(destination.key).ok_or(Failed)?;
                    *self = Self::begin(cx, replica, std::mem::take(&mut self.unsteady));
                }
            }
        }
    }
}

/// Sources of which none keeps restarting, if that is a concern and they suffice without a roll call.
fn steady_sources(
    io: &mut Io,
    call: &Call,
    asked_at: Instant,
    unsteady: &BTreeSet<NodeId>,
    needed: usize,
) -> Poll<Option<Sources>> {
    if unsteady.is_empty() {
        return Poll::Ready(None);
    }
    let mut statuses = sound_statuses_in(call);
    statuses.retain(|(from, _)| !unsteady.contains(&from.peer.id));
    let may_hear_more = call
        .view()
        .peers()
        .any(|peer| !unsteady.contains(&peer.id) && call.heard_from().all(|heard| heard.id != peer.id));
    match choose_sources(call.view(), statuses, needed, true) {
        SourceChoice::Found(sources) if !sources.is_roll_call() => Poll::Ready(Some(sources)),
        _ if may_hear_more => io.sleep_until(asked_at + WAIT_FOR_STEADY_SOURCES).map(|()| None),
        _ => Poll::Ready(None),
    }
}

fn finish(
    io: &mut Io,
    destination: &mut Destination,
    sources: &Sources,
    inheritance: &Inheritance,
) -> Result<(), Failed> {
    destination.server.finish_catch_up(io, destination.key, sources, inheritance)?;
    if let Some(replica) = destination.server.replicas.get(destination.key) {
        io.log(Transition::CaughtUp {
            view: view_name(&replica.view),
            sources: sources.iter().map(|(source, _)| source.peer).collect(),
            by_roll_call: sources.is_roll_call(),
        });
    }
    Ok(())
}

impl Step {
    fn sources(&self) -> Vec<Sender> {
        match self {
            Self::Afresh { .. } => Vec::new(),
            Self::HeadStart(pull) | Self::Versions(pull) => vec![pull.source],
            Self::TxnStates(transfers) => transfers.iter().map(|transfer| transfer.source).collect(),
        }
    }

    fn carry_over(&mut self, view: &Arc<View>) {
        match self {
            Self::Afresh { .. } => {}
            Self::HeadStart(pull) | Self::Versions(pull) => pull.carry_over(view),
            Self::TxnStates(transfers) => transfers.iter_mut().for_each(|transfer| transfer.carry_over(view)),
        }
    }

    fn advance(
        &mut self,
        cx: &mut Context,
        destination: &mut Destination,
        inheritance: &mut Inheritance,
    ) -> Poll<Result<(), Failed>> {
        match self {
            Self::Afresh { thin_cursor } => {
                destination.server.begin_afresh(&mut cx.io, destination.key, *thin_cursor).map(Ok)
            }
            Self::HeadStart(pull) => pull.advance(cx, destination),
            Self::Versions(pull) => {
                pull.settle_for(inheritance.clock);
                pull.advance(cx, destination)
            }
            Self::TxnStates(transfers) => {
                for index in (0..transfers.len()).rev() {
                    if transfers[index].advance(cx, destination, inheritance)?.is_ready() {
                        transfers.remove(index);
                    }
                }
                if transfers.is_empty() { Poll::Ready(Ok(())) } else { Poll::Pending }
            }
        }
    }
}

pub(super) fn ask_for_statuses(cx: &mut Context, replica: &Replica) -> Call {
    let view = &replica.view;
    let former = view.relieved().map(|(_, peer)| peer).chain(view.holders());
    let former = former.filter(|peer| view.arc_of(peer.id).is_none());
    let asked: BTreeSet<_> = view.peers().chain(former).collect();
    Call::each(cx, view, &replica.range.start, asked.into_iter().map(|peer| (peer, Request::SourceStatus)))
}

/// A replica with a hole is taken for silent, until it has filled that.
fn sound_statuses_in(call: &Call) -> Vec<(Sender, SourceStatus)> {
    statuses_in(call).into_iter().filter(|(_, status)| status.holes.is_empty()).collect()
}

pub(super) fn statuses_in(call: &Call) -> Vec<(Sender, SourceStatus)> {
    let statuses = call.answers().filter_map(|answered| match &answered.reply {
        Reply::SourceStatus(status) => Some((answered.from, (**status).clone())),
        _ => None,
    });
    statuses.collect()
}

/// Returns the steps in reverse order.
fn plan(
    io: &Io,
    destination: &Destination,
    sources: &Sources,
    unsteady: &BTreeSet<NodeId>,
) -> Result<Vec<Step>, Failed> {
    let replica = destination.server.replicas.get(destination.key).ok_or(Failed)?;
    let mut others: Vec<_> = sources
        .iter()
        .filter(|(from, status)| status.coverage.is_copy() && from.peer.id != io.me.peer.id)
        .collect();
    // The most complete source comes first. After it, a source with an old disk cannot bring back a deleted key.
    others.sort_by_key(|(from, status)| {
        (std::cmp::Reverse(status.watermarks.resolved_ts), unsteady.contains(&from.peer.id))
    });
    // A source has collected tombstones that this replica never saw, so only a full copy shows what is deleted.
    let collected =
        others.iter().map(|(_, status)| status.watermarks.tombstone_gc_ts).max().unwrap_or_default();
    let is_stale = collected > replica.cursor();
    let is_whole = replica.contents == Contents::Whole;
    let thin = replica.view.member(io.me.peer.id).ok_or(Failed)?.thin.as_ref();
    let is_thin = thin.is_some();

    // A thin copy's change index may lack its rows up to its history GC timestamp. A full source has those too, unless a recovery
    // has given up writes.
    let reach =
        sources.iter().filter_map(|(_, status)| status.coverage.resolved_ts()).max().unwrap_or_default();
    let has_unlisted_rows = |coverage: Coverage, watermarks: Watermarks| {
        coverage.is_thin()
            && replica.owes_merge(io.me)
            && reach < watermarks.history_gc_ts.min(replica.view.ancestry.given_up_at)
    };

    let mut steps = Vec::new();
    if has_unlisted_rows(replica.coverage(io), replica.watermarks) {
        steps.push(Step::Versions(Pull::by_key(io, io.me)));
    }
    match (thin, others.first()) {
        // A disk that has caught up in this seat may have voted since, and must keep what it voted for.
        (Some(_), _) if replica.is_complete(io.me) && !is_stale && !io.planted(Bug::ThinClearsAgain) => {}
        (Some(_), _) if is_whole && !is_stale && replica.view.merges_copy_of(io.me.peer.id) => {}
        (Some(thin), _) => steps.push(Step::Afresh { thin_cursor: Some(thin.base.max(collected)) }),
        (None, Some(&&(best, _))) if is_stale || !is_whole || replica.is_thin() => {
            steps.push(Step::HeadStart(Pull::everything(best)))
        }
        (None, None) if !is_whole => steps.push(Step::Afresh { thin_cursor: None }),
        (None, _) => {}
    }
    let has_its_past = steps.is_empty() && replica.is_trusted_member(io);
    let senders = others.iter().map(|&&(sender, _)| sender);
    steps.push(Step::TxnStates(senders.clone().map(TxnStateTransfer::of).collect()));
    let half_filled =
        others.iter().filter(|(_, status)| has_unlisted_rows(status.coverage, status.watermarks));
    steps.extend(half_filled.map(|&&(sender, _)| Step::Versions(Pull::by_key(io, sender))));
    let is_urgent = is_thin || may_outrun_a_copy(io, replica.load());
    for sender in senders {
        let pull = if is_urgent { Pull::urgent(sender) } else { Pull::recent(sender, Timestamp::MAX) };
        steps.push(Step::Versions(pull.with_own_past(has_its_past)));
    }
    steps.reverse();
    Ok(steps)
}

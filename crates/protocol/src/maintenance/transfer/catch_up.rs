//! How a new or restarted member earns its vote: it takes over everything that its seat might be
//! counted on for, from members who have sealed the epochs before its own.
//!
//! The sources are a majority of voters, with the member's predecessor standing for its own seat.
//! Failing that they are everyone, since any two of five disks may be old copies.

use std::collections::BTreeSet;
use std::task::{Poll, ready};
use std::time::Duration;

use super::destination::Destination;
use super::pull::Pull;
use super::txn_state::TxnStateTransfer;
use crate::io::Io;
use crate::quorum::{Call, Context};
use crate::replica::{Contents, Failed, Replica, SourceChoice, Sources, choose_sources};
use crate::types::{Bug, Instant, Sender, Timestamp};
use crate::wire::{Reply, Request, SourceStatus};

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) enum Step {
    /// Comes first because it may wipe the range, and with it a commit that an inherited intent led to.
    HeadStart(Pull),
    /// Intents come before versions, or a commit could slip between the two. A hot home's ledger is long, so
    /// all the sources are asked at once.
    TxnStates(Vec<TxnStateTransfer>),
    Versions(Pull),
}

#[derive(Debug)]
pub(crate) enum CatchUp {
    /// With its deadline.
    Asking(Call, Instant),
    /// The steps are listed last first.
    Copying(Sources, Vec<Step>),
}

impl CatchUp {
    pub fn begin(cx: &mut Context, replica: &Replica) -> Self {
        let view = &replica.view;
        let former = view.relieved().map(|(_, peer)| peer).filter(|peer| view.arc_of(peer.id).is_none());
        let asked: BTreeSet<_> = view.peers().chain(former).collect();
        let call = Call::each(
            cx,
            view,
            &replica.range.start,
            asked.into_iter().map(|peer| (peer, Request::SourceStatus)),
        );
        Self::Asking(call, cx.io.now + TIMEOUT)
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        destination: &mut Destination,
        past: &mut PastStatus,
    ) -> Poll<Result<(), Failed>> {
        loop {
            match self {
                Self::Asking(call, deadline) => {
                    if call.poll(cx).is_err() || cx.io.sleep_until(*deadline).is_ready() {
                        return Poll::Ready(Err(Failed));
                    }
                    let needed = if cx.io.planted(Bug::CatchUpFromOne) { 1 } else { call.view().majority() };
                    let sources =
                        match choose_sources(call.view(), cx.io.me.peer.id, statuses_in(call), needed) {
                            SourceChoice::Found(sources) => sources,
                            SourceChoice::Outdated => {
                                *past = PastStatus::Missing.max(*past);
                                return Poll::Pending;
                            }
                            SourceChoice::TooFewAnswers => return Poll::Pending,
                        };
                    let steps = plan(&mut cx.io, destination, &sources)?;
                    *self = Self::Copying(sources, steps);
                }
                Self::Copying(sources, steps) => {
                    while let Some(step) = steps.last_mut() {
                        ready!(step.advance(cx, destination))?;
                        steps.pop();
                    }
                    return Poll::Ready(destination.server.finish_catch_up(
                        &mut cx.io,
                        destination.key,
                        sources,
                    ));
                }
            }
        }
    }
}

impl Step {
    fn advance(&mut self, cx: &mut Context, destination: &mut Destination) -> Poll<Result<(), Failed>> {
        match self {
            Self::HeadStart(pull) | Self::Versions(pull) => pull.advance(cx, destination),
            Self::TxnStates(transfers) => {
                for index in (0..transfers.len()).rev() {
                    if transfers[index].advance(cx, destination)?.is_ready() {
                        transfers.remove(index);
                    }
                }
                if transfers.is_empty() { Poll::Ready(Ok(())) } else { Poll::Pending }
            }
        }
    }
}

fn statuses_in(call: &Call) -> Vec<(Sender, SourceStatus)> {
    let statuses = call.answers().filter_map(|answered| match answered.reply {
        Reply::SourceStatus(status) => Some((answered.from, status)),
        _ => None,
    });
    statuses.collect()
}

/// Gives the steps, last first.
fn plan(io: &mut Io, destination: &mut Destination, sources: &Sources) -> Result<Vec<Step>, Failed> {
    let replica = destination.server.replicas.get(destination.key).ok_or(Failed)?;
    let mut others: Vec<_> =
        sources.iter().filter(|(from, status)| status.whole && from.peer.id != io.me.peer.id).collect();
    // Once this replica has all that the best one has, a rolled-back source cannot slip it a key that was deleted.
    others.sort_by_key(|(_, status)| std::cmp::Reverse(status.watermarks.resolved_ts));
    let is_stale =
        others.iter().any(|(_, status)| status.watermarks.tombstone_gc_ts > replica.watermarks.resolved_ts);
    let is_whole = replica.contents == Contents::Whole;

    let mut steps = Vec::new();
    match others.first() {
        Some(&&(best, _)) if is_stale || !is_whole => steps.push(Step::HeadStart(Pull::everything(best))),
        None if !is_whole => destination.server.begin_empty(io, destination.key),
        _ => {}
    }
    let senders = others.iter().map(|&&(sender, _)| sender);
    steps.push(Step::TxnStates(senders.clone().map(TxnStateTransfer::of).collect()));
    steps.extend(senders.map(|sender| Step::Versions(Pull::recent(sender, Timestamp::MAX))));
    steps.reverse();
    Ok(steps)
}

/// What a roll call has shown of a segment's past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PastStatus {
    #[default]
    Undoubted,
    /// Too few disks have it, and waiting will not change that.
    Missing,
    /// An operator has said to go on with what there is.
    GivenUp,
}

//! Tells a transaction's segments its outcome, and waits until a majority of each has it on disk.

use std::sync::Arc;
use std::task::{Poll, ready};

use crate::quorum::{Call, Context};
use crate::replica::TxnManager;
use crate::types::{Key, KeyRange};
use crate::wire::{Decision, Prepare, Reply, Request, Retained, TxnId, View};

/// A range that has yet to confirm a commit.
#[derive(Debug)]
pub(crate) struct Unconfirmed {
    scope: KeyRange,
    /// The writes, for replicas that did not prepare, and the view that locked them. Only the coordinator has
    /// these.
    prepare: Option<(Arc<Prepare>, Arc<View>)>,
    call: Option<Call>,
}

impl Unconfirmed {
    pub(super) fn without_writes(scope: &KeyRange) -> Self {
        Self { scope: scope.clone(), prepare: None, call: None }
    }

    pub(super) fn prepared_in(prepare: &Arc<Prepare>, view: &Arc<View>) -> Self {
        Self { scope: prepare.part.scope.clone(), prepare: Some((prepare.clone(), view.clone())), call: None }
    }

    /// Whether a seat has passed to another node since the part was locked. Splits, merges and restarts do not
    /// count.
    fn was_handed_off(&self) -> bool {
        let (Some((_, locked)), Some(call)) = (&self.prepare, &self.call) else { return false };
        locked.epoch < call.view().epoch && call.view().peers().any(|peer| locked.arc_of(peer.id).is_none())
    }
}

#[derive(Debug)]
pub(crate) struct Announcement {
    id: TxnId,
    pub(super) decision: Decision,
    parts: Vec<Unconfirmed>,
    /// Whether some part was confirmed by other nodes than those that locked it.
    pub(super) straddled: bool,
}

impl Announcement {
    pub(super) fn new(id: TxnId, decision: Decision, parts: Vec<Unconfirmed>) -> Self {
        Self { id, decision, parts, straddled: false }
    }

    pub fn of_retained(commit: &Retained) -> Self {
        Self::new(
            commit.id,
            commit.decision.clone(),
            commit.unconfirmed.iter().map(Unconfirmed::without_writes).collect(),
        )
    }

    pub(super) fn to_retain(&self, anchor: &Key) -> Retained {
        let unconfirmed = self.parts.iter().map(|part| part.scope.clone()).collect();
        Retained { id: self.id, anchor: anchor.clone(), decision: self.decision.clone(), unconfirmed }
    }

    /// A manager announces a commit for as long as it retains it, and releases it once every segment has confirmed.
    pub fn advance_retained(&mut self, cx: &mut Context, manager: &mut TxnManager) -> Poll<()> {
        if manager.retains(self.id) {
            ready!(self.advance(cx));
            manager.release(&mut cx.io, |commit| commit.id == self.id);
        }
        Poll::Ready(())
    }

    /// Ready once every segment has confirmed. An abort is only sent once, since a replica that misses it will ask.
    pub(super) fn advance(&mut self, cx: &mut Context) -> Poll<()> {
        let Self { id, decision, parts, straddled } = self;
        let decide = |scope: &KeyRange, writes| Request::Decide {
            id: *id,
            scope: scope.clone(),
            decision: Arc::new(decision.within(scope)),
            writes,
        };
        let mut index = 0;
        while let Some(part) = parts.get_mut(index) {
            let Some(call) = &mut part.call else {
                let Poll::Ready(tiles) = cx.tile(&part.scope) else {
                    index += 1;
                    continue;
                };
                let prepare = parts.swap_remove(index).prepare;
                for tile in tiles {
                    let call = Call::everyone(cx, &tile.view, &tile.range.start, decide(&tile.range, None));
                    let call = Some(call.with_timeout(2 * cx.io.tuning.commit_timeout));
                    if *decision != Decision::Abort {
                        parts.push(Unconfirmed { scope: tile.range, prepare: prepare.clone(), call });
                    }
                }
                continue;
            };
            if call.poll(cx).is_err() {
                part.call = None;
                continue;
            }
            let is_missing = |reply: &Reply| matches!(reply, Reply::Missing);
            match &part.prepare {
                Some((prepare, _)) => call.ask_again(cx, is_missing, || {
                    decide(&part.scope, Some(prepare.part.within(&part.scope).writes))
                }),
                None => call.ask_later(is_missing),
            }
            if call.answers().count() >= call.view().majority() {
                *straddled |= parts.swap_remove(index).was_handed_off();
            } else {
                index += 1;
            }
        }
        if parts.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }
}

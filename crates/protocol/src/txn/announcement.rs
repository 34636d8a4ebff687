//! Tells a transaction's segments its outcome, and waits until a majority of each has it on disk.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::locking::Bystanders;
use crate::peers::Tile;
use crate::quorum::{Call, Context};
use crate::replica::TxnManager;
use crate::types::{Bug, Key, KeyRange, Peer};
use crate::wire::{Decision, Prepare, Reply, Request, Retained, Row, TxnId, View, Write};

/// A range that has yet to confirm a commit.
#[derive(Debug)]
pub(crate) struct Unconfirmed {
    scope: KeyRange,
    /// The writes, for replicas that did not prepare, and the view that locked them. Only the coordinator has
    /// these.
    prepare: Option<(Arc<Prepare>, Arc<View>)>,
    /// Those of that view, until they have been sent the writes.
    bystanders: Bystanders,
    call: Option<Call>,
}

impl Unconfirmed {
    pub(super) fn without_writes(scope: &KeyRange) -> Self {
        Self { scope: scope.clone(), prepare: None, bystanders: Bystanders::new(), call: None }
    }

    pub(super) fn prepared_in(prepare: &Arc<Prepare>, view: &Arc<View>, bystanders: Bystanders) -> Self {
        let scope = prepare.part.scope.clone();
        Self { scope, prepare: Some((prepare.clone(), view.clone())), bystanders, call: None }
    }

    /// Sends the decision to the members of `tile`. Bystanders get the new versions instead. They have no lock to
    /// release, and are asked to confirm only if the others fail to.
    fn announce(&self, cx: &mut Context, tile: &Tile, id: TxnId, decision: &Decision) -> Call {
        let Tile { range, view } = tile;
        // In a later view, anybody may have inherited the locks.
        let prepare = self.prepare.as_ref().filter(|(_, locked)| locked.epoch == view.epoch);
        let is_bystander = |peer: Peer| prepare.is_some() && self.bystanders.contains(&peer.id);
        if let Some((prepare, _)) = prepare
            && !self.bystanders.is_empty()
        {
            let writes = prepare.part.writes_within(range).iter();
            let rows: Arc<[Row]> = writes.filter_map(|write| decision.row(write)).collect();
            if !rows.is_empty() {
                let bystanders = view.peers().filter(|&peer| is_bystander(peer));
                Call::tell(&mut cx.io, view, &range.start, bystanders, Request::Apply(rows));
            }
        }
        let request = decide(id, range, decision, None);
        let targets = view.peers().map(|peer| (peer, request.clone()));
        Call::with_reserves(cx, view, &range.start, targets, is_bystander)
            .with_timeout(2 * cx.io.tuning.commit_timeout)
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
        let mut index = 0;
        while let Some(part) = parts.get_mut(index) {
            let Some(call) = &mut part.call else {
                let Poll::Ready(tiles) = cx.tile(&part.scope) else {
                    index += 1;
                    continue;
                };
                let whole = parts.swap_remove(index);
                for tile in tiles {
                    let call = Some(whole.announce(cx, &tile, *id, decision));
                    if *decision != Decision::Abort {
                        let prepare = whole.prepare.clone();
                        parts.push(Unconfirmed {
                            scope: tile.range,
                            prepare,
                            bystanders: Bystanders::new(),
                            call,
                        });
                    }
                }
                continue;
            };
            if call.poll(cx).is_err() {
                part.call = None;
                continue;
            }
            let is_missing = |reply: &Reply| matches!(reply, Reply::Missing);
            match part.prepare.as_ref().filter(|(_, locked)| !call.view().disowns(locked)) {
                Some((prepare, _)) => call.ask_again(cx, is_missing, || {
                    decide(*id, &part.scope, decision, Some(prepare.part.writes_within(&part.scope).to_vec()))
                }),
                None => call.ask_later(is_missing),
            }
            let presumed = if cx.io.planted(Bug::BystandersConfirm) { call.reserves().count() } else { 0 };
            if call.answers().count() + presumed >= call.view().majority() {
                *straddled |= parts.swap_remove(index).was_handed_off();
            } else {
                index += 1;
            }
        }
        if parts.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }
}

fn decide(id: TxnId, scope: &KeyRange, decision: &Decision, writes: Option<Vec<Write>>) -> Request {
    Request::Decide { id, scope: scope.clone(), decision: Arc::new(decision.within(scope)), writes }
}

//! What a group does when it meets a view of another line.
//!
//! Such a view may be only a relic in somebody's cache, so it stops nothing by itself. Each node with a copy sends its
//! members a claim, and they do the same in return. Claims from a majority of one view prove that it could serve, and
//! halt whoever gets them.

use std::sync::Arc;

use super::state::Maintenance;
use super::views::summary::view_name;
use crate::io::Io;
use crate::quorum::Context;
use crate::replica::{Replica, Replicas};
use crate::types::transitions::Transition;
use crate::types::{DisputeReport, NodeId, Ruling, Sender};
use crate::wire::{Epoch, Message, View, ViewRef};

impl Maintenance {
    /// Notes `view` for each copy here that is its rival. Returns whether any of them keeps this node from adopting it.
    pub fn meet(&mut self, io: &mut Io, replicas: &Replicas, view: &Arc<View>) -> bool {
        let mut is_resisted = false;
        for replica in replicas.overlapping(&view.range) {
            #[cfg(feature = "invariants")]
            if replica.view.contradicts(view) {
                io.facts.met_rival(&replica.view, view);
            }
            let reconciler = self.reconcilers.get(&replica.range.start);
            let me = replica.has_moved_on_in_another_copy(io, view).then_some(io.me.peer.id);
            let has_ended =
                reconciler.is_some_and(|reconciler| reconciler.rivals.has_ended(&replica.view, me));
            let resists = replica.resists(io, view, has_ended);
            is_resisted |= resists && replica.view.epoch < view.epoch;
            let is_later = replica.view.epoch > view.epoch;
            if (resists || is_later && replica.view.is_rival_of(view))
                && let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start)
            {
                reconciler.rivals.meet(io.now, view);
            }
        }
        is_resisted
    }

    /// The view must have been met already.
    pub fn on_claim(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        from: Sender,
        view: &Arc<View>,
        is_complete: bool,
    ) {
        let mut outweighed = Vec::new();
        for replica in replicas.overlapping(&view.range) {
            let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start) else { continue };
            if replica.view.overrules(from.peer.id, view) {
                // Most likely the claimant has only not heard of that yet. If it holds out for a ruling of its own, a person is needed.
                reconciler.rivals.note_claim(view, from.peer, false);
                io.send(from.peer, Message::Views(vec![replica.view.clone()]));
                continue;
            }
            // Most such views are this line's own, so one counts only if somebody stands by it.
            if replica.view.has_lost_track_of(view) {
                reconciler.rivals.meet(io.now, view);
            }
            if reconciler.rivals.note_claim(view, from.peer, is_complete) >= view.majority()
                && replica.halted_by.is_none()
                && replica.view.arc_of(io.me.peer.id).is_some()
            {
                #[cfg(feature = "invariants")]
                io.facts.met_rival(&replica.view, view);
                io.log(Transition::Halted { view: view_name(&replica.view), rival: view_name(view) });
                outweighed.push(replica.range.start.clone());
            }
        }
        outweighed.iter().for_each(|key| replicas.halt(io, key, view));
    }

    pub fn on_moved_on(&mut self, replicas: &Replicas, from: NodeId, segment: &ViewRef) {
        if replicas.get(&segment.key).is_some_and(|replica| replica.segment() == *segment)
            && let Some(reconciler) = self.reconcilers.get_mut(&segment.key)
        {
            reconciler.rivals.note_moved_on(from);
        }
    }

    /// Runs at every tick.
    pub(super) fn send_claims(&mut self, cx: &mut Context, replicas: &Replicas) {
        let me = cx.io.me;
        for (key, reconciler) in &mut self.reconcilers {
            let Some(replica) = replicas.get(key).filter(|replica| replica.has_stake(me)) else { continue };
            for peer in reconciler.rivals.take_due(&cx.io, replica) {
                let claim =
                    Message::Claim { view: replica.view.clone(), is_complete: replica.is_complete(me) };
                cx.io.send(cx.peers.detector.locate(cx.io.now, peer), claim);
            }
        }
    }

    /// Takes an operator's word that one view's line is to keep its keys. It holds until the next view.
    pub fn rule(&mut self, replicas: &Replicas, ruling: &Ruling) {
        for replica in replicas.overlapping(&ruling.range) {
            if replica.view.epoch == Epoch(ruling.epoch)
                && replica.view.peers().map(|peer| peer.id).eq(ruling.members.iter().copied())
                && let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start)
            {
                reconciler.ruling = Some(ruling.clone());
            }
        }
    }

    pub fn dispute(&self, replica: &Replica) -> Option<DisputeReport> {
        self.reconcilers.get(&replica.range.start)?.rivals.report(replica)
    }
}

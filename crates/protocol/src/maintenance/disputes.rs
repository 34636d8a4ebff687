//! What a group does when it meets a view of another line.
//!
//! Such a view may be only a relic in somebody's cache, so it stops nothing by itself. Each node with a copy sends its
//! members a claim, and they do the same in return. Claims from a majority of one view prove that it could serve, and
//! halt whoever gets them.

use std::sync::Arc;

use super::descent::question;
use super::state::Maintenance;
use crate::io::Io;
use crate::membership::view_name;
use crate::quorum::Context;
use crate::replica::{Replica, Replicas};
use crate::types::transitions::Transition;
use crate::types::{DisputeReport, Sender};
use crate::wire::{Message, View};

impl Maintenance {
    /// Notes `view` for each copy here that is its rival. Returns whether any of them keeps this node from adopting it.
    pub fn meet(&mut self, cx: &mut Context, replicas: &Replicas, view: &Arc<View>) -> bool {
        let is_put_off = self.puts_off(cx, replicas, view);
        let mut is_resisted = is_put_off;
        let io = &mut cx.io;
        for replica in replicas.overlapping(&view.range) {
            #[cfg(feature = "invariants")]
            if replica.view.contradicts(view) {
                io.facts.met_rival(&replica.view, view);
            }
            let resists = replica.resists(io, view);
            is_resisted |= resists && replica.view.epoch < view.epoch;
            let is_later = replica.view.epoch > view.epoch;
            if (resists || is_later && replica.view.contradicts(view))
                && let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start)
            {
                // A claim now could halt this member before the others have chosen a view, and they would give way.
                let is_certain = is_later || !is_put_off && replica.is_at_odds_with(view);
                // The group may be waiting for this node, so the first question does not wait for a tick.
                if reconciler.rivals.meet(io.now, view, is_certain) && !is_certain {
                    view.peers().for_each(|peer| io.send(peer, question(view, &replica.view)));
                }
            }
        }
        is_resisted
    }

    /// A view cannot have a successor while a majority still stands in it, unless runs that chose it have been brought back
    /// from before, with their memory. So a member that is surprised by one waits for as long as it hears such a majority. That
    /// is mostly a moment. If it lasts, the member proposes a view, which Paxos lets it choose only as a second line.
    fn puts_off(&mut self, cx: &Context, replicas: &Replicas, view: &View) -> bool {
        let mut is_put_off = false;
        for replica in replicas.overlapping(&view.range).filter(|it| it.is_surprised_by(&cx.io, view)) {
            if let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start)
                && reconciler.is_standing(cx, &replica.view)
            {
                reconciler.surprised_at.get_or_insert(cx.io.now);
                is_put_off = true;
            }
        }
        is_put_off
    }

    /// The view must have been met already.
    pub fn on_claim(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        from: Sender,
        view: &Arc<View>,
        is_complete: bool,
        is_outlived: bool,
    ) {
        let mut outweighed = Vec::new();
        for replica in replicas.overlapping(&view.range) {
            let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start) else { continue };
            // Most views of which it has lost track are this line's own, so it looks only if somebody stands by one.
            if replica.disowns(io, view) || is_outlived && replica.view.epoch > view.epoch {
                #[cfg(feature = "invariants")]
                io.facts.met_rival(&replica.view, view);
                reconciler.rivals.meet(io.now, view, true);
            }
            if reconciler.rivals.note_claim(view, from.peer, is_complete) >= view.majority()
                && replica.halted_by.is_none()
                && replica.view.arc_of(io.me.peer.id).is_some()
                // An operator has chosen already. This group's claims halt the other.
                && !replica.view.has_given_up(view, &replica.pedigree(io))
            {
                #[cfg(feature = "invariants")]
                io.facts.met_rival(&replica.view, view);
                io.log(Transition::Halted { view: view_name(&replica.view), rival: view_name(view) });
                outweighed.push(replica.range.start.clone());
            }
        }
        outweighed.iter().for_each(|key| replicas.halt(io, key, view));
    }

    /// Runs at every tick.
    pub(super) fn send_claims(&mut self, cx: &mut Context, replicas: &Replicas) {
        let me = cx.io.me;
        for (key, reconciler) in &mut self.reconcilers {
            let Some(replica) = replicas.get(key).filter(|replica| replica.has_stake(me)) else { continue };
            for peer in reconciler.rivals.take_due(&cx.io, replica) {
                let claim = Message::ViewClaim {
                    view: replica.view.clone(),
                    is_complete: replica.is_complete(me),
                    is_outlived: replica.outlived.is_some(),
                };
                cx.io.send(cx.peers.detector.locate(cx.io.now, peer), claim);
            }
            for view in reconciler.rivals.in_doubt() {
                for peer in view.peers() {
                    cx.io.send(cx.peers.detector.locate(cx.io.now, peer), question(view, &replica.view));
                }
            }
            // A restart or a new view has made it forget what it had met, and nobody need send that again.
            if let Some(rival) = &replica.outranked_by {
                let cached = cx.peers.views.later_than(&replica.range, replica.view.epoch);
                cx.io.send(me.peer, Message::Views(cached.chain([rival.clone()]).collect()));
            }
        }
    }

    pub fn dispute(&self, replica: &Replica) -> Option<DisputeReport> {
        self.reconcilers.get(&replica.range.start)?.rivals.report(replica)
    }
}

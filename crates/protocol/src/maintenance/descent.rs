//! How a member that has missed many views finds out whether a later one descends from its own.
//!
//! It asks that view's members, who look in their pedigree. A new member fetches the pedigree from the others, so the answer
//! needs no node that was there at the time.

use std::sync::Arc;

use super::state::Maintenance;
use crate::io::Io;
use crate::quorum::Context;
use crate::replica::{Replica, Replicas};
use crate::types::{KeyRange, NodeId, Peer, Timestamp};
use crate::wire::{Ancestor, Message, Pedigree, View, ViewId, ViewRef};

/// An old ring's pedigrees take tens of kilobytes each, and a node that returns may lack hundreds.
const SEGMENTS_PER_TICK: usize = 8;

impl Maintenance {
    /// Asks one member of each new view in `range` whose pedigree is not all here.
    pub(super) fn ask_for_pedigrees(&self, cx: &mut Context, replicas: &Replicas, range: &KeyRange) {
        for replica in replicas.overlapping(range) {
            ask(cx, replica, self.still_to_ask(&cx.io, replica).into_iter().take(1));
        }
    }

    /// Runs at every tick. The segments take turns, since some may never get an answer.
    pub(super) fn ask_again_for_pedigrees(&self, cx: &mut Context, replicas: &Replicas) {
        let lacking = replicas.iter().map(|replica| (replica, self.still_to_ask(&cx.io, replica)));
        let lacking = Vec::from_iter(lacking.filter(|(_, members)| !members.is_empty()));
        let turns = lacking.len().div_ceil(SEGMENTS_PER_TICK).max(1);
        for (replica, members) in lacking.into_iter().skip(self.ticks as usize % turns).step_by(turns) {
            ask(cx, replica, members);
        }
    }

    fn still_to_ask(&self, io: &Io, replica: &Replica) -> Vec<Peer> {
        if replica.has_whole_pedigree || replica.view.arc_of(io.me.peer.id).is_none() {
            return Vec::new();
        }
        let reconciler = self.reconcilers.get(&replica.range.start);
        reconciler.map(|reconciler| unheard(io, replica, &reconciler.pedigrees_from)).unwrap_or_default()
    }

    pub fn on_ask_pedigree(io: &mut Io, replicas: &Replicas, asker: Peer, segment: ViewRef) {
        if let Some(replica) = replicas.get(&segment.key).filter(|it| it.view.id() == segment.id()) {
            let (pedigree, is_whole) = (replica.pedigree(io), replica.has_whole_pedigree);
            io.send(asker, Message::ViewPedigree { segment, pedigree, is_whole });
        }
    }

    pub fn on_pedigree(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        from: NodeId,
        segment: &ViewRef,
        mut pedigree: Pedigree,
        is_whole: bool,
    ) {
        if let Some(replica) = replicas.get(&segment.key)
            && replica.segment() == *segment
            && !replica.has_whole_pedigree
            && let Some(reconciler) = self.reconcilers.get_mut(&segment.key)
        {
            reconciler.pedigrees_from.push(from);
            let is_all = is_whole || unheard(io, replica, &reconciler.pedigrees_from).is_empty();
            // What no member has is lost. That can only make a node keep its copy.
            if is_all && !is_whole {
                pedigree.add_gap(io.timestamp());
            }
            replicas.extend_pedigree(io, &segment.key, pedigree, is_all);
        }
    }

    /// Answers for the view that this node has now. Part of a pedigree is enough to say yes, but not to say no.
    pub fn on_ask_descent(
        cx: &mut Context,
        replicas: &Replicas,
        asker: Peer,
        later: &ViewRef,
        earlier: ViewId,
        drawn_at: Timestamp,
    ) {
        if let Some(replica) = replicas.get(&later.key).filter(|it| it.view.epoch > earlier.epoch) {
            let pedigree = replica.pedigree(&cx.io);
            let found = pedigree.find(earlier);
            if found.is_some() || replica.has_whole_pedigree && pedigree.reaches_back_to(drawn_at) {
                cx.io.send(asker, Message::ViewDescent { later: replica.view.clone(), earlier, found });
            }
        }
        if let Some(cached) = cx.peers.views.view_at(&later.key).filter(|it| it.epoch > later.epoch) {
            cx.io.send(asker, Message::Views(vec![cached.clone()]));
        }
    }

    /// The view is to be learned afterwards.
    pub fn on_descent(
        &mut self,
        io: &Io,
        replicas: &mut Replicas,
        later: &Arc<View>,
        earlier: ViewId,
        found: Option<Ancestor>,
    ) {
        let asked = replicas.overlapping(&later.range).filter(|replica| replica.view.id() == earlier);
        let asked = Vec::from_iter(asked.map(|replica| replica.range.start.clone()));
        for key in asked {
            if let Some(entry) = found.filter(|ancestor| ancestor.accounts_for(earlier)) {
                replicas.note_descendant(&key, later.id(), entry);
            } else if let Some(reconciler) = self.reconcilers.get_mut(&key) {
                reconciler.rivals.meet(io.now, later, true);
            }
        }
    }
}

/// Asks whether `later` descends from `own`.
pub(super) fn question(later: &View, own: &View) -> Message {
    Message::AskViewDescent { later: later.name(), earlier: own.id(), drawn_at: own.ancestry.drawn_at() }
}

fn ask(cx: &mut Context, replica: &Replica, members: impl IntoIterator<Item = Peer>) {
    for peer in members {
        let peer = cx.peers.detector.locate(cx.io.now, peer);
        cx.io.send(peer, Message::AskViewPedigree(replica.segment()));
    }
}

/// The other members that have not sent their pedigree, with those that are new to their seats last.
fn unheard(io: &Io, replica: &Replica, heard: &[NodeId]) -> Vec<Peer> {
    let mut members = Vec::from_iter(replica.view.members.iter().filter(|member| !member.is_lost()));
    members.retain(|member| member.peer.id != io.me.peer.id && !heard.contains(&member.peer.id));
    members.sort_by_key(|member| member.predecessors().len());
    members.into_iter().map(|member| member.peer).collect()
}

//! Who votes, which views may be drafted, and which sources suffice: the protocol's
//! `replica/state.rs`, `maintenance/views/change.rs` and `replica/transfer/sources.rs`.

use std::ops::Range;
use std::sync::Arc;

use super::{Epoch, Flaw, Handover, Node, Seat, State, View};
use crate::majority;
use crate::set::Set;

impl State {
    pub(super) fn ids(&self) -> Range<u8> {
        0..self.nodes.len() as u8
    }

    pub(super) fn node(&self, node: u8) -> &Node {
        &self.nodes[usize::from(node)]
    }

    pub(super) fn node_mut(&mut self, node: u8) -> &mut Node {
        &mut self.nodes[usize::from(node)]
    }

    fn view_of(&self, node: u8) -> &View {
        &self.views[usize::from(self.node(node).epoch)]
    }

    pub(super) fn seat_of(&self, node: u8) -> Option<&Seat> {
        self.view_of(node).iter().find(|seat| seat.node == node)
    }

    fn latest(&self) -> (Epoch, &View) {
        (self.views.len() as Epoch - 1, self.views.last().expect("there is a first view"))
    }

    pub(super) fn choose(&mut self, view: View) {
        Arc::make_mut(&mut self.views).push(view);
    }

    fn is_complete(&self, seat: &Seat) -> bool {
        self.node(seat.node).replica_id == Some(seat.replica_id)
    }

    /// Whether the node has no seat, and all who relieve it have caught up.
    pub(super) fn is_unneeded(&self, node: u8) -> bool {
        let relieves = |seat: &&Seat| seat.predecessors.iter().any(|&(holder, _)| holder == node);
        self.seat_of(node).is_none()
            && self.view_of(node).iter().filter(relieves).all(|seat| self.is_complete(seat))
    }
}

impl Handover {
    pub(super) fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub(super) fn is_voter(&self, state: &State, node: u8) -> bool {
        let Node { fresh, run, .. } = *state.node(node);
        let is_trusted = |seat: &Seat| fresh && seat.run == run || self.has(Flaw::TrustOldDisk);
        state.seat_of(node).is_some_and(|seat| state.is_complete(seat) && is_trusted(seat))
    }

    /// Whether it counts as a voter in the choice of a view and as a source, though perhaps not for clients.
    fn remembers_all(&self, state: &State, node: u8) -> bool {
        let has_caught_up = |seat: &Seat| state.is_complete(seat) || self.has(Flaw::AttestedWithoutCatchUp);
        let is_attested =
            state.node(node).attested_runs.count() > 0 && state.seat_of(node).is_some_and(has_caught_up);
        is_attested || self.is_voter(state, node)
    }

    fn are_majority_of_voters(&self, state: &State, nodes: impl Iterator<Item = u8>) -> bool {
        nodes.filter(|&node| self.remembers_all(state, node)).count() >= majority(self.members).into()
    }

    pub(super) fn is_quorum(&self, state: &State, quorum: Set) -> bool {
        let is_acceptor = |node| state.node(node).epoch == state.latest().0 && state.seat_of(node).is_some();
        quorum.iter().all(is_acceptor)
            && (self.are_majority_of_voters(state, quorum.iter()) || quorum.count() == self.members)
    }

    fn draft(&self, state: &State, quorum: Set) -> View {
        let mut view = state.latest().1.clone();
        for seat in
            view.iter_mut().filter(|seat| quorum.has(seat.node) && self.remembers_all(state, seat.node))
        {
            seat.predecessors.clear();
            seat.has_gap = false;
        }
        view
    }

    pub(super) fn reseated(&self, state: &State, quorum: Set) -> Option<View> {
        let mut view = self.draft(state, quorum);
        let has_restarted = |seat: &Seat| quorum.has(seat.node) && seat.run != state.node(seat.node).run;
        view.iter().any(has_restarted).then_some(())?;
        for seat in view.iter_mut().filter(|seat| has_restarted(seat)) {
            seat.run = state.node(seat.node).run;
            if state.is_complete(seat) {
                seat.predecessors.clear();
            }
            seat.has_gap = !seat.predecessors.is_empty();
        }
        Some(view)
    }

    pub(super) fn replaced(&self, state: &State, quorum: Set, arc: usize, newcomer: u8) -> Option<View> {
        let mut view = self.draft(state, quorum);
        let incumbent = &view[arc];
        let staying = quorum.iter().filter(|&node| node != incumbent.node);
        let is_outside = view.iter().all(|seat| seat.node != newcomer);
        (is_outside && self.are_majority_of_voters(state, staying)).then_some(())?;
        let mut predecessors = vec![(incumbent.node, incumbent.replica_id)];
        if !self.has(Flaw::OnlyLatestPredecessor) {
            predecessors.extend(&incumbent.predecessors);
        }
        let (run, replica_id) = (state.node(newcomer).run, state.latest().0 + 1);
        view[arc] = Seat { node: newcomer, run, replica_id, predecessors, has_gap: false };
        Some(view)
    }

    pub(super) fn may_catch_up(&self, state: &State, node: u8, sources: Set) -> bool {
        let is_due = |seat: &&Seat| seat.run == state.node(node).run && !self.is_voter(state, node);
        let Some(seat) = state.seat_of(node).filter(is_due) else { return false };
        let has_sealed = |source| state.node(source).epoch == state.node(node).epoch;
        (sources.iter().all(has_sealed) || self.has(Flaw::CatchUpWithoutSeal))
            && (self.are_voting_sources(state, seat, sources)
                || self.are_roll_call(state, state.view_of(node), sources))
    }

    fn are_voting_sources(&self, state: &State, seat: &Seat, sources: Set) -> bool {
        let stands_for_seat = |source| {
            let Node { fresh, replica_id, .. } = *state.node(source);
            replica_id.is_some_and(|replica_id| seat.predecessors.first() == Some(&(source, replica_id)))
                && (fresh || self.has(Flaw::RestartedPredecessorCounts))
                && (!seat.has_gap || self.has(Flaw::PredecessorCountsAcrossGap))
        };
        let needed = if self.has(Flaw::CatchUpFromOne) { 1 } else { majority(self.members) };
        sources.count() == needed
            && sources.iter().all(|source| self.remembers_all(state, source) || stands_for_seat(source))
    }

    fn are_roll_call(&self, state: &State, view: &View, sources: Set) -> bool {
        let (mut accounted_for, mut unknown) = (0, 0);
        for seat in view {
            let mut holders =
                [(seat.node, seat.replica_id)].into_iter().chain(seat.predecessors.iter().copied());
            match holders.find(|&(node, replica_id)| {
                !sources.has(node) || state.node(node).replica_id == Some(replica_id)
            }) {
                Some((node, _)) if sources.has(node) => accounted_for += 1,
                Some(_) => unknown += 1,
                None => {}
            }
        }
        accounted_for >= majority(self.members) && unknown <= u8::from(self.has(Flaw::RollCallExcusesOne))
    }
}

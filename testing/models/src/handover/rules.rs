//! Who votes, which views may be drafted, and which sources suffice: the protocol's
//! `replica/state.rs`, `membership/change.rs` and `replica/transfer/sources.rs`.

use std::ops::Range;
use std::sync::Arc;

use super::{Epoch, Flaw, Handover, Holder, Node, Seat, State, View};
use crate::set::Set;
use crate::{demand, majority};

impl Seat {
    fn holders(&self) -> impl Iterator<Item = &Holder> {
        [&self.member].into_iter().chain(&self.predecessors)
    }

    fn names(&self, node: u8) -> bool {
        self.holders().any(|holder| holder.node == node)
    }
}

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
        self.view_of(node).iter().find(|seat| seat.member.node == node)
    }

    pub(super) fn latest(&self) -> (Epoch, &View) {
        (self.views.len() as Epoch - 1, self.views.last().expect("there is a first view"))
    }

    pub(super) fn choose(&mut self, view: View) {
        Arc::make_mut(&mut self.views).push(view);
    }

    pub(super) fn catch_up(&mut self, node: u8, sources: Set) -> Option<()> {
        let replica_id = self.seat_of(node)?.member.replica_id;
        let is_found = sources.iter().any(|source| self.node(source).has_write);
        let node = self.node_mut(node);
        node.replica_id = Some(replica_id);
        node.stays.add(replica_id);
        node.fresh = true;
        node.on_disk = None;
        node.has_kept_everything = true;
        node.has_write |= is_found;
        Some(())
    }

    fn is_complete(&self, holder: &Holder) -> bool {
        self.node(holder.node).replica_id == Some(holder.replica_id)
    }

    /// Whether the disk has kept everything since the run that the view names.
    pub(super) fn is_continuous(&self, holder: &Holder) -> bool {
        let node = self.node(holder.node);
        node.run == holder.run || node.attested_runs.has(holder.run)
    }

    /// Whether the node has no seat, and all who relieve it have caught up.
    pub(super) fn is_unneeded(&self, node: u8) -> bool {
        let mut relievers = self.view_of(node).iter().filter(|seat| seat.names(node));
        self.seat_of(node).is_none() && relievers.all(|seat| self.is_complete(&seat.member))
    }
}

impl Handover {
    pub(super) fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub(super) fn is_voter(&self, state: &State, node: u8) -> bool {
        let Node { fresh, run, .. } = *state.node(node);
        let is_trusted = |member: &Holder| fresh && member.run == run || self.has(Flaw::TrustOldDisk);
        state.seat_of(node).is_some_and(|seat| state.is_complete(&seat.member) && is_trusted(&seat.member))
    }

    /// Whether it counts as a voter in the choice of a view and as a source, though perhaps not for clients.
    fn is_trusted(&self, state: &State, node: u8) -> bool {
        let is_complete = state.seat_of(node).is_some_and(|seat| state.is_complete(&seat.member));
        is_complete && state.node(node).has_kept_everything || self.is_voter(state, node)
    }

    fn is_majority(&self, count: usize) -> bool {
        count >= majority(self.members).into()
    }

    pub(super) fn is_quorum(&self, state: &State, quorum: Set) -> bool {
        let is_acceptor = |node| state.node(node).epoch == state.latest().0 && state.seat_of(node).is_some();
        let keeps_promises = |&node: &u8| {
            let is_continuous = state.seat_of(node).is_some_and(|seat| state.is_continuous(&seat.member));
            self.is_trusted(state, node) || is_continuous && !self.has(Flaw::OnlyVotersChoose)
        };
        quorum.iter().all(is_acceptor)
            && (self.is_majority(quorum.iter().filter(keeps_promises).count())
                || quorum.count() == self.members)
    }

    fn draft(&self, state: &State, quorum: Set) -> View {
        let mut view = state.latest().1.clone();
        for seat in &mut view {
            if quorum.has(seat.member.node) && self.is_trusted(state, seat.member.node) {
                seat.predecessors.clear();
                seat.member.has_gap = false;
            }
        }
        view
    }

    pub(super) fn reseated(&self, state: &State, quorum: Set) -> Option<View> {
        let mut view = self.draft(state, quorum);
        let has_restarted =
            |member: &Holder| quorum.has(member.node) && member.run != state.node(member.node).run;
        demand(view.iter().any(|seat| has_restarted(&seat.member)))?;
        for Seat { member, predecessors } in view.iter_mut().filter(|seat| has_restarted(&seat.member)) {
            if state.is_complete(member) {
                predecessors.clear();
            }
            let is_believed = state.is_continuous(member) && !self.has(Flaw::KilledLearnerLeavesGap)
                || self.has(Flaw::LearnerNeverLeavesGap);
            member.has_gap = !predecessors.is_empty() && (member.has_gap || !is_believed);
            member.run = state.node(member.node).run;
        }
        Some(view)
    }

    pub(super) fn replaced(&self, state: &State, quorum: Set, arc: usize, newcomer: u8) -> Option<View> {
        let mut view = self.draft(state, quorum);
        let incumbent = &view[arc];
        let staying = quorum.iter().filter(|&node| node != incumbent.member.node);
        demand(self.is_majority(staying.filter(|&node| self.is_trusted(state, node)).count()))?;
        demand(view.iter().all(|seat| seat.member.node != newcomer))?;
        let is_needed_elsewhere = view.iter().any(|seat| seat != incumbent && seat.names(newcomer));
        demand(!is_needed_elsewhere || self.has(Flaw::OneNodeInTwoSeats))?;

        let mut predecessors: Vec<Holder> = incumbent.holders().copied().collect();
        if self.has(Flaw::OnlyLatestPredecessor) {
            predecessors.truncate(1);
        }
        if self.has(Flaw::GapForgottenInChain) {
            predecessors[0].has_gap = false;
        }
        let run = state.node(newcomer).run;
        let member = Holder { node: newcomer, run, replica_id: state.latest().0 + 1, has_gap: false };
        view[arc] = Seat { member, predecessors };
        Some(view)
    }

    pub(super) fn is_learner(&self, state: &State, node: u8) -> bool {
        let is_seated = state.seat_of(node).is_some_and(|seat| seat.member.run == state.node(node).run);
        is_seated && !self.is_voter(state, node)
    }

    pub(super) fn may_catch_up(&self, state: &State, node: u8, sources: Set) -> bool {
        let has_sealed = |source| state.node(source).epoch == state.node(node).epoch;
        self.is_learner(state, node)
            && (sources.iter().all(has_sealed) || self.has(Flaw::CatchUpWithoutSeal))
            && (self.speak_for_majority(state, node, sources)
                || self.are_roll_call(state, state.view_of(node), sources))
    }

    /// The `answered` include those that only say that they never caught up.
    fn speak_for_majority(&self, state: &State, learner: u8, answered: Set) -> bool {
        let is_spoken_for = |seat: &&Seat| self.is_spoken_for(state, seat, learner, answered);
        let count = state.view_of(learner).iter().filter(is_spoken_for).count();
        self.is_majority(count) || count > 0 && self.has(Flaw::CatchUpFromOne)
    }

    /// Whether the last holder that caught up has answered, and is sure to remember all that the seat voted for.
    fn is_spoken_for(&self, state: &State, seat: &Seat, learner: u8, answered: Set) -> bool {
        if answered.has(seat.member.node) && self.is_trusted(state, seat.member.node) {
            return true;
        }
        if seat.member.node != learner && self.has(Flaw::OnlyOwnPredecessorStandsIn) {
            return false;
        }
        for (successor, former) in seat.holders().zip(&seat.predecessors) {
            let is_gap = successor.has_gap && !self.has(Flaw::PredecessorCountsAcrossGap);
            let never_voted = answered.has(successor.node) && self.never_caught_up(state, successor);
            if is_gap || !never_voted && !self.has(Flaw::AnyPredecessorCounts) {
                return false;
            }
            if state.is_complete(former) {
                return answered.has(former.node) && self.may_stand_in(state, former);
            }
            if self.has(Flaw::OnlyFirstPredecessorStandsIn) {
                return false;
            }
        }
        false
    }

    fn never_caught_up(&self, state: &State, holder: &Holder) -> bool {
        let remembers_catch_up =
            state.node(holder.node).stays.has(holder.replica_id) && !self.has(Flaw::WipedMeansNeverCaughtUp);
        state.is_continuous(holder) && !state.is_complete(holder) && !remembers_catch_up
    }

    fn may_stand_in(&self, state: &State, former: &Holder) -> bool {
        let node = state.node(former.node);
        match self.flaw {
            Some(Flaw::RestartedPredecessorCounts) => true,
            Some(Flaw::AttestedPredecessorWasNotTheHolder) => node.has_kept_everything,
            Some(Flaw::KilledPredecessorIsDoubted) => node.fresh && node.run == former.run,
            _ => node.has_kept_everything && state.is_continuous(former),
        }
    }

    fn are_roll_call(&self, state: &State, view: &View, sources: Set) -> bool {
        let mut accounted_for = 0;
        let mut unknown = 0;
        for seat in view {
            match seat.holders().find(|holder| !sources.has(holder.node) || state.is_complete(holder)) {
                Some(holder) if sources.has(holder.node) => accounted_for += 1,
                Some(_) => unknown += 1,
                None => {}
            }
        }
        self.is_majority(accounted_for) && unknown <= u8::from(self.has(Flaw::RollCallExcusesOne))
    }
}

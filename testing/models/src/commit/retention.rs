//! A commit that the other segment has not applied may be closed once a majority of the managers retains it.
//! It then takes a majority to say that it is forgotten.

use super::{Commit, Decision, Flaw, MAJORITY, State, TxnRecord};
use crate::demand;

impl Commit {
    pub(super) fn retain(&self, state: &mut State, manager: u8) -> Option<()> {
        let epoch = state.manager(manager).epoch;
        demand(self.serves(state, manager, epoch))?;
        demand(self.verdicts(state).any(|decision| decision != Decision::Abort))?;
        state.manager_mut(manager).retains = true;
        state.retained[usize::from(epoch)].add(manager);
        Some(())
    }

    pub(super) fn is_retained(&self, state: &State) -> bool {
        let needed = if self.has(Flaw::CloseWhenOneRetains) { 1 } else { MAJORITY };
        state.retained.iter().any(|managers| managers.count() >= needed)
    }

    pub(super) fn say_forgotten(&self, state: &mut State, manager: u8) -> Option<()> {
        let own = *state.manager(manager);
        demand(self.serves(state, manager, own.epoch) && own.record == TxnRecord::Forgotten && !own.retains)?;
        state.forgetful[usize::from(own.epoch)].add(manager);
        Some(())
    }

    pub(super) fn seems_forgotten(&self, state: &State) -> bool {
        let needed = if self.has(Flaw::ForgottenFromOne) { 1 } else { MAJORITY };
        state.forgetful.iter().any(|managers| managers.count() >= needed)
    }
}

impl State {
    pub(super) fn release(&mut self, manager: u8) -> Option<()> {
        demand(matches!(self.remote, Some(Decision::Commit { .. })))?;
        self.manager_mut(manager).retains = false;
        Some(())
    }
}

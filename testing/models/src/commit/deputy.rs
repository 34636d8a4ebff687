//! Who owns ballot 0 if the prepares name a deputy, as in the protocol's `request/deputy.rs` and `txn/deputed.rs`.

use super::{Commit, Decision, Flaw, MAJORITY, State};
use crate::demand;
use crate::set::Set;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Memory {
    #[default]
    Open,
    PassedOn,
    GivenBack,
    /// The transaction names an earlier run, or is below the floor.
    Lost,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Deputy {
    memory: Memory,
    /// Each time, it may have the votes of another majority.
    times_passed_on: u8,
    has_given_back: bool,
    /// The managers that have accepted its last proposal.
    acceptors: Set,
}

impl Deputy {
    /// Its timestamp differs from that of the coordinator's votes.
    fn proposal(&self) -> Decision {
        Decision::Commit { at: self.times_passed_on }
    }

    pub fn chosen(&self) -> Option<Decision> {
        (self.acceptors.count() >= MAJORITY).then(|| self.proposal())
    }
}

impl Commit {
    /// Whether the coordinator owns ballot 0, and may abort until it has used that.
    pub(super) fn coordinator_decides(&self, state: &State) -> bool {
        !self.deputy || state.deputy.has_given_back
    }

    /// Without a deputy, to ask and to stamp are one step.
    pub(super) fn is_stamp_wanted(&self, state: &State) -> bool {
        if self.deputy {
            state.has_asked_for_stamp || state.deputy.times_passed_on > 0
        } else {
            !state.has_given_up || self.has(Flaw::GiveUpAfterRelaying)
        }
    }

    pub(super) fn pass_on(&self, deputy: &mut Deputy) -> Option<()> {
        demand(match deputy.memory {
            _ if deputy.times_passed_on == 2 => false,
            Memory::Open => true,
            Memory::PassedOn => self.has(Flaw::PassOnTwice),
            Memory::GivenBack => self.has(Flaw::PassOnAfterGivingBack),
            Memory::Lost => false,
        })?;
        (deputy.memory, deputy.acceptors) = (Memory::PassedOn, Set::EMPTY);
        deputy.times_passed_on += 1;
        Some(())
    }

    /// It may do so for any reason.
    pub(super) fn give_back(&self, deputy: &mut Deputy) -> Option<()> {
        let has_passed_on = deputy.memory == Memory::PassedOn;
        demand(deputy.memory == Memory::Open || has_passed_on && self.has(Flaw::GiveBackAfterPassingOn))?;
        (deputy.memory, deputy.has_given_back) = (Memory::GivenBack, true);
        Some(())
    }

    /// With the flaw, it takes the transaction for one that it has never seen.
    pub(super) fn lose_memory(&self, deputy: &mut Deputy, flaw: Flaw) {
        deputy.memory = if self.has(flaw) { Memory::Open } else { Memory::Lost };
    }

    /// The deputy proposes only to the view that the coordinator has named.
    pub(super) fn accept_from_deputy(&self, state: &mut State, manager: u8) -> Option<()> {
        demand(!self.stamped && state.deputy.times_passed_on > 0)?;
        let epoch = if self.has(Flaw::CountAcrossViews) { state.manager(manager).epoch } else { 0 };
        demand(self.serves(state, manager, epoch))?;
        state.deputy.acceptors.add(manager);
        self.accept_first_ballot(state, manager, state.deputy.proposal())
    }
}

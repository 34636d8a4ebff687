//! The leaver takes its seat back, and still has its record, as in the protocol's `replica/transfer/inheritance.rs`.

use super::{Action, Commit, Flaw, LEAVER, MAJORITY, State, TxnRecord};
use crate::demand;

impl Commit {
    pub(super) fn last_epoch(&self) -> u8 {
        u8::from(self.handoff) + u8::from(self.returning)
    }

    pub(super) fn inherit_on_return(&self, state: &mut State, source: u8) -> Option<()> {
        demand(
            state.manager(LEAVER).epoch == 2 && state.manager(source).epoch == 2 && !state.has_returned(),
        )?;
        // Nobody asks the leaver for its record any more, so it makes no difference when it drops its own proposal.
        if state.returned_from.count() == 0
            && !self.has(Flaw::KeepOwnProposal)
            && let TxnRecord::Open { accepted, .. } = &mut state.manager_mut(LEAVER).record
        {
            *accepted = None;
        }
        state.returned_from.add(source);
        state.inherit(LEAVER, source);
        Some(())
    }
}

impl State {
    /// Three views have too many states. So the votes are relayed in the first, forgotten from the second on, and recovered
    /// and closed in the third.
    pub(super) fn bears_on_the_return(&self, action: Action) -> bool {
        match action {
            Action::GiveUp => false,
            Action::Relay { epoch, .. } => epoch == 0,
            Action::Resolve { manager } | Action::Forget { manager } => self.manager(manager).epoch > 0,
            Action::Ask { manager, .. } | Action::Close { manager, .. } => self.manager(manager).epoch == 2,
            _ => true,
        }
    }

    pub(super) fn has_returned(&self) -> bool {
        self.returned_from.count() >= MAJORITY
    }
}

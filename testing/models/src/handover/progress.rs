//! Progress: whichever minority of the nodes vanishes now, the others get a majority of voters by themselves.
//!
//! A node that has been rebooted or rolled back counts towards that minority, and one that was merely killed does not.

use super::{Handover, State};
use crate::set::Set;
use crate::{majority, minority};

impl Handover {
    pub(super) fn survives_any_minority(&self, state: &State) -> bool {
        let failed: Set = state.ids().filter(|&node| state.node(node).has_failed).collect();
        Set::all_within(self.members + self.spares)
            .filter(|gone| gone.count() == minority(self.members) && gone.union(failed) == *gone)
            .all(|gone| self.recovers(state.clone(), state.ids().filter(|&node| !gone.has(node)).collect()))
    }

    /// The survivors seat their present runs, and then their learners catch up.
    fn recovers(&self, mut state: State, survivors: Set) -> bool {
        self.adopt_latest(&mut state, survivors);
        let members: Set = survivors.iter().filter(|&node| state.seat_of(node).is_some()).collect();
        if self.is_quorum(&state, members)
            && let Some(view) = self.reseated(&state, members)
        {
            state.choose(view);
            self.adopt_latest(&mut state, survivors);
        }
        while let Some(learner) = members.iter().find(|&node| self.may_catch_up(&state, node, survivors)) {
            state.catch_up(learner, survivors);
        }
        members.iter().filter(|&node| self.is_voter(&state, node)).count() >= majority(self.members).into()
    }

    fn adopt_latest(&self, state: &mut State, nodes: Set) {
        let (latest, _) = state.latest();
        for node in nodes.iter() {
            self.adopt(state, node, latest);
        }
    }
}

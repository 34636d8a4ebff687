//! Direct votes, as in the protocol's `replica/direct.rs` and `txn/direct.rs`.

use super::{Commit, Decision, Flaw, MAJORITY, State, Voter};
use crate::demand;
use crate::set::Set;

impl State {
    pub(super) fn vote_against(&mut self, voter: u8) -> Option<()> {
        let voter = &mut self.voters[usize::from(voter)];
        demand(*voter == Voter::default())?;
        voter.is_against = true;
        Some(())
    }

    /// What the votes so far would decide. Its timestamp differs from that of the relayed votes.
    fn value_of_votes(&self) -> Decision {
        Decision::Commit { at: self.voters.iter().map(|voter| voter.votes_for).sum() }
    }

    pub(super) fn chosen_bundle(&self) -> Option<Decision> {
        (self.bundled.count() >= MAJORITY).then(|| self.value_of_votes())
    }
}

impl Commit {
    /// Whether the coordinator owns ballot 0, and may abort until it has used that.
    pub(super) fn coordinator_decides(&self, state: &State) -> bool {
        !self.direct || state.voters.iter().any(|voter| voter.is_against)
    }

    pub(super) fn vote_for(&self, state: &mut State, voter: u8) -> Option<()> {
        let voter = &mut state.voters[usize::from(voter)];
        demand(voter.votes_for <= u8::from(self.has(Flaw::VoteTwice)))?;
        demand(!voter.is_against || self.has(Flaw::VoteAfterRefusing))?;
        voter.votes_for += 1;
        state.bundled = Set::default();
        Some(())
    }

    pub(super) fn bundle(&self, state: &State) -> Option<Decision> {
        let in_favour = state.voters.iter().filter(|voter| voter.votes_for > 0).count();
        let needed = if self.has(Flaw::BundleOfSomeVotes) { 1 } else { state.voters.len() };
        (in_favour >= needed).then(|| state.value_of_votes())
    }
}

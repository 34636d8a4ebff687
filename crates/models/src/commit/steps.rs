//! What each action does, as in the protocol's `commit` module and `upkeep/sweep.rs`.

use super::{
    Action, Commit, Decision, Docket, Flaw, MAJORITY, MANAGERS, Manager, NEWCOMER, Promise, REMOTE, Recovery,
    State,
};
use crate::set::Set;

fn decide(votes: Set) -> Decision {
    if votes.has(REMOTE) && votes.count() > MAJORITY { Decision::Commit } else { Decision::Abort }
}

fn demand(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl State {
    pub(super) fn manager(&self, manager: u8) -> &Manager {
        &self.managers[usize::from(manager)]
    }

    fn manager_mut(&mut self, manager: u8) -> &mut Manager {
        &mut self.managers[usize::from(manager)]
    }

    fn members(&self, epoch: u8) -> Set {
        (0..MANAGERS).map(|node| if epoch == 1 && node == self.leaver { NEWCOMER } else { node }).collect()
    }
}

impl Commit {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn has_merged(&self, state: &State) -> bool {
        state.inherited_from.count() >= if self.has(Flaw::InheritFromOne) { 1 } else { MAJORITY }
    }

    fn serves(&self, state: &State, manager: u8, epoch: u8) -> bool {
        state.manager(manager).epoch == epoch
            && state.members(epoch).has(manager)
            && (manager != NEWCOMER || self.has_merged(state))
    }

    /// What the coordinator and the recoveries have learned, and whether they know whom to tell.
    pub(super) fn verdicts(&self, state: &State) -> impl Iterator<Item = (Decision, bool)> {
        let reports =
            |instance| state.managers.iter().filter(|manager| manager.reported.has(instance)).count();
        let chosen = (0..=REMOTE).filter(|&instance| reports(instance) >= MAJORITY.into()).collect();
        let learned = (decide(chosen) == Decision::Commit).then_some((Decision::Commit, true));
        state.recoveries.iter().filter_map(Recovery::verdict).chain(learned)
    }

    /// The decisions that someone has seen through: a commit, once every known scope has applied it.
    pub(super) fn finished(&self, state: &State) -> impl Iterator<Item = Decision> {
        let is_owed = |&(decision, has_scopes): &_| {
            decision == Decision::Commit && has_scopes && state.remote != Some(Decision::Commit)
        };
        self.verdicts(state).filter(move |verdict| !is_owed(verdict)).map(|(decision, _)| decision)
    }

    /// Gives nothing if the action is not possible.
    pub(super) fn take(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Prepare { participant } => {
                if participant != REMOTE {
                    demand(
                        self.serves(state, participant, 0) && !state.manager(participant).has_raised_floor,
                    )?;
                    if let Some((_, accepted)) = state.manager_mut(participant).docket.open() {
                        accepted.has_scopes = true;
                    }
                }
                state.prepared.add(participant);
            }
            Action::Vote { participant, manager } => self.vote(state, participant, manager)?,
            Action::Ask { recovery, manager } => {
                state.recoveries[usize::from(recovery)] = self.ask(state, recovery, manager)?
            }
            Action::Advance { recovery } => {
                let recovery = &mut state.recoveries[usize::from(recovery)];
                *recovery = self.advance(*recovery)?;
            }
            Action::Seal { manager } => {
                let manager = state.manager_mut(manager);
                demand(manager.epoch == 0)?;
                (manager.epoch, manager.is_settled) = (1, false);
            }
            Action::Inherit { source } => {
                let Manager { docket, epoch, has_raised_floor, .. } = *state.manager(source);
                demand(epoch == 1 && !self.has_merged(state))?;
                state.inherited_from.add(source);
                let newcomer = state.manager_mut(NEWCOMER);
                newcomer.docket.inherit(docket);
                newcomer.has_raised_floor |= has_raised_floor;
            }
            Action::TellRemote(decision) => _ = state.remote.get_or_insert(decision),
            Action::Close { manager, decision } => {
                state.manager_mut(manager).docket.inherit(Docket::Closed(decision))
            }
            Action::Settle { manager } => {
                demand(self.serves(state, manager, state.manager(manager).epoch))?;
                let manager = state.manager_mut(manager);
                demand(!matches!(manager.docket, Docket::Open { .. }))?;
                (manager.has_raised_floor, manager.is_settled) = (!self.has(Flaw::ForgetWithoutFloor), true);
            }
            Action::Forget { manager } => {
                let epoch = state.manager(manager).epoch;
                let agrees = |member| self.serves(state, member, epoch) && state.manager(member).is_settled;
                let is_agreed = state.members(epoch).iter().all(agrees);
                // Or it hears from one who has.
                demand(is_agreed || state.managers.iter().any(|other| other.docket == Docket::Forgotten))?;
                state.manager_mut(manager).docket = Docket::Forgotten;
            }
            Action::Expire => {
                demand(state.managers.iter().any(|manager| manager.docket == Docket::Forgotten))?;
                state.remote.get_or_insert(Decision::Abort);
            }
        }
        Some(())
    }

    /// Phase 2 of ballot 0, which belongs to the first view.
    fn vote(&self, state: &mut State, participant: u8, manager: u8) -> Option<()> {
        demand(self.serves(state, manager, 0) || self.has(Flaw::VoteAfterSeal) && manager != NEWCOMER)?;
        let manager = state.manager_mut(manager);
        let (promised, accepted) = manager.docket.open()?;
        demand(!manager.has_raised_floor && (*promised == 0 || self.has(Flaw::VoteAfterPromise)))?;
        accepted.votes.add(participant);
        if decide(accepted.votes) == Decision::Commit {
            manager.reported = accepted.votes;
        }
        Some(())
    }

    fn ask(&self, state: &mut State, recovery: u8, manager: u8) -> Option<Recovery> {
        let (ballot, mut recovery) = (recovery + 1, state.recoveries[usize::from(recovery)]);
        if recovery == Recovery::Idle {
            let epoch = state.manager(manager).epoch;
            recovery = Recovery::Promise { epoch, heard: Set::default(), found: Promise::default() };
        }
        let is_accept = matches!(recovery, Recovery::Accept { .. });
        let (Recovery::Promise { epoch, heard, found } | Recovery::Accept { epoch, heard, found }) =
            &mut recovery
        else {
            return None;
        };
        demand(self.serves(state, manager, *epoch) && !heard.has(manager))?;
        heard.add(manager);
        match &mut state.manager_mut(manager).docket {
            &mut Docket::Closed(decision) => return Some(Recovery::Decided { decision, has_scopes: false }),
            Docket::Forgotten if self.has(Flaw::ForgottenMeansAborted) => {
                return Some(Recovery::Decided { decision: Decision::Abort, has_scopes: false });
            }
            docket if is_accept => {
                let accepted = docket.promise(ballot)?;
                (accepted.ballot, accepted.votes) = (ballot, found.votes);
            }
            docket => found.absorb(*docket.promise(ballot)?),
        }
        Some(recovery)
    }

    fn advance(&self, recovery: Recovery) -> Option<Recovery> {
        match recovery {
            Recovery::Promise { epoch, heard, found } if heard.count() >= MAJORITY => {
                let is_blind = decide(found.votes) == Decision::Commit && !found.has_scopes;
                demand(!is_blind || self.has(Flaw::CloseWithoutScopes))?;
                Some(Recovery::Accept { epoch, heard: Set::default(), found })
            }
            Recovery::Accept { heard, found, .. } if heard.count() >= MAJORITY => {
                Some(Recovery::Decided { decision: decide(found.votes), has_scopes: found.has_scopes })
            }
            _ => None,
        }
    }
}

impl Recovery {
    fn verdict(&self) -> Option<(Decision, bool)> {
        match *self {
            Recovery::Decided { decision, has_scopes } => Some((decision, has_scopes)),
            _ => None,
        }
    }
}

//! What each action does, as in the protocol's `txn` module and `replica/watermarks.rs`.

use super::{
    Action, Commit, Decision, Flaw, LEAVER, MAJORITY, MANAGERS, Manager, NEWCOMER, Recovery, State,
    TxnRecord, VIEWS,
};
use crate::demand;
use crate::set::Set;

impl State {
    pub(super) fn manager(&self, manager: u8) -> &Manager {
        &self.managers[usize::from(manager)]
    }

    pub(super) fn manager_mut(&mut self, manager: u8) -> &mut Manager {
        &mut self.managers[usize::from(manager)]
    }

    pub(super) fn inherit(&mut self, learner: u8, source: u8) {
        let Manager { record, has_raised_floor, retains, .. } = *self.manager(source);
        let learner = self.manager_mut(learner);
        learner.record.inherit(record);
        learner.has_raised_floor |= has_raised_floor;
        learner.retains |= retains;
    }
}

fn members(epoch: u8) -> Set {
    (0..MANAGERS).map(|node| if epoch == 1 && node == LEAVER { NEWCOMER } else { node }).collect()
}

impl Commit {
    pub(super) fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn has_caught_up(&self, state: &State) -> bool {
        state.inherited_from.count() >= if self.has(Flaw::InheritFromOne) { 1 } else { MAJORITY }
    }

    pub(super) fn serves(&self, state: &State, manager: u8, epoch: u8) -> bool {
        state.manager(manager).epoch == epoch
            && members(epoch).has(manager)
            && (manager != NEWCOMER || self.has_caught_up(state))
            && (manager != LEAVER || epoch == 0 || state.has_returned())
    }

    /// What the coordinator and the recoveries have learned.
    pub(super) fn verdicts(&self, state: &State) -> impl Iterator<Item = Decision> {
        let [first, second, third] = state.relayed;
        let accepts = if self.has(Flaw::CountAcrossViews) {
            first.union(second).union(third).count()
        } else {
            first.count().max(second.count()).max(third.count())
        };
        let learned = (accepts >= MAJORITY).then_some(Decision::Commit { at: state.proposals });
        let own = state.has_given_up.then_some(Decision::Abort);
        state
            .recoveries
            .iter()
            .filter_map(Recovery::verdict)
            .chain(own.or(learned))
            .chain(state.chosen_bundle())
    }

    /// The decisions that someone has seen through: a commit, once every segment has applied it or it is retained.
    pub(super) fn finished(&self, state: &State) -> impl Iterator<Item = Decision> {
        let is_applied =
            matches!(state.remote, Some(Decision::Commit { .. })) || self.has(Flaw::CloseBeforeApplied);
        let is_safe = is_applied || self.is_retained(state);
        self.verdicts(state).filter(move |&decision| decision == Decision::Abort || is_safe)
    }

    /// Gives nothing if the action is not possible.
    pub(super) fn take(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Relay { manager, epoch } => self.relay(state, manager, epoch)?,
            Action::Propose => {
                demand(!state.has_given_up || self.has(Flaw::GiveUpAfterRelaying))?;
                demand(state.proposals <= u8::from(self.has(Flaw::ProposeTwice)))?;
                state.proposals += 1;
                state.relayed = Default::default();
            }
            Action::VoteFor { voter } => self.vote_for(state, voter)?,
            Action::VoteAgainst { voter } => state.vote_against(voter)?,
            Action::Bundle { manager } => {
                let votes = self.bundle(state)?;
                demand(self.serves(state, manager, 0))?;
                state.bundled.add(manager);
                self.accept_first_ballot(state, manager, votes)?;
            }
            Action::GiveUp => {
                demand(self.coordinator_decides(state) || self.has(Flaw::GiveUpWithoutVoteAgainst))?;
                let has_relayed = state.relayed != [Set::default(); VIEWS] || state.proposals > 0;
                demand(!has_relayed || self.has(Flaw::GiveUpAfterRelaying))?;
                state.has_given_up = true;
            }
            Action::Ask { recovery, manager } => {
                state.recoveries[usize::from(recovery)] = self.ask(state, recovery, manager)?
            }
            Action::Advance { recovery } => {
                let recovery = &mut state.recoveries[usize::from(recovery)];
                *recovery = recovery.advance()?;
            }
            Action::Seal { manager } => {
                let epoch = state.manager(manager).epoch;
                demand(epoch == 0 || epoch < self.last_epoch() && self.has_caught_up(state))?;
                let manager = state.manager_mut(manager);
                manager.epoch += 1;
                manager.is_resolved = false;
            }
            Action::Inherit { source } => {
                demand(state.manager(source).epoch == 1 && !self.has_caught_up(state))?;
                state.inherited_from.add(source);
                state.inherit(NEWCOMER, source);
            }
            Action::InheritOnReturn { source } => self.inherit_on_return(state, source)?,
            Action::TellRemote(decision) => _ = state.remote.get_or_insert(decision),
            Action::Close { manager, decision } => {
                state.manager_mut(manager).record.inherit(TxnRecord::Closed(decision))
            }
            Action::Resolve { manager } => {
                demand(self.serves(state, manager, state.manager(manager).epoch))?;
                let manager = state.manager_mut(manager);
                demand(!matches!(manager.record, TxnRecord::Open { .. }))?;
                manager.has_raised_floor = !self.has(Flaw::ForgetWithoutFloor);
                manager.is_resolved = true;
            }
            Action::Forget { manager } => {
                let epoch = state.manager(manager).epoch;
                let agrees = |member| self.serves(state, member, epoch) && state.manager(member).is_resolved;
                let is_agreed = members(epoch).iter().all(agrees);
                // Or it hears from one who has.
                demand(is_agreed || state.managers.iter().any(|other| other.record == TxnRecord::Forgotten))?;
                state.manager_mut(manager).record = TxnRecord::Forgotten;
            }
            Action::Retain { manager } => self.retain(state, manager)?,
            Action::Release { manager } => state.release(manager)?,
            Action::SayForgotten { manager } => self.say_forgotten(state, manager)?,
            Action::Expire => {
                demand(!self.retention || self.seems_forgotten(state))?;
                demand(state.managers.iter().any(|manager| manager.record == TxnRecord::Forgotten))?;
                state.remote.get_or_insert(Decision::Abort);
            }
        }
        Some(())
    }

    /// Phase 2 of ballot 0.
    fn relay(&self, state: &mut State, manager: u8, epoch: u8) -> Option<()> {
        let ignores_seal = self.has(Flaw::VoteAfterSeal) && epoch == 0 && manager != NEWCOMER;
        demand(!state.has_given_up && (self.serves(state, manager, epoch) || ignores_seal))?;
        demand(!self.stamped || state.proposals > 0)?;
        demand(self.coordinator_decides(state) || self.has(Flaw::RelayWithoutVoteAgainst))?;
        state.relayed[usize::from(epoch)].add(manager);
        self.accept_first_ballot(state, manager, Decision::Commit { at: state.proposals })
    }

    fn accept_first_ballot(&self, state: &mut State, manager: u8, votes: Decision) -> Option<()> {
        let manager = state.manager_mut(manager);
        let (promised, accepted) = manager.record.open()?;
        demand(!manager.has_raised_floor && (*promised == 0 || self.has(Flaw::VoteAfterPromise)))?;
        *accepted = Some((0, votes));
        Some(())
    }

    fn ask(&self, state: &mut State, recovery: u8, manager: u8) -> Option<Recovery> {
        let (ballot, mut recovery) = (recovery + 1, state.recoveries[usize::from(recovery)]);
        if recovery == Recovery::Idle {
            let epoch = state.manager(manager).epoch;
            recovery = Recovery::Promise { epoch, heard: Set::default(), found: None };
        }
        let (Recovery::Promise { epoch, heard, .. } | Recovery::Accept { epoch, heard, .. }) = &mut recovery
        else {
            return None;
        };
        demand(self.serves(state, manager, *epoch) && !heard.has(manager))?;
        heard.add(manager);
        match (&mut state.manager_mut(manager).record, &mut recovery) {
            (TxnRecord::Closed(decision), _) => return Some(Recovery::Decided(*decision)),
            (TxnRecord::Forgotten, _) if self.has(Flaw::ForgottenMeansAborted) => {
                return Some(Recovery::Decided(Decision::Abort));
            }
            (record, Recovery::Accept { value, .. }) => *record.promise(ballot)? = Some((ballot, *value)),
            (record, Recovery::Promise { found, .. }) => *found = (*found).max(*record.promise(ballot)?),
            _ => return None,
        }
        Some(recovery)
    }
}

impl Recovery {
    /// It proposes to abort if it has found nothing accepted.
    fn advance(self) -> Option<Recovery> {
        match self {
            Recovery::Promise { epoch, heard, found } if heard.count() >= MAJORITY => {
                let value = found.map_or(Decision::Abort, |(_, value)| value);
                Some(Recovery::Accept { epoch, heard: Set::default(), value })
            }
            Recovery::Accept { heard, value, .. } if heard.count() >= MAJORITY => {
                Some(Recovery::Decided(value))
            }
            _ => None,
        }
    }

    fn verdict(&self) -> Option<Decision> {
        match *self {
            Recovery::Decided(decision) => Some(decision),
            _ => None,
        }
    }
}

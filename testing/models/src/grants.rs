//! A deputy and its coordinator collect the grants of one blind transaction, each from whichever majority it hears.
//!
//! Three replicas hold the key, and one of them may be replaced. One more stands for the majority at a cover's root. A rival
//! overwrites the key, and a reader takes a snapshot behind a fence, each in one step. A new era is a new view together with
//! restarts. That the first votes to reach ballot 0 are its only value, and that the deputy acts once, is shown in
//! [`commit`](crate::commit) and [`stamping`](crate::stamping).

use stateright::{Model, Property};

use crate::demand;

const EVICTED: usize = 2;
const NEWCOMER: usize = 3;
const ROOT: usize = 4;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Grants {
    // This switch and those below it are explained in lib.rs.
    /// The transaction writes only if nobody else has.
    #[arg(long)]
    pub conditional: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    GrantsAcrossViews,
    GrantCountsTwice,
    GrantBeforeSync,
    /// The deputy does not wait for the part that only locks a root.
    RootIsNoPart,
    /// The coordinator announces the metadata that its own majority has found, although the deputy's votes got the stamp.
    OwnVotesWithAnyStamp,
    /// The coordinator aborts if its own majority shows that the condition is false.
    AbortOnFalseCondition,
}

/// What one replica has granted, or what several grants amount to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Grant {
    /// The number of the key's newest version.
    generation: u8,
    is_above_snapshot: bool,
}

impl Grant {
    fn and(self, other: Self) -> Self {
        Self {
            generation: self.generation.max(other.generation),
            is_above_snapshot: self.is_above_snapshot || other.is_above_snapshot,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    view: Option<usize>,
    is_locked: bool,
    /// What it would grant now.
    has: Grant,
}

/// A node, and the view in which it has answered.
type Voter = (usize, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Outcome {
    Commit { generation: u8 },
    Abort,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; 5],
    /// By node and view.
    grants: [[Option<Grant>; 2]; 5],
    deputys_votes: Option<Grant>,
    own_votes: Option<Grant>,
    outcome: Option<Outcome>,
    /// How many writes of the key have committed.
    generation: u8,
    has_rival_written: bool,
    has_snapshot: bool,
    has_missed_a_write: bool,
    has_two_outcomes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Lock(usize),
    Restart(usize),
    Collect { by_deputy: bool, voters: [Voter; 2] },
    Choose { of_deputy: bool },
    Apply(usize),
    Overwrite([Voter; 2]),
    Snapshot([Voter; 2]),
    HandOff([Voter; 2]),
}

impl State {
    fn decide(&mut self, outcome: Outcome) {
        self.has_two_outcomes |= *self.outcome.get_or_insert(outcome) != outcome;
    }

    /// What these replicas have, if they serve those views and hold no lock.
    fn unlocked(&self, voters: [Voter; 2]) -> Option<Grant> {
        let [one, other] = voters.map(|(node, view)| {
            Some(self.replicas[node]).filter(|replica| replica.view == Some(view) && !replica.is_locked)
        });
        Some(one?.has.and(other?.has))
    }

    /// The evicted member goes on serving the old view, unless it is one of the sources.
    fn hand_off(&mut self, sources: [usize; 2]) -> Option<()> {
        demand(self.replicas[NEWCOMER].view.is_none() && !sources.contains(&NEWCOMER))?;
        let [one, other] = sources.map(|node| self.replicas[node]);
        let is_locked = one.is_locked || other.is_locked;
        self.replicas[NEWCOMER] = Replica { view: Some(1), is_locked, has: one.has.and(other.has) };
        self.replicas[..EVICTED].iter_mut().for_each(|replica| replica.view = Some(1));
        if sources.contains(&EVICTED) {
            self.replicas[EVICTED] = Replica::default();
        }
        Some(())
    }
}

impl Grants {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn collect(&self, state: &mut State, by_deputy: bool, voters: [Voter; 2]) -> Option<()> {
        let [one, other] = voters.map(|(node, view)| state.grants[node][view]);
        let skips_root = by_deputy && self.has(Flaw::RootIsNoPart);
        let votes = one?.and(other?).and(state.grants[ROOT][0].or(skips_root.then(Grant::default))?);
        let collected = if by_deputy { &mut state.deputys_votes } else { &mut state.own_votes };
        demand(collected.is_none())?;
        if !self.conditional || votes.generation == 0 {
            *collected = Some(votes);
        } else if !by_deputy && self.has(Flaw::AbortOnFalseCondition) {
            state.decide(Outcome::Abort);
        }
        Some(())
    }

    fn choose(&self, state: &mut State, of_deputy: bool) -> Option<()> {
        demand(state.outcome.is_none())?;
        let votes = if of_deputy { state.deputys_votes } else { state.own_votes }?;
        state.has_missed_a_write |=
            votes.generation != state.generation || state.has_snapshot && !votes.is_above_snapshot;
        state.generation += 1;
        state.decide(Outcome::Commit { generation: votes.generation + 1 });
        Some(())
    }
}

impl Model for Grants {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        [0, 1, EVICTED, ROOT].into_iter().for_each(|node| state.replicas[node].view = Some(0));
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..ROOT).flat_map(|node| [Lock(node), Restart(node), Apply(node)]));
        actions.push(Lock(ROOT));
        actions.extend([false, true].map(|of_deputy| Choose { of_deputy }));
        actions.push(Snapshot([(ROOT, 0); 2]));
        for (view, last) in [EVICTED, NEWCOMER].into_iter().enumerate() {
            for voters in [[0, 1], [0, last], [1, last]].map(|pair| pair.map(|node| (node, view))) {
                actions.extend([false, true].map(|by_deputy| Collect { by_deputy, voters }));
                actions.extend([Overwrite(voters), Snapshot(voters), HandOff(voters)]);
            }
        }
        let false_majority = match self.flaw {
            Some(Flaw::GrantsAcrossViews) => Some([(EVICTED, 0), (NEWCOMER, 1)]),
            Some(Flaw::GrantCountsTwice) => Some([(0, 0); 2]),
            _ => None,
        };
        actions.extend(false_majority.map(|voters| Collect { by_deputy: true, voters }));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            // The prepare may come after the decision, and then finds the transaction's own write.
            Action::Lock(node) => {
                let replica = &mut state.replicas[node];
                demand(state.grants[node][replica.view?].replace(replica.has).is_none())?;
                replica.is_locked = true;
            }
            Action::Restart(node) => state.replicas[node].is_locked &= !self.has(Flaw::GrantBeforeSync),
            Action::Collect { by_deputy, voters } => self.collect(&mut state, by_deputy, voters)?,
            Action::Choose { of_deputy } => self.choose(&mut state, of_deputy)?,
            Action::Apply(node) => {
                let replica = &mut state.replicas[node];
                demand(replica.view.is_some())?;
                replica.is_locked = false;
                if let Outcome::Commit { generation } = state.outcome? {
                    replica.has.generation = replica.has.generation.max(generation);
                }
            }
            Action::Overwrite(voters) => {
                demand(!std::mem::replace(&mut state.has_rival_written, true))?;
                state.has_missed_a_write |= state.unlocked(voters)?.generation != state.generation;
                state.generation += 1;
                voters.iter().for_each(|&(node, _)| state.replicas[node].has.generation = state.generation);
            }
            Action::Snapshot(voters) => {
                demand(state.outcome.is_none() && !std::mem::replace(&mut state.has_snapshot, true))?;
                state.unlocked(voters)?;
                voters.iter().for_each(|&(node, _)| state.replicas[node].has.is_above_snapshot = true);
            }
            Action::HandOff(sources) => state.hand_off(sources.map(|(node, _)| node))?,
        }
        if self.has(Flaw::OwnVotesWithAnyStamp)
            && let (Some(Outcome::Commit { .. }), Some(own)) = (state.outcome, state.own_votes)
        {
            state.decide(Outcome::Commit { generation: own.generation + 1 });
        }
        // A snapshot matters only until the timestamp is chosen.
        if state.outcome.is_some() {
            state.has_snapshot = false;
            let of_replicas = state.replicas.iter_mut().map(|replica| &mut replica.has);
            let sent =
                state.grants.iter_mut().flatten().chain([&mut state.deputys_votes, &mut state.own_votes]);
            of_replicas.chain(sent.flatten()).for_each(|grant| grant.is_above_snapshot = false);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no writer and no snapshot misses a write", |_, state: &State| {
                !state.has_missed_a_write
            }),
            Property::always("the transaction has one outcome", |_, state: &State| !state.has_two_outcomes),
            Property::sometimes("a late grant finds the transaction's own write", |_, state: &State| {
                !state.has_rival_written
                    && state.grants.iter().flatten().flatten().any(|it| it.generation > 0)
            }),
        ]
    }
}

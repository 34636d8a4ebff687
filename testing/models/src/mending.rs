//! Replicas lose the versions of one key to damage, and fetch them from others, as in `replica/holes.rs`.
//!
//! The key is put and then deleted. Those two writes are named by their timestamps, and a set of them by its bits. Damage
//! takes a replica's versions and leaves its intents and watermarks. It may strike most replicas, which must then stall.
//! Or it takes only the put, once that is history. Such a hole may be given up at any time, or be filled from one replica that
//! has resolved the deletion.

use stateright::{Model, Property};

use crate::demand;

const MOST_REPLICAS: usize = 5;
const PUT: u8 = 1;
const DELETE: u8 = 2;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Mending {
    #[arg(long, default_value_t = 3)]
    pub replicas: usize,
    /// How often damage may strike.
    #[arg(long, default_value_t = 2)]
    pub strikes: u8,
    // This switch is explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    VoteWithHole,
    /// The damaged replica counts itself among the majority of its sources.
    CountItself,
    /// So it does another that has lost the same key.
    CountDamagedSource,
    SkipIntents,
    VersionsBeforeIntents,
    /// It keeps a resolved timestamp that none of its sources has reached.
    KeepResolved,
    /// It gives up a hole in the newest versions as if that were history.
    GiveUpNewest,
    /// It takes its history from one replica, however little that has resolved.
    UnresolvedHistory,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    intents: u8,
    versions: u8,
    resolved: u8,
    has_collected: bool,
    has_hole: bool,
    has_lost_newest: bool,
    /// It refuses reads from before the deletion, and so does whoever may have missed the put through it.
    has_ended_history: bool,
}

/// The sets are of replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Filling {
    replica: usize,
    most_complete: usize,
    resolved: u8,
    awaited_intents: u8,
    awaited_versions: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; MOST_REPLICAS],
    /// The last write that has been acknowledged, and the replicas that have locked the next.
    committed: u8,
    lockers: u8,
    strikes: u8,
    filling: Option<Filling>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Lock(usize),
    Commit,
    Apply(usize, u8),
    AntiEntropy { replica: usize, majority: u8, until: u8 },
    Collect(usize),
    Damage(usize),
    DamageHistory(usize),
    GiveUp(usize),
    ChooseSources { replica: usize, sources: u8 },
    ChooseOne { replica: usize, source: usize },
    FetchIntents(usize),
    FetchVersions(usize),
    Finish,
}

fn members(set: u8) -> impl Iterator<Item = usize> + Clone {
    (0..MOST_REPLICAS).filter(move |member| set & 1 << member != 0)
}

/// The writes with timestamps above this one.
fn above(at: u8) -> u8 {
    (PUT | DELETE) >> at << at
}

impl Mending {
    fn sets_of(&self, size: usize) -> impl Iterator<Item = u8> {
        (0..1_u8 << self.replicas).filter(move |set| set.count_ones() as usize == size)
    }

    fn majority(&self) -> usize {
        self.replicas / 2 + 1
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn votes(&self, replica: &Replica) -> bool {
        !replica.has_hole || self.has(Flaw::VoteWithHole)
    }

    fn take(&self, state: &mut State, action: Action) -> Option<()> {
        let before = state.replicas;
        match action {
            Action::Lock(at) => {
                demand(state.committed < DELETE && self.votes(&before[at]) && before[at].intents == 0)?;
                state.replicas[at].intents = state.committed + 1;
                state.lockers |= 1 << at;
            }
            Action::Commit => {
                demand(members(state.lockers).count() >= self.majority())?;
                (state.committed, state.lockers) = (state.committed + 1, 0);
            }
            Action::Apply(at, write) => {
                demand(write <= state.committed)?;
                state.replicas[at].versions |= write & above(before[at].resolved);
                state.replicas[at].intents &= !write;
            }
            Action::AntiEntropy { replica, majority, until } => {
                let wanted = above(before[replica].resolved) & !above(until);
                let is_closed =
                    |it: usize| self.votes(&before[it]) && before[it].intents & !above(until) == 0;
                demand(wanted != 0 && until <= state.committed && majority & 1 << replica != 0)?;
                demand(members(majority).all(is_closed))?;
                members(majority)
                    .for_each(|it| state.replicas[replica].versions |= before[it].versions & wanted);
                state.replicas[replica].resolved = until;
                state.replicas[replica].has_ended_history |=
                    members(majority).any(|it| before[it].has_ended_history);
            }
            Action::Collect(at) => {
                let has_agreed = before.iter().any(|it| it.has_collected);
                demand(
                    has_agreed
                        || before[..self.replicas].iter().all(|it| it.resolved == DELETE && self.votes(it)),
                )?;
                (state.replicas[at].versions, state.replicas[at].has_collected) = (0, true);
            }
            Action::Damage(at) | Action::DamageHistory(at) => {
                demand(state.strikes < self.strikes)?;
                state.strikes += 1;
                let (replica, takes_all) = (&mut state.replicas[at], action == Action::Damage(at));
                demand(takes_all || replica.versions == PUT | DELETE)?;
                (replica.versions, replica.has_hole) = (if takes_all { 0 } else { DELETE }, true);
                replica.has_lost_newest |= takes_all;
                // The node restarts, which ends its own copying and that from it.
                state.filling.take_if(|it| {
                    it.replica == at || (it.awaited_intents | it.awaited_versions) & 1 << at != 0
                });
            }
            Action::GiveUp(at) => {
                demand(before[at].has_hole && (!before[at].has_lost_newest || self.has(Flaw::GiveUpNewest)))?;
                (state.replicas[at].has_hole, state.replicas[at].has_ended_history) = (false, true);
                state.filling.take_if(|it| it.replica == at);
            }
            Action::ChooseSources { replica, sources } => {
                let excuses =
                    |it: usize| if it == replica { Flaw::CountItself } else { Flaw::CountDamagedSource };
                demand(
                    before[replica].has_hole
                        && members(sources).all(|it| !before[it].has_hole || self.has(excuses(it))),
                )?;
                let most_complete = members(sources).max_by_key(|&it| before[it].resolved)?;
                let resolved = before[most_complete].resolved;
                if !self.has(Flaw::KeepResolved) {
                    state.replicas[replica].resolved = resolved.min(before[replica].resolved);
                }
                let awaited_intents = if self.has(Flaw::SkipIntents) { 0 } else { sources };
                state.filling = Some(Filling {
                    replica,
                    most_complete,
                    resolved,
                    awaited_intents,
                    awaited_versions: sources,
                });
            }
            Action::ChooseOne { replica, source } => {
                let Replica { resolved, has_hole, .. } = before[source];
                demand(before[replica].has_hole && !before[replica].has_lost_newest && !has_hole)?;
                demand(resolved == DELETE || self.has(Flaw::UnresolvedHistory))?;
                state.filling = Some(Filling {
                    replica,
                    most_complete: source,
                    resolved,
                    awaited_intents: 0,
                    awaited_versions: 1 << source,
                });
            }
            Action::FetchIntents(source) => {
                let filling = state.filling.as_mut().filter(|it| it.awaited_intents & 1 << source != 0)?;
                filling.awaited_intents &= !(1 << source);
                state.replicas[filling.replica].intents |= before[source].intents;
            }
            Action::FetchVersions(source) => {
                let filling = state.filling.as_mut().filter(|it| it.awaited_versions & 1 << source != 0)?;
                demand(filling.awaited_intents & 1 << source == 0 || self.has(Flaw::VersionsBeforeIntents))?;
                filling.awaited_versions &= !(1 << source);
                let wanted = above(if source == filling.most_complete { 0 } else { filling.resolved });
                let replica = &mut state.replicas[filling.replica];
                replica.versions |= before[source].versions & wanted;
                replica.has_ended_history |= before[source].has_ended_history;
                if replica.has_collected || before[source].has_collected {
                    (replica.versions, replica.has_collected) = (0, true);
                }
            }
            Action::Finish => {
                let filling =
                    state.filling.take().filter(|it| it.awaited_intents | it.awaited_versions == 0)?;
                let replica = &mut state.replicas[filling.replica];
                (replica.has_hole, replica.has_lost_newest) = (false, false);
            }
        }
        Some(())
    }

    /// A reader waits for the intents that it meets, and then takes the newest version.
    fn reads_right(&self, state: &State) -> bool {
        self.sets_of(self.majority()).all(|majority| {
            let asked = members(majority).map(|it| state.replicas[it]);
            let is_answered = asked.clone().all(|it| self.votes(&it) && it.intents == 0);
            let is_there = asked.fold(0, |all, it| all | it.versions) == PUT;
            !is_answered || is_there == (state.committed == PUT)
        })
    }

    fn has_what_it_has_resolved(&self, state: &State) -> bool {
        let mut voters = state.replicas.iter().filter(|it| self.votes(it));
        let has =
            |it: &Replica| it.versions | above(it.resolved) | if it.has_ended_history { PUT } else { 0 };
        voters.all(|it| it.has_collected || has(it) == PUT | DELETE)
    }
}

impl Model for Mending {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, Finish]);
        for replica in 0..self.replicas {
            actions.extend(
                [Lock, Collect, Damage, DamageHistory, GiveUp, FetchIntents, FetchVersions]
                    .map(|action| action(replica)),
            );
            actions.extend([PUT, DELETE].map(|write| Apply(replica, write)));
            actions.extend((0..self.replicas).map(|source| ChooseOne { replica, source }));
            for majority in self.sets_of(self.majority()) {
                actions.extend([PUT, DELETE].map(|until| AntiEntropy { replica, majority, until }));
                actions.push(ChooseSources { replica, sources: majority });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every majority of voters reads the last write", Self::reads_right),
            Property::always("a voter has every write that it has resolved", Self::has_what_it_has_resolved),
            Property::sometimes("every strike is mended", |model: &Self, state: &State| {
                state.strikes == model.strikes
                    && state.committed == DELETE
                    && state.replicas.iter().all(|it| !it.has_hole)
            }),
        ]
    }
}

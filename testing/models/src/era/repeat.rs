//! Up to three plans are made for one segment, each from any signers, and each is installed by any of those.
//!
//! A write is on two of three seats. The first seat has never voted, or else it was one of the two and is on an old disk, to
//! which only the spare can object. [`seals`](super::seals) covers races, so here a plan is sealed and installed in one step.

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const SEATS: u8 = 3;
const MAJORITY: u8 = 2;
const FIRST: u8 = 0;
const SPARE: u8 = 3;
const PLANS: usize = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Repeat {
    /// The first seat is on an old disk, instead of being empty.
    #[arg(long)]
    pub old_disk: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// A witness's objection ends when the witness installs a plan.
    ObjectionIsForgotten,
    /// A seat that one plan has found empty counts for its repeats, whether or not it signs them.
    EmptySeatNeedNotSign,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Plan {
    /// This era, and those that it builds on.
    lineage: Set,
    signers: Set,
    members: Set,
    speakers: Set,
    voteless: Set,
    has_objection: bool,
    is_lossless: bool,
    /// All of its members have installed it, and so can merge.
    may_serve: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// By era. The first stands for the founding.
    plans: Vec<Plan>,
    eras: [u8; SPARE as usize + 1],
    /// What each node has signed since it last installed a plan.
    seals: [Set; SPARE as usize + 1],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Round {
    reached: Set,
    installers: Set,
}

fn among(nodes: Set, others: Set) -> Set {
    nodes.iter().filter(|&node| others.has(node)).collect()
}

impl Repeat {
    fn plan(&self, state: &State, reached: Set) -> Option<Plan> {
        let era_of = |node: u8| state.eras[usize::from(node)];
        let base = reached.iter().map(era_of).max()?;
        let last = state.plans[usize::from(base)];
        demand(reached.iter().all(|node| era_of(node) == base || state.seals[usize::from(node)].has(base)))?;
        // What follows a merge is a first plan again.
        demand(reached.count() >= MAJORITY && !last.may_serve)?;
        let has_objection = reached.has(SPARE) && era_of(SPARE) == 0
            || last.has_objection && self.flaw != Some(Flaw::ObjectionIsForgotten);
        // A disk that no witness in reach has ever objected to is believed.
        demand(!self.old_disk || base > 0 || has_objection)?;

        let is_seated = |&node: &u8| state.plans[usize::from(era_of(node))].members.has(node);
        let top = reached.iter().filter(is_seated).map(era_of).max()?;
        let old = state.plans[usize::from(top)];
        let is_believed = |&node: &u8| node != FIRST || top > 0 || !has_objection;
        let speakers = Set::from_iter(among(old.speakers, reached).iter().filter(is_believed));
        let keeps_empty = top > 0 && self.flaw == Some(Flaw::EmptySeatNeedNotSign);
        let voteless = if keeps_empty { old.voteless } else { among(old.voteless, reached) };
        let staying = among(old.members, reached);
        let newcomers = reached.iter().filter(|&node| !staying.has(node));
        Some(Plan {
            lineage: last.lineage.union(Set::from_iter([state.plans.len() as u8])),
            signers: reached,
            members: staying.iter().chain(newcomers).take(SEATS.into()).collect(),
            speakers,
            voteless,
            has_objection,
            is_lossless: old.is_lossless
                && staying.count() >= MAJORITY
                && speakers.count() > 0
                && speakers.union(voteless).count() >= MAJORITY,
            may_serve: false,
        })
    }
}

impl Model for Repeat {
    type State = State;
    type Action = Round;

    fn init_states(&self) -> Vec<State> {
        let founding = Plan {
            lineage: Set::from_iter([0]),
            members: (0..SEATS).collect(),
            speakers: (0..SEATS).filter(|&node| node != FIRST || self.old_disk).collect(),
            voteless: (!self.old_disk).then_some(FIRST).into_iter().collect(),
            is_lossless: true,
            ..Plan::default()
        };
        vec![State { plans: vec![founding], eras: Default::default(), seals: Default::default() }]
    }

    fn actions(&self, state: &State, rounds: &mut Vec<Round>) {
        for reached in Set::all_within(SPARE + 1).filter(|_| state.plans.len() <= PLANS) {
            let installers = Set::all_within(SPARE + 1).filter(|it| it.union(reached) == reached);
            rounds.extend(installers.map(|installers| Round { reached, installers }));
        }
    }

    fn next_state(&self, state: &State, Round { reached, installers }: Round) -> Option<State> {
        let plan = self.plan(state, reached)?;
        let (mut next, era) = (state.clone(), state.plans.len() as u8);
        plan.signers.iter().for_each(|node| next.seals[usize::from(node)].add(era));
        for node in installers.iter().map(usize::from) {
            (next.eras[node], next.seals[node]) = (era, Set::EMPTY);
        }
        next.plans.push(Plan { may_serve: plan.members.union(installers) == installers, ..plan });
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn unwarned(state: &State) -> impl Iterator<Item = &Plan> {
            state.plans.iter().filter(|plan| plan.is_lossless && plan.may_serve)
        }
        vec![
            Property::always("a lossless era has the write", |model: &Self, state: &State| {
                unwarned(state).all(|plan| plan.speakers.has(1) || plan.speakers.has(2) && !model.old_disk)
            }),
            Property::always("no two lossless eras serve", |_, state: &State| unwarned(state).count() <= 1),
            Property::sometimes("a second repeat loses nothing", |_, state: &State| {
                unwarned(state).any(|plan| usize::from(plan.lineage.count()) > PLANS)
            }),
        ]
    }
}

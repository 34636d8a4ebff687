//! The revisions of one segment, across recoveries that may lose its writes.
//!
//! Clients may have read every revision. Any members may sign, and [`leftovers`](super::leftovers) covers the merge, which is the
//! union of their copies here.

use std::ops::Range;

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const MEMBERS: u8 = 3;
const MAJORITY: u8 = 2;
const REVISIONS: usize = 7;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct History {
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// The history is kept up to the newest version that a signer has.
    KeptToNewestVersion,
    /// The gap ends just after the last revision of which a signer knows.
    NoLeap,
    /// A later recovery's gap takes the place of an earlier one.
    EarlierGapIsForgotten,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The revisions of the writes that each member has, and up to which it has them all.
    copies: [(Set, u8); MEMBERS as usize],
    /// The writes that each revision has shown.
    shown: Vec<Set>,
    gap: Range<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write(Set),
    Resolve(u8, Set),
    Recover(Set),
}

impl State {
    fn union(&self, members: Set) -> Set {
        members.iter().flat_map(|it| self.copies[usize::from(it)].0.iter()).collect()
    }

    fn readable(&self) -> impl Iterator<Item = u8> {
        (0..self.shown.len() as u8).filter(|revision| !self.gap.contains(revision))
    }
}

impl Model for History {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { shown: vec![Set::default()], ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for members in Set::all_within(MEMBERS).filter(|it| it.count() > 0) {
            steps.push(Step::Recover(members));
            if members.count() >= MAJORITY {
                steps.extend(
                    members.iter().map(|it| Step::Resolve(it, members)).chain([Step::Write(members)]),
                );
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        demand(state.shown.len() < REVISIONS)?;
        let (mut next, revision) = (state.clone(), state.shown.len() as u8);
        match step {
            Step::Write(members) => {
                members.iter().for_each(|it| next.copies[usize::from(it)].0.add(revision));
                next.shown.push(next.union(members));
            }
            Step::Resolve(member, sources) => {
                next.copies[usize::from(member)] = (state.union(sources), revision - 1)
            }
            Step::Recover(signers) => {
                let kept = state.union(signers);
                let resolved = signers.iter().map(|it| state.copies[usize::from(it)].1).max()?;
                let newest = kept.iter().fold(resolved, Ord::max);
                if signers.count() < MAJORITY {
                    next.gap = match self.flaw {
                        Some(Flaw::KeptToNewestVersion) => newest..revision,
                        Some(Flaw::NoLeap) => resolved..newest + 1,
                        _ => resolved..revision,
                    };
                    if !state.gap.is_empty() && self.flaw != Some(Flaw::EarlierGapIsForgotten) {
                        next.gap.start = next.gap.start.min(state.gap.start);
                    }
                }
                next.copies.fill((kept, resolved));
                next.shown.push(kept);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a revision is refused, or reads as it always did", |_, state: &State| {
                let writes = state.union((0..MEMBERS).collect());
                let read_at = |revision| Set::from_iter(writes.iter().filter(|&it| it <= revision));
                state.readable().all(|revision| read_at(revision) == state.shown[usize::from(revision)])
            }),
            Property::sometimes("a write below a gap is read", |_, state: &State| {
                state.readable().any(|it| it < state.gap.start && state.shown[usize::from(it)].has(it))
            }),
        ]
    }
}

//! One transaction that writes two segments, and the recoveries that must keep it whole if their signers know that it committed.
//!
//! The first segment's members are the managers. Any nodes may sign, and every plan takes both segments for lossy, as it does
//! if it knows of a rival. A repeat has fewer signers, of which only some have installed the first plan.
//! [`orphan`](super::orphan) covers the merge, which is the union of the signers' copies here.

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const MEMBERS: u8 = 3;
const MAJORITY: u8 = 2;
const NODES: u8 = 2 * MEMBERS;
const MANAGERS: u8 = 0;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct KnownCommits {
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// An applied version does not say whose it is.
    NoNotes,
    /// The notes go when a majority of each segment has confirmed, although another member has the intent.
    NotesGoWithTheRecord,
    /// A signer lets go of its notes when it installs a plan.
    NotesGoWithTheEra,
    /// A plan commits what any manager has accepted.
    OneAcceptanceSuffices,
    /// A lossy range's managers forget, although a majority of them has signed.
    SignedManagersForget,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    locked: Set,
    applied: Set,
    noted: Set,
    accepted: Set,
    is_aborted: bool,
    /// Of the latest plan.
    signers: Set,
    plans: u8,
    plan_commits: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Accept(u8),
    Abort,
    Apply(u8),
    DropNote(u8),
    Plan(Set),
    Install(u8),
}

fn count_in(segment: u8, is_counted: impl Fn(u8) -> bool) -> u8 {
    (0..NODES).filter(|&node| node / MEMBERS == segment && is_counted(node)).count() as u8
}

fn without(nodes: Set, node: u8) -> Set {
    nodes.iter().filter(|&it| it != node).collect()
}

impl State {
    fn is_chosen(&self) -> bool {
        self.accepted.count() >= MAJORITY
    }

    fn signers_among(&self, segment: u8, nodes: Set) -> u8 {
        count_in(segment, |node| self.signers.has(node) && nodes.has(node))
    }

    fn has_signer_among(&self, nodes: Set) -> bool {
        nodes.iter().any(|node| self.signers.has(node))
    }

    fn have_most_managers_signed(&self) -> bool {
        self.signers_among(MANAGERS, self.signers) >= MAJORITY
    }
}

impl KnownCommits {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether the segment has the write once the latest plan has been installed and merged, and its managers have been asked.
    fn keeps(&self, state: &State, segment: u8) -> bool {
        let managers_commit = state.have_most_managers_signed()
            && !self.has(Flaw::SignedManagersForget)
            && state.has_signer_among(state.accepted)
            && !state.is_aborted;
        state.signers_among(segment, state.applied) > 0
            || state.signers_among(segment, state.locked) > 0 && (state.plan_commits || managers_commit)
    }

    fn keeps_every_part(&self, state: &State) -> bool {
        (0..2).all(|segment| state.signers_among(segment, state.locked) == 0 || self.keeps(state, segment))
    }
}

impl Model for KnownCommits {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let has_votes =
            |locked: &Set| (0..2).all(|segment| count_in(segment, |it| locked.has(it)) >= MAJORITY);
        Set::all_within(NODES).filter(has_votes).map(|locked| State { locked, ..State::default() }).collect()
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend((0..MEMBERS).map(Step::Accept).chain([Step::Abort]));
        steps.extend((0..NODES).flat_map(|it| [Step::Apply(it), Step::DropNote(it), Step::Install(it)]));
        steps.extend(Set::all_within(NODES).map(Step::Plan));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        demand(state.plans == 0 || state.plans == 1 && matches!(step, Step::Plan(_) | Step::Install(_)))?;
        match step {
            Step::Accept(node) => {
                demand(!state.is_aborted)?;
                next.accepted.add(node);
            }
            Step::Abort => {
                demand(!state.is_chosen())?;
                next.is_aborted = true;
            }
            Step::Apply(node) => {
                demand(state.is_chosen() && !state.applied.has(node))?;
                next.applied.add(node);
                if !self.has(Flaw::NoNotes) {
                    next.noted.add(node);
                }
            }
            Step::DropNote(node) => {
                demand(match self.has(Flaw::NotesGoWithTheRecord) {
                    true => (0..2).all(|segment| count_in(segment, |it| state.applied.has(it)) >= MAJORITY),
                    false => state.locked.iter().all(|it| state.applied.has(it)),
                })?;
                next.noted = without(state.noted, node);
            }
            Step::Plan(signers) => {
                demand(state.plans == 0 || signers.iter().all(|it| state.signers.has(it)))?;
                (next.signers, next.plans) = (signers, state.plans + 1);
                let needed = if self.has(Flaw::OneAcceptanceSuffices) { 1 } else { MAJORITY };
                next.plan_commits = next.has_signer_among(state.noted)
                    || next.signers_among(MANAGERS, state.accepted) >= needed;
            }
            Step::Install(node) => {
                demand(state.signers.has(node))?;
                if state.plan_commits && state.locked.has(node) && !state.applied.has(node) {
                    next.applied.add(node);
                    next.noted.add(node);
                }
                if self.has(Flaw::NotesGoWithTheEra) {
                    next.noted = without(next.noted, node);
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no part of an aborted transaction is kept", |model: &Self, state: &State| {
                !state.is_aborted || (0..2).all(|segment| !model.keeps(state, segment))
            }),
            Property::always("what one signer has applied is kept whole", |model: &Self, state: &State| {
                !state.has_signer_among(state.applied) || model.keeps_every_part(state)
            }),
            Property::always("a commit is kept if most managers sign", |model: &Self, state: &State| {
                !(state.is_chosen() && state.have_most_managers_signed()) || model.keeps_every_part(state)
            }),
            Property::sometimes(
                "a commit of which no signer knows is dropped",
                |model: &Self, state: &State| state.is_chosen() && !model.keeps_every_part(state),
            ),
        ]
    }
}

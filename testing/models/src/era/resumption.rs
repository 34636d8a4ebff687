//! A restarted arbiter runs an abandoned recovery again, and gives up no more than its operator has agreed to.
//!
//! Three nodes are the seats of one segment. The arbiter has missed a write that the other two have. The deputy's folder may have been
//! moved, and may be replaced by any copy later. The arbiter may start again from its disk as it was at the seal.
//! The new round is one step here, since [`seals`](super::seals) covers its races.

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const NODES: u8 = 3;
const MAJORITY: u8 = 2;
const ARBITER: u8 = 0;
const DEPUTY: u8 = 1;
const THIRD: u8 = 2;
const FIRST_RUN: u8 = 1;
/// The deputy signs in this run.
const SEALED_IN: u8 = 2;
const LAST_RUN: u8 = 4;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Resumption {
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// It goes on without a signer that stays dark, if that loses no write.
    PutsOutDarkNodes,
    /// It releases the seal if it cannot go on, and no node that answers has the plan.
    CallsOffWithoutDarkNodes,
    /// It takes any loss for agreed.
    LossIsNotCompared,
    /// It goes on although a node shows that the seal has ended.
    ConsentOutlastsTheSeal,
    /// The consent says nothing of moved folders.
    MovedFoldersAreForgotten,
    /// The consent says only that folders were moved, and not which.
    LaterCopiesCountAsMoved,
    /// The consent names the run whose folder was moved, of which there may be older copies.
    OriginalRunIsNamed,
    /// A signer does not store that it has seen the copying, so each start counts all earlier runs as copied.
    CopyIsFoundAnew,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Disk {
    #[default]
    Unsealed,
    Sealed,
    Released,
    Installed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Consent {
    given_up: Set,
    loss: bool,
    /// Whether it names the run in which the deputy has signed, as one on a moved folder.
    is_moved: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; NODES as usize],
    consent: Consent,
    has_arbiter_restarted: bool,
    /// The deputy's, and the last that it takes to have written to other files.
    run: u8,
    copied_run: u8,
    is_copied_since_seal: bool,
    /// Its disk then lacks the write, and the run in which it has signed.
    is_restored: bool,
    was_released: bool,
    was_installed: bool,
    /// The nodes that have answered the new round, and whether that has ended in a plan.
    resumed: Option<(Set, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Release(u8),
    Install(u8),
    RestartArbiter,
    RestartDeputy,
    CopyDeputy,
    /// A backup of its first run, from before the write.
    RestoreDeputy,
    Resume(Set),
}

impl State {
    fn disk(&self, node: u8) -> Disk {
        self.disks[usize::from(node)]
    }

    fn has_left_seal(&self, node: u8) -> bool {
        matches!(self.disk(node), Disk::Released | Disk::Installed)
    }

    fn is_agreed_to_do_without_others(&self, answering: Set) -> bool {
        answering.union(self.consent.given_up).count() == NODES
    }

    fn signers_of_plan(&self) -> Option<Set> {
        self.resumed.and_then(|(answering, has_plan)| has_plan.then_some(answering))
    }
}

impl Resumption {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn makes_plan(&self, state: &State, answering: Set) -> bool {
        let is_vouched_for = match self.flaw {
            Some(Flaw::MovedFoldersAreForgotten) => false,
            Some(Flaw::LaterCopiesCountAsMoved) => true,
            Some(Flaw::OriginalRunIsNamed) => state.copied_run == FIRST_RUN,
            _ => !state.is_restored && state.copied_run < SEALED_IN,
        };
        let is_deputy_trusted = state.copied_run == 0 || state.consent.is_moved && is_vouched_for;
        let is_lossy = answering.count() - u8::from(answering.has(DEPUTY) && !is_deputy_trusted) < MAJORITY;
        (answering.iter().all(|it| !state.has_left_seal(it)) || self.has(Flaw::ConsentOutlastsTheSeal))
            && (state.is_agreed_to_do_without_others(answering) || self.has(Flaw::PutsOutDarkNodes))
            && (!is_lossy || state.consent.loss || self.has(Flaw::LossIsNotCompared))
    }
}

impl Model for Resumption {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut states = Vec::new();
        for third in [Disk::Sealed, Disk::Unsealed] {
            for (copied_run, is_moved) in [(0, false), (FIRST_RUN, false), (FIRST_RUN, true)] {
                let given_up = Set::from_iter((third == Disk::Unsealed).then_some(THIRD));
                let loss = given_up.has(THIRD) && copied_run > 0 && !is_moved;
                let (disks, consent) =
                    ([Disk::Sealed, Disk::Sealed, third], Consent { given_up, loss, is_moved });
                states.push(State { disks, consent, run: SEALED_IN, copied_run, ..State::default() });
            }
        }
        states
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend((0..NODES).flat_map(|node| [Step::Release(node), Step::Install(node)]));
        steps.extend([Step::RestartArbiter, Step::RestartDeputy]);
        steps.extend([Step::CopyDeputy, Step::RestoreDeputy]);
        steps.extend(Set::all_within(NODES).map(Step::Resume));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        demand(state.resumed.is_none())?;
        match step {
            Step::Release(node) => {
                let is_deputy = node == DEPUTY && state.run == SEALED_IN && !state.was_installed;
                demand(state.disk(node) == Disk::Sealed && (is_deputy || state.was_released))?;
                (next.disks[usize::from(node)], next.was_released) = (Disk::Released, true);
            }
            Step::Install(node) => {
                let is_arbiter = node == ARBITER && !state.has_arbiter_restarted && !state.was_released;
                demand(state.disk(node) == Disk::Sealed && (is_arbiter || state.was_installed))?;
                (next.disks[usize::from(node)], next.was_installed) = (Disk::Installed, true);
            }
            Step::RestartArbiter => {
                (next.disks[usize::from(ARBITER)], next.has_arbiter_restarted) = (Disk::Sealed, true)
            }
            Step::RestartDeputy => {
                next.run += 1;
                if state.copied_run > 0 && self.has(Flaw::CopyIsFoundAnew) {
                    next.copied_run = state.run;
                }
            }
            Step::CopyDeputy => {
                (next.run, next.copied_run, next.is_copied_since_seal) = (state.run + 1, state.run, true)
            }
            Step::RestoreDeputy => {
                (next.run, next.copied_run) = (state.run + 1, FIRST_RUN);
                (next.is_copied_since_seal, next.is_restored) = (true, true);
            }
            Step::Resume(answering) => {
                demand(state.has_arbiter_restarted && state.disk(ARBITER) == Disk::Sealed)?;
                demand(answering.has(ARBITER) && answering.count() >= MAJORITY)?;
                let has_plan = self.makes_plan(state, answering);
                next.resumed = Some((answering, has_plan));
                next.was_released |= !has_plan
                    && self.has(Flaw::CallsOffWithoutDarkNodes)
                    && answering.iter().all(|it| state.disk(it) != Disk::Installed);
            }
        }
        (next.run <= LAST_RUN).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a seal ends in one way", |_, state: &State| {
                !(state.was_released && state.was_installed)
            }),
            Property::always("only nodes that were given up are put out", |_, state: &State| {
                state.signers_of_plan().is_none_or(|signers| state.is_agreed_to_do_without_others(signers))
            }),
            Property::always("a write is lost only with consent", |_, state: &State| {
                let has_write =
                    |signers: Set| signers.has(THIRD) || signers.has(DEPUTY) && !state.is_restored;
                state.consent.loss || state.signers_of_plan().is_none_or(has_write)
            }),
            Property::always("no plan follows once a signer has gone on", |_, state: &State| {
                state.signers_of_plan().is_none() || (0..NODES).all(|node| !state.has_left_seal(node))
            }),
            Property::always("it is finished if all signers are back as they were", |_, state: &State| {
                let is_as_before =
                    !state.is_copied_since_seal && (0..NODES).all(|it| !state.has_left_seal(it));
                state.resumed.is_none_or(|(answering, has_plan)| {
                    has_plan || !is_as_before || !state.is_agreed_to_do_without_others(answering)
                })
            }),
            Property::sometimes("it is finished with a moved folder", |_, state: &State| {
                state.signers_of_plan().is_some_and(|it| !it.has(THIRD)) && state.consent.is_moved
            }),
        ]
    }
}

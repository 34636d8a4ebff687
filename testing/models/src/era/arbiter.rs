//! A seal's arbiter may release it at any time, and its deputy until it is dismissed. Yet no signer goes back to work once another has installed the plan.
//!
//! The command may die at any step, since it need take none. Orders stay in the network for ever. Either may start again from
//! any earlier state of its disk.

use stateright::{Model, Property};

use crate::demand;

const NODES: usize = 3;
const ARBITER: usize = 0;
const DEPUTY: usize = 1;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Arbiter {
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// The command sends the plan to everybody at once.
    PlanSkipsTheArbiter,
    /// Any signer that has waited for long enough releases the seal.
    AnySignerReleases,
    /// A later run of the arbiter may release the seal.
    LaterRunReleases,
    /// A later run of the arbiter may be the first to install the plan.
    LaterRunCommits,
    /// The command sends the plan without waiting for the deputy's answer.
    PlanSkipsTheDeputy,
    /// A later run of the deputy may answer for the one that was named.
    LaterRunIsDismissed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Disk {
    #[default]
    Working,
    Sealed,
    Released,
    Installed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; NODES],
    has_restarted: [bool; NODES],
    is_dismissed: bool,
    /// Whether any run has ever done so, and may have told the others.
    was_released: bool,
    was_installed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Sign(usize),
    Release(usize),
    Install(usize),
    Dismiss,
    Restart(usize, Disk),
}

impl Arbiter {
    /// Whether the node may be the first to leave the seal, given the flaws that would let a later run or another node do so.
    fn decides(&self, state: &State, node: usize, [later_run, other_node]: [Flaw; 2]) -> bool {
        node == ARBITER && (!state.has_restarted[node] || self.flaw == Some(later_run))
            || self.flaw == Some(other_node)
    }
}

impl Model for Arbiter {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend(
            (0..NODES).flat_map(|node| [Step::Sign, Step::Release, Step::Install].map(|step| step(node))),
        );
        steps.push(Step::Dismiss);
        for node in [ARBITER, DEPUTY] {
            steps.extend([Disk::Working, Disk::Sealed].map(|disk| Step::Restart(node, disk)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        use Flaw::*;
        let mut next = state.clone();
        match step {
            Step::Sign(node) => {
                demand(state.disks[node] == Disk::Working)?;
                next.disks[node] = Disk::Sealed;
            }
            Step::Release(node) => {
                demand(state.disks[node] == Disk::Sealed)?;
                let is_deputy = node == DEPUTY && !state.has_restarted[node] && !state.is_dismissed;
                demand(
                    state.was_released
                        || is_deputy
                        || self.decides(state, node, [LaterRunReleases, AnySignerReleases]),
                )?;
                (next.disks[node], next.was_released) = (Disk::Released, true);
            }
            Step::Install(node) => {
                demand(state.disks[node] == Disk::Sealed)?;
                demand(state.is_dismissed || self.flaw == Some(PlanSkipsTheDeputy))?;
                demand(
                    state.was_installed || self.decides(state, node, [LaterRunCommits, PlanSkipsTheArbiter]),
                )?;
                (next.disks[node], next.was_installed) = (Disk::Installed, true);
            }
            Step::Dismiss => {
                demand(state.disks[DEPUTY] == Disk::Sealed)?;
                demand(!state.has_restarted[DEPUTY] || self.flaw == Some(LaterRunIsDismissed))?;
                next.is_dismissed = true;
            }
            Step::Restart(node, disk) => (next.disks[node], next.has_restarted[node]) = (disk, true),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a seal ends in one way", |_, state: &State| {
                !(state.was_released && state.was_installed)
            }),
            Property::sometimes("all are released", |_, state: &State| {
                state.disks == [Disk::Released; NODES]
            }),
            Property::sometimes("all install the plan", |_, state: &State| {
                state.disks == [Disk::Installed; NODES]
            }),
        ]
    }
}

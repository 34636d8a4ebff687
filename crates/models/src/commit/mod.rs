//! One transaction over two segments, from its prepares until its managers have forgotten it.
//!
//! The home has three replicas, which are participants and managers. One more participant stands for
//! the other segment's majority. A participant that objects is one that never prepares.

mod docket;
mod steps;

use docket::{Docket, Promise};
use stateright::{Model, Property};

use crate::set::Set;

const MANAGERS: u8 = 3;
const MAJORITY: u8 = 2;
/// Among the managers, the one who takes a seat in the second view.
const NEWCOMER: u8 = 3;
/// Among the participants, the other segment.
const REMOTE: u8 = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Commit {
    /// How many of the home's replicas the prepare may reach: 2 or 3.
    #[arg(long, default_value_t = 2)]
    pub reached: u8,
    #[arg(long, default_value_t = 1)]
    pub recoveries: u8,
    /// Whether a manager may be replaced.
    #[arg(long)]
    pub handoff: bool,
    /// Whether dockets may be closed and forgotten.
    #[arg(long)]
    pub forgetting: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    VoteAfterPromise,
    VoteAfterSeal,
    InheritFromOne,
    CloseWithoutScopes,
    ForgetWithoutFloor,
    ForgottenMeansAborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    Commit,
    Abort,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Manager {
    docket: Docket,
    /// 1 once it has sealed the first view.
    epoch: u8,
    /// What it has told the coordinator of ballot 0.
    reported: Set,
    has_raised_floor: bool,
    /// Whether it has said in its present epoch that its floor is raised and no docket open.
    is_settled: bool,
}

/// Recovery `r` has ballot `r + 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Recovery {
    Idle,
    Promise { epoch: u8, heard: Set, found: Promise },
    Accept { epoch: u8, heard: Set, found: Promise },
    Decided { decision: Decision, has_scopes: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    managers: [Manager; 4],
    recoveries: Vec<Recovery>,
    prepared: Set,
    /// What the other segment has done with its intent. To let it expire is to abort it.
    remote: Option<Decision>,
    leaver: u8,
    inherited_from: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Prepare { participant: u8 },
    Vote { participant: u8, manager: u8 },
    Ask { recovery: u8, manager: u8 },
    Advance { recovery: u8 },
    Seal { manager: u8 },
    Inherit { source: u8 },
    TellRemote(Decision),
    Close { manager: u8, decision: Decision },
    Settle { manager: u8 },
    Forget { manager: u8 },
    Expire,
}

impl Model for Commit {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut managers = [Manager::default(); 4];
        managers[usize::from(NEWCOMER)].epoch = 1;
        // All that sets managers apart is whether the prepare can reach them.
        let leavers = if self.handoff && self.reached < MANAGERS { vec![0, MANAGERS - 1] } else { vec![0] };
        let (recoveries, nobody) = (vec![Recovery::Idle; self.recoveries.into()], Set::default());
        let state =
            State { managers, recoveries, prepared: nobody, remote: None, leaver: 0, inherited_from: nobody };
        leavers.into_iter().map(|leaver| State { leaver, ..state.clone() }).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let recoveries = || 0..self.recoveries;
        actions.extend((0..self.reached).chain([REMOTE]).map(|participant| Action::Prepare { participant }));
        actions.extend(recoveries().map(|recovery| Action::Advance { recovery }));
        for manager in 0..MANAGERS + u8::from(self.handoff) {
            actions.extend(state.prepared.iter().map(|participant| Action::Vote { participant, manager }));
            actions.extend(recoveries().map(|recovery| Action::Ask { recovery, manager }));
            if self.handoff && manager != NEWCOMER {
                actions.extend([Action::Seal { manager }, Action::Inherit { source: manager }]);
            }
            if self.forgetting {
                actions.extend(self.finished(state).map(|decision| Action::Close { manager, decision }));
                actions.extend([Action::Settle { manager }, Action::Forget { manager }]);
            }
        }
        if self.forgetting {
            actions.extend(self.verdicts(state).map(|(decision, _)| Action::TellRemote(decision)));
            actions.push(Action::Expire);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("all agree on the outcome", |model: &Self, state: &State| {
                let outcomes = model.verdicts(state).map(|(decision, _)| decision).chain(state.remote);
                outcomes.map(|decision| decision as u8).collect::<Set>().count() <= 1
            }),
            Property::sometimes(
                "a recovery commits, and the docket goes all the way",
                |model: &Self, state: &State| {
                    let docket = state.manager(if model.handoff { NEWCOMER } else { 0 }).docket;
                    state
                        .recoveries
                        .contains(&Recovery::Decided { decision: Decision::Commit, has_scopes: true })
                        && if model.forgetting {
                            docket == Docket::Forgotten
                        } else {
                            docket != Docket::Absent
                        }
                },
            ),
        ]
    }
}

//! One transaction with relayed votes, from the moment it is locked until its managers have forgotten it.
//!
//! The anchor segment has three replicas, which are the managers. One intent stands for the other segment's
//! majority. The coordinator relays the votes in either view, or gives up before it has begun to.
//! Direct votes come from two listed replicas, and each manager bundles them by itself.
//! Stamped votes are proposed by the sequencer instead, and their timestamp is new each time that it is asked.

mod direct;
mod retention;
mod returning;
mod steps;
mod txn_record;

use stateright::{Model, Property};
use txn_record::{Accepted, TxnRecord};

use crate::demand;
use crate::set::Set;

const MANAGERS: u8 = 3;
const MAJORITY: u8 = 2;
const VIEWS: usize = 3;
/// In the second view, the newcomer has the leaver's seat. In the third, the leaver has it back.
const LEAVER: u8 = 0;
const NEWCOMER: u8 = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Commit {
    #[arg(long, default_value_t = 1)]
    pub recoveries: u8,
    // This switch and those below it are explained in lib.rs.
    /// Whether the votes take a stamp.
    #[arg(long)]
    pub stamped: bool,
    /// Whether two listed replicas vote straight to the managers.
    #[arg(long)]
    pub direct: bool,
    /// Whether a manager may be replaced.
    #[arg(long)]
    pub handoff: bool,
    /// Whether the manager that was replaced may come back with its disk.
    #[arg(long)]
    pub returning: bool,
    /// Whether transaction records may be closed and forgotten.
    #[arg(long)]
    pub forgetting: bool,
    /// Whether a commit may be retained, and then forgotten before the other segment has applied it.
    #[arg(long)]
    pub retention: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    VoteAfterPromise,
    VoteAfterSeal,
    InheritFromOne,
    CountAcrossViews,
    GiveUpAfterRelaying,
    CloseBeforeApplied,
    ForgetWithoutFloor,
    ForgottenMeansAborted,
    ProposeTwice,
    VoteTwice,
    VoteAfterRefusing,
    BundleOfSomeVotes,
    RelayWithoutVoteAgainst,
    GiveUpWithoutVoteAgainst,
    CloseWhenOneRetains,
    ForgottenFromOne,
    KeepOwnProposal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Decision {
    /// Each stamp gives another timestamp.
    Commit {
        at: u8,
    },
    Abort,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Manager {
    record: TxnRecord,
    /// How many views it has sealed.
    epoch: u8,
    has_raised_floor: bool,
    /// Whether it has said in its present epoch that its floor is raised and no transaction record open.
    is_resolved: bool,
    retains: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Voter {
    /// Each vote in favour has another timestamp.
    votes_for: u8,
    is_against: bool,
}

/// Recovery `r` has ballot `r + 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Recovery {
    Idle,
    Promise { epoch: u8, heard: Set, found: Accepted },
    Accept { epoch: u8, heard: Set, value: Decision },
    Decided(Decision),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    managers: [Manager; 4],
    recoveries: Vec<Recovery>,
    /// For each view, the managers that have accepted ballot 0 in it.
    relayed: [Set; VIEWS],
    /// How often the sequencer has stamped the votes.
    proposals: u8,
    voters: [Voter; 2],
    /// The managers that have accepted the bundle of the present votes.
    bundled: Set,
    has_given_up: bool,
    /// What the other segment has done with its intent. To let it expire is to abort it.
    remote: Option<Decision>,
    inherited_from: Set,
    /// The sources of the leaver's catch-up when it returns.
    returned_from: Set,
    /// For each view, the managers that have retained the commit in it.
    retained: [Set; VIEWS],
    /// For each view, the managers that have told the other segment in it that they have forgotten.
    forgetful: [Set; VIEWS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Relay { manager: u8, epoch: u8 },
    Propose,
    VoteFor { voter: u8 },
    VoteAgainst { voter: u8 },
    Bundle { manager: u8 },
    GiveUp,
    Ask { recovery: u8, manager: u8 },
    Advance { recovery: u8 },
    Seal { manager: u8 },
    Inherit { source: u8 },
    InheritOnReturn { source: u8 },
    TellRemote(Decision),
    Close { manager: u8, decision: Decision },
    Resolve { manager: u8 },
    Forget { manager: u8 },
    Retain { manager: u8 },
    Release { manager: u8 },
    SayForgotten { manager: u8 },
    Expire,
}

impl Model for Commit {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut managers = [Manager::default(); 4];
        managers[usize::from(NEWCOMER)].epoch = 1;
        vec![State {
            managers,
            recoveries: vec![Recovery::Idle; self.recoveries.into()],
            relayed: Default::default(),
            proposals: 0,
            voters: Default::default(),
            bundled: Set::default(),
            has_given_up: false,
            remote: None,
            inherited_from: Set::default(),
            returned_from: Set::default(),
            retained: Default::default(),
            forgetful: Default::default(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let recoveries = || 0..self.recoveries;
        actions.push(Action::GiveUp);
        if self.stamped {
            actions.push(Action::Propose);
        }
        if self.direct {
            actions
                .extend((0..2).flat_map(|voter| [Action::VoteFor { voter }, Action::VoteAgainst { voter }]));
            actions.extend((0..MANAGERS).map(|manager| Action::Bundle { manager }));
        }
        actions.extend(recoveries().map(|recovery| Action::Advance { recovery }));
        for manager in 0..MANAGERS + u8::from(self.handoff) {
            actions.extend((0..=self.last_epoch()).map(|epoch| Action::Relay { manager, epoch }));
            actions.extend(recoveries().map(|recovery| Action::Ask { recovery, manager }));
            if self.handoff && manager != NEWCOMER {
                actions.extend([Action::Seal { manager }, Action::Inherit { source: manager }]);
            }
            if self.returning && manager == NEWCOMER {
                actions.push(Action::Seal { manager });
            }
            if self.returning && manager != LEAVER {
                actions.push(Action::InheritOnReturn { source: manager });
            }
            if self.forgetting {
                actions.extend(self.finished(state).map(|decision| Action::Close { manager, decision }));
                actions.extend([Action::Resolve { manager }, Action::Forget { manager }]);
            }
            if self.retention {
                actions.extend([
                    Action::Retain { manager },
                    Action::Release { manager },
                    Action::SayForgotten { manager },
                ]);
            }
        }
        if self.forgetting || self.stamped || self.direct {
            actions.extend(self.verdicts(state).map(Action::TellRemote));
            actions.push(Action::Expire);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        demand(!self.returning || state.bears_on_the_return(action))?;
        self.take(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("all agree on the outcome and its timestamp", |model: &Self, state: &State| {
                let mut outcomes = model.verdicts(state).chain(state.remote);
                let first = outcomes.next();
                outcomes.all(|other| Some(other) == first)
            }),
            Property::sometimes(
                "a recovery commits, and the transaction record goes all the way",
                |model: &Self, state: &State| {
                    let record = state.manager(if model.handoff { NEWCOMER } else { 0 }).record;
                    matches!(state.recoveries.last(), Some(Recovery::Decided(Decision::Commit { .. })))
                        && if model.forgetting {
                            record == TxnRecord::Forgotten
                        } else {
                            record != TxnRecord::Absent
                        }
                },
            ),
        ]
    }
}

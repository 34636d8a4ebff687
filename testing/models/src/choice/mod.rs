//! The Paxos instance that chooses one view's successor, as in the protocol's `membership/change.rs`.
//!
//! A quorum is a majority of members that have not restarted, or a roll call, in which every member answers.
//! Proposer `p` has ballot `p + 1`, and proposes a view of its own, which is also called `p`.

mod token;

use stateright::{Model, Property};
use token::{Machine, Start};

use crate::set::Set;
use crate::{demand, majority, minority};

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Choice {
    #[arg(long, default_value_t = 3)]
    pub members: u8,
    #[arg(long, default_value_t = 2)]
    pub proposers: u8,
    /// Gives the members same-boot tokens, and allows this many starts in all.
    #[arg(long)]
    pub token_starts: Option<u8>,
    // This switch and those below it are explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    RestartedMembersVote,
    RollCallExcusesOne,
    /// No rule is weakened, but the promise's limit is exceeded by one disk.
    MajorityRollsBack,
    TokenWithoutRun,
    TokenWithoutPosition,
    /// So it is copied with the disk. The record of a clean stop, or a snapshot of the memory, fails in the same way.
    TokenKeptOnDisk,
    TokenNotedAfterReply,
    TokenNotLocked,
    FailedStartForgotten,
}

/// A proposer, and the view that it proposed.
type Proposal = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Acceptor {
    promised: Option<u8>,
    accepted: Option<Proposal>,
    /// Whether it may have forgotten something. A start that a token attests does not count.
    restarted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    acceptor: Acceptor,
    machine: Machine,
    rolled_back: bool,
    /// The proposers that have its answer to their present phase, and those that have it as a voter's.
    answered: Set,
    voted: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Promise { found: Option<Proposal> },
    Accept { view: u8 },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Kept sorted, since it makes no difference who is who. An action names a place in this order.
    members: Vec<Member>,
    proposers: Vec<Phase>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Ask {
        proposer: u8,
        member: usize,
    },
    AskTwin {
        proposer: u8,
        member: usize,
    },
    Start {
        member: usize,
        start: Start,
    },
    Propose {
        proposer: u8,
    },
    Restart {
        member: usize,
    },
    /// To a blank acceptor, or to the moment when it had accepted this proposer's view.
    RollBack {
        member: usize,
        to: Option<u8>,
    },
}

impl Choice {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn voters(state: &State, proposer: u8) -> u8 {
        state.members.iter().filter(|member| member.voted.has(proposer)).count() as u8
    }

    fn has_quorum(&self, state: &State, proposer: u8) -> bool {
        let silent = state.members.iter().filter(|member| !member.answered.has(proposer)).count();
        Self::voters(state, proposer) >= majority(self.members)
            || silent <= usize::from(self.has(Flaw::RollCallExcusesOne))
    }

    fn chosen(&self, state: &State) -> impl Iterator<Item = Proposal> {
        (0..).zip(&state.proposers).filter_map(|(proposer, phase)| match *phase {
            Phase::Accept { view } if self.has_quorum(state, proposer) => Some((proposer, view)),
            _ => None,
        })
    }

    /// Has one of the member's processes answer, and gives that acceptor's next state.
    fn ask(
        &self,
        member: &mut Member,
        mut acceptor: Acceptor,
        proposer: u8,
        phase: &mut Phase,
    ) -> Option<Acceptor> {
        demand(acceptor.promised <= Some(proposer))?;
        acceptor.promised = Some(proposer);
        match phase {
            Phase::Promise { found } => *found = acceptor.accepted.max(*found),
            Phase::Accept { view } => acceptor.accepted = Some((proposer, *view)),
        }
        member.answered.add(proposer);
        if !acceptor.restarted || self.has(Flaw::RestartedMembersVote) {
            member.voted.add(proposer);
        }
        Some(acceptor)
    }
}

impl Model for Choice {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut members = vec![Member::default(); self.members.into()];
        for member in members.iter_mut().rev().take(minority(self.members).into()) {
            member.machine.is_copied = self.token_starts.is_some();
        }
        vec![State { members, proposers: vec![Phase::Promise { found: None }; self.proposers.into()] }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..self.proposers).map(|proposer| Action::Propose { proposer }));
        let starts: u8 = state.members.iter().map(|member| member.machine.starts).sum();
        for (member, Member { answered, machine, .. }) in state.members.iter().enumerate() {
            actions.extend((0..self.proposers).map(|proposer| Action::Ask { proposer, member }));
            if machine.twin.is_some() {
                actions.extend((0..self.proposers).map(|proposer| Action::AskTwin { proposer, member }));
            }
            match self.token_starts {
                None => {
                    actions.push(Action::Restart { member });
                    let pasts = answered.iter().map(Some).chain([None]);
                    actions.extend(pasts.map(|to| Action::RollBack { member, to }));
                }
                Some(allowed) if starts < allowed => {
                    actions.extend(
                        machine.possible_starts().into_iter().map(|start| Action::Start { member, start }),
                    );
                }
                Some(_) => {}
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Ask { proposer, member } => {
                let member = &mut next.members[member];
                let acceptor =
                    self.ask(member, member.acceptor, proposer, &mut next.proposers[usize::from(proposer)])?;
                if self.token_starts.is_some() && acceptor != member.acceptor {
                    self.log(member, acceptor);
                }
                member.acceptor = acceptor;
            }
            Action::AskTwin { proposer, member } => {
                let member = &mut next.members[member];
                let twin = self.ask(
                    member,
                    member.machine.twin?,
                    proposer,
                    &mut next.proposers[usize::from(proposer)],
                )?;
                member.machine.twin = Some(twin);
            }
            Action::Start { member, start } => self.start(&mut next.members[member], start),
            Action::Propose { proposer } => {
                let phase = &mut next.proposers[usize::from(proposer)];
                let Phase::Promise { found } = *phase else { return None };
                self.has_quorum(state, proposer).then_some(())?;
                *phase = Phase::Accept { view: found.map_or(proposer, |(_, view)| view) };
                for Member { answered, voted, .. } in &mut next.members {
                    for heard in [answered, voted] {
                        *heard = heard.iter().filter(|&other| other != proposer).collect();
                    }
                }
            }
            Action::Restart { member } => next.members[member].acceptor.restarted = true,
            Action::RollBack { member, to } => {
                let accepted = match to.map(|proposer| (proposer, state.proposers[usize::from(proposer)])) {
                    None => None,
                    Some((proposer, Phase::Accept { view })) => Some((proposer, view)),
                    Some((_, Phase::Promise { .. })) => return None,
                };
                let member = &mut next.members[member];
                member.acceptor = Acceptor { promised: to, accepted, restarted: true };
                member.rolled_back = true;
                let allowed = minority(self.members) + u8::from(self.has(Flaw::MajorityRollsBack));
                let rolled_back = next.members.iter().filter(|member| member.rolled_back).count();
                (rolled_back <= allowed.into()).then_some(())?;
            }
        }
        next.members.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let one_successor = Property::always("a view has one successor", |model: &Self, state: &State| {
            model.chosen(state).map(|(_, view)| view).collect::<Set>().count() <= 1
        });
        let hoped_for = if self.token_starts.is_some() {
            Property::sometimes("a restarted member makes up a majority", |model: &Self, state: &State| {
                let has_restarted = |member: &Member| {
                    member.machine.starts > 0 && !member.acceptor.restarted && member.machine.twin.is_none()
                };
                let is_needed = |member: &Member| has_restarted(member) && member.voted.has(0);
                model.has_quorum(state, 0)
                    && Self::voters(state, 0) == majority(model.members)
                    && state.members.iter().any(is_needed)
            })
        } else {
            Property::sometimes("a roll call confirms another's view", |model: &Self, state: &State| {
                model
                    .chosen(state)
                    .any(|(proposer, view)| proposer != view && Self::voters(state, proposer) == 0)
            })
        };
        vec![one_successor, hoped_for]
    }
}

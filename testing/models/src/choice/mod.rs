//! The Paxos instance that chooses one view's successor, as in the protocol's `maintenance/views/change.rs`.
//!
//! A quorum is a majority of members that have not restarted, or a roll call, in which every member answers.
//! Proposer `p` has ballot `p + 1`, and proposes a view of its own, which is also called `p`.

use stateright::{Model, Property};

use crate::set::Set;
use crate::{majority, minority};

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Choice {
    #[arg(long, default_value_t = 3)]
    pub members: u8,
    #[arg(long, default_value_t = 2)]
    pub proposers: u8,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    RestartedMembersVote,
    RollCallExcusesOne,
    /// No rule is weakened, but the promise's limit is exceeded by one disk.
    MajorityRollsBack,
}

/// A proposer, and the view that it proposed.
type Proposal = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    promised: Option<u8>,
    accepted: Option<Proposal>,
    restarted: bool,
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
    fn voters(state: &State, proposer: u8) -> u8 {
        state.members.iter().filter(|member| member.voted.has(proposer)).count() as u8
    }

    fn has_quorum(&self, state: &State, proposer: u8) -> bool {
        let silent = state.members.iter().filter(|member| !member.answered.has(proposer)).count();
        Self::voters(state, proposer) >= majority(self.members)
            || silent <= usize::from(self.flaw == Some(Flaw::RollCallExcusesOne))
    }

    fn chosen(&self, state: &State) -> impl Iterator<Item = Proposal> {
        (0..).zip(&state.proposers).filter_map(|(proposer, phase)| match *phase {
            Phase::Accept { view } if self.has_quorum(state, proposer) => Some((proposer, view)),
            _ => None,
        })
    }

    fn ask(&self, member: &mut Member, proposer: u8, phase: &mut Phase) -> Option<()> {
        (member.promised <= Some(proposer)).then_some(())?;
        member.promised = Some(proposer);
        match phase {
            Phase::Promise { found } => *found = member.accepted.max(*found),
            Phase::Accept { view } => member.accepted = Some((proposer, *view)),
        }
        member.answered.add(proposer);
        if !member.restarted || self.flaw == Some(Flaw::RestartedMembersVote) {
            member.voted.add(proposer);
        }
        Some(())
    }
}

impl Model for Choice {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let members = vec![Member::default(); self.members.into()];
        vec![State { members, proposers: vec![Phase::Promise { found: None }; self.proposers.into()] }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..self.proposers).map(|proposer| Action::Propose { proposer }));
        for (member, Member { answered, .. }) in state.members.iter().enumerate() {
            actions.extend((0..self.proposers).map(|proposer| Action::Ask { proposer, member }));
            actions.push(Action::Restart { member });
            let pasts = answered.iter().map(Some).chain([None]);
            actions.extend(pasts.map(|to| Action::RollBack { member, to }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Ask { proposer, member } => {
                self.ask(&mut next.members[member], proposer, &mut next.proposers[usize::from(proposer)])?
            }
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
            Action::Restart { member } => next.members[member].restarted = true,
            Action::RollBack { member, to } => {
                let accepted = match to.map(|proposer| (proposer, state.proposers[usize::from(proposer)])) {
                    None => None,
                    Some((proposer, Phase::Accept { view })) => Some((proposer, view)),
                    Some((_, Phase::Promise { .. })) => return None,
                };
                let member = &mut next.members[member];
                *member = Member { promised: to, accepted, restarted: true, rolled_back: true, ..*member };
                let allowed = minority(self.members) + u8::from(self.flaw == Some(Flaw::MajorityRollsBack));
                let rolled_back = next.members.iter().filter(|member| member.rolled_back).count();
                (rolled_back <= allowed.into()).then_some(())?;
            }
        }
        next.members.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a view has one successor", |model: &Self, state: &State| {
                model.chosen(state).map(|(_, view)| view).collect::<Set>().count() <= 1
            }),
            Property::sometimes("a roll call confirms another's view", |model: &Self, state: &State| {
                model
                    .chosen(state)
                    .any(|(proposer, view)| proposer != view && Self::voters(state, proposer) == 0)
            }),
        ]
    }
}

//! One member of three is suspended, has its seat vacated, and comes back with its disk, as in `placement/absences.rs`.
//!
//! Meanwhile either a transaction is decided and forgotten, or a key is deleted and its tombstone collected. One intent
//! stands for the transaction's other segment. A member may skip views.

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const MEMBERS: u8 = 3;
const ABSENT: u8 = 0;
const OTHERS: [u8; 2] = [1, 2];
const SUSPENDED: u8 = 1;
const VACANT: u8 = 2;
const BACK: u8 = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Vacancy {
    // This switch and those below it are explained in lib.rs.
    /// Whether it is about the key, and not the transaction.
    #[arg(long)]
    pub deletion: bool,
    /// One or two.
    #[arg(long, default_value_t = 1)]
    pub recoveries: u8,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    VoteWhileSuspended,
    VoteWhileVacant,
    /// The seat is vacated although the others may lack what it was counted on for.
    VacateTooSoon,
    /// The view that vacates the seat raises no transaction GC timestamp.
    ViewForgetsNothing,
    /// The member goes on with its old votes and keys.
    KeepOwnPast,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Decision {
    Commit,
    Abort,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Record {
    #[default]
    Absent,
    Open {
        promised: u8,
        accepted: Option<(u8, Decision)>,
    },
    Closed(Decision),
    Forgotten,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Key {
    #[default]
    Live,
    Tombstone,
    Collected,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    epoch: u8,
    record: Record,
    has_raised_floor: bool,
    key: Key,
}

/// A value that is being accepted, or the deletion that is being logged, in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Round {
    epoch: u8,
    value: Decision,
    heard: Set,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: [Member; MEMBERS as usize],
    latest: u8,
    /// Whether either of the others had heard of the transaction or the deletion before the suspension.
    is_old: bool,
    view_forgets: bool,
    has_caught_up: bool,
    /// For each ballot. The first is the coordinator's.
    rounds: [Option<Round>; 3],
    /// For each epoch, those that have said in it that they have no open record.
    resolved: [Set; 4],
    /// What the other segment has done with its intent. To let it expire is to abort it.
    remote: Option<Decision>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    NextView,
    Adopt { member: u8, epoch: u8 },
    CatchUp { source: u8 },
    Promise { ballot: u8, without: u8 },
    Accept { ballot: u8, member: u8 },
    TellRemote(Decision),
    Close { member: u8, decision: Decision },
    Resolve { member: u8 },
    Forget { member: u8 },
    Expire,
    Delete { member: u8 },
    AntiEntropy { member: u8 },
    Collect { member: u8 },
}

impl State {
    fn at(&mut self, member: u8) -> &mut Member {
        &mut self.members[usize::from(member)]
    }

    fn verdicts(&self) -> impl Iterator<Item = Decision> {
        self.rounds.iter().flatten().filter(|round| round.heard.count() >= 2).map(|round| round.value)
    }

    /// Gives what the member has accepted, unless it refuses the ballot.
    fn promise(&mut self, member: u8, ballot: u8) -> Option<&mut Option<(u8, Decision)>> {
        self.is_old |= member != ABSENT && self.at(member).epoch == 0;
        let Member { record, has_raised_floor, .. } = self.at(member);
        *record = (*record).max(Record::Open { promised: 0, accepted: None });
        let Record::Open { promised, accepted } = record else { return None };
        demand(*promised <= ballot && (ballot > 0 || !*has_raised_floor))?;
        *promised = ballot;
        Some(accepted)
    }
}

impl Vacancy {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The epoch in which the member votes, if it does.
    fn serves(&self, state: &State, member: u8) -> Option<u8> {
        let epoch = state.members[usize::from(member)].epoch;
        let votes = match epoch {
            _ if member != ABSENT => true,
            0 => true,
            SUSPENDED => self.has(Flaw::VoteWhileSuspended),
            _ => state.has_caught_up,
        };
        votes.then_some(epoch)
    }

    /// Those on whose word garbage goes.
    fn counted_in(epoch: u8) -> impl Iterator<Item = u8> {
        (0..MEMBERS).filter(move |&member| member != ABSENT || epoch != VACANT)
    }

    fn next_view(&self, state: &mut State) -> Option<()> {
        demand(state.latest < BACK)?;
        if state.latest == SUSPENDED {
            demand(OTHERS.iter().all(|&other| state.at(other).epoch == SUSPENDED))?;
            let have_resolved = OTHERS.iter().all(|&other| state.resolved[usize::from(SUSPENDED)].has(other));
            let have_deleted = OTHERS.iter().all(|&other| state.at(other).key != Key::Live);
            demand(have_resolved || have_deleted || !state.is_old || self.has(Flaw::VacateTooSoon))?;
            state.view_forgets = have_resolved && !self.has(Flaw::ViewForgetsNothing);
        }
        state.latest += 1;
        Some(())
    }

    /// Its own seat has no past, so one other makes a majority.
    fn catch_up(&self, state: &mut State, source: u8) -> Option<()> {
        let theirs = *state.at(source);
        let may_begin = theirs.epoch == BACK || theirs.epoch == VACANT && self.has(Flaw::VoteWhileVacant);
        demand(may_begin && state.at(ABSENT).epoch == theirs.epoch && !state.has_caught_up)?;
        state.has_caught_up = true;
        let ours = state.at(ABSENT);
        ours.has_raised_floor |= theirs.has_raised_floor;
        if theirs.key != Key::Collected || !self.has(Flaw::KeepOwnPast) {
            ours.key = theirs.key;
        }
        if let Record::Open { accepted, .. } = &mut ours.record {
            accepted.take_if(|_| !self.has(Flaw::KeepOwnPast));
        }
        ours.record = match (ours.record, theirs.record) {
            (Record::Open { promised, accepted }, Record::Open { promised: other, accepted: later }) => {
                Record::Open { promised: promised.max(other), accepted: accepted.max(later) }
            }
            (ours, theirs) => ours.max(theirs),
        };
        Some(())
    }

    fn take(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::NextView => self.next_view(state)?,
            Action::Adopt { member, epoch } => {
                state.at(member).epoch = epoch;
                if epoch >= VACANT && state.view_forgets {
                    state.at(member).record = Record::Forgotten;
                }
            }
            Action::CatchUp { source } => self.catch_up(state, source)?,
            Action::Promise { ballot, without } => {
                let [one, other] = [1, 2].map(|step| (without + step) % MEMBERS);
                let epoch =
                    self.serves(state, one).filter(|&epoch| self.serves(state, other) == Some(epoch))?;
                let found = (*state.promise(one, ballot)?).max(*state.promise(other, ballot)?);
                let value = found.map_or(Decision::Abort, |(_, value)| value);
                let round = Round { epoch, value, heard: Set::default() };
                demand(state.rounds[usize::from(ballot)].replace(round).is_none())?;
            }
            Action::Accept { ballot, member } => {
                let value = self.join(state, ballot, member)?;
                *state.promise(member, ballot)? = Some((ballot, value));
            }
            Action::TellRemote(decision) => _ = state.remote.get_or_insert(decision),
            Action::Close { member, decision } => {
                demand(decision == Decision::Abort || state.remote == Some(decision))?;
                state.at(member).record = state.at(member).record.max(Record::Closed(decision));
            }
            Action::Resolve { member } => {
                let epoch = self.serves(state, member)?;
                demand(!matches!(state.at(member).record, Record::Open { .. }))?;
                state.at(member).has_raised_floor = true;
                state.resolved[usize::from(epoch)].add(member);
            }
            Action::Forget { member } => {
                let epoch = state.at(member).epoch;
                let is_agreed = Self::counted_in(epoch).all(|it| state.resolved[usize::from(epoch)].has(it));
                demand(is_agreed || state.members.iter().any(|other| other.record == Record::Forgotten))?;
                state.at(member).record = Record::Forgotten;
            }
            Action::Expire => {
                demand(state.members.iter().any(|member| member.record == Record::Forgotten))?;
                state.remote.get_or_insert(Decision::Abort);
            }
            Action::Delete { member } => {
                self.join(state, 0, member)?;
                state.is_old |= member != ABSENT && state.at(member).epoch == 0;
                state.at(member).key = state.at(member).key.max(Key::Tombstone);
            }
            Action::AntiEntropy { member } => {
                let epoch = self.serves(state, member)?;
                let has_it = |it: u8| state.members[usize::from(it)].key == Key::Tombstone;
                demand((0..MEMBERS).any(|it| has_it(it) && self.serves(state, it) == Some(epoch)))?;
                state.at(member).key = state.at(member).key.max(Key::Tombstone);
            }
            Action::Collect { member } => {
                let epoch = self.serves(state, member)?;
                let has_had_it = |it: u8| state.members[usize::from(it)].key != Key::Live;
                demand(
                    Self::counted_in(epoch).all(|it| has_had_it(it) && self.serves(state, it) == Some(epoch)),
                )?;
                state.at(member).key = Key::Collected;
            }
        }
        Some(())
    }

    /// Counts the member in the ballot's round, and gives that round's value.
    fn join(&self, state: &mut State, ballot: u8, member: u8) -> Option<Decision> {
        let epoch = self.serves(state, member)?;
        let round = &mut state.rounds[usize::from(ballot)];
        if ballot == 0 {
            round.get_or_insert(Round { epoch, value: Decision::Commit, heard: Set::default() });
        }
        let round = round.as_mut().filter(|round| round.epoch == epoch)?;
        round.heard.add(member);
        Some(round.value)
    }

    /// Whether a majority would show the key, or some voter would that no tombstone can correct any more.
    fn shows_key(&self, state: &State, epoch: u8) -> bool {
        let voters = (0..MEMBERS).filter(|&member| self.serves(state, member) == Some(epoch));
        let keys = Vec::from_iter(voters.map(|member| state.members[usize::from(member)].key));
        let live = keys.iter().filter(|&&key| key == Key::Live).count();
        live >= 2 || live > 0 && keys.contains(&Key::Collected)
    }
}

impl Model for Vacancy {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::NextView);
        actions.extend(OTHERS.map(|source| Action::CatchUp { source }));
        for (member, Member { epoch, .. }) in (0..).zip(state.members) {
            actions.extend((epoch + 1..=state.latest).map(|epoch| Action::Adopt { member, epoch }));
            if self.deletion {
                actions.extend([
                    Action::Delete { member },
                    Action::AntiEntropy { member },
                    Action::Collect { member },
                ]);
                continue;
            }
            actions.extend((1..=self.recoveries).map(|ballot| Action::Promise { ballot, without: member }));
            actions.extend((0..=self.recoveries).map(|ballot| Action::Accept { ballot, member }));
            actions.extend(state.verdicts().map(|decision| Action::Close { member, decision }));
            actions.extend([Action::Resolve { member }, Action::Forget { member }]);
        }
        if !self.deletion {
            actions.extend(state.verdicts().map(Action::TellRemote).chain([Action::Expire]));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("all agree on the outcome", |_: &Self, state: &State| {
                let mut outcomes = state.verdicts().chain(state.remote);
                let first = outcomes.next();
                outcomes.all(|other| Some(other) == first)
            }),
            Property::always("a deleted key never comes back", |model: &Self, state: &State| {
                let is_deleted = model.deletion && state.verdicts().next().is_some();
                !is_deleted || (0..=BACK).all(|epoch| !model.shows_key(state, epoch))
            }),
            Property::sometimes("garbage goes while the member is away", |_: &Self, state: &State| {
                let [absent, other, _] = state.members;
                let is_collected = other.record == Record::Forgotten || other.key == Key::Collected;
                absent.epoch == 0 && other.epoch == VACANT && !state.is_old && is_collected
            }),
        ]
    }
}

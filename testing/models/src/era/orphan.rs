//! One transaction, which writes a key in one segment, across recoveries that give up or keep its anchor's majority.
//!
//! The operator may be wrong: whoever has not signed runs on in the first era, and may reach any node at any later time.
//! One more node is a former member, and may still have a copy with the intent. Paxos among a majority of the managers is
//! taken as right, and [`seals`](super::seals) covers how a plan reaches the signers.

use stateright::{Model, Property};

use crate::set::Set;
use crate::{demand, majority};

const MAX_NODES: usize = 6;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Orphan {
    /// 3 or 5.
    #[arg(long, default_value_t = 3)]
    pub members: u8,
    /// A second one is the repeat after a signer's death, and may begin at any point of the first.
    #[arg(long, default_value_t = 1)]
    pub recoveries: u8,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// The ring keeps its id and bans a list of nodes. Those seat a spare that is on no list, and it speaks for them.
    ExpelById,
    /// A signer takes decisions of the old era until it has merged.
    SignersWorkOn,
    /// A coordinator that has signed keeps its tasks, and repeats an old decision in the new era.
    NoRestart,
    /// A member that has not signed is seated again with its copy as a head start.
    SilentMembersKeepCopies,
    /// A member merges the copies of a majority, and not of all the signers.
    MergeFromMajority,
    /// A former member is seated again with its copy as a head start.
    FormerMembersKeepCopies,
    /// The managers that are left decide by Paxos, from what they have accepted.
    OrphansAreDecidedAgain,
    /// Nothing is merged, and the orphans are aborted.
    AbortWithoutMerge,
    /// A surviving manager announces the outcome that it has heard, while its group has forgotten the transaction.
    SurvivorAnnounces,
    /// Managers that have kept their majority forget too.
    KeptManagersForget,
    /// A repeat merges the copy of a node that had missed the first seal.
    LateSignersKeepCopies,
    /// A healthy segment keeps its history although it may drop an intent whose write has been read.
    HistoryOutlivesOrphan,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    Commit,
    Abort,
}

/// What a node has of the write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Row {
    /// It may still lock.
    #[default]
    Unasked,
    Intent,
    /// It has no intent, and will take none.
    Absent,
    /// Its resolved timestamp has passed the write, so it will not pull it either.
    Passed,
    Version,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    rows: [Row; MAX_NODES],
    /// Counted up to a majority.
    locks: u8,
    chosen: Option<Outcome>,
    /// Whether the manager that survives has accepted the votes.
    has_accepted: bool,
    /// Whether the outcome was chosen before the first plan, so that a signer may know it.
    was_chosen_early: bool,
    are_managers_lost: bool,
    /// Whether some plan has given up the segment's own majority.
    is_segment_lossy: bool,
    era: u8,
    /// The nodes of the present era.
    inside: Set,
    /// The copies that its plan merges.
    sources: Set,
    voters: Set,
    /// Those that have signed for the next era.
    signers: Set,
    is_shown: bool,
    is_lacked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Lock(u8),
    SurvivorAccepts,
    Choose(Outcome),
    /// The outcome reaches a node, from wherever it can.
    Hear(u8),
    Sign(u8),
    Install {
        are_managers_lost: bool,
    },
    /// The first catch-up of an era, from these copies.
    Merge(u8, Set),
    /// The former member takes a voter's seat, and catches up from a majority.
    Relieve(u8, Set),
    /// A member with an intent asks managers that have lost their majority.
    AskSurvivors(u8),
    Read(Set),
    /// A round of anti-entropy with a majority.
    Resolve(u8, Set),
}

impl State {
    fn row(&self, node: u8) -> Row {
        self.rows[usize::from(node)]
    }

    fn set(&mut self, node: u8, row: Row) {
        self.rows[usize::from(node)] = row;
    }

    fn any(&self, nodes: Set, row: Row) -> bool {
        nodes.iter().any(|node| self.row(node) == row)
    }

    fn is_in_first_era(&self, node: u8) -> bool {
        !self.signers.has(node) && (self.era == 0 || !self.inside.has(node))
    }

    fn serves(&self, node: u8) -> bool {
        self.voters.has(node) && !self.signers.has(node)
    }

    fn apply(&mut self, node: u8, outcome: Outcome) {
        match (self.row(node), outcome) {
            (Row::Intent, Outcome::Abort) => self.set(node, Row::Absent),
            (Row::Unasked | Row::Intent | Row::Absent, Outcome::Commit) => self.set(node, Row::Version),
            _ => {}
        }
    }

    fn catch_up(&mut self, node: u8, own: Row, sources: Set) {
        let has = |row| own == row || self.any(sources, row);
        let row = match own {
            Row::Passed => own,
            _ => [Row::Version, Row::Intent].into_iter().find(|&row| has(row)).unwrap_or(Row::Absent),
        };
        self.set(node, row);
        self.inside.add(node);
        self.voters.add(node);
    }

    /// Whether a majority shows the write. It waits for intents, and keeps the transaction from locking afterwards.
    fn consult(&mut self, quorum: Set) -> Option<bool> {
        demand(quorum.iter().all(|node| self.serves(node)) && !self.any(quorum, Row::Intent))?;
        for node in quorum.iter() {
            if self.row(node) == Row::Unasked {
                self.set(node, Row::Absent);
            }
        }
        Some(self.any(quorum, Row::Version))
    }
}

impl Orphan {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn former_member(&self) -> u8 {
        self.members
    }

    fn quorums(&self) -> impl Iterator<Item = Set> {
        let size = majority(self.members);
        Set::all_within(self.members).filter(move |it| it.count() == size)
    }

    fn can_hear(&self, state: &State, node: u8) -> bool {
        if state.is_in_first_era(node) {
            return true;
        }
        let is_told_by_signer = self.has(Flaw::NoRestart) || self.has(Flaw::SurvivorAnnounces);
        let is_told_in_era = match state.are_managers_lost {
            true => is_told_by_signer && state.was_chosen_early,
            false => !self.has(Flaw::KeptManagersForget),
        };
        self.has(Flaw::ExpelById)
            || self.has(Flaw::SignersWorkOn) && !state.serves(node)
            || is_told_in_era && state.serves(node) && state.row(node) == Row::Intent
    }

    fn install(&self, state: &mut State, are_managers_lost: bool) -> Option<()> {
        demand(are_managers_lost || !state.are_managers_lost)?;
        let members = Set::from_iter(state.signers.iter().filter(|&it| it != self.former_member()));
        let has_past = |node: u8| state.voters.has(node) || state.sources.has(node);
        let sources = members.iter().filter(|&it| has_past(it) || self.has(Flaw::LateSignersKeepCopies));
        let sources: Set = sources.collect();
        demand(sources.count() > 0)?;
        state.is_segment_lossy |= sources.count() < majority(self.members);
        let may_drop_write = are_managers_lost && state.any(sources, Row::Intent);
        if sources.count() < majority(self.members)
            || may_drop_write && !self.has(Flaw::HistoryOutlivesOrphan)
        {
            // The segment's history ends, so earlier reads cannot be repeated.
            (state.is_shown, state.is_lacked) = (false, false);
        }
        for node in state.signers.iter().filter(|&it| !sources.has(it)) {
            if node != self.former_member() || !self.has(Flaw::FormerMembersKeepCopies) {
                state.set(node, Row::Absent);
            }
        }
        state.was_chosen_early |= state.era == 0 && state.chosen.is_some();
        state.are_managers_lost = are_managers_lost;
        state.era += 1;
        (state.inside, state.sources) = (state.signers, sources);
        (state.voters, state.signers) = Default::default();
        Some(())
    }

    fn merge(&self, state: &mut State, node: u8, copies: Set) -> Option<()> {
        demand(!state.voters.has(node) && !state.signers.has(node))?;
        demand(copies.iter().all(|it| state.sources.has(it) && !state.signers.has(it)))?;
        demand(match self.flaw {
            Some(Flaw::MergeFromMajority) => copies.count() >= majority(self.members),
            Some(Flaw::AbortWithoutMerge) => state.sources.has(node) || copies == state.sources,
            _ => copies == state.sources,
        })?;
        let keeps_copy = state.sources.has(node) || self.has(Flaw::SilentMembersKeepCopies);
        state.catch_up(node, if keeps_copy { state.row(node) } else { Row::Absent }, copies);
        Some(())
    }

    /// With no further fault, the present era comes to answer a read.
    fn can_finish(&self, state: &State) -> bool {
        let members = 0..self.members;
        let merges = members.clone().map(|node| Step::Merge(node, state.sources));
        let decisions = members.flat_map(|node| [Step::AskSurvivors(node), Step::Hear(node)]);
        let steps = merges.chain([Step::Choose(Outcome::Abort)]).chain(decisions);
        let end = steps.fold(state.clone(), |state, step| self.next_state(&state, step).unwrap_or(state));
        self.quorums().all(|quorum| self.next_state(&end, Step::Read(quorum)).is_some())
    }
}

impl Model for Orphan {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        Vec::from([Row::Absent, Row::Intent].map(|row| {
            let mut state = State { voters: (0..self.members).collect(), ..State::default() };
            state.set(self.former_member(), row);
            state
        }))
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::SurvivorAccepts, Step::Choose(Outcome::Commit), Step::Choose(Outcome::Abort)]);
        steps.extend([false, true].map(|are_managers_lost| Step::Install { are_managers_lost }));
        steps.extend((0..=self.members).flat_map(|node| [Step::Hear(node), Step::Sign(node)]));
        steps.extend(self.quorums().map(Step::Read));
        for node in 0..self.members {
            steps.extend([Step::Lock(node), Step::AskSurvivors(node)]);
            steps.extend(self.quorums().map(|quorum| Step::Resolve(node, quorum)));
            if state.era > 0 && !state.voters.has(node) {
                steps.extend(Set::all_within(self.members).map(|copies| Step::Merge(node, copies)));
            }
        }
        // The members are alike, so it is enough that one of them can be relieved.
        steps.extend(self.quorums().map(|quorum| Step::Relieve(0, quorum)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let has_votes = state.locks == majority(self.members);
        match step {
            Step::Lock(node) => {
                demand(state.is_in_first_era(node) && state.row(node) == Row::Unasked)?;
                next.set(node, Row::Intent);
                next.locks += u8::from(!has_votes);
            }
            Step::SurvivorAccepts => {
                // No other rule reads it, and to leave it out saves states.
                demand(self.has(Flaw::OrphansAreDecidedAgain) && state.era == 0 && has_votes)?;
                next.has_accepted = true;
            }
            Step::Choose(outcome) => {
                demand(state.chosen.is_none() && (has_votes || outcome == Outcome::Abort))?;
                // Managers that are in the new era can commit only what they had accepted before the seal.
                demand(state.era == 0 || state.are_managers_lost || outcome == Outcome::Abort)?;
                next.chosen = Some(outcome);
            }
            Step::Hear(node) => {
                demand(self.can_hear(state, node))?;
                demand(node != self.former_member() || state.row(node) == Row::Intent)?;
                next.apply(node, state.chosen?);
            }
            Step::Sign(node) => {
                demand(state.era < self.recoveries)?;
                next.signers.add(node);
            }
            Step::Install { are_managers_lost } => self.install(&mut next, are_managers_lost)?,
            Step::Merge(node, copies) => self.merge(&mut next, node, copies)?,
            Step::Relieve(node, quorum) => {
                let former = self.former_member();
                demand(state.inside.has(former) && !state.signers.has(former) && state.serves(node))?;
                // A source keeps its seat until everybody has merged its copy.
                demand(state.voters.count() == self.members && quorum.iter().all(|it| state.serves(it)))?;
                next.catch_up(node, state.row(former), quorum);
            }
            Step::AskSurvivors(node) => {
                let forgets = state.are_managers_lost || self.has(Flaw::KeptManagersForget);
                demand(state.era > 0 && forgets && state.serves(node) && state.row(node) == Row::Intent)?;
                // To be told that it is forgotten drops the intent, as an abort does.
                next.apply(node, if state.has_accepted { Outcome::Commit } else { Outcome::Abort });
            }
            Step::Read(quorum) => {
                let is_shown = next.consult(quorum)?;
                next.is_shown |= is_shown;
                next.is_lacked |= !is_shown;
            }
            Step::Resolve(node, quorum) => {
                demand(state.serves(node) && matches!(state.row(node), Row::Unasked | Row::Absent))?;
                let is_shown = next.consult(quorum)?;
                next.set(node, if is_shown { Row::Version } else { Row::Passed });
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("all reads at one revision agree", |_, state: &State| {
                !(state.is_shown && state.is_lacked)
            }),
            Property::always("only a chosen commit is shown", |_, state: &State| {
                !state.is_shown || state.chosen == Some(Outcome::Commit)
            }),
            Property::always("recoveries that lose nothing keep a commit", |_, state: &State| {
                let is_lossy = state.are_managers_lost || state.is_segment_lossy;
                is_lossy || !state.is_lacked || state.chosen != Some(Outcome::Commit)
            }),
            Property::always("an era comes to serve", |model: &Self, state: &State| {
                state.era == 0 || state.signers.count() > 0 || model.can_finish(state)
            }),
            Property::sometimes(
                "the last era shows the write of lost managers",
                |model: &Self, state: &State| {
                    state.era == model.recoveries
                        && state.is_segment_lossy
                        && state.are_managers_lost
                        && state.is_shown
                },
            ),
            Property::sometimes("the last era drops a commit", |model: &Self, state: &State| {
                state.era == model.recoveries && state.is_lacked && state.chosen == Some(Outcome::Commit)
            }),
        ]
    }
}

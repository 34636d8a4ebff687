//! A voter has an intent whose commit the managers have forgotten. It pulls from all the other voters, and releases the intent
//! after the first majority, while a newcomer takes one seat.
//!
//! The round also resolves the time of an earlier write, if all that it has asked had closed that time. A round that pulls
//! only the intent's keys does not bring that write, and resolves nothing.

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const ME: u8 = 0;
const LEAVER: u8 = 1;
const NEWCOMER: u8 = 5;
const MAJORITY: u8 = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Expiry {
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    FailedPullCounts,
    /// A source that has lost its seat need not be made up for.
    DroppedPullCounts,
    /// The round resolves what the best majority had closed, although another may answer first.
    ResolvesByBestSources,
    ResolvesByKeys,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Round {
    pulls: Set,
    needed: u8,
    resolves: bool,
    is_carried_over: bool,
    is_by_keys: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Those that have voted for the earlier write and not applied it, and so have not closed its time.
    awaiting_earlier: Set,
    have_earlier: Set,
    have_expired: Set,
    in_next_view: Set,
    round: Option<Round>,
    /// The round that has released the intent.
    finished: Option<Round>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    ApplyEarlier(u8),
    /// A majority applies the commit, and the managers forget it.
    Forget(Set),
    Adopt(u8),
    CatchUp(Set),
    Begin {
        pulls: Set,
        is_by_keys: bool,
    },
    Pull(u8),
    Fail(u8),
}

impl State {
    fn vote_together(&self, nodes: Set) -> bool {
        nodes.iter().all(|node| node != NEWCOMER && !self.in_next_view.has(node))
            || nodes.iter().all(|node| node != LEAVER && self.in_next_view.has(node))
    }

    fn copy(&mut self, from: u8, to: u8) {
        for holders in [&mut self.have_earlier, &mut self.have_expired] {
            if holders.has(from) {
                holders.add(to);
            }
        }
    }

    fn end_pull(&mut self, source: u8, counts: bool) -> Option<()> {
        let mut round = self.round.take().filter(|it| it.pulls.has(source))?;
        round.pulls = round.pulls.iter().filter(|&it| it != source).collect();
        round.needed -= u8::from(counts);
        self.finished = (round.needed == 0).then_some(round);
        self.round = (1..=round.pulls.count()).contains(&round.needed).then_some(round);
        Some(())
    }
}

fn majorities() -> impl Iterator<Item = Set> {
    Set::all_within(NEWCOMER + 1).filter(|it| it.count() == MAJORITY)
}

impl Model for Expiry {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let with = |voters: [u8; 3]| State { awaiting_earlier: Set::from_iter(voters), ..State::default() };
        [[1, 2, 3], [2, 3, 4]].map(with).into()
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for node in 0..=NEWCOMER {
            steps.extend([Step::ApplyEarlier, Step::Adopt, Step::Pull, Step::Fail].map(|step| step(node)));
        }
        steps.extend(majorities().flat_map(|it| [Step::Forget(it), Step::CatchUp(it)]));
        let sources = Set::all_within(NEWCOMER + 1).filter(|it| !it.has(ME) && it.count() >= MAJORITY - 1);
        steps.extend(
            sources.flat_map(|pulls| [false, true].map(|is_by_keys| Step::Begin { pulls, is_by_keys })),
        );
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let has = |flaw| self.flaw == Some(flaw);
        match step {
            Step::ApplyEarlier(node) => {
                demand(state.awaiting_earlier.has(node))?;
                next.awaiting_earlier = state.awaiting_earlier.iter().filter(|&it| it != node).collect();
                next.have_earlier.add(node);
            }
            Step::Forget(majority) => {
                demand(
                    state.have_expired == Set::EMPTY && !majority.has(ME) && state.vote_together(majority),
                )?;
                next.have_expired = majority;
            }
            Step::Adopt(node) => {
                demand(node != NEWCOMER && !state.in_next_view.has(node))?;
                next.in_next_view.add(node);
                if let Some(round) = next.round.as_mut().filter(|_| node == ME) {
                    round.is_carried_over = true;
                    if round.pulls.has(LEAVER) {
                        next.end_pull(LEAVER, has(Flaw::DroppedPullCounts))?;
                    }
                }
            }
            Step::CatchUp(sources) => {
                demand(
                    !state.in_next_view.has(NEWCOMER) && sources.iter().all(|it| state.in_next_view.has(it)),
                )?;
                sources.iter().for_each(|source| next.copy(source, NEWCOMER));
                next.in_next_view.add(NEWCOMER);
            }
            Step::Begin { pulls, is_by_keys } => {
                demand(state.have_expired != Set::EMPTY && state.round.or(state.finished).is_none())?;
                // A heartbeat is of this node's view, but its sender may have gone on since.
                demand(if state.in_next_view.has(ME) {
                    state.vote_together(pulls.union(Set::from_iter([ME])))
                } else {
                    !pulls.has(NEWCOMER)
                })?;
                let needed = MAJORITY - 1;
                let closed = Set::from_iter(pulls.iter().filter(|&it| !state.awaiting_earlier.has(it)));
                let resolves =
                    closed == pulls || has(Flaw::ResolvesByBestSources) && closed.count() >= needed;
                let resolves = resolves && (!is_by_keys || has(Flaw::ResolvesByKeys));
                next.round = Some(Round { pulls, needed, resolves, is_carried_over: false, is_by_keys });
            }
            Step::Pull(source) => {
                demand(state.in_next_view.has(source) == state.in_next_view.has(ME))?;
                next.copy(source, ME);
                if state.round?.is_by_keys {
                    next.have_earlier = state.have_earlier;
                }
                next.end_pull(source, true)?;
            }
            Step::Fail(source) => next.end_pull(source, has(Flaw::FailedPullCounts))?,
        }
        if let Step::CatchUp(sources) = step
            && sources.iter().any(|it| state.awaiting_earlier.has(it))
        {
            next.awaiting_earlier.add(NEWCOMER);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a resolved time has its write", |_, state: &State| {
                state.finished.is_none_or(|round| !round.resolves || state.have_earlier.has(ME))
            }),
            Property::always(
                "every majority shows the commit once the intent is gone",
                |_, state: &State| {
                    let mut serving = majorities().filter(|&it| state.vote_together(it));
                    state.finished.is_none()
                        || serving.all(|it| it.iter().any(|node| state.have_expired.has(node)))
                },
            ),
            Property::always("a round within one view brings the commit", |_, state: &State| {
                state.finished.is_none_or(|round| round.is_carried_over || state.have_expired.has(ME))
            }),
            // It has then counted the leaver's answer. A majority of the others has the commit, so it merely lags.
            Property::sometimes("a round over two views leaves it to a later one", |_, state: &State| {
                state.finished.is_some() && !state.have_expired.has(ME)
            }),
        ]
    }
}

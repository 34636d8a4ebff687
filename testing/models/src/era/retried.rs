//! A retried commit writes two keys in a range that then loses its majority. Its survivors have at most an aborted attempt.
//!
//! That attempt may have had other values, or none for a key. Some signer of a healthy range has the commit's note, with fingerprints
//! and perhaps with the versions. A plan may be repeated before its merge or followed by another, and aborted intents may stay for ever.

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const KEYS: u8 = 2;
const SURVIVORS: u8 = 2;
/// It takes a seat in every plan, and has no copy until it has merged.
const NEWCOMER: u8 = SURVIVORS;
const PLANS: u8 = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Retried {
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// Only the attempt that has committed counts.
    NoFingerprints,
    /// An earlier attempt is taken to have had the same values.
    ValuesAreNotCompared,
    /// An intent is used only if the commit has made all its writes.
    WholeIntentsOnly,
    /// The versions in a note are stored only beside an intent.
    VersionsNeedAnIntent,
    /// A repeat that loses nothing more stores nothing.
    LosslessRepeatStoresNothing,
    /// A plan that nobody has merged for counts as finished.
    UnmergedPlanIsFinished,
    /// A lossy plan stores what a finished one has given up.
    FinishedPlanIsIgnored,
    /// Only the keys of dropped intents are logged, and no window of revisions.
    WindowIsNotLogged,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// The keys of its intent, and those of them that have the values which were later committed.
    locked: Set,
    alike: Set,
    stored: Set,
    is_in_later_era: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; SURVIVORS as usize + 1],
    note_has_versions: bool,
    plans: u8,
    /// Of the latest plan.
    sources: Set,
    plan_stores: bool,
    installed: Set,
    is_merged: bool,
    /// What the range has had when it first served again, and what it could have had.
    first_served: Option<(Set, Set)>,
    is_logged: bool,
    has_stored_other_value: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Plan(Set),
    Install(u8),
    Merge,
}

fn all_keys() -> Set {
    (0..KEYS).collect()
}

impl State {
    fn among_sources(&self, keys_of: impl Fn(&Node) -> Set) -> Set {
        self.sources.iter().map(|it| keys_of(&self.nodes[usize::from(it)])).fold(Set::EMPTY, Set::union)
    }
}

impl Retried {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn found_by(&self, node: &Node, note_has_versions: bool) -> Set {
        match self.flaw {
            _ if note_has_versions
                && (node.locked != Set::EMPTY || !self.has(Flaw::VersionsNeedAnIntent)) =>
            {
                all_keys()
            }
            Some(Flaw::NoFingerprints) => Set::EMPTY,
            Some(Flaw::ValuesAreNotCompared) => node.locked,
            Some(Flaw::WholeIntentsOnly) if node.alike != node.locked => Set::EMPTY,
            _ => node.alike,
        }
    }
}

impl Model for Retried {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let intents = Set::all_within(KEYS).flat_map(|locked| {
            let alike = Set::all_within(KEYS).filter(move |alike| alike.union(locked) == locked);
            alike.map(move |alike| Node { locked, alike, ..Node::default() })
        });
        let (intents, mut states) = (Vec::from_iter(intents), Vec::new());
        for (&one, &other) in intents.iter().flat_map(|one| intents.iter().map(move |other| (one, other))) {
            let (nodes, sources) = ([one, other, Node::default()], (0..SURVIVORS).collect());
            states.extend([false, true].map(|note_has_versions| State {
                nodes,
                sources,
                note_has_versions,
                ..State::default()
            }));
        }
        states
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend(Set::all_within(NEWCOMER + 1).map(Step::Plan));
        steps.extend((0..=NEWCOMER).map(Step::Install).chain([Step::Merge]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Plan(sources) => {
                demand(state.plans < PLANS && sources.union(state.sources) == state.sources)?;
                let is_repeat =
                    sources.iter().chain([NEWCOMER]).any(|it| state.nodes[usize::from(it)].is_in_later_era);
                let is_lossy = !is_repeat || sources != state.sources;
                next.plan_stores = match state.first_served {
                    Some(_) => self.has(Flaw::FinishedPlanIsIgnored),
                    None if is_repeat && self.has(Flaw::UnmergedPlanIsFinished) => false,
                    None => {
                        sources != Set::EMPTY && (is_lossy || !self.has(Flaw::LosslessRepeatStoresNothing))
                    }
                };
                (next.plans, next.sources) = (state.plans + 1, sources);
                (next.installed, next.is_merged) = (Set::EMPTY, false);
                next.is_logged |=
                    !self.has(Flaw::WindowIsNotLogged) || next.among_sources(|it| it.locked) != Set::EMPTY;
            }
            Step::Install(index) => {
                demand(state.plans > 0 && !state.installed.has(index))?;
                demand(index == NEWCOMER || state.sources.has(index))?;
                let node = &mut next.nodes[usize::from(index)];
                if state.plan_stores && state.sources.has(index) {
                    let found = self.found_by(node, state.note_has_versions);
                    node.stored = node.stored.union(found);
                    next.has_stored_other_value |=
                        !state.note_has_versions && found.union(node.alike) != node.alike;
                }
                node.is_in_later_era = true;
                next.installed.add(index);
            }
            Step::Merge => {
                next.sources.add(NEWCOMER);
                demand(!state.is_merged && state.installed == next.sources)?;
                let stored = state.among_sources(|it| it.stored);
                let at_hand =
                    state.among_sources(|it| if state.note_has_versions { all_keys() } else { it.alike });
                next.nodes.iter_mut().for_each(|node| node.stored = stored);
                next.first_served.get_or_insert((stored, at_hand));
                next.is_merged = true;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("only committed values are stored", |_, state: &State| {
                !state.has_stored_other_value
            }),
            Property::always("every write that is at hand is kept", |_, state: &State| {
                state.first_served.is_none_or(|(served, at_hand)| served.union(at_hand) == served)
            }),
            Property::always("a write that was given up stays so", |_, state: &State| {
                let stored = state.among_sources(|it| it.stored);
                state.first_served.is_none_or(|(served, _)| served.union(stored) == served)
            }),
            Property::always("a torn commit is logged", |_, state: &State| {
                state.first_served.is_none_or(|(served, _)| served == all_keys() || state.is_logged)
            }),
            Property::sometimes("a repeat keeps it whole by its intents", |_, state: &State| {
                let is_whole = state.first_served.is_some_and(|(served, _)| served == all_keys());
                is_whole && state.plans == PLANS && !state.note_has_versions
            }),
        ]
    }
}

//! A lossy plan is made from any few copies, and again if one of them dies. Each member merges them in an order of its own.
//!
//! One key is written at each of three times. A copy is full or thin, and may have further writes. A thin one lists in its change index
//! only those above its base. A copy of a line that was given up has a write that the others never had.

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const WRITES: u8 = 3;
/// It has the time of the first write.
const GIVEN_UP_WRITE: u8 = WRITES;
const COPIES: usize = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Leftovers {
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// A thin copy whose base is reached is taken to have every write above that.
    CursorIsIgnored,
    /// A thin copy counts although no other reaches its base.
    BaseIsIgnored,
    /// A lossy plan leaves no base for its repeat.
    RepeatForgetsTheBase,
    /// Only the first source is copied in full, and the rest are pulled by their change indexes.
    ThinCopiesArePulledByIndex,
    /// A copy is merged without proof that it is of the same line.
    DescentIsAssumed,
}

/// Write `i` has the time `i + 1`. A full copy has the base zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leftover {
    base: u8,
    cursor: u8,
    writes: Set,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    copies: Vec<Leftover>,
    /// That of any thin seat, also of one that is lost.
    highest_base: u8,
}

fn time_of(write: u8) -> u8 {
    write % WRITES + 1
}

fn union(copies: &[Leftover]) -> Set {
    copies.iter().fold(Set::EMPTY, |all, copy| all.union(copy.writes))
}

fn has_all_up_to(writes: Set, time: u8) -> bool {
    (0..time).all(|write| writes.has(write))
}

fn best_resolved(copies: &[Leftover]) -> u8 {
    copies.iter().filter(|it| it.base == 0).map(|it| it.cursor).max().unwrap_or(0)
}

impl Leftovers {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn sources(&self, state: &State) -> Vec<Leftover> {
        let is_of_line = |it: &Leftover| !it.writes.has(GIVEN_UP_WRITE) || self.has(Flaw::DescentIsAssumed);
        state.copies.iter().copied().filter(is_of_line).collect()
    }

    fn kept_to(&self, sources: &[Leftover]) -> u8 {
        let extend = |reach: u8, _| {
            let reached = sources.iter().filter(|it| it.base <= reach || self.has(Flaw::BaseIsIgnored));
            let end = |it: &Leftover| {
                if it.base > 0 && self.has(Flaw::CursorIsIgnored) { WRITES } else { it.cursor }
            };
            reached.map(end).fold(reach, Ord::max)
        };
        (0..COPIES).fold(0, extend)
    }

    /// What a member ends up with that begins with a full copy of `first`.
    fn merge(&self, first: &Leftover, sources: &[Leftover]) -> Set {
        let is_sent = |copy: &Leftover, write: u8| {
            time_of(write) > best_resolved(sources)
                && (time_of(write) > copy.base || !self.has(Flaw::ThinCopiesArePulledByIndex))
        };
        let pulled =
            sources.iter().flat_map(|copy| copy.writes.iter().filter(move |&write| is_sent(copy, write)));
        first.writes.union(pulled.collect())
    }
}

impl Model for Leftovers {
    type State = State;
    type Action = Leftover;

    fn init_states(&self) -> Vec<State> {
        (0..=WRITES).map(|highest_base| State { copies: Vec::new(), highest_base }).collect()
    }

    fn actions(&self, state: &State, copies: &mut Vec<Leftover>) {
        for (base, cursor) in
            (0..=state.highest_base).flat_map(|base| (base..=WRITES).map(move |it| (base, it)))
        {
            let fitting =
                Set::all_within(WRITES + 1).filter(|writes| (base..cursor).all(|it| writes.has(it)));
            copies.extend(fitting.map(|writes| Leftover { base, cursor, writes }));
        }
    }

    fn next_state(&self, state: &State, copy: Leftover) -> Option<State> {
        demand(state.copies.len() < COPIES)?;
        Some(State { copies: [&state.copies[..], &[copy]].concat(), ..*state })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("what it says that it keeps is there", |model: &Self, state: &State| {
                let sources = model.sources(state);
                has_all_up_to(union(&sources), model.kept_to(&sources))
            }),
            Property::always("every member ends with the union", |model: &Self, state: &State| {
                let sources = model.sources(state);
                let mut best = sources.iter().filter(|&&it| best_resolved(&[it]) == best_resolved(&sources));
                best.all(|first| model.merge(first, &sources) == union(&sources))
            }),
            Property::always(
                "a repeat loses a full copy's older data only if it says so",
                |model: &Self, state: &State| {
                    let sources = model.sources(state);
                    let base = state.highest_base.min(best_resolved(&sources));
                    let left = sources.get(1..).unwrap_or_default();
                    let says_so = model.kept_to(left) < base && !model.has(Flaw::RepeatForgetsTheBase);
                    says_so || has_all_up_to(union(left), base)
                },
            ),
            Property::sometimes("two thin copies extend a full one", |model: &Self, state: &State| {
                let sources = model.sources(state);
                sources.iter().all(|it| it.cursor == it.base + 1) && model.kept_to(&sources) == WRITES
            }),
        ]
    }
}

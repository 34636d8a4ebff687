//! One replica counts a key for a majority that has not named it as recent, as in `request/range_count.rs`.
//!
//! The argument is the same for each write, so there is only one. Its key has three replicas, each of which may take any
//! timestamp for the one up to which the others have everything.

use stateright::{Model, Property};

use crate::demand;

const REPLICAS: usize = 3;
/// The count's timestamp. A replica proposes it for the write too, unless it has marked it.
const AT: u8 = 1;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Count {
    // This switch is explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    ListWithoutMark,
    LocksAreNotListed,
    VersionsAreNotListed,
    OneListIsEnough,
    CounterMayLag,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    proposed: Option<u8>,
    has_applied: bool,
    resolved: u8,
    /// The timestamp above which it has listed the recent keys, and whether the key was among them.
    list: Option<(u8, bool)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; REPLICAS],
    committed_at: Option<u8>,
    was_counted_without_the_write: bool,
}

/// A majority is named by the replica that it leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Lock(usize),
    CommitWithout(usize),
    Apply(usize),
    Resolve(usize),
    List { replica: usize, above: u8 },
    Count { without: usize, counter: usize },
}

impl State {
    fn majority(&self, without: usize) -> [Replica; 2] {
        [1, 2].map(|step| self.replicas[(without + step) % REPLICAS])
    }
}

impl Count {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_recent(&self, state: &State, replica: usize, above: u8) -> bool {
        let Replica { proposed, has_applied, .. } = state.replicas[replica];
        if has_applied {
            state.committed_at.is_some_and(|at| above < at && at <= AT)
                && !self.has(Flaw::VersionsAreNotListed)
        } else {
            proposed.is_some_and(|at| at <= AT) && !self.has(Flaw::LocksAreNotListed)
        }
    }
}

impl Model for Count {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for replica in 0..REPLICAS {
            actions.extend(
                [Action::Lock, Action::CommitWithout, Action::Apply, Action::Resolve].map(|it| it(replica)),
            );
            actions.extend((0..=AT).map(|above| Action::List { replica, above }));
            actions.extend((0..REPLICAS).map(|counter| Action::Count { without: replica, counter }));
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = *old;
        match action {
            Action::Lock(replica) => {
                let has_marked = old.replicas[replica].list.is_some() && !self.has(Flaw::ListWithoutMark);
                state.replicas[replica].proposed.get_or_insert(AT + u8::from(has_marked));
            }
            Action::CommitWithout(replica) => {
                let [one, other] = old.majority(replica).map(|replica| replica.proposed);
                state.committed_at.get_or_insert(one?.max(other?));
            }
            Action::Apply(replica) => state.replicas[replica].has_applied = old.committed_at.is_some(),
            Action::Resolve(replica) => {
                demand(old.committed_at? > AT || old.replicas[replica].has_applied)?;
                state.replicas[replica].resolved = AT;
            }
            Action::List { replica, above } => {
                state.replicas[replica].list.get_or_insert((above, self.is_recent(old, replica, above)));
            }
            Action::Count { without, counter } => {
                let lists = if self.has(Flaw::OneListIsEnough) { 1 } else { 2 };
                for replica in &old.majority(without)[..lists] {
                    let (above, is_listed) = replica.list?;
                    demand(
                        !is_listed
                            && (old.replicas[counter].resolved >= above || self.has(Flaw::CounterMayLag)),
                    )?;
                }
                state.was_counted_without_the_write |= !old.replicas[counter].has_applied;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(
            "the counting replica has every write up to the count's timestamp",
            |_, state: &State| !state.was_counted_without_the_write || state.committed_at != Some(AT),
        )]
    }
}

//! A put of one key races with the drop of a range around it, as in `replica/range_writes.rs` and `read/pages.rs`.
//!
//! There are three replicas. The drop's client has looked at the range before either began, or once the put had committed.
//! A page is read in one step, and lists its tombstones, as it does in the end whenever replicas differ.

use stateright::{Model, Property};

use crate::demand;

const REPLICAS: usize = 3;
const PUT: usize = 0;
const DROP: usize = 1;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Drops {
    // This switch is explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    LockOnlyStoredKeys,
    IgnoreLaterWrites,
    PassRangeLocks,
    HideOnlyOwnRows,
    PullOnlyRows,
    CollectAlone,
    ForgetBeforeRows,
    EmptiedRangeIsSilent,
}

/// Each array has an element for the put and one for the drop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    has_granted: [bool; 2],
    is_locked: [bool; 2],
    /// The timestamps of the key's version and of the range tombstone.
    stored: [Option<u8>; 2],
    resolved: u8,
    collected: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; REPLICAS],
    committed: [Option<u8>; 2],
    since: u8,
}

/// A majority is named by the replica that it leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Look,
    Lock {
        write: usize,
        replica: usize,
    },
    Commit {
        write: usize,
        without: usize,
    },
    Apply {
        write: usize,
        replica: usize,
    },
    Pull {
        replica: usize,
        from: usize,
    },
    /// Deletes the hidden row, and keeps the range tombstone.
    Empty(usize),
    Collect(usize),
}

impl State {
    fn majority(&self, without: usize) -> [Replica; 2] {
        [1, 2].map(|step| self.replicas[(without + step) % REPLICAS])
    }

    fn now(&self) -> u8 {
        self.committed.into_iter().flatten().max().unwrap_or(0)
    }
}

impl Drops {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether the page has the key. There is none while the reader has to wait.
    fn page(&self, majority: [Replica; 2]) -> Option<bool> {
        let waits = |it: &Replica| it.is_locked[PUT] || it.is_locked[DROP] && !self.has(Flaw::PassRangeLocks);
        demand(!majority.iter().any(waits))?;
        let shown = majority.iter().find_map(|it| it.stored[PUT].filter(|&at| Some(at) > it.stored[DROP]));
        let denies = |it: &Replica, at: u8| {
            // A resolved one only raises the bound on the tombstones that the page leaves out.
            let is_resolved = it.stored[DROP] <= Some(it.resolved);
            let is_sent =
                !self.has(if is_resolved { Flaw::EmptiedRangeIsSilent } else { Flaw::HideOnlyOwnRows });
            let has_row = it.stored[PUT].is_some();
            it.stored[DROP] > Some(at) && (has_row || is_sent) || !has_row && at <= it.collected
        };
        Some(shown.is_some_and(|at| !majority.iter().any(|it| denies(it, at))))
    }
}

impl Model for Drops {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Look);
        for replica in 0..REPLICAS {
            for write in [PUT, DROP] {
                actions.push(Action::Lock { write, replica });
                actions.push(Action::Commit { write, without: replica });
                actions.push(Action::Apply { write, replica });
            }
            actions.extend([1, 2].map(|step| Action::Pull { replica, from: (replica + step) % REPLICAS }));
            actions.extend([Action::Empty(replica), Action::Collect(replica)]);
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = *old;
        match action {
            Action::Look => {
                demand(old.replicas.iter().all(|it| !it.has_granted[DROP]))?;
                state.since = old.now();
            }
            Action::Lock { write, replica } => {
                let it = &mut state.replicas[replica];
                let is_free = it.is_locked == [false; 2] || self.has(Flaw::LockOnlyStoredKeys);
                let has_changed = it.stored[PUT] > Some(old.since) && !self.has(Flaw::IgnoreLaterWrites);
                demand(is_free && !(write == DROP && has_changed))?;
                (it.has_granted[write], it.is_locked[write]) = (true, true);
            }
            Action::Commit { write, without } => {
                demand(old.majority(without).iter().all(|it| it.has_granted[write]))?;
                state.committed[write].get_or_insert(old.now() + 1);
            }
            Action::Apply { write, replica } => {
                let (it, at) = (&mut state.replicas[replica], old.committed[write]?);
                demand(std::mem::take(&mut it.is_locked[write]))?;
                it.stored[write] = it.stored[write].or(Some(at).filter(|&at| at > it.resolved));
            }
            Action::Pull { replica, from } => {
                let (it, source) = (&mut state.replicas[replica], old.replicas[from]);
                demand(it.is_locked == [false; 2] && source.is_locked == [false; 2])?;
                for write in
                    [PUT, DROP].into_iter().filter(|&write| write == PUT || !self.has(Flaw::PullOnlyRows))
                {
                    it.stored[write] =
                        it.stored[write].or(source.stored[write].filter(|&at| at > it.resolved));
                }
                it.resolved = old.now();
            }
            Action::Empty(replica) => {
                let stored = &mut state.replicas[replica].stored;
                demand(stored[PUT] < stored[DROP])?;
                stored[PUT] = None;
            }
            Action::Collect(replica) => {
                let it = &mut state.replicas[replica];
                let by_all = old.replicas.iter().map(|it| it.resolved).min()?;
                it.collected = if self.has(Flaw::CollectAlone) { it.resolved } else { by_all };
                if let Some(dropped) = it.stored[DROP].take_if(|at| *at <= it.collected) {
                    it.stored[PUT].take_if(|at| *at < dropped && !self.has(Flaw::ForgetBeforeRows));
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every page is true", |model: &Self, state: &State| {
                let is_alive = state.committed[PUT] > state.committed[DROP];
                (0..REPLICAS)
                    .filter_map(|without| model.page(state.majority(without)))
                    .all(|has_key| has_key == is_alive)
            }),
            Property::always("a drop deletes only what its client has seen", |_, state: &State| {
                state.committed[PUT] <= Some(state.since) || state.committed[PUT] > state.committed[DROP]
            }),
            Property::always("a copy is true up to its resolved timestamp", |_, state: &State| {
                let [put, dropped] = state.committed;
                let mut resolved =
                    state.replicas.iter().filter(|it| put < dropped && dropped <= Some(it.resolved));
                resolved.all(|it| it.stored[PUT] <= it.stored[DROP])
            }),
            Property::sometimes("nothing is left", |_, state: &State| {
                state.replicas.iter().all(|it| it.collected == 2 && it.stored == [None; 2])
            }),
        ]
    }
}

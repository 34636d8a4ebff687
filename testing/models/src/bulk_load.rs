//! A bulk load of the keys `a` and `b`, which takes effect only if neither exists, beside a writer that puts `a`.
//!
//! Three replicas get prepares and decisions late or never, lose what they have not synced, fetch single rows from each
//! other, and are replaced. The managers choose one outcome, as [`commit`](crate::commit) shows.

use stateright::{Model, Property};

use crate::demand;

const REPLICAS: usize = 3;
const KEYS: usize = 2;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct BulkLoad {
    // This switch is explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// The intent only names a file that was staged beside it, so a learner inherits the lock without the rows.
    IntentOnlyNamesFile,
    /// A replica ingests the file although it has a later version of one of its keys.
    IngestOverRows,
    /// A replica that has one of the file's rows takes the whole file for applied.
    OneRowMeansAll,
    /// The intent's deletion reaches the disk before the ingestion.
    UnlockBeforeIngestion,
    /// A replica grants the lock although it has a key in the range.
    EmptinessUnchecked,
}

/// What a replica has, in its memory or on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Held {
    is_locked: bool,
    has_file: bool,
    /// The load's version of each key, as the newest or in the history.
    loaded: [bool; KEYS],
    has_put: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    memories: [Held; REPLICAS],
    disks: [Held; REPLICAS],
    /// The votes of the present view.
    votes: [bool; REPLICAS],
    has_majority: bool,
    has_committed: Option<bool>,
    /// Once the put has committed, whether it came after the load.
    put_follows_load: Option<bool>,
}

/// A majority is named by the replica that it leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Lock(usize),
    CountWithout(usize),
    Decide {
        commits: bool,
    },
    /// The first of the two writes by which a replica carries out the decision.
    Apply(usize),
    Unlock(usize),
    PutWithout(usize),
    /// Anti-entropy brings one version.
    Fetch {
        replica: usize,
        loaded_key: Option<usize>,
    },
    Sync(usize),
    Restart(usize),
    /// The learner's sources are its predecessor and one other, or else the two others.
    Replace {
        replica: usize,
        without: usize,
    },
}

impl State {
    /// All that a majority has between its members.
    fn union_without(&self, left_out: usize) -> Held {
        let [one, other] = [1, 2].map(|step| self.memories[(left_out + step) % REPLICAS]);
        Held {
            is_locked: one.is_locked || other.is_locked,
            has_file: one.has_file || other.has_file,
            loaded: [0, 1].map(|key| one.loaded[key] || other.loaded[key]),
            has_put: one.has_put || other.has_put,
        }
    }

    /// A read waits while either of its replicas is locked.
    fn reads_are_right(&self) -> bool {
        let truth = ([self.has_committed == Some(true); KEYS], self.put_follows_load.is_some());
        (0..REPLICAS)
            .map(|it| self.union_without(it))
            .all(|it| it.is_locked || (it.loaded, it.has_put) == truth)
    }
}

impl BulkLoad {
    fn take(&self, state: &mut State, action: Action) -> Option<()> {
        let is = |flaw| self.flaw == Some(flaw);
        match action {
            Action::Lock(replica) => {
                let held = &mut state.memories[replica];
                demand(!held.has_put && held.loaded == [false; KEYS] || is(Flaw::EmptinessUnchecked))?;
                (held.is_locked, held.has_file) = (true, true);
                (state.disks[replica], state.votes[replica]) = (*held, true);
            }
            Action::CountWithout(replica) => {
                demand((0..REPLICAS).all(|voter| voter == replica || state.votes[voter]))?;
                state.has_majority = true;
            }
            Action::Decide { commits } => {
                demand(state.has_committed.replace(commits).is_none() && (state.has_majority || !commits))?;
            }
            Action::Apply(replica) => {
                let held = &mut state.memories[replica];
                demand(held.has_file && state.has_committed?)?;
                held.has_put &= !is(Flaw::IngestOverRows);
                held.loaded = [true; KEYS];
            }
            Action::Unlock(replica) => {
                let held = &mut state.memories[replica];
                let is_applied = held.loaded == [true; KEYS] || held.loaded[0] && is(Flaw::OneRowMeansAll);
                demand(
                    !state.has_committed? || is_applied || !held.has_file || is(Flaw::UnlockBeforeIngestion),
                )?;
                (held.is_locked, held.has_file) = (false, false);
            }
            Action::PutWithout(left_out) => {
                demand(state.put_follows_load.is_none() && !state.union_without(left_out).is_locked)?;
                state.put_follows_load = Some(state.has_committed == Some(true));
                for replica in (0..REPLICAS).filter(|&replica| replica != left_out) {
                    state.memories[replica].has_put = true;
                    state.disks[replica] = state.memories[replica];
                }
            }
            Action::Fetch { replica, loaded_key } => {
                let (others, held) = (state.union_without(replica), &mut state.memories[replica]);
                match loaded_key {
                    Some(key) => held.loaded[key] |= others.loaded[key],
                    None => held.has_put |= others.has_put,
                }
            }
            Action::Sync(replica) => state.disks[replica] = state.memories[replica],
            Action::Restart(replica) => state.memories[replica] = state.disks[replica],
            Action::Replace { replica, without } => {
                let mut learner = state.union_without(without);
                learner.has_file &= !is(Flaw::IntentOnlyNamesFile);
                (state.memories[replica], state.disks[replica], state.votes) = (learner, learner, [false; _]);
            }
        }
        Some(())
    }
}

impl Model for BulkLoad {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([true, false].map(|commits| Decide { commits }));
        for replica in 0..REPLICAS {
            actions
                .extend([Lock, CountWithout, Apply, Unlock, PutWithout, Sync, Restart].map(|it| it(replica)));
            actions.extend([None, Some(0), Some(1)].map(|loaded_key| Fetch { replica, loaded_key }));
            actions.extend((0..REPLICAS).map(|without| Replace { replica, without }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a read shows every committed version and no other", |_, it: &State| {
                it.reads_are_right()
            }),
            Property::always("a load commits only into an empty range", |_, it: &State| {
                (it.has_committed, it.put_follows_load) != (Some(true), Some(false))
            }),
            Property::sometimes("a replica has the later put before it applies the load", |_, it: &State| {
                it.put_follows_load == Some(true)
                    && it.memories.iter().any(|it| it.has_put && it.has_file && !it.loaded[0])
            }),
        ]
    }
}

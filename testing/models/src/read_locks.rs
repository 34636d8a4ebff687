//! A transaction's read lock is released before its outcome is known, as in `txn/read_locks.rs`.
//!
//! The transaction reads `a` and writes `z`. A second one overwrites `a`, and a reader then reads `z`. The segment of `a` has
//! three replicas, which restart, are replaced, and get prepares and releases late or never. That of `z` stands for its
//! majorities. No clock follows another. The managers choose what was proposed at ballot 0 or an abort, whoever recovers the
//! transaction, as [`commit`](crate::commit) shows.
//!
//! If the lock is revocable, a replica may also let go of it at any time, and a majority has to confirm it before the proposal.

use stateright::{Model, Property};

use crate::demand;

const REPLICAS: usize = 3;
/// No clock runs beyond this by itself.
const LAST_TICK: u8 = 2;
/// Above every timestamp that a vote can have.
const UPPER_BOUND: u8 = 20;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct ReadLocks {
    // This switch and those below it are explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    ReleaseWithoutMark,
    /// The intent's deletion reaches the disk, and the mark does not.
    MarkNotLogged,
    /// A learner inherits its sources' intents, but not their clocks.
    MarkNotInherited,
    /// The coordinator releases the lock although a sequencer chooses the timestamp.
    ReleaseOfStamped,
    /// It does so although the managers collect the votes, perhaps from another majority than it has heard.
    ReleaseOfDirect,
    /// The segment releases the lock by itself, and marks a timestamp above which the transaction may not commit.
    ReleaseByUpperBound,
    OneConfirmationIsEnough,
    ConfirmWithoutMark,
    ConfirmRevoked,
    /// The coordinator asks for the confirmation before it has locked `z`, with a timestamp above which it will not commit.
    ConfirmEarly,
}

/// What a replica of `a` has, in its memory or on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Held {
    clock: u8,
    is_locked: bool,
    is_overwritten: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_revocable: bool,
    /// Whether the replica has had the lock ever since its vote, in one run.
    has_held_on: [bool; REPLICAS],
    has_confirmed: [bool; REPLICAS],
    memories: [Held; REPLICAS],
    disks: [Held; REPLICAS],
    votes: [Option<u8>; REPLICAS],
    /// The highest vote of the majority that the coordinator has counted.
    vote_of_a: Option<u8>,
    vote_of_z: Option<u8>,
    was_replaced: bool,
    proposed: Option<u8>,
    /// The timestamp in the release, once that has been sent.
    release: Option<u8>,
    has_committed: Option<bool>,
    /// The timestamp of a write to `a` that the transaction has not seen.
    overwritten_at: Option<u8>,
    /// Whether a read of `z` that began after that write has missed the transaction.
    was_missed: bool,
}

/// A majority is named by the replica that it leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Tick(usize),
    Lock(usize),
    CountWithout(usize),
    LockZ { at: u8 },
    Revoke(usize),
    Confirm(usize),
    Propose,
    SendRelease,
    Release(usize),
    Sync(usize),
    Restart(usize),
    Replace(usize),
    Decide { commits: bool },
    OverwriteWithout(usize),
    Read,
}

fn others(replica: usize) -> [usize; 2] {
    [(replica + 1) % REPLICAS, (replica + 2) % REPLICAS]
}

impl State {
    /// The coordinator knows it once it has every lock.
    fn timestamp(&self) -> Option<u8> {
        Some(self.vote_of_a?.max(self.vote_of_z?))
    }

    fn tick(&mut self, replica: usize) -> u8 {
        self.memories[replica].clock += 1;
        self.memories[replica].clock
    }
}

impl ReadLocks {
    fn take(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Tick(replica) => demand(state.tick(replica) <= LAST_TICK)?,
            Action::Lock(replica) => {
                demand(!state.memories[replica].is_overwritten)?;
                if state.votes[replica].is_none() {
                    state.votes[replica] = Some(state.tick(replica));
                    state.has_held_on[replica] = state.is_revocable && state.vote_of_a.is_none();
                }
                state.memories[replica].is_locked = true;
                self.sync(state, replica);
            }
            Action::CountWithout(replica) => {
                demand(state.vote_of_a.is_none())?;
                let [one, other] = others(replica).map(|voter| state.votes[voter]);
                state.vote_of_a = Some(one?.max(other?));
                state.has_held_on[replica] = false;
            }
            Action::LockZ { at } => demand(state.vote_of_z.replace(at).is_none())?,
            Action::Revoke(replica) => {
                demand(state.is_revocable)?;
                state.memories[replica].is_locked = false;
                state.has_held_on[replica] &= self.flaw == Some(Flaw::ConfirmRevoked);
            }
            Action::Confirm(replica) => {
                demand(std::mem::take(&mut state.has_held_on[replica]))?;
                let mark = match self.flaw {
                    Some(Flaw::ConfirmWithoutMark) => state.timestamp().and(Some(0))?,
                    Some(Flaw::ConfirmEarly) => state.vote_of_a.and(Some(UPPER_BOUND))?,
                    _ => state.timestamp()?,
                };
                state.memories[replica].clock = state.memories[replica].clock.max(mark);
                state.has_confirmed[replica] = true;
                self.sync(state, replica);
            }
            Action::Propose => {
                let needed = if self.flaw == Some(Flaw::OneConfirmationIsEnough) { 1 } else { 2 };
                let confirmations = state.has_confirmed.into_iter().filter(|&it| it).count();
                demand(state.proposed.is_none() && (!state.is_revocable || confirmations >= needed))?;
                let at = state.timestamp()?;
                state.proposed = match self.flaw {
                    Some(Flaw::ReleaseOfStamped) => Some(at + 1),
                    Some(Flaw::ReleaseOfDirect) => state.votes.into_iter().chain([Some(at)]).max()?,
                    _ => Some(at),
                };
            }
            Action::SendRelease => {
                state.release = Some(match self.flaw {
                    Some(Flaw::ReleaseWithoutMark) => state.timestamp().and(Some(0))?,
                    Some(Flaw::ReleaseByUpperBound) => state.vote_of_a.and(Some(UPPER_BOUND))?,
                    _ => state.timestamp()?,
                });
            }
            Action::Release(replica) => {
                let held = &mut state.memories[replica];
                (held.clock, held.is_locked) = (held.clock.max(state.release?), false);
                state.has_held_on[replica] = false;
            }
            Action::Sync(replica) => self.sync(state, replica),
            Action::Restart(replica) => {
                (state.memories[replica], state.has_held_on[replica]) = (state.disks[replica], false)
            }
            Action::Replace(replica) => self.replace(state, replica)?,
            Action::Decide { commits } => {
                demand(state.has_committed.is_none() && (!commits || state.proposed.is_some()))?;
                state.has_committed = Some(commits);
            }
            Action::OverwriteWithout(replica) => {
                demand(state.overwritten_at.is_none())?;
                for voter in others(replica) {
                    demand(!state.memories[voter].is_locked)?;
                    state.overwritten_at = state.overwritten_at.max(Some(state.tick(voter)));
                    state.memories[voter].is_overwritten = true;
                    self.sync(state, voter);
                }
            }
            Action::Read => {
                // A reader that meets the lock waits for the outcome, and misses nothing.
                demand(state.overwritten_at.is_some() && state.vote_of_z.is_none())?;
                state.was_missed = true;
            }
        }
        Some(())
    }

    fn sync(&self, state: &mut State, replica: usize) {
        let logged = state.disks[replica].clock;
        state.disks[replica] = state.memories[replica];
        if self.flaw == Some(Flaw::MarkNotLogged) && state.release.is_some() {
            state.disks[replica].clock = logged;
        }
    }

    /// Votes count together only within one view.
    fn replace(&self, state: &mut State, replica: usize) -> Option<()> {
        demand(!std::mem::replace(&mut state.was_replaced, true))?;
        let [one, other] = others(replica).map(|source| state.memories[source]);
        state.memories[replica] = Held {
            clock: if self.flaw == Some(Flaw::MarkNotInherited) { 0 } else { one.clock.max(other.clock) },
            is_locked: one.is_locked || other.is_locked,
            is_overwritten: one.is_overwritten || other.is_overwritten,
        };
        state.disks[replica] = state.memories[replica];
        state.has_held_on = [false; REPLICAS];
        state.votes = if state.vote_of_a.is_none() { [None; REPLICAS] } else { state.votes };
        Some(())
    }
}

impl Model for ReadLocks {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        [false, true].map(|is_revocable| State { is_revocable, ..State::default() }).into()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for action in
            [Tick, Lock, CountWithout, Revoke, Confirm, Release, Sync, Restart, Replace, OverwriteWithout]
        {
            actions.extend((0..REPLICAS).map(action));
        }
        // Its clock is far behind those of `a`, or far ahead.
        actions.extend([LockZ { at: 1 }, LockZ { at: UPPER_BOUND / 2 }]);
        actions.extend([Propose, SendRelease, Decide { commits: true }, Decide { commits: false }, Read]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a write that it has not seen lies above it", |_: &Self, state: &State| {
                state.has_committed != Some(true)
                    || state.overwritten_at.is_none_or(|at| Some(at) > state.proposed)
            }),
            Property::always("whoever comes after that write sees it", |_: &Self, state: &State| {
                state.has_committed != Some(true) || !state.was_missed
            }),
            Property::sometimes("the key is overwritten without a release", |_: &Self, state: &State| {
                state.proposed.is_some() && state.release.is_none() && state.overwritten_at.is_some()
            }),
            Property::sometimes("the key is overwritten while it is in doubt", |_: &Self, state: &State| {
                state.proposed.is_some() && state.has_committed.is_none() && state.overwritten_at.is_some()
            }),
        ]
    }
}

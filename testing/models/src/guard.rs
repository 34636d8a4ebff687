//! A transaction that is guarded by "unchanged since" races with a put and a delete of its key, as in `replica/validation.rs`.
//!
//! There are three replicas, of which one may lose its seat to a thin member. The put commits at 1 and the delete at 2. The
//! guarded transaction has found the key absent, and its revision may be any. A range tombstone is checked like the key's own.

use stateright::{Model, Property};

use crate::demand;

const REPLICAS: usize = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Guard {
    // This switch is explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// A replica only validates that the key is absent, as it does for a compare.
    IgnoreTombstones,
    IgnoreCollection,
    PassIntents,
    /// One member's word is enough for a thin member's base.
    BaseWithoutMajority,
}

/// Each of the first two is also the timestamp at which it commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Txn {
    Put = 1,
    Delete = 2,
    Guarded = 3,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    intent: Option<Txn>,
    /// The timestamp of the key's newest version, or zero.
    newest: u8,
    resolved: u8,
    collected: u8,
    /// A thin member takes only the writes above this.
    base: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; REPLICAS],
    /// The timestamp of the last of the put and the delete that has committed.
    now: u8,
    since: u8,
    has_guarded_commit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Lock { txn: Txn, replica: usize },
    Commit(Txn),
    Apply(usize),
    Pull { replica: usize, from: usize },
    Collect(usize),
    SeatThinMember(usize),
}

impl Guard {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn objects(&self, it: &Replica, since: u8) -> bool {
        it.newest == Txn::Put as u8
            || it.newest > since && !self.has(Flaw::IgnoreTombstones)
            || it.collected > since && !self.has(Flaw::IgnoreCollection)
    }
}

impl Model for Guard {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        (0..=2).map(|since| State { since, ..State::default() }).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.has_guarded_commit {
            return;
        }
        for txn in [Txn::Put, Txn::Delete, Txn::Guarded] {
            actions.extend((0..REPLICAS).map(|replica| Action::Lock { txn, replica }));
            actions.push(Action::Commit(txn));
        }
        for replica in 0..REPLICAS {
            actions.extend([1, 2].map(|step| Action::Pull { replica, from: (replica + step) % REPLICAS }));
            actions.extend([Action::Apply, Action::Collect, Action::SeatThinMember].map(|it| it(replica)));
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = *old;
        match action {
            Action::Lock { txn: Txn::Guarded, replica } => {
                let it = &mut state.replicas[replica];
                demand((it.intent.is_none() || self.has(Flaw::PassIntents)) && !self.objects(it, old.since))?;
                it.intent = Some(Txn::Guarded);
            }
            Action::Lock { txn, replica } => {
                let it = &mut state.replicas[replica];
                demand(it.intent.is_none() && txn as u8 == old.now + 1)?;
                it.intent = Some(txn);
            }
            Action::Commit(txn) => {
                demand(old.replicas.iter().filter(|it| it.intent == Some(txn)).count() > REPLICAS / 2)?;
                match txn {
                    Txn::Guarded => state.has_guarded_commit = true,
                    _ => state.now = old.now.max(txn as u8),
                }
            }
            Action::Apply(replica) => {
                let it = &mut state.replicas[replica];
                let at = it.intent.take().map(|txn| txn as u8).filter(|&at| at <= old.now)?;
                it.take(at);
            }
            Action::Pull { replica, from } => {
                let (it, source) = (&mut state.replicas[replica], old.replicas[from]);
                demand(it.intent.is_none() && source.intent.is_none())?;
                it.take(source.newest);
                if it.base.is_none() && source.base.is_none() {
                    it.resolved = old.now;
                }
            }
            Action::Collect(replica) => {
                let it = &mut state.replicas[replica];
                it.collected = old.replicas.iter().map(|it| it.resolved).min()?.max(it.collected);
                if it.newest == Txn::Delete as u8 && it.newest <= it.collected {
                    it.newest = 0;
                }
            }
            Action::SeatThinMember(replica) => {
                let [one, other] = [1, 2].map(|step| old.replicas[(replica + step) % REPLICAS]);
                demand([one, other].iter().all(|it| it.intent.is_none() && it.base.is_none()))?;
                let vouch = if self.has(Flaw::BaseWithoutMajority) { u8::max } else { u8::min };
                let mut thin =
                    Replica { base: Some(vouch(one.resolved, other.resolved)), ..Replica::default() };
                thin.take(one.newest.max(other.newest));
                state.replicas[replica] = thin;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a guarded commit follows no write after its revision", |_, state: &State| {
                !state.has_guarded_commit || state.now <= state.since
            }),
            Property::sometimes("it commits after a collection, on a thin vote", |_, state: &State| {
                let votes = || state.replicas.iter().filter(|it| it.intent == Some(Txn::Guarded));
                state.has_guarded_commit
                    && votes().any(|it| it.collected == 2)
                    && votes().any(|it| it.base.is_some())
            }),
        ]
    }
}

impl Replica {
    /// Stores a committed version, unless it is old.
    fn take(&mut self, at: u8) {
        if at > self.base.unwrap_or(self.resolved) {
            self.newest = self.newest.max(at);
        }
    }
}

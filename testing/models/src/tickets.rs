//! Writers hand their adds to combiners, and learn their fate from tickets, as in `request/combining/`.
//!
//! The counter and each ticket are one row with one lock here, since the other models show that a commit makes them so through
//! recoveries and changes of view. Each writer may try both combiners, with a ticket for each, and may then add by itself.

use stateright::{Model, Property};

use crate::demand;

const WRITERS: usize = 2;
const COMBINERS: usize = 2;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Tickets {
    // This switch and those below it are explained in lib.rs.
    /// A combiner restarts, or forgets the tickets that it has seen.
    #[arg(long)]
    pub amnesia: bool,
    /// The tickets' tombstones are collected, and so is the outcome of a revocation.
    #[arg(long)]
    pub collection: bool,
    /// A recovery loses the tickets, and keeps the counter.
    #[arg(long)]
    pub era: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    AnswerBeforeCommit,
    /// A batch begins from the last one's sum, whatever its lock has found.
    TrustLastBatch,
    SilenceMeansNotCombined,
    CombineRevokedWrite,
    /// A writer that finds no tombstone tries again without writing one.
    LookWithoutRevoking,
    TakeTwice,
    /// A combiner takes a ticket that names its earlier run, or is older than its memory.
    TakeAfterForgetting,
    /// A writer takes that refusal to mean that its add has not run.
    RefusalMeansNotCombined,
    CombineAfterCollection,
    RevokeAfterCollection,
    /// A writer that does not know whether it has revoked its ticket looks again.
    RecallOwnRevocation,
    OutliveEra,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Writer {
    #[default]
    Free,
    SentTo(usize),
    Answered(u8),
    InDoubt,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Ticket {
    is_sent: bool,
    is_seen: bool,
    is_forgotten: bool,
    is_queued: bool,
    /// The counter's value just before the tombstone's revision.
    tombstone: Option<u8>,
    is_collected: bool,
}

/// It holds the locks of the counter and of its members' tickets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Batch {
    combiner: usize,
    /// What each member writes.
    sums: [Option<u8>; WRITERS],
    is_orphaned: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    counter: u8,
    /// The true sum after each writer's add.
    sums: [Option<u8>; WRITERS],
    writers: [Writer; WRITERS],
    tickets: [[Ticket; WRITERS]; COMBINERS],
    believed: [u8; COMBINERS],
    batch: Option<Batch>,
    has_run_twice: bool,
    has_recalled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Send { writer: usize, combiner: usize },
    Take { writer: usize, combiner: usize },
    GiveBack { writer: usize, combiner: usize, is_heard: bool },
    Lock { combiner: usize },
    Commit { is_heard: [bool; WRITERS] },
    Abort,
    AddAlone(usize),
    LockTicket { writer: usize, learns_outcome: bool },
    Forget { combiner: usize, restarts: bool },
    Collect,
    BeginEra,
}

impl State {
    fn add(&mut self, writer: usize, written: u8) {
        self.has_run_twice |= self.sums[writer].replace(self.counter + 1).is_some();
        self.counter = written;
    }

    fn tell(&mut self, writer: usize, combiner: usize, news: Writer) {
        if self.writers[writer] == Writer::SentTo(combiner) {
            self.writers[writer] = news;
        }
    }

    fn forget(&mut self, combiner: usize, restarts: bool) {
        for ticket in &mut self.tickets[combiner] {
            (ticket.is_seen, ticket.is_forgotten) = (false, ticket.is_sent);
            ticket.is_queued &= !restarts;
        }
        self.batch.iter_mut().for_each(|batch| batch.is_orphaned |= restarts && batch.combiner == combiner);
    }
}

impl Tickets {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn take(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Send { writer, combiner } => {
                demand(state.writers[writer] == Writer::Free && !state.tickets[combiner][writer].is_sent)?;
                state.tickets[combiner][writer].is_sent = true;
                state.writers[writer] = Writer::SentTo(combiner);
            }
            Action::Take { writer, combiner } => {
                let ticket = &mut state.tickets[combiner][writer];
                demand(ticket.is_sent && (!ticket.is_seen || self.has(Flaw::TakeTwice)))?;
                if !ticket.is_forgotten || self.has(Flaw::TakeAfterForgetting) {
                    (ticket.is_seen, ticket.is_queued) = (true, true);
                } else if self.has(Flaw::RefusalMeansNotCombined) {
                    state.tell(writer, combiner, Writer::Free);
                }
            }
            Action::GiveBack { writer, combiner, is_heard } => {
                demand(std::mem::take(&mut state.tickets[combiner][writer].is_queued))?;
                if is_heard {
                    state.tell(writer, combiner, Writer::Free);
                }
            }
            Action::Lock { combiner } => self.lock(state, combiner)?,
            Action::Commit { is_heard } => {
                let Batch { combiner, sums, is_orphaned } = state.batch.take()?;
                for (writer, sum) in (0..WRITERS).filter_map(|writer| Some((writer, sums[writer]?))) {
                    state.tickets[combiner][writer].tombstone = Some(state.counter);
                    state.add(writer, sum);
                    state.believed[combiner] = sum;
                    if is_heard[writer] && !is_orphaned {
                        state.tell(writer, combiner, Writer::Answered(sum));
                    }
                }
            }
            Action::Abort => {
                let Batch { combiner, sums, is_orphaned } = state.batch.take()?;
                for (ticket, sum) in state.tickets[combiner].iter_mut().zip(sums) {
                    ticket.is_queued |= sum.is_some() && !is_orphaned;
                }
            }
            Action::AddAlone(writer) => {
                let is_waiting = matches!(state.writers[writer], Writer::SentTo(_));
                let may_add = state.writers[writer] == Writer::Free
                    || is_waiting && self.has(Flaw::SilenceMeansNotCombined);
                demand(may_add && state.batch.is_none())?;
                state.add(writer, state.counter + 1);
                state.writers[writer] = Writer::Answered(state.counter);
            }
            Action::LockTicket { writer, learns_outcome } => {
                self.lock_ticket(state, writer, learns_outcome)?
            }
            Action::Forget { combiner, restarts } => state.forget(combiner, restarts),
            Action::Collect => {
                for ticket in state.tickets.as_flattened_mut().iter_mut().filter(|it| it.is_sent) {
                    (ticket.tombstone, ticket.is_collected) = (None, true);
                }
            }
            // Every node restarts, and hears no packet of the era before.
            Action::BeginEra => {
                (0..COMBINERS).for_each(|combiner| state.forget(combiner, true));
                state.tickets.as_flattened_mut().iter_mut().for_each(|ticket| ticket.tombstone = None);
                for writer in &mut state.writers {
                    if matches!(writer, Writer::SentTo(_)) && !self.has(Flaw::OutliveEra) {
                        *writer = Writer::InDoubt;
                    }
                }
            }
        }
        Some(())
    }

    /// A batch whose locks find anything unexpected is given up, and planned again.
    fn lock(&self, state: &mut State, combiner: usize) -> Option<()> {
        demand(state.batch.is_none())?;
        if !self.has(Flaw::TrustLastBatch) {
            state.believed[combiner] = state.counter;
        }
        let mut sum = state.believed[combiner];
        let sums = state.tickets[combiner].each_mut().map(|ticket| {
            let may_be_revoked = ticket.tombstone.is_some() && !self.has(Flaw::CombineRevokedWrite)
                || ticket.is_collected && !self.has(Flaw::CombineAfterCollection);
            demand(std::mem::take(&mut ticket.is_queued) && !may_be_revoked)?;
            sum += 1;
            Some(sum)
        });
        state.batch = (sums != [None; WRITERS]).then_some(Batch { combiner, sums, is_orphaned: false });
        for (writer, sum) in sums.into_iter().enumerate().filter(|_| self.has(Flaw::AnswerBeforeCommit)) {
            state.tell(writer, combiner, sum.map_or(Writer::SentTo(combiner), Writer::Answered));
        }
        Some(())
    }

    fn lock_ticket(&self, state: &mut State, writer: usize, learns_outcome: bool) -> Option<()> {
        let Writer::SentTo(combiner) = state.writers[writer] else { return None };
        demand(state.batch.is_none_or(|batch| batch.combiner != combiner || batch.sums[writer].is_none()))?;
        let ticket = &mut state.tickets[combiner][writer];
        state.has_recalled |= ticket.tombstone.is_some();
        state.writers[writer] = match ticket.tombstone {
            Some(before) => Writer::Answered(before + 1),
            None if ticket.is_collected && !self.has(Flaw::RevokeAfterCollection) => Writer::InDoubt,
            None => {
                ticket.tombstone = Some(state.counter).filter(|_| !self.has(Flaw::LookWithoutRevoking));
                match learns_outcome {
                    true => Writer::Free,
                    false if self.has(Flaw::RecallOwnRevocation) => Writer::SentTo(combiner),
                    false => Writer::InDoubt,
                }
            }
        };
        Some(())
    }
}

impl Model for Tickets {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        if state.has_run_twice {
            return;
        }
        actions.extend(
            [Some(Abort), self.collection.then_some(Collect), self.era.then_some(BeginEra)]
                .into_iter()
                .flatten(),
        );
        actions.extend(
            [[false, false], [false, true], [true, false], [true, true]].map(|is_heard| Commit { is_heard }),
        );
        for writer in 0..WRITERS {
            actions.extend([AddAlone(writer), LockTicket { writer, learns_outcome: true }]);
            actions.extend(self.collection.then_some(LockTicket { writer, learns_outcome: false }));
        }
        for combiner in 0..COMBINERS {
            actions.push(Lock { combiner });
            actions.extend(
                [false, true]
                    .map(|restarts| Forget { combiner, restarts })
                    .into_iter()
                    .filter(|_| self.amnesia),
            );
            for writer in 0..WRITERS {
                actions.extend([Send { writer, combiner }, Take { writer, combiner }]);
                actions.extend([false, true].map(|is_heard| GiveBack { writer, combiner, is_heard }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an add runs at most once", |_, state: &State| !state.has_run_twice),
            Property::always("the sum is exact", |_, state: &State| {
                usize::from(state.counter) == state.sums.iter().flatten().count()
            }),
            Property::always("a writer is told the sum after its own add", |_, state: &State| {
                let mut writers = state.writers.iter().zip(state.sums);
                writers.all(|(writer, sum)| !matches!(*writer, Writer::Answered(told) if Some(told) != sum))
            }),
            Property::sometimes("a writer learns its sum from its ticket", |_, state: &State| {
                state.has_recalled
            }),
        ]
    }
}

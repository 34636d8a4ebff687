//! Two transactions that write in one segment never commit at the same timestamp, as in `wire/residue.rs`.
//!
//! The segment has three replicas, of which one may be replaced, as it is after a restart with an old or empty disk. Either
//! transaction may also write in another segment, which proposes what it likes. No clock follows another. A commit's timestamp
//! is part of the value that its managers choose, so it does not matter who collects the votes or recovers the transaction.

use stateright::{Model, Property};

use crate::demand;

const REPLICAS: usize = 3;
/// Each with its sequencer, if it takes a stamp.
const WRITERS: [(Residue, Option<usize>); 5] =
    [((0, 2), Some(0)), ((0, 2), Some(1)), ((2, 4), Some(1)), ((1, 2), None), ((1, 4), None)];

/// A remainder and its modulus.
type Residue = (u8, u8);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Residues {
    // This switch and those below it are explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// Nothing is locked or raised. Instead, each seat proposes only in a residue of its own.
    ResidueForEachSeat,
    NotRaised,
    /// Residues clash only if their moduli are the same.
    OnlyEqualResiduesClash,
    /// Stamped writers never clash, whichever sequencers they name.
    AnySequencerShares,
    /// The replica marks the highest proposal, and not the raised timestamp.
    MarkBeforeRaising,
    LockNotInherited,
    ClockNotInherited,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    clock: u8,
    is_locked_by: [bool; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Writer {
    residue: Residue,
    sequencer: Option<usize>,
    /// What the other segment proposes.
    elsewhere: u8,
    proposals: [Option<u8>; REPLICAS],
    /// The highest proposal, and the timestamp.
    commit: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; REPLICAS],
    writers: [Writer; 2],
    last_stamps: [u8; 2],
    was_replaced: bool,
}

/// A majority is named by the replica that it leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Lock { writer: usize, replica: usize },
    CommitWithout { writer: usize, replica: usize },
    Apply { writer: usize, replica: usize },
    Replace(usize),
}

fn others(replica: usize) -> [usize; 2] {
    [(replica + 1) % REPLICAS, (replica + 2) % REPLICAS]
}

fn raise(at: u8, (remainder, modulus): Residue) -> u8 {
    at + (remainder + modulus - at % modulus) % modulus
}

impl Residues {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn clash(&self, [one, other]: &[Writer; 2]) -> bool {
        let modulus = one.residue.1.min(other.residue.1);
        let overlaps = one.residue.0 % modulus == other.residue.0 % modulus;
        let may_share = one.sequencer.is_some()
            && (one.sequencer == other.sequencer || self.has(Flaw::AnySequencerShares));
        let is_overlooked = self.has(Flaw::ResidueForEachSeat)
            || self.has(Flaw::OnlyEqualResiduesClash) && one.residue != other.residue;
        overlaps && !may_share && !is_overlooked
    }

    fn take(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Lock { writer, replica } => {
                let Replica { clock, is_locked_by } = &mut state.replicas[replica];
                demand(state.writers[writer].commit.is_none())?;
                demand(state.writers[writer].proposals[replica].is_none())?;
                demand(!is_locked_by[1 - writer] || !self.clash(&state.writers))?;
                *clock += 1;
                if self.has(Flaw::ResidueForEachSeat) {
                    *clock = raise(*clock, (replica as u8, REPLICAS as u8));
                }
                is_locked_by[writer] = true;
                state.writers[writer].proposals[replica] = Some(*clock);
            }
            Action::CommitWithout { writer, replica } => {
                let writer = &mut state.writers[writer];
                demand(writer.commit.is_none())?;
                let [one, other] = others(replica).map(|voter| writer.proposals[voter]);
                let highest = one?.max(other?).max(writer.elsewhere);
                let at = match writer.sequencer {
                    Some(sequencer) => {
                        let last = &mut state.last_stamps[sequencer];
                        *last = raise(highest.max(*last) + 1, writer.residue);
                        *last
                    }
                    None if self.has(Flaw::NotRaised) || self.has(Flaw::ResidueForEachSeat) => highest,
                    None => raise(highest, writer.residue),
                };
                (writer.commit, writer.proposals) = (Some((highest, at)), [None; REPLICAS]);
            }
            Action::Apply { writer, replica } => {
                let (highest, at) = state.writers[writer].commit?;
                let replica = &mut state.replicas[replica];
                demand(replica.is_locked_by[writer])?;
                replica.clock =
                    replica.clock.max(if self.has(Flaw::MarkBeforeRaising) { highest } else { at });
                replica.is_locked_by[writer] = false;
            }
            Action::Replace(seat) => {
                demand(!std::mem::replace(&mut state.was_replaced, true))?;
                let mut newcomer = Replica::default();
                for source in others(seat).map(|source| state.replicas[source]) {
                    if !self.has(Flaw::ClockNotInherited) {
                        newcomer.clock = newcomer.clock.max(source.clock);
                    }
                    for writer in 0..2 {
                        newcomer.is_locked_by[writer] |=
                            source.is_locked_by[writer] && !self.has(Flaw::LockNotInherited);
                    }
                }
                state.replicas[seat] = newcomer;
                // The sources grant no more locks in the old view, so only a majority that is complete still counts.
                for writer in &mut state.writers {
                    if writer.proposals.iter().flatten().count() < 2 {
                        writer.proposals = [None; REPLICAS];
                    }
                }
                // Proposals of two views are never counted together, so such a writer has its timestamp by now.
                for writer in &mut state.writers {
                    demand(writer.commit.is_some() || writer.proposals == [None; REPLICAS])?;
                }
            }
        }
        Some(())
    }
}

impl Model for Residues {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        // With seats' residues, the best case is that nobody takes a stamp.
        let kinds = &WRITERS[if self.has(Flaw::ResidueForEachSeat) { 3 } else { 0 }..];
        let pairs =
            (0..kinds.len()).flat_map(|one| (one..kinds.len()).map(move |other| [kinds[one], kinds[other]]));
        let mut states = Vec::new();
        for (pair, elsewhere) in pairs.flat_map(|pair| [(pair, 0), (pair, 6)]) {
            let proposals = [None; REPLICAS];
            let writers = pair.map(|(residue, sequencer)| Writer {
                residue,
                sequencer,
                elsewhere,
                proposals,
                commit: None,
            });
            let replicas = [Replica::default(); REPLICAS];
            states.push(State { replicas, writers, last_stamps: [0; 2], was_replaced: false });
        }
        states
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for replica in 0..REPLICAS {
            actions.push(Replace(replica));
            for writer in 0..2 {
                actions.extend([
                    Lock { writer, replica },
                    CommitWithout { writer, replica },
                    Apply { writer, replica },
                ]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the timestamps differ", |_: &Self, state: &State| {
                let [one, other] = state.writers.map(|writer| writer.commit.map(|(_, at)| at));
                one.is_none() || one != other
            }),
            Property::sometimes("two writers with one residue commit", |_: &Self, state: &State| {
                let [one, other] = state.writers;
                one.residue == other.residue && one.commit.is_some() && other.commit.is_some()
            }),
        ]
    }
}

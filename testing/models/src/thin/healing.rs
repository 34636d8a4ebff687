//! Progress, and promise 1: from every state, one fixed plan without further faults makes the group full again.

use super::{Action, Health, State, Thin};

impl Thin {
    pub(super) fn can_heal(&self, state: &State) -> bool {
        let mut state = state.clone();
        let has_resolved_truth = |state: &State, seat| {
            let disk = state.disk(seat);
            disk.live_row() == state.truth() && disk.resolved == state.now
        };
        self.heal(&mut state).is_some() && state.places().all(|seat| has_resolved_truth(&state, seat))
    }

    /// The learners catch up, full members relieve the thin and the dead, and everyone runs anti-entropy.
    fn heal(&self, state: &mut State) -> Option<()> {
        for seat in state.places() {
            let member = state.seat(seat).member;
            if !member.votes && member.health != Health::Dead {
                self.catch_up_somehow(state, seat)?;
            }
        }
        // The dead go first, since a voter can be relieved only while a majority of voters stays.
        for is_voter in [false, true] {
            for seat in state.places() {
                let needs_relief = !is_voter || state.seat(seat).thin.is_some();
                if needs_relief && state.seat(seat).member.votes == is_voter {
                    let source = state.voters().iter().find(|&source| state.seat(source).thin.is_none())?;
                    self.take(state, Action::SeatFull { seat, source, is_holder: false })?;
                    self.catch_up_somehow(state, seat)?;
                }
            }
        }
        for seat in state.places() {
            let voters = state.majorities().find(|voters| voters.has(seat))?;
            self.take(state, Action::AntiEntropy { seat, voters })?;
        }
        Some(())
    }

    fn catch_up_somehow(&self, state: &mut State, seat: u8) -> Option<()> {
        let sources = state.possible_sources(seat).next()?;
        self.catch_up(state, seat, sources)
    }
}

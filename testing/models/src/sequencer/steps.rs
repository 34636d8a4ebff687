//! What each action does.

use super::{Action, Flaw, OTHER_WRITER, Progress, Query, Reader, Report, Sequencer, State, WRITER};
use crate::{demand, read};

const MAX_QUERIES: u8 = 2;

impl Sequencer {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub(super) fn takes_snapshot(&self, reader: u8) -> bool {
        reader < self.snapshots
    }

    fn sequencer_answers(&self, state: &State) -> bool {
        !state.has_restarted || self.has(Flaw::SequencerOutlivesItsRun)
    }

    /// Gives nothing if the action is not possible.
    pub(super) fn take(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Lock { replica } => {
                if state.replicas.iter().all(|replica| replica.proposal.is_none()) {
                    state.follows[usize::from(WRITER)] = state.ended;
                }
                let replica = &mut state.replicas[usize::from(replica)];
                demand(replica.proposal.is_none())?;
                replica.proposal = Some(read(&mut replica.clock, 0));
            }
            Action::Stamp => self.stamp(state)?,
            Action::Choose => {
                demand(state.stamp.is_some())?;
                state.is_chosen = true;
            }
            Action::Acknowledge => {
                demand(state.is_chosen)?;
                state.ended.add(WRITER);
            }
            Action::Apply { replica } => {
                demand(state.is_chosen)?;
                state.replicas[usize::from(replica)].has_applied = true;
            }
            Action::WriteOther => {
                demand(!state.ended.has(OTHER_WRITER))?;
                state.follows[usize::from(OTHER_WRITER)] = state.ended;
                state.ended.add(OTHER_WRITER);
            }
            Action::RestartSequencer => {
                state.has_restarted = true;
                state.remembered_stamp = None;
                state.sequencer_clock = 0;
            }
            Action::Begin { reader, clock } => {
                let progress = if self.takes_snapshot(reader) { Progress::NeedsCut } else { Progress::Sent };
                state.follows[usize::from(reader)] = state.ended;
                let reader = &mut state.readers[usize::from(reader)];
                demand(reader.progress == Progress::Idle)?;
                *reader = Reader { progress, at: clock, ..*reader };
            }
            Action::Cut { reader } => {
                // The round at the cut would find an unstamped writer that has come since the read began, and the
                // reader would start again.
                let is_undisturbed =
                    state.follows[usize::from(reader)].has(OTHER_WRITER) == state.ended.has(OTHER_WRITER);
                demand(is_undisturbed && self.sequencer_answers(state))?;
                let reader = &mut state.readers[usize::from(reader)];
                demand(reader.progress == Progress::NeedsCut)?;
                if !self.has(Flaw::CutByReadersClock) {
                    reader.at = read(&mut state.sequencer_clock, reader.at);
                }
                reader.progress = Progress::Sent;
            }
            Action::Arrive { reader, replica } => self.arrive(state, reader, replica)?,
            Action::Ask { replica } => {
                let is_here = |reader: &Reader| matches!(reader.progress, Progress::Parked { replica: there, .. } if there == replica);
                demand(state.readers.iter().any(is_here))?;
                let replica = &mut state.replicas[usize::from(replica)];
                demand(replica.queries < MAX_QUERIES)?;
                replica.queries += 1;
                replica.query = Some(Query { asked_at: read(&mut replica.clock, 0), report: None });
            }
            Action::Report { replica } => {
                demand(self.sequencer_answers(state))?;
                let query = state.replicas[usize::from(replica)].query.as_mut()?;
                if !self.has(Flaw::StampBelowPassedReader) {
                    state.sequencer_clock = state.sequencer_clock.max(query.asked_at);
                }
                query.report = Some(Report { stamp: state.remembered_stamp, is_chosen: state.is_chosen });
            }
            Action::Release { reader } => self.release(state, reader)?,
            Action::SeeElsewhere { reader } => {
                demand(state.is_chosen && state.readers[usize::from(reader)].progress == Progress::Answered)?;
                self.show_write(state, reader);
            }
            Action::End { reader } => self.end(state, reader)?,
        }
        Some(())
    }

    fn stamp(&self, state: &mut State) -> Option<()> {
        let proposals = state.replicas.map(|replica| replica.proposal);
        demand(proposals.iter().all(Option::is_some) || self.has(Flaw::StampBeforeLocks))?;
        demand(state.stamp.is_none() && self.sequencer_answers(state))?;
        let highest = proposals.into_iter().flatten().max()?;
        state.stamp = Some(read(&mut state.sequencer_clock, highest));
        state.remembered_stamp = state.stamp;
        Some(())
    }

    fn arrive(&self, state: &mut State, number: u8, replica: u8) -> Option<()> {
        let reader = &mut state.readers[usize::from(number)];
        demand(reader.progress == Progress::Sent)?;
        let here = &mut state.replicas[usize::from(replica)];
        let arrived_at = read(&mut here.clock, reader.at);
        let must_wait =
            here.proposal.is_some_and(|proposal| proposal <= reader.at || !self.takes_snapshot(number));
        reader.progress =
            if must_wait { Progress::Parked { replica, arrived_at } } else { Progress::Answered };
        Some(())
    }

    fn release(&self, state: &mut State, number: u8) -> Option<()> {
        let Reader { progress: Progress::Parked { replica, arrived_at }, at, .. } =
            state.readers[usize::from(number)]
        else {
            return None;
        };
        let replica = state.replicas[usize::from(replica)];
        if replica.has_applied {
            self.show_write(state, number);
        } else {
            let Query { asked_at, report } = replica.query?;
            let Report { stamp, is_chosen } = report?;
            let is_fresh = asked_at > arrived_at || self.has(Flaw::PassOnEarlierAnswer);
            demand(match stamp {
                None if self.takes_snapshot(number) => asked_at > at,
                None => is_fresh,
                Some(stamp) if self.takes_snapshot(number) || self.has(Flaw::PassByTimestamp) => stamp > at,
                Some(stamp) => self.has(Flaw::ManagersVouch) && is_fresh && !is_chosen && stamp > at,
            })?;
        }
        state.readers[usize::from(number)].progress = Progress::Answered;
        Some(())
    }

    /// A replica that has applied the write answers the reader.
    fn show_write(&self, state: &mut State, number: u8) {
        let reader = &mut state.readers[usize::from(number)];
        if !self.takes_snapshot(number) || state.stamp <= Some(reader.at) {
            reader.shows.add(WRITER);
        }
    }

    fn end(&self, state: &mut State, number: u8) -> Option<()> {
        let began_after_other = state.follows[usize::from(number)].has(OTHER_WRITER);
        let reader = &mut state.readers[usize::from(number)];
        demand(reader.progress == Progress::Answered)?;
        reader.progress = Progress::Done;
        if self.takes_snapshot(number) && began_after_other {
            reader.shows.add(OTHER_WRITER);
        }
        state.ended.add(number);
        Some(())
    }
}

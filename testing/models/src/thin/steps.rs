//! Which actions are possible, and what each does.

use super::{Action, Disk, Flaw, Health, Node, Seat, State, Thin, ThinSeat, Timestamp};
use crate::demand;
use crate::set::Set;

impl Seat {
    fn node_mut(&mut self, is_predecessor: bool) -> Option<&mut Node> {
        if is_predecessor { self.predecessor.as_mut() } else { Some(&mut self.member) }
    }

    /// A member that is replaced before it has caught up passes its own predecessor on.
    fn replace(&mut self, disk: Disk, thin: Option<ThinSeat>) {
        let predecessor = match self.predecessor {
            Some(earlier) => Node { votes: false, ..earlier },
            None => Node { has_noted_write: false, ..self.member },
        };
        let member = Node { disk: Disk { is_complete: false, ..disk }, ..Node::default() };
        *self = Seat { member, thin, predecessor: Some(predecessor), reported: None };
    }

    /// The seat may have voted in the run that ends, so its predecessor no longer stands for it.
    fn end_run(&mut self) {
        self.member.votes = false;
        self.member.has_noted_write = false;
        if let Some(predecessor) = &mut self.predecessor {
            predecessor.votes = false;
        }
    }
}

impl Thin {
    pub(super) fn list_maintenance(&self, state: &State, seat: u8, actions: &mut Vec<Action>) {
        let Seat { member, thin, .. } = *state.seat(seat);
        if member.votes {
            let majorities = state.majorities().filter(|voters| voters.has(seat));
            actions.extend(majorities.map(|voters| Action::AntiEntropy { seat, voters }));
            actions.push(Action::CollectTombstones { seat });
        }
        if member.votes && thin.is_some() {
            actions.extend((1..=state.now).map(|version| Action::LateWrite { seat, version }));
            for source in
                state.voters().iter().filter(|&source| source != seat && state.disk(source).copied.is_none())
            {
                actions.extend([false, true].map(|ends| Action::Fill { seat, source, ends }));
            }
            actions.push(Action::CallFull { seat });
        }
        if !member.votes && member.health != Health::Dead {
            for sources in state.possible_sources(seat) {
                actions.extend([Action::Clear { seat, sources }, Action::CatchUp { seat, sources }]);
            }
        }
        // Anyone may be evicted, however well it is, if a majority of voters stays.
        if state.voters().count() - u8::from(member.votes) >= state.majority() {
            // A steward that has missed the latest heartbeats chooses a lower base.
            if let Some(highest) = self.highest_base(state, seat) {
                actions.extend((0..=highest).map(|base| Action::SeatThin { seat, base }));
            }
            for source in state.voters().iter() {
                actions.extend([false, true].map(|is_holder| Action::SeatFull { seat, source, is_holder }));
            }
        }
    }

    pub(super) fn list_faults(&self, state: &State, seat: u8, actions: &mut Vec<Action>) {
        let Seat { member, predecessor, thin, .. } = *state.seat(seat);
        if self.restarts {
            actions.push(Action::Restart { seat });
        }
        let failed = state.nodes().filter(|node| node.health != Health::Intact).count();
        for (is_predecessor, node) in [(false, Some(member)), (true, predecessor)] {
            if let Some(node) = node
                && node.health == Health::Intact
                && failed < self.failures.into()
            {
                actions.push(Action::Die { seat, is_predecessor });
                let since = thin.filter(|_| !is_predecessor).map(|thin| thin.seated_at);
                let pasts = node.disk.pasts(since, state.now).into_iter();
                actions.extend(pasts.map(|to| Action::RollBack { seat, is_predecessor, to }));
            }
        }
    }

    /// The highest timestamp that a majority of the seats, all full and all staying, have reported as resolved.
    fn highest_base(&self, state: &State, evicted: u8) -> Option<Timestamp> {
        let stays = |seat: &u8| *seat != evicted || self.has(Flaw::EvictedMemberVouches);
        let report_of = |seat: u8| state.seat(seat).reported;
        let vouching: Set = state.places().filter(|seat| stays(seat) && report_of(*seat).is_some()).collect();
        let lowest_report = |seats: Set| seats.iter().filter_map(report_of).min();
        let highest = state.majorities_within(vouching).filter_map(lowest_report).max()?;
        if self.has(Flaw::BaseIgnoresSilentMembers) {
            return state.majorities().filter(|seats| !seats.has(evicted)).filter_map(lowest_report).max();
        }
        Some(highest)
    }

    pub(super) fn hear_heartbeats(&self, state: &mut State) {
        for seat in &mut state.seats {
            let vouches = seat.member.votes || self.has(Flaw::LearnersVouch);
            match seat.thin {
                None if vouches => seat.reported = seat.reported.max(Some(seat.member.disk.resolved)),
                Some(thin) if vouches && self.has(Flaw::ThinSeatsVouch) => seat.reported = Some(thin.base),
                _ => {}
            }
        }
    }

    /// Gives nothing if the action is not possible.
    pub(super) fn take(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Write { voters } => {
                state.now += 1;
                for seat in state.places() {
                    state.seat_mut(seat).member.has_noted_write = voters.has(seat);
                }
                for seat in voters.iter() {
                    state.seat_mut(seat).member.disk.row = Some(state.now);
                }
            }
            Action::AntiEntropy { seat, voters } => self.anti_entropy(state, seat, voters)?,
            Action::CollectTombstones { seat } => {
                demand(state.voters().count() == self.members)?;
                let full = state.seats.iter().filter(|seat| seat.thin.is_none());
                demand(full.clone().count() == state.seats.len() || self.has(Flaw::CollectsWhileThin))?;
                let lowest = full.map(|seat| seat.member.disk.resolved).min()?;
                state.seat_mut(seat).member.disk.collect_up_to(lowest);
            }
            Action::SeatThin { seat, base } => self.seat_thin(state, seat, base),
            Action::SeatFull { seat, source, is_holder } => {
                let mut disk = if is_holder { state.seat(seat).thin?.holder? } else { Disk::default() };
                let source = self.as_source(state.seat(source));
                demand(source.is_whole)?;
                disk.pull_everything(source, self.flaw);
                state.seat_mut(seat).replace(disk, None);
            }
            Action::Clear { seat, sources } => self.clear(state, seat, sources)?,
            Action::CatchUp { seat, sources } => self.catch_up(state, seat, sources)?,
            Action::Fill { seat, source, ends } => {
                let source = state.disk(source);
                let member = &mut state.seat_mut(seat).member;
                demand(member.disk.copied.is_some() && member.disk.cursor() >= source.collected)?;
                if ends {
                    member.disk.pull_everything(source, self.flaw);
                    member.has_noted_write = true;
                } else {
                    member.disk.begin_fill(source, self.flaw);
                }
            }
            Action::CallFull { seat } => {
                let disk = state.disk(seat);
                demand(disk.copied.is_none())?;
                state.seat_mut(seat).thin.take_if(|thin| disk.resolved >= thin.base)?;
            }
            Action::LateWrite { seat, version } => {
                let disk = &mut state.seat_mut(seat).member.disk;
                demand(version > disk.cursor() || self.has(Flaw::TakesLateWritesBelowBase))?;
                disk.row = disk.row.max(Some(version));
            }
            Action::Restart { seat } => state.seat_mut(seat).end_run(),
            Action::RollBack { seat, is_predecessor, to } => {
                fail(state.seat_mut(seat), is_predecessor, to, Health::Old)?
            }
            Action::Die { seat, is_predecessor } => {
                fail(state.seat_mut(seat), is_predecessor, Disk::default(), Health::Dead)?
            }
        }
        Some(())
    }

    fn seat_thin(&self, state: &mut State, seat: u8, base: Timestamp) {
        let Seat { member: Node { disk, health, .. }, thin, .. } = *state.seat(seat);
        let holder = match thin {
            Some(thin) => thin.holder,
            None if self.has(Flaw::EvictedHolderLetsGo) => Some(Disk::default()),
            None => (health == Health::Intact && disk.is_complete).then_some(disk),
        };
        let thin = ThinSeat { base, holder, seated_at: state.now };
        state.seat_mut(seat).replace(Disk::default(), Some(thin));
        // A majority may now have a write below the base without any of its members having locked it.
        if !self.has(Flaw::OnlyLockedWritesAreNoted) {
            for voter in state.voters().iter() {
                state.seat_mut(voter).member.has_noted_write = true;
            }
        }
    }

    fn anti_entropy(&self, state: &mut State, seat: u8, voters: Set) -> Option<()> {
        let mut disk = state.disk(seat);
        for source in voters.iter().filter(|&source| source != seat) {
            disk.pull(self.as_source(state.seat(source)))?;
        }
        disk.raise_cursor(state.now);
        state.seat_mut(seat).member.disk = disk;
        Some(())
    }
}

fn fail(seat: &mut Seat, is_predecessor: bool, disk: Disk, health: Health) -> Option<()> {
    *seat.node_mut(is_predecessor)? = Node { disk, health, ..Node::default() };
    if !is_predecessor {
        seat.end_run();
    }
    Some(())
}

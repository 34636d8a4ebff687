//! How a learner earns its vote. This follows the protocol's `transfer/catch_up.rs`.

use std::cmp::Reverse;

use super::{Disk, Flaw, Health, Node, Seat, Sources, State, Thin};
use crate::demand;

impl State {
    /// The same for thin and full learners, as in the protocol's `replica/transfer/sources.rs`.
    pub(super) fn possible_sources(&self, seat: u8) -> impl Iterator<Item = Sources> + use<> {
        let mut voters = self.voters();
        if self.seat(seat).predecessor.is_some_and(|predecessor| predecessor.votes) {
            voters.add(seat);
        }
        let has_past = |node: Node| node.disk.is_complete || node.health == Health::Dead;
        let is_accounted_for = |seat: &&Seat| has_past(seat.member) || seat.predecessor.is_some_and(has_past);
        let accounted_for = self.seats.iter().filter(is_accounted_for).count();
        let roll_call = (accounted_for >= self.majority().into()).then_some(Sources::RollCall);
        self.majorities_within(voters).map(Sources::Voters).chain(roll_call)
    }
}

impl Thin {
    /// A member's disk as one who pulls from it sees it.
    pub(super) fn as_source(&self, seat: &Seat) -> Disk {
        let mut disk = seat.member.disk;
        if let Some(thin) = seat.thin
            && disk.copied.is_some()
        {
            if self.has(Flaw::ResolvedInPulls) {
                disk.resolved = thin.base;
            }
            disk.is_whole &= !self.has(Flaw::ThinIsNoSource);
        }
        disk
    }

    /// The disks to pull from, the best first.
    fn disks_of(&self, state: &State, learner: u8, sources: Sources) -> Vec<Disk> {
        let mut disks = Vec::new();
        for place in state.places() {
            let seat = state.seat(place);
            let (asks_member, asks_predecessor) = match sources {
                Sources::Voters(voters) => (voters.has(place), voters.has(place) && place == learner),
                Sources::RollCall => (true, true),
            };
            if asks_member && place != learner {
                disks.push(self.as_source(seat));
            }
            if asks_predecessor && let Some(predecessor) = seat.predecessor {
                disks.push(predecessor.disk);
            }
        }
        disks.retain(|disk| disk.is_whole);
        // Of equals, the one that knows least comes first, which is the worst case.
        disks.sort_by_key(|disk| (Reverse(disk.resolved), disk.row));
        disks
    }

    /// A learner drops a disk that is no head start. A thin one also drops whatever is not from its stay in this seat.
    fn must_clear(&self, learner: &Seat, sources: &[Disk]) -> bool {
        let disk = learner.member.disk;
        let is_stale = sources.iter().any(|source| source.collected > disk.cursor());
        match learner.thin {
            Some(_) if self.has(Flaw::NeverClears) => !disk.is_whole,
            Some(_) => !disk.is_complete || is_stale || self.has(Flaw::ClearsAtEveryCatchUp),
            None => sources.first().is_some_and(|best| best.collected > disk.cursor()),
        }
    }

    pub(super) fn clear(&self, state: &mut State, seat: u8, sources: Sources) -> Option<()> {
        demand(self.must_clear(state.seat(seat), &self.disks_of(state, seat, sources)))?;
        state.seat_mut(seat).member.disk = Disk::default();
        Some(())
    }

    pub(super) fn catch_up(&self, state: &mut State, seat: u8, sources: Sources) -> Option<()> {
        let sources = self.disks_of(state, seat, sources);
        let collected = sources.iter().map(|source| source.collected).max().unwrap_or(0);
        let learner = state.seat_mut(seat);
        let mut disk = learner.member.disk;
        if let Some(thin) = learner.thin {
            if self.must_clear(learner, &sources) {
                // Tombstones may have been collected since the base was reported. Every member had resolved those.
                let cursor =
                    if self.has(Flaw::PullsFromBaseOnly) { thin.base } else { thin.base.max(collected) };
                disk = Disk { copied: Some(cursor), ..Disk::EMPTY };
            }
        } else if !disk.is_whole
            || collected > disk.cursor()
            || disk.copied.is_some() && !self.has(Flaw::ThinDiskPassesAsFull)
        {
            disk.pull_everything(sources.first().copied().unwrap_or(Disk::EMPTY), self.flaw);
        }
        for &source in &sources {
            disk.pull(source)?;
        }
        disk.is_complete = true;
        learner.member = Node { disk, votes: true, has_noted_write: true, health: Health::Intact };
        learner.predecessor = None;
        Some(())
    }
}

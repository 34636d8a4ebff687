//! Whether a node has room for a seat that it is offered.

use super::balancer::Balancer;
use super::crowding::DISK_FILLED;
use crate::io::Io;
use crate::replica::{Replica, Replicas};
use crate::types::{Key, Space};
use crate::wire::{Ceiling, Headroom, Invitation, Load, NodeDescriptor, Reason};

impl Balancer {
    /// Whether to take a seat in the segment of `replica`, or go on taking it.
    pub fn welcomes(
        &self,
        io: &Io,
        replicas: &Replicas,
        me: &NodeDescriptor,
        replica: &Replica,
        invitation: &Invitation,
    ) -> bool {
        let has_space = io.disk.space() == Space::Enough;
        if self.incoming.contains_key(&replica.range.start) {
            return has_space;
        }
        let Invitation { load, ceiling, reason, .. } = *invitation;
        // A seat that only improves the spread would soon have to go again, if it took the room for growth.
        let part = if reason == Reason::Placement { DISK_FILLED } else { 1.0 };
        // A thin member copies only the last few seconds of the history, and a holder that returns has most of it.
        let history =
            if invitation.base.is_some() { 0 } else { load.history.saturating_sub(replica.load().history) };
        let load = Load { history, ..load };
        let is_too_busy = reason == Reason::Balance
            && io.now < self.strained_until
            && !self.expectations.is_spreadable(replica);
        has_space
            && !(is_too_busy && ceiling.is_some())
            && self.headroom(io, replicas, part).holds(load)
            && ceiling.is_none_or(|ceiling| self.stays_within(ceiling, io, replicas, me, replica, load))
    }

    fn stays_within(
        &self,
        ceiling: Ceiling,
        io: &Io,
        replicas: &Replicas,
        me: &NodeDescriptor,
        replica: &Replica,
        load: Load,
    ) -> bool {
        let is_empty = self.expectations.is_spreadable(replica);
        let mut after = self.prospect(io, replicas) + load;
        let bytes_to_come = self.expectations.bytes_to_come(replica);
        if is_empty {
            after.bytes =
                after.bytes.saturating_add(self.bytes_to_come(io, replicas)).saturating_add(bytes_to_come);
        }
        let is_uncrowded = |permille: u32| {
            let here = self.crowding.around(replica, load.bytes.saturating_add(bytes_to_come));
            let seats =
                self.holdings(io, replicas).map(|(start, bytes)| self.crowding.map.point(start, bytes));
            1000.0 * here.with_weight(me, seats.map(|seat| here.weigh(seat)).sum()) <= f64::from(permille)
        };
        after.is_within(ceiling.load)
            && (is_empty || self.room(io, replicas).suits(load))
            && ceiling.crowding_permille.is_none_or(is_uncrowded)
    }

    /// Notes that a seat which was welcomed is on its way.
    pub fn expect(&mut self, io: &Io, key: Key, invitation: &Invitation) {
        let load = if invitation.base.is_some() {
            Load { work: invitation.load.work, ..Load::default() }
        } else {
            invitation.load
        };
        self.incoming.insert(key, (load, io.now));
        if !invitation.expected.is_empty() {
            self.note_spreading(io);
        }
    }

    /// What is left of this `part` of the quota and of the disk, if every seat arrives before any leaves.
    fn headroom(&self, io: &Io, replicas: &Replicas, part: f64) -> Headroom {
        let (mut held, mut committed) = (Load::default(), Load::default());
        for (seat, load) in self.commitments(io, replicas) {
            (held, committed) = (held + seat.load(), committed + load);
        }
        let left = |limit: u64, used| ((limit as f64 * part) as u64).saturating_sub(used);
        Headroom {
            in_quota: left(io.tuning.max_bytes, committed.bytes),
            on_disk: left(held.size().saturating_add(io.disk.store().room().spare), committed.size()),
        }
    }

    /// What balance may still bring to this node.
    pub(super) fn room(&self, io: &Io, replicas: &Replicas) -> Headroom {
        self.headroom(io, replicas, DISK_FILLED)
    }
}

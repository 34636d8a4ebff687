//! When a replica keeps its copy against a view of another line, and when it stops serving because of one.

use std::ops::ControlFlow;
use std::sync::Arc;

use super::mvcc::layout::Timeline;
use super::replicas::Replicas;
use super::state::Replica;
use crate::io::Io;
use crate::types::{Key, Sender, Table, Timestamp};
use crate::wire::{Origin, View};

impl Replica {
    /// Whether its group may be counting on it: on its copy, or on its answer in a roll call.
    pub fn has_stake(&self, me: Sender) -> bool {
        self.view.arc_of(me.peer.id).is_some() || self.has_replica_id() && self.view.mentions(me.peer.id)
    }

    /// Whether the copy may have writes that `other`'s line never had, or that line writes which the copy must not claim.
    pub fn is_foreign_to(&self, io: &Io, other: &View) -> bool {
        let me = io.me.peer.id;
        self.view.contradicts(other)
            || other.gave_up(me, &self.view).is_some_and(|at| self.has_gone_on_since(io, at))
            || other.has_lost_track_of(&self.view) && other.overrules(me, &self.view)
    }

    /// A member that was given up, and has been down since, lacks only later writes like any other that was away.
    fn has_gone_on_since(&self, io: &Io, at: Timestamp) -> bool {
        self.is_voter(io.me)
            || self.halted_by.is_some()
            || self.watermarks.resolved_ts.max(self.newest_intent_at_start) > at
            || self.has_write_after(io, at)
    }

    fn has_write_after(&self, io: &Io, after: Timestamp) -> bool {
        let changes = Timeline { after, ..Timeline::whole(Table::ChangeIndex, &self.range) };
        let (mut cursor, mut is_found) = (Some(Vec::new()), false);
        while !is_found && let Some(from) = cursor {
            cursor = changes.scan(io.disk.store(), &from, |_| {
                is_found = true;
                ControlFlow::Break(())
            });
        }
        is_found
    }

    /// Whether `later` shows that this node has caught up there, in a run that this disk never had.
    pub fn has_moved_on_in_another_copy(&self, io: &Io, later: &View) -> bool {
        let is_own = |run| io.disk.has_all_of(run) || io.testimony.lineage.witnesses_since(run).is_some();
        let seat = later.member(io.me.peer.id).filter(|seat| seat.origin == Origin::Established);
        later.epoch > self.view.epoch
            && !self.is_voter(io.me)
            && seat.is_some_and(|seat| !is_own(seat.incarnation))
    }

    /// Whether it must not adopt `other`, however high its epoch, because no operator has given this copy up. `has_ended`
    /// is whether a majority is known to have left its own view.
    pub fn resists(&self, io: &Io, other: &View, has_ended: bool) -> bool {
        let me = io.me;
        let is_in_doubt = other.has_lost_track_of(&self.view) && !has_ended;
        if !is_in_doubt && !self.is_foreign_to(io, other) {
            return false;
        }
        // Two operators may choose opposite groups at once. The higher ruling then wins, and its copies must still be there.
        let accepted = self.accepted.iter().flat_map(|(_, next)| next);
        let mut own_rulings = accepted.filter(|next| next.overruled_since(&self.view).next().is_some());
        let is_overruled = other.overrules(me.peer.id, &self.view)
            && own_rulings.all(|own| other.overrules(me.peer.id, own));
        // Whoever founds a range anew has been told that the copies of former members go.
        let is_abandoned = self.view.arc_of(me.peer.id).is_none() && other.was_founded_anew_since(&self.view);
        self.has_stake(me) && !is_overruled && !is_abandoned
    }

    /// The rival that still halts this replica once it has adopted `later`.
    pub(super) fn halted_in(&self, later: &View, me: Sender) -> Option<Arc<View>> {
        // A view that has lost track of a halted one may have forgotten the ruling too.
        let is_settled =
            later.overruled_since(&self.view).next().is_some() || later.has_lost_track_of(&self.view);
        let rival = self.halted_by.clone().filter(|rival| rival.range.overlaps(&later.range));
        rival.filter(|_| !is_settled && later.arc_of(me.peer.id).is_some())
    }
}

impl Replicas {
    /// The replicas that will not adopt `view` serve no more either, since its line may have later writes.
    pub fn note_outranked_by(&mut self, view: &View) {
        let lower = self.overlapping(&view.range).filter(|replica| replica.view.epoch < view.epoch);
        for key in Vec::from_iter(lower.map(|replica| replica.range.start.clone())) {
            if let Some(replica) = self.get_mut(&key) {
                replica.is_outranked = true;
            }
        }
    }

    /// Stops serving the segment at `key`, in later runs too.
    pub fn halt(&mut self, io: &mut Io, key: &Key, rival: &Arc<View>) {
        if let Some(replica) = self.get_mut(key) {
            replica.halted_by = Some(rival.clone());
            replica.save(io);
            io.disk.sync_by(io.now);
        }
    }
}

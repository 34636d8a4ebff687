//! When a replica keeps its copy against a view of another line, and when it stops serving because of one.

use std::ops::ControlFlow;
use std::sync::Arc;

use super::mvcc::layout::Timeline;
use super::replicas::Replicas;
use super::state::Replica;
use crate::io::Io;
use crate::types::{Key, Sender, Table, Timestamp};
use crate::wire::{Ancestor, Merging, View, ViewId};

impl Replica {
    /// Whether its group may be counting on it: on its copy, or on its answer in a roll call.
    pub fn has_stake(&self, me: Sender) -> bool {
        self.view.arc_of(me.peer.id).is_some() || self.has_replica_id() && self.view.mentions(me.peer.id)
    }

    /// Whether `later` is known to descend from its view.
    pub(super) fn is_ancestor_of(&self, later: &View) -> bool {
        self.entry_in(later).is_some()
    }

    pub(super) fn entry_in(&self, later: &View) -> Option<Ancestor> {
        let told = self.descendant.filter(|(id, _)| *id == later.id());
        later.entry_for(&self.view).or(told.map(|(_, entry)| entry))
    }

    fn has_accepted_line_of(&self, later: &View) -> bool {
        self.accepted_views().any(|next| next.id() == later.id() || later.follows(next))
    }

    /// Whether the copy may have writes that `other`'s line never had, or that line writes which the copy must not claim.
    /// Of a later view that is taken to be so until the contrary is shown.
    pub fn is_foreign_to(&self, io: &Io, other: &View) -> bool {
        self.is_at_odds_with(io, other)
            || other.epoch > self.view.epoch && !self.is_ancestor_of(other)
            || self.suspicion_before(io, other).is_some()
    }

    /// Whether that is certain.
    pub fn is_at_odds_with(&self, io: &Io, other: &View) -> bool {
        self.view.contradicts(other)
            || self.has_outlived_view_for(other)
            || other.gave_up(io.me.peer.id, &self.view).is_some_and(|at| self.has_gone_on_since(io, at))
    }

    /// Whether its pedigree shows that its view does not descend from `earlier`.
    pub fn disowns(&self, io: &Io, earlier: &View) -> bool {
        let is_accounted_for = |ancestor| self.view.accounts_for(ancestor, earlier);
        self.view.has_lost_track_of(earlier)
            && self.has_whole_pedigree
            && !self.pedigree(io).find(earlier.id()).is_some_and(is_accounted_for)
    }

    /// A member that was given up, and has been down since, lacks only later writes like any other that was away.
    fn has_gone_on_since(&self, io: &Io, at: Timestamp) -> bool {
        self.is_known_to_have_gone_on_since(io, at) || self.has_write_after(io, at)
    }

    fn is_known_to_have_gone_on_since(&self, io: &Io, at: Timestamp) -> bool {
        self.is_voter(io.me)
            || self.halted_by.is_some()
            || self.watermarks.resolved_ts.max(self.newest_intent_at_start) > at
    }

    /// Whether it has to walk through the change index to tell if it is at odds with `other`.
    pub fn must_search_to_meet(&self, io: &Io, other: &View) -> bool {
        other
            .gave_up(io.me.peer.id, &self.view)
            .is_some_and(|at| !self.is_known_to_have_gone_on_since(io, at))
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

    /// Whether it must not adopt `other`, however high its epoch, because no operator has given this copy up.
    pub fn resists(&self, io: &Io, other: &View) -> bool {
        let me = io.me;
        if !self.is_foreign_to(io, other) {
            return false;
        }
        // Two operators may choose opposite groups at once. The higher ruling then wins, and its copies must still be there.
        let mut own_rulings =
            self.accepted_views().filter(|next| next.overruled_since(&self.view).next().is_some());
        let is_overruled = other.overrules(me.peer.id, &self.view)
            && own_rulings.all(|own| other.overrules(me.peer.id, own));
        // Whoever founds a range anew has been told that the copies of former members go.
        let is_abandoned = self.view.arc_of(me.peer.id).is_none() && other.was_founded_anew_since(&self.view);
        self.has_stake(me) && !is_overruled && !is_abandoned
    }

    /// Whether it has voted in its view all along, and has had no part in choosing `later`, which descends from that.
    pub fn is_surprised_by(&self, io: &Io, later: &View) -> bool {
        later.epoch > self.view.epoch
            && self.is_serving(io.me)
            && !matches!(self.view.merging, Merging::Pledged(_))
            && !self.has_accepted_line_of(later)
            && (!self.is_foreign_to(io, later)
                || self.has_outlived_view_for(later)
                || self.suspicion_before(io, later).is_some())
    }

    /// The rival that still halts this replica once it has adopted `later`.
    pub(super) fn halted_in(&self, later: &View, me: Sender) -> Option<Arc<View>> {
        let is_settled = later.overruled_since(&self.view).next().is_some();
        // To count past a rival's epoch does not bring its writes.
        let overtaken = self.outranked_by.clone().filter(|rival| {
            later.epoch >= rival.epoch && later.contradicts(rival) && !later.has_forked_since(&self.view)
        });
        let rival = self.halted_by.clone().or(overtaken).filter(|rival| rival.range.overlaps(&later.range));
        rival.filter(|_| !is_settled && later.arc_of(me.peer.id).is_some())
    }

    /// The view that still outranks this replica once it has adopted `later`.
    pub(super) fn outranked_in(&self, later: &View, me: Sender) -> Option<Arc<View>> {
        let rival = self.outranked_by.clone().filter(|rival| rival.range.overlaps(&later.range));
        rival.filter(|rival| {
            rival.epoch >= later.epoch && rival.id() != later.id() && later.mentions(me.peer.id)
        })
    }
}

impl Replicas {
    /// The replicas that will not adopt `view` serve no more either, in later runs too, since its line may have later writes.
    pub fn note_outranked_by(&mut self, io: &mut Io, view: &Arc<View>) {
        let staked = self.overlapping(&view.range).filter(|replica| replica.has_stake(io.me));
        for key in Vec::from_iter(staked.map(|replica| replica.range.start.clone())) {
            let Some(replica) = self.get_mut(&key) else { continue };
            if replica.outranked_by.as_ref().unwrap_or(&replica.view).epoch < view.epoch {
                replica.outranked_by = Some(view.clone());
                replica.save(io);
                io.disk.sync_by(io.now);
            }
        }
    }

    pub fn note_descendant(&mut self, key: &Key, later: ViewId, entry: Ancestor) {
        if let Some(replica) = self.get_mut(key) {
            replica.descendant = Some((later, entry));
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

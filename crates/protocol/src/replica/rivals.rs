//! When a replica keeps its copy against a view of another line, and when it stops serving because of one.

use std::sync::Arc;

use super::replicas::Replicas;
use super::state::Replica;
use crate::io::Io;
use crate::types::{Key, Sender};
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
        self.is_at_odds_with(other)
            || other.epoch > self.view.epoch && !self.is_ancestor_of(other)
            || self.suspicion_before(io, other).is_some()
    }

    /// Whether that is certain.
    pub fn is_at_odds_with(&self, other: &View) -> bool {
        self.view.contradicts(other) || self.has_outlived_view_for(other)
    }

    /// Whether its pedigree shows that its view does not descend from `earlier`.
    pub fn disowns(&self, io: &Io, earlier: &View) -> bool {
        if !self.view.has_lost_track_of(earlier) || !self.has_whole_pedigree {
            return false;
        }
        let pedigree = self.pedigree(io);
        match pedigree.find(earlier.id()) {
            Some(ancestor) => !ancestor.accounts_for(earlier.id()),
            None => pedigree.reaches_back_to(earlier.ancestry.drawn_at()),
        }
    }

    /// Whether it must not adopt `other`, however high its epoch. Only a recovery gives such a copy up.
    pub fn resists(&self, io: &Io, other: &View) -> bool {
        self.has_stake(io.me) && self.is_foreign_to(io, other)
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
        // To count past a rival's epoch does not bring its writes.
        let overtaken =
            self.outranked_by.clone().filter(|rival| later.epoch >= rival.epoch && later.contradicts(rival));
        let rival = self.halted_by.clone().or(overtaken).filter(|rival| rival.range.overlaps(&later.range));
        rival.filter(|_| later.arc_of(me.peer.id).is_some())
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
                replica.transition(io.me, |it| it.outranked_by = Some(view.clone()));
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
            replica.transition(io.me, |it| it.halted_by = Some(rival.clone()));
            replica.save(io);
            io.disk.sync_by(io.now);
        }
    }
}

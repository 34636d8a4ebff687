//! When a replica keeps its copy against a view of another line, and when it stops serving because of one.

use std::sync::Arc;

use super::replicas::Replicas;
use super::state::Replica;
use crate::io::Io;
use crate::types::{Key, Sender};
use crate::wire::View;

impl Replica {
    /// Whether its group may be counting on it: on its copy, or on its answer in a roll call.
    pub fn has_stake(&self, me: Sender) -> bool {
        self.view.arc_of(me.peer.id).is_some() || self.has_replica_id() && self.view.mentions(me.peer.id)
    }

    /// Whether the copy may have writes that `other`'s line never had, or that line writes which the copy must not claim.
    pub fn is_foreign_to(&self, other: &View, me: Sender) -> bool {
        // A member that was given up, and has been down since, lacks only later writes like any other that was away.
        let has_gone_on = |given_up_at| {
            self.is_voter(me) || self.halted_by.is_some() || self.watermarks.resolved_ts > given_up_at
        };
        self.view.contradicts(other) || other.gave_up(me.peer.id, &self.view).is_some_and(has_gone_on)
    }

    /// Whether it must not adopt `other`, however high its epoch, because no operator has given this copy up.
    pub fn resists(&self, other: &View, me: Sender) -> bool {
        if !self.is_foreign_to(other, me) {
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
        let is_settled = later.overruled_since(&self.view).next().is_some();
        let rival = self.halted_by.clone().filter(|rival| rival.is_rival_of(later));
        rival.filter(|_| !is_settled && later.arc_of(me.peer.id).is_some())
    }
}

impl Replicas {
    /// Stops serving the segment at `key`, in later runs too.
    pub fn halt(&mut self, io: &mut Io, key: &Key, rival: &Arc<View>) {
        if let Some(replica) = self.get_mut(key) {
            replica.halted_by = Some(rival.clone());
            replica.save(io);
            io.disk.sync_by(io.now);
        }
    }
}

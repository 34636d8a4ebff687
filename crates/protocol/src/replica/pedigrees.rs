//! Keeps the pedigree of each view that mentions this node. It is seldom needed, so it is only on disk.
//!
//! It grows in the same write that adopts a view. A member that has missed some views, or is new, gets the rest from the others.

use super::replicas::Replicas;
use super::state::Replica;
use crate::io::Io;
use crate::types::{Change, Key, Table};
use crate::wire::{Ancestor, Attendance, Member, Origin, Pedigree, View, ViewId};

fn key_of(ViewId { epoch, line }: ViewId) -> Vec<u8> {
    [&b"pedigree/"[..], &epoch.0.to_be_bytes(), &line.0.to_be_bytes()].concat()
}

/// Whether the member, or the one whose seat it has taken, may not have heard of the last views.
fn tells_of_absence(member: &Member) -> bool {
    member.attendance != Attendance::Present
        || matches!(member.origin, Origin::Relieves { evicted: true, .. })
}

impl Replica {
    /// Ancestors of its view, and all of them if it [has the whole](Replica::has_whole_pedigree).
    pub fn pedigree(&self, io: &Io) -> Pedigree {
        io.disk.load(Table::Meta, &key_of(self.view.id())).unwrap_or_default()
    }

    /// Begins the pedigree of a view that it has just adopted with those of the `pieces` that the view descends from.
    pub(super) fn inherit_pedigree(&mut self, io: &mut Io, pieces: &[Replica]) -> Option<Change> {
        self.has_whole_pedigree = false;
        if !self.view.mentions(io.me.peer.id) {
            return None;
        }
        let mut pedigree = self.pedigree(io);
        let is_news = |member: &Member| !pieces.iter().any(|old| old.view.members.contains(member));
        if self.view.members.iter().any(|member| tells_of_absence(member) && is_news(member)) {
            pedigree.add_left_behind(io.timestamp(), self.view.ancestry.ancestors());
        } else {
            pedigree.add(io.timestamp(), self.view.ancestry.ancestors());
        }
        for old in pieces.iter().filter(|old| old.is_ancestor_of(&self.view)) {
            pedigree.merge(old.pedigree(io));
        }
        pedigree.trim(io.tuning.ancestors_kept);
        let is_known = |ancestor: &Ancestor| {
            pieces.iter().any(|old| old.has_whole_pedigree && old.view.id() == ancestor.id)
        };
        self.has_whole_pedigree = self.view.ancestry.is_complete_with(is_known);
        Some(Change::put(Table::Meta, key_of(self.view.id()), &pedigree))
    }

    pub(super) fn forget_pedigree(&mut self, io: &mut Io) {
        self.has_whole_pedigree = false;
        io.disk.write(vec![deletion(&self.view)]);
    }
}

pub(super) fn deletion_of_pedigrees() -> Change {
    Change::DeleteRange { table: Table::Meta, start: b"pedigree/".to_vec(), end: Some(b"pedigree0".to_vec()) }
}

fn deletion(view: &View) -> Change {
    Change::Delete { table: Table::Meta, key: key_of(view.id()) }
}

impl Replicas {
    /// Deletes the pedigree of a view that a replica has left, unless another is still in it.
    pub(super) fn release_pedigree(&self, left: &View) -> Option<Change> {
        self.overlapping(&left.range).all(|other| other.view.id() != left.id()).then(|| deletion(left))
    }

    /// Takes in what another member of the same view has.
    pub fn extend_pedigree(&mut self, io: &mut Io, key: &Key, mut theirs: Pedigree, is_whole: bool) {
        let Some(replica) = self.get_mut(key) else { return };
        theirs.merge(replica.pedigree(io));
        theirs.trim(io.tuning.ancestors_kept);
        replica.has_whole_pedigree = is_whole;
        io.disk.write(vec![Change::put(Table::Meta, key_of(replica.view.id()), &theirs), replica.record()]);
    }
}

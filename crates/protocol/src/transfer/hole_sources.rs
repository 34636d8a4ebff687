//! From whom a hole can be filled, and when lost history is past mending.
//!
//! Lost history comes from any one copy that has resolved it. Otherwise the replica is a learner with an empty disk for the
//! hole's keys, and so is every other that has lost some of them. The sources are then chosen as for a catch-up.

use crate::replica::{Hole, Replica, SourceChoice, Sources, choose_sources};
use crate::types::{Coverage, KeyRange, NodeId, Sender};
use crate::wire::{Member, SourceStatus, View};

const HOLES_AT_ONCE: usize = 256;

type Answer = (Sender, SourceStatus);

/// Some holes, and the copies that have all their versions between them.
pub(super) struct Supply {
    pub holes: Vec<Hole>,
    pub copies: Vec<Answer>,
}

pub(super) struct HoleSources<'a> {
    view: &'a View,
    statuses: Vec<Answer>,
    needed: usize,
    is_patient: bool,
    /// The copies that a new era is to merge, once they have all answered. The merge waits for the holes of each.
    to_merge: Option<Sources>,
}

impl<'a> HoleSources<'a> {
    /// The arguments are those of [`choose_sources`].
    pub fn new(view: &'a View, statuses: Vec<Answer>, needed: usize, is_patient: bool) -> Self {
        let roll_call = |_| found(choose_sources(view, statuses.clone(), usize::MAX, is_patient));
        let to_merge = view.old_quorum().and_then(roll_call);
        Self { view, statuses, needed, is_patient, to_merge }
    }

    /// Returns nothing while every hole overlaps those of too many others, or too few have answered.
    pub fn supply(&self, replica: &Replica) -> Option<Supply> {
        self.supply_of_one(replica).or_else(|| self.supply_of_quorum(replica))
    }

    /// For a hole in the history that has no supply. A silent member may return, so it never counts as having lost anything.
    pub fn is_past_mending(&self, hole: &Hole) -> bool {
        let may_hear_more = self.is_patient && self.statuses.len() < self.view.mentioned().len();
        !may_hear_more && (self.to_merge.is_some() || self.is_lost_by_most(&hole.keys))
    }

    fn supply_of_one(&self, replica: &Replica) -> Option<Supply> {
        self.statuses.iter().find_map(|answer @ (_, status)| {
            let is_usable =
                status.coverage.is_copy() && status.watermarks.tombstone_gc_ts <= replica.cursor();
            let is_there = |hole: &&Hole| {
                is_usable && hole.until <= status.watermarks.resolved_ts && !status.has_hole_in(&hole.keys)
            };
            let holes = Vec::from_iter(replica.holes.iter().filter(is_there).take(HOLES_AT_ONCE).cloned());
            (!holes.is_empty()).then(|| Supply { holes, copies: vec![answer.clone()] })
        })
    }

    fn supply_of_quorum(&self, replica: &Replica) -> Option<Supply> {
        replica.holes.iter().enumerate().find_map(|(index, first)| {
            let of_this_era = self.quorum_for(&first.keys);
            let sources = of_this_era.as_ref().or_else(|| self.old_quorum_for(first))?;
            let copies = Vec::from_iter(sound_copies(sources, &first.keys).cloned());
            // A roll call needs every sound copy, and those differ from hole to hole.
            let matters =
                |(from, _): &&Answer| sources.is_roll_call() || copies.iter().any(|(it, _)| it == from);
            let shares_sources = |hole: &&Hole| {
                let is_alike = |(_, it): &Answer| it.has_hole_in(&hole.keys) == it.has_hole_in(&first.keys);
                (of_this_era.is_some() || hole.is_in_history())
                    && self.statuses.iter().filter(matters).all(is_alike)
            };
            let holes = replica.holes[index..].iter().filter(shares_sources).take(HOLES_AT_ONCE);
            Some(Supply { holes: holes.cloned().collect(), copies })
        })
    }

    fn quorum_for(&self, keys: &KeyRange) -> Option<Sources> {
        if self.is_lost_by_most(keys) {
            return None;
        }
        let narrow = |(from, status): &Answer| {
            let is_sound = !status.has_hole_in(keys);
            let narrowed = SourceStatus {
                is_trusted: status.is_trusted && is_sound,
                replica_id: status.replica_id.filter(|_| is_sound),
                coverage: if is_sound { status.coverage } else { Coverage::Nothing },
                voteless_stays: status.voteless_stays.clone(),
                holes: Box::default(),
                ..*status
            };
            (*from, narrowed)
        };
        let statuses = self.statuses.iter().map(narrow).collect();
        found(choose_sources(self.view, statuses, self.needed, self.is_patient))
    }

    /// The copies of a new era, if the plan would have lost nothing without those that have this hole.
    fn old_quorum_for(&self, hole: &Hole) -> Option<&Sources> {
        let (old, sources) = self.view.old_quorum().zip(self.to_merge.as_ref())?;
        let speaks = |node: &NodeId| old.speakers.contains(node) && self.view.merges_copy_of(*node);
        let sound = || sound_copies(sources, &hole.keys);
        let speakers = sound().map(|(from, _)| from.peer.id).filter(speaks).count();
        let kept_to = sound().map(|(_, status)| status.watermarks.resolved_ts).max()?;
        // This replica's resolved timestamp falls to theirs, and some copy must still reach the thin members' bases.
        let base = self.view.bases().map(|(_, base)| base).fold(old.base, Ord::max);
        let suffices = speakers > 0 && speakers + old.voteless.len() >= old.needed.into() && kept_to >= base;
        (suffices && hole.is_in_history() && !self.is_lost_by_most(&hole.keys)).then_some(sources)
    }

    /// A roll call would excuse these members if they are founders or heirs, since an empty disk of those may never have voted.
    fn is_lost_by_most(&self, keys: &KeyRange) -> bool {
        // The past of a seat whose member has not caught up is still with a predecessor.
        let has_lost = |member: &&Member| {
            let mut answers = member.stays().map_while(|stay| {
                let (_, status) = self.statuses.iter().find(|(from, _)| from.peer.id == stay.peer.id)?;
                Some((stay.replica_id, status))
            });
            let past = answers.find(|(replica_id, status)| status.replica_id == Some(*replica_id));
            past.is_some_and(|(_, status)| status.has_hole_in(keys))
        };
        self.view.members.iter().filter(has_lost).count() > self.view.slack()
    }
}

fn found(choice: SourceChoice) -> Option<Sources> {
    match choice {
        SourceChoice::Found(sources) => Some(sources),
        SourceChoice::TooFewAnswers | SourceChoice::Outdated => None,
    }
}

fn sound_copies<'a>(sources: &'a Sources, keys: &KeyRange) -> impl Iterator<Item = &'a Answer> {
    sources.iter().filter(move |(_, status)| status.coverage.is_copy() && !status.has_hole_in(keys))
}

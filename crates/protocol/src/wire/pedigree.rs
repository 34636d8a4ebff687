//! All the ancestors of a view. They are too many to travel with it, so its members keep them on disk, and pass them on.

use serde::{Deserialize, Serialize};

use super::ancestry::Ancestor;
use super::epoch::{Epoch, Line, ViewId};
use crate::types::Timestamp;

const MICROS_PER_HOUR: u64 = 3_600_000_000;
/// No view has this id. Its entry says that ancestors which were noted up to that hour may be missing.
const GAP: ViewId = ViewId { epoch: Epoch(u64::MAX), line: Line(0) };
/// A stored pedigree of this length may have been cut without such an entry.
const CUT_SILENTLY_AT: usize = 4096;

/// The hour in which an ancestor was first noted. The highest bit is set if a member may have been left behind in it.
type Note = u32;
const LEFT_BEHIND: Note = 1 << 31;

fn hour_at(time: Timestamp) -> u32 {
    (time.0 / MICROS_PER_HOUR).min((!LEFT_BEHIND).into()) as u32
}

fn hour_of(&(_, note): &(Ancestor, Note)) -> u32 {
    note & !LEFT_BEHIND
}

/// The oldest come first, which epochs cannot tell once two segments have merged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pedigree(Vec<(Ancestor, Note)>);

impl Pedigree {
    pub fn add(&mut self, now: Timestamp, ancestors: &[Ancestor]) {
        self.note(ancestors, hour_at(now));
    }

    /// Adds views that an absent member may ask about, however long it stays away.
    pub fn add_left_behind(&mut self, now: Timestamp, ancestors: &[Ancestor]) {
        self.note(ancestors, hour_at(now) | LEFT_BEHIND);
    }

    /// Any of the views up to now may be missing.
    pub fn add_gap(&mut self, now: Timestamp) {
        self.note_gap(hour_at(now));
    }

    fn note_gap(&mut self, hour: u32) {
        self.note(&[Ancestor { id: GAP, was_given_up: false, promisers: Default::default() }], hour);
    }

    fn note(&mut self, ancestors: &[Ancestor], note: Note) {
        self.merge(Self(ancestors.iter().map(|&ancestor| (ancestor, note)).collect()));
    }

    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_by_key(|entry| (entry.0, hour_of(entry)));
        self.0.dedup_by(|(ancestor, later), (kept, note)| {
            if ancestor == kept {
                *note = if kept.id == GAP { *later } else { *note | *later & LEFT_BEHIND };
            }
            ancestor == kept
        });
        self.0.sort_by_key(hour_of);
    }

    /// Keeps the `latest` ancestors, and a quarter as many older ones in which a member may have been left behind.
    pub fn trim(&mut self, latest: usize) {
        let mut older = Vec::from_iter(self.0.drain(..self.0.len().saturating_sub(latest)));
        let Some(hour) = self.0.first().map(hour_of).filter(|_| !older.is_empty()) else { return };
        older.retain(|(_, note)| note & LEFT_BEHIND != 0);
        self.0.extend(older.into_iter().rev().take(latest / 4));
        self.note_gap(hour);
    }

    /// Whether a view that was drawn then cannot have been forgotten. An hour is allowed for the clocks.
    pub fn reaches_back_to(&self, drawn_at: Timestamp) -> bool {
        let gap = self.0.iter().find(|(ancestor, _)| ancestor.id == GAP);
        let gap = gap.or(self.0.first().filter(|_| self.0.len() >= CUT_SILENTLY_AT));
        gap.is_none_or(|gap| hour_of(gap) + 1 < hour_at(drawn_at))
    }

    /// Two lines can end one view differently, but one line cannot.
    pub fn find(&self, id: ViewId) -> Option<Ancestor> {
        self.0.iter().map(|&(ancestor, _)| ancestor).filter(|ancestor| ancestor.id == id).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ancestor(epoch: u64) -> Ancestor {
        let id = ViewId { epoch: Epoch(epoch), line: Line(0) };
        Ancestor { id, was_given_up: false, promisers: Default::default() }
    }

    fn hour(hours: u64) -> Timestamp {
        Timestamp(hours * MICROS_PER_HOUR)
    }

    fn noted(at: Timestamp, epochs: std::ops::Range<u64>) -> Pedigree {
        let mut pedigree = Pedigree::default();
        pedigree.add(at, &Vec::from_iter(epochs.map(ancestor)));
        pedigree
    }

    #[test]
    fn a_merge_with_a_busy_neighbour_keeps_the_recent_views_of_a_quiet_segment() {
        let mut busy = noted(hour(0), 1000..6000);
        busy.merge(noted(hour(1), 7..8));
        busy.trim(4096);
        assert_eq!(busy.0.iter().filter(|(it, _)| it.id != GAP).count(), 4096);
        assert!([7, 5999].into_iter().all(|epoch| busy.find(ancestor(epoch).id).is_some()));
    }

    #[test]
    fn a_cut_pedigree_denies_only_later_views_and_passes_that_on() {
        let mut cut = noted(hour(5), 0..100);
        assert!(cut.reaches_back_to(hour(0)));
        cut.trim(10);
        let mut merged = noted(hour(1), 200..210);
        merged.add_gap(hour(1));
        merged.merge(cut.clone());
        for pedigree in [cut, merged, noted(hour(5), 0..CUT_SILENTLY_AT as u64)] {
            assert_eq!(
                [0, 5, 6, 7].map(|at| pedigree.reaches_back_to(hour(at))),
                [false, false, false, true]
            );
        }
    }
}

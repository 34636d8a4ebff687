//! The rules by which the covers of a view follow from those of the one before.

use crate::types::transitions::ViewCause;
use crate::types::{Key, KeyRange, Timestamp};
use crate::wire::{Cover, Covers, View};

/// No further cover is put over a segment that lists this many, since its writers may have to visit all their roots.
pub(crate) const MAX_LISTED: usize = 4;

/// The changes of view in the life of a cover, in their order.
#[derive(Clone, Debug)]
pub(crate) enum CoverStep {
    /// The root's segment lists a new cover.
    Begin { range: KeyRange, root: Key, segments: u32 },
    /// Another segment of the range lists it.
    List(Cover),
    /// The root's segment lets readers rely on it. `floor` is above every write that did not lock the root.
    Open { cover: Cover, floor: Timestamp },
    /// The root's segment gives it up, whether it was open or not.
    Close(Cover),
    /// Another segment gives it up. `floor` is above every revision that the cover gave out.
    Unlist { cover: Cover, floor: Timestamp },
}

impl CoverStep {
    /// The covers of the view after `view`. Returns nothing if the step has been taken already, or is not allowed.
    pub fn applied_to(&self, view: &View) -> Option<Covers> {
        let mut covers = view.covers.clone();
        let has_room = covers.listed.len() < MAX_LISTED;
        let has_root = |cover: &Cover| view.range.contains(&cover.root);
        let lists = |cover: &Cover| view.covers.listed.contains(cover);
        match self {
            Self::Begin { range, root, segments }
                if has_room
                    && view.range.contains(root)
                    && covers.listed.iter().all(|cover| cover.range != *range) =>
            {
                let since = view.epoch.next();
                covers.listed.push(Cover {
                    range: range.clone(),
                    root: root.clone(),
                    since,
                    segments: *segments,
                });
            }
            // If the root's own segment lacks the cover, it has been closed, and must not come back.
            Self::List(cover) if has_room && !has_root(cover) && !lists(cover) => {
                covers.listed.push(cover.clone())
            }
            Self::Open { cover, floor }
                if has_root(cover) && lists(cover) && !covers.open.contains(cover) =>
            {
                covers.open.push(cover.clone());
                covers.clock_floor = covers.clock_floor.max(*floor);
            }
            Self::Close(cover) if has_root(cover) && lists(cover) => covers.retain(|other| other != cover),
            Self::Unlist { cover, floor } if !has_root(cover) && lists(cover) => {
                covers.retain(|other| other != cover);
                covers.clock_floor = covers.clock_floor.max(*floor);
            }
            _ => return None,
        }
        Some(covers)
    }

    pub(super) fn cause(&self) -> ViewCause {
        match self {
            Self::Begin { .. } | Self::List(_) => ViewCause::CoverListed,
            Self::Open { .. } => ViewCause::CoverOpened,
            Self::Close(_) => ViewCause::CoverClosed,
            Self::Unlist { .. } => ViewCause::CoverUnlisted,
        }
    }
}

impl Covers {
    pub(super) fn retain(&mut self, is_kept: impl Fn(&Cover) -> bool) {
        self.listed.retain(&is_kept);
        self.open.retain(&is_kept);
    }

    /// For one half of a split.
    pub(super) fn within(&self, half: &KeyRange) -> Covers {
        let mut covers = self.clone();
        covers.listed.retain(|cover| cover.range.overlaps(half));
        covers.open.retain(|cover| half.contains(&cover.root));
        covers
    }

    /// For a merge. A cover whose root lies in a half that does not list it has been closed. If the merged view
    /// listed it, it would seem to be opening, while other segments are already giving it up.
    pub fn of_both(left: &View, right: &View) -> Covers {
        let mut covers = left.covers.clone();
        covers
            .listed
            .extend(right.covers.listed.iter().filter(|it| !left.covers.listed.contains(it)).cloned());
        covers.open.extend(right.covers.open.iter().cloned());
        covers.clock_floor = covers.clock_floor.max(right.covers.clock_floor);
        for half in [left, right] {
            covers.retain(|cover| !half.range.contains(&cover.root) || half.covers.listed.contains(cover));
        }
        covers
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Epoch, Merging};

    fn cover() -> Cover {
        Cover { range: KeyRange::new("b", "y"), root: "x".into(), since: Epoch(2), segments: 4 }
    }

    fn view(start: &'static str, end: &'static str, listed: bool, open: bool) -> View {
        let list = |is_there: bool| if is_there { vec![cover()] } else { Vec::new() };
        let covers = Covers { listed: list(listed), open: list(open), clock_floor: Timestamp(5) };
        View {
            range: KeyRange::new(start, end),
            epoch: Epoch(3),
            members: Vec::new(),
            merging: Merging::No,
            txn_gc_ts: Default::default(),
            ancestry: Default::default(),
            covers,
        }
    }

    #[test]
    fn both_halves_of_a_split_list_a_cover_and_it_is_open_only_at_the_root() {
        let whole = view("a", "z", true, true).covers;
        for half in [view("a", "b", false, false), view("b", "m", true, false), view("m", "z", true, true)] {
            assert_eq!(whole.within(&half.range), half.covers);
        }
    }

    #[test]
    fn a_closed_cover_comes_back_neither_by_a_merge_nor_by_a_late_step() {
        let closed = view("m", "z", false, false);
        assert_eq!(Covers::of_both(&view("a", "m", true, false), &closed), closed.covers);
        assert_eq!(CoverStep::List(cover()).applied_to(&closed), None);
        assert_eq!(CoverStep::Open { cover: cover(), floor: Timestamp(9) }.applied_to(&closed), None);
    }

    #[test]
    fn a_merge_keeps_the_covers_and_the_floor_of_either_half() {
        let mut right = view("m", "z", true, true);
        right.covers.clock_floor = Timestamp(9);
        assert_eq!(Covers::of_both(&view("a", "m", true, false), &right), right.covers);
        let right = view("c", "m", true, false);
        assert_eq!(Covers::of_both(&view("a", "c", false, false), &right), right.covers);
    }
}

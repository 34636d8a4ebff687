//! What the ancestries of two views prove about them. `docs/design/membership.md` has the argument.

use std::cmp::Ordering;

use super::ancestry::Ancestor;
use super::pedigree::Pedigree;
use super::view::View;

impl View {
    /// Whether it names `earlier` among its nearest ancestors.
    pub fn follows(&self, earlier: &View) -> bool {
        self.entry_for(earlier).is_some()
    }

    pub fn entry_for(&self, earlier: &View) -> Option<Ancestor> {
        self.ancestry.ancestors().iter().copied().find(|ancestor| ancestor.accounts_for(earlier.id()))
    }

    /// Whether they share a key, and show that neither descends from the other. It is never so for two views of one line.
    pub fn contradicts(&self, other: &View) -> bool {
        let skips = |later: &View, earlier: &View| {
            let chain = later.ancestry.since_merge();
            let reaches_back = chain.last().is_some_and(|oldest| oldest.id.epoch <= earlier.epoch);
            reaches_back && chain.iter().all(|ancestor| ancestor.id != earlier.id())
        };
        self.range.overlaps(&other.range)
            && match self.epoch.cmp(&other.epoch) {
                Ordering::Equal => self.id() != other.id(),
                Ordering::Greater => skips(self, other),
                Ordering::Less => skips(other, self),
            }
    }

    /// Whether this view is the later, and only its pedigree can tell if it descends from `earlier`.
    pub fn has_lost_track_of(&self, earlier: &View) -> bool {
        self.epoch > earlier.epoch && self.range.overlaps(&earlier.range) && !self.follows(earlier)
    }

    /// Whether a recovery of disk format 10 has begun this view's line by giving up `other`, or a view that `other` has come from.
    /// It is never so in both directions.
    pub fn has_given_up(&self, other: &View, pedigree: &Pedigree) -> bool {
        let mut theirs = other
            .ancestry
            .ancestors()
            .iter()
            .take_while(|it| !it.was_given_up)
            .map(|it| it.id)
            .chain([other.id()]);
        self.ancestry.given_up_at > other.ancestry.given_up_at
            && theirs.any(|id| pedigree.find(id).is_some_and(|it| it.was_given_up))
    }

    /// Whether they are rivals, or this view has lost track of `other`.
    pub fn may_be_rival_of(&self, other: &View) -> bool {
        self.contradicts(other) || self.has_lost_track_of(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{KeyRange, Timestamp};

    fn next(parent: &View, given_up_at: Option<u64>) -> View {
        let mut view = View { epoch: parent.epoch.next(), ..parent.clone() };
        let was_given_up = given_up_at.is_some();
        view.ancestry.descend(Ancestor { id: parent.id(), was_given_up, promisers: Default::default() });
        view.ancestry.given_up_at = given_up_at.map_or(parent.ancestry.given_up_at, Timestamp);
        view.take_digest();
        view
    }

    #[test]
    fn only_the_side_that_an_operator_has_chosen_has_given_the_other_up() {
        let first = View::placeholder(KeyRange::ALL);
        let [gone_on, chosen, also_chosen] = [None, Some(9), Some(5)].map(|at| next(&first, at));
        let has_given_up = |view: &View| {
            let mut pedigree = Pedigree::default();
            pedigree.add(Timestamp::ZERO, view.ancestry.ancestors());
            [&first, &gone_on, &chosen, &also_chosen].map(|other| view.has_given_up(other, &pedigree))
        };
        assert_eq!(has_given_up(&chosen), [true, true, false, false]);
        assert_eq!(has_given_up(&gone_on), [false; 4]);
    }
}

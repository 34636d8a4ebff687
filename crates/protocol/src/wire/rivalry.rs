//! What the ancestries of two views prove about them. `docs/design/membership.md` has the argument.

use std::cmp::Ordering;

use super::ancestry::Ancestor;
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

    /// Whether they are rivals, or this view has lost track of `other`.
    pub fn may_be_rival_of(&self, other: &View) -> bool {
        self.contradicts(other) || self.has_lost_track_of(other)
    }
}

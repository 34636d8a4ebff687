//! The one range, if any, that most of a segment's readers ask for while the segment is the anchor of its writers.
//!
//! Such a page is worth sharing among its readers. Each of them needs one instant for the whole range, so a border
//! inside it would add to their work and not divide it.

use std::time::Duration;

use crate::types::KeyRange;

/// A range counts once it leads all other ranges together by this many readers. Its lead is capped at `MAX_LEAD`.
const LEAD: u8 = 8;
const MAX_LEAD: u8 = 32;
/// How long it is remembered without readers. That is long, since readers are refused in just the troubles in which
/// it matters most.
const MEMORY: Duration = Duration::from_secs(60);

/// A running majority vote, after Boyer and Moore (1991).
#[derive(Clone, Debug, Default)]
pub(crate) struct Listing {
    candidate: Option<KeyRange>,
    lead: u8,
    unread_for: Duration,
}

impl Listing {
    /// A reader has met writers in `range`. If they are anchored at a hotter segment, this range is not the busy one.
    pub fn note_read_conflict(&mut self, range: &KeyRange, is_anchored_elsewhere: bool) {
        if self.lead == 0 && !is_anchored_elsewhere {
            self.candidate = Some(range.clone());
        }
        if self.candidate.as_ref() == Some(range) && !is_anchored_elsewhere {
            self.lead = MAX_LEAD.min(self.lead + 1);
            self.unread_for = Duration::ZERO;
        } else {
            self.lead = self.lead.saturating_sub(1);
        }
    }

    pub fn range(&self) -> Option<&KeyRange> {
        self.candidate.as_ref().filter(|_| self.lead >= LEAD)
    }

    pub(super) fn tick(&mut self, elapsed: Duration) {
        self.unread_for += elapsed;
        if self.unread_for > MEMORY {
            *self = Self::default();
        }
    }

    pub(super) fn narrow(&mut self, range: &KeyRange) {
        match &mut self.candidate {
            Some(candidate) if candidate.overlaps(range) => *candidate = candidate.intersect(range),
            _ => *self = Self::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_the_range_of_most_readers_until_they_stay_away_or_another_segment_anchors_its_writers() {
        let (popular, mut listing) = (KeyRange::new("b", "c"), Listing::default());
        let cursor = |n: u32| KeyRange::new(format!("a{n}"), "z");
        (0..100).for_each(|n| listing.note_read_conflict(&cursor(n), false));
        assert_eq!(listing.range(), None);
        (0..100).for_each(|n| {
            listing.note_read_conflict(&if n % 3 == 0 { cursor(n) } else { popular.clone() }, false)
        });
        assert_eq!(listing.range(), Some(&popular));

        let mut unread = listing.clone();
        unread.tick(2 * MEMORY);
        (0..MAX_LEAD).for_each(|_| listing.note_read_conflict(&popular, true));
        assert_eq!((unread.range(), listing.range()), (None, None));
    }
}

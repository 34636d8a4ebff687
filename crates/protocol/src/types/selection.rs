//! Filters, and orders other than that of keys. They apply to all that a read has found.

use std::cmp::Ordering;

use super::api::{Entry, Page, Selection, SortField};
use super::keys::Direction;
use super::time::Timestamp;

impl Selection {
    /// For a page of an answer, whose timestamps are final.
    pub fn apply(&self, page: &mut Page) {
        self.prune(page, |_| true);
        page.entries.sort_by(|one, other| self.compare(one, other));
    }

    /// Removes what [`Self::apply`] is sure to. A timestamp that is not yet final has its place in the order, but may lie on either side of a bound.
    pub(crate) fn prune(&self, page: &mut Page, is_final: impl Fn(Timestamp) -> bool) {
        let admits = |entry: &Entry, in_doubt: bool| {
            [(&self.created, entry.created), (&self.modified, entry.modified)].iter().all(|(bounds, at)| {
                if is_final(*at) { bounds.contains(&at.0.cast_signed()) } else { in_doubt }
            })
        };
        let entries = &mut page.entries;
        entries.retain(|entry| admits(entry, true));
        let mut sure = Vec::from_iter((0..entries.len()).filter(|&place| admits(&entries[place], false)));
        if let Some(limit) = self.limit.filter(|&limit| limit < sure.len()) {
            sure.select_nth_unstable_by(limit, |&a, &b| {
                self.compare(&entries[a], &entries[b]).then(a.cmp(&b))
            });
            let mut stays = vec![true; entries.len()];
            sure[limit..].iter().for_each(|&place| stays[place] = false);
            let mut stays = stays.into_iter();
            entries.retain(|_| stays.next() == Some(true));
            page.more = true;
        }
        entries.shrink_to_fit();
    }

    fn compare(&self, one: &Entry, other: &Entry) -> Ordering {
        let Some((field, direction)) = self.order else { return Ordering::Equal };
        let ascending = match field {
            SortField::Generation => one.generation.cmp(&other.generation),
            SortField::Created => one.created.cmp(&other.created),
            SortField::Modified => one.modified.cmp(&other.modified),
            SortField::Value => one.value.cmp(&other.value),
        };
        if direction == Direction::Descending { ascending.reverse() } else { ascending }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::LeaseId;

    #[test]
    fn pruning_before_the_commit_changes_no_answer() {
        const COMMIT: u64 = 6;
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let fields = [SortField::Generation, SortField::Created, SortField::Modified, SortField::Value];
            let order = rng.choice(fields).zip(rng.choice([Direction::Ascending, Direction::Descending]));
            let selection = Selection {
                created: rng.i64(0..4)..=rng.i64(3..9),
                modified: rng.i64(0..8)..=rng.i64(3..9),
                order: order.filter(|_| rng.u8(..5) > 0),
                limit: rng.bool().then(|| rng.usize(1..4)),
            };
            let entries = Vec::from_iter((0..rng.u8(..12)).map(|key| Entry {
                key: vec![key].into(),
                value: vec![rng.u8(..4)].into(),
                created: Timestamp(rng.u64(1..=COMMIT)),
                modified: Timestamp(rng.u64(1..=COMMIT)),
                generation: rng.u64(1..4),
                lease: LeaseId::NONE,
            }));
            let mut expected = entries.clone();
            expected.retain(|it| selection.created.contains(&it.created.0.cast_signed()));
            expected.retain(|it| selection.modified.contains(&it.modified.0.cast_signed()));
            expected.sort_by(|one, other| selection.compare(one, other));
            let more = selection.limit.is_some_and(|limit| expected.len() > limit);
            expected.truncate(selection.limit.unwrap_or(usize::MAX));

            let mut page = Page { entries, ..Page::default() };
            selection.prune(&mut page, |at| at.0 < COMMIT);
            selection.apply(&mut page);
            assert_eq!((page.entries, page.more), (expected, more), "{selection:?}");
        }
    }
}

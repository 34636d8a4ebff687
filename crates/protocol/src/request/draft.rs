//! What a transaction has written so far, and what that leaves of the rows that it has read.
//!
//! A thousand operations may name the same large range, so none of them may go through all its rows, or through all the
//! deletions in it. The writes are therefore also kept as *spans*: disjoint ranges in which the stored rows no longer
//! count. There are only about two for each operation, and the rows between them are found by binary search.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::guard::Guard;
use crate::types::{Direction, End, Key, KeyRange};
use crate::wire::{RangeWrite, Row};

#[derive(Clone, Debug)]
struct DraftSpan {
    end: End,
    /// In key order. It includes every key whose stored row the span has deleted.
    deleted: Vec<Key>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Draft {
    rows: BTreeMap<Key, Row>,
    /// The keys of those rows that are no tombstones.
    live: BTreeSet<Key>,
    /// By their first keys. Every row lies in one.
    spans: BTreeMap<Key, DraftSpan>,
    /// No other operation touches these.
    pub ranges: Vec<RangeWrite>,
    /// What must be unchanged for all this to be committed. It includes the range of each drop.
    pub guards: BTreeSet<Guard>,
}

impl Draft {
    pub fn rows(&self) -> &BTreeMap<Key, Row> {
        &self.rows
    }

    pub fn into_rows(self) -> impl Iterator<Item = Row> {
        self.rows.into_values()
    }

    pub fn write(&mut self, row: Row) {
        let key = &row.key;
        let span = match self.spans.range_mut::<Key, _>(..=key).next_back() {
            Some((_, span)) if span.end.is_above(key) => span,
            _ => {
                let span = DraftSpan { end: KeyRange::single(key).end, deleted: Vec::new() };
                self.spans.entry(key.clone()).or_insert(span)
            }
        };
        if row.version.is_live() {
            self.live.insert(key.clone());
        } else {
            self.live.remove(key);
            // A span that lists anything has listed all its stored rows.
            if span.deleted.is_empty() {
                span.deleted.push(key.clone());
            }
        }
        self.rows.insert(key.clone(), row);
    }

    /// Takes a tombstone for every row that is live in `range`, in key order.
    pub fn clear(&mut self, range: &KeyRange, tombstones: Vec<Row>) {
        for gap in self.gaps_in(range) {
            let deleted = gap.slice_of(&tombstones, |row| &row.key).iter().map(|row| row.key.clone());
            self.spans.insert(gap.start, DraftSpan { end: gap.end, deleted: deleted.collect() });
        }
        tombstones.into_iter().for_each(|row| self.write(row));
    }

    /// How many spans an operation on `range` has to look at. If there are none, the stored rows are all there is.
    pub fn count_spans_in(&self, range: &KeyRange) -> usize {
        self.spans_in(range).count()
    }

    /// At least as many as the stored rows in `range` that have been deleted, and at most one more for each write.
    pub fn count_deleted_in(&self, range: &KeyRange) -> usize {
        self.spans_in(range).map(|(_, span)| range.slice_of(&span.deleted, |key| key).len()).sum()
    }

    /// The first `most` live rows of `range` once the writes are laid over `stored`, and how many there are in all. The
    /// stored rows must be live, and in key order.
    pub fn lay_over(
        &self,
        stored: &[&Row],
        range: &KeyRange,
        direction: Direction,
        most: usize,
    ) -> (Vec<Row>, usize) {
        let mut runs: Vec<&[&Row]> = Vec::new();
        let written: Vec<&Row> =
            self.live.range::<Key, _>(range.bounds()).map(|key| &self.rows[key]).collect();
        let mut rest = &written[..];
        for gap in self.gaps_in(range) {
            let below = rest.iter().take_while(|row| row.key < gap.start).count();
            runs.extend(rest.split_off(..below));
            runs.push(gap.slice_of(stored, |row| &row.key));
        }
        runs.push(rest);
        let count = runs.iter().map(|run| run.len()).sum();
        let all = runs.into_iter().flatten().copied();
        let rows = match direction {
            Direction::Ascending => all.take(most).cloned().collect(),
            Direction::Descending => all.rev().take(most).cloned().collect(),
        };
        (rows, count)
    }

    fn spans_in<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = (&'a Key, &'a DraftSpan)> {
        let before = self.spans.range::<Key, _>(..&range.start).next_back();
        let reaching_in = before.filter(|(_, span)| span.end.is_above(&range.start));
        reaching_in.into_iter().chain(self.spans.range::<Key, _>(range.bounds()))
    }

    /// The pieces of `range` that no span covers, in key order.
    fn gaps_in(&self, range: &KeyRange) -> Vec<KeyRange> {
        let mut gaps = Vec::new();
        let mut next = Some(&range.start);
        for (start, span) in self.spans_in(range) {
            gaps.extend(next.map(|next| KeyRange::new(next.clone(), start.clone())));
            next = span.end.key();
        }
        gaps.extend(next.map(|next| KeyRange { start: next.clone(), end: range.end.clone() }));
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{LeaseId, Timestamp, Value};
    use crate::wire::Version;

    fn row(key: Key, generation: u64) -> Row {
        let version = Version {
            at: Timestamp(1),
            created: Timestamp(1),
            generation,
            lease: LeaseId::NONE,
            is_packed: false,
        };
        Row { key, version, value: Value::new() }
    }

    /// Some of these keys follow each other directly.
    fn any_key(rng: &mut fastrand::Rng) -> Key {
        (0..rng.usize(0..4)).map(|_| rng.u8(0..3)).collect()
    }

    fn any_range(rng: &mut fastrand::Rng) -> KeyRange {
        match rng.u8(0..6) {
            0 => KeyRange::single(&any_key(rng)),
            1 => KeyRange { start: any_key(rng), end: End::Open },
            _ => KeyRange::new(any_key(rng), any_key(rng)),
        }
    }

    #[test]
    fn it_agrees_with_a_plain_map() {
        for seed in 0..2000 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let before: BTreeMap<Key, Row> =
                (0..rng.usize(0..40)).map(|_| any_key(rng)).map(|key| (key.clone(), row(key, 1))).collect();
            let stored: Vec<&Row> = before.values().collect();
            let (mut draft, mut model) = (Draft::default(), before.clone());
            for generation in 2..20 {
                let (key, range) = (any_key(rng), any_range(rng));
                let live_in = |model: &BTreeMap<Key, Row>, range: &KeyRange| -> Vec<Row> {
                    let rows = model.values().filter(|row| row.version.is_live() && range.contains(&row.key));
                    rows.cloned().collect()
                };
                if rng.u8(0..4) == 0 {
                    let doomed: Vec<Row> =
                        live_in(&model, &range).into_iter().map(|old| row(old.key, 0)).collect();
                    model.extend(doomed.iter().map(|row| (row.key.clone(), row.clone())));
                    draft.clear(&range, doomed);
                } else {
                    let written = row(key.clone(), if rng.bool() { generation } else { 0 });
                    model.insert(key, written.clone());
                    draft.write(written);
                }

                let (range, most) = (any_range(rng), rng.usize(0..30));
                let mut expected = live_in(&model, &range);
                let direction = if rng.bool() { Direction::Ascending } else { Direction::Descending };
                expected.sort_by(|a, b| direction.order(&a.key, &b.key));
                let (rows, count) = draft.lay_over(&stored, &range, direction, most);
                assert_eq!(count, expected.len(), "seed {seed}");
                let entries =
                    |rows: Vec<Row>| rows.into_iter().take(most).map(Row::into_entry).collect::<Vec<_>>();
                assert!(rows.len() <= most && entries(rows) == entries(expected), "seed {seed}");
                let is_deleted = |key: &&Key| range.contains(key) && !model[*key].version.is_live();
                assert!(
                    draft.count_deleted_in(&range) >= before.keys().filter(is_deleted).count(),
                    "seed {seed}"
                );
                let is_written = draft.rows().keys().any(|key| range.contains(key));
                assert!(!is_written || draft.count_spans_in(&range) > 0, "seed {seed}");
            }
        }
    }
}

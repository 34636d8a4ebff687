//! What the guard "unchanged since" covers: every key that its own transaction names, and no other.
//!
//! Replicas check a guard along with the reads that a commit validates, or as the revision of a drop. A key that the transaction
//! may neither read nor drop is therefore given a condition that is always true.

use std::collections::{BTreeMap, BTreeSet};

use super::api::{Condition, Operand, Operation, Relation, Transaction, UNGUARDED};
use super::keys::{End, Key, KeyRange};
use super::time::Timestamp;

/// Nothing in the range may have been written or deleted after the timestamp.
pub(crate) type Guard = (KeyRange, Timestamp);

impl Transaction {
    /// The guard comes last, so that the other operations keep their places among the effects.
    pub fn guarded(mut self, since: Timestamp) -> Self {
        if since >= UNGUARDED {
            return self;
        }
        let mut unread = BTreeSet::new();
        if self.may_write() {
            let doubtful = self.then.iter().filter(|operation| !operation.checks_all_it_names());
            doubtful.chain(&self.otherwise).for_each(|operation| operation.add_names(&mut unread));
        }
        self.conditions.iter().for_each(|condition| _ = unread.remove(&condition.range));
        let is_anything =
            |range| Condition { range, relation: Relation::Greater, operand: Operand::Generation(-1) };
        self.conditions.extend(unread.into_iter().filter(|range| !range.is_empty()).map(is_anything));
        self.then.push(Operation::UnchangedSince(since));
        self
    }

    /// Adds the ranges in its conditions and in both branches.
    pub(crate) fn add_names(&self, ranges: &mut BTreeSet<KeyRange>) {
        ranges.extend(self.conditions.iter().map(|condition| condition.range.clone()));
        self.then.iter().chain(&self.otherwise).for_each(|operation| operation.add_names(ranges));
    }
}

impl Operation {
    /// Whether, if it runs, the replicas are sure to check all of its keys.
    fn checks_all_it_names(&self) -> bool {
        match self {
            Self::Read(read) | Self::ReadAndPinFirst(read, _) => read.limit.is_none() && read.is_of_present(),
            Self::Nested(_) | Self::Record { .. } => false,
            Self::Put { .. }
            | Self::Update { .. }
            | Self::Atomic { .. }
            | Self::Delete { .. }
            | Self::DropRange { .. }
            | Self::Load(_)
            | Self::UnchangedSince(_) => true,
        }
    }

    fn add_names(&self, ranges: &mut BTreeSet<KeyRange>) {
        ranges.insert(match self {
            Self::Read(read) | Self::ReadAndPinFirst(read, _) => read.range.clone(),
            Self::Delete { range } | Self::DropRange { range, .. } => range.clone(),
            Self::Put { key, .. } | Self::Update { key, .. } | Self::Atomic { key, .. } => {
                KeyRange::single(key)
            }
            Self::Load(file) => file.range(),
            Self::UnchangedSince(_) => return,
            Self::Nested(transaction) | Self::Record { transaction, .. } => {
                return transaction.add_names(ranges);
            }
        });
    }
}

/// Cuts the key space into as few zones as will give all the `reads` in each the same guard, or none. A key has the strictest of
/// the guards that cover it.
pub(crate) fn zones<'a>(
    guards: &'a BTreeSet<Guard>,
    reads: impl Iterator<Item = &'a KeyRange>,
) -> Vec<(KeyRange, Option<Timestamp>)> {
    // A read counts as a guard that is looser than any other, and so comes last among those that are open.
    const READ: Timestamp = Timestamp::MAX;
    let guards = guards.iter().filter(|(_, since)| *since < UNGUARDED).map(|(range, since)| (range, *since));
    let ranges = guards.chain(reads.map(|range| (range, READ)));
    let mut borders = BTreeMap::<&Key, Vec<_>>::new();
    for (index, (range, since)) in ranges.filter(|(range, _)| !range.is_empty()).enumerate() {
        for border in [&range.start].into_iter().chain(range.end.key()) {
            borders.entry(border).or_default().push((since, index));
        }
    }
    let (mut open, mut zones) = (BTreeSet::new(), Vec::<(KeyRange, _)>::new());
    for (border, crossed) in borders {
        crossed.into_iter().for_each(|range| _ = open.remove(&range) || open.insert(range));
        let (Some(&(strictest, _)), Some((READ, _))) = (open.first(), open.last()) else { continue };
        let since = Some(strictest).filter(|&since| since != READ);
        match zones.last_mut() {
            None => zones.push((KeyRange::ALL, since)),
            Some((zone, former)) if *former != since => {
                zone.end = End::Before(border.clone());
                zones.push((KeyRange { start: border.clone(), end: End::Open }, since));
            }
            Some(_) => {}
        }
    }
    zones
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Read;

    fn get(key: &str) -> Operation {
        Operation::Read(Read::of(KeyRange::single(key.as_bytes())))
    }

    #[test]
    fn both_branches_of_a_nested_transaction_are_compared_and_nothing_twice() {
        let compare = |key: &str| Condition {
            range: KeyRange::single(key.as_bytes()),
            relation: Relation::Equal,
            operand: Operand::Modified(0),
        };
        let nested = |[a, b, c]: [&str; 3]| {
            Operation::Nested(Transaction {
                conditions: vec![compare(a)],
                then: vec![get(b)],
                otherwise: vec![get(c)],
            })
        };
        let put = Operation::Put { key: "written".into(), value: "".into() };
        let (then, otherwise) = (vec![put, nested(["b", "c", "d"])], vec![get("a"), nested(["d", "e", "f"])]);
        let guarded = Transaction { conditions: vec![compare("a")], then, otherwise }.guarded(Timestamp(1));
        let compared = guarded.conditions.iter().map(|it| &it.range.start[..]);
        assert_eq!(Vec::from_iter(compared).concat(), b"abcdef");
    }

    #[test]
    fn each_key_that_is_read_lies_in_a_zone_with_the_strictest_of_its_own_guards() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let mut range = || KeyRange::new(vec![rng.u8(..8)], vec![rng.u8(..8)]);
            let reads = [range(), range(), range()];
            let guards = BTreeSet::from([1, 2, 2].map(|since| (range(), Timestamp(since))));
            let zones = zones(&guards, reads.iter());
            assert!(zones.windows(2).all(|pair| pair[0].1 != pair[1].1), "{zones:?}");
            for key in (0..8).map(|key| [key]).filter(|key| reads.iter().any(|read| read.contains(key))) {
                let own = guards.iter().filter(|(range, _)| range.contains(&key)).map(|it| it.1).min();
                let found = zones.iter().filter(|(zone, _)| zone.contains(&key)).map(|it| it.1);
                assert_eq!(Vec::from_iter(found), [own], "{guards:?} {reads:?}");
            }
        }
    }
}

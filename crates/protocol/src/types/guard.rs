//! Puts all the keys that a transaction names under the guard "unchanged since".
//!
//! Replicas check the guard along with the reads that a commit validates. A key that the transaction may leave unread is
//! therefore given a condition that is always true.

use std::collections::BTreeSet;

use super::api::{Condition, Operand, Operation, Relation, Transaction};
use super::keys::KeyRange;
use super::time::Timestamp;

impl Transaction {
    /// The guard comes last, so that the other operations keep their places among the effects.
    pub fn guarded(mut self, since: Timestamp) -> Self {
        let mut unread = BTreeSet::new();
        if self.may_write() {
            let doubtful = self.then.iter().filter(|operation| may_leave_keys_unread(operation));
            doubtful.chain(&self.otherwise).for_each(|operation| add_ranges(operation, &mut unread));
        }
        self.conditions.iter().for_each(|condition| _ = unread.remove(&condition.range));
        let is_anything =
            |range| Condition { range, relation: Relation::Greater, operand: Operand::Generation(-1) };
        self.conditions.extend(unread.into_iter().filter(|range| !range.is_empty()).map(is_anything));
        self.then.push(Operation::UnchangedSince(since));
        self
    }
}

fn may_leave_keys_unread(operation: &Operation) -> bool {
    match operation {
        Operation::Read(read) | Operation::ReadAndPinFirst(read, _) => {
            read.limit.is_some() || !read.is_of_present()
        }
        Operation::Nested(_) | Operation::Record { .. } => true,
        _ => false,
    }
}

fn add_ranges(operation: &Operation, ranges: &mut BTreeSet<KeyRange>) {
    let range = match operation {
        Operation::Read(read) | Operation::ReadAndPinFirst(read, _) => read.range.clone(),
        Operation::Delete { range } | Operation::DropRange { range, .. } => range.clone(),
        Operation::Put { key, .. } | Operation::Update { key, .. } | Operation::Atomic { key, .. } => {
            KeyRange::single(key)
        }
        Operation::Load(file) => file.range(),
        Operation::UnchangedSince(_) => return,
        Operation::Nested(transaction) | Operation::Record { transaction, .. } => {
            ranges.extend(transaction.conditions.iter().map(|condition| condition.range.clone()));
            return transaction
                .then
                .iter()
                .chain(&transaction.otherwise)
                .for_each(|it| add_ranges(it, ranges));
        }
    };
    ranges.insert(range);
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
}

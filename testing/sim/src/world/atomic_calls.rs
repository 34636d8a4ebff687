//! The checker's atomic writes as transactions.

use torc_checker::atomics::{Change, Step};
use torc_protocol::api::{Condition, Operand, Operation, Relation, Transaction};
use torc_protocol::atomic::Atomic;
use torc_protocol::keys::KeyRange;

pub(super) fn transaction(change: Change) -> Transaction {
    let operation = |(key, step): (String, Step)| {
        let atomic = match step {
            Step::Add(amount) => Atomic::Add(amount),
            Step::Min(bound) => Atomic::Min(bound),
            Step::Max(bound) => Atomic::Max(bound),
            Step::Append(tail) => Atomic::Append(tail.into()),
            Step::PutNext(value) => Atomic::PutNext(value.into()),
        };
        Operation::Atomic { key: key.into(), atomic }
    };
    let operations = change.steps.into_iter().map(operation).collect();
    if !change.is_nested {
        return Transaction { then: operations, ..Transaction::default() };
    }
    let range = KeyRange::single(change.folder.log().as_bytes());
    let never = Condition { range, relation: Relation::Less, operand: Operand::Generation(0) };
    Operation::Nested(Transaction { conditions: vec![never], then: Vec::new(), otherwise: operations }).into()
}

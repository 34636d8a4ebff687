//! Makes it known that a client library's recipe relies on a waiter's key.
//!
//! The recipes create their key unless it exists. If it does, they adopt it without writing, and may never look at it
//! again. So a transaction that might put such a key pins it, whichever branch runs.

use std::collections::BTreeSet;

use torc_protocol::api::{Condition, Effect, LeaseId, Operand, Operation, Outcome, Relation, Transaction};
use torc_protocol::keys::{Key, KeyRange, Value};

/// The rows with the claims on the keys that a client's transaction may adopt. There are usually none.
pub struct Adoptions(BTreeSet<Key>);

impl Adoptions {
    pub fn of(transaction: &Transaction) -> Self {
        let mut adoptions = Self(BTreeSet::new());
        adoptions.gather(transaction, false);
        adoptions
    }

    /// A put that is sure to run is left out, since it pins the key by raising its generation.
    fn gather(&mut self, transaction: &Transaction, is_conditional: bool) {
        let is_conditional = is_conditional || !transaction.conditions.is_empty();
        for operation in transaction.then.iter().chain(&transaction.otherwise) {
            match operation {
                Operation::Nested(nested) => self.gather(nested, is_conditional),
                Operation::Update { key, lease: Some(lease), .. }
                    if is_conditional && is_waiter(key, *lease) =>
                {
                    self.0.insert(lease.attachment(key));
                }
                _ => {}
            }
        }
    }

    /// The pins come first, so that a row stays deleted if the transaction deletes its key.
    pub fn pin_before(&self, transaction: Transaction) -> Transaction {
        if self.0.is_empty() {
            return transaction;
        }
        let then = self.0.iter().map(pin).chain([Operation::Nested(transaction)]).collect();
        Transaction { then, ..Transaction::default() }
    }

    /// Takes the outcome of the client's own transaction out of that of [`Self::pin_before`].
    pub fn own_outcome(&self, mut outcome: Outcome) -> Outcome {
        if self.0.is_empty() {
            return outcome;
        }
        let Some(Effect::Nested(own)) = outcome.effects.pop() else { unreachable!("it was put last") };
        own
    }
}

pub fn is_waiter(key: &[u8], lease: LeaseId) -> bool {
    lease != LeaseId::NONE && key.ends_with(key_suffix(lease).as_bytes())
}

/// Writes nothing if the row is absent, or empty already.
pub fn pin(row: &Key) -> Operation {
    let has_claims = Condition {
        range: KeyRange::single(row),
        relation: Relation::NotEqual,
        operand: Operand::Value(Value::new()),
    };
    let then = vec![Operation::Put { key: row.clone(), value: Value::new() }];
    Operation::Nested(Transaction { conditions: vec![has_claims], then, otherwise: Vec::new() })
}

/// What follows the queue's name in a waiter's key.
pub(super) fn key_suffix(LeaseId(lease): LeaseId) -> String {
    let sign = if lease < 0 { "-" } else { "" };
    format!("/{sign}{:x}", lease.unsigned_abs())
}

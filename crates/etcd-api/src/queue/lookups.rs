//! Pins the waiters' keys that a transaction with writes asks for, by name or as the first of a queue.
//!
//! A read alone is pinned afterwards, and repeated if its key has gone meanwhile. A write cannot be repeated, so here each
//! branch pins its keys itself.

use std::collections::BTreeMap;

use torc_protocol::api::{Condition, LeaseId, Operand, Operation, Outcome, Read, Relation, Transaction};
use torc_protocol::keys::{Key, KeyRange};

use super::adoption::{is_waiter, pin};
use crate::rights::Rights;
use crate::translate::Call;

/// The keys that are named like a waiter's, with the leases that they are named after. There are usually none.
#[derive(Default)]
pub struct Lookups {
    then: BTreeMap<Key, LeaseId>,
    otherwise: BTreeMap<Key, LeaseId>,
}

impl Lookups {
    pub fn of(transaction: &Transaction) -> Self {
        let mut lookups = Self::default();
        if transaction.may_write() {
            gather(&transaction.then, &mut lookups.then);
            gather(&transaction.otherwise, &mut lookups.otherwise);
        }
        lookups
    }

    /// The pins come first, so that a row stays deleted if the branch deletes its key. They are one operation whatever the
    /// client's rights are, since a named request may be repeated with another certificate.
    pub fn pin_before(&self, mut transaction: Transaction, rights: &Rights) -> Transaction {
        for (keys, branch) in
            [(&self.then, &mut transaction.then), (&self.otherwise, &mut transaction.otherwise)]
        {
            if !keys.is_empty() {
                let own = keys.iter().filter(|(key, _)| rights.may_write(&KeyRange::single(key)));
                let then = own.map(|(key, &lease)| pin_if_waiter(key, lease)).collect();
                branch.insert(0, Operation::Nested(Transaction { then, ..Transaction::default() }));
            }
        }
        transaction
    }

    /// Takes the effect of the pins out of the outcome of [`Self::pin_before`].
    pub fn own_outcome(&self, mut outcome: Outcome) -> Outcome {
        let keys = if outcome.conditions_held { &self.then } else { &self.otherwise };
        if !keys.is_empty() {
            outcome.effects.remove(0);
        }
        outcome
    }
}

/// Gives the transaction of `call` with pins for the first keys that it asks for. Whoever joins a queue has a key of their own,
/// and the libraries ask for the first whenever they join, so that pins nothing.
pub fn pin_fronts(call: &impl Call, plain: Transaction, rights: &Rights) -> Transaction {
    if !plain.may_write() {
        return plain;
    }
    let pinnable = |queue: &KeyRange| {
        if joins(&plain, queue) {
            return Vec::new();
        }
        rights.writable().iter().filter(|range| range.overlaps(queue)).cloned().collect()
    };
    call.pinning_transaction(&pinnable).unwrap_or(plain)
}

fn joins(transaction: &Transaction, queue: &KeyRange) -> bool {
    transaction.then.iter().chain(&transaction.otherwise).any(|operation| match operation {
        Operation::Nested(nested) => joins(nested, queue),
        Operation::Update { key, lease: Some(lease), .. } => queue.contains(key) && is_waiter(key, *lease),
        _ => false,
    })
}

fn gather(branch: &[Operation], keys: &mut BTreeMap<Key, LeaseId>) {
    for operation in branch {
        match operation {
            Operation::Nested(nested) => {
                gather(&nested.then, keys);
                gather(&nested.otherwise, keys);
            }
            Operation::Read(read @ Read { range, .. }) if read.is_of_present() => {
                keys.extend(range.only_key().and_then(|key| Some((key.clone(), lease_in_name(key)?))));
            }
            _ => {}
        }
    }
}

fn lease_in_name(key: &[u8]) -> Option<LeaseId> {
    let digits = str::from_utf8(key.rsplit(|&byte| byte == b'/').next()?).ok()?;
    Some(LeaseId(i64::from_str_radix(digits, 16).ok()?)).filter(|&lease| is_waiter(key, lease))
}

/// Many an ordinary key is named like a waiter's, and must not need the leases' rows. So the pin is in the second branch,
/// for which nothing is read ahead.
fn pin_if_waiter(key: &Key, lease: LeaseId) -> Operation {
    let is_ordinary = Condition {
        range: KeyRange::single(key),
        relation: Relation::NotEqual,
        operand: Operand::Lease(lease),
    };
    let otherwise = vec![pin(&lease.attachment(key))];
    Operation::Nested(Transaction { conditions: vec![is_ordinary], then: Vec::new(), otherwise })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::queue::adoption::key_suffix;

    #[test]
    fn a_waiters_name_gives_its_lease() {
        for lease in [1, -8, 0xabc, i64::MAX, i64::MIN].map(LeaseId) {
            assert_eq!(lease_in_name(format!("a/b{}", key_suffix(lease)).as_bytes()), Some(lease));
        }
        for key in ["abc", "a/", "a/0", "a/0b", "a/+b", "a/B", "a/b/x"] {
            assert_eq!(lease_in_name(key.as_bytes()), None, "{key}");
        }
    }
}

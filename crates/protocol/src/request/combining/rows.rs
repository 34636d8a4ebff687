//! What a combiner believes to be stored. It plans a batch on that, and the locks then show what is true.

use std::collections::BTreeMap;

use crate::read::Facts;
use crate::types::{Condition, Key, Operand, Operation, Relation, Timestamp, Transaction, Value};
use crate::wire::{Row, Version, size_of_row};

/// Beyond this, only the rows of the present batch are kept.
const MAX_BYTES: usize = 1 << 20;

#[derive(Clone, Debug)]
pub(super) struct BelievedRow {
    pub version: Version,
    /// It is never a guess: this is what the key had at `version.at`.
    pub value: Option<Value>,
}

/// A key that is not here is believed to be absent.
#[derive(Debug, Default)]
pub(super) struct BelievedRows {
    rows: BTreeMap<Key, BelievedRow>,
    added_bytes: usize,
}

impl BelievedRows {
    pub fn get(&self, key: &Key) -> Option<&BelievedRow> {
        self.rows.get(key)
    }

    pub fn insert(&mut self, key: Key, row: BelievedRow) {
        self.added_bytes += size_of_row(&key, row.value.as_deref().unwrap_or_default()) + size_of_val(&row);
        self.rows.insert(key, row);
    }

    pub fn trim(&mut self, is_needed: impl Fn(&Key) -> bool) {
        if self.added_bytes > MAX_BYTES {
            self.rows.retain(|key, _| is_needed(key));
            self.added_bytes = 0;
        }
    }

    /// Guesses that the client knows better: that its conditions hold, and that what it deletes is there.
    pub fn guess_from(&mut self, transaction: &Transaction) {
        for level in transaction.levels() {
            for Condition { range, relation, operand } in &level.conditions {
                let least = |operand: i64| match relation {
                    Relation::Equal => operand,
                    Relation::Greater | Relation::NotEqual => operand.saturating_add(1),
                    Relation::Less => 0,
                };
                match *operand {
                    Operand::Created(at) | Operand::Modified(at) => self.guess(&range.start, least(at), 1),
                    Operand::Generation(generation) => self.guess(&range.start, 1, least(generation)),
                    Operand::Lease(_) | Operand::Value(_) => {}
                }
            }
            for operation in &level.then {
                if let Operation::Delete { range } = operation {
                    self.guess(&range.start, 1, 1);
                }
            }
        }
    }

    fn guess(&mut self, key: &Key, at: i64, generation: i64) {
        if at > 0 && generation > 0 && self.get(key).is_none_or(|row| row.version.at.0.cast_signed() < at) {
            let at = Timestamp(at.cast_unsigned());
            let version =
                Version { created: at, generation: generation.cast_unsigned(), ..Version::tombstone(at) };
            self.insert(key.clone(), BelievedRow { version, value: None });
        }
    }

    /// Takes in what a lock has found. Returns whether that is news.
    pub fn correct(&mut self, key: &Key, found: Option<Version>) -> bool {
        let found = found.map(|version| Version { is_packed: false, ..version });
        let is_news = self.get(key).map(|row| row.version) != found;
        match found {
            Some(version) if is_news => self.insert(key.clone(), BelievedRow { version, value: None }),
            None if is_news => _ = self.rows.remove(key),
            _ => {}
        }
        is_news
    }

    pub fn add_values(&mut self, facts: Facts) {
        for Row { key, version, value } in facts.into_values().flat_map(|seen| seen.rows) {
            if self.get(&key).is_some_and(|row| row.version == version) {
                self.insert(key, BelievedRow { version, value: Some(value) });
            }
        }
    }
}

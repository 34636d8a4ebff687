//! The two kinds of request that the site makes, and their form in the protocol's API.

use std::ops::Range;

use torc_protocol::api::{Condition, Operand, Operation, Read, Relation, Transaction};
use torc_protocol::keys::{Direction, Value};
use torc_protocol::time::Timestamp;

use super::keys::SiteKey;
use crate::dice::Dice;

#[derive(Clone, Debug)]
pub struct Query {
    pub range: Range<SiteKey>,
    pub direction: Direction,
    pub limit: Option<usize>,
    /// Without one, it reads the present.
    pub at: Option<Timestamp>,
}

impl Query {
    pub fn get(key: SiteKey) -> Self {
        Self { range: key.alone(), direction: Direction::Ascending, limit: None, at: None }
    }

    pub fn page(range: Range<SiteKey>, direction: Direction, limit: usize) -> Self {
        Self { range, direction, limit: Some(limit), at: None }
    }

    /// The page that follows the entry `last`, in the snapshot `at`.
    pub fn after(&self, last: SiteKey, at: Timestamp) -> Self {
        let range = match self.direction {
            Direction::Ascending => last.next()..self.range.end,
            Direction::Descending => self.range.start..last,
        };
        Self { range, at: Some(at), ..*self }
    }

    pub fn transaction(&self) -> Transaction {
        let range = SiteKey::encode_range(&self.range);
        let read = Read { direction: self.direction, limit: self.limit, at: self.at, ..Read::of(range) };
        Operation::Read(read).into()
    }
}

#[derive(Clone, Debug, Default)]
pub struct Update {
    /// It takes effect only if this key was last written at this timestamp.
    pub if_unchanged: Option<(SiteKey, Timestamp)>,
    /// Each key with the length of its value.
    pub puts: Vec<(SiteKey, usize)>,
    /// A short range, since the check goes through every key that it could hold.
    pub delete: Option<Range<SiteKey>>,
}

impl Update {
    pub fn of(puts: Vec<(SiteKey, usize)>) -> Self {
        Self { puts, ..Self::default() }
    }

    /// Every value begins with `number`, so that a reader can tell which update wrote it.
    pub fn transaction(&self, number: u32) -> Transaction {
        let mut transaction = Transaction::default();
        if let Some((key, modified)) = self.if_unchanged {
            transaction.conditions.push(Condition {
                range: SiteKey::encode_range(&key.alone()),
                relation: Relation::Equal,
                operand: Operand::Modified(modified.0.cast_signed()),
            });
        }
        // Random letters compress about as well as short prose.
        let mut letters = Dice::new(number.into());
        for &(key, length) in &self.puts {
            let mut value = number.to_be_bytes().to_vec();
            value.resize_with(length, || b'a' + letters.among(0..=25) as u8);
            transaction.then.push(Operation::Put { key: key.encode(), value: Value::from(value) });
        }
        if let Some(range) = &self.delete {
            transaction
                .then
                .push(Operation::DropRange { range: SiteKey::encode_range(range), since: Timestamp::MAX });
        }
        transaction
    }

    /// The number of the update that wrote this value.
    pub fn number_in(value: &[u8]) -> Option<u32> {
        value.first_chunk().copied().map(u32::from_be_bytes)
    }
}

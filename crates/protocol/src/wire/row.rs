//! Versions of keys.

use bytes::Buf;
use serde::{Deserialize, Serialize};

use crate::types::{Key, Timestamp, Value};

const ROW_OVERHEAD: usize = 32;

/// The metadata of one version of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    /// Its commit timestamp.
    pub at: Timestamp,
    /// When the key was last created.
    pub created: Timestamp,
    /// Counts writes since the key was created. A tombstone's is zero.
    pub generation: u64,
}

impl Version {
    pub const BYTES: usize = 24;

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let numbers = [self.at.0, self.created.0, self.generation].map(u64::to_le_bytes);
        *numbers.as_flattened().first_chunk().expect("three numbers")
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let number = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self { at: Timestamp(number(0)), created: Timestamp(number(1)), generation: number(2) }
    }

    /// Takes the encoded version off a stored record, which leaves the value.
    pub fn strip(mut record: Value) -> Value {
        record.advance(Self::BYTES);
        record
    }

    pub fn tombstone(at: Timestamp) -> Self {
        Self { at, created: Timestamp::ZERO, generation: 0 }
    }

    pub fn is_live(&self) -> bool {
        self.generation > 0
    }
}

/// One version of one key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Row {
    pub key: Key,
    pub version: Version,
    pub value: Value,
}

impl Row {
    pub fn weight(&self) -> usize {
        size_of_row(&self.key, &self.value)
    }

    pub fn weigh(rows: &[Row]) -> usize {
        rows.iter().map(Row::weight).sum()
    }

    pub fn without_value(&self) -> Row {
        Row { key: self.key.clone(), version: self.version, value: Value::new() }
    }
}

pub(crate) fn size_of_row(key: &[u8], value: &[u8]) -> usize {
    key.len() + value.len() + ROW_OVERHEAD
}

//! Versions of keys.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::types::store::HEAD_BYTES;
use crate::types::{Entry, Key, LeaseId, Timestamp, Value};

const ROW_OVERHEAD: usize = 32;
/// Set in an encoded generation if a lease follows it. A key without a lease so pays nothing for them.
const HAS_LEASE: u64 = 1 << 63;

const _: () = assert!(Version::BYTES + size_of::<LeaseId>() <= HEAD_BYTES);

/// The metadata of one version of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    /// Its commit timestamp.
    pub at: Timestamp,
    /// When the key was last created.
    pub created: Timestamp,
    /// Counts writes since the key was created. A tombstone's is zero.
    pub generation: u64,
    pub lease: LeaseId,
}

impl Version {
    /// Its encoded size, if it has no lease.
    pub const BYTES: usize = 24;

    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        let has_lease = self.lease != LeaseId::NONE;
        let generation = if has_lease { self.generation | HAS_LEASE } else { self.generation };
        out.extend_from_slice([self.at.0, self.created.0, generation].map(u64::to_le_bytes).as_flattened());
        if has_lease {
            out.put_i64_le(self.lease.0);
        }
    }

    /// Takes an encoded version off the front of `bytes`. Returns `None` if they are too short.
    #[inline]
    pub fn decode(bytes: &mut impl Buf) -> Option<Self> {
        let at = Timestamp(bytes.try_get_u64_le().ok()?);
        let created = Timestamp(bytes.try_get_u64_le().ok()?);
        let generation = bytes.try_get_u64_le().ok()?;
        let lease = if generation & HAS_LEASE == 0 { 0 } else { bytes.try_get_i64_le().ok()? };
        Some(Self { at, created, generation: generation & !HAS_LEASE, lease: LeaseId(lease) })
    }

    /// The stored record of this version, which is its encoding followed by its value.
    pub fn record(self, value: &[u8]) -> Value {
        let lease_bytes = if self.lease == LeaseId::NONE { 0 } else { size_of::<LeaseId>() };
        let mut record = Vec::with_capacity(Self::BYTES + lease_bytes + value.len());
        self.encode(&mut record);
        record.extend_from_slice(value);
        record.into()
    }

    /// Takes the encoded version off a stored record, which leaves the value.
    pub fn strip(mut record: Value) -> Value {
        Self::decode(&mut record);
        record
    }

    pub fn tombstone(at: Timestamp) -> Self {
        Self { at, created: Timestamp::ZERO, generation: 0, lease: LeaseId::NONE }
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

    pub fn into_entry(self) -> Entry {
        let Row { key, version, value } = self;
        Entry {
            key,
            value,
            created: version.created,
            modified: version.at,
            generation: version.generation,
            lease: version.lease,
        }
    }

    pub fn without_value(&self) -> Row {
        Row { key: self.key.clone(), version: self.version, value: Value::new() }
    }
}

pub(crate) fn size_of_row(key: &[u8], value: &[u8]) -> usize {
    key.len() + value.len() + ROW_OVERHEAD
}

//! Versions of keys.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::types::packing::{self, unpack_value, unpacked_length};
use crate::types::store::HEAD_BYTES;
use crate::types::{Entry, Key, LeaseId, Timestamp, Value};

const ROW_OVERHEAD: usize = 32;
/// Set in an encoded generation if a lease follows it. A key without a lease so pays nothing for them.
const HAS_LEASE: u64 = 1 << 63;
/// Set in an encoded generation if the value is packed. Disk format 10 never sets it.
const IS_PACKED: u64 = 1 << 62;

const _: () = assert!(Version::BYTES + size_of::<LeaseId>() <= HEAD_BYTES);
const _: () = assert!(Version::BYTES + packing::HEADER_BYTES <= HEAD_BYTES);

/// The metadata of one version of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedVersion", into = "EncodedVersion")]
pub(crate) struct Version {
    /// Its commit timestamp.
    pub at: Timestamp,
    /// When the key was last created.
    pub created: Timestamp,
    /// Counts writes since the key was created. A tombstone's is zero.
    pub generation: u64,
    pub lease: LeaseId,
    /// Whether the value that goes with it is [packed](packing).
    pub is_packed: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Version")]
struct EncodedVersion {
    at: Timestamp,
    created: Timestamp,
    generation: u64,
    lease: LeaseId,
}

impl From<Version> for EncodedVersion {
    #[inline]
    fn from(Version { at, created, generation, lease, is_packed }: Version) -> Self {
        Self { at, created, generation: if is_packed { generation | IS_PACKED } else { generation }, lease }
    }
}

impl From<EncodedVersion> for Version {
    #[inline]
    fn from(EncodedVersion { at, created, generation, lease }: EncodedVersion) -> Self {
        Self {
            at,
            created,
            generation: generation & !IS_PACKED,
            lease,
            is_packed: generation & IS_PACKED != 0,
        }
    }
}

impl Version {
    /// Its encoded size, if it has no lease.
    pub const BYTES: usize = 24;

    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        let has_lease = self.lease != LeaseId::NONE;
        let generation = EncodedVersion::from(self).generation | if has_lease { HAS_LEASE } else { 0 };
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
        Some(
            EncodedVersion { at, created, generation: generation & !HAS_LEASE, lease: LeaseId(lease) }.into(),
        )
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
        Self { at, created: Timestamp::ZERO, generation: 0, lease: LeaseId::NONE, is_packed: false }
    }

    pub fn is_live(&self) -> bool {
        self.generation > 0
    }

    /// The length of its value as the client has written it, or zero if the value was left out.
    pub fn length_of(&self, value: &[u8]) -> usize {
        plain_length(value, self.is_packed)
    }

    /// Limits and budgets count values unpacked, so that they also bound what a reader will hold.
    pub fn weigh(&self, key: &[u8], value: &[u8]) -> usize {
        size_of_row(key, &[]) + self.length_of(value)
    }
}

/// One version of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub key: Key,
    pub version: Version,
    pub value: Value,
}

impl Row {
    pub fn weight(&self) -> usize {
        self.version.weigh(&self.key, &self.value)
    }

    /// Gives it the value that the client has written. Returns `None` if the packed one is malformed.
    pub fn unpack(&mut self) -> Option<()> {
        self.unpack_with(unpack_value)
    }

    pub fn unpack_all(rows: &mut [Row]) -> Option<()> {
        let mut shared = bytes::BytesMut::new();
        let mut to_come = rows.iter().filter(|row| row.version.is_packed).count();
        rows.iter_mut().filter(|row| row.version.is_packed).try_for_each(|row| {
            to_come -= 1;
            row.unpack_with(|packed| packing::unpack_value_among(&mut shared, packed, to_come))
        })
    }

    fn unpack_with(&mut self, unpack: impl FnOnce(&[u8]) -> Option<Value>) -> Option<()> {
        if self.version.is_packed && !self.value.is_empty() {
            self.value = unpack(&self.value)?;
        }
        self.version.is_packed = false;
        Some(())
    }

    pub fn weigh(rows: &[Row]) -> usize {
        rows.iter().map(Row::weight).sum()
    }

    pub fn into_entry(self) -> Entry {
        let Row { key, version, value } = self;
        assert!(!version.is_packed, "rows are unpacked as they reach their reader");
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

pub(super) fn plain_length(value: &[u8], is_packed: bool) -> usize {
    if is_packed { unpacked_length(value).unwrap_or(0) } else { value.len() }
}

//! The rows that a lease consists of. `torc_protocol::reserved` has the keys of those that transactions write by
//! themselves.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use torc_protocol::api::{Condition, Entry, LeaseId, Operand, Operation, Relation};
use torc_protocol::keys::{Key, KeyRange, Value, successor};
use torc_protocol::reserved::RENEWALS;
use torc_protocol::time::Timestamp;

/// A lease's own row, which never changes.
#[derive(Clone, Debug)]
pub struct Lease {
    pub id: LeaseId,
    pub ttl: Duration,
    /// The keys that the client which asked for it may write.
    pub owner: Vec<KeyRange>,
    /// Tells it from earlier and later leases with the same id.
    pub granted: Timestamp,
    /// Whether it stands in for one that a recovery has lost.
    pub(crate) is_revived: bool,
}

impl Lease {
    pub(crate) fn put(id: LeaseId, ttl: Duration, owner: &[KeyRange]) -> Operation {
        Operation::Put { key: id.key(), value: encode(&(ttl.as_secs(), owner)) }
    }

    pub(crate) fn put_revived(id: LeaseId, ttl: Duration, owner: &[KeyRange]) -> Operation {
        Operation::Put { key: id.key(), value: encode(&(ttl.as_secs(), owner, true)) }
    }

    pub(crate) fn from_entry(entry: &Entry) -> Self {
        let ((seconds, owner), is_revived) =
            postcard::from_bytes(&entry.value).unwrap_or_else(|_| (decode(&entry.value), false));
        Self {
            id: id_in(&entry.key),
            ttl: Duration::from_secs(seconds),
            owner,
            granted: entry.modified,
            is_revived,
        }
    }

    pub(crate) fn exists(&self) -> Condition {
        is_unchanged(&self.id.key(), self.granted)
    }

    /// Whether a client that may write these keys may renew and revoke it.
    pub fn is_owned_by(&self, writable: &[KeyRange]) -> bool {
        covers_all(writable, &self.owner)
    }

    pub fn renewal_key(&self) -> Key {
        Renewal::key(self.ttl, self.id)
    }
}

/// The row that each renewal writes. These rows are in the order of their times to live, so that the short leases can
/// be scanned more often than the long ones.
///
/// A lease that has ended, but may still have keys, has one with a time to live of zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Renewal {
    pub id: LeaseId,
    pub ttl: Duration,
    /// How long the lease had left when this was written.
    pub remaining: Duration,
    pub written: Timestamp,
    /// When the lease was last granted or renewed. That is before `written` if this is a checkpoint.
    pub renewed: Timestamp,
    /// The revision of the scan up to which a checkpoint has counted.
    pub counted_to: Timestamp,
}

impl Renewal {
    pub fn key(ttl: Duration, id: LeaseId) -> Key {
        [RENEWALS, &ttl.as_secs().to_be_bytes(), &id.0.to_be_bytes()].concat().into()
    }

    pub fn key_after_end(id: LeaseId) -> Key {
        Self::key(Duration::ZERO, id)
    }

    pub fn put(key: Key, remaining: Duration) -> Operation {
        Operation::Put { key, value: encode(&remaining) }
    }

    pub fn put_checkpoint(&self, remaining: Duration, counted_to: Timestamp) -> Operation {
        let value = encode(&(remaining, self.renewed, counted_to));
        Operation::Put { key: Self::key(self.ttl, self.id), value }
    }

    pub fn from_entry(entry: &Entry) -> Self {
        let seconds = entry.key[RENEWALS.len()..].first_chunk().expect("a renewal's key has a time to live");
        // Only a checkpoint has more than the first field.
        let (remaining, renewed, counted_to) = postcard::from_bytes(&entry.value)
            .unwrap_or_else(|_| (decode(&entry.value), entry.modified, entry.modified));
        Self {
            id: id_in(&entry.key),
            ttl: Duration::from_secs(u64::from_be_bytes(*seconds)),
            remaining,
            written: entry.modified,
            renewed,
            counted_to,
        }
    }

    pub fn is_unchanged(&self) -> Condition {
        is_unchanged(&Self::key(self.ttl, self.id), self.written)
    }

    /// How long the lease has left, if the ring's time is to be believed. That is only ever an estimate.
    pub fn remaining_at(&self, now: Timestamp) -> Duration {
        self.remaining.saturating_sub(Duration::from_micros(now.0.saturating_sub(self.written.0)))
    }
}

/// The [`Renewal`] of a lease that has ended. Whoever deletes many keys writes it again and again, as a claim on that work.
#[derive(Clone, Copy)]
pub(crate) struct Closed {
    pub row: Renewal,
    /// When the lease was closed.
    pub at: Timestamp,
    pub is_claimed: bool,
}

impl Closed {
    pub fn from_entry(entry: &Entry) -> Self {
        Self { row: Renewal::from_entry(entry), at: entry.created, is_claimed: entry.generation > 1 }
    }
}

/// Holds if `key` was last written at `written`, or is absent if that is zero.
pub(crate) fn is_unchanged(key: &Key, written: Timestamp) -> Condition {
    let operand = Operand::Modified(written.0.cast_signed());
    Condition { range: KeyRange::single(key), relation: Relation::Equal, operand }
}

pub(crate) fn delete(key: &Key) -> Operation {
    Operation::Delete { range: KeyRange::single(key) }
}

pub(crate) fn covers_all(allowed: &[KeyRange], ranges: &[KeyRange]) -> bool {
    ranges.iter().all(|range| allowed.iter().any(|allowed| allowed.covers(range)))
}

/// From the first of these sorted rows to the last.
pub(crate) fn span_of(rows: &[Entry]) -> Option<KeyRange> {
    Some(KeyRange::new(rows.first()?.key.clone(), successor(&rows.last()?.key)))
}

/// The key that an entry in the list of a lease's keys stands for.
pub(crate) fn attached_key(id: LeaseId, attachment: &Entry) -> Key {
    Key::copy_from_slice(&attachment.key[id.attachments().start.len()..])
}

/// The same for those of the rows that are in that list.
pub(crate) fn attached_keys(id: LeaseId, rows: &[Entry]) -> impl Iterator<Item = Key> {
    let list = id.attachments();
    rows.iter().filter(move |row| list.contains(&row.key)).map(move |row| attached_key(id, row))
}

pub(crate) fn is_attached(key: &Key, id: LeaseId) -> Condition {
    Condition { range: KeyRange::single(key), relation: Relation::Equal, operand: Operand::Lease(id) }
}

fn id_in(key: &Key) -> LeaseId {
    LeaseId(i64::from_be_bytes(*key.last_chunk().expect("the key ends in an id")))
}

pub(crate) fn encode(record: &impl Serialize) -> Value {
    postcard::to_stdvec(record).expect("a row is plain data").into()
}

pub(crate) fn decode<T: DeserializeOwned>(value: &Value) -> T {
    postcard::from_bytes(value).expect("a lease's row is not in the format that this version writes")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, the disk format has changed, and `CONTRIBUTING.md` says what to do.
    #[test]
    fn rows_are_as_their_version_says() {
        let ttl = Duration::from_secs(5);
        let (written, renewed, counted_to) = (Timestamp(1), Timestamp(1), Timestamp(1));
        let renewal = Renewal { id: LeaseId(7), ttl, remaining: ttl, written, renewed, counted_to };
        let rows = [
            Lease::put(LeaseId(7), ttl, &[KeyRange::new("a", "b")]),
            Renewal::put(Renewal::key(ttl, LeaseId(7)), ttl),
            renewal.put_checkpoint(ttl, Timestamp(2)),
        ];
        let shown = rows.map(|row| match row {
            Operation::Put { key, value } => [key.into(), value].join(&b'='),
            _ => unreachable!(),
        });
        assert_eq!(shown[0], b"\0\0lease/\0\0\0\0\0\0\0\x07=\x05\x01\x01a\0\x01b");
        assert_eq!(shown[1], b"\0\0renewal/\0\0\0\0\0\0\0\x05\0\0\0\0\0\0\0\x07=\x05\0");
        assert_eq!(shown[2], [&shown[1][..], b"\x01\x02"].concat());
    }
}

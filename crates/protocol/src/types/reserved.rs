//! The keys that the store keeps for itself, below all of its clients' keys.
//!
//! A client may use any key, so room is made by escaping: a client's key that begins with a zero byte gets `0 1` in
//! its place. That keeps the keys' order, and leaves free all those that begin with `0 0`. No client's range reaches
//! them, so a client neither sees these rows nor conflicts with their writers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::keys::{End, Key, KeyRange, prefix_range};
use super::time::Timestamp;

const ESCAPED_ZERO: &[u8] = b"\0\x01";

/// Every key that a client can name, as the ring stores it.
pub const CLIENT_KEYS: KeyRange = KeyRange { start: Key::from_static(ESCAPED_ZERO), end: End::Open };

/// One row for each lease that exists. A key can be attached to the lease for as long as it is there.
pub const LEASES: &[u8] = b"\0\0lease/";
/// One row for each lease, which every renewal writes. It is apart so that renewals do not conflict with puts.
pub const RENEWALS: &[u8] = b"\0\0renewal/";
/// One row for each watched range that has long had no change.
pub const QUIET_RANGES: &[u8] = b"\0\0quiet/";
/// One row for each range that has lately been restored or imported.
pub const RESTORED: &[u8] = b"\0\0restored/";
/// The revision of the latest backup of all keys, and the one up to which an operator has released the holds.
pub const BACKED_UP: &[u8] = b"\0\0backed-up";
pub const RELEASED: &[u8] = b"\0\0released";
/// How far the search for leased keys has got that follows a recovery.
pub const REATTACHED: &[u8] = b"\0\0reattached";
/// Each commit of that search writes this, so that a full ring knows to take it. It is deleted with the [`ENDINGS`].
pub const REATTACHING: &[u8] = b"\0\0ended/search";
/// One row for each lease that has ended during that search, and so cannot be one that the recovery has lost.
pub const ENDINGS: &[u8] = b"\0\0ended/";
pub const ATTACHMENTS: &[u8] = b"\0\0attached/";
pub const RECEIPTS: &[u8] = b"\0\0receipt/";
const QUEUES: &[u8] = b"\0\0queue/";
pub(crate) const RESIDUES: &[u8] = b"\0\0residue/";
pub(crate) const TICKETS: &[u8] = b"\0\0ticket/";

/// The row [`REATTACHED`] begins with this.
#[derive(Default, Serialize, Deserialize)]
pub struct Search {
    /// That of the recovery for which the search has begun.
    pub given_up_at: Timestamp,
    /// Absent once it is done.
    pub next_key: Option<Key>,
}

impl Search {
    pub fn has_passed(&self, given_up_at: Timestamp) -> bool {
        self.given_up_at >= given_up_at && self.next_key.is_none()
    }
}

/// The key under which the ring stores a client's key.
pub fn escape(key: &[u8]) -> Key {
    match key.strip_prefix(&[0]) {
        Some(rest) => Key::joined(ESCAPED_ZERO, rest),
        None => Key::copy_from_slice(key),
    }
}

pub fn escape_range(range: &KeyRange) -> KeyRange {
    let end = range.end.key().map_or(End::Open, |end| End::Before(escape(end)));
    KeyRange { start: escape(&range.start).max(CLIENT_KEYS.start), end }
}

/// The client's key that the ring stores under `key`.
pub fn unescape(key: Key) -> Bytes {
    if key.starts_with(ESCAPED_ZERO) { unescaped(&key).concat().into() } else { key.into() }
}

/// The same without a copy, in two parts.
pub fn unescaped(key: &[u8]) -> [&[u8]; 2] {
    key.strip_prefix(ESCAPED_ZERO).map_or([&[], key], |rest| [&[0], rest])
}

/// The start of the lease's list of keys or of receipts that `row` is in.
pub(crate) fn list_of(row: &[u8]) -> Option<Key> {
    let table = [ATTACHMENTS, RECEIPTS].into_iter().find(|table| row.starts_with(table))?;
    row.get(..table.len() + size_of::<LeaseId>()).map(Key::copy_from_slice)
}

/// Those who wait for one of etcd's read-write locks create their keys in the folders `NAME/read` and `NAME/write`.
/// If `key` is in such a folder, this gives a row that stands for both.
pub fn read_write_queue_of(key: &[u8]) -> Option<Key> {
    let folder = &key[..key.iter().rposition(|&byte| byte == b'/')?];
    let name = folder.strip_suffix(b"/read").or(folder.strip_suffix(b"/write"))?;
    Some([QUEUES, name, b"/"].concat().into())
}

/// Names a lease. Clients may choose any number but zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseId(pub i64);

impl LeaseId {
    pub const NONE: LeaseId = LeaseId(0);

    pub fn key(self) -> Key {
        self.row_in(LEASES, &[])
    }

    pub fn ending(self) -> Key {
        self.row_in(ENDINGS, &[])
    }

    /// The row that exists while `key` is attached to this lease. It outlasts a key that is dropped with its range.
    pub fn attachment(self, key: &[u8]) -> Key {
        self.row_in(ATTACHMENTS, key)
    }

    pub fn attachments(self) -> KeyRange {
        prefix_range(&self.attachment(&[]))
    }

    /// The row with the outcome of the last request that had this name.
    pub fn receipt(self, name: &[u8]) -> Key {
        self.row_in(RECEIPTS, name)
    }

    /// The row that counts its long keys. It goes with the receipts when the lease ends, and no request has an empty name.
    pub(crate) fn excess(self) -> Key {
        self.receipt(&[])
    }

    pub fn receipts(self) -> KeyRange {
        prefix_range(&self.receipt(&[]))
    }

    /// Those who wait for one of etcd's locks or elections each create a key that ends in the id of its own lease.
    /// If `key` is such a key, this gives a row that stands for the whole queue.
    pub(crate) fn queue_of(self, key: &[u8]) -> Option<Key> {
        let magnitude = self.0.unsigned_abs();
        // Some languages print a negative number in hexadecimal without a sign, as its two's complement.
        let spellings = [magnitude.to_string(), format!("{:x}", self.0), format!("{magnitude:x}")];
        let names = spellings.iter().filter_map(|digits| {
            let (name, end) = key.split_at(key.len().checked_sub(digits.len())?);
            end.eq_ignore_ascii_case(digits.as_bytes()).then_some(name)
        });
        // One spelling may end in another, as the two's complement of -8 does.
        let mut name = names.min_by_key(|name| name.len())?;
        // Padding and the sign differ from one id to the next. If they are part of the name, queues merely share a row.
        while let [rest @ .., b'0' | b'-'] = name {
            name = rest;
        }
        Some([QUEUES, name].concat().into())
    }

    fn row_in(self, table: &[u8], rest: &[u8]) -> Key {
        [table, &self.0.to_be_bytes(), rest].concat().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaping_keeps_keys_and_their_order_and_stays_clear_of_the_stores_own_rows() {
        let keys = ["\0", "\0\0", "\0\0lease/", "\0\x01", "\0a", "\x01", "a", "a\0"].map(Key::from);
        assert!(keys.iter().map(|key| escape(key)).is_sorted_by(|a, b| a < b));
        for key in keys {
            assert!(CLIENT_KEYS.contains(&escape(&key)));
            assert_eq!(key, unescape(escape(&key)));
        }
        assert_eq!(escape_range(&KeyRange::ALL), CLIENT_KEYS);
        assert!(!CLIENT_KEYS.contains(&LeaseId(-1).key()));
    }

    #[test]
    fn waiters_share_a_queue_however_they_spell_their_leases() {
        let queue = LeaseId(0x1f).queue_of(b"lock/1f");
        assert!(queue.is_some());
        assert_eq!(LeaseId(-0x2f).queue_of(b"lock/-2f"), queue);
        assert_eq!(LeaseId(77).queue_of(b"lock/77"), queue);
        assert_eq!(LeaseId(77).queue_of(b"lock/job"), None);
    }

    #[test]
    fn the_readers_and_writers_of_one_lock_share_a_queue() {
        let queue = read_write_queue_of(b"locks/a/read/1799213761131054844");
        assert!(queue.is_some());
        assert_eq!(read_write_queue_of(b"locks/a/write/1799213761131191839"), queue);
        assert_ne!(read_write_queue_of(b"locks/b/write/1799213761131191839"), queue);
        for key in ["read", "locks/a/read", "locks/a/unread/1", "locks/a/read/more/1"] {
            assert_eq!(read_write_queue_of(key.as_bytes()), None, "{key}");
        }
    }

    #[test]
    fn padding_and_capitals_make_no_other_queue() {
        for name in ["lock/", "lock-", "lock10"] {
            let queue_of = |id: i64, digits| LeaseId(id).queue_of(format!("{name}{digits}").as_bytes());
            let queue = queue_of(0x1f, "1f".to_owned());
            assert!(queue.is_some());
            for id in [0x0123_4567_89ab_cdef, 0x7123_4567_89ab_cdef, 0x2a0, -0x2f, -8, i64::MIN] {
                let sign = if id < 0 { "-" } else { "" };
                let signed = format!("{sign}{:016x}", id.unsigned_abs());
                for digits in [signed, format!("{id:016x}"), format!("{id:X}"), format!("{id:020}")] {
                    assert_eq!(queue_of(id, digits.clone()), queue, "{name}{digits}");
                }
            }
        }
    }
}

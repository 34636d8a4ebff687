//! Who relies on a waiter's key. All the calls with one lease share that key, and so does a client library's recipe.
//!
//! The claims are the value of the row that attaches the key to its lease. No client sees that row, and it comes and
//! goes with the key. If it is empty, as it is for every key that the services did not create, the key is *pinned*:
//! somebody may rely on it who will never say that they have stopped.

use bytes::{Buf, BufMut};
use torc_protocol::api::Entry;
use torc_protocol::keys::Value;

/// A holder that calls again and again adds a claim each time. Beyond this many, the key is pinned instead.
const MAX_CALLS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Claims {
    /// The key's generation after the last put by a call. At any other, a client has written it, which pins it.
    pub generation: u64,
    /// Whether claims have been struck out, so that a call may be waiting which is not listed.
    pub has_struck: bool,
    /// The random numbers of the calls, in the order in which they have made their claims.
    pub calls: Vec<u64>,
}

impl Claims {
    /// `None` if the key is pinned.
    pub fn of(key: &Entry, attachment: &Entry) -> Option<Self> {
        let mut bytes = &attachment.value[..];
        let generation = bytes.try_get_u64().ok().filter(|&generation| generation == key.generation)?;
        let has_struck = bytes.try_get_u8().ok()? != 0;
        let calls = std::iter::from_fn(|| bytes.try_get_u64().ok()).collect();
        Some(Self { generation, has_struck, calls })
    }

    pub fn encode(&self) -> Value {
        let mut bytes = Vec::new();
        if self.calls.len() <= MAX_CALLS {
            bytes.put_u64(self.generation);
            bytes.put_u8(self.has_struck.into());
            self.calls.iter().for_each(|&call| bytes.put_u64(call));
        }
        bytes.into()
    }

    pub fn with(&self, call: u64) -> Self {
        Self { calls: [&self.calls[..], &[call]].concat(), ..*self }
    }

    pub fn without(&self, call: u64) -> Self {
        Self { calls: self.calls.iter().copied().filter(|&other| other != call).collect(), ..*self }
    }

    pub fn struck(&self) -> Self {
        Self { has_struck: true, calls: Vec::new(), ..*self }
    }
}

#[cfg(test)]
mod tests {
    use torc_protocol::api::LeaseId;
    use torc_protocol::time::Timestamp;

    use super::*;

    fn read(value: Value, generation: u64) -> Option<Claims> {
        let (created, modified) = (Timestamp(1), Timestamp(1));
        let entry = Entry { key: "k".into(), value, created, modified, generation, lease: LeaseId(1) };
        Claims::of(&entry, &entry)
    }

    /// If this fails, the disk format has changed, and `CONTRIBUTING.md` says what to do.
    #[test]
    fn the_row_is_as_its_version_says() {
        let claims = Claims { generation: 2, has_struck: true, calls: vec![7] };
        assert_eq!(claims.encode()[..], *b"\0\0\0\0\0\0\0\x02\x01\0\0\0\0\0\0\0\x07");
        assert_eq!(read(claims.encode(), 2), Some(claims));
    }

    #[test]
    fn a_key_is_pinned_by_an_empty_row_by_a_clients_put_and_by_too_many_calls() {
        let claims = Claims { generation: 1, ..Claims::default() };
        assert!(read(claims.encode(), 1).is_some());
        assert_eq!(read(Value::new(), 1), None);
        assert_eq!(read(claims.encode(), 2), None);
        assert_eq!(read(Claims { calls: vec![7; MAX_CALLS + 1], ..claims }.encode(), 1), None);
    }
}

//! Atomic operations, which travel as puts with both `ignore_lease` and a `lease`.
//!
//! etcd refuses every such put, so none is mistaken for an ordinary one, and its clients can all send them. The lease
//! is the operation's name, and the value is its operand. See journal/decisions/atomic-operations.md.

use bytes::Bytes;
use strum::FromRepr;
use torc_protocol::api::MAX_KEY_BYTES;
use torc_protocol::atomic::{Atomic, NUMBER_SUFFIX_BYTES, parse_number};

use crate::error::Invalid;
use crate::pb;

/// Each is its own name in lower-case ASCII. Small numbers might be real leases, sent with `ignore_lease` by mistake.
#[derive(Clone, Copy, FromRepr)]
#[repr(i64)]
enum Code {
    Add = 0x616464,
    Min = 0x6d696e,
    Max = 0x6d6178,
    Append = 0x617070656e64,
    Next = 0x6e657874,
}

impl pb::PutRequest {
    /// What a client sends for this operation.
    pub fn of_atomic(key: Bytes, atomic: Atomic) -> Self {
        let (code, value) = match atomic {
            Atomic::Add(amount) => (Code::Add, amount.to_string().into()),
            Atomic::Min(bound) => (Code::Min, bound.to_string().into()),
            Atomic::Max(bound) => (Code::Max, bound.to_string().into()),
            Atomic::Append(tail) => (Code::Append, tail),
            Atomic::PutNext(value) => (Code::Next, value),
        };
        Self { key, value, lease: code as i64, ignore_lease: true, ..Self::default() }
    }

    pub(super) fn is_atomic(&self) -> bool {
        self.code().is_some()
    }

    pub(super) fn atomic(&self) -> Result<Option<Atomic>, Invalid> {
        let Some(code) = self.code() else { return Ok(None) };
        let number = || parse_number(&self.value).ok_or(Invalid::Operand);
        Ok(Some(match code {
            Code::Add => Atomic::Add(number()?),
            Code::Min => Atomic::Min(number()?),
            Code::Max => Atomic::Max(number()?),
            Code::Append => Atomic::Append(self.value.clone()),
            Code::Next if self.key.len() + NUMBER_SUFFIX_BYTES > MAX_KEY_BYTES => {
                return Err(Invalid::KeyTooLarge);
            }
            Code::Next => Atomic::PutNext(self.value.clone()),
        }))
    }

    fn code(&self) -> Option<Code> {
        Code::from_repr(self.lease).filter(|_| self.ignore_lease && !self.ignore_value)
    }
}

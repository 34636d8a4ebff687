//! etcd's rule that a branch may not put a key twice, nor both put and delete it.
//!
//! The ring could run such a branch. The rule is kept, gaps included, so that torc refuses exactly what
//! etcd refuses: a delete without an upper bound is not noticed, nor is a nested delete of a key that an
//! earlier nested transaction put. Atomic operations, which etcd lacks, are exempt.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::error::Invalid;
use crate::pb;
use crate::pb::request_op::Request;

pub fn check(branch: &[pb::RequestOp]) -> Result<(), Invalid> {
    Writes::of(branch).map(drop)
}

/// What a branch might write, whichever way its nested transactions go.
#[derive(Default)]
struct Writes<'a> {
    puts: BTreeSet<&'a [u8]>,
    deleted_keys: BTreeSet<&'a [u8]>,
    deleted_ranges: Vec<Range<&'a [u8]>>,
}

impl<'a> Writes<'a> {
    fn of(branch: &'a [pb::RequestOp]) -> Result<Self, Invalid> {
        let requests = || branch.iter().flat_map(|step| &step.request);
        let mut writes = Self::default();
        for request in requests() {
            if let Request::RequestDeleteRange(delete) = request {
                match &delete.range_end[..] {
                    [] => _ = writes.deleted_keys.insert(&delete.key),
                    end => writes.deleted_ranges.push(&delete.key[..]..end),
                }
            }
        }
        for request in requests() {
            if let Request::RequestTxn(nested) = request {
                // Only one of the two runs, so they may write the same keys.
                let (success, failure) = (Self::of(&nested.success)?, Self::of(&nested.failure)?);
                success.puts.union(&failure.puts).try_for_each(|key| writes.put(key))?;
                for nested in [success, failure] {
                    writes.deleted_keys.extend(nested.deleted_keys);
                    writes.deleted_ranges.extend(nested.deleted_ranges);
                }
            }
        }
        for request in requests() {
            if let Request::RequestPut(put) = request
                && !put.is_atomic()
            {
                writes.put(&put.key)?;
            }
        }
        Ok(writes)
    }

    fn put(&mut self, key: &'a [u8]) -> Result<(), Invalid> {
        let deleted =
            self.deleted_keys.contains(key) || self.deleted_ranges.iter().any(|range| range.contains(&key));
        if !deleted && self.puts.insert(key) { Ok(()) } else { Err(Invalid::DuplicateKey) }
    }
}

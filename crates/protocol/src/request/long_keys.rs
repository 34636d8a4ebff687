//! Keeps a lease of up to 10,000 keys small enough to end in one commit.
//!
//! A key's *excess* is its length beyond [`FREE_BYTES`], and a lease has a budget for those. Keys with no more than their equal share
//! cannot exceed it, so a lease begins to count with its first longer one. From then on every put of a key with an excess
//! raises a sum in one row, and so conflicts with the others. Nothing lowers that sum. When it passes the budget, the keys are
//! counted anew.

use super::evaluate::Evaluator;
use crate::read::Need;
use crate::types::api::{LEASE_FREE_BYTES as FREE_BYTES, LeaseBudget};
use crate::types::store::encode;
use crate::types::{Detail, Key, KeyRange, LeaseId, Operation, Refusal, decode};

fn excess(key: &[u8]) -> usize {
    key.len().saturating_sub(FREE_BYTES)
}

impl Operation {
    /// Whether it may have to read a lease's whole list of keys.
    pub(super) fn may_count_keys(&self) -> bool {
        matches!(self, Self::Update { key, lease: Some(lease), .. } if *lease != LeaseId::NONE && excess(key) > 0)
    }
}

impl Evaluator<'_> {
    /// For a key that is about to be attached to the lease.
    pub(super) fn count_towards(&mut self, lease: LeaseId, key: &Key) -> Result<(), Refusal> {
        if excess(key) == 0 {
            return Ok(());
        }
        let row = lease.excess();
        let need = Need::all(KeyRange::single(&row), Detail::Values);
        if self.fact(need.clone()).is_none() {
            return Ok(());
        }
        let LeaseBudget { keys, excess_bytes } = self.lease_budget;
        let room = excess_bytes - excess(key);
        let sum = match self.live_rows(need, 1).0.pop().map(|row| decode::<usize>(&row.value)) {
            None if excess(key) <= excess_bytes / keys => return Ok(()),
            Some(sum) if sum <= room => sum,
            _ => self.count_anew(lease, room).ok_or(Refusal::LeaseFull)?,
        };
        self.put(&row, Some(&encode(&(sum + excess(key))).into()), Some(LeaseId::NONE));
        Ok(())
    }

    /// The sum of the lease's excesses, unless that is more than `room`.
    fn count_anew(&mut self, lease: LeaseId, room: usize) -> Option<usize> {
        let list = lease.attachments();
        let rows = self.live_rows(Need::all(list.clone(), Detail::Keys), usize::MAX).0;
        let keys = rows.iter().map(|row| &row.key[list.start.len()..]).filter(|key| excess(key) > 0);
        let mut sum = keys.clone().map(excess).sum();
        if sum > room {
            // A key that is dropped with its range leaves its row in the list.
            for key in keys {
                let found = self.live_rows(Need::all(KeyRange::single(key), Detail::Keys), 1).0.pop();
                if found.is_none_or(|row| row.version.lease != lease) {
                    self.move_between_leases(key, lease, LeaseId::NONE);
                    sum -= excess(key);
                }
            }
        }
        (sum <= room).then_some(sum)
    }
}

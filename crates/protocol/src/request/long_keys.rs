//! Keeps a lease of up to 10,000 keys small enough to end in one commit.
//!
//! A key's *excess* is its length beyond [`FREE_BYTES`], and a lease has a budget for those. Keys with no more than their equal share
//! cannot exceed it, so a lease begins to count with its first longer one. From then on every put of a key with an excess
//! raises a sum in one row, and so conflicts with the others. Nothing lowers that sum. When it passes the budget, the keys are
//! counted anew.
//!
//! The row is empty while the lease is known to have no such longer key. A lease without the row may have some, if an earlier
//! version has attached them or a recovery has lost the row.

use super::evaluate::Evaluator;
use crate::read::Need;
use crate::types::api::{LEASE_FREE_BYTES as FREE_BYTES, LeaseBudget};
use crate::types::store::encode;
use crate::types::{Detail, Key, KeyRange, LeaseId, Operation, Refusal, Value, decode};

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
        let share = excess_bytes / keys;
        let sum = match self.live_rows(need, 1).0.pop().map(|row| row.value) {
            None if excess(key) <= share && self.has_no_excess_above(lease, share) => {
                self.put(&row, Some(&Value::new()), Some(LeaseId::NONE));
                return Ok(());
            }
            Some(sum) if sum.is_empty() && excess(key) <= share => return Ok(()),
            Some(sum) if !sum.is_empty() && decode::<usize>(&sum) <= room => decode(&sum),
            _ => self.count_anew(lease, room).ok_or(Refusal::LeaseFull)?,
        };
        self.put(&row, Some(&encode(&(sum + excess(key))).into()), Some(LeaseId::NONE));
        Ok(())
    }

    /// For a lease without the row. Whoever attaches a longer key writes that row, so the list need not be validated, and a
    /// stream of short keys cannot starve this put.
    fn has_no_excess_above(&mut self, lease: LeaseId, share: usize) -> bool {
        let list = lease.attachments();
        let rows = self.live_rows(Need::all(list.clone(), Detail::Keys), usize::MAX).0;
        self.used.retain(|need, _| need.range != list);
        rows.iter().all(|row| excess(&row.key[list.start.len()..]) <= share)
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

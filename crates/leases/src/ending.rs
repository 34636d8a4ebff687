//! Ends a lease in two steps: one transaction closes it, and the next deletes its keys.
//!
//! Doing both at once would mean reading the list of keys while more can still be attached, and a busy lease could
//! then never be ended. Closing leaves a row behind, so that anybody can take the second step.

use std::time::Duration;

use torc_protocol::api::{
    Condition, Detail, Entry, LeaseId, Operand, Operation, Read, Refusal, Relation, Transaction,
};
use torc_protocol::config::Bug;
use torc_protocol::keys::{Key, KeyRange, successor};
use torc_protocol::time::Timestamp;

use crate::call::{Call, Error, pages};
use crate::host::Host;
use crate::rows::{Lease, Renewal, attached_key, delete};

/// Whoever closes a lease has this long to delete its keys before others do.
const HEAD_START: Duration = Duration::from_secs(1);

impl<H: Host> Call<'_, H> {
    /// Gives the revision at which the lease's keys were deleted, or a later one if somebody else was quicker.
    pub async fn revoke(&self, lease: &Lease) -> Result<Timestamp, Error> {
        if !self.close(lease.id, &lease.renewal_key(), lease.exists()).await? {
            return Err(self.not_found(lease.id).await);
        }
        // The lease has ended, so no error may say that nothing was changed.
        self.delete_keys(lease.id).await.map_err(|_| Refusal::OutcomeUnknown.into())
    }

    /// Ends a lease that has been silent for its time to live, unless it has been renewed after all.
    pub(crate) async fn expire(&self, renewal: Renewal) -> Result<(), Refusal> {
        let key = Renewal::key(renewal.ttl, renewal.id);
        // Another replica has often been quicker, and a read finds that out more cheaply than a commit.
        if self.get(&key).await?.0.is_none() {
            return Ok(());
        }
        let mut condition = renewal.is_unchanged();
        if self.host.planted(Bug::ExpireDespiteRenewal) {
            condition =
                Condition { relation: Relation::Greater, operand: Operand::Generation(0), ..condition };
        }
        let is_closed_already = renewal.ttl.is_zero();
        if is_closed_already || self.close(renewal.id, &key, condition).await? {
            self.delete_keys(renewal.id).await?;
        }
        Ok(())
    }

    /// The error for a lease that has no row. Its keys are deleted first, so that a client which is told that the lease
    /// is gone never finds them afterwards.
    pub(crate) async fn not_found(&self, id: LeaseId) -> Error {
        match self.delete_keys(id).await {
            Ok(revision) => Error::NotFound { revision },
            Err(Refusal::OutcomeUnknown) => Refusal::Unavailable.into(),
            Err(refusal) => refusal.into(),
        }
    }

    /// Returns whether the condition held. If so, nothing can renew the lease or be attached to it any more.
    async fn close(&self, id: LeaseId, renewal_key: &Key, condition: Condition) -> Result<bool, Refusal> {
        let then = vec![
            delete(&id.key()),
            delete(renewal_key),
            Renewal::put(Renewal::key_after_end(id), HEAD_START),
        ];
        let answer =
            self.execute(Transaction { conditions: vec![condition], then, otherwise: Vec::new() }).await?;
        Ok(answer.outcome.conditions_held)
    }

    /// Deletes all that is left of a closed lease. It does nothing to a lease that is open, or wholly gone.
    async fn delete_keys(&self, id: LeaseId) -> Result<Timestamp, Refusal> {
        let mut limit = self.host.settings().keys_per_commit;
        loop {
            let (entry, revision) = self.get(&Renewal::key_after_end(id)).await?;
            let Some(entry) = entry else { return Ok(revision) };
            let (deletion, is_last) = self.next_deletion(Renewal::from_entry(&entry), limit).await?;
            match self.execute(deletion).await {
                Ok(answer) if is_last && answer.outcome.conditions_held => return Ok(answer.timestamp),
                Ok(_) => {}
                Err(Refusal::TooLarge) if limit > 1 => limit /= 2,
                Err(refusal) => return Err(refusal),
            }
        }
    }

    /// A transaction that deletes up to `limit` keys and as many receipts, and whether those are the last.
    async fn next_deletion(&self, closed: Renewal, limit: usize) -> Result<(Transaction, bool), Refusal> {
        let id = closed.id;
        let first_of =
            |range| Operation::Read(Read { limit: Some(limit), detail: Detail::Keys, ..Read::of(range) });
        let reads = vec![first_of(id.attachments()), first_of(id.receipts())];
        let listed = self.execute(Transaction { then: reads, ..Transaction::default() }).await?;
        let pages: Vec<_> = pages(listed).collect();

        let mut then: Vec<_> =
            pages[0].entries.iter().map(|attachment| self.delete_if_attached(id, attachment)).collect();
        for page in &pages {
            if let (Some(first), Some(last)) = (page.entries.first(), page.entries.last()) {
                then.push(Operation::Delete {
                    range: KeyRange::new(first.key.clone(), successor(&last.key)),
                });
            }
        }
        let is_last = pages.iter().all(|page| !page.more);
        if is_last {
            then.push(delete(&Renewal::key_after_end(id)));
        }
        // The condition keeps a slow caller from deleting the keys of a later lease with the same id.
        Ok((Transaction { conditions: vec![closed.is_unchanged()], then, otherwise: Vec::new() }, is_last))
    }

    /// The key may have been overwritten since it was listed.
    fn delete_if_attached(&self, id: LeaseId, attachment: &Entry) -> Operation {
        let key = attached_key(id, attachment);
        if self.host.planted(Bug::DeleteDetachedKeys) {
            return delete(&key);
        }
        let is_attached = Condition {
            range: KeyRange::single(&key),
            relation: Relation::Equal,
            operand: Operand::Lease(id),
        };
        Operation::Nested(Transaction {
            conditions: vec![is_attached],
            then: vec![delete(&key)],
            otherwise: Vec::new(),
        })
    }
}

//! Deletes the keys of a large lease, which only one node at a time should try.
//!
//! That may fill its link for many seconds, and several tries at once may never get through. So a node *claims* the work
//! by writing the closed row, and renews the claim while it works. The replicas count it down like a lease, and take over
//! if it falls silent. Claims only save work: nothing goes wrong if two nodes delete at once.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use torc_protocol::api::{Condition, Entry, LeaseId, Operand, Refusal, Relation, Transaction};
use torc_protocol::keys::{KeyRange, successor};
use torc_protocol::time::Timestamp;

use crate::batch::Batch;
use crate::call::Call;
use crate::ending::{Left, all_of};
use crate::host::Host;
use crate::rows::{Closed, Renewal, attached_keys, delete, encode, is_attached, is_unchanged, span_of};

/// Each claim that follows a silent one lasts twice as long, since the work itself may have crowded out its renewals.
const FIRST_CLAIM: Duration = Duration::from_secs(4);
const LONGEST_CLAIM: Duration = Duration::from_secs(64);
const CLAIM_RENEWED_EVERY: Duration = Duration::from_millis(500);
/// A replica's try may take so many times as long as its claim.
const CLAIMS_PER_TRY: u32 = 15;
const AFTER_FAILURE: Duration = Duration::from_millis(500);
/// The first may meet the row of a dropped key. If the second fails too, clients keep taking keys from the lease.
const BLIND_TRIES: u32 = 2;

impl<H: Host> Call<'_, H> {
    /// For a replica that has counted `silent` down to zero. It does nothing if a claim has been made or renewed since.
    pub(crate) async fn expire_large(&self, silent: Renewal) -> Result<(), Refusal> {
        if let Left::ManyRows(closed) = self.delete_few(silent.id).await?
            && (!closed.is_claimed || closed.row == silent)
        {
            Call::new(self.host, CLAIMS_PER_TRY * next_claim(closed)).delete_many(closed).await?;
        }
        Ok(())
    }

    /// Gives the revision at which the last keys went, or `None` if somebody else has claimed the work.
    pub(crate) async fn delete_many(&self, closed: Closed) -> Result<Option<Timestamp>, Refusal> {
        let (key, length) = (Renewal::key_after_end(closed.row.id), next_claim(closed));
        let claim_if = |conditions| Transaction { conditions, ..Renewal::put(key.clone(), length).into() };
        if !self.execute(claim_if(vec![closed.row.is_unchanged()])).await?.outcome.conditions_held {
            return Ok(None);
        }
        let row_has =
            |operand| Condition { range: KeyRange::single(&key), relation: Relation::Equal, operand };
        let is_same_lease = row_has(Operand::Created(closed.at.0.cast_signed()));
        let renewal = claim_if(vec![is_same_lease.clone(), row_has(Operand::Value(encode(&length)))]);
        let deleted = match select(pin!(self.delete_patiently(closed)), pin!(self.keep_claim(renewal))).await
        {
            Either::Left((deleted, _)) => deleted?,
            Either::Right(_) => return Ok(None),
        };
        let answer =
            self.execute(Transaction { conditions: vec![is_same_lease], ..delete(&key).into() }).await?;
        Ok(deleted.or(Some(answer.timestamp)))
    }

    /// Returns once the claim is lost.
    async fn keep_claim(&self, renewal: Transaction) {
        loop {
            self.host.sleep(CLAIM_RENEWED_EVERY).await;
            if self
                .host
                .execute(renewal.clone(), FIRST_CLAIM)
                .await
                .is_ok_and(|it| !it.outcome.conditions_held)
            {
                return;
            }
        }
    }

    /// It rests longer after a long failure, so that others get their share of the links.
    async fn delete_patiently(&self, closed: Closed) -> Result<Option<Timestamp>, Refusal> {
        loop {
            let began = self.host.now();
            let result = async {
                let keys_deleted = self.delete_rows(closed, closed.row.id.attachments()).await?;
                self.delete_rows(closed, closed.row.id.receipts()).await?;
                Ok(keys_deleted)
            };
            let (result, rest) =
                (result.await, (self.host.now() - began).clamp(AFTER_FAILURE, next_claim(closed)));
            if result.is_ok() || rest >= self.time_left() {
                return result;
            }
            self.host.sleep(rest).await;
        }
    }

    /// Deletes the attachments or the receipts, in one transaction if they fit. Gives the revision of the last, if there was any.
    async fn delete_rows(&self, closed: Closed, mut left: KeyRange) -> Result<Option<Timestamp>, Refusal> {
        let (id, mut rows) = (closed.row.id, self.host.settings().keys_per_commit);
        let mut batch = Batch::whole(rows);
        let mut page = batch.list(self, left.clone()).await?;
        if page.more && left == id.attachments() && self.delete_stale_attachments(id).await? {
            page = batch.list(self, left.clone()).await?;
        }
        let (mut deleted, mut misses) = (None, 0);
        while let Some(last) = page.entries.last() {
            let is_blind = misses < BLIND_TRIES;
            match self.execute(self.deletion(closed, &page.entries, is_blind)).await {
                Ok(answer) if !answer.outcome.conditions_held && is_blind => {
                    misses += 1;
                    self.delete_stale_attachments(id).await?;
                }
                Ok(answer) if !answer.outcome.conditions_held || !page.more => {
                    return Ok(Some(answer.timestamp));
                }
                // The list can only shrink, so what has been dealt with need not be read again.
                Ok(answer) => {
                    (deleted, left.start, batch) =
                        (Some(answer.timestamp), successor(&last.key), Batch::part(rows))
                }
                Err(Refusal::TooLarge) if page.entries.len() > 1 => {
                    rows = page.entries.len() / 2;
                    batch = Batch::part(rows);
                }
                Err(refusal) => return Err(refusal),
            }
            page = batch.list(self, left.clone()).await?;
        }
        Ok(deleted)
    }

    /// A blind one does nothing unless every key still has the lease. It needs no reads, which would travel with its locks, and
    /// on a slow link for longer than a commit may take.
    fn deletion(&self, closed: Closed, rows: &[Entry], is_blind: bool) -> Transaction {
        // This keeps a slow caller from deleting the keys of a later lease with the same id. A condition on the closed
        // row would conflict with the claim's renewals.
        let operand = Operand::Created(closed.at.next().0.cast_signed());
        let is_older = |range| Condition { range, relation: Relation::Less, operand: operand.clone() };
        let (id, mut deletion) = (closed.row.id, Transaction::default());
        if !is_blind {
            deletion.conditions.extend(span_of(rows).map(is_older));
            return Transaction { then: self.deletions(id, rows), ..deletion };
        }
        for row in rows {
            deletion.conditions.push(is_older(KeyRange::single(&row.key)));
            deletion.then.push(delete(&row.key));
        }
        for key in attached_keys(id, rows) {
            deletion.conditions.push(is_attached(&key, id));
            deletion.then.push(delete(&key));
        }
        deletion
    }

    /// The rows of dropped keys must not keep the other keys from going together. Returns false once those are too many anyway.
    async fn delete_stale_attachments(&self, id: LeaseId) -> Result<bool, Refusal> {
        let rows = self.host.settings().keys_per_commit;
        let (mut left, mut room) = (id.attachments(), Batch::whole(rows));
        loop {
            let page = Batch::part(rows).list(self, left.clone()).await?;
            let stale = self.stale_attachments(id, &page.entries).await?;
            let delete_if_unchanged = |(row, written): &(_, _)| Transaction {
                conditions: vec![is_unchanged(row, *written)],
                ..delete(row).into()
            };
            self.execute(all_of(stale.iter().map(delete_if_unchanged).collect())).await?;
            let mut live = page
                .entries
                .iter()
                .filter(|row| stale.binary_search_by(|(key, _)| key.cmp(&row.key)).is_err());
            match (live.try_fold(room, Batch::after), page.entries.last()) {
                (Some(rest), Some(last)) if page.more => (room, left.start) = (rest, successor(&last.key)),
                (rest, _) => return Ok(rest.is_some()),
            }
        }
    }
}

fn next_claim(closed: Closed) -> Duration {
    (2 * closed.row.remaining).clamp(FIRST_CLAIM, LONGEST_CLAIM)
}

//! One try to delete the keys and receipts of a large lease.
//!
//! The one deletion fails if any key has left the lease since it was listed. So the node *shields* the list: its replicas have
//! other writers of those rows try again later. A shield is only a hint, and is lifted while the deletion cannot go on.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join, select};
use torc_protocol::api::{
    Answer, Condition, Detail, Entry, LeaseId, Operand, Page, Read, Refusal, Relation, Transaction, Upkeep,
};
use torc_protocol::keys::{Key, KeyRange, successor};
use torc_protocol::time::Timestamp;

use crate::batch::Batch;
use crate::call::Call;
use crate::host::{Host, OUTAGE};
use crate::reach::check_reach;
use crate::rows::{Closed, Renewal, attached_keys, delete, is_attached, is_unchanged, span_of};

pub(crate) const AFTER_FAILURE: Duration = Duration::from_millis(500);
const SHIELD_RAISED_EVERY: Duration = Duration::from_millis(500);

/// Whether other leases wait for this one's place.
pub(crate) type IsInTheWay<'a> = &'a (dyn Fn() -> bool + Sync);

pub(crate) struct Deleter<'a, H> {
    pub call: &'a Call<'a, H>,
    pub closed: Closed,
    /// A step is given up once some of its keys could not be read for so long.
    pub patience: Duration,
    pub is_in_the_way: IsInTheWay<'a>,
}

impl<H: Host> Deleter<'_, H> {
    /// Gives the revision at which the last keys went, if there were any.
    pub async fn run(&self) -> Result<Option<Timestamp>, Refusal> {
        let keys_deleted = self.delete_rows(self.id().attachments()).await;
        self.shield(None).await;
        let keys_deleted = keys_deleted?;
        self.delete_rows(self.id().receipts()).await?;
        Ok(keys_deleted)
    }

    fn id(&self) -> LeaseId {
        self.closed.row.id
    }

    /// Deletes the attachments or the receipts, in one transaction if they fit. Gives the revision of the last, if there was any.
    async fn delete_rows(&self, mut left: KeyRange) -> Result<Option<Timestamp>, Refusal> {
        let mut rows = self.call.host.settings().keys_per_commit;
        let (mut batch, mut deleted) = (Batch::whole(rows), None);
        let mut page = self.list(batch, &left).await?;
        if page.more && left == self.id().attachments() && self.sweep().await? {
            page = self.list(batch, &left).await?;
        }
        // Newer rows are those of a later lease with the same id.
        while let Some(last) = page.entries.last()
            && page.entries.iter().all(|row| row.created <= self.closed.at)
        {
            match self.on_keys(&page.entries, self.delete_if_current(&page.entries)).await {
                Ok(None) => {}
                Ok(Some(answer)) if !answer.outcome.conditions_held => {
                    _ = self.delete_stale(&page.entries).await?
                }
                Ok(Some(answer)) if !page.more => return Ok(Some(answer.timestamp)),
                // The list can only shrink, so what has been dealt with need not be read again.
                Ok(Some(answer)) => {
                    (deleted, left.start, batch) =
                        (Some(answer.timestamp), successor(&last.key), Batch::part(rows))
                }
                Err(Refusal::TooLarge) if page.entries.len() > 1 => {
                    rows = page.entries.len() / 2;
                    batch = Batch::part(rows);
                }
                Err(refusal) => return Err(refusal),
            }
            page = self.list(batch, &left).await?;
        }
        Ok(deleted)
    }

    /// A write that was under way when the shield went up may have taken a key since the listing. A count shows that far more cheaply
    /// than a deletion that fails, or than a search for dropped keys afterwards. Gives nothing if a row has gone.
    async fn delete_if_current(&self, rows: &[Entry]) -> Result<Option<Answer>, Refusal> {
        if self.has_lost_any(rows).await? {
            return Ok(None);
        }
        let answer = self.call.execute(deletion(self.closed, rows)).await?;
        Ok((answer.outcome.conditions_held || !self.has_lost_any(rows).await?).then_some(answer))
    }

    async fn has_lost_any(&self, rows: &[Entry]) -> Result<bool, Refusal> {
        let span = span_of(rows).expect("there is something to delete");
        let (left, _) = self.call.read(Read { detail: Detail::Count, ..Read::of(span) }).await?;
        Ok(left.count < rows.len() as u64)
    }

    /// The rows of dropped keys must not keep the other keys from going together. Returns false once those are too many anyway.
    async fn sweep(&self) -> Result<bool, Refusal> {
        let rows = self.call.host.settings().keys_per_commit;
        let (mut left, mut room) = (self.id().attachments(), Batch::whole(rows));
        loop {
            let page = self.list(Batch::part(rows), &left).await?;
            let live = self.delete_stale(&page.entries).await?;
            match (live.into_iter().try_fold(room, Batch::after), page.entries.last()) {
                (Some(rest), Some(last)) if page.more => (room, left.start) = (rest, successor(&last.key)),
                (rest, _) => return Ok(rest.is_some()),
            }
        }
    }

    /// Deletes those of the attachments whose keys have been dropped, and gives the others.
    async fn delete_stale<'a>(&self, rows: &'a [Entry]) -> Result<Vec<&'a Entry>, Refusal> {
        let stale = self.on_keys(rows, self.call.stale_attachments(self.id(), rows)).await?;
        let (conditions, then) = stale.iter().map(|(row, at)| (is_unchanged(row, *at), delete(row))).unzip();
        self.call.execute(Transaction { conditions, then, otherwise: Vec::new() }).await?;
        Ok(rows.iter().filter(|row| stale.binary_search_by(|(key, _)| key.cmp(&row.key)).is_err()).collect())
    }

    async fn list(&self, batch: Batch, rows: &KeyRange) -> Result<Page, Refusal> {
        let starts = [vec![rows.start.clone()], self.call.host.borders(rows.clone()).await].concat();
        let starts = Vec::from_iter(starts.into_iter().filter(|start| rows.contains(start)));
        self.step(Some(rows.clone()), &starts, batch.list(self.call, rows.clone())).await
    }

    async fn on_keys<T>(
        &self,
        rows: &[Entry],
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        self.step(span_of(rows), &Vec::from_iter(attached_keys(self.id(), rows)), work).await
    }

    /// Does `work` behind a shield of the `rows`, provided that the sorted `keys` are within reach.
    async fn step<T>(
        &self,
        rows: Option<KeyRange>,
        keys: &[Key],
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let (host, rows) = (self.call.host, rows.filter(|rows| self.id().attachments().overlaps(rows)));
        self.await_reach(keys).await?;
        let loss = async {
            loop {
                host.sleep(OUTAGE).await;
                // The work itself may have filled the links, and then the closed row cannot be read either.
                let closed_row = [Renewal::key_after_end(self.id())];
                let checks =
                    join(check_reach(host, keys, self.patience), check_reach(host, &closed_row, OUTAGE));
                if checks.await == (Err(Refusal::Unavailable), Ok(())) {
                    return Err(Refusal::OutcomeUnknown);
                }
            }
        };
        let mut end = select(Box::pin(work), Box::pin(loss));
        loop {
            self.shield(rows.clone()).await;
            if let Either::Left((end, _)) = select(&mut end, pin!(host.sleep(SHIELD_RAISED_EVERY))).await {
                return end.factor_first().0;
            }
        }
    }

    async fn await_reach(&self, keys: &[Key]) -> Result<(), Refusal> {
        let mut timeout = 2 * OUTAGE;
        while let Err(refusal) = check_reach(self.call.host, keys, timeout.min(self.call.time_left())).await {
            self.shield(None).await;
            if (self.is_in_the_way)() || self.call.time_left() <= AFTER_FAILURE {
                return Err(refusal);
            }
            self.call.host.sleep(AFTER_FAILURE).await;
            // The links may only be full.
            timeout = 4 * OUTAGE;
        }
        Ok(())
    }

    async fn shield(&self, rows: Option<KeyRange>) {
        _ = self.call.host.upkeep(Upkeep::Shield { lease: self.id(), rows }, OUTAGE).await;
    }
}

/// It does nothing unless every key still has the lease. So it needs no reads, which would travel with its locks, and on a slow
/// link for longer than a commit may take.
fn deletion(closed: Closed, rows: &[Entry]) -> Transaction {
    // This keeps a slow caller from deleting the keys of a later lease with the same id. A condition on the closed
    // row would conflict with the claim's renewals.
    let operand = Operand::Created(closed.at.next().0.cast_signed());
    let is_older = |range| Condition { range, relation: Relation::Less, operand: operand.clone() };
    let (id, mut deletion) = (closed.row.id, Transaction::default());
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

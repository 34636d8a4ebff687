//! Deletes the keys of a large lease, which only one node at a time should try.
//!
//! That may fill its link for many seconds, and several tries at once may never get through. So a node *claims* the work
//! by writing the closed row, and renews the claim while it works. The replicas count it down like a lease, and take over
//! if it falls silent. Claims only save work: nothing goes wrong if two nodes delete at once.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use torc_protocol::api::{Condition, Operand, Refusal, Relation, Transaction};
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;

use crate::call::Call;
use crate::deleter::{AFTER_FAILURE, Deleter, IsInTheWay};
use crate::ending::{FIRST_CLAIM, Left};
use crate::host::Host;
use crate::rows::{Closed, Renewal, delete, encode};

const LONGEST_CLAIM: Duration = Duration::from_secs(64);
const CLAIM_RENEWED_EVERY: Duration = Duration::from_millis(500);
/// A replica's try may take so many times as long as its claim.
const CLAIMS_PER_TRY: u32 = 15;

impl<H: Host> Call<'_, H> {
    /// For a replica that has counted `silent` down to zero. It does nothing if a claim has been made or renewed since.
    pub(crate) async fn expire_large(
        &self,
        silent: Renewal,
        is_in_the_way: IsInTheWay<'_>,
    ) -> Result<(), Refusal> {
        if let Left::ManyRows(closed) = self.delete_few(silent.id).await?
            && (!closed.is_claimed || closed.row == silent)
        {
            Call::new(self.host, CLAIMS_PER_TRY * next_claim(closed))
                .delete_many(closed, is_in_the_way)
                .await?;
        }
        Ok(())
    }

    /// Gives the revision at which the last keys went, or `None` if somebody else has claimed the work.
    pub(crate) async fn delete_many(
        &self,
        closed: Closed,
        is_in_the_way: IsInTheWay<'_>,
    ) -> Result<Option<Timestamp>, Refusal> {
        let (key, length) = (Renewal::key_after_end(closed.row.id), next_claim(closed));
        let claim_if = |conditions| Transaction { conditions, ..Renewal::put(key.clone(), length).into() };
        if !self.execute(claim_if(vec![closed.row.is_unchanged()])).await?.outcome.conditions_held {
            return Ok(None);
        }
        let row_has =
            |operand| Condition { range: KeyRange::single(&key), relation: Relation::Equal, operand };
        let is_same_lease = row_has(Operand::Created(closed.at.0.cast_signed()));
        let renewal = claim_if(vec![is_same_lease.clone(), row_has(Operand::Value(encode(&length)))]);
        let work = self.delete_patiently(closed, is_in_the_way);
        let deleted = match select(pin!(work), pin!(self.keep_claim(renewal))).await {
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
    async fn delete_patiently(
        &self,
        closed: Closed,
        is_in_the_way: IsInTheWay<'_>,
    ) -> Result<Option<Timestamp>, Refusal> {
        loop {
            let began = self.host.now();
            let result =
                Deleter { call: self, closed, patience: next_claim(closed), is_in_the_way }.run().await;
            let rest = (self.host.now() - began).clamp(AFTER_FAILURE, next_claim(closed));
            if result.is_ok() || rest >= self.time_left() || is_in_the_way() {
                return result;
            }
            self.host.sleep(rest).await;
        }
    }
}

fn next_claim(closed: Closed) -> Duration {
    (2 * closed.row.remaining).clamp(FIRST_CLAIM, LONGEST_CLAIM)
}

//! Takes a call out of the queue. Its key goes only if nobody else relies on it.
//!
//! Every step is conditional on the snapshot from which it was chosen, so it is harmless however late it runs.

use std::time::Duration;

use torc_protocol::api::{Condition, Entry, Operand, Operation, Refusal, Relation};
use torc_protocol::keys::KeyRange;

use super::claims::Claims;
use super::waiter::{Place, Waiter};
use crate::backend::Backend;
use crate::errands::Errand;

/// A call whose claim was struck out has this many pauses to make it again. They are counted between reads that
/// succeed, so that an outage does not use them up. Only its place depends on that, and never who holds the lock.
const PAUSES_FOR_CLAIMS: u32 = 10;
const PAUSE: Duration = Duration::from_millis(500);

impl<B: Backend> Waiter<'_, B> {
    /// Goes on for as long as the ring cannot serve.
    pub async fn withdraw(&self) -> Result<(), Refusal> {
        let _errand = Errand::begin();
        loop {
            let place = self.read_own().await?;
            let Some(claims) = place.claims() else { return Ok(()) };
            match claims.calls[..] {
                [] => self.delete_unless_claimed(&place).await?,
                [only] if only == self.call && !claims.has_struck => self.delete(&place).await?,
                [only] if only == self.call => self.drop_claim(&place, &claims).await?,
                [.., last] if last == self.call => self.strike_earlier_claims(&place, &claims).await?,
                _ if claims.calls.contains(&self.call) => self.drop_claim(&place, &claims).await?,
                _ => return Ok(()),
            }
        }
    }

    async fn delete(&self, place: &Place) -> Result<(), Refusal> {
        self.try_to(Operation::Delete { range: KeyRange::single(&self.key) }, self.unchanged(place)).await
    }

    async fn drop_claim(&self, place: &Place, claims: &Claims) -> Result<(), Refusal> {
        self.try_to(self.put(&claims.without(self.call)), self.unchanged(place)).await
    }

    /// The earlier calls may have died with their nodes, or they may be the client's newer ones, which this one reached
    /// the ring after. Those that live claim the key again. With nobody ahead, one of them may have been given the lock.
    async fn strike_earlier_claims(&self, place: &Place, claims: &Claims) -> Result<(), Refusal> {
        let queue = self.read_queue().await?;
        if queue.attachment != place.attachment {
            return Ok(());
        }
        let Some(ahead) = &queue.ahead else { return self.drop_claim(place, claims).await };
        let mut conditions = self.unchanged(place);
        conditions.push(still_exists(ahead));
        self.try_to(self.put(&claims.struck()), conditions).await
    }

    async fn delete_unless_claimed(&self, place: &Place) -> Result<(), Refusal> {
        for _ in 0..PAUSES_FOR_CLAIMS {
            tokio::time::sleep(PAUSE).await;
            if self.read_own().await?.attachment != place.attachment {
                return Ok(());
            }
        }
        self.delete(place).await
    }
}

fn still_exists(entry: &Entry) -> Condition {
    let operand = Operand::Created(entry.created.0.cast_signed());
    Condition { range: KeyRange::single(&entry.key), relation: Relation::Equal, operand }
}

//! One `Lock` or `Campaign` call: how it reads its key and the claims on it, and how it changes them.

use std::time::Duration;

use torc_leases::Host;
use torc_protocol::api::{
    Answer, Condition, Detail, Effect, Entry, LeaseId, Operand, Operation, Read, Refusal, Relation,
    Transaction,
};
use torc_protocol::keys::{Key, KeyRange, Value};
use torc_protocol::time::Timestamp;

use super::claims::Claims;
use crate::backend::Backend;
use crate::errands::Errand;
use crate::host::OnRuntime;
use crate::watch::Cursor;

/// For each transaction of a call that has no deadline of its own.
pub(super) const TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// How often a waiting call makes sure that its claim has not been struck out.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct Waiter<'a, B> {
    pub backend: &'a B,
    pub queue: KeyRange,
    pub key: Key,
    pub lease: LeaseId,
    /// Tells this call from others with the same lease.
    pub call: u64,
}

/// What one snapshot shows.
#[derive(Default)]
pub struct Place {
    pub revision: Timestamp,
    pub own: Option<Entry>,
    pub attachment: Option<Entry>,
    /// The last to have been created before the waiter's own key, of those that were read.
    pub ahead: Option<Entry>,
}

impl Place {
    fn of(key: &Key, answer: Answer) -> Self {
        let Ok([Effect::Read(keys), Effect::Read(attachment)]) = <[_; 2]>::try_from(answer.outcome.effects)
        else {
            unreachable!("two reads give two pages")
        };
        let own = keys.entries.iter().find(|entry| entry.key == key).map(copy);
        let is_ahead = |entry: &&Entry| own.as_ref().is_some_and(|own| entry.created < own.created);
        let ahead = keys.entries.iter().filter(is_ahead).max_by_key(|entry| entry.created).map(copy);
        Self { revision: answer.timestamp, own, attachment: attachment.entries.last().map(copy), ahead }
    }

    /// `None` if the key is absent or pinned.
    pub fn claims(&self) -> Option<Claims> {
        Claims::of(self.own.as_ref()?, self.attachment.as_ref()?)
    }
}

impl<B: Backend> Waiter<'_, B> {
    /// Creates the key and claims it. A key that exists keeps its place. Returns the revision of its creation.
    pub async fn join(&self, value: Option<Value>, timeout: Duration) -> Result<Timestamp, Refusal> {
        // The call may be cancelled meanwhile, and then has to be withdrawn.
        let _errand = Errand::begin();
        let mut place = Place::default();
        loop {
            let then = match place.own {
                Some(_) => vec![self.rejoin(value.clone(), place.claims())],
                None => self.write_key(Some(value.clone().unwrap_or_default()), Some(Claims::default())),
            };
            let otherwise = self.reads(KeyRange::single(&self.key));
            let transaction = Transaction { conditions: self.unchanged(&place), then, otherwise };
            let answer = OnRuntime(self.backend).execute(transaction, timeout).await?;
            if answer.outcome.conditions_held {
                return Ok(place.own.map_or(answer.timestamp, |own| own.created));
            }
            place = Place::of(&self.key, answer);
        }
    }

    fn write_key(&self, value: Option<Value>, claims: Option<Claims>) -> Vec<Operation> {
        let claims = claims.map(|claims| Claims { generation: claims.generation + 1, ..claims });
        let mut writes = vec![Operation::Update { key: self.key.clone(), value, lease: Some(self.lease) }];
        writes.extend(claims.map(|claims| self.put(&claims.with(self.call))));
        writes
    }

    /// As in etcd, a key that exists is written only to change its value. If the lease has ended, that write refuses the call.
    fn rejoin(&self, value: Option<Value>, claims: Option<Claims>) -> Operation {
        let on = |key: &Key, relation, operand| Condition { range: KeyRange::single(key), relation, operand };
        let mut conditions = vec![on(&self.lease.key(), Relation::Greater, Operand::Generation(0))];
        conditions.extend(value.clone().map(|value| on(&self.key, Relation::Equal, Operand::Value(value))));
        let then = Vec::from_iter(claims.as_ref().map(|claims| self.put(&claims.with(self.call))));
        Operation::Nested(Transaction { conditions, then, otherwise: self.write_key(value, claims) })
    }

    /// Waits until one snapshot shows both that the key is at the front, and that this call has a claim on it or needs
    /// none. Returns that snapshot's revision, or `None` if the key has gone.
    pub async fn wait(&self, created: Timestamp) -> Result<Option<Timestamp>, Refusal> {
        loop {
            let place = self.read_queue().await?;
            if place.own.as_ref().is_none_or(|own| own.created != created) {
                return Ok(None);
            }
            if let Some(claims) = place.claims().filter(|claims| !claims.calls.contains(&self.call)) {
                self.try_to(self.put(&claims.with(self.call)), self.unchanged(&place)).await?;
                continue;
            }
            let Some(ahead) = &place.ahead else { return Ok(Some(place.revision)) };
            tokio::select! {
                () = self.deletion_of(ahead, place.revision) => {}
                result = self.loss_of_claim(), if place.claims().is_some() => result?,
            }
        }
    }

    /// A key that one transaction deletes and creates again shows only as a put. This also returns if the changes can no
    /// longer be followed.
    async fn deletion_of(&self, entry: &Entry, after: Timestamp) {
        let mut cursor = Cursor::after(KeyRange::single(&entry.key), after);
        while let Ok(batch) = cursor.next(self.backend).await
            && !batch.changes.iter().any(|it| it.is_deletion() || it.entry.created != entry.created)
        {}
    }

    async fn loss_of_claim(&self) -> Result<(), Refusal> {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if self.read_own().await?.claims().is_none_or(|claims| !claims.calls.contains(&self.call)) {
                return Ok(());
            }
        }
    }

    pub async fn read_queue(&self) -> Result<Place, Refusal> {
        self.read(self.queue.clone()).await
    }

    /// Leaves [`Place::ahead`] empty.
    pub async fn read_own(&self) -> Result<Place, Refusal> {
        self.read(KeyRange::single(&self.key)).await
    }

    /// Asks again for as long as the ring cannot serve.
    async fn read(&self, keys: KeyRange) -> Result<Place, Refusal> {
        loop {
            match self.execute(Transaction { then: self.reads(keys.clone()), ..Transaction::default() }).await
            {
                Ok(answer) => return Ok(Place::of(&self.key, answer)),
                Err(refusal) => pause_after(refusal).await?,
            }
        }
    }

    /// The caller reads again to learn what came of it.
    pub async fn try_to(&self, write: Operation, conditions: Vec<Condition>) -> Result<(), Refusal> {
        match self.execute(Transaction { conditions, then: vec![write], otherwise: Vec::new() }).await {
            Ok(_) => Ok(()),
            Err(refusal) => pause_after(refusal).await,
        }
    }

    pub fn put(&self, claims: &Claims) -> Operation {
        Operation::Put { key: self.attachment(), value: claims.encode() }
    }

    /// Holds while the key and its claims are as they were read.
    pub fn unchanged(&self, place: &Place) -> Vec<Condition> {
        let is_unchanged = |key: &Key, entry: &Option<Entry>| Condition {
            range: KeyRange::single(key),
            relation: Relation::Equal,
            operand: Operand::Modified(entry.as_ref().map_or(0, |entry| entry.modified.0.cast_signed())),
        };
        vec![is_unchanged(&self.key, &place.own), is_unchanged(&self.attachment(), &place.attachment)]
    }

    fn attachment(&self) -> Key {
        self.lease.attachment(&self.key)
    }

    fn reads(&self, keys: KeyRange) -> Vec<Operation> {
        let keys = Read { detail: Detail::Keys, ..Read::of(keys) };
        vec![Operation::Read(keys), Operation::Read(Read::of(KeyRange::single(&self.attachment())))]
    }

    async fn execute(&self, transaction: Transaction) -> Result<Answer, Refusal> {
        OnRuntime(self.backend).execute(transaction, TIMEOUT).await
    }
}

/// An entry is a small part of a large page, which every waiter would otherwise keep for as long as it waits.
fn copy(entry: &Entry) -> Entry {
    Entry { key: Key::copy_from_slice(&entry.key), value: Value::copy_from_slice(&entry.value), ..*entry }
}

/// Passes on a refusal that would only come again.
async fn pause_after(refusal: Refusal) -> Result<(), Refusal> {
    use Refusal::{NoRoom, OutcomeUnknown, Overloaded, Unavailable};
    if !matches!(refusal, Unavailable | OutcomeUnknown | Overloaded | NoRoom) {
        return Err(refusal);
    }
    tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use torc_protocol::api::{Outcome, Page};

    use super::*;

    const KEY_BYTES: usize = 100;

    #[test]
    fn a_waiter_does_not_keep_the_page_that_showed_its_place() {
        let keys = [1, 2].map(|lease| format!("{lease:KEY_BYTES$}"));
        let page = Bytes::from(keys.concat());
        let entry = |number: usize| {
            let (key, created) =
                (page.slice(KEY_BYTES * number..KEY_BYTES * (number + 1)).into(), Timestamp(number as u64));
            Entry { key, value: Value::new(), created, modified: created, generation: 1, lease: LeaseId(1) }
        };
        let read = |entries| Effect::Read(Page { entries, ..Page::default() });
        let effects = vec![read(vec![entry(0), entry(1)]), read(vec![entry(1)])];
        let answer = Answer { timestamp: Timestamp(2), outcome: Outcome { conditions_held: true, effects } };
        let place = Place::of(&keys[1].clone().into(), answer);
        assert!(page.is_unique(), "the page is still in use");
        assert_eq!(place.ahead.unwrap().key, Key::from(keys[0].clone()));
    }
}

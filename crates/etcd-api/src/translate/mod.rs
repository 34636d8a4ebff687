//! Turns each of etcd's requests into one transaction, and its outcome back into etcd's response.
//!
//! A request means the same alone as inside a `Txn`, so each is translated once, as a [`Step`].

mod atomic;
mod compare;
mod overlap;
mod range;
mod txn;
mod write;

use bytes::{Bytes, BytesMut};
use torc_protocol::api::{Effect, Entry, MAX_KEY_BYTES, Operation, Outcome, Page, Transaction};
use torc_protocol::keys::{End, KeyRange};
use torc_protocol::reserved::{escape, unescape, unescaped};

use crate::error::Invalid;
use crate::pb;

/// Gives the ranges in which the first key of a queue may be pinned.
pub type Pinnable<'a> = &'a dyn Fn(&KeyRange) -> Vec<KeyRange>;

/// A whole request.
pub trait Call: Sized {
    type Response;
    /// Tells calls apart whose encodings are the same.
    const METHOD: &str;

    fn transaction(&self) -> Result<Transaction, Invalid>;

    /// The same, but it pins the first key of each queue for which it asks, if that is pinnable. `None` if it asks for none.
    fn pinning_transaction(&self, _: Pinnable) -> Option<Transaction> {
        None
    }

    /// The same with a lower limit, if it asks for a page after which its client can go on.
    fn shorter_page(&self) -> Option<Self> {
        None
    }

    /// `outcome` must be that of this call's own transaction.
    fn answer(&self, header: pb::ResponseHeader, outcome: Outcome) -> Self::Response;

    /// The keys in the response that were asked for one by one: by name, or as the first to have been created.
    fn singled_out<'a>(&self, response: &'a Self::Response) -> impl Iterator<Item = &'a pb::KeyValue>;
}

/// A request as a part of a branch.
pub trait Step: Sized {
    type Response;
    const METHOD: &str;

    /// Appends the operations that carry out this step.
    fn plan(&self, branch: &mut Vec<Operation>) -> Result<(), Invalid>;

    /// Takes one effect for each operation that `plan` appended.
    fn respond(&self, header: pb::ResponseHeader, effects: &mut Effects) -> Self::Response;

    fn shorter_page(&self) -> Option<Self> {
        None
    }

    fn only_key<'a>(&self, _: &'a Self::Response) -> Option<&'a pb::KeyValue> {
        None
    }
}

impl<S: Step> Call for S {
    type Response = S::Response;
    const METHOD: &str = <S as Step>::METHOD;

    fn transaction(&self) -> Result<Transaction, Invalid> {
        let mut then = Vec::with_capacity(1);
        self.plan(&mut then)?;
        Ok(Transaction { then, ..Transaction::default() })
    }

    fn shorter_page(&self) -> Option<Self> {
        Step::shorter_page(self)
    }

    fn answer(&self, header: pb::ResponseHeader, outcome: Outcome) -> S::Response {
        self.respond(header, &mut Effects::of(outcome))
    }

    fn singled_out<'a>(&self, response: &'a S::Response) -> impl Iterator<Item = &'a pb::KeyValue> {
        self.only_key(response).into_iter()
    }
}

/// The effects of a branch, in the order of its operations.
pub struct Effects(std::vec::IntoIter<Effect>);

impl Effects {
    fn of(outcome: Outcome) -> Self {
        Self(outcome.effects.into_iter())
    }

    fn next(&mut self) -> Effect {
        self.0.next().expect("every operation has an effect")
    }

    fn page(&mut self) -> Page {
        let Effect::Read(page) = self.next() else { unreachable!("a read gives a page") };
        page
    }

    fn deleted(&mut self) -> u64 {
        let Effect::Deleted { count } = self.next() else { unreachable!("a delete gives a count") };
        count
    }

    fn nested(&mut self) -> Outcome {
        let Effect::Nested(outcome) = self.next() else { unreachable!("a transaction gives an outcome") };
        outcome
    }
}

fn check_key(key: &[u8]) -> Result<(), Invalid> {
    match key.len() {
        0 => Err(Invalid::EmptyKey),
        1..=MAX_KEY_BYTES => Ok(()),
        _ => Err(Invalid::KeyTooLarge),
    }
}

pub fn key_range(key: &Bytes, range_end: &Bytes) -> Result<KeyRange, Invalid> {
    if key.is_empty() || range_end.is_empty() {
        return check_key(key).map(|()| KeyRange::single(&escape(key)));
    }
    // A bound may be the successor of the longest key, which is how a client turns the page after it.
    if key.len().max(range_end.len()) > MAX_KEY_BYTES + 1 {
        return Err(Invalid::KeyTooLarge);
    }
    let end = if range_end[..] == [0] { End::Open } else { End::Before(escape(range_end.max(key))) };
    Ok(KeyRange { start: escape(key), end })
}

pub fn key_value(mut entry: Entry) -> pb::KeyValue {
    with_key(unescape(std::mem::take(&mut entry.key)), entry)
}

/// The keys share one allocation. Each would otherwise take two, the second when it is encoded.
fn key_values(entries: Vec<Entry>) -> Vec<pb::KeyValue> {
    let mut keys = BytesMut::with_capacity(entries.iter().map(|entry| entry.key.len()).sum());
    let translate = |entry: Entry| {
        unescaped(&entry.key).into_iter().for_each(|part| keys.extend_from_slice(part));
        with_key(keys.split().freeze(), entry)
    };
    entries.into_iter().map(translate).collect()
}

fn with_key(key: Bytes, entry: Entry) -> pb::KeyValue {
    pb::KeyValue {
        key,
        create_revision: entry.created.0.cast_signed(),
        mod_revision: entry.modified.0.cast_signed(),
        version: entry.generation.cast_signed(),
        value: entry.value,
        lease: entry.lease.0,
    }
}

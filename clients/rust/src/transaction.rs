//! The calls that a function can make.

use std::ops::Range;

use tokio::sync::OwnedMutexGuard;

use crate::attempt::{Atomic, Attempt};
use crate::numbered::Numbered;
use crate::span::Span;
use crate::{Error, Row};

/// Its reads see one snapshot and its own writes. Its writes stay here until the function has returned.
// The function owns it. If it only borrowed it, the compiler could not tell that its future is `Send`.
pub struct Transaction(pub(crate) OwnedMutexGuard<Attempt>);

impl Transaction {
    pub async fn get(&mut self, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>, Error> {
        Ok(self.0.read(Span::of(key.as_ref()), 1, false).await?.pop().map(|(_, value)| value))
    }

    pub async fn range(&mut self, keys: Range<impl AsRef<[u8]>>) -> Result<Vec<Row>, Error> {
        self.first(keys, usize::MAX).await
    }

    pub async fn first(&mut self, keys: Range<impl AsRef<[u8]>>, limit: usize) -> Result<Vec<Row>, Error> {
        self.0.read(Span::between(keys), limit, false).await
    }

    /// The very last comes first.
    pub async fn last(&mut self, keys: Range<impl AsRef<[u8]>>, limit: usize) -> Result<Vec<Row>, Error> {
        self.0.read(Span::between(keys), limit, true).await
    }

    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.0.write(key.as_ref(), Some(value.as_ref().into()));
    }

    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.0.write(key.as_ref(), None);
    }

    pub fn delete_range(&mut self, keys: Range<impl AsRef<[u8]>>) {
        self.0.delete(Span::between(keys));
    }

    /// Adds to a decimal number, without reading it and so without conflicts. An absent key counts as 0.
    pub fn add(&mut self, key: impl AsRef<[u8]>, amount: i64) {
        self.0.atomic(key.as_ref(), Atomic::Add(amount));
    }

    /// Appends to a value, up to 64 KiB in all, without reading it.
    pub fn append(&mut self, key: impl AsRef<[u8]>, tail: impl AsRef<[u8]>) {
        self.0.atomic(key.as_ref(), Atomic::Append(tail.as_ref().into()));
    }

    /// Adds one to the counter `feed`, and puts the value at `FEED/NUMBER`. Numbers rise in the order of commits.
    pub fn next(&mut self, feed: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Numbered {
        let entry = Numbered::default();
        self.0.atomic(feed.as_ref(), Atomic::Next(value.as_ref().into(), entry.clone()));
        entry
    }
}

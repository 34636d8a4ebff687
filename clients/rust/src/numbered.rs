//! The key that an entry of a feed gets when it commits.

use std::sync::{Arc, OnceLock};

/// The entry that [`Transaction::next`](crate::Transaction::next) adds.
#[derive(Clone, Debug, Default)]
pub struct Numbered(pub(crate) Arc<OnceLock<Vec<u8>>>);

impl Numbered {
    /// It has none until its transaction has been committed.
    pub fn key(&self) -> Option<&[u8]> {
        self.0.get().map(Vec::as_slice)
    }
}

//! What the protocol needs of a disk: a few ordered tables of bytes.
//!
//! A write is visible at once. A crash keeps a prefix of the batches, which includes every batch
//! written before the last completed sync began. A store that cannot read or write, or that finds
//! damage, must stop the process: it may never answer "not there" in place of "don't know".

#[cfg(test)]
pub(crate) mod memory;

use std::ops::ControlFlow;

use bytes::Bytes;
use postcard::experimental::serialized_size;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::keys::Direction;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Table {
    /// The node's identity, floors and segments. A handful of rows.
    Meta,
    /// The newest version of each key. Nearly all the bytes, and nearly all the reads.
    Current,
    /// Older versions, for the length of the history window. Appended to and deleted in time order.
    History,
    /// Which keys were written when. Appended to and deleted in time order.
    Journal,
    /// A thin sample of the keys, by size.
    Sample,
    /// Prepared transactions. Rows live for milliseconds and are only read after a restart.
    Intents,
    /// Commit managers' acceptor state. Rows live for seconds.
    Dockets,
}

pub type Visitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

pub trait Store: Send {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes>;

    /// Visits the rows from `start` up to but not including `end`, until told to break.
    /// The visitor may itself get rows, and scan other tables. `end` may lie at or below `start`.
    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor);

    /// Applies the changes in order, all or none.
    fn write(&mut self, batch: Vec<Change>);
}

#[derive(Clone, Debug)]
pub enum Change {
    Put { table: Table, key: Vec<u8>, value: Bytes },
    Delete { table: Table, key: Vec<u8> },
    DeleteRange { table: Table, start: Vec<u8>, end: Option<Vec<u8>> },
}

impl Change {
    pub(crate) fn weight(&self) -> usize {
        match self {
            Change::Put { key, value, .. } => key.len() + value.len(),
            Change::Delete { key, .. } | Change::DeleteRange { start: key, .. } => key.len(),
        }
    }

    pub(crate) fn put(table: Table, key: impl Into<Vec<u8>>, record: &impl Serialize) -> Self {
        let size = serialized_size(record).expect("records are plain data");
        let value = postcard::to_io(record, Vec::with_capacity(size)).expect("records are plain data");
        Change::Put { table, key: key.into(), value: value.into() }
    }
}

/// The store's checksums have passed, so a record that does not parse is a bug, and we must stop.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("a stored record is not in the format that this version writes")
}

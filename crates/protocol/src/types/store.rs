//! What the protocol needs of a disk: a few ordered tables of bytes.
//!
//! A write is visible at once. A crash keeps a prefix of the batches, which includes every batch
//! written before the last completed sync began. A store that cannot read or write, or that finds
//! damage that it cannot mend, must stop the process: it may never answer "not there" in place of "don't know".

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use postcard::experimental::serialized_size;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use super::ingestion::{BulkCommit, Ingestion};
use super::keys::Direction;
use super::room::Room;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    serde::Deserialize,
    strum::VariantArray,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Table {
    /// The node's identity, its clock's ceiling, and a record for each replica. A handful of rows.
    Meta,
    /// The newest version of each key. Nearly all the bytes, and nearly all the reads.
    Current,
    /// Older versions, for the length of the history window. Appended to and deleted in time order.
    History,
    /// Which keys were written when. Appended to and deleted in time order.
    #[strum(serialize = "journal")]
    ChangeIndex,
    /// A thin sample of the keys, by size.
    Sample,
    /// Prepared transactions. Rows live for milliseconds and are only read after a restart.
    Intents,
    /// Commit managers' acceptor state. Rows live for seconds.
    #[strum(serialize = "dockets")]
    TxnRecords,
    /// The part of the change index that lists deletions, so that garbage collection need not read the rest.
    Deletions,
}

pub type Visitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

/// A store can give this much of the beginning of a value without reading the rest.
pub const HEAD_BYTES: usize = 32;

/// The beginning of a value: [`HEAD_BYTES`] of it or more, unless it is shorter.
#[derive(Clone, Debug)]
pub struct Head {
    pub bytes: Bytes,
    /// The length of the whole value.
    pub length: usize,
}

impl Head {
    pub fn whole(value: Bytes) -> Self {
        Self { length: value.len(), bytes: value }
    }

    fn shortest(value: Bytes) -> Self {
        Self { bytes: value.slice(..value.len().min(HEAD_BYTES)), length: value.len() }
    }

    pub fn is_whole(&self) -> bool {
        self.bytes.len() == self.length
    }
}

/// The defaults for heads give no more than they must, so that the simulator catches a reader who takes one for a value.
pub trait Store {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes>;

    /// Visits the rows from `start` up to but not including `end`, until told to break.
    /// The visitor may itself get rows, and scan other tables. `end` may lie at or below `start`.
    fn scan(&self, table: Table, start: &[u8], end: Option<&[u8]>, direction: Direction, visit: Visitor);

    /// Like [`get`](Self::get), but it never waits for the disk.
    fn try_get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Miss> {
        Ok(self.get(table, key))
    }

    /// Like [`scan`](Self::scan), but it stops at the first stretch that is not in memory.
    fn try_scan(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.scan(table, start, end, direction, visit);
        Ok(())
    }

    /// Like [`get`](Self::get), but it costs no more for a large value than for a small one.
    fn head(&self, table: Table, key: &[u8]) -> Option<Head> {
        self.get(table, key).map(Head::shortest)
    }

    fn try_head(&self, table: Table, key: &[u8]) -> Result<Option<Head>, Miss> {
        Ok(self.try_get(table, key)?.map(Head::shortest))
    }

    /// Like [`scan`](Self::scan), but the visitor may be shown only the [`Head`] of each value.
    fn scan_heads(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) {
        self.scan(table, start, end, direction, &mut |key, value| {
            visit(key, &value[..value.len().min(HEAD_BYTES)])
        });
    }

    fn try_scan_heads(
        &self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<(), Miss> {
        self.try_scan(table, start, end, direction, &mut |key, value| {
            visit(key, &value[..value.len().min(HEAD_BYTES)])
        })
    }

    /// An ascending scan of `Current` for somebody who reads many rows once, as a copy does. They displace no others from memory.
    fn export(&self, start: &[u8], end: Option<&[u8]>, visit: Visitor) {
        self.scan(Table::Current, start, end, Direction::Ascending, visit);
    }

    fn try_export(&self, start: &[u8], end: Option<&[u8]>, visit: Visitor) -> Result<(), Miss> {
        self.try_scan(Table::Current, start, end, Direction::Ascending, visit)
    }

    /// Says that these rows of `Current` have been written by a copy, and need not stay in memory. It changes no row.
    fn mark_cold(&mut self, _first: &[u8], _last: &[u8]) {}

    /// Whether it is busy removing a large deleted range. Meanwhile it has room only for a few writes, and then holds them up.
    fn is_purging(&self) -> bool {
        false
    }

    /// Whether so many writes await a sync that a few more would have to wait for the disk.
    fn is_far_ahead_of_disk(&self) -> bool {
        false
    }

    /// Whether further deletions of ranges of versions should wait. It catches up after a sync, and too many at once would hold
    /// all syncs up.
    fn has_deleted_enough(&self) -> bool {
        false
    }

    /// Counts the rows that have been looked up or scanned. The node does that itself, so only a store that wraps another has
    /// to pass this on.
    fn visits(&self) -> usize {
        0
    }

    /// Keeps loaded rows in memory, unless they may be out of date by now. It changes no row.
    fn learn(&mut self, _: Vec<Loaded>) {}

    /// Applies the changes in order, all or none.
    fn write(&mut self, batch: Vec<Change>);

    /// The rows that damage had destroyed when the store was opened. They must be deleted before any of them is read.
    fn lost_rows(&self) -> Vec<LostRows> {
        Vec::new()
    }

    /// Whether it was found, when it was opened, to lack writes that it had synced. What it has is a prefix of them.
    fn is_rolled_back(&self) -> bool {
        false
    }

    /// Once the writes so far are durable, no later start need be told of lost rows or of a rollback.
    fn forget_lost_rows(&mut self) {}

    /// It never waits for the disk.
    fn room(&self) -> Room {
        Room::UNLIMITED
    }

    /// Gives up memory that it has had no use for lately. It is called every few seconds, and changes no row.
    fn tidy(&mut self) -> Tidied {
        Tidied::TooBusy
    }
}

/// Some rows of a table of versions. A store that has lost any of `Meta`, `Intents` or `TxnRecords` must begin empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, serde::Deserialize)]
pub struct LostRows {
    pub table: Table,
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
}

/// Rows that a store does not have in memory. The driver reads them on another thread, and hands them back as
/// [`Loaded`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Miss {
    Row {
        table: Table,
        key: Vec<u8>,
        extent: Extent,
    },
    /// The rest of a scan. Only its near end is to be loaded.
    Scan {
        table: Table,
        start: Vec<u8>,
        end: Option<Vec<u8>>,
        direction: Direction,
        extent: Extent,
    },
    /// The rest of an export.
    Export {
        start: Vec<u8>,
        end: Option<Vec<u8>>,
    },
    /// The value of a row that [`Change::Retire`] has written, which the disk may still have under its former key.
    Retired {
        key: Vec<u8>,
        from: Vec<u8>,
        checksum: u64,
    },
}

impl Miss {
    pub fn table(&self) -> Table {
        match *self {
            Miss::Row { table, .. } | Miss::Scan { table, .. } => table,
            Miss::Export { .. } => Table::Current,
            Miss::Retired { .. } => Table::History,
        }
    }
}

/// How much of each value is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    Head,
    Whole,
}

/// What the disk had for one miss.
#[derive(Clone, Debug)]
pub struct Loaded {
    /// A scan is narrowed to the stretch that `rows` cover.
    pub miss: Miss,
    /// Heads are in the store's own encoding.
    pub rows: Vec<(Vec<u8>, Bytes)>,
    /// The store's own record of the state that was read, by which it tells whether the rows may be out of date.
    pub as_of: u64,
    /// The same for the bulk files that it had been given.
    pub ingested_to: u64,
}

/// Matches the result of a load with whoever waits for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoadTicket(pub(crate) u64);

/// A job for the driver.
#[derive(Clone, Debug)]
pub struct LoadRequest {
    pub ticket: LoadTicket,
    pub misses: Vec<Miss>,
    /// The most rows that are wanted of each scan.
    pub rows: usize,
}

impl LoadRequest {
    pub fn is_export(&self) -> bool {
        self.misses.iter().any(|miss| matches!(miss, Miss::Export { .. }))
    }
}

/// The result of [`Store::tidy`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tidied {
    TooBusy,
    /// More memory can be freed after a sync, even if nothing has been written since the last.
    WantsSync,
    Done,
}

#[derive(Clone, Debug)]
pub enum Change {
    Put {
        table: Table,
        key: Vec<u8>,
        value: Bytes,
    },
    /// A put, with a hint that lets a store avoid logging the same bytes again. A wrong hint does no harm.
    Repeat {
        table: Table,
        key: Vec<u8>,
        value: Bytes,
        source: Source,
    },
    /// Gives a row of `History` the value that the row `from` of `Current` has, if there is one. Nobody need read it.
    Retire {
        key: Vec<u8>,
        from: Vec<u8>,
    },
    Delete {
        table: Table,
        key: Vec<u8>,
    },
    DeleteRange {
        table: Table,
        start: Vec<u8>,
        end: Option<Vec<u8>>,
    },
    /// Puts all the rows of a bulk file, where neither `Current` nor `ChangeIndex` has any. `source` is a hint at a row that
    /// holds the file.
    Ingest {
        ingestion: Box<Ingestion>,
        source: Option<Source>,
    },
}

/// A value reference: the value that is being written ends with these bytes of another row.
#[derive(Clone, Debug)]
pub struct Source {
    pub table: Table,
    pub key: Vec<u8>,
    pub bytes: Range<usize>,
}

impl Source {
    /// Fewer bytes are as cheap to log again.
    const MIN_BYTES: usize = 256;

    pub(crate) fn of(table: Table, key: &[u8], bytes: Range<usize>) -> Option<Self> {
        (bytes.len() >= Self::MIN_BYTES).then(|| Self { table, key: key.to_vec(), bytes })
    }
}

impl Change {
    pub fn table(&self) -> Table {
        match *self {
            Change::Put { table, .. }
            | Change::Repeat { table, .. }
            | Change::Delete { table, .. }
            | Change::DeleteRange { table, .. } => table,
            Change::Retire { .. } => Table::History,
            Change::Ingest { .. } => Table::Current,
        }
    }

    pub fn weight(&self) -> usize {
        match self {
            Change::Put { key, value, .. } | Change::Repeat { key, value, .. } => key.len() + value.len(),
            Change::Retire { key, from } => key.len() + from.len(),
            Change::Delete { key, .. } | Change::DeleteRange { start: key, .. } => key.len(),
            Change::Ingest { ingestion, .. } => ingestion.file.bytes().len(),
        }
    }

    /// The puts that an ingestion stands for.
    pub fn puts_of(ingestion: &Ingestion) -> Vec<Self> {
        let mut puts = Vec::new();
        let mut put = |table, key: &[u8], value: &[u8]| {
            puts.push(Change::Put { table, key: key.to_vec(), value: Bytes::copy_from_slice(value) })
        };
        ingestion.visit_versions(|key, record| put(Table::Current, key, record));
        ingestion.visit_changes(|key, nothing| put(Table::ChangeIndex, key, nothing));
        puts
    }

    pub(crate) fn put_from(table: Table, key: Vec<u8>, value: Bytes, source: Option<Source>) -> Self {
        match source {
            Some(source) => Change::Repeat { table, key, value, source },
            None => Change::Put { table, key, value },
        }
    }

    pub(crate) fn put(table: Table, key: impl Into<Vec<u8>>, record: &impl Serialize) -> Self {
        Change::Put { table, key: key.into(), value: encode(record).into() }
    }
}

pub(crate) fn encode(record: &impl Serialize) -> Vec<u8> {
    postcard::to_io(record, Vec::with_capacity(encoded_size(record))).expect("records are plain data")
}

pub(crate) fn encoded_size(record: &impl Serialize) -> usize {
    serialized_size(record).expect("records are plain data")
}

/// The store's checksums have passed, so a record that does not parse is a bug, and we must stop.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("a stored record is not in the format that this version writes")
}

//! The backup file. It is written and read strictly from front to back, so it can go through a pipe. Reading it to its
//! end without an error proves that it is just as it was written.
//!
//! ```text
//! "torc backup 2\n"
//! Begin    which keys of which ring, and at what revision
//! Page     a range of keys, and all that it held          (repeated, in no order)
//! End      the totals
//! ```
//!
//! The ranges of the pages cover the backup's range exactly once. So each page also says which keys did *not* exist,
//! and can be restored without the others. Each record is in postcard, inside one of the [`frames`].
//!
//! New kinds of records go at the end of [`Record`], as those of the files of [`edits`] did. A reader refuses a record
//! that it does not know.

mod coverage;
mod edits;
mod folder_reader;
mod frames;
mod manifest;
mod packed;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use bytes::Bytes;
pub use edits::{ClockReading, EditReader, EditWriter, EditsSummary};
pub use folder_reader::FolderReader;
pub use frames::{MAX_FRAME_BYTES, check_length};
pub use manifest::{Manifest, RangeFile, divide};
pub use packed::{Packed, PackedPage};
pub use reader::Reader;
use serde::{Deserialize, Serialize};
pub use torc_node::backup_calls::{Edit, Effect};
use torc_protocol::keys::{End, KeyRange};
pub use writer::Writer;

use super::{Pair, Tally};

const MAGIC: &str = "torc backup ";
const VERSION: u32 = 2;
/// The end of the year 9999. A later time cannot be printed, and a reader refuses it.
pub const LATEST_MICROS: i64 = 253_402_300_799_999_999;

/// Where a backup comes from. Files of format 1 do not say.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The ring's id, which etcd's API calls the cluster id. A revision means nothing in another ring.
    pub ring: u64,
    pub revision: i64,
    /// By the clock of the machine that made the backup.
    pub unix_seconds: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub revision: i64,
    pub tally: Tally,
}

#[derive(Serialize, Deserialize)]
enum Record {
    /// Only in format 1, which had no `Begin` and always held every key. The pairs are a run without gaps.
    BarePage(Vec<Pair>),
    End(Summary),
    Begin {
        origin: Origin,
        range: Bounds,
    },
    Page {
        range: Bounds,
        tally: Tally,
        pairs: Packed<Pair>,
    },
    EditsBegin {
        origin: Origin,
        range: Bounds,
    },
    Edits(Packed<Edit>),
    Clock(Vec<ClockReading>),
    EditsEnd {
        until: i64,
    },
    Manifest {
        origin: Origin,
        term: u64,
        range: Bounds,
        keeps_leased: bool,
        borders: Vec<Bytes>,
    },
}

impl Record {
    /// Whether a record that begins with `start` is a page whose own tally accounts for that length.
    fn is_page_of(length: usize, start: &[u8]) -> bool {
        const PAGE: u8 = 3;
        matches!(postcard::from_bytes::<(u8, Bounds, Tally)>(start),
            Ok((PAGE, _, Tally { keys, bytes })) if length as u64 / 2 <= bytes.saturating_add(keys))
    }
}

/// A key range, in a form that stays the same whatever becomes of the protocol's types.
#[derive(Serialize, Deserialize)]
struct Bounds {
    start: Bytes,
    end: Option<Bytes>,
}

impl From<&KeyRange> for Bounds {
    fn from(range: &KeyRange) -> Self {
        Self { start: range.start.clone().into(), end: range.end.key().cloned().map(Into::into) }
    }
}

impl From<Bounds> for KeyRange {
    fn from(bounds: Bounds) -> Self {
        Self { start: bounds.start.into(), end: bounds.end.map_or(End::Open, |end| End::Before(end.into())) }
    }
}

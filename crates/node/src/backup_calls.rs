//! What a backup and a node say to each other.
//!
//! A question is JSON. The answer to a [`Query`] is a stream of frames, which may end after any of them:
//!
//! ```text
//! length: u32, big-endian   in postcard, a `Result` with an item, or with the text that says why there are no more
//! ```

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torc_protocol::keys::{End, KeyRange};

pub use torc_tls::pacing::{clamp_window, widen_receive_buffer};

/// Its items are the [`CompressedPage`]s of the first range, as of `until`.
pub const PAGES: &str = "/pages";
/// Its one item is a [`Present`].
pub const PRESENT: &str = "/present";
/// Its items are the [`Changes`] above `after` and up to `until`.
pub const CHANGES: &str = "/changes";
pub const RESTORED: &str = "/restored";

/// Says that a restore or an import of `range` has ended.
#[derive(Serialize, Deserialize)]
pub struct Restored {
    pub range: KeyRange,
    /// Whether reads of any keys at earlier revisions are to be refused too. That needs the right to write every key.
    pub compacts: bool,
}
pub const BORDERS: &str = "/borders";

/// Of zstd. A caller who wants a higher one spends its own processor on that.
pub const HIGHEST_LEVEL: u8 = 3;
pub const MOST_RANGES: usize = 64;
pub const LONGEST_WAIT: Duration = Duration::from_secs(16);
pub const PAGE_BYTES: usize = 1 << 20;
pub const FIRST_KEYS: usize = 32;
pub const MOST_KEYS: usize = 8192;

#[derive(Serialize, Deserialize)]
pub struct Query {
    /// Only a node of this ring, and in this very era, answers.
    pub ring: u64,
    pub term: u64,
    pub ranges: Vec<KeyRange>,
    pub after: i64,
    pub until: i64,
    pub keeps_leased: bool,
    /// For a command that looks for its own write. A compaction deletes nothing, so the changes are still there.
    #[serde(default)]
    pub ignores_compactions: bool,
    pub level: u8,
    /// For each item, and [`LONGEST_WAIT`] at the most.
    pub timeout: Duration,
}

/// A list in postcard, which makes `length` bytes, and then in zstd.
#[derive(Serialize, Deserialize)]
pub struct Compressed {
    pub length: u32,
    pub bytes: Bytes,
}

/// It begins where the one before has ended.
#[derive(Serialize, Deserialize)]
pub struct CompressedPage {
    /// None if it reaches the end of the range.
    pub last_key: Option<Bytes>,
    pub keys: u64,
    /// Of the keys and values.
    pub bytes: u64,
    /// How many keys were left out for their leases.
    pub leased: u64,
    /// Each is a key and its value.
    pub pairs: Compressed,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Present {
    /// Every write to the ranges that begins after the answer has a higher revision.
    pub lowest: i64,
    /// No write to them that was acknowledged before the question has a higher revision.
    pub highest: i64,
    /// When an operator last gave up writes to them, or zero.
    pub given_up_at: i64,
}

impl Present {
    pub const OF_NO_KEYS: Self = Self { lowest: i64::MAX, highest: 0, given_up_at: 0 };

    pub fn join(self, other: Self) -> Self {
        Self {
            lowest: self.lowest.min(other.lowest),
            highest: self.highest.max(other.highest),
            given_up_at: self.given_up_at.max(other.given_up_at),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Changes {
    /// All the [`Edit`]s from the end of the batch before, in the order of their revisions.
    Batch {
        until: i64,
        edits: Option<Compressed>,
    },
    Compacted,
}

/// Backups store these as they come, so their encoding may only grow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edit {
    pub revision: i64,
    pub key: Bytes,
    pub effect: Effect,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    Delete,
    Put(Bytes),
    /// Deletes this key and all that follow, up to but not including an end, if there is one.
    DeleteUpTo(Option<Bytes>),
}

impl Edit {
    pub fn range(&self) -> KeyRange {
        let Effect::DeleteUpTo(end) = &self.effect else { return KeyRange::single(&self.key) };
        KeyRange {
            start: self.key.clone().into(),
            end: end.clone().map_or(End::Open, |end| End::Before(end.into())),
        }
    }
}

/// Asks a replica for keys that divide its part of `range` into pieces of about so many bytes.
#[derive(Serialize, Deserialize)]
pub struct BordersQuery {
    pub range: KeyRange,
    pub bytes: u64,
}

/// How many keys to ask for, after a page with so many keys and bytes.
pub fn next_limit(keys: usize, bytes: usize) -> usize {
    (keys * PAGE_BYTES / bytes.max(1)).min(MOST_KEYS).min(4 * keys).max(1)
}

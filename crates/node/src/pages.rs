//! What a backup and a node say to each other in `POST /pages` and `POST /borders`.
//!
//! A question is JSON. The answer of `/pages` is a stream of frames, which may end after any of them:
//!
//! ```text
//! length: u32, big-endian   a `Frame` in postcard
//! ```

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torc_protocol::keys::KeyRange;

pub use torc_tls::pacing::{clamp_window, widen_receive_buffer};

pub const PAGES: &str = "/pages";
pub const BORDERS: &str = "/borders";
/// zstd's level. A caller who wants another spends its own processor on that.
pub const LEVEL: u8 = 3;
pub const PAGE_BYTES: usize = 1 << 20;
pub const FIRST_KEYS: usize = 32;
pub const MOST_KEYS: usize = 8192;

#[derive(Serialize, Deserialize)]
pub struct PagesQuery {
    /// Only a node of this ring, and in this very era, answers.
    pub ring: u64,
    pub term: u64,
    pub range: KeyRange,
    pub revision: i64,
    pub keeps_leased: bool,
}

/// A page, or why there are no more.
pub type Frame = Result<CompressedPage, String>;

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
    /// The pairs of key and value in postcard, which makes `length` bytes, and then in zstd.
    pub pairs: Bytes,
    pub length: u32,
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

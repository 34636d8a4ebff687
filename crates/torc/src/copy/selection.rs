//! Which keys a command is about.

use anyhow::{Result, ensure};
use bytes::Bytes;
use torc_etcd_api::prefix_range;
use torc_protocol::keys::{End, Key, KeyRange};

use crate::flags;

/// In etcd's API this is the first key of all, and as a range's end it means no end at all.
pub const ZERO: Bytes = Bytes::from_static(&[0]);
pub const EVERY_KEY: KeyRange = KeyRange { start: Key::from_static(&[0]), end: End::Open };

#[derive(clap::Args)]
pub struct Selection {
    /// Only the keys that begin with this
    #[arg(long, value_name = "PREFIX", value_parser = flags::key(), conflicts_with_all = ["start", "end"])]
    prefix: Option<Bytes>,
    /// Only the keys from this one on
    #[arg(long, value_name = "KEY", value_parser = flags::key())]
    start: Option<Bytes>,
    /// Only the keys before this one
    #[arg(long, value_name = "KEY", value_parser = flags::key())]
    end: Option<Bytes>,
}

impl Selection {
    /// None if no flag was given.
    pub fn range(&self) -> Result<Option<KeyRange>> {
        if let Some(prefix) = &self.prefix {
            return Ok(Some(prefix_range(prefix)));
        }
        if self.start.is_none() && self.end.is_none() {
            return Ok(None);
        }
        let start = self.start.clone().unwrap_or(ZERO);
        let end = self.end.clone().map_or(End::Open, |end| End::Before(end.into()));
        let range = KeyRange { start: start.into(), end };
        ensure!(!range.is_empty(), "--end must come after --start");
        Ok(Some(range))
    }
}

/// As a part of a sentence.
pub fn describe(range: &KeyRange) -> String {
    let start = quote(&range.start);
    match range.end.key() {
        None if range.start == ZERO => "all keys".to_owned(),
        _ if *range == prefix_range(&range.start) => format!("the keys that begin with {start}"),
        None => format!("the keys from {start} on"),
        Some(end) if range.start == ZERO => format!("the keys before {}", quote(end)),
        Some(end) => format!("the keys from {start} up to but not including {}", quote(end)),
    }
}

/// Text stays readable, and nothing in a key can steer a terminal.
pub fn quote(key: &[u8]) -> String {
    match str::from_utf8(key) {
        Ok(text) => format!("{text:?}"),
        Err(_) => format!("\"{}\"", key.escape_ascii()),
    }
}

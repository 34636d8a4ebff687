//! Commands that work through many keys: from a ring to a file, from a file or from etcd to a ring, and deleting.
//!
//! Each command joins a source of pages to a sink, and holds only the pages that are on their way.

mod archive;
pub mod backup;
mod borders;
mod changes;
pub mod delete_range;
mod dropper;
pub mod dump;
mod effects;
mod etcd;
mod fetch;
mod full;
mod history;
pub mod import;
mod import_lines;
mod input;
mod json_lines;
mod lines_file;
mod loader;
mod names;
mod nodes;
mod output;
mod pace;
mod pager;
mod part;
mod report;
pub mod restore;
mod sample;
pub mod scratch;
mod selection;
mod series;
pub mod signals;
mod spreading;
mod steady_file;
mod store;
mod to_folder;

use std::fmt;
use std::ops::AddAssign;

use anyhow::{Result, ensure};
use bytes::Bytes;
use indicatif::{HumanBytes, HumanCount};
use serde::{Deserialize, Serialize};
use torc_etcd_api::pb;
use torc_protocol::api::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use torc_protocol::keys::KeyRange;

/// A range of keys, and all that it holds, in key order.
#[derive(Clone, Debug)]
struct Page<Entry = Pair> {
    range: KeyRange,
    pairs: Vec<Entry>,
}

impl From<Page<pb::KeyValue>> for Page {
    fn from(Page { range, pairs }: Page<pb::KeyValue>) -> Self {
        Self { range, pairs: pairs.into_iter().map(Pair::from).collect() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Pair {
    key: Bytes,
    value: Bytes,
}

impl Pair {
    fn size(&self) -> usize {
        self.key.len() + self.value.len()
    }

    /// Fails if no ring would take it.
    fn check(&self) -> Result<()> {
        ensure!(!self.key.is_empty(), "the key is empty");
        ensure!(
            self.key.len() <= MAX_KEY_BYTES,
            "a key has {} bytes, and the limit is {MAX_KEY_BYTES}",
            self.key.len()
        );
        ensure!(
            self.value.len() <= MAX_VALUE_BYTES,
            "the value of {} has {} bytes, and the limit is {MAX_VALUE_BYTES}",
            selection::quote(&self.key),
            self.value.len()
        );
        Ok(())
    }
}

impl From<pb::KeyValue> for Pair {
    fn from(pb::KeyValue { key, value, .. }: pb::KeyValue) -> Self {
        Self { key, value }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Tally {
    keys: u64,
    bytes: u64,
}

impl Tally {
    fn of(pairs: &[Pair]) -> Self {
        Self { keys: pairs.len() as u64, bytes: pairs.iter().map(Pair::size).sum::<usize>() as u64 }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.keys += other.keys;
        self.bytes += other.bytes;
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} ({})", count_keys(self.keys), HumanBytes(self.bytes))
    }
}

fn count_keys(count: u64) -> String {
    if count == 1 { "1 key".to_owned() } else { format!("{} keys", HumanCount(count)) }
}

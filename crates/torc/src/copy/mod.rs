//! Copies all the keys of one instant: from a ring to a file, from a file to a ring, or from etcd to a ring.
//!
//! Each command joins a source of pages to a sink, and holds only the pages that are on their way.

mod archive;
pub mod backup;
pub mod import;
mod loader;
mod pager;
pub mod restore;
mod store;

use std::fmt;

use bytes::Bytes;
use indicatif::{HumanBytes, HumanCount};
use serde::{Deserialize, Serialize};
use torc_etcd_api::pb;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Pair {
    key: Bytes,
    value: Bytes,
}

impl Pair {
    fn size(&self) -> usize {
        self.key.len() + self.value.len()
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
    fn add(&mut self, pairs: &[Pair]) {
        self.keys += pairs.len() as u64;
        self.bytes += pairs.iter().map(Pair::size).sum::<usize>() as u64;
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} keys ({})", HumanCount(self.keys), HumanBytes(self.bytes))
    }
}

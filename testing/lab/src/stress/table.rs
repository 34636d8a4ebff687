//! The data: items in the order of their numbers, and after them a log.

use std::ops::Range;

use anyhow::{Result, ensure};
use rand::prelude::*;
use torc_etcd_api::pb::{KeyValue, PutRequest, RangeRequest};

#[derive(Clone, Copy)]
pub struct Table {
    pub items: u64,
    pub value_bytes: usize,
}

impl Table {
    pub fn key(item: u64) -> Vec<u8> {
        format!("stress/item/{item:010}").into()
    }

    fn value(self, seed: u64) -> Vec<u8> {
        let mut eighth = vec![0; self.value_bytes.div_ceil(8)];
        SmallRng::seed_from_u64(seed).fill_bytes(&mut eighth);
        let mut value = eighth.repeat(8);
        value.truncate(self.value_bytes);
        value
    }

    pub fn put(self, item: u64) -> PutRequest {
        PutRequest { key: Self::key(item).into(), value: self.value(item).into(), ..Default::default() }
    }

    pub fn append(self, entry: u64) -> PutRequest {
        PutRequest { key: format!("stress/log/{entry:016}").into(), ..self.put(entry) }
    }

    pub fn get(item: u64) -> RangeRequest {
        RangeRequest { key: Self::key(item).into(), ..Default::default() }
    }

    /// The table in pieces of `size` items.
    pub fn pieces(self, size: u64) -> impl Iterator<Item = Range<u64>> {
        (0..self.items).step_by(size as usize).map(move |first| first..self.items.min(first + size))
    }

    pub fn check(self, items: Range<u64>, found: &[KeyValue]) -> Result<()> {
        let is_right =
            |(item, found): (u64, &KeyValue)| found.key == Self::key(item) && found.value == self.value(item);
        let is_whole = found.len() as u64 == items.end - items.start;
        ensure!(is_whole && items.clone().zip(found).all(is_right), "a wrong answer for the items {items:?}");
        Ok(())
    }
}

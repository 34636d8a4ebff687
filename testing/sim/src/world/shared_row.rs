//! A row of a simulated disk. Equal rows mostly share their memory, or a day on 400 nodes would keep each of them ten times.

use std::borrow::Borrow;
use std::cell::RefCell;
use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};

use rustc_hash::FxBuildHasher;
use torc_protocol::keys::{Key, Value};

const REMEMBERED: usize = 1 << 16;

thread_local! {
    /// The rows that were written lately, by a hash of their keys. A key's replicas write it at about the same time.
    static RECENT: RefCell<Vec<Weak<(Key, Value)>>> = RefCell::new(std::iter::repeat_with(Weak::new).take(REMEMBERED).collect());
}

/// Rows compare by their keys alone.
#[derive(Clone)]
pub struct SharedRow(Arc<(Key, Value)>);

impl SharedRow {
    pub fn new(key: &[u8], value: Value) -> Self {
        RECENT.with_borrow_mut(|recent| {
            let slot = &mut recent[FxBuildHasher.hash_one((key, value.len())) as usize % REMEMBERED];
            let equal = slot.upgrade().filter(|row| *row.0 == *key && row.1 == value);
            let row = equal.unwrap_or_else(|| Arc::new((Key::copy_from_slice(key), value)));
            *slot = Arc::downgrade(&row);
            Self(row)
        })
    }

    pub fn key(&self) -> &[u8] {
        &self.0.0
    }

    pub fn value(&self) -> &Value {
        &self.0.1
    }
}

impl Borrow<[u8]> for SharedRow {
    fn borrow(&self) -> &[u8] {
        self.key()
    }
}

impl Ord for SharedRow {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key().cmp(other.key())
    }
}

impl PartialOrd for SharedRow {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for SharedRow {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl Eq for SharedRow {}

//! The values that so many nodes read that their replicas' links could not carry them.
//!
//! A replica names such a value by a digest of its bytes. Readers keep it under that name, and get it from each other. Which
//! version is current they still learn from a majority, so nothing here can be out of date, whatever becomes of views and eras.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::types::{Instant, Key, Peer, Tuning, Value, fingerprint};
use crate::wire::{Caller, ValueDigest};

const COUNTERS: usize = 256;
/// However large a value is, it takes this many reads to make it hot.
const MIN_READS: usize = 8;
/// A reply has this part of `Tuning::hot_value_bytes` even without a value, so a smaller value is never hot.
const MAX_READS: usize = 2048;
const MAX_VALUES: usize = 128;
const KEPT_FOR: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct HotValue {
    /// It has none while it is being downloaded.
    pub bytes: Option<Value>,
    /// What has come of it meanwhile, by offset.
    pub pieces: BTreeMap<u32, Value>,
    pub waiters: Vec<Caller>,
    /// The nodes that get it from this one, with their sites. Later askers are sent to them in turn.
    pub children: Vec<(Peer, Arc<str>)>,
    pub turns: usize,
    used_at: Instant,
}

impl HotValue {
    /// The whole value, if its pieces leave no gap.
    pub fn assemble(&self, length: usize) -> Option<Value> {
        if self.pieces.values().map(Value::len).sum::<usize>() < length {
            return None;
        }
        let mut whole = Vec::with_capacity(length);
        for (&offset, piece) in &self.pieces {
            let overlap = whole.len().checked_sub(offset as usize)?;
            whole.extend_from_slice(piece.get(overlap..).unwrap_or_default());
        }
        (whole.len() >= length).then(|| whole.into())
    }
}

/// Counts the recent reads of the commonest key among those that share it.
#[derive(Clone, Copy, Debug, Default)]
struct Counter {
    key_hash: u32,
    reads: u32,
}

#[derive(Debug, Default)]
pub(crate) struct HotValues {
    counters: Vec<Counter>,
    values: BTreeMap<ValueDigest, HotValue>,
    /// The downloads that have yet to begin, each with the key and the replicas to ask.
    pub wanted: Vec<(ValueDigest, Key, Vec<Peer>)>,
}

impl HotValues {
    /// Counts a read at a replica, and returns whether the value is hot.
    pub fn note_read(&mut self, tuning: &Tuning, key: &[u8], length: usize) -> bool {
        if length <= tuning.hot_value_bytes / MAX_READS || length > max_bytes(tuning) / 2 {
            return false;
        }
        self.counters.resize(COUNTERS, Counter::default());
        let key_hash = xxh3_64(key) as u32;
        let counter = &mut self.counters[key_hash as usize % COUNTERS];
        if counter.key_hash != key_hash && counter.reads > 0 {
            counter.reads -= 1;
            return false;
        }
        *counter = Counter { key_hash, reads: counter.reads + 1 };
        counter.reads as usize * length.min(tuning.hot_value_bytes / MIN_READS) >= tuning.hot_value_bytes
    }

    /// The hash must resist collisions, or a client could write a value that is read in another's place. It is slow, so a
    /// kept value is not hashed again. The store mostly hands out the same memory, which need not even be compared.
    pub fn digest_of(&self, value: &Value) -> ValueDigest {
        let mut kept = self.values.iter().filter_map(|(&digest, hot)| Some((digest, hot.bytes.as_ref()?)));
        let in_same_memory = kept.clone().find(|(_, bytes)| bytes.as_ptr_range() == value.as_ptr_range());
        if let Some((digest, _)) = in_same_memory.or_else(|| kept.find(|&(_, bytes)| bytes == value)) {
            return digest;
        }
        ValueDigest { hash: fingerprint(value), length: value.len() as u32 }
    }

    /// A name that two values can have, for the planted bugs.
    pub fn weak_digest(key: &[u8], generation: u64) -> ValueDigest {
        ValueDigest { hash: xxh3_128_with_seed(key, generation).to_le_bytes(), length: 1 }
    }

    pub fn get(&mut self, now: Instant, digest: ValueDigest) -> Option<&mut HotValue> {
        let hot = self.values.get_mut(&digest)?;
        hot.used_at = now;
        Some(hot)
    }

    /// Has the value downloaded from `replicas`, unless it is here or on its way.
    pub fn want(&mut self, digest: ValueDigest, key: &Key, replicas: Vec<Peer>) -> &mut HotValue {
        if !self.values.contains_key(&digest) {
            self.wanted.push((digest, key.clone(), replicas));
        }
        self.values.entry(digest).or_default()
    }

    /// Keeps the value or, without one, gives up on it. Returns those who have waited for it.
    pub(super) fn settle(
        &mut self,
        now: Instant,
        tuning: &Tuning,
        digest: ValueDigest,
        bytes: Option<Value>,
    ) -> Vec<Caller> {
        if bytes.is_none() {
            return self.values.remove(&digest).unwrap_or_default().waiters;
        }
        let hot = self.values.entry(digest).or_default();
        let is_new = std::mem::replace(&mut hot.bytes, bytes).is_none();
        hot.used_at = now;
        hot.pieces.clear();
        let waiters = std::mem::take(&mut hot.waiters);
        while is_new && let Some(oldest) = self.next_to_evict(tuning) {
            self.values.remove(&oldest);
        }
        waiters
    }

    fn next_to_evict(&self, tuning: &Tuning) -> Option<ValueDigest> {
        let kept = self.values.iter().filter(|(_, hot)| hot.bytes.is_some());
        let bytes: usize = kept.clone().map(|(digest, _)| digest.length as usize).sum();
        let is_full = kept.clone().count() > MAX_VALUES || bytes > max_bytes(tuning);
        kept.min_by_key(|(_, hot)| hot.used_at).filter(|_| is_full).map(|(&digest, _)| digest)
    }

    pub fn tick(&mut self, now: Instant) {
        self.counters.iter_mut().for_each(|counter| counter.reads /= 2);
        self.values.retain(|_, hot| hot.bytes.is_none() || now - hot.used_at < KEPT_FOR);
    }
}

fn max_bytes(tuning: &Tuning) -> usize {
    tuning.read_memory_bytes / 8
}

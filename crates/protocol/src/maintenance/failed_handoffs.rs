//! Counts this node's failed attempts to take a seat. Each new one brings some bytes or asks for promises, and would pass for
//! progress.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{Instant, Key};

/// After so many the node no longer tells its inviter that it advances, so that another gets its turn.
const TOO_MANY: u32 = 2;
const REMEMBERED_FOR: Duration = Duration::from_secs(20);

/// By the segment's first key: how many, and when the last one ended.
#[derive(Debug, Default)]
pub(super) struct FailedHandoffs(BTreeMap<Key, (u32, Instant)>);

impl FailedHandoffs {
    pub fn note(&mut self, now: Instant, key: &Key) {
        let (count, at) = self.0.entry(key.clone()).or_default();
        (*count, *at) = (*count + 1, now);
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|_, (_, at)| now - *at < REMEMBERED_FOR);
    }

    pub fn are_too_many(&self, key: &Key) -> bool {
        self.0.get(key).is_some_and(|&(count, _)| count >= TOO_MANY)
    }
}

//! Where this node's writes have lately met others, so that the next ones go straight to a combiner.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{Instant, Key, KeyRange, NodeId};

const KEY_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// In a large ring a node writes in a range only every few seconds, and each write that goes alone holds a batch up.
const RANGE_REMEMBERED_FOR: Duration = Duration::from_secs(15);
/// One conflict shows little, so it counts only until a combiner can have said more.
const CONFLICT_REMEMBERED_FOR: Duration = Duration::from_millis(500);
const MAX_SILENT: usize = 8;
const MAX_KEYS: usize = 256;
const MAX_RANGES: usize = 32;

/// Each entry has the instant at which it lapses.
#[derive(Default)]
pub(crate) struct Contended {
    keys: BTreeMap<Key, Instant>,
    /// Those in which wide writers collide, at ever different keys. They do not overlap.
    ranges: Vec<(KeyRange, Instant)>,
    all_lapse_at: Instant,
    /// The last few combiners that have left a write and a probe unanswered.
    silent: Vec<(NodeId, Instant)>,
}

impl Contended {
    pub fn is_empty(&self, now: Instant) -> bool {
        now >= self.all_lapse_at
    }

    pub fn has_key(&self, now: Instant, key: &Key) -> bool {
        self.keys.get(key).is_some_and(|&until| now < until)
    }

    pub fn range_around(&self, now: Instant, key: &Key) -> Option<&KeyRange> {
        self.ranges.iter().find(|(range, until)| now < *until && range.contains(key)).map(|(range, _)| range)
    }

    pub fn note_conflict(&mut self, now: Instant, key: &Key) {
        self.note_key(now, key, now + CONFLICT_REMEMBERED_FOR);
    }

    /// A combiner has said that a write has met another there.
    pub fn note(&mut self, now: Instant, range: KeyRange) {
        if let Some(key) = range.only_key() {
            return self.note_key(now, key, now + KEY_REMEMBERED_FOR);
        }
        let until = now + RANGE_REMEMBERED_FOR;
        self.all_lapse_at = until;
        self.ranges.retain(|(other, until)| now < *until && !other.overlaps(&range));
        self.ranges.insert(0, (range, until));
        self.ranges.truncate(MAX_RANGES);
    }

    fn note_key(&mut self, now: Instant, key: &Key, until: Instant) {
        self.all_lapse_at = self.all_lapse_at.max(until);
        let lapses_at = self.keys.entry(key.clone()).or_default();
        *lapses_at = until.max(*lapses_at);
        if self.keys.len() > MAX_KEYS {
            let first_to_lapse = self.keys.values().min().copied();
            self.keys.retain(|_, until| *until > now && Some(*until) > first_to_lapse);
        }
    }

    pub fn note_silence(&mut self, now: Instant, node: NodeId) {
        self.silent.retain(|&(other, _)| other != node);
        self.silent.insert(0, (node, now));
        self.silent.truncate(MAX_SILENT);
    }

    pub fn found_silent_at(&self, node: NodeId) -> Option<Instant> {
        self.silent.iter().find(|&&(other, _)| other == node).map(|&(_, at)| at)
    }
}

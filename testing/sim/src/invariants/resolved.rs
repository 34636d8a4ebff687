//! A replica has every write up to its resolved timestamp. Anti-entropy never looks below that, so a write that is
//! missing there stays missing, although a read may not show it until much later.

use std::collections::{BTreeMap, BTreeSet};

use torc_protocol::Node;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::time::Timestamp;

use super::torn::Write;

#[derive(Default)]
pub struct ResolvedTimestamps {
    writes: BTreeSet<(Timestamp, Key)>,
    /// Those from before a recovery that has given writes up. A copy may have merged one before any node applies it again.
    inherited: BTreeSet<(Timestamp, Key)>,
    last_deletions: BTreeMap<Key, Timestamp>,
    drops: BTreeSet<(Timestamp, KeyRange)>,
    inherited_drops: BTreeSet<(Timestamp, KeyRange)>,
    /// Every resolved timestamp that some replica has reached.
    reached: BTreeMap<Timestamp, Vec<KeyRange>>,
}

impl ResolvedTimestamps {
    /// The new line's replicas must have the writes that the plan has promised to keep in its `lossy` ranges.
    pub fn after_a_loss(&self, lossy: &[(KeyRange, Timestamp)]) -> Self {
        let is_kept = |(at, key): &&(Timestamp, Key)| {
            lossy.iter().any(|(range, kept_to)| at <= kept_to && range.contains(key))
        };
        let writes = self.writes.iter().filter(is_kept).cloned().collect();
        let inherited = &self.writes | &self.inherited;
        let inherited_drops = &self.drops | &self.inherited_drops;
        Self {
            writes,
            inherited,
            inherited_drops,
            last_deletions: self.last_deletions.clone(),
            ..Self::default()
        }
    }

    /// A write that no node had applied before must lie above every resolved timestamp.
    pub fn check_write(&mut self, key: Key, at: Timestamp, is_deletion: bool) -> Result<(), String> {
        if !self.writes.insert((at, key.clone())) || self.inherited.contains(&(at, key.clone())) {
            return Ok(());
        }
        self.check_unresolved(&KeyRange::single(&key), at)?;
        if is_deletion {
            self.note_deletion(key, at);
        }
        Ok(())
    }

    pub fn note_deletion(&mut self, key: Key, at: Timestamp) {
        let last = self.last_deletions.entry(key).or_default();
        *last = at.max(*last);
    }

    /// Each node may apply a drop in other pieces, and only the first that is heard of is checked.
    pub fn check_drop(&mut self, range: KeyRange, at: Timestamp) -> Result<(), String> {
        if self.inherited_drops.iter().any(|(known, _)| *known == at) {
            self.inherited_drops.insert((at, range));
            return Ok(());
        }
        if self.drops.iter().all(|(known, _)| *known != at) {
            self.check_unresolved(&range, at)?;
        }
        self.drops.insert((at, range));
        Ok(())
    }

    fn check_unresolved(&self, written: &KeyRange, at: Timestamp) -> Result<(), String> {
        for (resolved_ts, ranges) in self.reached.range(at..) {
            if ranges.iter().any(|range| range.overlaps(written)) {
                return Err(format!(
                    "{written:?} is written at {at:?}, but a copy had the resolved timestamp {resolved_ts:?} already"
                ));
            }
        }
        Ok(())
    }

    /// The node must have each write that its resolved timestamp has passed, or a later one. Only a deleted key may
    /// be absent.
    pub fn check_advance(
        &mut self,
        node: &Node,
        range: KeyRange,
        from: Timestamp,
        to: Timestamp,
        history_gc_ts: Timestamp,
    ) -> Result<(), String> {
        let passed = self.writes.range((from.next(), Key::new())..(to.next(), Key::new()));
        for (at, key) in passed.filter(|(_, key)| range.contains(key)) {
            if self.is_missing(node, key, *at, history_gc_ts) {
                return Err(format!(
                    "its resolved timestamp is {to:?}, but it lacks the write of {key:?} at {at:?}"
                ));
            }
        }
        for (at, dropped) in self.drops.iter().filter(|(at, _)| from.max(history_gc_ts) < *at && *at <= to) {
            if dropped.overlaps(&range) && !node.has_range_tombstone(&dropped.intersect(&range), *at) {
                return Err(format!(
                    "its resolved timestamp is {to:?}, but it lacks the drop of {dropped:?} at {at:?}"
                ));
            }
        }
        let ranges = self.reached.entry(to).or_default();
        if !ranges.contains(&range) {
            ranges.push(range);
        }
        Ok(())
    }

    /// Whether the node has neither this write nor a later one.
    pub fn is_missing(&self, node: &Node, key: &Key, at: Timestamp, history_gc_ts: Timestamp) -> bool {
        let newest = node.newest_version(key).or_else(|| self.last_deletions.get(key).copied());
        newest < Some(at) && !self.is_dropped(key, at, history_gc_ts)
    }

    /// Those that some node has applied. Only they include the rows of bulk files.
    pub fn applied_writes(&self) -> impl Iterator<Item = Write> {
        self.writes.iter().map(|(at, key)| Write { last: *at, first: *at, key: key.clone() })
    }

    /// Nobody may read such a version, and the copy's source may have collected it.
    fn is_dropped(&self, key: &Key, at: Timestamp, history_gc_ts: Timestamp) -> bool {
        let mut drops = self.drops.iter().chain(&self.inherited_drops);
        drops.any(|(dropped_at, range)| {
            at < *dropped_at && *dropped_at <= history_gc_ts && range.contains(key)
        })
    }
}

//! A replica has every write up to its resolved timestamp. Anti-entropy never looks below that, so a write that is
//! missing there stays missing, although a read may not show it until much later.

use std::collections::{BTreeMap, BTreeSet};

use torc_protocol::Node;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::time::Timestamp;

#[derive(Default)]
pub struct ResolvedTimestamps {
    writes: BTreeSet<(Timestamp, Key)>,
    /// Those from before a recovery that has given writes up. A copy may have merged one before any node applies it again.
    inherited: BTreeSet<(Timestamp, Key)>,
    last_deletions: BTreeMap<Key, Timestamp>,
    /// Every resolved timestamp that some replica has reached.
    reached: BTreeMap<Timestamp, Vec<KeyRange>>,
}

impl ResolvedTimestamps {
    pub fn after_a_loss(&self) -> Self {
        let inherited = &self.writes | &self.inherited;
        Self { inherited, last_deletions: self.last_deletions.clone(), ..Self::default() }
    }

    /// A write that no node had applied before must lie above every resolved timestamp.
    pub fn check_write(&mut self, key: Key, at: Timestamp, is_deletion: bool) -> Result<(), String> {
        if !self.writes.insert((at, key.clone())) || self.inherited.contains(&(at, key.clone())) {
            return Ok(());
        }
        for (resolved_ts, ranges) in self.reached.range(at..) {
            if ranges.iter().any(|range| range.contains(&key)) {
                return Err(format!(
                    "{key:?} is written at {at:?}, but a copy had the resolved timestamp {resolved_ts:?} already"
                ));
            }
        }
        if is_deletion {
            let last = self.last_deletions.entry(key).or_default();
            *last = at.max(*last);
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
            let newest = node.newest_version(key).or_else(|| self.last_deletions.get(key).copied());
            if newest < Some(*at) && !self.is_replaced(key, *at, history_gc_ts) {
                return Err(format!(
                    "its resolved timestamp is {to:?}, but it lacks the write of {key:?} at {at:?}"
                ));
            }
        }
        let ranges = self.reached.entry(to).or_default();
        if !ranges.contains(&range) {
            ranges.push(range);
        }
        Ok(())
    }

    /// Nobody may read such a version, and the copy's source may have collected it.
    fn is_replaced(&self, key: &Key, at: Timestamp, history_gc_ts: Timestamp) -> bool {
        let later = self.writes.range((at.next(), Key::new())..);
        later.take_while(|(at, _)| *at <= history_gc_ts).any(|(_, written)| written == key)
    }
}

//! A queue of future events, ordered by their time and then by when they were scheduled.

use std::collections::BTreeMap;
use std::time::Duration;

/// Names one entry, so that it can be called off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    pub at: Duration,
    serial: u64,
}

pub struct Schedule<T> {
    entries: BTreeMap<Slot, T>,
    planned: u64,
}

impl<T> Default for Schedule<T> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), planned: 0 }
    }
}

impl<T> Schedule<T> {
    pub fn plan(&mut self, at: Duration, entry: T) -> Slot {
        self.planned += 1;
        let slot = Slot { at, serial: self.planned };
        self.entries.insert(slot, entry);
        slot
    }

    pub fn get(&self, slot: Slot) -> Option<&T> {
        self.entries.get(&slot)
    }

    pub fn cancel(&mut self, slot: Slot) -> Option<T> {
        self.entries.remove(&slot)
    }

    /// Brings the chosen entries forward to `at`, unless they are due before that.
    pub fn hasten(&mut self, at: Duration, is_chosen: impl Fn(&T) -> bool) {
        let later = self.entries.extract_if(Slot { at, serial: u64::MAX }.., |_, entry| is_chosen(entry));
        for (_, entry) in Vec::from_iter(later) {
            self.plan(at, entry);
        }
    }

    pub fn next_at(&self) -> Duration {
        self.entries.first_key_value().map_or(Duration::MAX, |(slot, _)| slot.at)
    }

    pub fn take_due(&mut self, by: Duration) -> Option<(Duration, T)> {
        let first = self.entries.first_entry().filter(|first| first.key().at <= by)?;
        Some((first.key().at, first.remove()))
    }

    pub fn backlog(&self) -> usize {
        self.entries.len()
    }
}

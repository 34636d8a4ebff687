//! Finds a member that is heard, but whose catch-ups fail one after another, as behind a line that loses most packets.
//!
//! Failures count, and not the time without a vote, so an attempt that is merely long is never cut short. This only decides
//! when a seat is offered. The change of view is the one that evicts a suspect, which may be just as alive.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{Instant, NodeId};

/// For so long after a failed catch-up, the learner's heartbeats tell of it, unless it has fetched rows as lately.
const REPORTED_FOR: Duration = Duration::from_secs(15);
/// For so long they must do that without a break, which takes at least three failures.
const PATIENCE: Duration = Duration::from_secs(35);

#[derive(Debug, Default)]
pub(super) struct Setbacks {
    own_failure: Option<Instant>,
    own_progress: Option<Instant>,
    failing_since: BTreeMap<NodeId, Instant>,
    /// How many members this node has had replaced for this since the group was last whole. The fault may lie with the
    /// sources, and then no newcomer does better. So each replacement doubles the wait for the next.
    replacements: u32,
}

impl Setbacks {
    pub fn in_next_view(&self, has_replaced: bool) -> Self {
        Self { replacements: self.replacements + u32::from(has_replaced), ..Self::default() }
    }

    pub fn note_own_failure(&mut self, now: Instant) {
        self.own_failure = Some(now);
    }

    /// The rows that an attempt has fetched may spare the next one work.
    pub fn note_own_progress(&mut self, now: Instant) {
        self.own_progress = Some(now);
    }

    pub fn has_just_failed(&self, now: Instant) -> bool {
        let is_recent = |at| now - at < REPORTED_FOR;
        self.own_failure.is_some_and(is_recent) && !self.own_progress.is_some_and(is_recent)
    }

    pub fn hear(&mut self, now: Instant, member: NodeId, has_just_failed: bool) {
        if has_just_failed {
            self.failing_since.entry(member).or_insert(now);
        } else {
            self.failing_since.remove(&member);
        }
    }

    /// Without a majority of voters, a failure says nothing against the learner.
    pub fn excuse_all(&mut self) {
        self.failing_since.clear();
    }

    pub fn note_whole_group(&mut self) {
        self.replacements = 0;
    }

    /// For how long the member has kept failing, if that is long enough to replace it.
    pub fn overdue(&self, now: Instant, member: NodeId) -> Option<Duration> {
        let failing_for = now - *self.failing_since.get(&member)?;
        (failing_for >= PATIENCE * 2u32.saturating_pow(self.replacements)).then_some(failing_for)
    }
}

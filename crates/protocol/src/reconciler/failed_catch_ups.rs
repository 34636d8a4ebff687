//! Finds a seat that is stuck, so that it can go to another node.
//!
//! What counts is the time without progress, and not the time without a vote, so a catch-up that is merely long is never cut
//! short. This only decides who is offered a seat, and when. The change of view is the one that evicts a suspect, which may be
//! just as alive.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{Instant, NodeId};
use crate::wire::View;

/// A learner's heartbeats say that it is stalled unless its copy has advanced within this time.
const PROGRESS_LASTS: Duration = Duration::from_secs(15);
/// For so long a member may be stalled, or a group short, before anything is done about that.
const PATIENCE: Duration = Duration::from_secs(35);

#[derive(Debug, Default)]
pub(crate) struct FailedCatchUps {
    own_progress: Option<Instant>,
    stalled_since: BTreeMap<NodeId, Instant>,
    /// When the group was last found short, and for how long it had been so by then.
    shortage: Option<(Instant, Duration)>,
    /// Set once the group has stayed short, until it is whole and well spread. Being in reach then counts for more than a
    /// node's place.
    pub is_wary: bool,
    /// How many members this node has had replaced for stalling since the group was last whole. The fault may lie with the
    /// sources, and then no newcomer does better. So each replacement doubles the wait for the next.
    replacements: u32,
}

impl FailedCatchUps {
    /// Views may change more often than the patience lasts, so the wait goes on.
    pub fn note_view(&mut self, view: &View, has_replaced: bool) {
        self.stalled_since.retain(|&node, _| view.member(node).is_some());
        self.replacements += u32::from(has_replaced);
    }

    pub fn note_own_progress(&mut self, now: Instant) {
        self.own_progress = Some(now);
    }

    pub fn has_advanced_lately(&self, now: Instant) -> bool {
        self.own_progress.is_some_and(|at| now - at < PROGRESS_LASTS)
    }

    pub fn hear(&mut self, now: Instant, member: NodeId, is_stalled: bool) {
        if is_stalled {
            self.stalled_since.entry(member).or_insert(now);
        } else {
            self.stalled_since.remove(&member);
        }
    }

    /// Without a majority of voters, a stall says nothing against any node.
    pub fn excuse_all(&mut self) {
        self.stalled_since.clear();
        self.shortage = None;
    }

    /// While a site is away, a group stays short on purpose. The time before still counts, since a site behind a lossy
    /// line keeps seeming to go away.
    pub fn note_short_group(&mut self, now: Instant, is_site_away: bool) {
        let (noted_at, mut short_for) = self.shortage.unwrap_or((now, Duration::ZERO));
        if !is_site_away {
            short_for += now - noted_at;
        }
        self.shortage = Some((now, short_for));
        self.is_wary |= short_for >= PATIENCE;
    }

    pub fn note_whole_group(&mut self, is_well_spread: bool) {
        self.replacements = 0;
        self.shortage = None;
        self.is_wary &= !is_well_spread;
    }

    /// For how long the member has been stalled, if that is long enough to replace it.
    pub fn overdue(&self, now: Instant, member: NodeId) -> Option<Duration> {
        let stalled_for = now - *self.stalled_since.get(&member)?;
        (stalled_for >= PATIENCE * 2u32.saturating_pow(self.replacements)).then_some(stalled_for)
    }
}

//! How far a group's repair has got, and who has failed at it. This is kept through views, and in both halves of a split.
//!
//! What counts is the time without progress, and not the time without a vote, so a catch-up that is merely long is never cut
//! short. This only decides who is offered a seat, and when. The change of view is the one that evicts a suspect, which may be
//! just as alive.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{Instant, NodeId, Timestamp};
use crate::wire::View;

/// A learner's heartbeats say that it is stalled unless its copy has advanced within this time.
const PROGRESS_LASTS: Duration = Duration::from_secs(15);
/// For so long a member may be stalled, or a group short, before anything is done about that.
const PATIENCE: Duration = Duration::from_secs(35);
/// After so many attempts that have advanced and then failed, not every chunk is a sign of progress any more.
const SETBACKS_EXCUSED: u32 = 3;
/// So many refusals without a lasting reason count as one failure.
const REFUSALS_PER_FAILURE: u32 = 3;
/// A whole group has no more use for its refusals once it has had none for so long. A leave collects some too.
const REFUSALS_END_AFTER: Duration = Duration::from_secs(10);

/// This node's own attempts since its last success.
#[derive(Clone, Debug, Default)]
struct Setbacks {
    count: u32,
    has_advanced_since: bool,
    /// Only versions up to here are sure to run out. Clients keep writing newer ones, and a full copy that fails begins anew.
    backlog_ends: Timestamp,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RepairRecord {
    /// How often each candidate has declined, where a failure counts as several times.
    refusals: BTreeMap<NodeId, u32>,
    last_refusal: Instant,
    own_progress: Option<Instant>,
    /// Whether this node has last tried in vain to fetch the writes that it has missed as a voter.
    pub lags: bool,
    setbacks: Setbacks,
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

impl RepairRecord {
    /// Views may change more often than the patience lasts, so the wait goes on.
    pub fn note_view(&mut self, view: &View, has_replaced: bool) {
        self.stalled_since.retain(|&node, _| view.member(node).is_some());
        self.replacements += u32::from(has_replaced);
    }

    pub fn note_refusal(&mut self, now: Instant, candidate: NodeId, is_failure: bool) {
        *self.refusals.entry(candidate).or_default() += if is_failure { REFUSALS_PER_FAILURE } else { 1 };
        self.last_refusal = now;
    }

    /// Whoever has the fewest is asked first, wherever it is, so in the end everybody is.
    pub fn failures_of(&self, candidate: NodeId) -> u32 {
        self.refusals.get(&candidate).map_or(0, |refusals| refusals / REFUSALS_PER_FAILURE)
    }

    /// For a group that is whole and has no seat on offer.
    pub fn end_refusals(&mut self, now: Instant) {
        if now - self.last_refusal > REFUSALS_END_AFTER {
            self.refusals.clear();
        }
    }

    pub fn note_own_progress(&mut self, now: Instant) {
        self.own_progress = Some(now);
    }

    /// The catch-up in hand has advanced.
    pub fn note_own_attempt(&mut self, now: Instant, oldest_brought: Timestamp) {
        self.setbacks.has_advanced_since = true;
        if self.setbacks.count < SETBACKS_EXCUSED || oldest_brought <= self.setbacks.backlog_ends {
            self.note_own_progress(now);
        }
    }

    pub fn note_own_failure(&mut self, now: Timestamp, has_whole_copy: bool) {
        let Setbacks { count, has_advanced_since, backlog_ends } = &mut self.setbacks;
        if !std::mem::take(has_advanced_since) {
            return;
        }
        *count += 1;
        if !has_whole_copy {
            *backlog_ends = Timestamp::ZERO;
        } else if *backlog_ends == Timestamp::ZERO {
            *backlog_ends = now;
        }
    }

    pub fn note_own_success(&mut self) {
        self.setbacks = Setbacks::default();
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

    /// For how long the member has been stalled, if that is `times` as long as it takes to be replaced.
    pub fn overdue(&self, now: Instant, member: NodeId, times: u32) -> Option<Duration> {
        let stalled_for = now - *self.stalled_since.get(&member)?;
        (stalled_for >= PATIENCE * times * 2u32.saturating_pow(self.replacements)).then_some(stalled_for)
    }

    /// The members that have been stalled for too long, and since when.
    pub fn stuck_members(&self, now: Instant) -> impl Iterator<Item = (NodeId, Instant)> {
        self.stalled_since
            .iter()
            .map(|(&node, &since)| (node, since))
            .filter(move |&(_, it)| now - it >= PATIENCE)
    }
}

//! Finds out whether this node is cut off from the ring, so that it need not keep its clients waiting in vain.
//!
//! It is not, as long as it hears a majority of any one segment. A node with clients nearly always does. Otherwise it asks
//! some, in rounds. The verdict comes after a number of rounds and not after a time, so a pause of its own does not count.

use std::time::Duration;

use super::chord::Ring;
use crate::quorum::Context;
use crate::types::transitions::Transition;
use crate::types::{Instant, Key, KeyRange, Peer};
use crate::wire::View;

const ROUND: Duration = Duration::from_millis(200);
/// A node that has lately asked live members in so many rounds goes on more slowly.
const QUICK_ROUNDS: u32 = 30;
/// With so many live contacts it does that even if the members are silent, since the questions of all may be the cause.
const CROWD: usize = 32;
const SLOW_ROUND: Duration = HEARD_WHILE_IDLE_WITHIN;
/// For a node that has lost all its peers at once. Its clients will surely do better elsewhere.
const ROUNDS: u32 = 3;
/// In any other case the whole ring may be stalling or starting, and a late answer is better than none. A gateway's clients
/// have nowhere else to go.
const ROUNDS_IN_DOUBT: u32 = 50;
/// How lately a peer must have been heard, while clients are waiting and while none is.
const HEARD_WITHIN: Duration = Duration::from_millis(500);
const HEARD_WHILE_IDLE_WITHIN: Duration = Duration::from_secs(3);
const ALIVE_FOR: Duration = Duration::from_secs(5);
const VIEWS_PER_ROUND: usize = 3;
const NEIGHBOURS: usize = 6;
static ALL_KEYS: KeyRange = KeyRange::ALL;

#[derive(Debug, Default)]
pub(crate) struct Reach {
    next_round: Instant,
    /// Lengthens the rounds. If all nodes of a large ring kept asking a few that are late, those would never catch up.
    lateness: Duration,
    /// When the rounds in which it has asked would have ended, had all been slow.
    paid_until: Instant,
    is_slow: bool,
    failed_rounds: u32,
    /// In how many rounds in a row nobody at all was heard. A pause of its own costs only one.
    silent_rounds: u32,
    /// In the segment whose majority was last heard.
    last_reached: Option<Key>,
    /// Some nodes of this site that were alive when the doubt began, or have been heard since.
    neighbours: Vec<Peer>,
    /// Whether it is cut off from most of its own site too. If not, the site's clients would fare no better elsewhere.
    pub is_alone: bool,
}

impl Reach {
    /// An idle node is not woken for this until it has a doubt.
    pub fn next_due(&self, cx: &Context) -> Instant {
        let is_pressing =
            self.failed_rounds > 0 || self.last_reached.is_some() && cx.flow.open_requests.len() > 0;
        if is_pressing { self.next_round } else { Instant::NEVER }
    }

    /// Sets `cx.flow.is_cut_off`.
    pub fn check(&mut self, cx: &mut Context, ring: &Ring) {
        // Clients are taken again in the very turn in which the ring is heard.
        let is_back =
            cx.flow.is_cut_off && self.last_view(cx).is_some_and(|view| self.hears_majority(cx, view));
        if cx.io.now < self.next_round && !is_back {
            return;
        }
        let are_members_alive = self.are_members_alive(cx);
        let may_overload = are_members_alive || self.is_one_of_a_crowd(cx, ring);
        // Silence must lead to a verdict as soon after slow rounds as after quick ones.
        let rounds =
            if self.is_slow && !are_members_alive { SLOW_ROUND.div_duration_f32(ROUND) as u32 } else { 1 };
        self.is_slow = may_overload && self.paid_until - cx.io.now > SLOW_ROUND * QUICK_ROUNDS;
        self.lateness =
            (3 * self.backlog(cx)).max(if self.is_slow { SLOW_ROUND - ROUND } else { Duration::ZERO });
        self.next_round = cx.io.now + ROUND + self.lateness;
        let reached = self.find_majority(cx);
        self.failed_rounds = match self.failed_rounds {
            _ if reached.is_some() => 0,
            0 => 1,
            failed => failed.saturating_add(rounds),
        };
        self.last_reached = reached.or(self.last_reached.take());
        if self.failed_rounds > 0 {
            self.paid_until = self.paid_until.max(cx.io.now) + SLOW_ROUND * may_overload.into();
            self.ask_around(cx, ring);
        }

        let members = self.last_view(cx).into_iter().flat_map(View::peers);
        let hears_any = members
            .chain(self.neighbours.iter().copied())
            .any(|peer| cx.peers.detector.answers(cx.io.now, peer.id, HEARD_WITHIN + 2 * self.lateness));
        self.silent_rounds = if hears_any { 0 } else { self.silent_rounds.saturating_add(1) };
        let is_in_doubt = self.silent_rounds < ROUNDS || self.last_reached.is_none() || cx.io.is_gateway;
        let patience = if is_in_doubt && !cx.flow.is_cut_off { ROUNDS_IN_DOUBT } else { ROUNDS };
        let is_cut_off = self.failed_rounds > patience;
        let near = self
            .neighbours
            .iter()
            .filter(|it| cx.peers.detector.answers(cx.io.now, it.id, (ROUND + self.lateness) * ROUNDS));
        self.is_alone = is_cut_off
            && if self.neighbours.is_empty() {
                !is_whole_site(cx)
            } else {
                2 * near.count() <= self.neighbours.len()
            };
        if std::mem::replace(&mut cx.flow.is_cut_off, is_cut_off) != is_cut_off {
            cx.io.log(if is_cut_off { Transition::CutOff } else { Transition::NoLongerCutOff });
        }
    }

    /// One slow member holds up no majority, so it does not count.
    fn backlog(&self, cx: &Context) -> Duration {
        let members = self.last_view(cx).into_iter().flat_map(View::peers);
        let mut backlogs = Vec::from_iter(members.map(|peer| cx.backlog_of(peer.id)));
        backlogs.sort_unstable();
        backlogs.into_iter().nth_back(1).unwrap_or(cx.peers.detector.own_backlog())
    }

    /// If rounds fail all the same, the members are overloaded. The end of a partition must be noticed at once.
    fn are_members_alive(&self, cx: &Context) -> bool {
        let is_heard = |peer: &Peer| cx.peers.detector.heard_within(cx.io.now, peer.id, ALIVE_FOR);
        self.last_view(cx).is_some_and(|view| view.peers().filter(is_heard).count() >= view.majority())
    }

    fn is_one_of_a_crowd(&self, cx: &Context, ring: &Ring) -> bool {
        self.failed_rounds > 0 && self.silent_rounds == 0 && ring.contacts.live(cx).len() >= CROWD
    }

    fn find_majority(&self, cx: &Context) -> Option<Key> {
        let mut views = self.last_view(cx).into_iter().chain(cx.peers.views.views_in(&ALL_KEYS));
        views.find(|view| self.hears_majority(cx, view)).map(|view| view.range.start.clone())
    }

    fn hears_majority(&self, cx: &Context, view: &View) -> bool {
        let is_idle = cx.flow.open_requests.len() == 0 && self.failed_rounds == 0;
        let span = if is_idle { HEARD_WHILE_IDLE_WITHIN } else { HEARD_WITHIN } + 2 * self.lateness;
        let is_heard =
            |peer: &Peer| peer.id == cx.io.me.peer.id || cx.peers.detector.answers(cx.io.now, peer.id, span);
        view.peers().filter(is_heard).count() >= view.majority()
    }

    fn last_view<'a>(&self, cx: &'a Context) -> Option<&'a View> {
        cx.peers.views.view_at(self.last_reached.as_ref()?).map(|view| &**view)
    }

    fn ask_around(&mut self, cx: &mut Context, ring: &Ring) {
        let mut peers = Vec::from_iter(self.last_view(cx).into_iter().flat_map(View::peers));
        if self.failed_rounds == 1 {
            self.neighbours.clear();
        }
        if self.neighbours.len() < NEIGHBOURS {
            let mut near = ring.contacts.live(cx);
            near.retain(|it| {
                it.location.site == cx.io.location.site && !it.leaving && !self.neighbours.contains(&it.peer)
            });
            near.sort_by_key(|it| std::cmp::Reverse(it.issued));
            self.neighbours.extend(near.iter().take(NEIGHBOURS - self.neighbours.len()).map(|it| it.peer));
        }
        if self.failed_rounds > 1 || peers.is_empty() {
            peers.extend(&self.neighbours);
            // The cached views may be stale, or lack the only segments that still serve.
            let views = &mut cx.peers.views;
            let some = cx.io.rng.choose_multiple(views.views_in(&ALL_KEYS), VIEWS_PER_ROUND);
            peers.extend(some.iter().flat_map(|view| view.peers()));
            let mut keys = Vec::from_iter(some.iter().map(|view| view.range.start.clone()));
            keys.extend(cx.io.rng.choice(views.gaps(&ALL_KEYS)).map(|gap| gap.start));
            keys.iter().for_each(|key| views.look_up(cx.io.now, key));
        }
        peers.sort();
        peers.dedup();
        peers.retain(|peer| peer.id != cx.io.me.peer.id);
        peers.into_iter().for_each(|peer| ring.ping(cx, peer));
    }
}

/// Whether it knows some members, and none but itself at its own site.
fn is_whole_site(cx: &Context) -> bool {
    let mut members = cx.peers.views.views_in(&ALL_KEYS).flat_map(|view| &view.members).peekable();
    members.peek().is_some()
        && members
            .all(|member| member.peer.id == cx.io.me.peer.id || member.location.site != cx.io.location.site)
}

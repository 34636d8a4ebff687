//! What a call that asks only a majority does about members that may not answer, before its hedge is due.

use std::time::Duration;

use super::call::{Call, State, Target};
use super::context::Context;
use crate::types::trace::Resend;
use crate::types::{Instant, Peer};
use crate::wire::Request;

/// Even a healthy member may be this much later than its distance.
const JITTER: Duration = Duration::from_millis(3);

impl Call {
    /// Asks a reserve for each awaited member that may well not answer. Under overload that would do more harm than good.
    pub(super) fn back_up(&mut self, cx: &mut Context, is_unreliable: impl Fn(&Context, Peer) -> bool) {
        for index in 0..self.targets.len() {
            let Target { peer, state, .. } = &self.targets[index];
            if matches!(state, State::Asked)
                && *peer != cx.io.me.peer
                && is_unreliable(cx, *peer)
                && self.has_trusted_reserve(cx)
            {
                self.ask_reserve(cx);
                self.targets[index].state = State::Tried;
                self.has_hedged_early |= self.last_resend.is_none();
                if cx.io.now > self.began {
                    self.last_resend = Some((Resend::Hedged, cx.io.now));
                }
            }
        }
    }

    fn has_trusted_reserve(&self, cx: &Context) -> bool {
        let next = self.targets.iter().find(|target| matches!(target.state, State::InReserve));
        next.is_some_and(|target| self.is_spare(cx, target.peer))
    }

    /// Whether a member is likely to answer, and another request to it would add to no overload.
    fn is_spare(&self, cx: &Context, peer: Peer) -> bool {
        !cx.peers.detector.is_doubtful(peer.id) && cx.has_room_at(self.view(), peer)
    }

    /// Thus a wrong doubt costs a request no time, and ends with the member's answer. Nor does avoiding a slow member,
    /// which may well answer sooner than the distant one that has taken its place.
    pub(super) fn try_avoided_reserves(&mut self, cx: &mut Context) {
        let farthest =
            self.awaited().map(|peer| cx.peers.detector.distance(peer.id)).max().unwrap_or_default();
        for index in 0..self.targets.len() {
            let Target { peer, state, .. } = &self.targets[index];
            if !matches!(state, State::InReserve) {
                continue;
            }
            let is_worth_a_try = if cx.peers.detector.is_doubtful(peer.id) {
                cx.peers.detector.take_try(cx.io.now, peer.id)
            } else {
                cx.peers.detector.is_clearly_nearer(peer.id, farthest) && cx.has_room_at(self.view(), *peer)
            };
            if is_worth_a_try {
                self.try_also(cx, index);
            }
        }
    }

    /// While a site is away, the next member may be so distant that a hedge is bound to come too late. It is then asked at
    /// once, so that no read depends on each of three machines.
    pub(super) fn try_distant_reserve(&mut self, cx: &mut Context) {
        if cx.peers.detector.is_any_site_away()
            && let Some(index) = self.spare_reserve(cx)
            && cx.peers.detector.is_distant(self.targets[index].peer.id)
        {
            self.try_also(cx, index);
        }
    }

    /// Sees to it that a majority answers within `budget` even if one member stalls. If the next member is too distant to be asked
    /// once the others are overdue, it is sent `early` at once. Returns whether that has happened.
    pub fn keep_within(&mut self, cx: &mut Context, budget: Duration, early: Request) -> bool {
        let distance = |peer: Peer| cx.peers.detector.distance(peer.id);
        let farthest = self.awaited().map(distance).max().unwrap_or_default();
        if !self.has_hedged_early
            && let Some(index) = self.spare_reserve(cx)
            && let Some(leeway) = budget.checked_sub(cx.distance_to(self.view(), self.targets[index].peer))
        {
            if leeway < farthest + JITTER {
                self.targets[index].request = early;
                self.try_also(cx, index);
                return true;
            }
            self.last_chance = self.began + leeway;
        }
        false
    }

    /// Changes what the members that have yet to be asked will be sent.
    pub fn set_request_of_reserves(&mut self, request: Request) {
        for target in self.targets.iter_mut().filter(|target| matches!(target.state, State::InReserve)) {
            target.request = request.clone();
        }
    }

    fn spare_reserve(&self, cx: &Context) -> Option<usize> {
        let is_trusted_reserve =
            |target: &Target| matches!(target.state, State::InReserve) && self.is_spare(cx, target.peer);
        self.targets.iter().position(is_trusted_reserve)
    }

    fn try_also(&mut self, cx: &mut Context, index: usize) {
        self.ask(cx, index);
        self.targets[index].state = State::Tried;
        self.has_hedged_early = true;
    }

    /// A near member's silence shows even before a hedge is worth its packets. The sooner it is probed, the sooner
    /// distant nodes hear of it, for which a hedge would come too late.
    pub(super) fn schedule_check(&mut self, cx: &Context) {
        let checks = self.awaited().map(|peer| self.check_due(cx, peer));
        self.next_check = checks.filter(|&due| due > cx.io.now).min().unwrap_or(Instant::NEVER);
    }

    fn check_due(&self, cx: &Context, peer: Peer) -> Instant {
        self.began + cx.peers.detector.timeout(cx.io.now, peer.id)
    }

    /// Does what can be done about silent members before the hedge.
    pub(super) fn watch_members(&mut self, cx: &mut Context) {
        if cx.io.sleep_until(self.next_check).is_ready() {
            for peer in self.awaited() {
                if peer != cx.io.me.peer && self.check_due(cx, peer) <= cx.io.now {
                    cx.peers.detector.note_waiting(cx.io.now, peer.id, self.began);
                }
            }
            self.schedule_check(cx);
            cx.io.wake_at(self.next_check);
        }
        if cx.io.sleep_until(self.last_chance).is_ready() {
            self.last_chance = Instant::NEVER;
            if let Some(index) = self
                .spare_reserve(cx)
                .filter(|_| self.last_resend.is_none() && self.answers().count() < self.view().majority())
            {
                self.try_also(cx, index);
                self.targets[index].asked_at = cx.io.now;
            }
        }
        let doubts = cx.peers.detector.doubts_so_far();
        if self.doubts_seen.is_some_and(|seen| seen != doubts) {
            self.doubts_seen = Some(doubts);
            self.back_up(cx, |cx, peer| cx.peers.detector.is_doubtful(peer.id));
        }
    }
}

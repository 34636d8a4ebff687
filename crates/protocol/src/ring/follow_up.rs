//! Follows up a missing answer with a few probes in quick succession, to find out whether the peer has vanished.
//!
//! A reply may be late because it waits for a writer or for a disk, but a probe waits for nothing. The verdict comes
//! after a number of probes and not after a time, so a node that was paused itself accuses nobody.

use std::time::Duration;

use super::chord::Ring;
use super::inquiries::Inquiry;
use crate::quorum::Context;
use crate::wire::{Alert, AlertScope};

const PROBES: u32 = 3;
/// A peer that has not been heard for this long may only be waiting for a new connection.
const CONNECTED_FOR: Duration = Duration::from_secs(30);

impl Ring {
    /// Runs in every turn.
    pub fn inquire(&mut self, cx: &mut Context) {
        for peer in cx.peers.detector.take_overdue() {
            if self.inquiries.begin(cx, peer, true) {
                self.ping(cx, peer);
            }
        }
        for inquiry in self.inquiries.take_overdue(cx.io.now) {
            self.follow_up(cx, inquiry);
        }
        self.alerts.push(cx, &self.contacts);
    }

    /// The members of the node's groups will have to act, so each checks for itself.
    pub fn on_alert(&mut self, cx: &mut Context, alert: Alert) {
        if self.alerts.hear(cx, alert)
            && alert.reach == AlertScope::AllNodes
            && let Some(partner) = self.partners.get(&alert.node)
            && self.inquiries.begin(cx, partner.peer, false)
        {
            self.ping(cx, partner.peer);
        }
    }

    /// The inquiry's last probe has not been answered in time.
    fn follow_up(&mut self, cx: &mut Context, mut inquiry: Inquiry) {
        let now = cx.io.now;
        let node = inquiry.peer.id;
        let is_credible = cx.peers.detector.heard_within(now, node, CONNECTED_FOR)
            && cx.peers.detector.has_heard_anyone_since(inquiry.began)
            && !cx.health().is_overloaded();
        let doubt = cx.peers.detector.doubt(now, node);
        doubt.overdue_since.get_or_insert(inquiry.began);
        if inquiry.probes == PROBES {
            doubt.unanswered_since = Some(inquiry.began);
            if is_credible {
                self.alerts.raise(cx, node, AlertScope::AllNodes);
            }
            return;
        }
        if inquiry.is_for_request && is_credible {
            self.alerts.raise(cx, node, AlertScope::BusyNodes);
        }
        if self.partners.contains_key(&node) || self.is_neighbour(node) {
            self.ping(cx, inquiry.peer);
            inquiry.probes += 1;
            inquiry.due = now
                + cx.peers.detector.timeout(now, node).max(cx.io.tuning.probe_interval / 4)
                + cx.backlog_of(node);
            self.inquiries.resume(inquiry);
        }
    }
}

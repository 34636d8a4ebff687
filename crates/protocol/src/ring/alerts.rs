//! Spreads the news that a node has stopped answering, so that not every other node has to find that out by a late
//! request of its own.
//!
//! An alert spreads like a rumour: whoever hears it for the first time tells a fixed number of others. It is never
//! taken back. Its hearers go on trying the node on the side, and each trusts it again as soon as it hears from it.

use std::time::Duration;

use super::contacts::Contacts;
use crate::io::Output;
use crate::quorum::Context;
use crate::types::{Event, Instant, NodeId};
use crate::wire::{Alert, AlertScope, Lane, Message};

/// Each node adds an alert for busy nodes to this many of its packets.
const PACKETS: u32 = 16;
/// Each node sends an alert for all nodes to this many contacts, so about one node in e^10 is left out.
const FANOUT: usize = 10;
/// In probe intervals. Older alerts are dropped, such as those of a site that has just come back.
const LIFETIME: u32 = 2;
/// A node raises no alert for busy nodes while it has lately passed on more than one in this time. Since all hear
/// all alerts, that bounds their rate in the whole ring, where an overload would otherwise raise thousands.
const SPACING: Duration = Duration::from_millis(30);
const BURST: u32 = 32;
const MAX_QUEUED: usize = 512;

#[derive(Debug, Default)]
pub(crate) struct Alerts {
    /// Those for busy nodes, each with the number of packets that are still to carry it.
    riding: Vec<(Alert, u32)>,
    /// Those for all nodes, which leave together at `next_push`.
    waiting: Vec<Alert>,
    next_push: Instant,
    /// When the alerts so far would have ended, had they come at `SPACING`.
    spaced_until: Instant,
}

impl Alerts {
    /// Reports this node's own finding, unless another node has done so already.
    pub fn raise(&mut self, cx: &mut Context, node: NodeId, reach: AlertScope) {
        let now = cx.io.now;
        let is_known = cx.peers.detector.doubt(now, node).alerted_at(reach).is_some();
        let are_too_many = reach == AlertScope::BusyNodes && self.spaced_until - now > SPACING * BURST;
        if !is_known && !are_too_many {
            cx.io.count(Event::AlertRaised);
            let alert = Alert { node, witness: cx.io.me.peer.id, at: cx.io.timestamp(), reach };
            self.pass_on(cx, alert);
        }
    }

    /// Returns whether the alert was news.
    pub fn hear(&mut self, cx: &mut Context, alert: Alert) -> bool {
        let me = cx.io.me.peer.id;
        let interval = cx.io.tuning.probe_interval;
        let is_stale = alert.at + interval * LIFETIME < cx.io.timestamp();
        let is_refuted = cx.peers.detector.last_clock_of(alert.node) > alert.at;
        if alert.node == me || alert.witness == me || is_stale || is_refuted {
            return false;
        }
        let doubt = cx.peers.detector.doubt(cx.io.now, alert.node);
        doubt.has_witness = true;
        // Several witnesses often raise the same alert at about the same time.
        let is_news = doubt.alerted_at(alert.reach).is_none_or(|earlier| alert.at > earlier + interval / 2);
        if is_news {
            self.pass_on(cx, alert);
        }
        is_news
    }

    fn pass_on(&mut self, cx: &mut Context, alert: Alert) {
        let now = cx.io.now;
        *cx.peers.detector.doubt(now, alert.node).alerted_at(alert.reach) = Some(alert.at);
        if self.riding.len() + self.waiting.len() >= MAX_QUEUED {
            return;
        }
        match alert.reach {
            AlertScope::BusyNodes => {
                self.riding.push((alert, PACKETS));
                self.spaced_until = (self.spaced_until.max(now) + SPACING).min(now + SPACING * 2 * BURST);
            }
            AlertScope::AllNodes => self.waiting.push(alert),
        }
    }

    pub fn next_due(&self) -> Instant {
        if self.waiting.is_empty() { Instant::NEVER } else { self.next_push }
    }

    /// Sends the alerts for all nodes. The first leaves at once, but the hundreds about a lost site share packets.
    pub fn push(&mut self, cx: &mut Context, contacts: &Contacts) {
        if cx.io.now < self.next_due() {
            return;
        }
        self.next_push = cx.io.now + cx.io.tuning.probe_interval / 8;
        let alerts = std::mem::take(&mut self.waiting);
        let mut hearers = contacts.live(cx);
        hearers.retain(|descriptor| !cx.peers.detector.is_doubtful(descriptor.peer.id));
        for hearer in cx.io.rng.choose_multiple(hearers, FANOUT) {
            cx.io.send(hearer.peer, Message::Alerts(alerts.clone()));
        }
    }

    /// Adds the alerts for busy nodes to a turn's packets.
    pub fn add_to(&mut self, cx: &mut Context, outputs: &mut [Output]) {
        for output in outputs {
            if self.riding.is_empty() {
                return;
            }
            if let Output::Send { packet, lane: Lane::Main, .. } = output
                && packet.to.is_some_and(|node| !cx.peers.detector.is_doubtful(node))
            {
                let oldest = packet.clock - cx.io.tuning.probe_interval * LIFETIME;
                packet.messages.push(Message::Alerts(self.riding.iter().map(|(alert, _)| *alert).collect()));
                self.riding.retain_mut(|(alert, packets)| {
                    *packets -= 1;
                    *packets > 0 && alert.at >= oldest
                });
            }
        }
    }
}

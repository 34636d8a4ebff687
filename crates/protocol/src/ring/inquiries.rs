//! The probes whose answers are awaited. `follow_up.rs` acts on those that get none.

use std::collections::BTreeMap;

use crate::quorum::Context;
use crate::types::{Instant, NodeId, Peer};

#[derive(Debug)]
pub(super) struct Inquiry {
    pub peer: Peer,
    pub began: Instant,
    pub probes: u32,
    pub due: Instant,
    /// Whether a request has waited for the peer, so that others' requests probably will too.
    pub is_for_request: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Inquiries(BTreeMap<NodeId, Inquiry>);

impl Inquiries {
    pub fn note_packet(&mut self, from: NodeId) {
        self.0.remove(&from);
    }

    pub fn next_due(&self) -> Instant {
        self.0.values().map(|inquiry| inquiry.due).min().unwrap_or(Instant::NEVER)
    }

    pub(super) fn take_overdue(&mut self, now: Instant) -> Vec<Inquiry> {
        self.0.extract_if(.., |_, inquiry| inquiry.due <= now).map(|(_, inquiry)| inquiry).collect()
    }

    pub(super) fn resume(&mut self, inquiry: Inquiry) {
        self.0.insert(inquiry.peer.id, inquiry);
    }

    /// Notes that the peer is being sent a probe. Returns whether that begins an inquiry.
    pub(super) fn begin(&mut self, cx: &Context, peer: Peer, is_for_request: bool) -> bool {
        let now = cx.io.now;
        if let Some(inquiry) = self.0.get_mut(&peer.id) {
            inquiry.is_for_request |= is_for_request;
            return false;
        }
        if cx.peers.detector.has_missed_probes(peer.id) {
            return false;
        }
        let due = now + cx.peers.detector.timeout(now, peer.id);
        self.0.insert(peer.id, Inquiry { peer, began: now, probes: 1, due, is_for_request });
        true
    }
}

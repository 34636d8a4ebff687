//! What has come of this node's offers, whichever segments they were for.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::io::Io;
use crate::peers::Strikes;
use crate::types::{Instant, NodeId};

/// In probe intervals: how long a node that has declined gets no other offer.
const REST: u32 = 4;

/// Why an offer has come to nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    /// The node has other copies to finish first, or would get more than its share. It is worth waiting for.
    Busy,
    /// It has declined for a reason that may pass, or has not answered at once.
    Declined,
    NoRoom,
    /// It has stored nothing for too long.
    Stalled,
}

#[derive(Debug, Default)]
pub(super) struct Refusals {
    /// The nodes that get no new offer, until when, and why.
    resting: BTreeMap<NodeId, (Instant, Refusal)>,
    /// The nodes that have got nowhere with a copy or a catch-up. No seat moves to them by choice.
    pub stalls: Strikes,
    /// Sources at which candidates have met a long queue, and when that will have passed.
    crowded_sources: BTreeMap<NodeId, Instant>,
    /// When a candidate last said that it gets nothing from a source. Either may be at fault, so this counts only for the pair.
    failed_sources: BTreeMap<(NodeId, NodeId), Instant>,
}

impl Refusals {
    pub fn expire(&mut self, io: &Io) {
        self.resting.retain(|_, (until, _)| io.now < *until);
        self.crowded_sources.retain(|_, until| io.now < *until);
        self.failed_sources.retain(|_, at| io.now - *at < io.tuning.steady_after);
    }

    pub fn note(&mut self, io: &Io, node: NodeId, refusal: Refusal) {
        self.resting.insert(node, (io.now + io.tuning.probe_interval * REST, refusal));
    }

    /// Why the node is resting, if it is.
    pub fn of(&self, node: NodeId) -> Option<Refusal> {
        self.resting.get(&node).map(|&(_, refusal)| refusal)
    }

    /// Takes in a `Message::SourceCrowded`.
    pub fn note_source(&mut self, io: &Io, candidate: NodeId, source: NodeId, pause: Duration) {
        if pause.is_zero() {
            self.failed_sources.insert((candidate, source), io.now);
        } else {
            self.crowded_sources.insert(source, io.now + pause);
        }
    }

    pub fn is_crowded(&self, source: NodeId) -> bool {
        self.crowded_sources.contains_key(&source)
    }

    pub fn source_failed_at(&self, candidate: NodeId, source: NodeId) -> Option<Instant> {
        self.failed_sources.get(&(candidate, source)).copied()
    }
}

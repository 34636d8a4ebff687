//! What a node keeps in order to look after its segments.

use std::collections::{BTreeMap, BTreeSet};

use super::reconciler::Reconciler;
use crate::io::Throttle;
use crate::maintenance::balance::balancer::Balancer;
use crate::types::{Instant, Key, NodeId};

#[derive(Debug, Default)]
pub(crate) struct Maintenance {
    /// By the start of the holding's range.
    pub(super) reconcilers: BTreeMap<Key, Reconciler>,
    pub(super) downlink: Throttle,
    pub(super) uplink: Throttle,
    pub(super) balancer: Balancer,
    /// Nodes that have declined an offer, and until when they get no other.
    pub(super) shunned: BTreeMap<NodeId, Instant>,
    /// Nodes that an operator has given up.
    pub lost: BTreeSet<NodeId>,
    /// The last sign that a leave is getting anywhere.
    pub(super) last_progress: Instant,
    pub(super) next_collection: Instant,
    pub(super) ticks: u64,
    pub(super) last_tick: Instant,
}

//! What the simulator may ask of a node, and no real driver does.

use super::Node;
use crate::config::Tuning;
use crate::identity::RingId;
use crate::invariants::{self, Fact, Memory};
use crate::keys::Key;
use crate::message::Packet;
use crate::replica::versions;
use crate::time::Timestamp;

impl Node {
    /// Returns the facts since the last call, or the invariant that is broken. The first call
    /// should come before the node's first turn, and each run needs a `memory` of its own.
    pub fn check_invariants(&mut self, memory: &mut Memory) -> Result<Vec<Fact>, String> {
        invariants::check(&mut self.cx, &self.local, memory)
    }

    /// Facts need to agree only within one ring.
    pub fn ring_id(&self) -> Option<RingId> {
        self.identity.charter?.ring
    }

    /// The timestamp of the key's newest version on this node, which may be a tombstone.
    pub fn newest_version(&self, key: &Key) -> Option<Timestamp> {
        versions::newest(&self.cx, key).map(|version| version.at)
    }

    pub fn homes_of_open_dockets(&self) -> Vec<Key> {
        self.local.manager.open_dockets().map(|(_, docket)| docket.home.clone()).collect()
    }

    /// Some settings are read only at the start, and `sample_bytes` must never change.
    pub fn tuning_mut(&mut self) -> &mut Tuning {
        &mut self.cx.tuning
    }
}

impl Packet {
    pub fn clock(&self) -> Timestamp {
        self.clock
    }
}

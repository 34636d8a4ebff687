//! What the simulator may ask of a node, and no real driver does.

use super::state_machine::Node;
use crate::invariants::{LastCheck, check};
use crate::io::Fact;
use crate::replica::{Replica, Server, versions};
use crate::types::{Era, Key, KeyRange, NodeId, RingId, Timestamp, Tuning, Value};
use crate::wire::{Intent, Packet, TaskId};

/// A node, and the incarnation of one of its runs.
type Run = (NodeId, u64);

impl Node {
    /// Returns the facts since the last call, or the invariant that is broken. The first call
    /// should come before the node's first turn, and each run needs a `memory` of its own.
    pub fn check_invariants(&mut self, memory: &mut LastCheck) -> Result<Vec<Fact>, String> {
        if self.cx.flow.read_memory.has_slipped {
            return Err("it has miscounted its readers' memory".into());
        }
        check(&mut self.cx.io, &self.server, memory)
    }

    /// Facts need to agree only within one ring.
    pub fn ring_id(&self) -> Option<RingId> {
        self.identity.ring_config?.ring
    }

    /// The era in which this run works, and whether it has stopped doing so for a recovery.
    pub fn era(&self) -> Option<(Era, bool)> {
        self.ring_id().map(|_| (self.eras.present(), self.is_sealed()))
    }

    /// The timestamp of the key's newest version on this node, which may be a tombstone.
    pub fn newest_version(&self, key: &Key) -> Option<Timestamp> {
        versions::newest(&self.cx.io, key).map(|version| version.at)
    }

    /// Whether it has the tombstone of a drop at `at` for all of `range`.
    pub fn has_range_tombstone(&self, range: &KeyRange, at: Timestamp) -> bool {
        let pieces =
            self.server.participant.range_tombstones.within(range, at.previous(), at).map(|it| it.range);
        let join = |united: KeyRange, next: KeyRange| {
            if united.end.key() == Some(&next.start) { united.hull(&next) } else { united }
        };
        pieces.reduce(join).as_ref() == Some(range)
    }

    /// What a read of `range` at `since` or later could find here: each version's key, timestamp and whole record.
    pub fn versions(&self, range: &KeyRange, since: Timestamp) -> Vec<(Key, Timestamp, Value)> {
        let store = self.server.participant.range_tombstones.mask(self.cx.io.disk.store(), since);
        versions::readable(&store, range, since)
    }

    /// The lowest timestamp at which all of this node's copies within `range` can be read.
    pub fn history_gc_ts(&self, range: &KeyRange) -> Timestamp {
        let replicas = self.server.replicas.overlapping(range);
        replicas.map(|replica| replica.watermarks.history_gc_ts).max().unwrap_or_default()
    }

    /// The keys of each hole that damage has left within `range`, and whether it is only in the history.
    pub fn holes(&self, range: &KeyRange) -> Vec<(KeyRange, bool)> {
        let holes = self.server.replicas.overlapping(range).flat_map(|replica| &replica.holes);
        holes
            .filter(|hole| hole.keys.overlaps(range))
            .map(|hole| (hole.keys.clone(), hole.is_in_history()))
            .collect()
    }

    pub fn incarnation(&self) -> u64 {
        self.cx.io.me.incarnation.0
    }

    /// For each proposal of a next view that it has accepted: the keys, the present epoch, and the runs that it would seat.
    pub fn accepted_proposals(&self) -> Vec<(KeyRange, u64, Vec<Run>)> {
        let proposal = |replica: &Replica| {
            let members = replica.accepted_views().flat_map(|next| &next.members);
            let runs = members.map(|member| (member.peer.id, member.incarnation.0)).collect();
            replica.accepted_ballot().map(|_| (replica.range.clone(), replica.view.epoch.0, runs))
        };
        self.server.replicas.iter().filter_map(proposal).collect()
    }

    /// The epoch of the view that this node would ask about `key`, if it knows one.
    pub fn cached_epoch(&self, key: &Key) -> Option<u64> {
        self.cx.peers.views.view_at(key).map(|view| view.epoch.0)
    }

    pub fn anchors_of_open_txn_records(&self) -> Vec<Key> {
        self.server.manager.open_txn_records().map(|(_, txn_record)| txn_record.anchor.clone()).collect()
    }

    /// The transactions that have locks in the segments which this node serves, each as the two parts of its id.
    pub fn locking_transactions(&self) -> Vec<(Timestamp, u64)> {
        let Server { replicas, participant, .. } = &self.server;
        let is_served = |intent: &&Intent| {
            replicas.overlapping(&intent.part.scope).any(|replica| replica.is_serving(self.cx.io.me))
        };
        participant.intents.iter().filter(is_served).map(|intent| (intent.id.at, intent.id.nonce)).collect()
    }

    /// Whether the peer has vanished, as this node and another have both found.
    pub fn knows_to_be_silent(&self, node: NodeId) -> bool {
        self.cx.peers.detector.silent_for(self.cx.io.now, node).is_some()
    }

    pub fn takes_site_to_be_away(&self, site: &str) -> bool {
        self.cx.peers.detector.is_site_away(site)
    }

    /// What the requests and feeds in progress have read, and still keep.
    pub fn bytes_held_by_readers(&self) -> usize {
        self.tasks.bytes_held()
    }

    /// Makes a slip in the account of that, by charging far too much to tasks that do not exist.
    pub fn miscount_readers_memory(&mut self) {
        for task in [TaskId(u64::MAX - 1), TaskId(u64::MAX)] {
            self.cx.flow.read_memory.note(&self.cx.io, task, 1 << 40);
        }
    }

    /// How often maintenance has looked at all the segments in this run.
    pub fn count_reviews(&self) -> u64 {
        self.maintenance.reviews
    }

    /// How often it has moved one segment's job along, or looked for a new one, in this run.
    pub fn count_looks(&self) -> u64 {
        self.maintenance.looks
    }

    /// How many single segments it has looked at in this run, to see whether they still need looking after.
    pub fn count_visits(&self) -> u64 {
        self.maintenance.visits
    }

    /// The copies that it has begun to delete.
    pub fn count_wipes(&self) -> usize {
        self.server.replicas.iter().filter(|replica| replica.is_being_wiped()).count()
    }

    pub fn count_commit_notes(&self) -> usize {
        self.server.participant.commit_notes.iter().count()
    }

    pub fn count_feeds(&self) -> usize {
        self.feeds.values().map(Vec::len).sum()
    }

    /// Some settings are read only at the start, and `sample_bytes` must never change.
    pub fn tuning_mut(&mut self) -> &mut Tuning {
        &mut self.cx.io.tuning
    }
}

impl Packet {
    pub fn clock(&self) -> Timestamp {
        self.clock
    }
}

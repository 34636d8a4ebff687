//! When a replica is still trusted although it has lost all that it had only in memory.

use std::net::Ipv4Addr;
use std::sync::Arc;

use super::server::Server;
use super::state::{Contents, Replica};
use super::transfer::vote::source_status;
use crate::io::{Disk, Io};
use crate::types::config::Tuning;
use crate::types::memory_store::Memory;
use crate::types::{
    Incarnation, Instant, Key, KeyRange, Location, NodeId, Peer, ReplicaId, Sender, Timestamp,
};
use crate::wire::{Ancestor, Epoch, Member, Merging, Origin, Reply, TaskId, View};

const THIS_RUN: Incarnation = Incarnation(1);
const ANOTHER_COPY: Incarnation = Incarnation(2);
const SEAT: ReplicaId = ReplicaId(100);

struct Node {
    io: Io,
    server: Server,
    /// What the views say that it adopts.
    merging: Merging,
}

impl Node {
    fn new() -> Self {
        let peer = Peer { id: NodeId(0), address: (Ipv4Addr::LOCALHOST, 0).into() };
        let me = Sender { peer, incarnation: THIS_RUN };
        let disk = Disk::new(Box::new(Memory::default()), None, THIS_RUN);
        let rng = fastrand::Rng::with_seed(0);
        let mut io = Io::new(me, Tuning::default(), rng, disk, TaskId(0), Instant(0), Timestamp::ZERO);
        let server = Server::load(&mut io);
        Self { io, server, merging: Merging::No }
    }

    /// Adopts a view of which it is the only member. In epoch 1 it is a founder.
    fn adopt(&mut self, range: KeyRange, epoch: u64, incarnation: Incarnation, replica_id: ReplicaId) {
        let view = self.view(range, epoch, incarnation, replica_id);
        self.server.adopt(&mut self.io, &Arc::new(view));
    }

    fn view(&self, range: KeyRange, epoch: u64, incarnation: Incarnation, replica_id: ReplicaId) -> View {
        let origin = if epoch == 1 { Origin::Founder } else { Origin::Established };
        let peer = self.io.me.peer;
        let members = vec![Member {
            peer,
            location: Location::default(),
            incarnation,
            replica_id,
            origin,
            thin: None,
            attendance: Default::default(),
            vacant_until: None,
        }];
        let mut view = View {
            txn_gc_ts: Default::default(),
            range,
            epoch: Epoch(epoch),
            members,
            merging: self.merging,
            ancestry: Default::default(),
            covers: Default::default(),
        };
        let mut held = Vec::from_iter(self.server.replicas.overlapping(&view.range).map(|it| it.view.id()));
        held.sort();
        held.into_iter().for_each(|id| {
            view.ancestry.descend(Ancestor { id, was_given_up: false, promisers: Default::default() })
        });
        view
    }

    /// Whether it is a source that counts, once it has lost what was only in memory.
    fn is_trusted_source(&mut self, key: &'static str) -> bool {
        let Server { replicas, participant, manager, .. } = &Server::load(&mut self.io);
        let replica: &Replica = replicas.get(&Key::from(key)).unwrap();
        let reply = source_status(&mut self.io, replica, participant, manager);
        matches!(reply, Reply::SourceStatus(status) if status.is_trusted)
    }
}

#[test]
fn a_catch_up_for_an_earlier_seat_does_not_count() {
    let mut node = Node::new();
    node.adopt(KeyRange::new("a", "z"), 1, THIS_RUN, SEAT);
    assert!(node.is_trusted_source("a"));
    node.adopt(KeyRange::new("a", "z"), 3, THIS_RUN, ReplicaId(101));
    assert!(!node.is_trusted_source("a"));
}

#[test]
fn a_merged_replica_is_trusted_only_if_both_halves_were() {
    for (left, right) in [(THIS_RUN, THIS_RUN), (ANOTHER_COPY, THIS_RUN), (THIS_RUN, ANOTHER_COPY)] {
        let mut node = Node::new();
        for (range, run) in [(KeyRange::new("a", "m"), left), (KeyRange::new("m", "z"), right)] {
            node.adopt(range.clone(), 1, THIS_RUN, SEAT);
            node.adopt(range, 2, run, SEAT);
        }
        node.adopt(KeyRange::new("a", "z"), 3, THIS_RUN, ReplicaId::merged(SEAT, SEAT));
        assert_eq!(node.is_trusted_source("a"), left == right);
    }
}

#[test]
fn what_is_left_of_a_split_range_is_no_source() {
    let mut node = Node::new();
    node.adopt(KeyRange::new("a", "z"), 1, THIS_RUN, SEAT);
    node.adopt(KeyRange::new("a", "m"), 2, THIS_RUN, SEAT);
    assert!(node.is_trusted_source("a"));
    assert!(!node.is_trusted_source("m"));
}

#[test]
fn disks_that_have_not_voted_since_a_merge_are_equally_recent_unless_they_are_old_copies() {
    let voted_in = |prepared_as, merged_as, end, is_last_attempt: bool| {
        let mut node = Node::new();
        let halves = [(KeyRange::new("a", "m"), 88), (KeyRange::new("m", "z"), 5)];
        let [mut merged, right] = halves.map(|(range, epoch)| {
            node.merging = Merging::No;
            node.adopt(range.clone(), 1, THIS_RUN, SEAT);
            node.adopt(range.clone(), epoch - 1, THIS_RUN, SEAT);
            node.merging = Merging::Absorbing;
            node.adopt(range.clone(), epoch, prepared_as, SEAT);
            let mut ancestry = node.view(range.clone(), epoch + 1, prepared_as, SEAT).ancestry;
            if !is_last_attempt {
                let id = node.view(range, epoch + 2, prepared_as, SEAT).id();
                ancestry.descend(Ancestor { id, was_given_up: false, promisers: Default::default() });
            }
            ancestry
        });
        merged.merge(&right);
        node.merging = Merging::No;
        let view = node.view(KeyRange::new("a", end), 92, merged_as, ReplicaId::merged(SEAT, SEAT));
        node.server.adopt(&mut node.io, &Arc::new(View { ancestry: merged, ..view }));
        let replica = node.server.replicas.get(&Key::from("a")).unwrap();
        assert!(replica.is_complete(node.io.me));
        replica.voted_in
    };
    // With the second end it has missed the merge, and adopts a half of the split after it.
    for end in ["z", "g"] {
        assert_eq!(voted_in(THIS_RUN, THIS_RUN, end, true), Epoch(92));
        assert_eq!(voted_in(THIS_RUN, ANOTHER_COPY, end, true), Epoch(1));
        assert_eq!(voted_in(ANOTHER_COPY, ANOTHER_COPY, end, true), Epoch(0));
        assert_eq!(voted_in(THIS_RUN, ANOTHER_COPY, end, false), Epoch(0));
    }
}

/// Both disks are empty in the end, but the second founder may have voted.
#[test]
fn a_replaced_founder_has_an_empty_past_only_if_it_never_heard_of_its_seat() {
    for has_heard in [false, true] {
        let mut node = Node::new();
        let first = node.view(KeyRange::ALL, 1, THIS_RUN, SEAT);
        if has_heard {
            node.server.adopt(&mut node.io, &Arc::new(first.clone()));
            node.server.replicas.get_mut(&Key::new()).unwrap().invalidate(Contents::Nothing);
        }
        let mut later = node.view(KeyRange::ALL, 2, ANOTHER_COPY, ReplicaId(101));
        later.members[0].peer.id = NodeId(1);
        later.members[0].origin = Origin::excused(first.members[0].stays().collect());
        node.server.adopt(&mut node.io, &Arc::new(later));
        assert_eq!(node.is_trusted_source(""), !has_heard);
    }
}

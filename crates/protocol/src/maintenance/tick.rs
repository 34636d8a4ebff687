//! Looks after the node's segments: changes their views, catches up, repairs, balances and sweeps.
//!
//! Nothing here is on the path of a client's request. All of it is one task, which compares what
//! each view says with what the node has, and starts whichever chore closes the gap.

use std::time::Duration;

use super::reconciler::Reconciler;
use super::state::Maintenance;
use crate::io::Io;
use crate::maintenance::transfer::catch_up::PastStatus;
use crate::maintenance::transfer::handoff::Handoff;
use crate::quorum::Context;
use crate::replica::{Contents, Replica, Replicas, Server, next_chunk};
use crate::ring::Ring;
use crate::types::{Bug, CopyReport, Key, KeyRange, NodeId, Peer, Timestamp};
use crate::wire::{PullCursor, Reply};

const GC_PAUSE: Duration = Duration::from_millis(4);

impl Maintenance {
    /// Once every probe interval.
    pub fn tick(&mut self, cx: &mut Context, server: &mut Server, ring: &mut Ring) {
        self.ticks += 1;
        if cx.io.planted(Bug::TakeFromSuspects) {
            let contacts = ring.contacts.all().map(|descriptor| descriptor.peer.id);
            self.lost.extend(contacts.filter(|&node| cx.peers.detector.suspects(node)));
        }
        self.open_reconcilers(&cx.io, server);
        for key in self.keys() {
            self.review(cx, server, &key);
        }
        ring.partners = self.partners(&cx.io, &server.replicas);
        self.measure_traffic(&cx.io, server);
        self.update_descriptor(&mut cx.io, &server.replicas, ring);
        self.make_offers(cx, server, ring);
        self.send_heartbeats(cx, server, ring, &KeyRange::ALL);
        self.announce_seats(cx, &server.replicas, ring);
    }

    pub fn on_view_change(
        &mut self,
        cx: &mut Context,
        server: &mut Server,
        ring: &mut Ring,
        touched: &KeyRange,
    ) {
        self.reconcilers.retain(|key, reconciler| match server.replicas.get(key) {
            _ if !touched.contains(key) => true,
            Some(replica) if replica.range.start == key => {
                reconciler.carry_over(cx, replica, &ring.descriptor);
                true
            }
            _ => false,
        });
        self.open_reconcilers(&cx.io, server);
        self.send_heartbeats(cx, server, ring, touched);
        self.update_descriptor(&mut cx.io, &server.replicas, ring);
        self.last_progress = cx.io.now;
    }

    pub fn on_pull(&mut self, io: &mut Io, replica: &Replica, puller: NodeId, cursor: &PullCursor) -> Reply {
        if let Some(reconciler) =
            self.reconcilers.get_mut(&replica.range.start).filter(|_| cursor.until == Timestamp::MAX)
        {
            reconciler.pin(
                io.now,
                puller,
                cursor.after.min(replica.watermarks.resolved_ts).max(replica.watermarks.tombstone_gc_ts),
            );
            self.last_progress = io.now;
        }
        next_chunk(io, replica, cursor, &mut self.uplink)
    }

    pub fn advance(&mut self, cx: &mut Context, server: &mut Server, ring: &Ring) {
        self.advance_jobs(cx, server, ring);
        if cx.io.sleep_until(self.next_collection).is_ready() && self.collect_a_little(&mut cx.io, server) {
            self.next_collection = cx.io.now + GC_PAUSE;
            cx.io.wake_at(self.next_collection);
        }
    }

    pub fn healthy_members(&self, cx: &Context, replica: &Replica) -> usize {
        self.reconcilers.get(&replica.range.start).map_or(0, |reconciler| reconciler.healthy(cx).len())
    }

    /// For each member.
    pub fn silences(&self, io: &Io, replica: &Replica) -> Vec<Duration> {
        let reconciler = self.reconcilers.get(&replica.range.start);
        let silence = |peer: Peer| {
            reconciler.map_or(Duration::ZERO, |reconciler| io.now - reconciler.last_heard(peer.id))
        };
        replica.view.peers().map(silence).collect()
    }

    pub fn misses_past(&self, replica: &Replica) -> bool {
        self.reconcilers
            .get(&replica.range.start)
            .is_some_and(|reconciler| reconciler.past != PastStatus::Undoubted)
    }

    pub fn give_up_past(&mut self, replicas: &Replicas, range: &KeyRange) {
        for replica in replicas.overlapping(range) {
            if let Some(reconciler) = self
                .reconcilers
                .get_mut(&replica.range.start)
                .filter(|reconciler| reconciler.past == PastStatus::Missing)
            {
                reconciler.past = PastStatus::GivenUp;
            }
        }
    }

    pub fn copies(&self) -> Vec<CopyReport> {
        self.handoffs().map(Handoff::report).collect()
    }

    pub(super) fn handoffs(&self) -> impl Iterator<Item = &Handoff> {
        self.reconcilers.values().filter_map(Reconciler::handoff)
    }

    pub(super) fn keys(&self) -> Vec<Key> {
        self.reconcilers.keys().cloned().collect()
    }

    fn open_reconcilers(&mut self, io: &Io, server: &Server) {
        let matters = |replica: &Replica| {
            replica.contents != Contents::Nothing || replica.view.arc_of(io.me.peer.id).is_some()
        };
        self.reconcilers.retain(|key, reconciler| {
            reconciler.job.is_some() || server.replicas.get(key).is_some_and(matters)
        });
        for replica in server.replicas.iter().filter(|replica| matters(replica)) {
            self.reconcilers
                .entry(replica.range.start.clone())
                .or_insert_with(|| Reconciler::new(io.now, &replica.view));
        }
    }

    /// Returns whether there was anything to do.
    fn collect_a_little(&mut self, io: &mut Io, server: &mut Server) -> bool {
        self.reconcilers
            .iter_mut()
            .any(|(key, reconciler)| reconciler.collector.step(io, &mut server.replicas, key))
    }

    fn measure_traffic(&mut self, io: &Io, server: &mut Server) {
        let elapsed =
            (io.now - std::mem::replace(&mut self.last_tick, io.now)).max(io.tuning.probe_interval / 2);
        for key in self.reconcilers.keys() {
            server.replicas.measure_traffic(io, key, elapsed);
        }
    }
}

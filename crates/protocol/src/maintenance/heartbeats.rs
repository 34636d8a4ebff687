//! The members of a group send each other a heartbeat at every tick. That is how a member that lags hears of new
//! views, how the watermarks rise, and how a node that has been replaced learns that it may delete its copy.
//!
//! In a large ring hardly two of a node's segments have a member in common, and most of them see little traffic.
//! Their heartbeats would be most of its packets, so such segments quiesce, and send one only every few ticks.

use std::collections::BTreeMap;
use std::time::Duration;

use super::state::Maintenance;
use crate::io::{Io, Urgency};
use crate::membership::Shortfall;
use crate::quorum::Context;
use crate::reconciler::Reconciler;
use crate::replica::{Contents, GroupStatus, Replica, Replicas, Server};
use crate::ring::{Partner, QUIESCENT_TICKS, Ring};
use crate::types::{Bug, Instant, Key, KeyRange, NodeId, Peer, Sender};
use crate::wire::{Attendance, Heartbeat, Lookup, Message};

/// In probe intervals: how long data that nobody counts on is kept, in case an offer is renewed.
const KEEP_UNNEEDED: u32 = 10;
/// In ticks: how often a quiescent segment collects old versions, since each time costs a sync and a few scans.
const GC_WHILE_QUIESCENT: u64 = 20;
/// With no more partners than this, a packet to each at every tick costs little, and nothing quiesces.
const FEW_PARTNERS: usize = 8;
/// About so many lost groups are looked for at each tick. An answer brings the views of their neighbours too.
const LOOKUPS_PER_TICK: usize = 16;

impl Maintenance {
    /// The nodes with which this one shares a group.
    pub(super) fn partners(&self, io: &Io, replicas: &Replicas) -> BTreeMap<NodeId, Partner> {
        let mut partners = BTreeMap::new();
        for (seat, _) in replicas.seats(io) {
            let reconciler = self.reconcilers.get(&seat.range.start);
            for member in seat.view.members.iter().filter(|member| member.peer.id != io.me.peer.id) {
                let peer = member.peer;
                let site = member.location.site.clone();
                let partner = partners.entry(peer.id).or_insert(Partner { peer, site, is_quiescent: true });
                partner.peer = peer;
                partner.is_quiescent &=
                    reconciler.is_some_and(|reconciler| reconciler.hears_of_quiescence(peer.id));
            }
        }
        partners
    }

    /// Others act on what a heartbeat claims, so it leaves only once that is on disk.
    pub(super) fn send_heartbeats(
        &mut self,
        cx: &mut Context,
        server: &Server,
        ring: &Ring,
        range: &KeyRange,
    ) {
        let me = cx.io.me.peer.id;
        let may_quiesce = ring.partners.len() > FEW_PARTNERS && !ring.descriptor.leaving;
        let mut by_peer: BTreeMap<Peer, Vec<Heartbeat>> = BTreeMap::new();
        for replica in server.replicas.overlapping(range).filter(|replica| replica.view.mentions(me)) {
            let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start) else { continue };
            let mut heartbeat = heartbeat_of(cx, server, replica, reconciler);
            heartbeat.is_offering = self.balancer.is_moving(&replica.range);
            if heartbeat.voting {
                heartbeat.settled_at = reconciler.settling.advance(&mut cx.io, server, replica);
            }
            for (arc, peer) in replica.view.peers().enumerate() {
                if cx.peers.detector.has_missed_probes(peer.id) {
                    heartbeat.silent_arcs.push(arc as u8);
                }
            }
            // No tombstone goes while a seat is thin, and a pin would hold the next thin member's base back.
            if !replica.view.has_thin_seat() {
                heartbeat.watermarks.resolved_ts =
                    heartbeat.watermarks.resolved_ts.min(reconciler.pinned_resolved_ts(cx.io.now));
            }
            heartbeat.is_quiescent = may_quiesce
                && heartbeat.voting
                && !heartbeat.is_offering
                && heartbeat.silent_arcs.is_empty()
                && replica.load().work < cx.io.tuning.light_work
                && reconciler.is_uneventful(cx, &replica.view);
            let stays_quiescent = reconciler.is_quiescent && heartbeat.is_quiescent;
            reconciler.is_quiescent = heartbeat.is_quiescent;
            if !stays_quiescent || self.tick_pace.has_passed_multiple_of(QUIESCENT_TICKS.into()) {
                for peer in replica.view.peers() {
                    by_peer.entry(peer).or_default().push(heartbeat.clone());
                }
            }
        }
        for (peer, heartbeats) in by_peer {
            let peer = cx.peers.detector.locate(cx.io.now, peer);
            cx.io.send_synced_soon(Urgency::Unhurried, peer, Message::Heartbeats(heartbeats));
        }
    }

    pub fn on_heartbeat(
        &mut self,
        cx: &mut Context,
        server: &mut Server,
        from: Sender,
        heartbeat: Heartbeat,
    ) {
        // A node that lags has many old heartbeats to read, and must not get more to read for each of them.
        let pause = cx.io.tuning.probe_interval / 2 + 2 * cx.backlog_of(from.peer.id);
        let io = &mut cx.io;
        let key = heartbeat.segment.key.clone();
        let epoch = server.replicas.epoch_at(&key);
        if epoch < heartbeat.segment.epoch {
            // A view that this node has accepted is on its way here, and no other must get in before it.
            if let Some(replica) = server.replicas.get(&key)
                && replica.accepted_views().all(|next| next.id() != heartbeat.segment.id())
                && let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start)
            {
                reconciler.note_moved_on(from.peer.id);
            }
            let reconciler =
                server.replicas.get(&key).and_then(|it| self.reconcilers.get_mut(&it.range.start));
            if reconciler.is_none_or(|it| is_due(&mut it.asked_for_view, key.clone(), io.now, pause)) {
                io.send(from.peer, Message::Lookup(Lookup::direct(io.me.peer, key, epoch)));
            }
            return;
        }
        let Some(replica) = server.replicas.get(&key) else { return };
        if replica.view.id() != heartbeat.segment.id() {
            let reconciler = self.reconcilers.get_mut(&replica.range.start);
            if reconciler.is_none_or(|it| is_due(&mut it.sent_view, from.peer.id, io.now, pause)) {
                io.send(from.peer, Message::Views(vec![replica.view.clone()]));
            }
            return;
        }
        if !replica.is_intact() {
            return;
        }
        let Some(reconciler) = self.reconcilers.get_mut(&key) else { return };
        let view = replica.view.clone();
        if view.arc_of(from.peer.id).is_some() {
            let silent = heartbeat.silent_arcs.iter().filter_map(|&arc| view.members.get(usize::from(arc)));
            for member in silent.filter(|_| from != io.me) {
                // A heartbeat that has waited for a disk may be about a silence that is over.
                if member.peer.id != io.me.peer.id
                    && !cx.peers.detector.heard_within(io.now, member.peer.id, io.tuning.probe_interval / 2)
                {
                    cx.peers.detector.doubt(io.now, member.peer.id).has_witness = true;
                }
            }
            server.note_heartbeat(io, &heartbeat);
            let is_successor =
                view.relievers_of(io.me.peer.id).any(|arc| view.members[arc].peer.id == from.peer.id);
            let is_advancing = !heartbeat.voting && !heartbeat.complete && !heartbeat.is_stalled;
            reconciler.hear(cx, &view, from, heartbeat);
            // It may be fetching from other members, and its predecessor has to stay until it is done.
            if is_successor && is_advancing {
                self.advance_leave(&cx.io);
            }
        } else if view.is_holder(from.peer.id) {
            reconciler.hear(cx, &view, from, heartbeat);
        } else if view.relievers_of(from.peer.id).any(|arc| view.members[arc].peer.id == io.me.peer.id) {
            // This node's predecessor keeps its copy until it hears that this node has caught up.
            let answer = heartbeat_of(cx, server, replica, reconciler);
            cx.io.send_synced_soon(Urgency::Unhurried, from.peer, Message::Heartbeats(vec![answer]));
        }
    }

    /// Acts on the heartbeats of one segment: looks for a lost group, deletes a copy that nobody needs any more, or
    /// raises the watermarks.
    pub(super) fn review(&mut self, cx: &mut Context, server: &mut Server, key: &Key) {
        let Some(reconciler) = self.reconcilers.get_mut(key) else { return };
        let Some(replica) = server.replicas.get(key) else { return };
        let view = replica.view.clone();
        let me = cx.io.me.peer.id;
        let is_deserted = reconciler.healthy(cx).len() < view.majority()
            && cx.io.now - reconciler.opened > 2 * cx.io.tuning.probe_interval;
        if is_deserted {
            reconciler.stop_resting(cx.io.now);
            reconciler.repair.excuse_all();
        } else if !view.has_thin_seat() && reconciler.all_healthy(cx, &view) {
            reconciler.repair.note_whole_group(Shortfall::of_view(&view) == Shortfall::default());
            if reconciler.offers.is_empty() {
                reconciler.repair.end_refusals(cx.io.now);
            }
        } else {
            reconciler.repair.note_short_group(cx.io.now, cx.peers.detector.is_any_site_away());
        }
        for (member, since) in reconciler.repair.stuck_members(cx.io.now) {
            self.refusals.stalls.note(&cx.io, member, since);
        }
        // Members that are heard but send no heartbeats mostly have slow disks, and lookups would only add to the load.
        let is_heard =
            |peer: &Peer| cx.peers.detector.heard_within(cx.io.now, peer.id, 4 * cx.io.tuning.probe_interval);
        let is_urgent = view.peers().filter(is_heard).count() < view.slack();
        let is_concerned =
            view.mentions(me) || self.leave_advanced_at.is_some() && replica.candidate_in.is_some();
        self.deserted[1] += usize::from(is_deserted && is_concerned);
        let one_in = (self.deserted[0] / LOOKUPS_PER_TICK).max(if is_urgent { 1 } else { 8 });
        if is_deserted && is_concerned && cx.io.rng.usize(..one_in) == 0 {
            // The group may have moved on, and all who knew this node may be gone.
            cx.peers.views.look_up(cx.io.now, key);
        }
        if view.arc_of(me).is_none() {
            let mut relievers = view.relievers_of(me).map(|arc| view.members[arc].peer.id).peekable();
            let is_unneeded = match relievers.peek() {
                _ if view.is_holder(me) => cx.io.planted(Bug::HolderLetsGo),
                Some(_) if replica.has_replica_id() => {
                    relievers.all(|reliever| reconciler.is_complete(reliever))
                }
                _ => cx.io.now - reconciler.last_busy > cx.io.tuning.probe_interval * KEEP_UNNEEDED,
            };
            if is_unneeded && reconciler.job.is_none() && replica.contents != Contents::Nothing {
                server.drop_contents(&mut cx.io, key);
            } else if reconciler.job.is_some() && !view.mentions(me) {
                server.drop_expired_intents(&mut cx.io, key);
            }
            return;
        }
        if replica.is_serving(cx.io.me) {
            // A member that is cut off cannot know of holds, and gets no writes that would pile up.
            let keeps_history =
                is_deserted || reconciler.is_quiescent && !self.ticks.is_multiple_of(GC_WHILE_QUIESCENT);
            let healthy = reconciler.healthy(cx).into_iter().map(|(_, heartbeat)| heartbeat).collect();
            let everyone = reconciler.voters_among(&view, |member| member.attendance != Attendance::Vacant);
            server.advance_watermarks(&mut cx.io, key, GroupStatus { healthy, everyone, keeps_history });
        }
    }
}

fn heartbeat_of(cx: &mut Context, server: &Server, replica: &Replica, reconciler: &Reconciler) -> Heartbeat {
    let heartbeat = server.heartbeat(&mut cx.io, replica);
    let is_stalled = if heartbeat.voting {
        // Such a voter is no full copy, and keeps the group from collecting its garbage.
        let failed = replica.view.peers().filter(|peer| cx.peers.deliveries.failures.of(&cx.io, peer.id) > 0);
        reconciler.repair.lags && failed.count() > replica.view.slack()
    } else {
        !reconciler.repair.has_advanced_lately(cx.io.now)
    };
    Heartbeat { is_stalled, ..heartbeat }
}

/// Whether `pause` has passed since it was last due for `what`.
fn is_due<T: Ord>(last: &mut BTreeMap<T, Instant>, what: T, now: Instant, pause: Duration) -> bool {
    let is_due = last.get(&what).is_none_or(|&at| now - at >= pause);
    if is_due {
        last.insert(what, now);
    }
    is_due
}

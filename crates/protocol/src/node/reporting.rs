//! What a node tells its operator, and any peer that draws the ring. No decision depends on it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::state_machine::Node;
use crate::quorum::Context;
use crate::types::report::UnreachablePeer;
use crate::types::usage::WindowReport;
use crate::types::{
    ContactReport, CoverReport, FormerCopy, Instant, Location, Peer, RELEASE, Report, SeatReport, Timestamp,
    Vitals, WIRE,
};
use crate::wire::{Cover, Message, NodeDescriptor, View};

const HOLES_REPORTED: usize = 16;

impl Node {
    /// Asks the node at `address` for its report, once. It may come as an [`Output::Report`](crate::Output).
    pub fn enquire(&mut self, now: Instant, address: SocketAddr) {
        self.cx.io.now = now;
        self.send_to(None, address, Message::AskReport);
    }

    pub fn set_vitals(&mut self, vitals: Vitals) {
        self.vitals = vitals;
    }

    pub fn windows(&self) -> [WindowReport; 4] {
        self.cx.flow.windows.report()
    }

    fn former_copies(&self) -> Vec<FormerCopy> {
        let me = self.cx.io.me;
        let is_former = |view: &View| view.mentions(me.peer.id) && view.arc_of(me.peer.id).is_none();
        let kept = self
            .server
            .replicas
            .iter()
            .filter(|it| is_former(&it.view) && it.is_source(me) && it.holes.is_empty());
        kept.map(|it| FormerCopy { range: it.range.clone(), resolved_ts: it.watermarks.resolved_ts })
            .collect()
    }

    pub fn report(&self) -> Report {
        let Self { cx, ring, server, maintenance, .. } = self;
        let descriptor = &ring.descriptor;
        let contact = |descriptor: &Arc<NodeDescriptor>| ContactReport {
            peer: descriptor.peer,
            client_address: descriptor.client_address,
            suspected: cx.peers.detector.suspects(descriptor.peer.id),
            // A node that has died has never taken that back.
            keeps_restarting: descriptor.keeps_restarting && !ring.contacts.is_stale(descriptor),
            leaving: descriptor.leaving,
            is_full: descriptor.is_full,
            location: descriptor.location.clone(),
        };
        let seated =
            server.replicas.iter().filter(|replica| replica.view.arc_of(descriptor.peer.id).is_some());
        let seats = seated.map(|replica| SeatReport {
            range: replica.range.clone(),
            epoch: replica.view.epoch.0,
            digest: replica.view.ancestry.line.0,
            members: replica
                .view
                .members
                .iter()
                .map(|member| (member.peer, member.location.clone()))
                .collect(),
            relieved: replica.view.relieved().collect(),
            thin_seats: replica.view.thin_seats().collect(),
            former_locations: replica.view.former_locations(),
            bases: replica.view.bases().collect(),
            thin: replica.is_thin(),
            thin_cursor: (replica.is_thin() && replica.holes.is_empty()).then(|| replica.cursor()),
            copied: replica
                .view
                .member(descriptor.peer.id)
                .is_some_and(|seat| cx.witness_state.lineage.is_copied_since(seat.incarnation)),
            given_up_at: replica.view.ancestry.given_up_at,
            resolved_ts: if replica.is_source(cx.io.me) && replica.holes.is_empty() {
                replica.watermarks.resolved_ts
            } else {
                Timestamp::ZERO
            },
            voting: replica.is_voting(&cx.io) && !self.is_sealed(),
            damaged: replica.lost_keys().take(HOLES_REPORTED).cloned().collect(),
            complete: replica.is_complete(cx.io.me)
                && replica.holes.is_empty()
                && replica.is_catch_up_durable(&cx.io),
            vacated: replica.is_seat_vacated(cx.io.me),
            trusted: replica.is_trusted_member(&cx.io) && replica.holes.is_empty()
                || replica.has_no_past(&cx.io),
            healthy: maintenance.healthy_members(cx, replica),
            silent_secs: maintenance.silences(&cx.io, replica).iter().map(Duration::as_secs).collect(),
            outdated: maintenance.is_outdated(replica),
            stalled_secs: maintenance.stalled_for(&cx.io, replica).as_secs(),
            witnesses: maintenance.witness_verdict(replica),
            awaited_witnesses: awaited_witnesses(cx, &replica.view),
            dispute: maintenance.dispute(replica),
            covers: covers_rooted_in(&replica.view),
            bytes: replica.stats.bytes,
            ops_per_second: replica.load().work,
        });
        let witnesses = cx.witness_state.lineage.witnesses().iter();
        let mut vitals = self.vitals.clone();
        for (node, failure) in maintenance.copy_failures(cx) {
            let complaint = |it: &Arc<NodeDescriptor>| {
                UnreachablePeer::for_copies(it.peer.address, it.location.clone(), failure)
            };
            vitals.unreachable_peers.extend(ring.contacts.get(node).map(complaint));
        }
        Report {
            peer: descriptor.peer,
            client_address: descriptor.client_address,
            location: descriptor.location.clone(),
            ring_config: self.identity.public_ring_config(&cx.io.disk),
            is_gateway: descriptor.is_gateway,
            era: self.era_report(),
            release: RELEASE.into(),
            speaks: WIRE,
            strangers: Vec::new(),
            vitals,
            position: descriptor.position.clone().map(|position| (position.arc, position.key)),
            leaving: descriptor.leaving,
            keeps_restarting: descriptor.keeps_restarting,
            slow: cx.flow.checkup.ailment(),
            sick: cx.flow.sickness.cause(),
            clock: descriptor.issued,
            clock_offset_ms: ring.wall_clock_offset / 1000,
            bytes: descriptor.load.bytes,
            max_bytes: Some(cx.io.tuning.max_bytes).filter(|&most| most < u64::MAX),
            room: cx.io.disk.store().room(),
            ops_per_second: descriptor.load.work,
            pointers: ring.pointers().to_vec(),
            successors: ring.successors().to_vec(),
            lookups_by_hops: ring.lookups_by_hops.into(),
            contacts: ring.contacts.all().map(contact).collect(),
            gateways: ring.contacts.gateways().map(contact).collect(),
            detours: cx.peers.detours.ages_in_secs(cx.io.now),
            witnesses: witnesses.map(|witness| (witness.peer, witness.location.clone())).collect(),
            seats: seats.collect(),
            former_copies: self.former_copies(),
            copies: maintenance.copies(),
            intents: server.participant.intents.len(),
            open_txn_records: server.manager.open_txn_records().len(),
            retained_commits: server.manager.retained().len(),
            foreign_seeds: self.seed_poll.foreign(self.identity.ring_config),
            sequencer: cx.io.appointments.sequencer().map(|sequencer| sequencer.peer),
        }
    }
}

fn awaited_witnesses(cx: &Context, view: &View) -> Vec<(Peer, Location)> {
    let run =
        view.member(cx.io.me.peer.id).map(|seat| seat.incarnation).filter(|&run| !cx.io.disk.has_all_of(run));
    let awaited = run.into_iter().flat_map(|run| cx.witness_state.awaited(run, view));
    awaited.map(|witness| (witness.peer, witness.location)).collect()
}

fn covers_rooted_in(view: &View) -> Vec<CoverReport> {
    let report = |cover: &Cover| CoverReport {
        range: cover.range.clone(),
        since: cover.since.0,
        is_open: view.covers.open.contains(cover),
    };
    view.covers.listed.iter().filter(|cover| view.range.contains(&cover.root)).map(report).collect()
}

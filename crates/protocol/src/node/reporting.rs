//! What a node tells its operator, and any peer that draws the ring. No decision depends on it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::Node;
use crate::formats::{RELEASE, WIRE};
use crate::message::Message;
use crate::report::{ContactReport, Report, SeatReport, Vitals};
use crate::ring::Card;
use crate::time::Instant;

impl Node {
    /// Asks the node at `address` for its report, once. It may come as an [`Output::Report`](crate::Output).
    pub fn enquire(&mut self, now: Instant, address: SocketAddr) {
        self.cx.now = now;
        self.cx.outbox.knock(address, Message::Enquiry);
    }

    pub fn set_vitals(&mut self, vitals: Vitals) {
        self.vitals = vitals;
    }

    pub fn report(&self) -> Report {
        let Self { cx, ring, local, upkeep, .. } = self;
        let card = &ring.card;
        let contact = |card: &Arc<Card>| ContactReport {
            peer: card.peer,
            client_address: card.client_address,
            suspected: cx.detector.suspects(card.peer.id),
            keeps_restarting: card.keeps_restarting,
            leaving: card.leaving,
            location: card.location.clone(),
        };
        let seated = local.holdings.iter().filter(|holding| holding.view.arc_of(card.peer.id).is_some());
        let seats = seated.map(|holding| SeatReport {
            range: holding.range.clone(),
            epoch: holding.view.epoch.0,
            members: holding
                .view
                .members
                .iter()
                .map(|member| (member.peer, member.location.clone()))
                .collect(),
            relieved: holding.view.relieved().collect(),
            voting: holding.is_serving(cx.me) && cx.disk.is_synced(holding.merged),
            complete: holding.is_complete(cx.me) && cx.disk.is_synced(holding.merged),
            healthy: upkeep.healthy_members(cx, holding),
            silent_secs: upkeep.silences(cx, holding).iter().map(Duration::as_secs).collect(),
            outdated: upkeep.misses_past(holding),
            bytes: holding.bytes,
            ops_per_second: holding.load().work,
        });
        Report {
            peer: card.peer,
            client_address: card.client_address,
            location: card.location.clone(),
            charter: self.identity.public_charter(&cx.disk),
            release: RELEASE.into(),
            speaks: WIRE,
            strangers: Vec::new(),
            vitals: self.vitals.clone(),
            position: card.position.clone().map(|position| (position.arc, position.key)),
            leaving: card.leaving,
            keeps_restarting: card.keeps_restarting,
            clock_offset_ms: card
                .wall_lead
                .map_or(0, |lead| lead.saturating_sub(ring.median_wall_lead(cx)) / 1000),
            bytes: card.load.bytes,
            max_bytes: Some(cx.tuning.max_bytes).filter(|&most| most < u64::MAX),
            ops_per_second: card.load.work,
            pointers: ring.pointers().to_vec(),
            successors: ring.successors().to_vec(),
            lookups_by_hops: ring.lookups_by_hops.into(),
            contacts: ring.contacts.all().map(contact).collect(),
            seats: seats.collect(),
            copies: upkeep.copies(),
            intents: local.replica.intents.len(),
            open_dockets: local.manager.open_dockets().len(),
            retained_commits: local.manager.retained().len(),
        }
    }
}

//! A node's side of a recovery: it signs a seal, installs its share of the plan, and keeps the packets of other eras out.
//!
//! A sealed node changes no replica, so its disk stays as the plan's maker was told. It works again only after a restart, so
//! no task and no cache passes from one era into the next.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use super::era_state::{
    ASSIGNMENTS_KEY, CONSENT_KEY, EraRow, Pending, RELEASED_KEY, RESUMED, load_assignments, save_consent,
    save_given_up,
};
use super::identity::Founding;
use super::pending_milestones::PENDING_MILESTONES_KEY;
use super::restarts::STARTS_KEY;
use super::state_machine::Node;
use super::witness_duty::deletion_of_milestones;
use crate::io::{Output, RequestId, Stop};
use crate::replica::Replica;
use crate::types::identity::EraChain;
use crate::types::leaps::Leaps;
use crate::types::report::EraReport;
use crate::types::transitions::Transition;
use crate::types::{Bug, Change, Era, Instant, KeyRange, NodeId, Peer, RingConfig, Table};
use crate::wire::{
    Action, Assignment, Inventory, Lane, Message, Order, Packet, PlanSummary, Response, Share,
};

/// A command that has given its arbiter no order for so long is taken to have died. Safety does not depend on that.
const ABANDONED_AFTER: Duration = Duration::from_secs(30);
/// A peer counts as reached for so long after its answer.
const REACHED_FOR: Duration = Duration::from_secs(5);
/// Marks the orders with which a node tries its links.
const PING: u64 = u64::MAX;

impl Node {
    /// Carries out an order of a [`Recovery`](crate::era::Recovery), or passes it on `to` another node. If it is answered, it is
    /// with one [`Output::Ordered`].
    pub fn order(&mut self, now: Instant, request: RequestId, to: Option<Peer>, order: Order) {
        self.cx.io.now = now;
        if let Some(peer) = to.filter(|peer| peer.id != self.identity.id) {
            self.post(peer, Message::EraOrder { request: request.0, order });
        } else if let Some(response) = self.obey(order) {
            self.when_synced(Pending::Output(Output::Ordered { request, response }));
        }
    }

    /// The eras from which this run's descends, and then that one.
    pub fn eras(&self) -> Vec<Era> {
        self.eras.row.summary.former.iter().copied().chain([self.eras.present()]).collect()
    }

    pub fn leaps(&self) -> &Leaps {
        &self.cx.io.leaps
    }

    /// What this node tells peers in its hello. A gateway tells nothing, since it may outlive an era that an operator has discarded.
    pub fn era_chain(&self) -> Option<EraChain> {
        let ring = self.identity.ring_config?.ring.filter(|_| !self.cx.io.is_gateway)?;
        Some(EraChain { ring, eras: self.eras() })
    }

    /// Takes the hello of an admitted peer with which this node shares no wire version. No packet can then tell it that it is out.
    pub fn hear_from_other_release(&mut self, now: Instant, from: SocketAddr, theirs: &EraChain) {
        self.cx.io.now = now;
        let Some((ours, (&era, former))) = self.era_chain().zip(theirs.eras.split_last()) else { return };
        // Eras of which neither descends from the other are rings of their own.
        let is_superseded = ours.ring == theirs.ring && former.contains(&self.eras.present());
        // A signer serves nothing, and can still install its share once it has been upgraded.
        let is_signer = self.eras.row.seals.contains(&era) && !self.eras.row.is_out;
        if is_superseded && !is_signer && !self.eras.has_ended {
            self.stop_as_left_out(era, from);
        }
    }

    pub(super) fn is_sealed(&self) -> bool {
        self.eras.has_ended || !self.eras.row.seals.is_empty() && !self.cx.io.planted(Bug::WorkWhileSealed)
    }

    pub(super) fn era_report(&self) -> EraReport {
        let (io, row) = (&self.cx.io, &self.eras.row);
        let unmerged = self.server.replicas.seats(io).filter(|(seat, _)| seat.owes_merge(io.me)).count();
        EraReport { era: row.summary.era, seal: row.seals.last().copied(), is_out: row.is_out, unmerged }
    }

    /// Takes from a packet the messages that pass between eras. Returns whether the rest may be heard.
    pub(super) fn sift_by_era(&mut self, packet: &mut Packet) -> bool {
        let from = packet.from.peer;
        if packet.to.is_some_and(|to| to != self.identity.id) {
            return false;
        }
        let Some(ring) = packet.ring_config else {
            // Too few survivors can be recovered only once new nodes have joined them, even if they are sealed.
            if self.eras.present() != Era::FIRST || self.is_sealed() {
                self.tell_era(from);
            }
            return !self.is_sealed();
        };
        match self.identity.ring_config {
            None => {
                // A sealed node lets this one in but answers no probe, so it will not become a contact.
                let is_answer = packet.to.is_some() && matches!(packet.messages[..], [Message::EraShare(_)]);
                if is_answer && !packet.is_from_gateway {
                    self.eras.callers.insert(from.id, from);
                }
                return packet.era == Era::FIRST || self.join_era(packet);
            }
            Some(ours) if !ours.agrees_with(ring) => return !self.is_sealed(),
            Some(_) => {}
        }
        let is_foreign = packet.era != self.eras.present();
        let (mut has_summary, mut may_await_release) = (false, false);
        let is_for_eras = |message: &mut Message| {
            use Message::*;
            matches!(message, EraOrder { .. } | EraResponse { .. } | EraShare(_) | AskReport | Report(_))
        };
        for message in Vec::from_iter(packet.messages.extract_if(.., is_for_eras)) {
            match message {
                Message::EraOrder { request, order } => {
                    if let Some(response) = self.obey(order) {
                        self.post(from, Message::EraResponse { request, response });
                    }
                }
                Message::EraResponse { request: PING, .. } => {
                    _ = self.eras.reached_at.insert(from.id, self.cx.io.now)
                }
                Message::EraResponse { request: RESUMED, response } => {
                    self.eras.responses.extend(self.eras.resumed.is_some().then_some(*response))
                }
                Message::EraResponse { request, response } => {
                    self.notices.push(Output::Ordered { request: RequestId(request), response })
                }
                Message::EraShare(share) => {
                    has_summary = true;
                    may_await_release = share.released.is_empty() && !self.eras.released.is_empty();
                    // A gateway may outlive an era that an operator has discarded.
                    if !packet.is_from_gateway {
                        share.released.iter().for_each(|&seal| self.release(seal));
                        self.hear_of_era(from, ring, share);
                    }
                }
                Message::AskReport => {
                    self.send_to(Some(from.id), from.address, Message::Report(Box::new(self.report())))
                }
                Message::Report(report) => self.notices.push(Output::Report(report)),
                _ => {}
            }
        }
        // A signer of this era's plan may be waiting under a later seal, whose release it has missed.
        let may_be_waiting = has_summary && (!is_foreign || self.eras.row.summary.has_signer(from.id));
        if (self.is_sealed() || may_be_waiting) && !packet.is_from_gateway {
            self.eras.callers.insert(from.id, from);
        }
        if may_await_release && !is_foreign
            || is_foreign
                && (!packet.messages.is_empty()
                    || has_summary && self.eras.row.summary.former.contains(&packet.era))
        {
            self.tell_era(from);
        }
        (!is_foreign || self.cx.io.planted(Bug::CrossEras)) && !self.is_sealed()
    }

    /// A new node enrols only together with the summary, so that every node of an era can name the former ones.
    fn join_era(&mut self, packet: &Packet) -> bool {
        let [Message::EraShare(Share { summary, given_up, .. })] = &packet.messages[..] else { return false };
        self.cx.io.disk.begin_batch();
        if self.is_welcome(packet) {
            self.eras.row = EraRow::of(summary.clone(), summary.era);
            self.eras.row.save(&mut self.cx.io.disk);
            self.eras.given_up = given_up.clone();
            self.cx.io.leaps = given_up.leaps.clone();
            save_given_up(&mut self.cx.io.disk, given_up);
        }
        self.cx.io.disk.end_batch();
        false
    }

    pub(super) fn obey(&mut self, Order(action): Order) -> Option<Box<Response>> {
        let detailed = match &action {
            Action::Survey(detailed) | Action::Seal { detailed, .. } => Some(detailed.clone()),
            Action::Reach(_)
            | Action::Dismiss(_)
            | Action::Release(_)
            | Action::Commit(_)
            | Action::Install(_)
            | Action::Poll => None,
        };
        // Its replicas in memory may no longer be those on its disk.
        if self.eras.has_ended {
            return None;
        }
        self.eras.last_order_at = self.cx.io.now;
        let (io, row) = (&mut self.cx.io, &mut self.eras.row);
        let mut unreached = None;
        match action {
            // It has no disk to speak for, and follows the ring once it hears of the next era.
            _ if io.is_gateway => {}
            Action::Seal { seal, ring, era, arbiter, deputy, consent, .. }
                if self.identity.ring_config == Some(ring)
                    && seal > row.promised
                    && (era == row.summary.era || row.seals.contains(&era)) =>
            {
                self.sign(seal);
                consent.inspect(|it| save_consent(&mut self.cx.io.disk, it));
                self.eras.arbiters.insert(seal, arbiter);
                self.eras.deputies.extend(deputy.map(|deputy| (seal, deputy)));
            }
            Action::Dismiss(seal) => _ = self.eras.deputies.remove(&seal),
            Action::Reach(peers) => unreached = Some(self.try_links(peers)),
            Action::Release(seal) if row.seals.contains(&seal) => self.release(seal),
            // The order to sign may yet arrive.
            Action::Release(seal) if seal > row.promised && self.identity.ring_config.is_some() => {
                row.promised = seal;
                self.eras.row.save(&mut io.disk);
            }
            // Another run of this disk may have released the seal.
            Action::Commit(share) if self.eras.arbiters.get(&share.summary.era) != Some(&io.me) => {}
            Action::Commit(share) | Action::Install(share)
                if row.seals.last() == Some(&share.summary.era)
                    && row.share_in(&share.summary, self.identity.id).is_some() =>
            {
                self.install(share);
                return None;
            }
            _ => {}
        }
        let io = &self.cx.io;
        let serving = self.server.replicas.iter().filter(|replica| replica.is_voting(io));
        Some(Box::new(Response {
            peer: io.me.peer,
            incarnation: io.me.incarnation,
            is_gateway: io.is_gateway,
            client_address: self.ring.descriptor.client_address,
            ring: self.identity.public_ring_config(&io.disk),
            era: self.eras.present(),
            seals: self.eras.row.seals.clone(),
            sealed_in: self.eras.row.sealed_in,
            deputy_of: self.eras.deputies.iter().filter(|it| *it.1 == io.me).map(|it| *it.0).collect(),
            promised: self.eras.row.promised,
            serving: serving.map(|replica| replica.range.clone()).collect(),
            inventory: detailed.map(|detailed| self.inventory(&detailed)),
            unreached,
        }))
    }

    /// Returns the peers that have not answered lately.
    fn try_links(&mut self, mut peers: Vec<Peer>) -> Vec<Peer> {
        let now = self.cx.io.now;
        self.eras.reached_at.retain(|_, at| now - *at < REACHED_FOR);
        peers.retain(|peer| !self.eras.reached_at.contains_key(&peer.id));
        for &peer in &peers {
            self.send_to(
                Some(peer.id),
                peer.address,
                Message::EraOrder { request: PING, order: Order(Action::Poll) },
            );
        }
        peers
    }

    fn release(&mut self, seal: Era) {
        let (io, row) = (&mut self.cx.io, &mut self.eras.row);
        if self.eras.has_ended || !row.seals.contains(&seal) {
            return;
        }
        row.seals.retain(|&signed| signed != seal);
        row.sealed_in.take_if(|_| row.seals.is_empty());
        self.eras.released.push(seal);
        io.disk.begin_batch();
        row.save(&mut io.disk);
        io.disk.write(vec![Change::put(Table::Meta, RELEASED_KEY, &self.eras.released), forget(CONSENT_KEY)]);
        io.disk.end_batch();
        self.eras.collected.clear();
        self.eras.arbiters.remove(&seal);
        self.eras.deputies.remove(&seal);
        io.log(Transition::SealReleased { era: seal });
        if self.eras.row.seals.is_empty() {
            self.end_run(Stop::Restart);
        }
    }

    fn sign(&mut self, seal: Era) {
        let (io, row) = (&mut self.cx.io, &mut self.eras.row);
        if let Err(index) = row.seals.binary_search(&seal) {
            row.seals.insert(index, seal);
        }
        row.sealed_in.get_or_insert(io.me.incarnation);
        row.promised = row.promised.max(seal);
        io.disk.write(vec![forget(CONSENT_KEY)]);
        // Or a restart would take this run too for one whose files were copied, and for which the operator has not vouched.
        self.cx.witness_state.lineage.save(&mut io.disk);
        row.save(&mut io.disk);
        self.eras.collected.clear();
        io.log(Transition::Sealed { era: seal });
        self.next_tick = io.now + io.tuning.probe_interval;
    }

    /// A sealed node misses nothing that its seal's plan would keep.
    fn note_absence(&mut self) {
        if !self.is_sealed() {
            let (now, peers) = (self.cx.io.now, self.ring.contacts.all().map(|it| it.peer.id));
            let was_heard_within = |node, span| self.cx.peers.detector.heard_within(now, node, span);
            let known =
                self.ring.contacts.all().map(|it| it.peer.id).chain(self.ring.partners.keys().copied());
            let heard = known.map(|node| (node, self.cx.peers.detector.last_clock_of(node)));
            self.server.absence.look(
                &mut self.cx.io,
                &mut self.server.replicas,
                peers,
                heard,
                was_heard_within,
            );
        }
    }

    fn inventory(&mut self, detailed: &[KeyRange]) -> Inventory {
        self.note_absence();
        let clock = self.server.latest_timestamp(&mut self.cx.io);
        let (io, me) = (&self.cx.io, &self.ring.descriptor);
        let lineage = &self.cx.witness_state.lineage;
        let contacts = self.ring.contacts.all().map(|it| (it.peer, Some(it.client_address)));
        Inventory {
            summary: self.eras.row.summary.clone(),
            incarnation: io.me.incarnation,
            location: io.location.clone(),
            is_unwilling: me.leaving
                || me.is_sick
                || me.is_full
                || me.keeps_restarting
                || me.load.bytes >= io.tuning.max_bytes,
            clock,
            wall_clock: io.wall_clock.read(io.now),
            runs: lineage.disk_runs(),
            witnessed: self.witnessed_milestones().into_iter().map(|(peer, it)| (peer.id, it)).collect(),
            witnesses: lineage.witnesses().iter().map(|it| (it.peer, it.location.clone())).collect(),
            contacts: contacts.chain(self.eras.callers.values().map(|&peer| (peer, None))).collect(),
            holdings: self.server.holdings(io, detailed),
            records: self.server.records(io),
            intents: self.server.intent_names(),
            lists_in_intents: self.server.lists_in_intents(),
            outcomes: if detailed.is_empty() { Default::default() } else { self.server.outcomes() },
            hearings: if detailed.is_empty() {
                Default::default()
            } else {
                self.server.absence.last_heard.hearings(io)
            },
            cached_views: detailed
                .iter()
                .flat_map(|range| self.cx.peers.views.later_than(range, Default::default()))
                .collect(),
            given_up: self.eras.given_up.clone(),
            put_out_by: if self.eras.row.is_out { self.eras.row.seals.clone() } else { Vec::new() },
        }
    }

    fn hear_of_era(&mut self, from: Peer, ring: RingConfig, mut heard: Share) {
        let (summary, assignments) = (heard.summary.clone(), std::mem::take(&mut heard.assignments));
        let (io, row) = (&self.cx.io, &self.eras.row);
        if self.eras.has_ended || summary.era <= row.summary.era {
            return;
        }
        let holds_nothing = !self.server.replicas.iter().any(|replica| replica.is_holding(io));
        let is_successor = summary.former.contains(&row.summary.era);
        let share = row.share_in(&summary, self.identity.id).filter(|_| is_successor);
        if io.is_gateway && !is_successor && self.eras().iter().any(|era| heard.given_up.eras.contains(era)) {
            self.follow_other_side(from, heard);
        } else if !is_successor && !self.is_stranded_by(&summary, holds_nothing) {
            // The two are rings of their own.
        } else if row.seals.last() > Some(&summary.era) && share.is_some() {
            // A later recovery is under way, and may count on this node as it is.
        } else if let Some(count) = share {
            self.eras.collected.extend(assignments.into_iter().map(|it| (it.view.range.start.clone(), it)));
            if self.eras.collected.len() == count {
                let assignments = std::mem::take(&mut self.eras.collected).into_values().collect();
                self.install(Share { assignments, ..heard });
            }
        } else if holds_nothing {
            // Whatever it has signed was for the era that has ended.
            self.eras.row.promised = summary.era;
            self.identity.ring_config = Some(ring);
            if self.cx.io.is_gateway {
                self.ring.remember(&mut self.cx.io, vec![from.address]);
            }
            self.install(heard);
        } else {
            self.stop_as_left_out(summary.era, from.address);
        }
    }

    /// The node must not serve again if it is restarted out of reach. Only a recovery of its own side ends that.
    fn stop_as_left_out(&mut self, era: Era, told_by: SocketAddr) {
        self.eras.row.is_out = true;
        self.sign(era);
        self.end_run(Stop::Out(told_by));
    }

    /// For a gateway whose era an operator has discarded. As long as that still answers, the other side may have been recovered
    /// only to save its writes.
    fn follow_other_side(&mut self, from: Peer, Share { summary, given_up, .. }: Share) {
        let io = &mut self.cx.io;
        let has_listened = io.now - self.restarts.started_at > REACHED_FOR;
        if has_listened && self.cx.peers.detector.count_heard_within(io.now, REACHED_FOR) == 0 {
            io.disk.begin_batch();
            self.ring.remember(io, vec![from.address]);
            // That era's time may have leapt, and would end the other's history.
            self.server.forget_time(io);
            save_given_up(&mut io.disk, &given_up);
            EraRow::of(summary.clone(), summary.era).save(&mut io.disk);
            io.disk.end_batch();
            io.log(Transition::EraBegun { era: summary.era });
            self.end_run(Stop::Restart);
        }
    }

    /// Whether this node has installed a plan that came to nothing, since its other signers have gone on without it.
    fn is_stranded_by(&self, sibling: &PlanSummary, holds_nothing: bool) -> bool {
        let (io, signatures) = (&self.cx.io, &self.eras.row.summary.signatures);
        if holds_nothing {
            return signatures.iter().filter(|it| sibling.has_signer(it.node)).count() > signatures.len() / 2;
        }
        let has_left = |peer: Peer| sibling.has_signer(peer.id);
        let seats = || self.server.replicas.seats(io).map(|(seat, _)| seat);
        seats().all(|seat| seat.owes_merge(io.me)) && seats().any(|seat| seat.view.peers().any(has_left))
    }

    fn install(&mut self, Share { summary, assignments, given_up, .. }: Share) {
        let io = &mut self.cx.io;
        io.hear_clock(summary.began_at);
        let own = Vec::from_iter(assignments.iter().filter(|it| it.view.mentions(self.identity.id)).cloned());
        // The command prints this too, but the nodes may finish without it.
        given_up.torn_revisions(&summary).into_iter().for_each(|it| io.log(Transition::KeptInPart(it)));
        self.server.apply_commits_of_plan(io, &own);
        io.disk.begin_batch();
        self.server.begin_era(io, &own);
        if !summary.has_signer(self.identity.id) {
            // The era may drop those commits, and no later plan must bring them back.
            self.server.participant.commit_notes.clear(io);
        }
        // The plan has judged the disks as they are now, so only their future needs witnesses.
        self.cx.witness_state.lineage.keep_witnesses(|node| summary.has_signer(node));
        self.cx.witness_state.lineage.save(&mut io.disk);
        io.disk.write(vec![
            deletion_of_milestones(),
            forget(PENDING_MILESTONES_KEY),
            forget(STARTS_KEY),
            Change::put(Table::Meta, ASSIGNMENTS_KEY, &Assignment::without_repeated_notes(&assignments)),
            forget(RELEASED_KEY),
        ]);
        save_given_up(&mut io.disk, &given_up);
        self.identity.founding = Founding::NotByUs;
        self.identity.save(&mut io.disk);
        io.log(Transition::EraBegun { era: summary.era });
        let promised = self.eras.row.promised.max(summary.era);
        EraRow::of(summary, promised).save(&mut io.disk);
        io.disk.end_batch();
        self.end_run(Stop::Restart);
    }

    fn end_run(&mut self, stop: Stop) {
        self.eras.has_ended = true;
        self.when_synced(Pending::Output(Output::Stop(stop)));
    }

    /// Sends the summary of this era's plan, and what this node knows of the peer's share, at most once a tick.
    fn tell_era(&mut self, to: Peer) {
        if self.eras.has_ended || !self.eras.told.insert(to.id) {
            return;
        }
        let mut share = Share::without_assignments(self.eras.row.summary.clone(), self.eras.given_up.clone());
        share.released.clone_from(&self.eras.released);
        if share.summary.has_signer(to.id) {
            let known = self.eras.assignments.get_or_insert_with(|| load_assignments(&self.cx.io.disk));
            share.assignments.extend(known.iter().filter(|it| it.view.mentions(to.id)).cloned());
        }
        self.post(to, Message::EraShare(share));
    }

    /// Runs at every tick.
    pub(super) fn tend_era(&mut self) {
        self.eras.told.clear();
        self.note_absence();
        if !self.is_sealed() || self.eras.has_ended {
            return;
        }
        self.resume_recovery();
        if self.eras.has_ended {
            return;
        }
        let (me, unordered_for) = (self.cx.io.me, self.cx.io.now - self.eras.last_order_at);
        let own = self.eras.arbiters.iter().chain(&self.eras.deputies).find(|&(_, &run)| run == me);
        match own {
            Some((&seal, _)) if unordered_for > ABANDONED_AFTER => self.release(seal),
            // It can hand nothing over while it is sealed.
            _ if self.ring.descriptor.leaving && unordered_for > 2 * ABANDONED_AFTER => {
                self.end_run(Stop::NobodyToTakeOver)
            }
            _ => self.ask_around(unordered_for > REACHED_FOR),
        }
    }

    /// The others may have gone on without telling this node, in the next era or in this one.
    fn ask_around(&mut self, is_command_silent: bool) {
        let io = &mut self.cx.io;
        let members = self.server.replicas.iter().flat_map(|replica: &Replica| replica.view.peers());
        let witnesses = self.cx.witness_state.lineage.witnesses().iter().map(|witness| witness.peer);
        let contacts = self.ring.contacts.all().map(|it| it.peer).chain(self.eras.callers.values().copied());
        let addresses = members
            .chain(witnesses)
            .chain(contacts)
            .map(|peer| peer.address)
            .chain(self.ring.seeds().iter().copied());
        let arbiters = self.eras.arbiters.values().chain(self.eras.deputies.values());
        let arbiters = arbiters.filter(|&&it| is_command_silent && it != io.me);
        let mut asked = Vec::from_iter(arbiters.map(|it| it.peer.address));
        asked.extend(io.rng.choice(BTreeSet::from_iter(addresses)));
        for address in asked {
            let share = Share::without_assignments(self.eras.row.summary.clone(), self.eras.given_up.clone());
            self.send_to(None, address, Message::EraShare(share));
        }
    }

    pub(super) fn post(&mut self, to: Peer, message: Message) {
        self.when_synced(Pending::Message(Some(to.id), to.address, message));
    }

    /// For a message that rests on nothing but the node's identity.
    pub(super) fn send_to(&mut self, node: Option<NodeId>, address: SocketAddr, message: Message) {
        self.eras.pending.push((self.started, Pending::Message(node, address, message)));
    }

    pub(super) fn when_synced(&mut self, pending: Pending) {
        let io = &mut self.cx.io;
        io.disk.sync_by(io.now);
        self.eras.pending.push((io.disk.unsynced().unwrap_or_default(), pending));
    }

    pub(super) fn take_era_outputs(&mut self, blank: &Packet, outputs: &mut Vec<Output>) {
        let disk = &self.cx.io.disk;
        for (_, pending) in self.eras.pending.extract_if(.., |(ticket, _)| disk.is_synced(*ticket)) {
            outputs.push(match pending {
                Pending::Output(output) => output,
                Pending::OwnResponse(response) => {
                    self.eras.responses.push(*response);
                    continue;
                }
                Pending::Message(to, address, message) => {
                    // Shares and inventories are large, and must not expire behind each other.
                    let is_large = matches!(message, Message::EraOrder { .. } | Message::EraResponse { .. });
                    let lane = if is_large { Lane::Bulk } else { Lane::Main };
                    let packet = Packet { to, messages: vec![message], ..blank.clone() };
                    Output::Send { to: address, packet, lane }
                }
            });
        }
    }
}

fn forget(key: &[u8]) -> Change {
    Change::Delete { table: Table::Meta, key: key.to_vec() }
}

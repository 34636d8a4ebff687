//! One node, as a state machine that a driver feeds.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::task::Poll;
use std::time::Duration;

use super::identity::Identity;
use super::restarts::{Restarts, Rivalry};
use super::tasks::{Span, Task, Tasks};
use crate::io::{Disk, HybridClock, Io, Output, RequestId, RunningTask, Stop, SyncTicket, WallClock};
use crate::maintenance::Maintenance;
use crate::quorum::{Context, Ended};
use crate::replica::Server;
use crate::request::{AdmissionQueue, Admitted, Answers};
use crate::ring::{Relays, Ring};
use crate::txn::{Announcement, Finisher, Watchdog};
use crate::types::{
    Bug, Config, Event, Events, HOLD_LASTS, Incarnation, Instant, KeyRange, NodeId, Peer, Refusal, Sender,
    Store, Tidied, Timestamp, Transaction, Vitals,
};
use crate::wire::{CallId, Hold, Message, NodeDescriptor, Packet, Reply, TaskId, TxnId};

/// After handing over, a node waits at most this many beats for the requests that it is serving.
const FAREWELL_TICKS: u32 = 10;

/// A driver calls any number of the input methods, then [`Node::take_outputs`], then sleeps until
/// more input arrives or [`Node::next_wake`] is reached.
pub struct Node {
    pub(super) cx: Context,
    pub(super) identity: Identity,
    pub(super) restarts: Restarts,
    pub(super) rivalry: Rivalry,
    pub(super) ring: Ring,
    relays: Relays,
    pub(super) server: Server,
    pub(super) maintenance: Maintenance,

    pub(super) tasks: Tasks,
    pub(super) maintenance_task: TaskId,
    pub(super) snapshots: BTreeMap<Span, TaskId>,
    /// The shared pages that may still admit callers.
    pub(super) gathering: Vec<TaskId>,
    finishing: BTreeSet<TxnId>,
    admission_queue: AdmissionQueue,
    answers: Answers,
    /// Reports and the word to stop, for the driver.
    pub(super) notices: Vec<Output>,

    /// Nothing is sent until this has been synced, so that nobody relies on an identity that a crash undoes.
    started: SyncTicket,
    next_tick: Instant,
    pub(super) watchdog: Watchdog,
    /// The seeds given at the start, until one of them has answered from the right ring.
    pub(super) unconfirmed_seeds: Vec<SocketAddr>,
    farewell_ticks: u32,
    pub(super) vitals: Vitals,
}

impl Node {
    /// `seed` must differ on every start: ids are drawn from it.
    pub fn start(config: Config, store: Box<dyn Store>, seed: u64, now: Instant, wall: Timestamp) -> Self {
        let Config { address, client_address, location, found_with_replicas, seeds, tuning } = config;
        let (mut rng, mut disk) = (fastrand::Rng::with_seed(seed), Disk::new(store));
        let identity = Identity::load_or_create(&mut disk, &mut rng, found_with_replicas);
        let me = Sender { peer: Peer { id: identity.id, address }, incarnation: Incarnation(rng.u64(1..)) };
        let restarts = Restarts::count_this_start(&mut disk, &identity, now);
        let mut tasks = Tasks::new(TaskId(rng.u64(..1 << 48)));
        let maintenance_task = tasks.spawn(Task::Maintenance);
        disk.sync_by(now);
        let mut cx = Context::new(Io::new(me, tuning, rng, disk, maintenance_task, now, wall));
        cx.io.location = location.clone();
        if cx.io.planted(Bug::CountUnseenTime) {
            cx.io.clock = HybridClock::new(now, Duration::MAX);
        }
        let server = Server::load(&mut cx.io);
        for replica in server.replicas.iter() {
            cx.peers.views.learn(&replica.view);
        }
        let descriptor = NodeDescriptor {
            peer: me.peer,
            incarnation: me.incarnation,
            client_address,
            location,
            position: None,
            load: Default::default(),
            terms: Default::default(),
            leaving: false,
            is_enrolled: false,
            keeps_restarting: restarts.are_frequent() && !cx.io.planted(Bug::HideRestarts),
            has_restarted_lately: identity.ring_config.is_some_and(|ring_config| ring_config.ring.is_some()),
            wall_lead: None,
            issued: cx.io.timestamp(),
        };
        Self {
            ring: Ring::new(&cx.io, descriptor, seeds.clone()),
            started: cx.io.disk.unsynced().unwrap_or_default(),
            relays: Relays::default(),
            cx,
            identity,
            restarts,
            rivalry: Rivalry::default(),
            server,
            maintenance: Maintenance::default(),
            tasks,
            maintenance_task,
            snapshots: BTreeMap::new(),
            gathering: Vec::new(),
            finishing: BTreeSet::new(),
            admission_queue: AdmissionQueue::default(),
            answers: Vec::new(),
            notices: Vec::new(),
            next_tick: Instant::NEVER,
            watchdog: Watchdog::default(),
            unconfirmed_seeds: seeds,
            farewell_ticks: 0,
            vitals: Vitals::default(),
        }
    }

    pub fn receive(&mut self, now: Instant, packet: Packet) {
        self.cx.io.now = now;
        self.cx.flow.load_shedder.note_input(now);
        self.unpack(packet, None);
    }

    fn unpack(&mut self, packet: Packet, through: Option<Peer>) {
        let now = self.cx.io.now;
        if packet.from.peer.id == self.identity.id {
            self.on_packet_from_own_disk(&packet);
        } else if packet.clock.0 < Timestamp::MAX.0 / 2
            && self.cx.io.disk.is_synced(self.started)
            && self.is_welcome(&packet)
        {
            self.cx.io.hear_clock(packet.clock);
            self.relays.note_packet(now, &packet, through);
            self.cx.io.holds.hear(packet.holds);
            self.cx.peers.detector.note_packet(now, packet.from, packet.clock, packet.health);
            self.maintenance.note_alive(packet.from.peer.id);
            for message in packet.messages {
                match message {
                    Message::Relayed(inner) if through.is_none() => {
                        Relays::unwrap(&inner)
                            .into_iter()
                            .for_each(|inner| self.unpack(inner, Some(packet.from.peer)));
                    }
                    message => self.dispatch(packet.from, message),
                }
            }
        }
    }

    pub fn submit(&mut self, now: Instant, request: RequestId, transaction: Transaction, timeout: Duration) {
        self.cx.io.now = now;
        self.cx.flow.load_shedder.note_input(now);
        self.admission_queue.submit(&mut self.cx, request, transaction, timeout, &mut self.answers);
    }

    pub fn synced(&mut self, now: Instant, ticket: SyncTicket) {
        let cx = &mut self.cx;
        cx.io.now = now;
        if !cx.io.disk.is_synced(self.started) {
            self.next_tick = now;
        }
        cx.io.disk.note_synced(now, ticket);
        cx.io.outbox.release(now, &cx.io.disk);
        if !self.ring.descriptor.is_enrolled && self.identity.is_enrolled(&cx.io.disk) {
            self.ring.update_descriptor(&mut cx.io, |descriptor| descriptor.is_enrolled = true);
            self.next_tick = now;
        }
    }

    /// Replaces the seeds that were given at the start, as when a host name has come to point elsewhere.
    pub fn set_seeds(&mut self, now: Instant, seeds: Vec<SocketAddr>) {
        self.cx.io.now = now;
        self.unconfirmed_seeds.retain(|seed| seeds.contains(seed));
        self.ring.set_seeds(seeds);
        let is_alone = self.ring.successors().is_empty();
        if is_alone && self.cx.io.disk.is_synced(self.started) {
            self.next_tick = now;
        }
    }

    /// Begins handing over every segment; ends in [`Output::Stop`].
    pub fn leave(&mut self, now: Instant) {
        self.cx.io.now = now;
        self.maintenance.begin_leave(&mut self.cx.io, &mut self.ring);
    }

    /// Whether clients should be sent elsewhere. After a leave, it takes their requests for one more beat.
    pub fn is_parting(&self) -> bool {
        self.farewell_ticks > 0 || self.cx.flow.is_stopping
    }

    /// An operator's word that these disks are gone for good, so segments need not wait for them.
    pub fn declare_lost(&mut self, now: Instant, lost: Vec<NodeId>) {
        self.cx.io.now = now;
        self.maintenance.declare_lost(lost.into_iter().filter(|&node| node != self.identity.id));
    }

    /// An operator's word that the disks which have these keys' past are gone for good, although all their members run.
    pub fn declare_outdated(&mut self, now: Instant, range: &KeyRange) {
        self.cx.io.now = now;
        self.maintenance.accept_outdated(&self.server.replicas, range);
    }

    /// Asks the whole ring to keep `at` readable for another [`HOLD_LASTS`].
    pub fn hold(&mut self, now: Instant, at: Timestamp) {
        self.cx.io.now = now;
        // This node's clock may still be behind, after a start or a pause.
        let until = self.cx.io.timestamp().max(at) + HOLD_LASTS;
        self.cx.io.holds.add(Hold { at, until });
    }

    /// Says what the wall clock shows now. It may show anything: this moves no timestamp.
    pub fn note_wall_clock(&mut self, now: Instant, wall: Timestamp) {
        self.cx.io.wall_clock = WallClock { shown: wall, shown_at: now };
    }

    /// Pushes this node's clock, and so the ring's time, ahead. No real input does, but no answer may depend on that.
    #[cfg(feature = "planted-bugs")]
    pub fn force_clock(&mut self, now: Instant, to: Timestamp) {
        self.cx.io.clock.hear(now, to);
    }

    /// Has the store give up idle memory. Returns whether it was quiet enough for that.
    pub fn tidy(&mut self) -> bool {
        self.cx.io.disk.tidy() != Tidied::TooBusy
    }

    /// Runs whatever is due, and appends what the driver must do.
    pub fn take_outputs(&mut self, now: Instant, outputs: &mut Vec<Output>) {
        self.cx.io.now = now;
        self.cx.flow.load_shedder.end_turn(now);
        if self.next_tick <= now {
            self.tick();
        }
        self.server.participant.drop_expired_fences(&mut self.cx.io);
        self.let_requests_in();
        self.run_until_idle();
        self.watch_commits();
        self.run_until_idle();

        let cx = &mut self.cx;
        for key in cx.peers.views.take_wanted() {
            self.identity
                .ring_config
                .into_iter()
                .for_each(|ring_config| self.ring.look_up(cx, key.clone(), ring_config.replicas));
        }
        outputs.extend(cx.io.disk.take_sync_request(now).map(Output::Sync));
        let clock = cx.io.timestamp();
        let blank = Packet {
            ring_config: self.identity.public_ring_config(&cx.io.disk),
            from: cx.io.me,
            to: None,
            clock,
            health: cx.health(),
            is_crowded: self.relays.is_crowded(),
            holds: cx.io.holds.in_force(clock).clone(),
            messages: Vec::new(),
        };
        let first = outputs.len();
        cx.io.outbox.flush(now, &blank, outputs);
        outputs.extract_if(first.., |output| self.relays.divert(cx, output)).for_each(drop);
        cx.io.outbox.flush(now, &blank, outputs);
        for Ended { request, result, trace } in self.answers.drain(..) {
            cx.flow.stall_breaker.end(request);
            cx.io.count(match result {
                Ok(_) => Event::RequestAnswered,
                Err(Refusal::Overloaded) => Event::RequestShed,
                Err(_) => Event::RequestRefused,
            });
            outputs.push(Output::Answer { request, result, trace });
        }
        outputs.extend(cx.io.transitions.drain(..).map(Output::Transition));
        outputs.append(&mut self.notices);
    }

    pub fn next_wake(&self) -> Instant {
        let own = self
            .next_tick
            .min(self.watchdog.next_round)
            .min(self.admission_queue.next_due(&self.cx.io))
            .min(self.cx.io.disk.sync_due())
            .min(self.cx.io.outbox.next_due());
        own.min(self.tasks.next_wake()).min(self.server.participant.next_fence_expiry())
    }

    /// Before a restart: refuses new requests, and has readers ask other replicas first.
    pub fn wind_down(&mut self) {
        self.cx.flow.is_stopping = true;
    }

    /// Whether it could vanish now without leaving a request unanswered or a commit for others to finish.
    pub fn is_idle(&self) -> bool {
        self.cx.flow.stall_breaker.len() == 0 && self.finishing.is_empty()
    }

    /// Copies that are under way go on at the new rate.
    pub fn set_copy_bandwidth(&mut self, bytes_per_second: u64) {
        self.cx.io.tuning.copy_bandwidth = bytes_per_second;
    }

    pub fn events(&self) -> &Events {
        &self.cx.io.events
    }

    fn tick(&mut self) {
        self.tend_founding();
        if self.cx.io.planted(Bug::TrustWallClock) {
            self.cx.io.clock.hear(self.cx.io.now, self.cx.io.wall_clock.read(self.cx.io.now));
        }
        self.note_steady_run();
        self.ask_after_other_runs();
        let Self { cx, server, ring, maintenance, .. } = self;
        // Uneven beats keep the nodes of a ring that started together from acting in step.
        self.next_tick =
            cx.io.now + cx.io.tuning.probe_interval * 7 / 8 + cx.io.jitter(cx.io.tuning.probe_interval / 4);
        cx.io.running.task = self.maintenance_task;
        maintenance.tick(cx, server, ring);
        ring.tick(cx);
        ring.knock_while_new(cx, &self.unconfirmed_seeds);
        self.relays.tick(cx, ring);
        cx.flow.stall_breaker.tick(cx.io.now);
        cx.flow.bulk_limiter.tick(&mut cx.io, &cx.flow.load_shedder);
        cx.peers.views.forget_old_lookups(cx.io.now);
        server.participant.forget_stale_readers(cx.io.now);
        for commit in server.manager.take_unannounced() {
            self.tasks.spawn(Task::Retained(Announcement::of_retained(&commit)));
        }
        self.tasks.wake(self.maintenance_task);

        if let Some(stop) = ring.descriptor.leaving.then(|| maintenance.departure(cx, server, ring)).flatten()
        {
            self.farewell_ticks += 1;
            let is_done = self.is_idle();
            // One more beat lets the last probes tell everyone, and a seat that was just won turn up.
            if self.farewell_ticks > if is_done { 1 } else { FAREWELL_TICKS } {
                let stop = if self.owes_founding() { Stop::NobodyToTakeOver } else { stop };
                self.notices.push(Output::Stop(stop));
            }
        }
    }

    /// Delivers the node's messages to itself and runs its tasks, until neither is left.
    fn run_until_idle(&mut self) {
        loop {
            self.server.lock_for_freed(&mut self.cx.io);
            if let Some(message) = self.cx.io.outbox.next_loopback() {
                self.dispatch(self.cx.io.me, message);
            } else if let Some(task) = self.tasks.next_runnable(self.cx.io.now) {
                self.run(task, None);
            } else {
                return;
            }
        }
    }

    pub(super) fn run(&mut self, id: TaskId, delivery: Option<(CallId, Sender, Reply)>) {
        let Self { cx, server, .. } = self;
        let Some(task) = self.tasks.get_mut(id) else { return };
        cx.io.running = RunningTask { task: id, delivery, wake: Instant::NEVER };
        let mut finishers = Vec::new();
        let polled = match task {
            Task::Fetch(fetch) => fetch.advance(cx, &mut self.answers),
            Task::ClientRequest(client_request) => {
                client_request.advance(cx, &mut finishers).map(|ended| self.answers.push(ended))
            }
            Task::Finisher(finisher) => {
                finisher.advance(cx, server).map(|()| _ = self.finishing.remove(&finisher.id))
            }
            Task::Snapshots(span, snapshots) => {
                snapshots.advance(cx).map(|()| _ = self.snapshots.remove(span))
            }
            Task::Retained(announcement) => announcement.advance_retained(cx, &mut server.manager),
            Task::SharedPage(page) => page.advance(cx),
            Task::Maintenance => {
                self.maintenance.advance(cx, server, &self.ring);
                Poll::Pending
            }
        };
        match polled {
            Poll::Ready(()) => {
                self.tasks.end(id);
                self.cx.peers.views.waiting.remove(&id);
            }
            Poll::Pending => self.tasks.sleep_until(id, self.cx.io.running.wake),
        }
        finishers.into_iter().for_each(|finisher| self.spawn_finisher(finisher));
    }

    fn watch_commits(&mut self) {
        let replica_count = self.identity.ring_config.map_or(0, |ring_config| ring_config.replicas.into());
        let overdue = self.watchdog.watch_commits(
            &mut self.cx,
            &mut self.server,
            &self.ring,
            replica_count,
            &self.finishing,
        );
        overdue.into_iter().for_each(|finisher| self.spawn_finisher(finisher));
        let seconded = self.watchdog.second_silent_coordinators(&mut self.cx, &self.server, &self.finishing);
        seconded.into_iter().for_each(|finisher| self.spawn_finisher(finisher));
    }

    /// Runs at the end of a turn, so that readers of one key who came in it can share their work.
    fn let_requests_in(&mut self) {
        let is_stopping = self.farewell_ticks > 1 || self.cx.flow.is_stopping;
        let Admitted { client_requests, fetches } =
            self.admission_queue.admit(&mut self.cx, is_stopping, &mut self.answers);
        for client_request in client_requests {
            self.tasks.spawn(Task::ClientRequest(client_request));
        }
        for fetch in fetches {
            self.tasks.spawn(Task::Fetch(fetch));
        }
    }

    fn spawn_finisher(&mut self, finisher: Finisher) {
        self.finishing.insert(finisher.id);
        self.tasks.spawn(Task::Finisher(finisher));
    }
}

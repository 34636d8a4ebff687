//! One node, as a state machine that a driver feeds.

mod dispatch;
#[cfg(feature = "invariants")]
mod inspection;
mod lobby;
mod membership;
mod reporting;
mod runs;
mod tasks;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::task::Poll;
use std::time::Duration;

use lobby::Lobby;
pub(crate) use membership::Identity;
use runs::{Restarts, Rivalry};
use tasks::{Span, Task, Tasks};
use watchdog::Watchdog;

use crate::api::{Answer, HOLD_LASTS, Refusal};
use crate::commit::{Announcement, Finisher};
use crate::config::{Bug, Config};
use crate::events::{Event, Events};
use crate::identity::{Incarnation, NodeId, Peer, Sender};
use crate::keys::KeyRange;
use crate::local::Local;
use crate::message::{Message, Packet, Reply};
use crate::replica::TxnId;
use crate::report::Vitals;
use crate::ring::{Card, Funnels, Ring};
use crate::runtime::{CallId, Context, Disk, Hold, Output, RequestId, Stop, SyncTicket, TaskId, Turn};
use crate::store::{Store, Tidied};
use crate::time::{Clock, Instant, Timestamp, WallClock};
use crate::upkeep::Upkeep;

/// After handing over, a node waits at most this many beats for the requests that it is serving.
const FAREWELL_BEATS: u32 = 10;

/// A driver calls any number of the input methods, then [`Node::take_outputs`], then sleeps until
/// more input arrives or [`Node::next_wake`] is reached.
pub struct Node {
    cx: Context,
    identity: Identity,
    restarts: Restarts,
    rivalry: Rivalry,
    ring: Ring,
    funnels: Funnels,
    local: Local,
    upkeep: Upkeep,

    tasks: Tasks,
    upkeep_task: TaskId,
    snapshots: BTreeMap<Span, TaskId>,
    /// The shared pages that may still admit callers.
    gathering: Vec<TaskId>,
    finishing: BTreeSet<TxnId>,
    lobby: Lobby,
    answers: Vec<(RequestId, Result<Answer, Refusal>)>,
    /// Reports and the word to stop, for the driver.
    notices: Vec<Output>,

    /// Nothing is sent until this has been synced, so that nobody relies on an identity that a crash undoes.
    started: SyncTicket,
    next_beat: Instant,
    watchdog: Watchdog,
    /// The seeds given at the start, until one of them has answered from the right ring.
    unconfirmed_seeds: Vec<SocketAddr>,
    farewell_beats: u32,
    vitals: Vitals,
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
        let upkeep_task = tasks.spawn(Task::Upkeep);
        disk.sync_by(now);
        let mut cx = Context::new(me, tuning, rng, disk, upkeep_task, now, wall);
        cx.location = location.clone();
        if cx.planted(Bug::CountUnseenTime) {
            cx.clock = Clock::new(now, Duration::MAX);
        }
        let local = Local::load(&mut cx);
        for holding in local.holdings.iter() {
            cx.directory.learn(&holding.view);
        }
        let card = Card {
            peer: me.peer,
            incarnation: me.incarnation,
            client_address,
            location,
            position: None,
            load: Default::default(),
            terms: Default::default(),
            leaving: false,
            is_enrolled: false,
            keeps_restarting: restarts.are_frequent() && !cx.planted(Bug::HideRestarts),
            has_restarted_lately: identity.charter.is_some_and(|charter| charter.ring.is_some()),
            wall_lead: None,
            issued: cx.timestamp(),
        };
        Self {
            ring: Ring::new(&cx, card, seeds.clone()),
            started: cx.disk.unsynced().unwrap_or_default(),
            funnels: Funnels::default(),
            cx,
            identity,
            restarts,
            rivalry: Rivalry::default(),
            local,
            upkeep: Upkeep::default(),
            tasks,
            upkeep_task,
            snapshots: BTreeMap::new(),
            gathering: Vec::new(),
            finishing: BTreeSet::new(),
            lobby: Lobby::default(),
            answers: Vec::new(),
            notices: Vec::new(),
            next_beat: Instant::NEVER,
            watchdog: Watchdog::default(),
            unconfirmed_seeds: seeds,
            farewell_beats: 0,
            vitals: Vitals::default(),
        }
    }

    pub fn receive(&mut self, now: Instant, packet: Packet) {
        self.cx.now = now;
        self.cx.pressure.note_input(now);
        self.unpack(packet, None);
    }

    fn unpack(&mut self, packet: Packet, through: Option<Peer>) {
        let now = self.cx.now;
        if packet.from.peer.id == self.identity.id {
            self.on_packet_from_own_disk(&packet);
        } else if packet.clock.0 < Timestamp::MAX.0 / 2
            && self.cx.disk.is_synced(self.started)
            && self.is_welcome(&packet)
        {
            self.cx.hear_clock(packet.clock);
            self.funnels.note_packet(now, &packet, through);
            self.cx.holds.hear(packet.holds);
            self.cx.detector.note_packet(now, packet.from, packet.clock, packet.health);
            self.upkeep.lost.remove(&packet.from.peer.id);
            for message in packet.messages {
                match message {
                    Message::Relayed(inner) if through.is_none() => {
                        Funnels::unwrap(&inner)
                            .into_iter()
                            .for_each(|inner| self.unpack(inner, Some(packet.from.peer)));
                    }
                    message => self.dispatch(packet.from, message),
                }
            }
        }
    }

    pub fn synced(&mut self, now: Instant, ticket: SyncTicket) {
        let cx = &mut self.cx;
        cx.now = now;
        if !cx.disk.is_synced(self.started) {
            self.next_beat = now;
        }
        cx.disk.note_synced(now, ticket);
        cx.outbox.release(now, &cx.disk);
        if !self.ring.card.is_enrolled && self.identity.is_enrolled(&cx.disk) {
            self.ring.update_card(cx, |card| card.is_enrolled = true);
            self.next_beat = now;
        }
    }

    /// Replaces the seeds that were given at the start, as when a host name has come to point elsewhere.
    pub fn set_seeds(&mut self, now: Instant, seeds: Vec<SocketAddr>) {
        self.cx.now = now;
        self.unconfirmed_seeds.retain(|seed| seeds.contains(seed));
        self.ring.set_seeds(seeds);
        let is_alone = self.ring.successors().is_empty();
        if is_alone && self.cx.disk.is_synced(self.started) {
            self.next_beat = now;
        }
    }

    /// Begins handing over every segment; ends in [`Output::Stop`].
    pub fn leave(&mut self, now: Instant) {
        self.cx.now = now;
        self.upkeep.begin_leave(&mut self.cx, &mut self.ring);
    }

    /// Whether clients should be sent elsewhere. After a leave, it takes their requests for one more beat.
    pub fn is_parting(&self) -> bool {
        self.farewell_beats > 0 || self.cx.is_stopping
    }

    /// An operator's word that these disks are gone for good, so segments need not wait for them.
    pub fn declare_lost(&mut self, now: Instant, lost: Vec<NodeId>) {
        self.cx.now = now;
        self.upkeep.lost.extend(lost.into_iter().filter(|&node| node != self.identity.id));
    }

    /// An operator's word that the disks which have these keys' past are gone for good, although all their members run.
    pub fn declare_outdated(&mut self, now: Instant, range: &KeyRange) {
        self.cx.now = now;
        self.upkeep.give_up_past(&self.local.holdings, range);
    }

    /// Asks the whole ring to keep `at` readable for another [`HOLD_LASTS`].
    pub fn hold(&mut self, now: Instant, at: Timestamp) {
        self.cx.now = now;
        let until = self.cx.timestamp() + HOLD_LASTS;
        self.cx.holds.add(Hold { at, until });
    }

    /// Says what the wall clock shows now. It may show anything: this moves no timestamp.
    pub fn note_wall_clock(&mut self, now: Instant, wall: Timestamp) {
        self.cx.wall_clock = WallClock { shown: wall, shown_at: now };
    }

    /// Pushes this node's clock, and so the ring's time, ahead. No real input does, but no answer may depend on that.
    #[cfg(feature = "planted-bugs")]
    pub fn force_clock(&mut self, now: Instant, to: Timestamp) {
        self.cx.clock.hear(now, to);
    }

    /// Has the store give up idle memory. Returns whether it was quiet enough for that.
    pub fn tidy(&mut self) -> bool {
        self.cx.disk.tidy() != Tidied::TooBusy
    }

    /// Runs whatever is due, and appends what the driver must do.
    pub fn take_outputs(&mut self, now: Instant, outputs: &mut Vec<Output>) {
        self.cx.now = now;
        self.cx.pressure.end_turn(now);
        if self.next_beat <= now {
            self.beat();
        }
        self.local.replica.drop_expired_fences(&mut self.cx);
        self.let_requests_in();
        self.run_until_idle();
        self.watch_commits();
        self.second_silent_coordinators();
        self.run_until_idle();

        let cx = &mut self.cx;
        for key in std::mem::take(&mut cx.directory.wanted) {
            self.identity
                .charter
                .into_iter()
                .for_each(|charter| self.ring.look_up(cx, key.clone(), charter.replicas));
        }
        outputs.extend(cx.disk.take_sync_request(now).map(Output::Sync));
        let clock = cx.timestamp();
        let blank = Packet {
            charter: self.identity.public_charter(&cx.disk),
            from: cx.me,
            to: None,
            clock,
            health: cx.health(),
            is_crowded: self.funnels.is_crowded(),
            holds: cx.holds.in_force(clock).clone(),
            messages: Vec::new(),
        };
        let first = outputs.len();
        cx.outbox.flush(now, &blank, outputs);
        outputs.extract_if(first.., |output| self.funnels.divert(cx, output)).for_each(drop);
        cx.outbox.flush(now, &blank, outputs);
        for (request, result) in self.answers.drain(..) {
            cx.backlog.end(request);
            cx.count(match result {
                Ok(_) => Event::RequestAnswered,
                Err(Refusal::Overloaded) => Event::RequestShed,
                Err(_) => Event::RequestRefused,
            });
            outputs.push(Output::Answer { request, result });
        }
        outputs.append(&mut self.notices);
    }

    pub fn next_wake(&self) -> Instant {
        let own = self
            .next_beat
            .min(self.watchdog.next_round)
            .min(self.lobby.next_due(&self.cx))
            .min(self.cx.disk.sync_due())
            .min(self.cx.outbox.next_due());
        own.min(self.tasks.next_wake()).min(self.local.replica.next_fence_expiry())
    }

    /// Before a restart: refuses new requests, and has readers ask other replicas first.
    pub fn wind_down(&mut self) {
        self.cx.is_stopping = true;
    }

    /// Whether it could vanish now without leaving a request unanswered or a commit for others to finish.
    pub fn is_idle(&self) -> bool {
        self.cx.backlog.len() == 0 && self.finishing.is_empty()
    }

    /// Copies that are under way go on at the new rate.
    pub fn set_copy_bandwidth(&mut self, bytes_per_second: u64) {
        self.cx.tuning.copy_bandwidth = bytes_per_second;
    }

    pub fn events(&self) -> &Events {
        &self.cx.events
    }

    fn beat(&mut self) {
        self.tend_founding();
        if self.cx.planted(Bug::TrustWallClock) {
            self.cx.clock.hear(self.cx.now, self.cx.wall_clock.read(self.cx.now));
        }
        self.note_steady_run();
        self.ask_after_other_runs();
        let Self { cx, local, ring, upkeep, .. } = self;
        // Uneven beats keep the nodes of a ring that started together from acting in step.
        self.next_beat = cx.now + cx.tuning.probe_interval * 7 / 8 + cx.jitter(cx.tuning.probe_interval / 4);
        cx.turn.task = self.upkeep_task;
        upkeep.beat(cx, local, ring);
        ring.beat(cx);
        ring.knock_while_new(cx, &self.unconfirmed_seeds);
        self.funnels.beat(cx, ring);
        cx.backlog.beat(cx.now);
        cx.tend_sluice();
        cx.directory.forget_old_lookups(cx.now);
        local.replica.forget_stale_readers(cx.now);
        for commit in local.manager.take_unannounced() {
            self.tasks.spawn(Task::Retained(Announcement::of_retained(&commit)));
        }
        self.tasks.wake(self.upkeep_task);

        if let Some(stop) = ring.card.leaving.then(|| upkeep.departure(cx, local, ring)).flatten() {
            self.farewell_beats += 1;
            let is_done = self.is_idle();
            // One more beat lets the last probes tell everyone, and a seat that was just won turn up.
            if self.farewell_beats > if is_done { 1 } else { FAREWELL_BEATS } {
                let stop = if self.owes_founding() { Stop::NobodyToTakeOver } else { stop };
                self.notices.push(Output::Stop(stop));
            }
        }
    }

    /// Delivers the node's messages to itself and runs its tasks, until neither is left.
    fn run_until_idle(&mut self) {
        loop {
            dispatch::lock_for_freed(&mut self.cx, &mut self.local);
            if let Some(message) = self.cx.outbox.next_loopback() {
                self.dispatch(self.cx.me, message);
            } else if let Some(task) = self.tasks.next_runnable(self.cx.now) {
                self.run(task, None);
            } else {
                return;
            }
        }
    }

    fn run(&mut self, id: TaskId, delivery: Option<(CallId, Sender, Reply)>) {
        let Self { cx, local, .. } = self;
        let Some(task) = self.tasks.get_mut(id) else { return };
        cx.turn = Turn { task: id, delivery, wake: Instant::NEVER };
        let mut finishers = Vec::new();
        let polled = match task {
            Task::Fetch(fetch) => fetch.advance(cx, |request, result| self.answers.push((request, result))),
            Task::Operation(operation) => operation
                .advance(cx, &mut finishers)
                .map(|result| self.answers.push((operation.request, result))),
            Task::Finisher(finisher) => {
                finisher.advance(cx, local).map(|()| _ = self.finishing.remove(&finisher.id))
            }
            Task::Snapshots(span, snapshots) => {
                snapshots.advance(cx).map(|()| _ = self.snapshots.remove(span))
            }
            Task::Retained(announcement) => announcement.advance_retained(cx, &mut local.manager),
            Task::SharedPage(page) => page.advance(cx),
            Task::Upkeep => {
                self.upkeep.advance(cx, local, &self.ring);
                Poll::Pending
            }
        };
        match polled {
            Poll::Ready(()) => {
                self.tasks.end(id);
                self.cx.directory.waiting.remove(&id);
            }
            Poll::Pending => self.tasks.sleep_until(id, self.cx.turn.wake),
        }
        finishers.into_iter().for_each(|finisher| self.spawn_finisher(finisher));
    }

    fn spawn_finisher(&mut self, finisher: Finisher) {
        self.finishing.insert(finisher.id);
        self.tasks.spawn(Task::Finisher(finisher));
    }
}

//! Clients that run the checker's workload through random nodes.
//!
//! They call in bursts, so that a few hundred calls spread over many seconds still collide.

use std::collections::BTreeSet;
use std::time::Duration;

use torc_checker::{Kind, Operation, Request, Revision, Span, Step, Workload};

use crate::dice::Dice;
use crate::world::{POSSIBLY_STALE, Schedule, World};

#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub clients: usize,
    /// The keys that they fight over.
    pub cells: usize,
    /// The time from one of a client's bursts to its next.
    pub burst_gap: Duration,
    /// Whether all clients' bursts begin together.
    pub in_step: bool,
    /// The share of calls whose timeout may well end in mid-commit.
    pub short_timeouts: f64,
    /// Whether they mostly write one listing and read its newest page, so that this comes to be shared.
    pub is_crowd: bool,
    pub drops_ranges: bool,
    /// Set if some writes are guarded by "unchanged since". They have dice of their own, so that the other requests stay the same.
    pub guards_seed: Option<u64>,
}

impl Load {
    /// The mean number of calls in a burst.
    pub const BURST: f64 = 4.0;

    pub fn next_burst(&self, now: Duration) -> Duration {
        self.burst_gap * (now.as_micros() / self.burst_gap.as_micros() + 1) as u32
    }
}

pub struct Clients {
    load: Load,
    dice: Dice,
    guards: Option<Dice>,
    workload: Workload,
    /// The clients that are not waiting for an answer.
    idle: Schedule<usize>,
    last_asked: Vec<Kind>,
    calls_seen: usize,
    never_answered: BTreeSet<Kind>,
}

impl Clients {
    pub fn new(load: Load, mut dice: Dice) -> Self {
        let mut idle = Schedule::default();
        (0..load.clients).for_each(|client| _ = idle.plan(Duration::ZERO, client));
        let mut workload = Workload::new(dice.seed(), "", load.cells);
        workload.set_crowd(load.is_crowd);
        if load.drops_ranges {
            workload.allow_drops();
        }
        Self {
            load,
            workload,
            dice,
            guards: load.guards_seed.map(Dice::new),
            idle,
            last_asked: vec![Kind::Get; load.clients],
            calls_seen: 0,
            never_answered: Kind::all().collect(),
        }
    }

    pub fn next_at(&self) -> Duration {
        self.idle.next_at()
    }

    /// Learns from the calls that have ended, and makes those that are due.
    pub fn act(&mut self, world: &mut World) {
        self.take_answers(world);
        while let Some((_, client)) = self.idle.take_due(world.now()) {
            let mut nodes = world.endpoints();
            // Otherwise every client would soon be waiting for a paused node.
            if self.dice.chance(0.9) {
                nodes.retain(|&node| !world.is_paused(node));
            }
            let Some(via) = self.dice.pick(&nodes) else {
                self.idle.plan(self.load.next_burst(world.now()), client);
                continue;
            };
            let is_hasty = self.dice.chance(self.load.short_timeouts);
            // Some timeouts are so long that the transaction's managers have collected its record by then.
            let longest = if self.dice.chance(0.2) { 20e3 } else { 5e3 };
            let timeout = if is_hasty {
                self.dice.millis(1.0, 300.0)
            } else {
                self.dice.millis(longest / 7.0, longest)
            };
            let (kind, mut request) = self.workload.next(client);
            if let (Kind::Get, [Step::Read(read)]) = (kind, &mut request.success[..])
                && self.dice.chance(0.15)
            {
                read.revision = Some(POSSIBLY_STALE);
            }
            if let Some(dice) = &mut self.guards
                && request.may_write()
                && dice.chance(0.3)
            {
                add_guards(dice, world, &mut request);
            }
            self.last_asked[client] = kind;
            world.submit(via, client, request, timeout);
        }
    }

    /// From now on clients hardly pause, and only new answers count.
    pub fn start_afresh(&mut self, world: &World) {
        self.take_answers(world);
        self.load.burst_gap = Duration::from_millis(100);
        self.workload.set_crowd(false);
        self.guards = None;
        self.never_answered = Kind::all().collect();
    }

    /// The calls so far were not these clients' own.
    pub fn skip_ended_calls(&mut self, world: &World) {
        self.calls_seen = world.ended_calls().len();
    }

    pub fn never_answered(&self) -> &BTreeSet<Kind> {
        &self.never_answered
    }

    /// What some watchers might follow. Most take everything, so that their nodes' feeds can share.
    pub fn spans_to_watch(&self, dice: &mut Dice) -> Vec<Span> {
        let everything = self.workload.span();
        let cells: Vec<_> = self.workload.cells().collect();
        let watchers = dice.one_of([1, 2, 4, 12]);
        let span = |_| {
            let cell = dice.pick(&cells).expect("a workload has cells");
            match dice.among(0..=9) {
                0 => Span::key(cell),
                1 => Span::new(cell, &everything.end),
                2 => Span::new(&everything.start, format!("{cell}\0")),
                _ => everything.clone(),
            }
        };
        (0..watchers).map(span).collect()
    }

    pub fn final_read(&self) -> Request {
        self.workload.final_read()
    }

    fn take_answers(&mut self, world: &World) {
        for operation in &world.ended_calls()[self.calls_seen..] {
            self.calls_seen += 1;
            self.workload.learn(operation);
            if operation.response().is_some() {
                self.never_answered.remove(&self.last_asked[operation.client]);
            }
            let ready = match (self.dice.chance(1.0 / Load::BURST), self.load.in_step) {
                (false, _) => world.now(),
                (true, true) => self.load.next_burst(world.now()),
                (true, false) => world.now() + self.load.burst_gap * self.dice.among(0..=2) as u32,
            };
            self.idle.plan(ready + self.dice.millis(0.002, 10.0), operation.client);
        }
    }
}

/// Guards the whole request, some of its steps, or both. A drop and a bulk file cannot be nested.
fn add_guards(dice: &mut Dice, world: &World, request: &mut Request) {
    let may_nest = request.as_load().is_none() && !matches!(request.lone_step(), Some(Step::Drop { .. }));
    if may_nest && dice.chance(0.4) {
        for place in 0..request.success.len() {
            let since = any_revision(dice, world).filter(|_| dice.chance(0.6));
            request.nested_guards.extend(since.map(|since| (place, since)));
        }
    }
    if request.nested_guards.is_empty() || dice.chance(0.3) {
        request.unchanged_since = any_revision(dice, world);
    }
}

/// Mostly the revision of a recent answer. It may also be from before the history that is kept, a little ahead, or no guard at all.
fn any_revision(dice: &mut Dice, world: &World) -> Option<Revision> {
    let mut revisions =
        world.ended_calls().iter().rev().filter_map(Operation::response).map(|it| it.revision);
    match dice.among(0..=9) {
        0 => Some(Revision::MAX),
        1 => revisions.next().map(|latest| latest + dice.magnitude(1.0, 4e6) as Revision),
        _ => revisions.take(dice.magnitude(1.0, 600.0) as usize).last(),
    }
}

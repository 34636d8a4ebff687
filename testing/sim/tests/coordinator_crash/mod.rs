//! A commit across two segments loses its coordinator after each of its steps in turn. Within ten
//! seconds its keys must be readable and writable through other nodes, and show all of it or none.

mod blackouts;
mod crowds;
mod direct;
mod duels;
mod many_keys;
mod many_segments;
mod sequencer;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::{get, put, read};
use torc_sim::{CallId, Fate, Layout, MachineId, Scenario, Topology, Turn};

const PROMISE: Duration = Duration::from_secs(10);
/// One more than two groups can occupy, so that some node belongs to neither.
const NODES: usize = 11;
const KEYS: [&str; 2] = ["a", "z"];
/// A coordinator still has the decision to spread after it has answered.
const AFTERMATH: Duration = Duration::from_millis(500);
const THREE_SITES: &[u8] = &[0, 1, 2];
const ONE_SITE: &[u8] = &[0];

/// Which packets of the coordinator's last step get out.
#[derive(Clone, Copy, Debug)]
enum Delivery {
    All,
    First,
    EveryOther,
    AllButFirst,
}

impl Delivery {
    const EACH: [Self; 4] = [Self::All, Self::First, Self::EveryOther, Self::AllButFirst];

    fn includes(self, packet: usize) -> bool {
        match self {
            Self::All => true,
            Self::First => packet == 0,
            Self::EveryOther => packet.is_multiple_of(2),
            Self::AllButFirst => packet > 0,
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Manner {
    sites: &'static [u8],
    form: Form,
    is_blind: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    /// The coordinator has only the views that it happens to remember.
    Direct,
    /// It has just read the keys.
    DirectAfterReading,
    /// The same, and the transaction reads only a key that it writes.
    DirectWithoutReadLock,
    Relayed,
    Stamped,
}

impl Manner {
    fn each() -> impl Iterator<Item = Self> {
        use Form::*;
        let forms =
            [(THREE_SITES, Direct), (THREE_SITES, Relayed), (THREE_SITES, Stamped), (ONE_SITE, Stamped)];
        forms
            .into_iter()
            .flat_map(|(sites, form)| [false, true].map(|is_blind| Self { sites, form, is_blind }))
    }
}

#[derive(Debug)]
struct Crash {
    coordinator: MachineId,
    manner: Manner,
    step: usize,
    delivery: Delivery,
    also_down: Vec<MachineId>,
}

fn write_both(tag: &str) -> Request {
    Request::of(KEYS.map(|key| put(key, format!("{tag} {key}"))))
}

/// Returns the ring, and the replicas of each key. Timings are the defaults; only sizes are small.
fn ring_with_keys_apart(sites: &'static [u8]) -> (Scenario, [Vec<MachineId>; 2]) {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 256, max_segment_bytes: 2048, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites, ..Layout::even(NODES, 5) }, tuning);
    let deadline = ring.now() + PROMISE;
    let filler =
        |attempt| Request::of((0..48).map(|n| put(&format!("m{n:02}"), format!("{attempt} {n:050}"))));
    ring.insist(MachineId(0), deadline, filler).expect("a calm ring takes writes");
    ring.insist(MachineId(0), deadline, |attempt| write_both(&format!("old{attempt}")))
        .expect("a calm ring takes writes");
    let topology = ring.settle();
    let groups = KEYS.map(|key| topology.group_of(key));
    assert_ne!(groups[0].range, groups[1].range, "the filler should have split the keys' segment");
    (ring, groups.map(|group| group.machines()))
}

/// A node may remember a view from before the ring settled. Its voters then vote against, and the votes are relayed.
fn has_old_view(ring: &Scenario, coordinator: MachineId, key: &'static str) -> bool {
    let cached = ring.node(coordinator).and_then(|node| node.cached_epoch(&key.into()));
    cached.is_some_and(|epoch| epoch < Topology::of(ring).group_of(key).epoch)
}

fn learn_views(ring: &mut Scenario, coordinator: MachineId) {
    read(ring, coordinator, Span::new("a", "zz"));
}

/// Has readers run into the coordinator's writes at the last key, until it takes stamps. At the first one the segment may be
/// only just hot, and the answers to that very write may say that it has cooled.
fn heat_up(ring: &mut Scenario, coordinator: MachineId) {
    let scan = Request::of([Step::Read(Read::of(Span::new("z", "zz")))]);
    for round in 0.. {
        assert!(round < 20, "the segment should have become hot");
        ring.submit(coordinator, 1, Request::of([put("z", format!("warm {round}"))]), PROMISE);
        for reader in ring.running() {
            ring.submit(reader, 2 + reader.0, scan.clone(), PROMISE);
        }
        ring.run_for(AFTERMATH);
        if ring.events().get(Event::CommitStamped) > 2 {
            break;
        }
    }
}

fn intents(ring: &Scenario) -> usize {
    ring.running().into_iter().filter_map(|node| ring.report(node)).map(|report| report.intents).sum()
}

fn slow_down_syncs(ring: &mut Scenario, millis: u32) {
    for node in ring.running() {
        // A sync is three operations.
        ring.cap_disk(node, 3000.0 / f64::from(millis));
    }
}

/// A commit under way, taken one of the coordinator's steps at a time.
struct Commit {
    ring: Scenario,
    coordinator: MachineId,
    call: CallId,
    ends_at: Duration,
}

impl Commit {
    fn begin(coordinator: MachineId, manner: Manner) -> Self {
        let (mut ring, _) = ring_with_keys_apart(manner.sites);
        match manner.form {
            Form::Direct => {}
            Form::DirectAfterReading | Form::DirectWithoutReadLock => learn_views(&mut ring, coordinator),
            Form::Relayed => ring.retune(|tuning| tuning.max_direct_writes = 0),
            Form::Stamped => heat_up(&mut ring, coordinator),
        }
        let mut request = write_both("new");
        let read = if manner.form == Form::DirectWithoutReadLock { KEYS[0] } else { "b" };
        request.success.extend((!manner.is_blind).then(|| get(read)));
        let call = ring.submit(coordinator, 1, request, PROMISE);
        Self { ends_at: ring.now() + PROMISE, ring, coordinator, call }
    }

    fn is_acknowledged(&self) -> bool {
        matches!(self.ring.outcome(self.call), Some(Outcome::Answered(_)))
    }
}

impl Iterator for Commit {
    type Item = Turn;

    /// A turn that sends nothing looks to everyone else like the one before, so it is no step.
    fn next(&mut self) -> Option<Turn> {
        loop {
            let turn = self.ring.step(self.ends_at)?;
            if self.is_acknowledged() {
                self.ends_at = self.ends_at.min(self.ring.now() + AFTERMATH);
            }
            if turn.machine == self.coordinator && turn.packets() > 0 {
                return Some(turn);
            }
        }
    }
}

fn survive(crash: &Crash) -> Result<(), String> {
    let mut commit = Commit::begin(crash.coordinator, crash.manner);
    let turn = commit.nth(crash.step).expect("the commit runs as it did before");
    let acknowledged = commit.is_acknowledged();
    let ring = &mut commit.ring;
    ring.crash_during(&turn, |packet| crash.delivery.includes(packet));
    crash.also_down.iter().for_each(|&manager| ring.crash(manager));
    resolves(ring, acknowledged, crash.step)
}

/// `turn` picks the nodes that are asked.
fn resolves(ring: &mut Scenario, acknowledged: bool, turn: usize) -> Result<(), String> {
    let deadline = ring.now() + PROMISE;
    let others = ring.running();
    let (reader, writer) = (others[turn % others.len()], others[(turn + 1) % others.len()]);
    let read_both = |_| Request::of(KEYS.map(get));
    let seen = ring.insist(reader, deadline, read_both).ok_or("the keys are not readable in time")?;
    let entries = seen.answers.iter().flat_map(|answer| answer.entries());
    match entries.filter(|entry| entry.value.starts_with("new")).count() {
        0 if acknowledged => return Err("an acknowledged commit is lost".into()),
        1 => return Err("half of the commit shows".into()),
        _ => {}
    }
    ring.insist(writer, deadline, |attempt| write_both(&format!("later{attempt}")))
        .ok_or("the keys are not writable in time")?;
    ring.insist(reader, deadline + PROMISE, read_both).ok_or("the keys are not readable afterwards")?;
    ring.judge()
}

/// Tries every step and delivery, each with `tries` of the `co_victims` that go down too, in rotation.
fn survive_every_step(coordinator: MachineId, manner: Manner, co_victims: &[Vec<MachineId>], tries: usize) {
    let mut undisturbed = Commit::begin(coordinator, manner);
    let before = undisturbed.ring.events();
    let knows_views = !KEYS.iter().any(|key| has_old_view(&undisturbed.ring, coordinator, key));
    let has_confirmed = Rc::new(Cell::new(false));
    let seen = has_confirmed.clone();
    undisturbed.ring.intercept(move |envelope| {
        seen.set(seen.get() || envelope.carries(RequestKind::ConfirmReads));
        Fate::Deliver
    });
    let steps = undisturbed.by_ref().count();
    let was = |event| undisturbed.ring.events().get(event) > before.get(event);
    assert_eq!(was(Event::CommitStamped), manner.form == Form::Stamped, "{manner:?}");
    if manner.form == Form::Direct && !knows_views {
        survive_every_step(
            coordinator,
            Manner { form: Form::DirectAfterReading, ..manner },
            co_victims,
            tries,
        );
    } else if matches!(manner.form, Form::Direct | Form::DirectAfterReading)
        && !manner.is_blind
        && has_confirmed.get()
    {
        // Chance has anchored it away from its read lock, which rules direct votes out.
        assert!(!was(Event::CommitDirect), "{manner:?}");
        survive_every_step(
            coordinator,
            Manner { form: Form::DirectWithoutReadLock, ..manner },
            co_victims,
            tries,
        );
    } else {
        let is_direct = !matches!(manner.form, Form::Relayed | Form::Stamped);
        assert_eq!(was(Event::CommitDirect), is_direct, "{manner:?}");
    }
    assert!(undisturbed.is_acknowledged(), "the commit should succeed if nothing crashes");

    let moments = (0..steps).flat_map(|step| Delivery::EACH.map(|delivery| (step, delivery)));
    let crashes: Vec<_> = moments
        .flat_map(|moment| vec![moment; tries.min(co_victims.len())])
        .zip(co_victims.iter().cloned().cycle())
        .map(|((step, delivery), also_down)| Crash { coordinator, manner, step, delivery, also_down })
        .collect();
    let failure = |crash| survive(crash).err().map(|reason| format!("{crash:?}: {reason}"));
    let failures: Vec<_> = crashes.par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} of {} fail:\n{}", failures.len(), crashes.len(), failures.join("\n"));
}

fn outsider(groups: &[Vec<MachineId>]) -> MachineId {
    let is_outside = |node: &MachineId| groups.iter().all(|group| !group.contains(node));
    (0..NODES).map(MachineId).find(is_outside).expect("two groups leave a node over")
}

#[test]
fn a_commit_outlives_its_coordinator() {
    for manner in Manner::each() {
        let (_, groups) = ring_with_keys_apart(manner.sites);
        for coordinator in [outsider(&groups), groups[0][0], groups[1][1]] {
            survive_every_step(coordinator, manner, &[Vec::new()], 1);
        }
    }
}

#[test]
fn a_commit_outlives_its_coordinator_and_two_managers() {
    for manner in Manner::each() {
        let (_, groups) = ring_with_keys_apart(manner.sites);
        // Either segment may be the anchor, so the pairs come from both.
        let mut pairs = BTreeSet::new();
        for group in &groups {
            for &one in group {
                pairs.extend(group.iter().filter(|&&other| one < other).map(|&other| vec![one, other]));
            }
        }
        survive_every_step(outsider(&groups), manner, &Vec::from_iter(pairs), rayon::current_num_threads());
    }
}

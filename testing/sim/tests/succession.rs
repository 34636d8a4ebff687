//! A sequencer keeps its office through a hiccup, and a busy listing is soon calm again after a real change.

use std::time::Duration;

use rayon::prelude::*;
use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::scenes::assert_seldom_fails;
use torc_sim::script::{SECOND, get, heal, lose, put};
use torc_sim::{CallId, Layout, MachineId, Processor, Scenario, Topology};

const STEP: Duration = Duration::from_millis(2);
/// Over twice what a request takes at the farthest site.
const TIME_LIMIT: Duration = Duration::from_millis(400);
/// With this, the listing's replicas have little time to spare.
const PROCESSOR: Processor = Processor {
    packet: Duration::from_micros(30),
    message: Duration::from_micros(90),
    client_request: Duration::from_micros(90),
    kilobyte: Duration::ZERO,
};

/// Each node in turn appends to the listing, and every other one reads its newest page.
fn traffic(ring: &mut Scenario, span: Duration) -> Vec<CallId> {
    let newest = Read { limit: Some(5), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
    let (nodes, mut calls) = (ring.running(), Vec::new());
    for _ in 0..span.as_micros() / STEP.as_micros() {
        let step = (ring.now().as_micros() / STEP.as_micros()) as usize;
        let (via, key) = (nodes[step % nodes.len()], format!("tail/{step:09}"));
        calls.push(ring.submit(via, 2 * step, Request::of([put(&key, key.clone())]), 5 * SECOND));
        if step.is_multiple_of(2) {
            calls.push(ring.submit(via, 2 * step + 1, Request::of([Step::Read(newest.clone())]), 5 * SECOND));
        }
        ring.run_for(STEP);
    }
    calls
}

fn sequencer(ring: &Scenario) -> MachineId {
    Topology::of(ring).sequencer().expect("a settled ring has one")
}

#[derive(Debug)]
struct Aftermath {
    takeovers: u64,
    unstamped_commits: u64,
    deferred_prepares: u64,
    /// Of the requests that began just over a second after the trouble.
    percent_on_time: usize,
    site_of_sequencer: u8,
}

fn aftermath(seed: u64, is_in_order: bool, trouble: fn(&mut Scenario)) -> Aftermath {
    let mut ring = Scenario::calm(seed, Layout::even(21, 5), Tuning::default());
    ring.settle();
    ring.ignore_invariants();
    if is_in_order {
        ring.keep_packets_in_order();
    }
    traffic(&mut ring, 4 * SECOND);
    ring.processor = Some(PROCESSOR);
    traffic(&mut ring, 6 * SECOND);
    let before = ring.events();
    trouble(&mut ring);
    traffic(&mut ring, SECOND);
    let site_of_sequencer = ring.site(sequencer(&ring));
    let calls = traffic(&mut ring, SECOND / 10);
    traffic(&mut ring, TIME_LIMIT - SECOND / 10);
    let on_time =
        calls.iter().filter(|&&call| matches!(ring.outcome(call), Some(Outcome::Answered(_)))).count();
    ring.run_for(6 * SECOND);
    let counted = |event| ring.events().get(event) - before.get(event);
    let stamped = counted(Event::CommitStamped) + counted(Event::SequencerMissed);
    Aftermath {
        takeovers: counted(Event::SequencerReplaced),
        unstamped_commits: counted(Event::Committed).saturating_sub(stamped),
        deferred_prepares: counted(Event::PrepareDeferred),
        percent_on_time: 100 * on_time / calls.len(),
        site_of_sequencer,
    }
}

fn is_calm(it: &Aftermath) -> bool {
    it.unstamped_commits == 0 && it.deferred_prepares == 0 && it.percent_on_time >= 90
}

fn calm_after(trouble: fn(&mut Scenario)) -> Vec<Aftermath> {
    let tellings: Vec<_> = (0..4).into_par_iter().map(|seed| aftermath(seed, true, trouble)).collect();
    assert!(tellings.iter().all(is_calm), "{tellings:?}");
    tellings
}

#[test]
fn a_sequencer_keeps_its_office_through_a_hiccup() {
    let tellings = calm_after(|ring| {
        let paused = sequencer(ring);
        ring.pause(paused);
        traffic(ring, Duration::from_millis(150));
        ring.resume(paused);
    });
    assert!(tellings.iter().all(|it| it.takeovers == 0), "{tellings:?}");
}

#[test]
fn a_dead_sequencer_is_followed_by_one_at_its_site() {
    let tellings = calm_after(|ring| {
        let dead = sequencer(ring);
        ring.crash(dead);
    });
    assert!(tellings.iter().all(|it| it.takeovers > 0), "{tellings:?}");
    assert!(tellings.iter().filter(|it| it.site_of_sequencer == 0).count() >= 3, "{tellings:?}");
}

/// They have one term, so their writers clash over its residue.
#[test]
fn rival_sequencers_make_nobody_fence_or_do_without_a_stamp() {
    calm_after(|ring| {
        let former = sequencer(ring);
        for site in 0..3 {
            let rival = ring.running().into_iter().rfind(|&id| id != former && ring.site(id) == site);
            ring.usurp_sequencer(rival.expect("each site has several nodes"));
        }
    });
}

fn lose_the_central_site_for_a_while(ring: &mut Scenario) {
    let site = Vec::from_iter(ring.running().into_iter().filter(|&id| ring.site(id) == 0));
    lose(ring, move |packet| site.contains(&packet.from) != site.contains(&packet.to));
    traffic(ring, 6 * SECOND);
    heal(ring);
}

#[test]
fn a_listing_is_soon_calm_when_the_central_site_returns() {
    calm_after(lose_the_central_site_for_a_while);
}

/// The former sequencer's writers take longer to end while packets overtake each other.
#[test]
fn a_listing_is_always_calm_when_the_central_site_returns() {
    assert_seldom_fails(0, 48, |seed| {
        let telling = aftermath(seed, false, lose_the_central_site_for_a_while);
        is_calm(&telling).then_some(()).ok_or(format!("the listing is not calm: {telling:?}"))
    });
}

/// That is two seconds later, while the listing's seats are moving back too.
#[test]
fn a_listing_is_soon_calm_when_the_office_follows_the_returned_site() {
    calm_after(|ring| {
        lose_the_central_site_for_a_while(ring);
        traffic(ring, SECOND);
        let deadline = ring.now() + 10 * SECOND;
        while ring.site(sequencer(ring)) != 0 {
            assert!(ring.now() < deadline, "the office stays with {:?}", sequencer(ring));
            traffic(ring, SECOND / 20);
        }
    });
}

/// Every node reads a key now and then, and so its peers see how late its packets are.
fn reads_while_some_stall(ring: &mut Scenario, seconds: usize, stalling: &[MachineId]) {
    for step in 0..50 * seconds {
        match step % 25 {
            0 => stalling.iter().for_each(|&id| ring.pause(id)),
            5 => stalling.iter().for_each(|&id| ring.resume(id)),
            _ => {}
        }
        for via in ring.running() {
            ring.submit(via, via.0, Request::of([get("k")]), SECOND);
        }
        ring.run_for(SECOND / 50);
    }
}

#[test]
fn a_slow_sequencer_is_relieved_once_and_by_the_steadiest_node_at_its_site() {
    (0..4).into_par_iter().for_each(|seed| {
        // The key's replicas are not to count as too busy for the office.
        let mut ring =
            Scenario::calm(seed, Layout::even(12, 5), Tuning { light_work: 1 << 40, ..Tuning::default() });
        ring.settle();
        reads_while_some_stall(&mut ring, 10, &[]);
        let former = sequencer(&ring);
        let mut shaky =
            Vec::from_iter(ring.running().into_iter().filter(|&id| ring.site(id) == 0 && id != former));
        let steady = shaky.remove(seed as usize % shaky.len());
        reads_while_some_stall(&mut ring, 30, &shaky);
        // By then nobody is marked as slow any more.
        reads_while_some_stall(&mut ring, 20, &[]);
        let before = ring.events().get(Event::SequencerReplaced);
        reads_while_some_stall(&mut ring, 15, &[former]);
        let takeovers = ring.events().get(Event::SequencerReplaced) - before;
        assert_eq!((sequencer(&ring), takeovers), (steady, 1), "seed {seed}");
    });
}

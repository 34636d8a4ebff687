//! After a power cut, no orphan is resolved until its segments have caught up, and hundreds do so at once. The simulator
//! charges nothing for computing, so this counts the passes over all segments that kept real processors busy.

use torc_checker::{Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::{LOSING_NOTHING, Operator, PROMISE, SECOND, put, write};
use torc_sim::{Layout, MachineId, Scenario};

use super::{ONE_SITE, slow_down_syncs};

const ROWS: usize = 3200;

#[test]
fn catch_ups_after_a_power_cut_take_few_passes_over_all_segments() {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 2048, max_segment_bytes: 2048, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: ONE_SITE, ..Layout::even(5, 5) }, tuning);
    ring.ignore_invariants();
    for first in (0..ROWS).step_by(32) {
        let row = |attempt, n| put(&format!("m{n:05}"), format!("{attempt} {n:050}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((first..first + 32).map(|n| row(attempt, n))));
    }
    let seats = 5 * ring.settle().groups.len() as u64;
    slow_down_syncs(&mut ring, 500);

    ring.running().into_iter().for_each(|node| ring.crash(node));
    ring.machines().into_iter().for_each(|node| ring.start(node));
    let caught_up = |ring: &Scenario| {
        let events = ring.events();
        events.get(Event::CaughtUpFromRollCall) + events.get(Event::CaughtUpFromMajority)
    };
    let (before, deadline) = (caught_up(&ring), ring.now() + 3 * PROMISE);
    while caught_up(&ring) < before + seats {
        assert!(ring.now() < deadline, "some catch-up has not ended");
        ring.run_for(SECOND / 10);
    }
    let nodes = ring.running().into_iter().filter_map(|node| ring.node(node));
    let reviews: u64 = nodes.map(|node| node.count_reviews()).sum();
    assert!(reviews < 3 * seats, "{reviews} passes over all segments for {seats} catch-ups");
}

#[test]
fn many_splits_at_once_take_few_passes_over_all_segments() {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 2048, max_segment_bytes: 2048, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: ONE_SITE, ..Layout::even(5, 5) }, tuning);
    ring.ignore_invariants();
    for first in (0..2 * ROWS).step_by(800) {
        let row = |attempt, n| put(&format!("m{n:05}"), format!("{attempt} {n:050}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((first..first + 800).map(|n| row(attempt, n))));
    }
    let (mut most, mut before) = (0, [0; 5]);
    let deadline = ring.now() + PROMISE;
    while let Some(turn) = ring.step(deadline) {
        let reviews = ring.node(turn.machine).expect("it runs").count_reviews();
        let earlier = std::mem::replace(&mut before[turn.machine.0], reviews);
        most = most.max(if earlier == 0 { 0 } else { reviews - earlier });
    }
    assert!(ring.settle().groups.len() > 200);
    assert!(most < 10, "one turn has made {most} passes over all segments");
}

#[test]
fn a_change_of_view_looks_only_at_its_own_segments() {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 2048, max_segment_bytes: 2048, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: ONE_SITE, ..Layout::even(3, 3) }, tuning);
    ring.ignore_invariants();
    for first in (0..2 * ROWS).step_by(800) {
        let row = |attempt, n| put(&format!("m{n:05}"), format!("{attempt} {n:050}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((first..first + 800).map(|n| row(attempt, n))));
    }
    let visits = |ring: &Scenario| ring.node(MachineId(0)).expect("it runs").count_visits();
    let (mut most, deadline) = (0, ring.now() + PROMISE);
    let mut before = visits(&ring);
    while ring.step(deadline).is_some() {
        most = most.max(visits(&ring) - before);
        before = visits(&ring);
    }
    let segments = ring.settle().groups.len() as u64;
    assert!(segments > 200);
    assert!(most < 4 * segments, "one turn has made {most} visits to {segments} segments");
}

#[test]
fn opening_a_cover_takes_few_passes_over_all_segments() {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 2048, max_segment_bytes: 2048, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: ONE_SITE, ..Layout::even(5, 5) }, tuning);
    ring.ignore_invariants();
    for first in (0..ROWS).step_by(32) {
        let row = |attempt, n| put(&format!("m{n:05}"), format!("{attempt} {n:050}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((first..first + 32).map(|n| row(attempt, n))));
    }
    ring.run_for(30 * SECOND);
    let segments = ring.settle().groups.len() as u64;
    let reviews = |ring: &Scenario| {
        Vec::from_iter(ring.running().into_iter().map(|node| ring.node(node).unwrap().count_reviews()))
    };
    let (before, deadline) = (reviews(&ring), ring.now() + 6 * PROMISE);
    while ring.events().get(Event::CoverOpened) == 0 {
        assert!(ring.now() < deadline, "no cover is opened");
        let page = Read { limit: Some(2), descending: true, ..Read::of(Span::new("m", "n")) };
        ring.submit(MachineId(0), 0, Request::of([Step::Read(page)]), PROMISE);
        ring.run_for(SECOND / 10);
    }
    let most = reviews(&ring).iter().zip(before).map(|(now, before)| now - before).max().unwrap();
    assert!(most < segments, "one node has made {most} passes over all its {segments} segments");
}

#[test]
fn the_merges_of_a_recovery_take_few_passes_over_all_segments() {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 1024, max_segment_bytes: 1024, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(3, 3), tuning);
    ring.ignore_invariants();
    for first in (0..2 * ROWS).step_by(800) {
        let row = |attempt, n| put(&format!("m{n:05}"), format!("{attempt} {n:050}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((first..first + 800).map(|n| row(attempt, n))));
    }
    let segments = ring.settle().groups.len() as u64;
    ring.recover(Operator { even_if_healthy: true, ..LOSING_NOTHING });
    let reviews = ring.node(MachineId(0)).expect("it runs").count_reviews();
    assert!(reviews < segments / 8, "{reviews} passes over all {segments} segments");
}

//! A timeline gains a bucket in every second in which any segment of the node is written. Those pile up while a group is short
//! of a member, and a segment that has no rows in them still has to pass them all.

use std::ops::Range;

use torc_checker::{Request, Span};
use torc_protocol::RequestKind;
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

const SECONDS: usize = 600;

fn ring_with_keys(keys: usize, tuning: Tuning) -> Scenario {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, tuning);
    for first in (0..keys).step_by(50) {
        let row = |attempt, n| put(&format!("m{n:05}"), format!("{n:05} {attempt:045}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((first..first + 50).map(|n| row(attempt, n))));
    }
    ring.settle();
    ring
}

fn write_every_second(ring: &mut Scenario, seconds: Range<usize>) {
    for second in seconds {
        write(ring, MachineId(0), |attempt| Request::of([put("a", format!("{second} {attempt}"))]));
        ring.run_for(SECOND);
    }
}

fn await_every_vote(ring: &mut Scenario) {
    let votes = ring.await_that(PROMISE, |world| {
        let topology = Topology::of(world);
        topology.groups.iter().try_for_each(|group| topology.demand_replicas(group, 3))
    });
    votes.expect("the member should get its votes back");
}

fn return_after_a_long_time(keys: usize, max_scans_a_turn: usize) {
    let mut ring = ring_with_keys(keys, small_and_forgetful());
    ring.kill(MachineId(2));
    write_every_second(&mut ring, 0..SECONDS);
    ring.max_scans_a_turn = max_scans_a_turn;
    ring.start(MachineId(2));
    await_every_vote(&mut ring);
    ring.run_for(PROMISE);
    assert_eq!(read(&mut ring, MachineId(2), Span::key("a")), ["a"]);
    ring.judge().unwrap();
}

#[test]
fn a_member_catches_up_in_short_turns_after_a_long_absence() {
    return_after_a_long_time(50, 2 * SECONDS);
}

#[test]
fn turns_stay_short_although_many_segments_catch_up_at_once() {
    return_after_a_long_time(1500, 5000);
}

#[test]
fn a_member_that_was_replaced_deletes_its_records_in_short_turns() {
    let mut ring = ring_with_keys(50, small_and_forgetful());
    ring.kill(MachineId(2));
    write_every_second(&mut ring, 0..SECONDS);
    // The two that have the records make a group with a new node, and then one of them is replaced.
    lose(&mut ring, |it| it.to == MachineId(1) && it.carries(torc_protocol::MessageKind::Heartbeats));
    ring.add_machine();
    ring.run_for(PROMISE);
    ring.kill(MachineId(1));
    heal(&mut ring);
    ring.add_machine();
    ring.run_for(9 * PROMISE);
    assert!(Topology::of(&ring).groups.iter().all(|group| !group.machines().contains(&MachineId(1))));

    ring.max_scans_a_turn = SECONDS;
    ring.start(MachineId(1));
    ring.run_for(3 * PROMISE);
}

#[test]
fn a_watch_passes_a_long_history_in_short_turns() {
    let mut ring = ring_with_keys(0, Tuning { history: 3600 * SECOND, ..Tuning::default() });
    let put_z = |value: &'static str| move |attempt| Request::of([put("z", format!("{value} {attempt}"))]);
    let revision_of = |ring: &mut Scenario, value| {
        let deadline = ring.now() + PROMISE;
        let response = ring.insist(MachineId(0), deadline, put_z(value)).expect("the write should succeed");
        Timestamp(response.revision as u64)
    };
    let mut after = revision_of(&mut ring, "first");
    write_every_second(&mut ring, 0..SECONDS);
    let last = revision_of(&mut ring, "last");

    ring.max_scans_a_turn = SECONDS / 2;
    while after < last {
        let topic = Topic { range: KeyRange::new("y", "zz"), with_previous: false, with_ranges: false };
        ring.follow_unrecorded(MachineId(0), Follow { topic, position: FollowFrom::After(after) }, PROMISE);
        ring.run_for(SECOND);
        (_, after) = ring.next_progress().expect("the watch should advance");
    }
}

/// Its sweeps grow while they find nothing, and each page of a sweep takes a round trip.
#[test]
fn a_distant_watch_keeps_hearing_of_progress_in_a_long_history() {
    let mut ring = ring_with_keys(0, Tuning { history: 3600 * SECOND, ..Tuning::default() });
    let revision = |ring: &mut Scenario, value: &str| {
        let deadline = ring.now() + PROMISE;
        let written = ring
            .insist(MachineId(0), deadline, |attempt| Request::of([put("b", format!("{value} {attempt}"))]));
        Timestamp(written.expect("the write should succeed").revision as u64)
    };
    let mut after = revision(&mut ring, "first");
    write_every_second(&mut ring, 0..2100);
    let last = revision(&mut ring, "last");

    ring.intercept(|it| if it.carries(RequestKind::Changes) { Fate::Hold } else { Fate::Deliver });
    while after < last {
        let topic = Topic { range: KeyRange::new("y", "zz"), with_previous: false, with_ranges: false };
        ring.follow_unrecorded(MachineId(0), Follow { topic, position: FollowFrom::After(after) }, PROMISE);
        let progress = (0..10).find_map(|_| {
            ring.run_for(SECOND);
            ring.release(|_| true);
            ring.next_progress()
        });
        (_, after) = progress.expect("the watch has heard nothing for ten seconds");
    }
}

/// The survivor was away for all that time, so every bucket lies after the moment up to which its line has all the writes.
fn return_after_being_given_up(keys: usize, max_scans_a_turn: usize) {
    let mut ring = ring_with_keys(keys, Tuning { history: 3600 * SECOND, ..small_and_forgetful() });
    ring.run_for(6 * PROMISE);
    ring.kill(MachineId(2));
    write_every_second(&mut ring, 0..SECONDS);
    let lost = [MachineId(0), MachineId(1)];
    lost.iter().for_each(|&node| ring.kill(node));
    ring.start(MachineId(2));
    ring.add_machine();
    ring.add_machine();
    ring.run_for(3 * PROMISE);
    ring.recover(LOSING_RECENT_WRITES);
    ring.run_for(3 * PROMISE);
    assert_eq!(read(&mut ring, MachineId(2), Span::key("m00001")), ["m00001"]);

    ring.max_scans_a_turn = max_scans_a_turn;
    ring.start(MachineId(0));
    ring.run_for(3 * PROMISE);
    assert!(ring.is_out(MachineId(0)));
    assert_eq!(read(&mut ring, MachineId(2), Span::key("m00001")), ["m00001"]);
}

#[test]
fn a_member_that_was_given_up_stops_without_a_long_turn() {
    return_after_being_given_up(500, 2 * SECONDS);
    return_after_being_given_up(1500, 5000);
}

/// Wipes that push each other's loads out of the cache would cross the empty years six seconds at a time.
#[test]
fn many_copies_are_deleted_at_once_although_the_cache_is_tiny() {
    let mut ring = ring_with_keys(4000, small_and_forgetful());
    let former = MachineId(2);
    ring.ignore_invariants();
    write_every_second(&mut ring, 0..40);
    ring.kill(former);
    (0..2).for_each(|_| _ = ring.add_machine());
    ring.run_for(40 * PROMISE);
    ring.settle();
    lose(&mut ring, |it| it.carries(torc_protocol::MessageKind::SeatInvitation));
    ring.start(former);
    ring.empty_cache(former);
    ring.run_for(4 * PROMISE);
    assert_eq!(ring.node(former).expect("it runs").count_wipes(), 0, "the copies are still there");
}

//! Over a slow line, one answer of a copy takes seconds. That must not be taken for its loss.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Outcome, Request};
use torc_protocol::api::MAX_VALUE_BYTES;
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

const BITS_A_SECOND: u64 = 10_000_000;
const MIB: usize = 1 << 20;

fn ring_with_segments_of(bytes: usize) -> Scenario {
    ring_of(3, bytes)
}

fn ring_of(replicas: u8, bytes: usize) -> Scenario {
    let tuning = Tuning {
        min_segment_bytes: bytes as u64,
        max_segment_bytes: bytes as u64,
        reboot_grace: SECOND,
        site_grace: SECOND,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout::even(replicas.into(), replicas), tuning);
    ring.settle();
    ring
}

/// The votes then name every overwritten key, as those on a disk of format 11 may.
fn keep_records_large(ring: &mut Scenario) {
    ring.retune(|tuning| tuning.upload_bytes = usize::MAX);
}

fn fill(ring: &mut Scenario, values: usize, value_bytes: usize) {
    for n in 0..values {
        let value = |attempt| format!("{n:04} {attempt:03}") + &"v".repeat(value_bytes - 8);
        write(ring, MachineId(0), |attempt| Request::of([put(&format!("k{n:04}"), value(attempt))]));
    }
    ring.run_for(PROMISE);
    ring.settle();
}

/// Demands that every group is whole again in little more time than `bytes` take on the line.
fn await_repair(ring: &mut Scenario, slow: &[MachineId], bytes: usize) {
    let least = Duration::from_secs(8 * bytes as u64 / BITS_A_SECOND);
    ring.run_for(3 * SECOND);
    let whole = ring.await_that(least * 5 / 4 + 2 * PROMISE, |world| {
        let topology = Topology::of(world);
        topology.groups.iter().try_for_each(|group| topology.demand_replicas(group, 3))
    });
    let sent: u64 = slow.iter().map(|&id| ring.bytes_on_line(id)).sum();
    assert!(whole.is_ok(), "the repair has not ended, and {sent} bytes have been sent for {bytes}");
    assert!((bytes * 9 / 10..bytes * 5 / 4).contains(&(sent as usize)), "{sent} bytes were sent for {bytes}");
}

fn repair_to_a_slow_newcomer(segment_bytes: usize, values: usize, value_bytes: usize) {
    let mut ring = ring_with_segments_of(segment_bytes);
    fill(&mut ring, values, value_bytes);
    ring.destroy(MachineId(2));
    let newcomer = ring.add_machine();
    ring.limit_line(newcomer, BITS_A_SECOND);
    await_repair(&mut ring, &[newcomer], values * value_bytes);
}

#[test]
fn a_copy_of_small_values_is_sent_once() {
    repair_to_a_slow_newcomer(512 * MIB, 256, 64 << 10);
}

#[test]
fn a_copy_of_the_largest_values_is_sent_once() {
    repair_to_a_slow_newcomer(512 * MIB, 4, MAX_VALUE_BYTES);
}

/// Each chunk then waits for longer than a steward does for a candidate that says nothing.
#[test]
fn many_copies_of_the_largest_values_share_a_line() {
    repair_to_a_slow_newcomer(10 * MIB, 12, MAX_VALUE_BYTES);
}

#[test]
fn slow_sources_send_a_copy_once() {
    let mut ring = ring_with_segments_of(512 * MIB);
    fill(&mut ring, 256, 64 << 10);
    ring.destroy(MachineId(2));
    let sources = [MachineId(0), MachineId(1)];
    sources.iter().for_each(|&source| ring.limit_line(source, BITS_A_SECOND));
    ring.add_machine();
    await_repair(&mut ring, &sources, 16 * MIB);
}

/// The record of one such transaction takes over three seconds on the line.
#[test]
fn a_member_catches_up_on_the_largest_records() {
    let mut ring = ring_with_segments_of(512 * MIB);
    keep_records_large(&mut ring);
    let overwrite = |round, attempt| {
        Request::of((0..1000).map(|n| put(&format!("{n:04000}"), format!("{round} {attempt} {n}"))))
    };
    write(&mut ring, MachineId(0), |attempt| overwrite(0, attempt));
    ring.run_for(2 * PROMISE);
    let absent = MachineId(2);
    ring.kill(absent);
    write(&mut ring, MachineId(0), |attempt| overwrite(1, attempt));
    ring.run_for(SECOND);
    ring.limit_line(absent, BITS_A_SECOND);
    ring.start(absent);
    // The record is as large as the keys.
    await_repair(&mut ring, &[absent], 2 * 4_000_000);
}

#[test]
fn a_lost_request_or_chunk_is_sent_again_and_the_copy_goes_on() {
    let mut ring = ring_with_segments_of(512 * MIB);
    fill(&mut ring, 4, MAX_VALUE_BYTES);
    ring.destroy(MachineId(2));
    let newcomer = ring.add_machine();
    ring.limit_line(newcomer, BITS_A_SECOND);
    let mut packets = 0;
    ring.intercept(move |it| {
        let is_of_the_copy = it.carries(RequestKind::Pull) || it.carries(ReplyKind::Chunk);
        packets += usize::from(is_of_the_copy);
        if is_of_the_copy && packets % 3 == 0 { Fate::Drop } else { Fate::Deliver }
    });
    await_repair(&mut ring, &[newcomer], 4 * MAX_VALUE_BYTES);
    assert!(ring.events().get(Event::BytesCopied) < 5 * MAX_VALUE_BYTES as u64);
}

/// Restarts a member every two seconds, until `learner` is a full voter. Returns whether that took less than a minute.
fn gets_its_vote_beside_restarts(ring: &mut Scenario, learner: MachineId) -> bool {
    (0..30).any(|_| {
        ring.kill(MachineId(1));
        ring.start(MachineId(1));
        ring.run_for(2 * SECOND);
        let topology = Topology::of(ring);
        let group = topology.group_of("k");
        group.thin_machines().is_empty() && topology.voters(group).contains(&learner)
    })
}

#[test]
fn a_copy_ends_although_views_change_faster_than_a_chunk_travels() {
    let mut ring = ring_of(5, 512 * MIB);
    fill(&mut ring, 4, MAX_VALUE_BYTES);
    ring.destroy(MachineId(2));
    let newcomer = ring.add_machine();
    ring.limit_line(newcomer, BITS_A_SECOND);
    assert!(gets_its_vote_beside_restarts(&mut ring, newcomer), "the copy does not end");
    assert!(ring.bytes_on_line(newcomer) < 5 * MAX_VALUE_BYTES as u64);
}

#[test]
fn a_catch_up_ends_although_views_change_faster_than_a_chunk_travels() {
    let mut ring = ring_of(5, 512 * MIB);
    let absent = MachineId(2);
    ring.kill(absent);
    write(&mut ring, MachineId(0), |attempt| Request::of([largest_put("k", attempt)]));
    ring.limit_line(absent, BITS_A_SECOND);
    ring.start(absent);
    let votes = gets_its_vote_beside_restarts(&mut ring, absent);
    assert!(votes, "the catch-up does not end while another member keeps restarting");
}

/// The absent member is rebooted, so in a group of three it has to copy from the one that keeps restarting too.
#[test]
fn a_long_catch_up_ends_although_one_of_its_sources_keeps_restarting() {
    for replicas in [3, 5] {
        let mut ring = ring_of(replicas, 512 * MIB);
        let absent = MachineId(2);
        ring.crash(absent);
        for key in ["k1", "k2", "k3"] {
            write(&mut ring, MachineId(0), |attempt| Request::of([largest_put(key, attempt)]));
        }
        ring.limit_line(absent, BITS_A_SECOND);
        ring.start(absent);
        ring.run_for(SECOND);
        let votes = gets_its_vote_beside_restarts(&mut ring, absent);
        assert!(votes, "the catch-up does not end while another of {replicas} members keeps restarting");
    }
}

/// One page of its transaction state takes longer than a view lasts.
#[test]
fn a_catch_up_on_the_largest_records_outlasts_changes_of_view() {
    let mut ring = ring_of(5, 512 * MIB);
    keep_records_large(&mut ring);
    let overwrite = |round, attempt| {
        Request::of((0..1000).map(|n| put(&format!("{n:04000}"), format!("{round} {attempt} {n}"))))
    };
    write(&mut ring, MachineId(0), |attempt| overwrite(0, attempt));
    ring.run_for(2 * PROMISE);
    let absent = MachineId(2);
    ring.kill(absent);
    write(&mut ring, MachineId(0), |attempt| overwrite(1, attempt));
    ring.limit_line(absent, BITS_A_SECOND);
    ring.start(absent);
    let votes = gets_its_vote_beside_restarts(&mut ring, absent);
    assert!(votes, "the catch-up does not end while another member keeps restarting");
}

fn largest_put(key: &str, attempt: usize) -> torc_checker::Step {
    put(key, format!("{key} {attempt:03}") + &"v".repeat(MAX_VALUE_BYTES - 1000))
}

fn write_through_a_line_of(bits_a_second: u64, keys: &[&str]) -> bool {
    let mut ring = ring_of(5, 512 * MIB);
    ring.limit_line(MachineId(0), bits_a_second);
    let request = Request::of(keys.iter().map(|key| largest_put(key, 0)));
    matches!(ring.call(MachineId(0), request, PROMISE), Outcome::Answered(_))
}

#[test]
fn the_largest_request_commits_through_a_line_of_100_mbit() {
    assert!(write_through_a_line_of(100_000_000, &["a", "b"]), "the write fails");
}

/// The line can carry its copies in six seconds.
#[test]
fn the_largest_value_commits_through_a_line_of_25_mbit() {
    assert!(write_through_a_line_of(25_000_000, &["a"]), "a large write does not commit through a slow line");
}

/// Demands that machine 0 commits `request` at its first call, and that it then has not sent or got more than `most_bytes`.
fn write_through_the_slowest_line(ring: &mut Scenario, request: Request, most_bytes: usize) {
    ring.limit_line(MachineId(0), BITS_A_SECOND);
    let outcome = ring.call(MachineId(0), request, 6 * PROMISE);
    assert!(matches!(outcome, Outcome::Answered(_)), "a large write does not commit through a slow line");
    ring.run_for(6 * PROMISE);
    ring.settle();
    let sent = ring.bytes_on_line(MachineId(0));
    assert!(sent < most_bytes as u64, "{sent} bytes were sent");
}

/// Its copies take far longer than the managers wait for a commit. Anti-entropy may fetch it for those that get it last.
#[test]
fn the_largest_request_commits_through_a_line_of_10_mbit() {
    let request = Request::of([largest_put("a", 0), largest_put("b", 0)]);
    write_through_the_slowest_line(&mut ring_of(5, 512 * MIB), request, 13 * MAX_VALUE_BYTES);
}

#[test]
fn lost_uploads_are_sent_again_and_no_others() {
    let mut ring = ring_of(5, 512 * MIB);
    let uploads = Rc::new(Cell::new(0));
    let seen = uploads.clone();
    ring.intercept(move |it| {
        let is_upload = it.carries(MessageKind::Upload);
        seen.set(seen.get() + usize::from(is_upload));
        if is_upload && seen.get() <= 3 { Fate::Drop } else { Fate::Deliver }
    });
    write_through_the_slowest_line(&mut ring, Request::of([largest_put("a", 0)]), 7 * MAX_VALUE_BYTES);
    assert_eq!(uploads.get(), 4 + 3);
}

#[test]
fn an_upload_outlasts_changes_of_view() {
    let mut ring = ring_of(5, 512 * MIB);
    ring.limit_line(MachineId(0), BITS_A_SECOND);
    let call = ring.submit(MachineId(0), 0, Request::of([largest_put("a", 0)]), 3 * PROMISE);
    for _ in 0..5 {
        ring.kill(MachineId(1));
        ring.start(MachineId(1));
        ring.run_for(2 * SECOND);
    }
    ring.run_for(2 * PROMISE);
    assert!(
        matches!(ring.outcome(call), Some(Outcome::Answered(_))),
        "a large write does not commit through a slow line"
    );
}

/// The value is too small for an upload, but its copies take longer than a prepare's timer allows.
#[test]
fn a_prepare_is_not_repeated_while_it_is_on_its_way() {
    let mut ring = ring_of(5, 512 * MIB);
    ring.limit_line(MachineId(0), BITS_A_SECOND / 2);
    let prepares = Rc::new(Cell::new(0));
    let seen = prepares.clone();
    ring.intercept(move |it| {
        seen.set(seen.get() + usize::from(it.carries(RequestKind::Prepare)));
        Fate::Deliver
    });
    let outcome = ring.call(MachineId(0), Request::of([put("k", "v".repeat(240 << 10))]), PROMISE);
    assert!(matches!(outcome, Outcome::Answered(_)), "the write fails");
    assert_eq!(prepares.get(), 4);
}

#[test]
fn a_watch_of_the_largest_values_does_not_flood_its_line() {
    let mut ring = ring_of(5, 512 * MIB);
    let revision_of = |ring: &mut Scenario, key| {
        let deadline = ring.now() + PROMISE;
        let written = ring.insist(MachineId(0), deadline, |attempt| Request::of([largest_put(key, attempt)]));
        Timestamp(written.expect("the write should succeed").revision as u64)
    };
    let (mut after, last) = (revision_of(&mut ring, "a"), revision_of(&mut ring, "b"));
    ring.run_for(PROMISE);
    let via = MachineId(4);
    ring.limit_line(via, BITS_A_SECOND);
    while after < last {
        let topic = Topic { range: KeyRange::new("a", "c"), with_previous: false, with_ranges: false };
        ring.follow_unrecorded(via, Follow { topic, position: FollowFrom::After(after) }, 3 * PROMISE);
        ring.run_for(3 * PROMISE);
        (_, after) = ring.next_progress().expect("the watch should advance");
    }
    // Each of the other members may send the value once.
    let sent = ring.bytes_on_line(via);
    assert!(sent < 5 * MAX_VALUE_BYTES as u64, "{sent} bytes were sent");
}

/// Each value takes up the newcomer's bandwidth for 20 s, and the copy outlasts the history.
#[test]
fn a_leave_ends_although_the_pulls_of_its_copy_are_far_apart() {
    let tuning = Tuning { history: 4 * SECOND, max_lateness: 2 * SECOND, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, tuning);
    fill(&mut ring, 3, 300 << 10);
    ring.retune_later_starts(|tuning| tuning.copy_bandwidth = 15 << 10);
    ring.add_machine();
    let leaver = MachineId(2);
    ring.leave(leaver);
    for second in 0..100 {
        write(&mut ring, MachineId(0), |attempt| Request::of([put("a", format!("{second} {attempt}"))]));
        ring.run_for(SECOND);
    }
    assert!(Topology::of(&ring).groups.iter().all(|group| !group.machines().contains(&leaver)));
    ring.judge().unwrap();
}

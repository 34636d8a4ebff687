//! Over a slow line, one answer of a copy takes seconds. That must not be taken for its loss.

use std::time::Duration;

use torc_checker::Request;
use torc_protocol::api::MAX_VALUE_BYTES;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

const BITS_A_SECOND: u64 = 10_000_000;
const MIB: usize = 1 << 20;

fn ring_with_segments_of(bytes: usize) -> Scenario {
    let tuning = Tuning {
        min_segment_bytes: bytes as u64,
        max_segment_bytes: bytes as u64,
        reboot_grace: SECOND,
        site_grace: SECOND,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout::even(3, 3), tuning);
    ring.settle();
    ring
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

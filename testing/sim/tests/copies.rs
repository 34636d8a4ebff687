//! What repair costs: a restart fetches only what it missed, a newcomer keeps to its bandwidth,
//! and wrong suspicion is nearly free.

use std::ops::Range;
use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::{Layout, MachineId, Scenario};

const SECOND: Duration = Duration::from_secs(1);
const KEYS: u64 = 400;
const VALUE_BYTES: u64 = 1000;
const BANDWIDTH: u64 = 20 * VALUE_BYTES;
const VICTIM: MachineId = MachineId(4);

fn key(number: u64) -> String {
    format!("k{number:04}")
}

fn put(number: u64, tag: usize) -> Step {
    let value = format!("{:1$}", format!("{number} {tag}"), VALUE_BYTES as usize);
    Step::Put { key: key(number), value, previous: false }
}

fn write(ring: &mut Scenario, keys: Range<u64>) {
    let deadline = ring.now() + 10 * SECOND;
    let request = |attempt| Request::of(keys.clone().map(|number| put(number, attempt)));
    ring.insist(MachineId(0), deadline, request).expect("the write should succeed in time");
}

/// Every node holds every key, so nothing moves for balance.
fn filled_ring() -> Scenario {
    let tuning = Tuning { copy_bandwidth: BANDWIDTH, chunk_rows: 4, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    write(&mut ring, 0..KEYS);
    ring.settle();
    ring
}

fn copied(ring: &Scenario) -> u64 {
    ring.events().get(Event::BytesCopied)
}

#[test]
fn a_short_restart_copies_only_what_it_missed() {
    const MISSED: u64 = 10;
    let mut ring = filled_ring();
    let before = copied(&ring);
    ring.crash(VICTIM);
    write(&mut ring, KEYS..KEYS + MISSED);
    ring.run_for(2 * SECOND);
    ring.start(VICTIM);
    ring.settle();
    assert_eq!((copied(&ring) - before) / VALUE_BYTES, MISSED);
}

#[test]
fn a_restarted_member_catches_up_although_few_large_writes_outrun_its_bandwidth() {
    let mut ring = filled_ring();
    let mut next_key = KEYS;
    // About three times the bandwidth, in too few commits for the segment to count as busy.
    let mut write_for = |ring: &mut Scenario, span| {
        let end = ring.now() + span;
        while ring.now() < end {
            write(ring, next_key..next_key + 10);
            next_key += 10;
            ring.run_for(SECOND / 10);
        }
    };
    ring.crash(VICTIM);
    write_for(&mut ring, 4 * SECOND);
    ring.start(VICTIM);
    let (before, began) = (copied(&ring), ring.now());
    let votes = |ring: &Scenario| {
        let seats = ring.report(VICTIM).unwrap().seats;
        !seats.is_empty() && seats.iter().all(|seat| seat.voting)
    };
    while ring.now() < began + 30 * SECOND {
        write_for(&mut ring, SECOND / 10);
        let allowed = ((ring.now() - began).as_secs() + 3) * BANDWIDTH;
        assert!(votes(&ring) || copied(&ring) - before < allowed, "the catch-up exceeds its bandwidth");
    }
    assert!(votes(&ring), "it is still behind");
    ring.judge().unwrap();
}

#[test]
fn a_full_copy_waits_while_the_store_purges_and_then_goes_on() {
    let mut ring = filled_ring();
    let newcomer = ring.add_machine_at(1);
    ring.set_purging(newcomer, true);
    ring.destroy(VICTIM);
    // The recent writes, which it needs in order to vote, must not wait.
    let votes =
        |ring: &Scenario| ring.report(newcomer).unwrap().seats.iter().any(|seat| seat.voting && seat.thin);
    assert!(ring.step_until(10 * SECOND, votes), "it has not become a thin voter");
    let before = copied(&ring);
    ring.run_for(90 * SECOND);
    let values = |ring: &Scenario| (copied(ring) - before) / VALUE_BYTES;
    assert!(values(&ring) < KEYS / 10, "{} values were copied", values(&ring));
    write(&mut ring, KEYS..KEYS + 1);

    ring.set_purging(newcomer, false);
    ring.run_for(30 * SECOND);
    assert!(values(&ring) >= KEYS, "only {} values were copied", values(&ring));
    ring.settle();
    ring.judge().unwrap();
}

fn keep_to_the_bandwidth(ring: &mut Scenario) {
    let earlier = copied(ring);
    ring.run_for(5 * SECOND);
    // A chunk may fall just inside either end.
    assert!(copied(ring) - earlier <= 5 * BANDWIDTH + 5 * VALUE_BYTES);
}

#[test]
fn repair_starts_within_seconds_and_keeps_to_the_bandwidth() {
    let mut ring = filled_ring();
    // The writes are too old for a thin copy, which is not paced, and the full one does not wait for a reboot.
    ring.run_for(30 * SECOND);
    ring.retune(|tuning| tuning.reboot_grace = tuning.repair_after);
    let before = copied(&ring);
    let newcomer = ring.add_machine_at(1);
    ring.await_join(newcomer);
    ring.destroy(VICTIM);
    ring.run_for(10 * SECOND);
    assert!(copied(&ring) > before, "the repair should have begun");

    for _ in 0..KEYS * VALUE_BYTES / BANDWIDTH / 5 {
        keep_to_the_bandwidth(&mut ring);
    }
    assert!(copied(&ring) - before >= KEYS * VALUE_BYTES, "the repair should have used its bandwidth");
    ring.settle();
}

#[test]
fn by_default_a_seat_votes_within_seconds_and_is_filled_at_that_pace_after_the_wait_for_a_reboot() {
    let mut ring = filled_ring();
    let newcomer = ring.add_machine_at(1);
    ring.destroy(VICTIM);
    let seat = |ring: &Scenario| ring.report(newcomer).unwrap().seats.into_iter().find(|seat| seat.voting);
    assert!(ring.step_until(10 * SECOND, |ring| seat(ring).is_some()), "the seat has no voter");
    let deadline = ring.now() + Tuning::default().reboot_grace + 30 * SECOND;
    while seat(&ring).is_none_or(|seat| seat.thin) {
        assert!(ring.now() < deadline, "the seat has no full copy");
        keep_to_the_bandwidth(&mut ring);
    }
}

#[test]
fn an_hour_of_wrong_suspicion_costs_few_operations_and_few_bytes() {
    const OPERATIONS: usize = 7200;
    const NODES: usize = 9;
    let tuning = Tuning { suspect_rate: 0.005, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(NODES, 5), tuning);
    write(&mut ring, 0..KEYS);
    ring.settle();
    let (before, mut missed) = (copied(&ring), 0);
    for turn in 1..=OPERATIONS {
        let (number, began) = (turn as u64 * 7 % KEYS, ring.now());
        // The limits are the benchmark's.
        let (step, limit) = match turn % 4 {
            0 => (put(number, 1000 + turn), 350),
            _ => (Step::Read(Read::of(Span::key(&key(number)))), 90),
        };
        let outcome = ring.call(MachineId(turn % NODES), Request::of([step]), Duration::from_millis(limit));
        missed += usize::from(!matches!(outcome, Outcome::Answered(_)));
        let rest = began + SECOND / 2 - ring.now();
        ring.run_for(rest);
    }
    let (moved, suspicions) = (copied(&ring) - before, ring.events().get(Event::Suspected));
    println!("{suspicions} suspicions cost {missed} of {OPERATIONS} operations, and moved {moved} bytes");
    assert!(suspicions > 0 && missed < OPERATIONS / 1000 && moved < 5 * KEYS * VALUE_BYTES / 100);
    ring.judge().unwrap();
}

#[test]
fn anti_entropy_in_small_chunks_keeps_to_the_bandwidth() {
    let tuning = Tuning { copy_bandwidth: BANDWIDTH, chunk_rows: 16, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    ring.settle();
    torc_sim::script::lose(&mut ring, |it| it.to == VICTIM);
    write(&mut ring, KEYS..2 * KEYS);
    ring.run_for(10 * SECOND);
    torc_sim::script::heal(&mut ring);
    let before = copied(&ring);
    ring.run_for(10 * SECOND);
    assert!(copied(&ring) - before < 13 * BANDWIDTH, "anti-entropy exceeds its bandwidth");
}

/// Clients write nearly twice the bandwidth, in batches whose keys lie `stride` apart.
fn leave_beside_writes(stride: u64) {
    for leaver in [1, 3].map(MachineId) {
        let mut ring = filled_ring();
        let site = ring.site(leaver);
        let successor = ring.add_machine_at(site);
        ring.await_join(successor);
        ring.leave(leaver);
        let (deadline, mut next_key) = (ring.now() + 900 * SECOND, KEYS);
        while ring.running().contains(&leaver) {
            assert!(ring.now() < deadline, "the leave of {leaver:?} does not end");
            let tag = ring.now().as_micros() as usize;
            let request = |attempt| Request::of((next_key..next_key + 10).map(|it| put(it, tag + attempt)));
            torc_sim::script::write(&mut ring, MachineId(0), request);
            next_key += stride;
            ring.run_for(SECOND / 4);
        }
        assert!(!ring.machines().contains(&leaver), "{leaver:?} has given up");
    }
}

#[test]
fn a_leaver_waits_for_a_successor_that_overwrites_have_outrun() {
    leave_beside_writes(0);
}

#[test]
fn a_leaver_is_relieved_although_appends_outrun_the_copy() {
    leave_beside_writes(10);
}

//! Leases while some of the segments with their rows or their keys have no majority.

use std::time::Duration;

use torc_checker::Span;
use torc_checker::leases::{Reply, Request};
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

/// Enough for their rows to fill several segments.
const LEASES: i64 = 150;
const LONG: u64 = 100_000;

/// The rows of its idle leases fill several segments, and so do the keys from `a` to `z`.
fn divided_ring(seed: u64) -> Scenario {
    let tuning = Tuning { history: Tuning::default().history, ..small_and_forgetful() };
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(15, 5) }, tuning);
    ring.settle();
    for lease in 1..=LEASES {
        lease_call(&mut ring, MachineId(0), Request::Grant { lease: lease << 8, seconds: LONG });
    }
    write(&mut ring, MachineId(0), filler);
    ring.run_for(60 * SECOND);
    ring.settle();
    ring
}

fn grant_with_key(ring: &mut Scenario, via: MachineId, lease: i64, seconds: u64, key: &str) {
    lease_call(ring, via, Request::Grant { lease, seconds });
    lease_call(ring, via, Request::Put { key: key.into(), value: String::new(), lease });
}

fn exists(ring: &mut Scenario, via: MachineId, key: &str) -> bool {
    match ring.lease_call(via, Request::Scan(Span::new(key, format!("{key}\0"))), PROMISE) {
        Reply::Entries { entries, .. } => !entries.is_empty(),
        other => panic!("a read of {key} gets {other:?}"),
    }
}

/// The bytes of the id must be ASCII.
fn row_of(lease: i64) -> String {
    format!("\0\0lease/{}", String::from_utf8(lease.to_be_bytes().into()).unwrap())
}

/// A ring in which, after `prepare`, a majority of the segment with the key `lost` is paused, but of no segment with one
/// of the keys `spared`. Also gives the paused machines, and one that is not.
fn ring_in_outage(
    prepare: impl Fn(&mut Scenario),
    lost: &str,
    spared: &[&str],
) -> (Scenario, Vec<MachineId>, MachineId) {
    for seed in 1..=20 {
        let mut ring = divided_ring(seed);
        prepare(&mut ring);
        let topology = Topology::of(&ring);
        let members = topology.group_of(lost).machines();
        let chosen = |mask: u32| Vec::from_iter((0..5).filter(|n| mask >> n & 1 == 1).map(|n| members[n]));
        let spares = |paused: &Vec<MachineId>, key: &str| {
            topology.group_of(key).machines().iter().filter(|member| paused.contains(member)).count() < 3
        };
        let mut majorities = (0..32u32).filter(|mask| mask.count_ones() == 3).map(chosen);
        if let Some(paused) = majorities.find(|paused| spared.iter().all(|key| spares(paused, key))) {
            paused.iter().for_each(|&id| ring.pause(id));
            let via = ring.running().into_iter().find(|id| !paused.contains(id)).unwrap();
            return (ring, paused, via);
        }
    }
    panic!("in no ring do these segments have different members");
}

#[test]
fn a_lease_does_not_age_while_its_own_row_is_out_of_reach_but_others_do() {
    const TTL: Duration = Duration::from_secs(10);
    let (cut_off, healthy) = (60 << 8 | 1, 1);
    let prepare = |ring: &mut Scenario| {
        grant_with_key(ring, MachineId(0), cut_off, TTL.as_secs(), "a-cut-off");
        grant_with_key(ring, MachineId(0), healthy, TTL.as_secs(), "a-healthy");
    };
    let spared =
        ["\0\0attached/", &row_of(healthy), "\0\0receipt/", "\0\0renewal/", "a-cut-off", "a-healthy"];
    let (mut ring, paused, via) = ring_in_outage(prepare, &row_of(cut_off), &spared);

    ring.run_for(2 * TTL);
    assert!(!exists(&mut ring, via, "a-healthy"), "a lease whose rows can be reached has not ended");
    paused.into_iter().for_each(|id| ring.resume(id));
    ring.run_for(TTL - SECOND / 2);
    assert!(exists(&mut ring, via, "a-cut-off"), "the outage has counted");
    ring.run_for(TTL);
    assert!(!exists(&mut ring, via, "a-cut-off"));
}

/// The lease is one of too many for all their rows to be read, and the only one of them in its segment.
#[test]
fn a_short_outage_does_not_count_for_the_only_short_lease_of_a_segment() {
    const TTL: Duration = Duration::from_secs(40);
    let (cut_off, highest) = (60 << 8 | 1, 1 << 16);
    let prepare = |ring: &mut Scenario| {
        for lease in (1..=17).chain(highest..highest + 17) {
            lease_call(ring, MachineId(0), Request::Grant { lease, seconds: TTL.as_secs() });
        }
        grant_with_key(ring, MachineId(0), cut_off, TTL.as_secs(), "a");
        ring.run_for(3 * SECOND);
    };
    let spared = [&row_of(1), &row_of(17), &row_of(highest), &row_of(highest + 16), "\0\0renewal/"];
    let (mut ring, paused, via) = ring_in_outage(prepare, &row_of(cut_off), &spared);

    ring.run_for(TTL / 4);
    paused.into_iter().for_each(|id| ring.resume(id));
    ring.run_for(TTL - SECOND / 2);
    assert!(exists(&mut ring, via, "a"), "the outage has counted");
    ring.run_for(TTL / 4);
    assert!(!exists(&mut ring, via, "a"));
}

#[test]
fn leases_whose_keys_are_out_of_reach_do_not_hold_up_the_end_of_others() {
    let stuck = (1..=100).map(|lease| (lease, format!("m31/{lease}")));
    let prepare = |ring: &mut Scenario| {
        for (lease, key) in stuck.clone() {
            grant_with_key(ring, MachineId(0), lease, 60, &key);
        }
        ring.run_for(30 * SECOND);
    };
    // The lease that is to end on time has its rows beside these.
    let (lease, attachment) = (101, "\0\0attached/\0\0\0\0\0\0\0\x65");
    let spared = [attachment, &row_of(lease), "\0\0receipt/", "\0\0renewal/", "a"];
    let (mut ring, paused, via) = ring_in_outage(prepare, "m31/50", &spared);

    ring.run_for(60 * SECOND);
    grant_with_key(&mut ring, via, lease, 3, "a");
    ring.run_for(5 * SECOND);
    assert!(!exists(&mut ring, via, "a"), "an unrelated lease has not ended");
    paused.into_iter().for_each(|id| ring.resume(id));
    ring.run_for(90 * SECOND);
    assert!(!stuck.into_iter().any(|(_, key)| exists(&mut ring, via, &key)));
}

fn take_three_keys_for_many(ring: &mut Scenario) {
    ring.lease_settings.keys_per_commit = 2;
    ring.machines().into_iter().for_each(|id| ring.kill(id));
    ring.machines().into_iter().for_each(|id| ring.start(id));
    ring.settle();
}

#[test]
fn large_leases_whose_keys_are_out_of_reach_do_not_hold_up_the_end_of_other_large_ones() {
    let grant_large = |ring: &mut Scenario, via, lease, seconds, first: &str| {
        grant_with_key(ring, via, lease, seconds, first);
        for key in (0..3).map(|key| format!("{}/{lease}/{key}", &first[..1])) {
            lease_call(ring, via, Request::Put { key, value: String::new(), lease });
        }
    };
    let prepare = |ring: &mut Scenario| {
        take_three_keys_for_many(ring);
        (1..=60).for_each(|lease| grant_large(ring, MachineId(0), lease, 60, &format!("m31/{lease}")));
        ring.run_for(30 * SECOND);
    };
    let spared = ["\0\0attached/\0\0\0\0\0\0\0\x65", &row_of(101), "\0\0receipt/", "\0\0renewal/", "a"];
    let (mut ring, _, via) = ring_in_outage(prepare, "m31/30", &spared);
    let ends_in_time = |ring: &mut Scenario| {
        grant_large(ring, via, 101, 3, "a");
        ring.run_for(15 * SECOND);
        !exists(ring, via, "a")
    };
    assert!(ends_in_time(&mut ring), "it is late even before the others are due");
    ring.run_for(25 * SECOND);
    assert!((0..8).all(|_| ends_in_time(&mut ring)), "an unrelated large lease has not ended");
}

#[test]
fn renewals_that_were_not_read_keep_the_leases_of_every_segment() {
    let (mut ring, via) = (divided_ring(1), MachineId(0));
    let leases = [(1, "a"), (60 << 8 | 1, "b"), (1 << 16, "c")];
    leases.iter().for_each(|&(lease, key)| grant_with_key(&mut ring, via, lease, 5, key));
    for _ in 0..10 {
        ring.lease_call(via, Request::Renew { lease: 0 }, SECOND);
        ring.run_for(SECOND);
    }
    assert_eq!(leases.map(|(_, key)| exists(&mut ring, via, key)), [true; 3]);
    ring.run_for(6 * SECOND);
    assert_eq!(leases.map(|(_, key)| exists(&mut ring, via, key)), [false; 3]);
}

#[test]
fn a_healthy_key_of_a_large_lease_is_written_while_another_is_out_of_reach() {
    let prepare = |ring: &mut Scenario| {
        take_three_keys_for_many(ring);
        grant_with_key(ring, MachineId(0), 1, 10, "m31/1");
        for key in ["a", "aa", "ab"] {
            lease_call(ring, MachineId(0), Request::Put { key: key.into(), value: String::new(), lease: 1 });
        }
    };
    let spared = ["\0\0attached/", &row_of(1), "\0\0receipt/", "\0\0renewal/", "a", "ab"];
    let (mut ring, paused, via) = ring_in_outage(prepare, "m31/1", &spared);
    ring.run_for(20 * SECOND);
    let put = Request::Put { key: "ab".into(), value: String::new(), lease: 0 };
    assert!(matches!(ring.lease_call(via, put, SECOND), Reply::Done { .. }), "the shield has stayed");
    paused.into_iter().for_each(|id| ring.resume(id));
    ring.run_for(PROMISE);
    assert_eq!(["a", "ab", "m31/1"].map(|key| exists(&mut ring, via, key)), [false, true, false]);
}

//! The ring evens out its own load, copies little to do so, and then holds still.

use std::time::Duration;

use torc_checker::{Outcome, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::keys::KeyRange;
use torc_protocol::room::{Room, Space};
use torc_sim::{Layout, Lookups, MachineId, Reading, Scenario, Topology, Trial, Workload};

const NODES: usize = 25;
const MINUTE: Duration = Duration::from_secs(60);

fn loaded(workload: Workload, tuning: Tuning) -> Trial {
    let mut trial = Trial::new(1, NODES, workload, tuning);
    trial.load();
    trial
}

/// The reading after a minute without traffic, once another minute has shown that nothing moves any more.
fn when_stable(trial: &mut Trial) -> Reading {
    trial.idle(MINUTE);
    let reading = trial.reading();
    trial.idle(MINUTE);
    assert_eq!(trial.reading().moves, reading.moves, "still moving");
    reading
}

#[test]
fn skewed_keys_and_a_sorted_import_spread_while_they_load() {
    for workload in [Workload::Skewed, Workload::Import] {
        let mut trial = loaded(workload, Trial::tuning(NODES));
        assert!(trial.reading().peak_bytes < 3.0, "{:?}", trial.reading());
        let end = when_stable(&mut trial);
        assert!(end.peak_bytes < 1.5 && end.copied < 2.0 && end.spares == 0, "{end:?}");
    }
}

#[test]
fn a_busy_range_is_spread_within_a_minute() {
    let mut trial = loaded(Workload::HotRange, Trial::tuning(NODES));
    trial.idle(MINUTE);
    trial.serve(MINUTE);
    let end = trial.reading();
    assert!(end.peak_work < 2.0 && end.unanswered == 0, "{end:?}");
}

#[test]
fn a_busy_node_takes_a_seat_only_from_a_far_busier_one() {
    let mut trial = loaded(Workload::HotRange, Trial::tuning(NODES));
    let moves_before = when_stable(&mut trial).moves;
    trial.ring.running().into_iter().for_each(|node| trial.ring.set_cpu_share(node, 0.65));
    trial.serve(MINUTE / 2);
    let moves_among_equals = trial.reading().moves - moves_before;
    let mean_work = trial.reports().iter().map(|report| report.ops_per_second).sum::<u64>() / NODES as u64;
    for node in trial.ring.running() {
        if trial.ring.report(node).is_some_and(|report| report.ops_per_second > mean_work) {
            trial.ring.set_cpu_share(node, 0.95);
        }
    }
    trial.serve(MINUTE / 2);
    let all_moves = trial.reading().moves - moves_before;
    assert!(4 * moves_among_equals < all_moves, "{moves_among_equals} of {all_moves}");
}

#[test]
fn a_tail_stays_in_one_segment_on_nodes_that_shed_the_rest() {
    let mut trial = loaded(Workload::HotTail, Trial::tuning(NODES));
    trial.idle(MINUTE);
    trial.serve(MINUTE / 4);
    let before = Topology::of(&trial.ring).group_of("recent/9").members.clone();
    trial.serve(MINUTE / 2);
    let topology = Topology::of(&trial.ring);
    let tail = topology.group_of("recent/9");
    assert!(tail.range.covers(&KeyRange::new("recent/0000", "recent0")), "{tail:?}");
    assert_eq!(tail.members, before);
    let hosts = trial.reports().into_iter().filter(|report| tail.members.contains(&report.peer));
    assert!(hosts.map(|report| report.seats.len()).sum::<usize>() <= 2 * tail.members.len());
}

#[test]
fn a_newcomer_takes_half_of_a_heavy_node_in_one_go() {
    let mut trial = loaded(Workload::Skewed, Trial::tuning(NODES));
    let before = when_stable(&mut trial);
    let mean = trial.reports().iter().map(|report| report.bytes).sum::<u64>() / NODES as u64;
    let newcomer = trial.ring.add_machine();
    trial.idle(MINUTE / 4);
    assert!(trial.ring.report(newcomer).is_some_and(|report| report.bytes > mean * 2 / 5));
    let after = when_stable(&mut trial);
    assert!(after.copied - before.copied < 2.0 / NODES as f64, "{before:?} {after:?}");
}

#[test]
fn nodes_keep_within_their_disks_even_if_that_leaves_the_work_uneven() {
    let max_bytes = 1700 << 10;
    let mut trial = loaded(Workload::HotRange, Tuning { max_bytes, ..Trial::tuning(NODES) });
    trial.idle(MINUTE);
    for _ in 0..12 {
        trial.serve(MINUTE / 12);
        assert!(trial.reports().iter().all(|report| report.bytes <= max_bytes), "{:?}", trial.reading());
    }
}

/// Returns what the fullest node has held, in percent of its quota.
fn fill_and_empty(seed: u64) -> u64 {
    const VALUE_BYTES: u64 = 1000;
    const NODES: usize = 9;
    let max_bytes = 200 * VALUE_BYTES;
    let tuning =
        Tuning { max_bytes, sample_bytes: 1, min_segment_bytes: 4 * VALUE_BYTES, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout::even(NODES, 5), tuning);
    let call = |ring: &mut Scenario, step| {
        ring.run_for(Duration::from_millis(100));
        matches!(ring.call(MachineId(0), Request::of([step]), MINUTE), Outcome::Answered(_))
    };
    let put = |number: u64| {
        let (key, value) =
            (format!("{:03}", number * 389 % 1000), format!("{number:0$}", VALUE_BYTES as usize));
        Step::Put { key, value, previous: false }
    };
    let written = (0..600).filter(|&number| call(&mut ring, put(number))).count() as u64;
    assert!(5 * written * VALUE_BYTES > NODES as u64 * max_bytes * 3 / 4, "only {written} fitted");
    let fullest = ring.running().into_iter().filter_map(|id| Some(ring.report(id)?.bytes)).max();

    assert!(call(&mut ring, Step::Delete(Span::new("0", "a"))));
    ring.run_for(MINUTE / 30);
    assert!(call(&mut ring, put(600)));
    ring.judge().unwrap();
    100 * fullest.unwrap() / max_bytes
}

#[test]
fn a_full_ring_refuses_writes_until_something_is_deleted() {
    let percents = Vec::from_iter((1..=12).map(fill_and_empty));
    println!("{percents:?}");
    assert!(percents.iter().all(|&percent| percent < 110));
}

#[test]
fn one_small_node_that_is_a_whole_site_refuses_no_write_and_gives_seats_away() {
    const QUOTA: u64 = 50_000;
    let tuning =
        Tuning { sample_bytes: 1, min_segment_bytes: 4000, max_segment_bytes: 8000, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0, 1], ..Layout::even(8, 5) }, tuning);
    ring.retune_later_starts(|tuning| tuning.max_bytes = QUOTA);
    let small = ring.add_machine_at(2);
    ring.settle();
    for number in 0..200 {
        ring.run_for(Duration::from_millis(100));
        let step = Step::Put {
            key: format!("{:03}", number * 389 % 1000),
            value: format!("{number:1000}"),
            previous: false,
        };
        let outcome = ring.call(MachineId(0), Request::of([step]), MINUTE);
        assert!(matches!(outcome, Outcome::Answered(_)), "write {number}: {outcome:?}");
    }
    ring.run_for(MINUTE);
    let copied = ring.events().get(torc_protocol::events::Event::BytesCopied);
    ring.run_for(MINUTE);
    assert_eq!(ring.events().get(torc_protocol::events::Event::BytesCopied), copied, "seats go to and fro");
    let bytes = ring.report(small).unwrap().bytes;
    assert!((QUOTA / 2..=QUOTA).contains(&bytes), "it holds {bytes} bytes");
    ring.judge().unwrap();
}

/// A read of a waiter's key empties the row that attaches it to its lease.
#[test]
fn a_full_ring_lets_a_waiters_key_be_pinned() {
    let tuning = Tuning { max_bytes: 5000, sample_bytes: 1, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    let mut put = |key: &str, bytes: usize| {
        ring.run_for(MINUTE / 30);
        let step = Step::Put { key: key.into(), value: "x".repeat(bytes), previous: false };
        matches!(ring.call(MachineId(0), Request::of([step]), MINUTE), Outcome::Answered(_))
    };
    let (row, other) = ("\0\0attached/waiter", "\0\0attached/other");
    assert!(put(row, 17) && put("filler", 10_000));
    assert!(!put(row, 25) && !put(other, 0));
    assert!(put(row, 0), "the read is refused");
}

/// Whether a ring that is beyond its quota, and has so much `space` on its disks, takes a delete with a large receipt.
fn takes_a_large_receipt(space: Space, also_puts: bool) -> bool {
    let tuning = Tuning { max_bytes: 5000, sample_bytes: 1, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    let put = |key: &str| Step::Put { key: key.into(), value: "x".repeat(20_000), previous: false };
    let is_taken = |ring: &mut Scenario, steps: Vec<Step>| {
        ring.run_for(MINUTE / 30);
        matches!(ring.call(MachineId(0), Request::of(steps), MINUTE), Outcome::Answered(_))
    };
    assert!(is_taken(&mut ring, vec![put("filler")]));
    ring.running().into_iter().for_each(|id| ring.set_room(id, Room { spare: 0, space }));
    let mut steps = vec![put("\0\0receipt/lease-idjob"), Step::Delete(Span::key("filler"))];
    steps.extend(also_puts.then(|| put("more")));
    is_taken(&mut ring, steps)
}

#[test]
fn a_full_ring_takes_the_receipt_of_a_large_answer() {
    assert!(takes_a_large_receipt(Space::Enough, false), "a named delete is refused");
    assert!(!takes_a_large_receipt(Space::Enough, true));
}

/// An open bug: a delete frees no room before the history ends, so its receipt could use up the reserve.
#[test]
#[should_panic(expected = "a named delete is refused")]
fn full_disks_take_a_named_delete_with_a_large_answer() {
    assert!(takes_a_large_receipt(Space::Scarce, false), "a named delete is refused");
}

#[test]
fn no_large_receipt_takes_from_the_reserve_of_a_disk() {
    assert!(!takes_a_large_receipt(Space::Low, false));
}

#[test]
fn lookups_take_few_hops_however_skewed_the_keys() {
    let lookups = Lookups::rounds(1, 64).next().unwrap();
    assert!(lookups.spares == 0 && lookups.by_hops.iter().sum::<u64>() > 20, "{lookups}");
    assert!(lookups.mean_hops() <= 4.5 && lookups.most_hops() <= 8, "{lookups}");
    assert_eq!(lookups.unanswered, 0, "{lookups}");
    assert!(lookups.warm_lookups_per_read < 0.01, "{lookups}");
}

/// As on a machine with far more nodes than cores.
#[test]
fn idle_nodes_whose_timers_are_often_late_take_seats() {
    let mut trial = Trial::new(1, NODES, Workload::Skewed, Trial::tuning(NODES));
    trial.load();
    trial.idle(MINUTE);
    let newcomers = [(); 3].map(|()| trial.ring.add_machine());
    for _ in 0..15 {
        for node in newcomers {
            trial.ring.overload(node, Duration::from_millis(60), MINUTE / 24);
        }
        trial.idle(MINUTE / 15);
    }
    let bytes = |node| trial.ring.report(node).map_or(0, |report| report.bytes);
    let mean = trial.ring.running().into_iter().map(bytes).sum::<u64>() / NODES as u64;
    assert!(
        newcomers.into_iter().all(|node| bytes(node) > mean * 2 / 5),
        "{:?} of {mean}",
        newcomers.map(bytes)
    );
}

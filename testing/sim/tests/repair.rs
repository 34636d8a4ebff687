//! How a ring shares out a large repair: many successors at once, the weakest groups first, and no source
//! beyond its bandwidth.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Request, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::{Fate, Group, Layout, MachineId, Scenario, Topology, script};

const SECOND: Duration = Duration::from_secs(1);
const KEYS: u64 = 800;
const VALUE_BYTES: u64 = 1000;
const BANDWIDTH: u64 = 10 * VALUE_BYTES;
const VICTIM: MachineId = MachineId(4);

/// Each segment takes seconds to copy. All is at one site, so that any node may be a successor.
fn filled_ring(nodes: usize) -> Scenario {
    filled_ring_of(nodes, 6 * BANDWIDTH)
}

fn filled_ring_of(nodes: usize, segment_bytes: u64) -> Scenario {
    let tuning = Tuning {
        copy_bandwidth: BANDWIDTH,
        // These tests are about the copies themselves, and not about the wait for a reboot.
        reboot_grace: Duration::ZERO,
        chunk_rows: 1,
        sample_bytes: VALUE_BYTES,
        min_segment_bytes: segment_bytes,
        max_segment_bytes: segment_bytes,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(nodes, 5) }, tuning);
    let put = |number, attempt| {
        let value = format!("{:1$}", format!("{number} {attempt}"), VALUE_BYTES as usize);
        Step::Put { key: format!("k{number:04}"), value, previous: false }
    };
    let deadline = ring.now() + 10 * SECOND;
    let request = |attempt| Request::of((0..KEYS).map(|number| put(number, attempt)));
    ring.insist(MachineId(0), deadline, request).expect("the write should succeed in time");
    // Balance is slow at this bandwidth.
    ring.run_for(1200 * SECOND);
    ring.settle();
    ring
}

/// Every group loses a member, and eight empty nodes stand by.
fn ring_with_many_successors() -> Scenario {
    let mut ring = filled_ring(5);
    ring.destroy(VICTIM);
    (0..8).for_each(|_| _ = ring.add_machine());
    ring
}

/// The bytes that are copied in `span`, and how many nodes fetch them, while only `sources` can be asked.
fn watch_copies(ring: &mut Scenario, sources: Vec<MachineId>, span: Duration) -> (u64, usize) {
    let successors = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = successors.clone();
    ring.intercept(move |envelope| {
        if envelope.carries(ReplyKind::Chunk) && envelope.to > VICTIM {
            seen.borrow_mut().insert(envelope.to);
        }
        if envelope.carries(RequestKind::Pull) && !sources.contains(&envelope.to) {
            Fate::Drop
        } else {
            Fate::Deliver
        }
    });
    let before = ring.events().get(Event::BytesCopied);
    // A thin member gets chunks in its catch-up too, but those have none of the bulk.
    let mut copiers = BTreeSet::new();
    let end = ring.now() + span;
    while ring.now() < end {
        ring.run_for(SECOND / 10);
        for node in successors.take() {
            if ring.report(node).is_some_and(|report| !report.copies.is_empty()) {
                copiers.insert(node);
            }
        }
    }
    (ring.events().get(Event::BytesCopied) - before, copiers.len())
}

#[test]
fn large_segments_are_copied_to_several_successors_at_once() {
    let mut ring = ring_with_many_successors();
    ring.run_for(8 * SECOND);
    let sources = ring.running();
    let (bytes, successors) = watch_copies(&mut ring, sources, 2 * SECOND);
    assert!(successors >= 4, "only {successors} successors are copying");
    assert!(bytes > 2 * 2 * BANDWIDTH, "{bytes} bytes are no more than two successors could fetch");
}

#[test]
fn a_source_keeps_to_its_bandwidth_however_many_copy_from_it() {
    const SECONDS: u64 = 30;
    let mut ring = ring_with_many_successors();
    let groups = Topology::of(&ring).groups.len() as u64;
    let source = vec![MachineId(0)];
    watch_copies(&mut ring, source.clone(), 15 * SECOND);
    let (bytes, successors) = watch_copies(&mut ring, source, Duration::from_secs(SECONDS));
    assert!(successors >= 4, "only {successors} successors are copying");
    assert!(bytes > SECONDS * BANDWIDTH / 2, "{bytes} bytes do not put the limit to the test");
    // Each copy gets its first chunk before it is throttled.
    assert!(bytes <= SECONDS * BANDWIDTH + groups * VALUE_BYTES, "{bytes} bytes are over the limit");
}

#[test]
fn each_successor_repairs_its_weakest_groups_first() {
    let mut ring = filled_ring(8);
    let mut groups = Topology::of(&ring).groups;
    let strength = |group: &Group, dead: [MachineId; 2]| {
        group.holding_machines().into_iter().filter(|member| !dead.contains(member)).count()
    };
    // The two whose loss leaves the most even mix of groups with three and with four members.
    let pairs = (0..8).flat_map(|a| (0..a).map(move |b| [MachineId(a), MachineId(b)]));
    let left_with = |members, dead| groups.iter().filter(|group| strength(group, dead) == members).count();
    let dead = pairs.max_by_key(|&dead| left_with(3, dead).min(left_with(4, dead))).unwrap();
    dead.into_iter().for_each(|node| ring.destroy(node));

    // For each successor, the strength of the groups that it joins, in that order.
    let mut joined = BTreeMap::<MachineId, Vec<usize>>::new();
    let repaired = ring.await_that(300 * SECOND, |world| {
        let topology = Topology::of(world);
        for group in groups.iter_mut().filter(|group| strength(group, dead) < 5) {
            let next = topology.groups.iter().find(|next| next.range.contains(&group.range.start)).unwrap();
            for successor in
                next.holding_machines().into_iter().filter(|node| !group.holding_machines().contains(node))
            {
                joined.entry(successor).or_default().push(strength(group, dead));
            }
            *group = next.clone();
        }
        let weak = groups.iter().find(|group| strength(group, dead) < 5);
        weak.map_or(Ok(()), |group| Err(format!("not repaired: {group}")))
    });
    repaired.unwrap();
    assert!(
        joined.values().any(|order| order.contains(&3) && order.contains(&4)),
        "no successor had a choice"
    );
    assert!(joined.values().all(|order| order.is_sorted()), "{joined:?}");
}

#[test]
fn a_lone_successor_takes_more_segments_than_it_can_copy_at_once_and_copies_each_once() {
    const SECONDS: u64 = KEYS * VALUE_BYTES / BANDWIDTH;
    let mut ring = filled_ring_of(5, 2 * BANDWIDTH);
    assert!(Topology::of(&ring).groups.len() > 40);
    let before = ring.events().get(Event::BytesCopied);
    ring.destroy(VICTIM);
    ring.add_machine();
    let repaired = ring.await_that(Duration::from_secs(SECONDS * 10 / 7 + 10), |world| {
        let topology = Topology::of(world);
        topology.groups.iter().try_for_each(|group| topology.demand_replicas(group, 5))
    });
    repaired.unwrap();
    assert!(ring.events().get(Event::BytesCopied) - before < KEYS * VALUE_BYTES * 11 / 10);
}

#[test]
fn a_newcomer_takes_the_seats_of_a_dead_node_so_that_its_data_moves_once() {
    let mut ring = filled_ring(10);
    let lost = ring.report(VICTIM).unwrap().bytes;
    let before = ring.events().get(Event::BytesCopied);
    let newcomer = ring.add_machine();
    ring.run_for(SECOND);
    ring.destroy(VICTIM);
    ring.run_for(600 * SECOND);
    ring.settle();
    let copied = ring.events().get(Event::BytesCopied) - before;
    println!("{copied} bytes were copied for {lost}");
    assert!(copied < lost * 5 / 4, "{copied} bytes were copied for {lost}");
    assert!(ring.report(newcomer).unwrap().bytes > lost / 2);
}

#[test]
fn a_node_that_is_slow_with_more_than_a_third_of_a_share_keeps_what_it_can_carry() {
    let mut ring = filled_ring_of(8, 2 * BANDWIDTH);
    ring.use_tcp();
    let share = 5 * KEYS * VALUE_BYTES / 8;
    let mut slow_seconds = 0;
    for second in 0..900 {
        let bytes = ring.report(VICTIM).unwrap().bytes;
        if bytes > share / 3 {
            ring.overload(VICTIM, Duration::from_millis(60), SECOND);
            slow_seconds += usize::from(second >= 300);
        }
        assert!(second < 300 || (share / 20..share / 2).contains(&bytes), "{bytes} bytes after {second} s");
        for (number, via) in ring.running().into_iter().cycle().take(16).enumerate() {
            let key = format!("k{:04}", (second + 50 * number as u64) % KEYS);
            ring.submit(via, 0, Request::of([script::get(&key)]), SECOND);
            ring.run_for(SECOND / 16);
        }
    }
    assert!(slow_seconds < 150, "it was slow for {slow_seconds} s");
    assert!(ring.events().get(Event::FellSick) <= 1);
}

/// To scale: more commits in a round trip between sites than a chunk has rows, as at the tail of a busy listing.
#[test]
fn a_newcomer_catches_up_with_a_segment_that_commits_all_the_time() {
    const COMMITS_PER_SECOND: u32 = 200;
    let tuning = Tuning { chunk_rows: 4, light_work: 1 << 20, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    ring.settle();
    ring.add_machine_at(2);
    ring.destroy(VICTIM);
    for number in 0..30 * COMMITS_PER_SECOND {
        let put = Step::Put { key: format!("k{number:05}"), value: number.to_string(), previous: false };
        ring.submit(MachineId(0), number as usize, Request::of([put]), SECOND);
        ring.run_for(SECOND / COMMITS_PER_SECOND);
    }
    let topology = Topology::of(&ring);
    assert_eq!(topology.demand_replicas(topology.group_of("k"), 5), Ok(()));
}

/// Hundreds of tiny segments, with the same five members.
fn fragmented_ring() -> Scenario {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 128, max_segment_bytes: 128, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(5, 5) }, tuning);
    for batch in 0..8 {
        let row = |attempt, n| script::put(&format!("k{batch}/{n}"), format!("{attempt} {batch} {n:070}"));
        script::write(&mut ring, MachineId(0), |attempt| Request::of((0..40).map(|n| row(attempt, n))));
    }
    assert!(ring.settle().groups.len() > 250);
    ring
}

/// How long it takes until every segment has five full copies, while `readers` serve clients.
fn time_to_be_whole(ring: &mut Scenario, readers: &[MachineId]) -> Duration {
    let began = ring.now();
    loop {
        for _ in 0..50 {
            for &via in readers {
                ring.submit(via, 0, Request::of([script::get("k0/0")]), SECOND);
            }
            ring.run_for(SECOND / 50);
        }
        let topology = Topology::of(ring);
        let is_whole = topology.groups.iter().all(|group| topology.demand_replicas(group, 5).is_ok());
        if is_whole || ring.now() > began + 100 * SECOND {
            return ring.now() - began;
        }
    }
}

#[test]
fn hundreds_of_small_segments_are_repaired_within_seconds() {
    let mut ring = fragmented_ring();
    ring.destroy(VICTIM);
    ring.add_machine();
    let took = time_to_be_whole(&mut ring, &[]);
    assert!(took <= 15 * SECOND, "{took:?}");
}

#[test]
fn a_holder_has_hundreds_of_seats_back_in_a_quarter_of_a_minute_while_clients_are_served() {
    let mut ring = fragmented_ring();
    ring.pause(VICTIM);
    ring.add_machine();
    ring.run_for(4 * SECOND);
    assert!(Topology::of(&ring).groups.iter().all(|group| !group.thin_machines().is_empty()));
    ring.resume(VICTIM);
    let took = time_to_be_whole(&mut ring, &[0, 1, 2, 3].map(MachineId));
    assert!(took <= 15 * SECOND, "{took:?}");
}

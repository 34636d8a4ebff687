//! The end of a busy listing is read on time while a member is behind or slow or the sequencer dies, and none of that lasts.

use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{Lane, ReplyKind, RequestKind};
use torc_sim::script::{SECOND, lose, put};
use torc_sim::{CallId, Layout, MachineId, Processor, Scenario, Topology};

const STEP: Duration = Duration::from_millis(4);

/// Each node in turn appends, and reads the newest page. Returns the reads.
fn traffic(ring: &mut Scenario, span: Duration) -> Vec<CallId> {
    let newest = Read { limit: Some(5), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
    let mut pages = Vec::new();
    for _ in 0..span.as_micros() / STEP.as_micros() {
        let (step, nodes) = ((ring.now().as_micros() / STEP.as_micros()) as usize, ring.running());
        let (via, key) = (nodes[step % nodes.len()], format!("tail/{step:09}"));
        ring.submit(via, 2 * step, Request::of([put(&key, key.clone())]), 5 * SECOND);
        pages.push(ring.submit(via, 2 * step + 1, Request::of([Step::Read(newest.clone())]), 5 * SECOND));
        ring.run_for(STEP);
    }
    pages
}

fn busy_ring(tuning: Tuning) -> Scenario {
    busy_ring_of(15, tuning)
}

fn busy_ring_of(nodes: usize, tuning: Tuning) -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(nodes, 5), tuning);
    ring.settle();
    ring.ignore_invariants();
    ring.keep_packets_in_order();
    ring
}

fn members(ring: &Scenario) -> Vec<MachineId> {
    Topology::of(ring).group_of("tail/9").machines()
}

fn voters(ring: &Scenario) -> Vec<MachineId> {
    let topology = Topology::of(ring);
    topology.voters(topology.group_of("tail/9")).into_iter().collect()
}

fn member_at(ring: &Scenario, site: u8) -> MachineId {
    members(ring).into_iter().find(|&id| ring.site(id) == site).expect("each site has a member")
}

fn traffic_until(ring: &mut Scenario, time_limit: Duration, is_done: impl Fn(&Scenario) -> bool) {
    let deadline = ring.now() + time_limit;
    while !is_done(ring) {
        assert!(ring.now() < deadline, "{:?} of {:?} vote", voters(ring), members(ring));
        traffic(ring, STEP);
    }
}

#[test]
fn a_learner_at_the_central_site_costs_a_shared_page_no_second_trip() {
    let mut ring = busy_ring(Tuning::default());
    traffic(&mut ring, 8 * SECOND);
    let learner = member_at(&ring, 0);
    lose(&mut ring, move |packet| packet.from == learner && packet.carries(RequestKind::Pull));
    ring.kill(learner);
    ring.start(learner);
    traffic(&mut ring, 3 * SECOND);
    let pages = traffic(&mut ring, SECOND);
    traffic(&mut ring, SECOND);
    assert!(members(&ring).contains(&learner) && !voters(&ring).contains(&learner));
    // The longest trip by way of the sequencer takes up to 90 ms here.
    let is_slow = |&&call: &&CallId| ring.time_to_answer(call).is_none_or(|took| took > SECOND / 8);
    let slow = pages.iter().filter(is_slow).count();
    assert!(slow < pages.len() / 10, "{slow} of {}", pages.len());
}

/// On a noisy network, the connection for copies may bring rows no faster than they are written.
#[test]
fn a_returned_member_gets_its_vote_although_copies_stand_still() {
    let mut ring = busy_ring(Tuning { light_work: 100, chunk_bytes: 1 << 10, ..Tuning::default() });
    traffic(&mut ring, 8 * SECOND);
    let holder = member_at(&ring, 1);
    ring.pause(holder);
    traffic_until(&mut ring, 4 * SECOND, |ring| !members(ring).contains(&holder));
    traffic(&mut ring, SECOND);
    ring.resume(holder);
    traffic_until(&mut ring, 15 * SECOND, |ring| members(ring).contains(&holder));
    assert!(!voters(&ring).contains(&holder));
    lose(&mut ring, |packet| packet.lane == Lane::Copy);
    traffic_until(&mut ring, 3 * SECOND, |ring| voters(ring).contains(&holder));
}

fn starve_until_it_has_left(ring: &mut Scenario, member: MachineId) {
    ring.overload(member, Duration::from_millis(60), 30 * SECOND);
    traffic_until(ring, 25 * SECOND, |ring| !members(ring).contains(&member));
    assert_eq!(ring.events().get(Event::FellSick), 0);
}

#[test]
fn a_tail_leaves_a_starved_member_that_is_too_busy_to_be_called_slow() {
    let mut ring = busy_ring(Tuning { sick_after: 30 * SECOND, ..Tuning::default() });
    traffic(&mut ring, 3 * SECOND);
    members(&ring).into_iter().for_each(|member| ring.set_cpu_share(member, 0.7));
    let starved = member_at(&ring, 1);
    starve_until_it_has_left(&mut ring, starved);
}

#[test]
fn a_tail_leaves_a_starved_member_while_a_site_is_lost() {
    let mut ring = busy_ring(Tuning { sick_after: 30 * SECOND, ..Tuning::default() });
    traffic(&mut ring, 3 * SECOND);
    let starved = member_at(&ring, 1);
    for id in ring.running() {
        if ring.site(id) == 2 {
            ring.crash(id);
        }
    }
    traffic(&mut ring, 3 * SECOND);
    starve_until_it_has_left(&mut ring, starved);
}

fn sequencer(ring: &Scenario) -> MachineId {
    Topology::of(ring).sequencer().expect("a settled ring has one")
}

#[test]
fn a_writer_that_is_still_locking_under_a_dead_sequencer_holds_no_page_up() {
    let mut ring = busy_ring(Tuning::default());
    traffic(&mut ring, 8 * SECOND);
    let (dead, members) = (sequencer(&ring), members(&ring));
    let writer = ring.running().into_iter().rfind(|id| *id != dead && !members.contains(id)).unwrap();
    lose(&mut ring, move |packet| packet.to == writer && packet.carries(ReplyKind::Prepared));
    traffic(&mut ring, SECOND / 10);
    ring.crash(dead);
    traffic(&mut ring, SECOND * 3 / 4);
    let pages = traffic(&mut ring, SECOND / 4);
    traffic(&mut ring, SECOND / 4);
    let waiting = pages.iter().filter(|&&call| ring.time_to_answer(call).is_none()).count();
    assert!(waiting < pages.len() / 10, "{waiting} of {}", pages.len());
}

#[test]
fn a_node_asks_a_silent_sequencer_for_no_more_stamps_once_one_is_overdue() {
    let mut ring = busy_ring(Tuning::default());
    traffic(&mut ring, 8 * SECOND);
    ring.run_for(SECOND / 4);
    let dead = sequencer(&ring);
    let writer =
        ring.running().into_iter().rfind(|&id| id != dead && ring.site(id) == ring.site(dead)).unwrap();
    let before = ring.events().get(Event::SequencerMissed);
    ring.crash(dead);
    let write = |number| {
        ring.run_for(STEP);
        ring.submit(writer, number, Request::of([put(&format!("tail/z{number}"), "last")]), 5 * SECOND)
    };
    let writes = Vec::from_iter((0..100).map(write));
    ring.run_for(SECOND);
    assert!(writes.iter().all(|&call| matches!(ring.outcome(call), Some(Outcome::Answered(_)))));
    // Those of about 190 ms would need a recovery otherwise.
    let recovered = ring.events().get(Event::SequencerMissed) - before;
    assert!((1..25).contains(&recovered), "{recovered}");
}

/// Nodes that hold a share each of so many rows of 50 KB.
fn full_ring(nodes: usize, rows: usize, light_work: u64) -> Scenario {
    let sizes = Tuning {
        sample_bytes: 1000,
        min_segment_bytes: 100_000,
        max_segment_bytes: 1 << 20,
        ..Tuning::default()
    };
    let mut ring = busy_ring_of(nodes, Tuning { light_work, ..sizes });
    for number in 0..rows {
        let row = put(&format!("row/{:04}", number * 389 % rows), format!("{number:50000}"));
        ring.submit(MachineId(number % nodes), number, Request::of([row]), 5 * SECOND);
        ring.run_for(SECOND / 50);
    }
    ring.run_for(20 * SECOND);
    ring
}

/// Fifteen full nodes, and two newcomers for each site. From then on copies are slow.
fn full_ring_with_newcomers() -> (Scenario, Vec<MachineId>) {
    let mut ring = full_ring(15, 1500, 20);
    ring.retune(|tuning| tuning.copy_bandwidth = 100_000);
    let newcomers = [0, 0, 1, 1, 2, 2].map(|site| ring.add_machine_at(site));
    ring.run_for(3 * SECOND);
    (ring, newcomers.into())
}

fn bytes_of(ring: &Scenario, node: MachineId) -> u64 {
    ring.report(node).expect("it runs").bytes
}

#[test]
fn a_hot_tail_moves_to_nodes_that_hold_little_and_stays_there() {
    let (mut ring, newcomers) = full_ring_with_newcomers();
    traffic_until(&mut ring, 40 * SECOND, |ring| {
        voters(ring).iter().filter(|member| newcomers.contains(member)).count() == 5
    });
    traffic(&mut ring, 2 * SECOND);
    let hosts = members(&ring);
    let held =
        |ring: &Scenario| hosts.iter().map(|&host| ring.report(host).unwrap().seats.len()).sum::<usize>();
    let before = held(&ring);
    let victim =
        ring.running().into_iter().find(|&id| id != sequencer(&ring) && bytes_of(&ring, id) > 5 << 20);
    ring.destroy(victim.unwrap());
    traffic(&mut ring, 15 * SECOND);
    assert_eq!(members(&ring), hosts);
    assert!(held(&ring) <= before, "repairs have given the hosts {} seats", held(&ring) - before);
}

#[test]
fn a_busy_sequencer_hands_over_to_a_node_that_holds_little() {
    let (mut ring, mut newcomers) = full_ring_with_newcomers();
    newcomers.push(ring.add_machine_at(0));
    assert!(!newcomers.contains(&sequencer(&ring)));
    traffic(&mut ring, 30 * SECOND);
    let (successor, changes) = (sequencer(&ring), ring.events().get(Event::SequencerReplaced));
    assert!(newcomers.contains(&successor) && !members(&ring).contains(&successor));
    traffic(&mut ring, 10 * SECOND);
    assert_eq!(ring.events().get(Event::SequencerReplaced), changes);
}

/// Its turns are too short to make packets late.
#[test]
fn a_tail_leaves_a_member_that_waits_for_its_core_unless_all_do() {
    let mut ring = busy_ring(Tuning::default());
    traffic(&mut ring, 5 * SECOND);
    let (hosts, turn) = (members(&ring), Duration::from_millis(3));
    hosts.iter().for_each(|&host| ring.overload(host, turn, 15 * SECOND));
    traffic(&mut ring, 15 * SECOND);
    assert_eq!(members(&ring), hosts);
    let starved = member_at(&ring, 2);
    ring.overload(starved, turn, 30 * SECOND);
    traffic_until(&mut ring, 15 * SECOND, |ring| !members(ring).contains(&starved));
}

#[test]
fn the_hosts_of_a_tail_give_up_their_copies_and_begin_none_in_a_pause() {
    let (mut ring, newcomers) = full_ring_with_newcomers();
    traffic_until(&mut ring, 40 * SECOND, |ring| members(ring).iter().all(|it| newcomers.contains(it)));
    traffic(&mut ring, 6 * SECOND);
    for second in 0..30 {
        for host in members(&ring) {
            assert!(ring.report(host).unwrap().copies.is_empty(), "{host:?} copies after {second} s");
        }
        ring.run_for(SECOND);
    }
}

/// Their windows stay narrow, but they neither wait for their cores nor stand out by late packets.
#[test]
fn a_tail_leaves_members_whose_slow_cores_are_full_although_all_nodes_hold_a_share() {
    let mut ring = full_ring(15, 1500, 20);
    ring.retune(|tuning| tuning.copy_bandwidth = 100_000);
    let (packet, message) = (Duration::from_micros(120), Duration::from_micros(120));
    ring.processor =
        Some(Processor { packet, message, client_request: Duration::ZERO, kilobyte: Duration::ZERO });
    ring.meters_threads = true;
    traffic(&mut ring, 8 * SECOND);
    let slow = [member_at(&ring, 0), member_at(&ring, 1)];
    slow.iter().for_each(|&member| ring.slow_down(member, 2.5));
    traffic_until(&mut ring, 25 * SECOND, |ring| members(ring).iter().all(|member| !slow.contains(member)));
    let hosts = members(&ring);
    traffic(&mut ring, 12 * SECOND);
    assert_eq!(members(&ring), hosts);
}

/// Each seat takes about 20 s to copy.
#[test]
fn busy_hosts_soon_give_their_other_seats_away_although_all_nodes_hold_a_share() {
    let mut ring = full_ring(45, 1500, 1);
    ring.retune(|tuning| tuning.copy_bandwidth = 30_000);
    let light_traffic = |ring: &mut Scenario, span: Duration| {
        for _ in 0..span.as_micros() / (5 * STEP).as_micros() {
            traffic(ring, STEP);
            ring.run_for(4 * STEP);
        }
    };
    let hosts = members(&ring);
    let held = |ring: &Scenario| hosts.iter().map(|&host| bytes_of(ring, host)).sum::<u64>();
    let at_first = held(&ring);
    hosts.iter().for_each(|&host| ring.set_cpu_share(host, 0.7));
    light_traffic(&mut ring, 90 * SECOND);
    let left = held(&ring);
    assert!(left < at_first / 4, "{left} of {at_first} bytes are left");

    let victim =
        ring.running().into_iter().find(|id| *id != sequencer(&ring) && !hosts.contains(id)).unwrap();
    ring.destroy(victim);
    light_traffic(&mut ring, 30 * SECOND);
    assert_eq!(members(&ring), hosts);
    assert!(held(&ring) < at_first / 4, "repairs have filled the hosts again");
}

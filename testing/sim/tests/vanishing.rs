//! How soon a ring knows that a node or a site has vanished, that it does not imagine it, and what readers notice.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Read, Request, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::scenes::assert_seldom_fails;
use torc_sim::script::{SECOND, get, heal, lose, put};
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

const STEP: Duration = Duration::from_millis(20);

/// Large enough for its segments to be quiescent.
fn idle_ring(suspect_rate: f64) -> Scenario {
    let tuning = Tuning {
        sample_bytes: 16,
        min_segment_bytes: 256,
        suspect_rate,
        trace_after: Duration::from_millis(90),
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout::even(60, 5), tuning);
    for first in (0..2000).step_by(40) {
        let deadline = ring.now() + 10 * SECOND;
        let puts = |attempt| {
            Request::of(
                (first..first + 40)
                    .map(|number| put(&format!("k{number:04}"), format!("{attempt} {number}"))),
            )
        };
        ring.insist(MachineId(0), deadline, puts).unwrap();
    }
    ring.run_for(60 * SECOND);
    ring.settle();
    ring
}

fn partners(ring: &Scenario, node: MachineId) -> BTreeSet<MachineId> {
    let groups = Topology::of(ring).groups.into_iter().map(|group| group.machines());
    groups.filter(|members| members.contains(&node)).flatten().filter(|&other| other != node).collect()
}

fn time_until(ring: &mut Scenario, is_done: impl Fn(&Scenario) -> bool) -> Duration {
    let began = ring.now();
    while !is_done(ring) && ring.now() < began + 30 * SECOND {
        ring.run_for(STEP);
    }
    ring.now() - began
}

#[test]
fn all_partners_know_of_a_death_within_a_second_and_a_half() {
    let mut ring = idle_ring(0.0);
    for victim in (0..60).step_by(7).map(MachineId) {
        let id = ring.report(victim).unwrap().peer.id;
        let partners = partners(&ring, victim);
        ring.pause(victim);
        let took = time_until(&mut ring, |ring| {
            partners.iter().all(|&partner| ring.node(partner).unwrap().knows_to_be_silent(id))
        });
        println!("{} partners of {victim:?} knew after {took:?}", partners.len());
        assert!(took <= SECOND * 3 / 2, "{took:?}");

        ring.resume(victim);
        ring.run_for(SECOND);
        assert!(partners.iter().all(|&partner| !ring.node(partner).unwrap().knows_to_be_silent(id)));
        ring.run_for(10 * SECOND + STEP * 7);
    }
}

#[test]
fn wrong_suspicion_raises_no_alert() {
    let mut ring = idle_ring(0.005);
    let before = ring.events();
    ring.run_for(120 * SECOND);
    let counted = |event| ring.events().get(event) - before.get(event);
    assert!(counted(Event::Suspected) > 50);
    assert_eq!(counted(Event::AlertRaised), 0);
}

#[test]
fn one_broken_link_makes_nobody_silent() {
    let mut ring = idle_ring(0.0);
    let one = MachineId(7);
    let other = partners(&ring, one).pop_first().unwrap();
    let ids = [one, other].map(|machine| ring.report(machine).unwrap().peer.id);
    ring.intercept(move |envelope| {
        let is_between = [(one, other), (other, one)].contains(&(envelope.from, envelope.to));
        if is_between { Fate::Drop } else { Fate::Deliver }
    });
    let took = time_until(&mut ring, |ring| {
        let mut nodes = ring.running().into_iter().filter_map(|machine| ring.node(machine));
        nodes.any(|node| ids.iter().any(|&id| node.knows_to_be_silent(id)))
    });
    assert!(took >= 30 * SECOND, "a node was taken for silent after {took:?}");
}

#[test]
fn a_site_is_away_from_soon_after_a_cut_until_most_of_it_is_back() {
    let mut ring = idle_ring(0.0);
    let (lost, mut others): (Vec<_>, Vec<_>) = ring.running().into_iter().partition(|&id| ring.site(id) == 0);
    others.retain(|&id| !partners(&ring, id).is_empty());
    let site = ring.location(lost[0]).site;
    let count_away = |ring: &Scenario| {
        others.iter().filter(|&&id| ring.node(id).unwrap().takes_site_to_be_away(&site)).count()
    };

    ring.pause(lost[0]);
    ring.pause(lost[1]);
    assert!(time_until(&mut ring, |ring| count_away(ring) > 0) >= 30 * SECOND);
    ring.resume(lost[0]);
    ring.resume(lost[1]);
    ring.settle();

    // The first few of the lost nodes can be reached.
    let reachable = Rc::new(Cell::new(0));
    let limit = reachable.clone();
    let nodes = lost.clone();
    ring.intercept(move |envelope| {
        let cut_off = &nodes[limit.get()..];
        if cut_off.contains(&envelope.from) == cut_off.contains(&envelope.to) {
            Fate::Deliver
        } else {
            Fate::Drop
        }
    });
    let seated = others.iter().filter(|&&id| !partners(&ring, id).is_empty()).count();
    let took = time_until(&mut ring, |ring| count_away(ring) >= seated);
    assert!(took <= 4 * SECOND, "{took:?}");

    reachable.set(2);
    ring.run_for(10 * SECOND);
    assert!(count_away(&ring) >= seated);
    reachable.set(lost.len());
    let took = time_until(&mut ring, |ring| count_away(ring) == 0);
    assert!(took <= 15 * SECOND, "{took:?}");
}

/// The reader's site had one replica, which is the one that has died. So nobody near can tell it of the new view.
#[test]
fn a_read_with_a_stale_view_takes_one_round() {
    let mut ring = Scenario::calm(1, Layout::even(15, 5), Tuning::default());
    let members = ring.settle().groups[0].machines();
    let is_alone = |&&member: &&MachineId| {
        members.iter().filter(|&&other| ring.site(other) == ring.site(member)).count() == 1
    };
    let dead = *members.iter().find(is_alone).unwrap();
    let outsiders = ring.running().into_iter().filter(|node| !members.contains(node));
    let neighbours: Vec<_> = outsiders.filter(|&node| ring.site(node) == ring.site(dead)).collect();
    let time_of_read = |ring: &mut Scenario, via| {
        let began = ring.now();
        ring.call(via, Request::of([get("k")]), SECOND);
        ring.now() - began
    };
    for &via in &neighbours {
        time_of_read(&mut ring, via);
    }
    ring.destroy(dead);
    ring.run_for(3 * SECOND);
    for via in neighbours {
        let took = time_of_read(&mut ring, via);
        assert!(took < Duration::from_millis(90), "{via:?} took {took:?}");
    }
}

/// Has the nodes other than `victim` read 2,000 keys a second between them. Returns how many reads took over 90 ms.
fn late_reads(ring: &mut Scenario, victim: MachineId, span: Duration) -> usize {
    let mut readers = ring.running();
    readers.retain(|&id| id != victim);
    let mut calls = Vec::new();
    for number in 0..span.as_millis() as usize * 2 {
        let key = format!("k{:04}", number * 787 % 2000);
        calls.push(ring.submit(readers[number % readers.len()], 0, Request::of([get(&key)]), SECOND));
        ring.run_for(SECOND / 2000);
    }
    ring.run_for(SECOND / 5);
    calls.into_iter().filter(|&call| ring.outcome(call).is_none() || ring.trace_of(call).is_some()).count()
}

/// A hedge comes too late for the 20 nodes at the far site, so each that found out for itself would have a late read.
#[test]
fn readers_do_not_each_find_out_that_a_node_has_gone_or_come_back() {
    let mut ring = idle_ring(0.0);
    let central = ring.running().into_iter().filter(|&id| ring.site(id) == 0);
    let victim = central.max_by_key(|&id| ring.report(id).unwrap().bytes).unwrap();
    late_reads(&mut ring, victim, 10 * SECOND);
    ring.crash(victim);
    let while_gone = late_reads(&mut ring, victim, 5 * SECOND);
    ring.start(victim);
    let once_back = late_reads(&mut ring, victim, 5 * SECOND);
    println!("{while_gone} reads were late while it was gone, and {once_back} once it was back");
    assert!(while_gone + once_back < 20);
}

/// Every 20 ms, `writer` appends to a listing and each node at another site reads its end.
fn append_and_read(ring: &mut Scenario, writer: MachineId, span: Duration) {
    let newest = Read { limit: Some(3), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
    let end = ring.now() + span;
    while ring.now() < end {
        let key = format!("tail/{:012}", ring.now().as_micros());
        ring.submit(writer, 0, Request::of([put(&key, key.clone())]), 5 * SECOND);
        for via in ring.running() {
            if ring.site(via) != ring.site(writer) {
                ring.submit(via, 1, Request::of([Step::Read(newest.clone())]), 5 * SECOND);
            }
        }
        ring.run_for(STEP);
    }
}

/// One node that writes without stamps makes every reader of a hot range set fences.
#[test]
fn a_writer_takes_stamps_again_as_soon_as_it_hears_the_sequencer() {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), Tuning::default());
    ring.settle();
    let writer = ring.running().into_iter().find(|&id| ring.site(id) == 2).unwrap();
    append_and_read(&mut ring, writer, 5 * SECOND);
    let sequencer = MachineId::at(ring.report(writer).unwrap().sequencer.unwrap().address);

    lose(&mut ring, move |envelope| envelope.from == sequencer && envelope.to == writer);
    append_and_read(&mut ring, writer, SECOND);
    heal(&mut ring);
    append_and_read(&mut ring, writer, 2 * SECOND);
    let before = ring.events();
    append_and_read(&mut ring, writer, SECOND);
    let counted = |event| ring.events().get(event) - before.get(event);
    assert!(before.get(Event::SequencerMissed) > 0 && counted(Event::Committed) > 0);
    assert_eq!(counted(Event::CommitStamped), counted(Event::Committed));
}

/// Every stamp and every cut travels to it.
#[test]
fn the_sequencer_returns_to_the_most_central_site() {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), Tuning::default());
    ring.settle();
    for site in [1, 2] {
        let usurper = ring.running().into_iter().find(|&id| ring.site(id) == site).unwrap();
        ring.usurp_sequencer(usurper);
        append_and_read(&mut ring, usurper, 10 * SECOND);
        assert_eq!(Topology::of(&ring).sequencer().map(|id| ring.site(id)), Some(0));
    }
}

/// Readers of a shared page go straight to the cut. If they did not count as meeting writers, the segment would cool, its
/// writers would take no stamps, and the readers would set fences.
#[test]
fn a_range_stays_hot_while_it_is_read_at_cuts() {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), Tuning::default());
    ring.settle();
    append_and_read(&mut ring, MachineId(0), 5 * SECOND);
    let before = ring.events();
    append_and_read(&mut ring, MachineId(0), 30 * SECOND);
    let counted = |event| ring.events().get(event) - before.get(event);
    assert!(counted(Event::PageShared) > 0 && counted(Event::SnapshotFenced) == 0);
    assert_eq!(counted(Event::CommitStamped), counted(Event::Committed));
}

#[test]
fn a_replica_of_a_busy_tail_does_not_stay_the_sequencer() {
    let mut ring = Scenario::calm(1, Layout::even(15, 5), Tuning::default());
    let replicas = ring.settle().group_of("tail/").machines();
    let usurper = *replicas.iter().find(|&&id| ring.site(id) == 0).unwrap();
    ring.usurp_sequencer(usurper);
    append_and_read(&mut ring, usurper, 15 * SECOND);
    let topology = Topology::of(&ring);
    let sequencer = topology.sequencer().unwrap();
    assert!(ring.site(sequencer) == 0 && !topology.group_of("tail/~").machines().contains(&sequencer));
}

/// To take over first and be relieved later would delay the readers twice.
#[test]
fn the_replicas_of_a_busy_tail_appoint_another_node_when_the_sequencer_dies() {
    let mut ring = Scenario::calm(1, Layout::even(15, 5), Tuning::default());
    ring.settle();
    let all_append = |ring: &mut Scenario, steps: usize| {
        for _ in 0..steps {
            for via in ring.running() {
                let key = format!("tail/{:012}/{}", ring.now().as_micros(), via.0);
                ring.submit(via, 2, Request::of([put(&key, key.clone())]), 5 * SECOND);
            }
            append_and_read(ring, ring.running()[0], STEP);
        }
    };
    all_append(&mut ring, 500);
    let former = Topology::of(&ring).sequencer().unwrap();
    ring.crash(former);
    all_append(&mut ring, 25);
    let topology = Topology::of(&ring);
    let successor = topology.sequencer().unwrap();
    assert!(successor != former && ring.site(successor) == 0);
    assert!(!topology.group_of("tail/~").machines().contains(&successor));
}

/// Its group has no majority until it has caught up.
fn lose_a_learners_sources(seed: u64) -> Result<(), String> {
    let mut ring = Scenario::calm(seed, Layout::even(9, 5), Tuning::default());
    let members = ring.settle().group_of("k").machines();
    ring.call(members[0], Request::of([put("k", "v")]), SECOND);
    let (leaver, copy) = (members[0], Rc::new(Cell::new(None)));
    let seen = copy.clone();
    ring.intercept(move |envelope| {
        if envelope.carries(RequestKind::TxnState) && envelope.to != leaver {
            seen.set(Some(envelope.to));
        }
        Fate::Deliver
    });
    ring.leave(leaver);
    assert!(ring.step_until(30 * SECOND, |_| copy.get().is_some()));
    let source = copy.get().unwrap();
    let others = Vec::from_iter(members[1..].iter().copied().filter(|&member| member != source));
    ring.crash(source);
    ring.crash(others[0]);
    let call = ring.submit(others[1], 0, Request::of([get("k")]), 10 * SECOND);
    let took = time_until(&mut ring, |ring| ring.time_to_answer(call).is_some());
    assert!(took < 3 * SECOND, "seed {seed}: {took:?}");
    (took < SECOND * 3 / 2).then_some(()).ok_or(format!("the read has waited for {took:?}"))
}

#[test]
fn a_learner_soon_gives_up_sources_that_vanish() {
    assert_seldom_fails(0, 120, lose_a_learners_sources);
}

#[test]
fn a_tail_leaves_a_weak_node_before_that_is_sick() {
    let tuning = Tuning { light_work: 20, sick_after: 60 * SECOND, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(9, 5), tuning);
    let tail = ring.settle().group_of("tail/9").machines();
    ring.cap_disk(tail[1], 20.0);
    append_and_read(&mut ring, tail[0], 40 * SECOND);
    assert_eq!(ring.events().get(Event::FellSick), 0);
    assert!(!Topology::of(&ring).group_of("tail/9").machines().contains(&tail[1]));
}

#[test]
fn pages_stay_shared_although_all_their_replicas_are_slow() {
    let mut ring = Scenario::calm(1, Layout::even(24, 5), Tuning::default());
    let tail = ring.settle().group_of("tail/9").machines();
    tail.iter().for_each(|&member| ring.cap_disk(member, 50.0));
    append_and_read(&mut ring, tail[0], 8 * SECOND);
    let before = ring.events();
    assert!(before.get(Event::BecameSlow) >= 5);
    append_and_read(&mut ring, tail[0], SECOND);
    let shared = ring.events().get(Event::PageShared) - before.get(Event::PageShared);
    assert!(shared > 400, "{shared} of 800");
}

//! What others still hear is not dead: packets go round a broken link, and nobody loses a seat over it.

use std::collections::BTreeMap;

use rayon::prelude::*;
use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::report::Ailment;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

fn ring_of_twelve(seed: u64) -> Scenario {
    let tuning = Tuning { sick_after: 2 * PROMISE, ..small_and_forgetful() };
    let mut ring = Scenario::calm(seed, Layout::even(12, 5), tuning);
    write(&mut ring, MachineId(0), filler);
    ring.settle();
    ring.add_gateway_at(1);
    ring.run_for(PROMISE);
    ring
}

/// Every node and gateway reads and writes, and every request must be answered.
fn serve(ring: &mut Scenario, seconds: usize) {
    let mut calls = Vec::new();
    for via in ring.endpoints().into_iter().cycle().take(40 * seconds) {
        let number = (ring.now().as_millis() / 25) as usize;
        let key = format!("m{:02}", number % 31);
        let step = if number.is_multiple_of(3) { put(&key, format!("{number:052}")) } else { get(&key) };
        calls.push(ring.submit(via, number, Request::of([step]), PROMISE));
        ring.run_for(SECOND / 40);
    }
    ring.step_until(PROMISE, |ring| calls.iter().all(|&call| ring.outcome(call).is_some()));
    for call in calls {
        assert!(matches!(ring.outcome(call), Some(Outcome::Answered(_))), "{:?}", ring.outcome(call));
    }
}

fn count_while(ring: &mut Scenario, event: Event, story: impl FnOnce(&mut Scenario)) -> u64 {
    let before = ring.events().get(event);
    story(ring);
    ring.events().get(event) - before
}

fn sites(ring: &Scenario) -> BTreeMap<MachineId, u8> {
    ring.endpoints().into_iter().map(|id| (id, ring.site(id))).collect()
}

fn part_sites(ring: &mut Scenario, [one, other]: [u8; 2]) {
    let site = sites(ring);
    lose(ring, move |it| [[one, other], [other, one]].contains(&[site[&it.from], site[&it.to]]));
}

fn assert_detours_end(mut ring: Scenario) {
    heal(&mut ring);
    serve(&mut ring, 10);
    // A pair that has exchanged nothing since still sends its next packet both ways.
    ring.run_for(7 * PROMISE);
    assert_eq!(count_while(&mut ring, Event::Detoured, |ring| serve(ring, 5)), 0);
    ring.judge().unwrap();
}

#[test]
fn two_sites_that_are_parted_fail_no_request_and_evict_nobody() {
    (1..=12).into_par_iter().for_each(|seed| {
        let mut ring = ring_of_twelve(seed);
        part_sites(&mut ring, [[0, 1], [0, 2], [1, 2]][seed as usize % 3]);
        assert_eq!(count_while(&mut ring, Event::ThinSeated, |ring| serve(ring, 40)), 0, "seed {seed}");
        assert_eq!(ring.events().get(Event::FellSick), 0, "seed {seed}");
        assert_detours_end(ring);
    });
}

#[test]
fn a_link_that_is_broken_in_one_direction_is_gone_round_too() {
    let mut ring = ring_of_twelve(1);
    let site = sites(&ring);
    lose(&mut ring, move |it| [site[&it.from], site[&it.to]] == [0, 1]);
    assert_eq!(count_while(&mut ring, Event::ThinSeated, |ring| serve(ring, 20)), 0);
    assert_detours_end(ring);
}

#[test]
fn a_coordinator_that_cannot_reach_the_sequencer_still_gets_stamps() {
    let mut ring = ring_of_twelve(1);
    ring.retune(|tuning| tuning.max_segment_bytes = Tuning::default().max_segment_bytes);
    let gateway = ring.gateways()[0];
    let append = |ring: &mut Scenario| {
        for _ in 0..500 {
            let now = ring.now().as_millis() as usize;
            let key = format!("z{now:09}");
            let newest = Read { limit: Some(5), descending: true, ..Read::of(Span::new("z", "zz")) };
            ring.submit(gateway, 2 * now, Request::of([put(&key, key.clone())]), PROMISE);
            ring.submit(MachineId(now % 12), 2 * now + 1, Request::of([Step::Read(newest)]), PROMISE);
            ring.run_for(SECOND / 100);
        }
    };
    (0..3).for_each(|_| append(&mut ring));
    let pair = [Topology::of(&ring).sequencer().unwrap(), gateway];
    lose(&mut ring, move |it| pair.contains(&it.from) && pair.contains(&it.to));
    append(&mut ring);
    let stamped = count_while(&mut ring, Event::CommitStamped, append);
    assert!(stamped > 490, "{stamped} of 500 appends were stamped");
    assert_eq!(Topology::of(&ring).sequencer(), Some(pair[0]));
}

#[test]
fn a_death_at_the_third_site_is_repaired_and_its_detours_find_other_relays() {
    let mut ring = ring_of_twelve(1);
    part_sites(&mut ring, [0, 1]);
    serve(&mut ring, 10);
    let members = Topology::of(&ring).group_of("m00").machines();
    let victim = members.into_iter().find(|&id| ring.site(id) == 2).unwrap();
    ring.destroy(victim);
    assert!(count_while(&mut ring, Event::DetourBegun, |ring| serve(ring, 5)) > 0);
    assert!(!Topology::of(&ring).group_of("m00").machines().contains(&victim));
    assert_eq!(count_while(&mut ring, Event::DetourBegun, |ring| serve(ring, 10)), 0);
    assert_detours_end(ring);
}

#[test]
fn a_member_that_only_one_node_hears_goes_in_the_end() {
    let mut ring = ring_of_twelve(1);
    let members = Topology::of(&ring).group_of("m00").machines();
    let (hermit, friend) = (members[0], members[1]);
    lose(&mut ring, move |it| [it.from, it.to].contains(&hermit) && ![it.from, it.to].contains(&friend));
    ring.run_for(12 * PROMISE);
    let report = ring.report(hermit).unwrap();
    assert_eq!((report.sick, report.seats.len()), (Some(Ailment::BrokenLinks), 0));
    heal(&mut ring);
    ring.run_for(12 * PROMISE);
    assert_eq!(ring.report(hermit).unwrap().sick, None);
}

#[test]
fn a_death_begins_no_detour() {
    let mut ring = ring_of_twelve(1);
    ring.destroy(MachineId(3));
    serve(&mut ring, 10);
    assert_eq!(ring.events().get(Event::DetourBegun), 0);
}

//! A seat that could stay where it is moves only if that leaves its group as safe.

use torc_checker::{Request, Span, Step};
use torc_protocol::ReplyKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

use crate::half_broken::{filled, is_whole};

fn fewest_voters(ring: &Scenario) -> usize {
    let topology = Topology::of(ring);
    topology.groups.iter().map(|group| topology.voters(group).len()).min().expect("there are groups")
}

fn count_seconds(ring: &mut Scenario, seconds: usize, is_counted: impl Fn(&Scenario) -> bool) -> usize {
    let play = |_: &usize| {
        ring.run_for(SECOND);
        is_counted(ring)
    };
    (0..seconds).filter(play).count()
}

#[test]
fn a_second_leaver_waits_until_the_first_ones_successor_votes() {
    for seed in 1..=3 {
        let mut ring = filled(seed, 9, &[0, 1, 2]);
        let members = Topology::of(&ring).group_of("k0070").machines();
        lose(&mut ring, |it| it.carries(ReplyKind::TxnStatePage));
        members[..2].iter().for_each(|&it| ring.leave(it));
        assert!(count_seconds(&mut ring, 20, |ring| fewest_voters(ring) == 3) <= 2, "seed {seed}");
        heal(&mut ring);
        ring.run_for(3 * PROMISE);
        assert!(is_whole(&ring) && !ring.running().iter().any(|it| members[..2].contains(it)), "seed {seed}");
    }
}

#[test]
fn a_leaver_stays_until_a_member_that_cannot_catch_up_has_been_replaced() {
    for seed in 1..=3 {
        let mut ring = filled(seed, 9, &[0, 1, 2]);
        let members = Topology::of(&ring).group_of("k0070").machines();
        let (stuck, leaver) = (members[3], members[4]);
        lose(&mut ring, move |it| it.to == stuck && it.carries(ReplyKind::TxnStatePage));
        ring.kill(stuck);
        ring.start(stuck);
        ring.run_for(2 * SECOND);
        ring.leave(leaver);
        assert!(ring.step_until(400 * SECOND, |ring| !ring.running().contains(&leaver)), "seed {seed}");
        let has_seat = Topology::of(&ring).groups.iter().any(|group| group.machines().contains(&leaver));
        assert!(!has_seat, "seed {seed}: the leaver has given up");
    }
}

#[test]
fn a_second_holder_returns_only_once_the_first_one_votes() {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), Tuning::default());
    let holders = ring.settle().group_of("k").machines().split_off(3);
    holders.iter().for_each(|&holder| ring.kill(holder));
    let has_thin_voters = |ring: &Scenario| {
        Topology::of(ring).group_of("k").thin_machines().len() == 2 && fewest_voters(ring) == 5
    };
    assert!(ring.step_until(PROMISE, has_thin_voters));
    lose(&mut ring, |it| it.carries(ReplyKind::TxnStatePage));
    holders.iter().for_each(|&holder| ring.start(holder));
    assert_eq!(count_seconds(&mut ring, 20, |ring| fewest_voters(ring) == 3), 0);
    heal(&mut ring);
    ring.settle();
}

/// For how many of so many seconds some group lacks a voter, beside a spare that can copy a segment but cannot catch up.
fn short_seconds_beside_a_stuck_spare(seed: u64, seconds: usize) -> usize {
    let mut ring = filled(seed, 6, &[0, 1, 2]);
    let spare = ring.add_machine();
    lose(&mut ring, move |it| it.to == spare && it.carries(ReplyKind::TxnStatePage));
    count_seconds(&mut ring, seconds, |ring| fewest_voters(ring) < 5)
}

#[test]
fn balance_soon_stops_giving_seats_to_a_node_that_cannot_catch_up() {
    for seed in 1..=3 {
        let short_seconds = short_seconds_beside_a_stuck_spare(seed, 1800);
        println!("seed {seed}: some group lacks a voter for {short_seconds} s");
        assert!(short_seconds <= 300);
    }
}

#[test]
#[should_panic(expected = "a voter has made way for a node that cannot catch up")]
fn a_voter_makes_way_only_for_a_node_that_has_nearly_caught_up() {
    assert!(
        short_seconds_beside_a_stuck_spare(1, 60) <= 2,
        "a voter has made way for a node that cannot catch up"
    );
}

/// The leaver is alone at its site until a new node joins there, which can take only a few of its seats at a time.
#[test]
fn a_leave_waits_for_a_busy_node_rather_than_crowd_a_site() {
    let mut ring = filled(1, 7, &[0, 0, 0, 1, 1, 1, 2]);
    ring.retune_later_starts(|tuning| tuning.copy_bandwidth = 4000);
    ring.add_machine_at(2);
    ring.run_for(2 * SECOND);
    ring.leave(MachineId(6));
    let crowds_a_site = |ring: &Scenario| {
        let at = |members: &[MachineId], site| members.iter().filter(|&&it| ring.site(it) == site).count();
        Topology::of(ring).groups.iter().any(|group| (0..3).any(|site| at(&group.machines(), site) > 2))
    };
    assert_eq!(count_seconds(&mut ring, 120, crowds_a_site), 0);
    assert!(is_whole(&ring) && !ring.running().contains(&MachineId(6)));
}

/// With one node at the third site, no move can change the site of a seat, so some neighbours can never merge.
#[test]
fn tiny_segments_that_cannot_be_aligned_come_to_rest() {
    for seed in 1..=3 {
        let mut ring = filled(seed, 8, &[0, 1, 2, 0, 1, 2, 0, 1]);
        ring.leave(MachineId(5));
        ring.run_for(3 * PROMISE);
        write(&mut ring, MachineId(0), |_| Request::of([Step::Delete(Span::new("k", "l"))]));
        ring.run_for(600 * SECOND);
        let views = ring.events().get(Event::ViewChosen);
        ring.run_for(120 * SECOND);
        assert_eq!(ring.events().get(Event::ViewChosen), views, "seed {seed}");
    }
}

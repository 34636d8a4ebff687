//! What thin voters are for: a seat votes again at once, and only a member that stays away costs a bulk copy.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Request, Span, Step};
use torc_protocol::Lane;
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::events::Event;
use torc_sim::scenes::assert_seldom_fails;
use torc_sim::script::*;
use torc_sim::{Fate, Group, Layout, MachineId, Scenario, Spread, Topology};

const KEYS: usize = 600;
const VALUE_BYTES: usize = 1000;
const BULK: u64 = (KEYS * VALUE_BYTES) as u64;

/// One segment that takes a minute to copy.
fn ring_with(layout: Layout, tuning: Tuning) -> Scenario {
    let tuning = Tuning { copy_bandwidth: BULK / 60, chunk_bytes: 4 << 10, sample_bytes: 1 << 10, ..tuning };
    let mut ring = Scenario::calm(1, layout, tuning);
    ring.settle();
    for batch in 0..KEYS / 50 {
        let row = |attempt, n| put(&format!("m{batch}/{n}"), format!("{attempt} {batch} {n:0VALUE_BYTES$}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((0..50).map(|n| row(attempt, n))));
    }
    ring.run_for(60 * SECOND);
    ring.settle();
    ring
}

fn ring() -> Scenario {
    ring_with(Layout::even(15, 5), Tuning::default())
}

fn group(ring: &Scenario) -> Group {
    Topology::of(ring).group_of("m").clone()
}

fn voters(ring: &Scenario) -> usize {
    let topology = Topology::of(ring);
    topology.voters(topology.group_of("m")).len()
}

fn outsider(ring: &Scenario) -> MachineId {
    let members = group(ring).machines();
    ring.running().into_iter().rfind(|node| !members.contains(node)).expect("there are spares")
}

/// Writes one key ten times a second.
fn keep_writing(ring: &mut Scenario, via: MachineId, span: Duration) {
    let until = ring.now() + span;
    while ring.now() < until {
        let now = ring.now();
        write(ring, via, |attempt| Request::of([put("z", format!("{now:?} {attempt}"))]));
        assert!(ring.now() - now < SECOND, "a write has stalled");
        ring.run_for(SECOND / 10);
    }
}

fn check_data(ring: &mut Scenario) {
    let via = outsider(ring);
    for batch in 0..KEYS / 50 {
        assert_eq!(read(ring, via, Span::new(format!("m{batch}/"), format!("m{batch}0"))).len(), 50);
    }
    ring.judge().unwrap();
}

#[test]
fn a_dead_members_seat_votes_again_within_three_seconds() {
    for arc in 0..5 {
        let mut ring = ring();
        let dead = group(&ring).machines()[arc];
        ring.destroy(dead);
        ring.run_for(3 * SECOND);
        assert_eq!(voters(&ring), 5, "arc {arc}");
        assert_eq!(group(&ring).thin_machines().len(), 1);
        check_data(&mut ring);
    }
}

#[test]
fn three_members_die_ten_seconds_apart() {
    for victims in [[0, 1, 2], [4, 2, 0], [1, 3, 4]] {
        let mut ring = ring();
        let members = group(&ring).machines();
        let survivor = (0..5).find(|arc| !victims.contains(arc)).map(|arc| members[arc]).unwrap();
        for arc in victims {
            ring.destroy(members[arc]);
            keep_writing(&mut ring, survivor, 10 * SECOND);
        }
        check_data(&mut ring);
        ring.settle();
        check_data(&mut ring);
    }
}

#[test]
fn a_thin_member_votes_all_through_its_bulk_copy() {
    let mut ring = ring();
    let members = group(&ring).machines();
    ring.destroy(members[4]);
    ring.run_for(3 * SECOND);
    let thin = group(&ring).thin_machines();
    let before = ring.events().get(Event::BytesCopied);
    // The holder is waited for for a minute, and the copy takes another.
    let deadline = ring.now() + 140 * SECOND;
    while !group(&ring).thin_machines().is_empty() {
        assert!(ring.now() < deadline, "the seat is still thin");
        assert_eq!(group(&ring).thin_machines(), thin);
        assert!(ring.report(thin[0]).unwrap().seats[0].voting);
        assert!(ring.events().get(Event::BytesCopied) - before < BULK * 3 / 2, "it copies more than once");
        keep_writing(&mut ring, members[0], SECOND);
    }
    assert!(group(&ring).machines().contains(&thin[0]));
    check_data(&mut ring);
}

/// Runs until a chunk of a bulk copy is sent, and returns its source and its destination.
fn await_bulk_chunk(ring: &mut Scenario) -> (MachineId, MachineId) {
    let ends = Rc::new(Cell::new(None));
    let seen = ends.clone();
    ring.intercept(move |it| {
        seen.set(seen.get().or((it.lane == Lane::Copy).then_some((it.from, it.to))));
        Fate::Deliver
    });
    ring.await_that(100 * SECOND, |_| ends.get().map(drop).ok_or("nothing is being copied".into())).unwrap();
    ends.get().unwrap()
}

#[test]
fn a_copy_comes_from_its_own_site_if_it_can() {
    let mut near = 0;
    for arc in 0..5 {
        let mut ring = ring();
        let mut members = group(&ring).machines();
        ring.destroy(members.remove(arc));
        let (source, destination) = await_bulk_chunk(&mut ring);
        let is_near = |node| ring.site(node) == ring.site(destination);
        assert_eq!(is_near(source), members.into_iter().any(is_near), "arc {arc}");
        near += usize::from(is_near(source));
    }
    assert!(near >= 2);
}

#[test]
fn a_copy_goes_on_where_it_was_when_its_source_restarts_or_dies() {
    for is_restarted in [true, false] {
        let mut ring = ring();
        let dead = group(&ring).machines()[4];
        ring.destroy(dead);
        let (source, destination) = await_bulk_chunk(&mut ring);
        ring.run_for(40 * SECOND);
        ring.crash(source);
        if is_restarted {
            ring.start(source);
        }
        // The whole copy takes a minute.
        ring.run_for(35 * SECOND);
        assert!(group(&ring).machines().contains(&destination));
        assert!(!group(&ring).thin_machines().contains(&destination), "it has begun again");
        ring.settle();
        check_data(&mut ring);
    }
}

/// The bytes that are copied because a member is away for half a minute.
fn cost_of_an_absence(
    bug: Option<Bug>,
    leave: fn(&mut Scenario, MachineId),
    come_back: fn(&mut Scenario, MachineId),
) -> u64 {
    // The history is short, so that tombstones would be collected meanwhile.
    let mut ring =
        ring_with(Layout::even(15, 5), Tuning { planted_bug: bug, history: 2 * SECOND, ..Tuning::default() });
    let members = group(&ring).machines();
    let before = ring.events().get(Event::BytesCopied);
    leave(&mut ring, members[1]);
    keep_writing(&mut ring, members[0], 30 * SECOND);
    assert_eq!(voters(&ring), 5);
    come_back(&mut ring, members[1]);
    ring.settle();
    check_data(&mut ring);
    assert!(bug.is_some() || group(&ring).machines() == members);
    ring.events().get(Event::BytesCopied) - before
}

#[test]
fn a_reboot_or_a_pause_costs_no_bulk_copy() {
    assert!(cost_of_an_absence(None, |ring, id| ring.crash(id), |ring, id| ring.start(id)) < BULK / 10);
    assert!(cost_of_an_absence(None, |ring, id| ring.pause(id), |ring, id| ring.resume(id)) < BULK / 10);
}

#[test]
fn it_would_if_the_holder_let_go_of_its_copy() {
    // It hears of its eviction, but for a long time of no invitation.
    let leave = |ring: &mut Scenario, id| {
        ring.pause(id);
        ring.run_for(3 * SECOND);
        lose(ring, move |packet| {
            packet.to == id && packet.carries(torc_protocol::MessageKind::SeatInvitation)
        });
        ring.resume(id);
    };
    assert!(cost_of_an_absence(None, leave, |ring, _| heal(ring)) < BULK / 10);
    assert!(cost_of_an_absence(Some(Bug::HolderLetsGo), leave, |ring, _| heal(ring)) > BULK / 2);
}

#[test]
fn a_lost_site_gets_thin_members_and_no_bulk_copy() {
    for site in 0..3 {
        let mut ring = ring();
        let members = group(&ring).machines();
        let away: Vec<_> = ring.running().into_iter().filter(|&node| ring.site(node) == site).collect();
        let via = *members.iter().find(|member| !away.contains(member)).unwrap();
        let before = ring.events().get(Event::BytesCopied);
        let cut = away.clone();
        lose(&mut ring, move |packet| cut.contains(&packet.from) != cut.contains(&packet.to));
        keep_writing(&mut ring, via, 120 * SECOND);
        assert!(group(&ring).machines().iter().all(|member| !away.contains(member)));
        assert_eq!(voters(&ring), 5);
        heal(&mut ring);
        ring.settle();
        assert_eq!(group(&ring).machines(), members);
        assert!(ring.events().get(Event::BytesCopied) - before < BULK / 4, "site {site}");
        check_data(&mut ring);
    }
}

/// Clients keep the stewards busy, so that changes which can wait are spread out.
fn lose_a_site_for_four_seconds(seed: u64) -> Result<(), String> {
    let mut ring =
        Scenario::calm(seed, Layout::even(15, 5), Tuning { history: 300 * SECOND, ..small_and_forgetful() });
    ring.settle();
    for number in 0..120 {
        write(&mut ring, MachineId(0), |attempt| {
            Request::of([put(&format!("k{number:03}"), format!("{attempt} {number:0900}"))])
        });
    }
    ring.run_for(60 * SECOND);
    assert!(ring.settle().groups.len() > 40);
    let (dark, others): (Vec<_>, Vec<_>) = ring.running().into_iter().partition(|&node| ring.site(node) == 2);
    let mut clients = 0..;
    let mut serve = |ring: &mut Scenario, seconds: usize| {
        for _ in 0..seconds * 50 {
            for (&via, client) in others.iter().zip(&mut clients) {
                ring.submit(via, client, Request::of([get(&format!("k{:03}", client % 119))]), PROMISE);
            }
            ring.run_for(SECOND / 50);
        }
    };
    serve(&mut ring, 2);
    dark.iter().for_each(|&node| ring.crash(node));
    serve(&mut ring, 4);
    let topology = Topology::of(&ring);
    // A view that has only just been chosen is still on its way to some members, who vote in the one before.
    let votes = |node, group: &Group| {
        let seats = ring.report(node).into_iter().flat_map(|report| report.seats);
        seats
            .into_iter()
            .any(|seat| seat.voting && seat.range == group.range && seat.epoch + 1 >= group.epoch)
    };
    let is_bare = |group: &&Group| group.machines().into_iter().filter(|&it| votes(it, group)).count() <= 3;
    let bare = topology.groups.iter().filter(is_bare).count();
    (bare == 0).then_some(()).ok_or(format!("{bare} groups have a bare majority"))
}

#[test]
fn a_lost_site_leaves_no_group_with_a_bare_majority_after_four_seconds() {
    assert_seldom_fails(0, 16, lose_a_site_for_four_seconds);
}

/// The thin member must fill its own copy, since a group with a bare majority cannot exchange a voter.
#[test]
fn a_group_of_three_recovers_from_a_second_death_while_one_seat_is_thin() {
    let mut ring = ring_with(Layout { nodes_per_host: 2, ..Layout::even(12, 3) }, Tuning::default());
    let members = group(&ring).machines();
    for dead in [members[2], members[1]] {
        ring.destroy(dead);
        ring.run_for(10 * SECOND);
    }
    ring.settle();
    check_data(&mut ring);
}

/// Each of its two nodes is away for long enough to be replaced, and so often that it counts as restarting.
#[test]
fn a_small_site_that_is_restarted_again_and_again_keeps_its_seats() {
    let mut ring = Scenario::calm(1, Layout::even(7, 5), Tuning::default());
    ring.settle();
    let site: Vec<_> = ring.running().into_iter().filter(|&node| ring.site(node) == 1).collect();
    for round in 0..8 {
        for &node in &site {
            ring.crash(node);
            ring.run_for(6 * SECOND);
            ring.start(node);
            ring.run_for(3 * SECOND);
        }
        ring.run_for(3 * SECOND);
        assert_eq!(Spread::best(&ring).demand_of(&group(&ring), &ring), Ok(()), "round {round}");
    }
}

/// The failure detector is wrong as often as on an ordinary day.
fn suspicious_ring() -> Scenario {
    ring_with(Layout::even(15, 5), Tuning { suspect_rate: 0.005, ..Tuning::default() })
}

#[test]
fn a_wrong_suspicion_does_not_end_the_wait_for_a_lost_site() {
    for site in 0..3 {
        let mut ring = suspicious_ring();
        let members = group(&ring).machines();
        let away: Vec<_> = ring.running().into_iter().filter(|&node| ring.site(node) == site).collect();
        let via = *members.iter().find(|member| !away.contains(member)).unwrap();
        let before = ring.events().get(Event::BytesCopied);
        lose(&mut ring, move |packet| away.contains(&packet.from) != away.contains(&packet.to));
        keep_writing(&mut ring, via, 120 * SECOND);
        let copied = ring.events().get(Event::BytesCopied) - before;
        assert!(copied < BULK / 4, "{copied} bytes were copied while site {site} was away");
    }
}

#[test]
fn a_wrong_suspicion_does_not_end_the_wait_for_a_reboot() {
    for arc in 0..5 {
        let mut ring = suspicious_ring();
        let members = group(&ring).machines();
        let before = ring.events().get(Event::BytesCopied);
        ring.crash(members[arc]);
        keep_writing(&mut ring, members[(arc + 1) % 5], 45 * SECOND);
        let copied = ring.events().get(Event::BytesCopied) - before;
        assert!(copied < BULK / 10, "{copied} bytes were copied while arc {arc} rebooted");
    }
}

#[test]
fn a_seat_votes_again_at_once_while_the_holder_of_another_is_fetching_what_it_missed() {
    let mut ring = ring();
    let members = group(&ring).machines();
    ring.pause(members[1]);
    ring.run_for(3 * SECOND);
    // Twenty seconds' worth.
    for batch in 0..4 {
        let row =
            |attempt, n| put(&format!("n{batch}/{n}"), format!("new {attempt} {batch} {n:0VALUE_BYTES$}"));
        write(&mut ring, members[0], |attempt| Request::of((0..50).map(|n| row(attempt, n))));
    }
    ring.run_for(3 * SECOND);
    ring.resume(members[1]);
    ring.run_for(3 * SECOND);
    ring.destroy(members[4]);
    ring.run_for(3 * SECOND);
    assert_eq!(voters(&ring), 5);
    ring.settle();
    check_data(&mut ring);
}

/// The view still names the spare as the predecessor of the holder that has returned.
#[test]
fn the_only_spare_is_a_thin_member_again_and_again() {
    let mut ring = ring_with(Layout::even(6, 5), Tuning::default());
    let members = group(&ring).machines();
    for arc in [1, 1, 3] {
        ring.pause(members[arc]);
        ring.run_for(3 * SECOND);
        assert_eq!(group(&ring).thin_machines().len(), 1, "arc {arc}");
        assert_eq!(voters(&ring), 5, "arc {arc}");
        ring.resume(members[arc]);
        ring.settle();
    }
    check_data(&mut ring);
}

/// It loses its claim when it counts as sick or has been evicted five times, and its seat then takes a minute to copy.
#[test]
fn a_member_that_is_paused_again_and_again_is_replaced_by_one_bulk_copy() {
    for (away, back) in [(3, 3), (20, 1), (50, 2)] {
        let mut ring = ring();
        let member = group(&ring).machines()[1];
        let before = ring.events().get(Event::BytesCopied);
        let deadline = ring.now() + 400 * SECOND;
        while group(&ring).holding_machines().contains(&member) {
            assert!(ring.now() < deadline, "it keeps its seat, although it is away for {away} s at a time");
            ring.pause(member);
            ring.run_for(away * SECOND);
            ring.resume(member);
            ring.run_for(back * SECOND);
        }
        assert!(ring.events().get(Event::BytesCopied) - before < BULK * 3 / 2);
        check_data(&mut ring);
    }
}

/// The survivors are one full member and two thin ones, of which the first is filling its copy.
#[test]
fn any_of_three_survivors_may_be_killed_in_the_middle_of_a_fill() {
    for victim in 2..5 {
        let mut ring = ring();
        for arcs in [[3, 4], [0, 1]] {
            let members = group(&ring).machines();
            arcs.into_iter().for_each(|arc| ring.destroy(members[arc]));
            ring.run_for(20 * SECOND);
        }
        assert_eq!(group(&ring).thin_machines().len(), 2);
        let victim = group(&ring).machines()[victim];
        ring.kill(victim);
        ring.start(victim);
        check_data(&mut ring);
        ring.settle();
        check_data(&mut ring);
    }
}

#[test]
fn a_disk_from_the_middle_of_a_fill_brings_no_deleted_key_back() {
    for is_blackout in [false, true] {
        let mut ring = ring_with(Layout::even(6, 5), Tuning { history: 2 * SECOND, ..Tuning::default() });
        let members = group(&ring).machines();
        write(&mut ring, members[0], |attempt| Request::of([put("a", format!("old {attempt}"))]));
        ring.run_for(5 * SECOND);
        ring.destroy(members[4]);
        ring.run_for(90 * SECOND);
        let thin = group(&ring).thin_machines()[0];
        let old = ring.copy_disk(thin).expect("it has a disk");
        write(&mut ring, members[0], |_| Request::of([Step::Delete(Span::key("a"))]));
        ring.settle();
        keep_writing(&mut ring, members[0], 10 * SECOND);
        assert!(ring.events().get(Event::TombstonesCollected) > 0);

        if is_blackout {
            ring.running().into_iter().for_each(|node| ring.crash(node));
        }
        ring.roll_back(thin, old);
        ring.machines().into_iter().for_each(|node| ring.start(node));
        if is_blackout {
            // The dead member is the last witness outside the group.
            ring.run_for(SECOND);
            ring.recover(LOSING_NOTHING);
        }
        ring.settle();
        members[..2].iter().for_each(|&node| ring.crash(node));
        assert!(read(&mut ring, thin, Span::new("a", "b")).is_empty());
        ring.judge().unwrap();
    }
}

/// The wait for the holder must not begin again in the upper half of each split.
#[test]
fn a_tail_that_keeps_splitting_is_filled() {
    let mut ring = Scenario::calm(1, Layout::even(9, 5), small_and_forgetful());
    let tail = |ring: &Scenario| Topology::of(ring).group_of("z").clone();
    ring.settle();
    let dead = tail(&ring).machines()[4];
    let via = tail(&ring).machines()[0];
    ring.destroy(dead);
    let deadline = ring.now() + 3 * PROMISE;
    let splits = ring.events().get(Event::SegmentSplit);
    for n in 0.. {
        write(&mut ring, via, |attempt| {
            Request::of([put(&format!("t{n:05}"), format!("{attempt} {n:0200}"))])
        });
        if !tail(&ring).holding_machines().contains(&dead) {
            break;
        }
        assert!(ring.now() < deadline, "the tail has stayed thin");
    }
    assert!(ring.events().get(Event::SegmentSplit) > splits + 2);
}

fn is_filling(ring: &Scenario) -> bool {
    ring.running().into_iter().any(|node| ring.report(node).is_some_and(|report| !report.copies.is_empty()))
}

/// No member remembers when the holder went, but the view does.
#[test]
fn a_new_steward_does_not_begin_the_wait_for_a_reboot_anew() {
    let mut ring = ring();
    let members = group(&ring).machines();
    ring.destroy(members[4]);
    ring.run_for(30 * SECOND);
    for &member in &members[..4] {
        ring.kill(member);
        ring.start(member);
        ring.run_for(5 * SECOND);
    }
    assert!(!is_filling(&ring));
    ring.run_for(15 * SECOND);
    assert!(is_filling(&ring));
}

#[test]
fn a_seat_that_turns_thin_late_does_not_begin_the_wait_for_its_site_anew() {
    let mut ring = ring_with(Layout::even(15, 5), Tuning { site_grace: 200 * SECOND, ..Tuning::default() });
    let site = ring.site(group(&ring).machines()[4]);
    for node in ring.running() {
        if ring.site(node) == site {
            ring.destroy(node);
        }
    }
    lose(&mut ring, |packet| packet.carries(torc_protocol::MessageKind::SeatInvitation));
    ring.run_for(100 * SECOND);
    heal(&mut ring);
    ring.run_for(90 * SECOND);
    assert!(!group(&ring).thin_machines().is_empty() && !is_filling(&ring));
    ring.run_for(20 * SECOND);
    assert!(is_filling(&ring));
}

/// Its copy from the first stay has to be wiped first, by the garbage collector, which has much else to do.
#[test]
fn a_thin_member_votes_at_once_in_a_second_stay_while_it_collects_garbage() {
    let tuning = Tuning { min_segment_bytes: 32 << 10, max_segment_bytes: 32 << 10, ..small_and_forgetful() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(5, 5) }, tuning);
    for batch in 0..240 {
        let row = |attempt, n| put(&format!("a{batch:03}/{n}"), format!("{attempt} {batch} {n}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((0..100).map(|n| row(attempt, n))));
    }
    // Two newcomers share the seats of the leaver, so each has garbage of its own.
    let first = ring.settle().groups[0].machines()[0];
    ring.leave(first);
    ring.add_machine();
    ring.add_machine();
    ring.run_for(30 * SECOND);
    let members = ring.settle().group_of("m").machines();
    ring.retune(|tuning| tuning.chunk_rows = 1);
    for batch in 0..200 {
        let keys = Span::new(format!("a{batch:03}/"), format!("a{batch:03}0"));
        ring.submit(members[0], batch, Request::of([Step::Delete(keys)]), PROMISE);
    }
    ring.run_for(8 * SECOND);
    for stay in 0..2 {
        ring.pause(members[4]);
        ring.run_for(3 * SECOND);
        assert_eq!(voters(&ring), 5, "stay {stay}");
        ring.resume(members[4]);
        while !group(&ring).thin_machines().is_empty() {
            ring.run_for(SECOND / 2);
        }
        ring.run_for(2 * SECOND);
    }
}

/// They die five seconds apart, and so long before any copy has ended.
fn lose_members(count: usize) -> Scenario {
    let mut ring = ring();
    for member in group(&ring).machines().into_iter().take(count) {
        ring.destroy(member);
        ring.run_for(5 * SECOND);
    }
    ring
}

#[test]
fn a_group_outlives_four_deaths_within_one_copy() {
    let mut ring = lose_members(4);
    let via = outsider(&ring);
    keep_writing(&mut ring, via, PROMISE);
    check_data(&mut ring);
}

/// An open bug: at most a minority of the seats may be thin.
#[test]
#[should_panic(expected = "the third seat waits for a full copy")]
fn a_third_seat_votes_again_within_seconds() {
    let mut ring = lose_members(3);
    ring.run_for(PROMISE);
    assert_eq!(voters(&ring), 5, "the third seat waits for a full copy");
}

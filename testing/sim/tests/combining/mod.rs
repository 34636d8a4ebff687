//! Writers that collide are committed in batches, and neither a combiner's faults nor each other's do them harm.

mod adders;
mod many_versions;
mod rivals;

use std::time::Duration;

use rayon::prelude::*;
use torc_checker::{Request, Span};
use torc_protocol::api::{Effect, Operation, Read, Refusal, Transaction};
use torc_protocol::atomic::Atomic;
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;
use torc_protocol::room::{Room, Space};
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::scenes::{UNTIL_IT_SHOWS, first_scene, scenes};
use torc_sim::script::{self, PROMISE, SECOND, heal, lose, write};
use torc_sim::{Fate, Layout, MachineId, Scenario, Topology};

use adders::{Adders, add, put};

const ON_TIME: Duration = Duration::from_millis(350);
const TICKETS: &str = "\0\0ticket/";

/// The keys `a` and `z` have a group each. The clients use a gateway at each site.
fn adders(seed: u64, planted_bug: Option<Bug>) -> Adders {
    let tuning = Tuning { sample_bytes: 16, min_segment_bytes: 256, planted_bug, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout::even(12, 3), tuning);
    write(&mut ring, MachineId(0), |attempt| {
        Request::of((0..128).map(|n| script::put(&format!("m{n:03}"), format!("{attempt} {n}"))))
    });
    let via = Vec::from_iter((0..3).map(|site| ring.add_gateway_at(site)));
    ring.settle();
    // The tickets would otherwise fill hundreds of these tiny segments.
    ring.retune(|tuning| {
        (tuning.min_segment_bytes, tuning.max_segment_bytes, tuning.light_work) = (1 << 30, 1 << 32, 1 << 30)
    });
    Adders { via, ..Adders::new(ring) }
}

/// The node that commits the next batch.
fn find_combiner(adders: &mut Adders) -> MachineId {
    let batches = |ring: &Scenario, node| ring.node(node).unwrap().events().get(Event::BatchCommitted);
    let before =
        Vec::from_iter(adders.ring.endpoints().into_iter().map(|node| (node, batches(&adders.ring, node))));
    adders.add_for(SECOND, 200, |_, _| {});
    let (count, node) =
        before.into_iter().map(|(node, count)| (batches(&adders.ring, node) - count, node)).max().unwrap();
    assert!(count > 0 && !adders.ring.is_gateway(node));
    node
}

#[test]
fn one_key_takes_a_thousand_adds_a_second_from_three_sites() {
    let mut ring = Scenario::calm(1, Layout::even(15, 5), Tuning::default());
    ring.settle();
    let mut adders = Adders::new(ring);
    adders.add_for(SECOND, 1000, |_, _| {});
    adders.add_for(3 * SECOND, 500, |adders, _| adders.send("later", [add("a")]));
    let slowest = ["add", "later"].map(|kind| adders.slowest(kind));
    assert!(slowest[0] < SECOND && slowest[1] < ON_TIME, "{slowest:?}");
    adders.check_sum("a").unwrap();
}

/// How many of 400 adds are not served, in six rings. A sync takes three of the disk's operations.
fn unserved_on_slow_disks(operations_per_second: f64, gateways: u8) -> impl ParallelIterator<Item = usize> {
    (1..=6).into_par_iter().map(move |seed| {
        let mut ring = Scenario::calm(seed, Layout::even(5, 5), Tuning::default());
        let members = ring.running();
        let gateways = Vec::from_iter((0..gateways).map(|site| ring.add_gateway_at(site)));
        ring.settle();
        let via = if gateways.is_empty() { members.clone() } else { gateways };
        let mut adders = Adders { via, ..Adders::new(ring) };
        adders.add_for(3 * SECOND, 20, |_, _| {});
        members.into_iter().for_each(|node| adders.ring.cap_disk(node, operations_per_second));
        adders.add_for(20 * SECOND, 20, |_, _| {});
        adders.add_for(40 * SECOND, 10, |adders, _| adders.send("later", [add("a")]));
        adders.finish();
        adders.ended.iter().filter(|call| call.kind == "later" && call.result.is_err()).count()
    })
}

#[test]
fn a_busy_key_is_written_on_slow_disks() {
    let unserved: Vec<_> =
        [6.0, 7.0, 10.0].into_par_iter().flat_map(|it| unserved_on_slow_disks(it, 0)).collect();
    println!("unserved of 400: {unserved:?}");
    assert!(unserved.iter().all(|&count| count < 200), "most writes are refused");
}

#[test]
fn syncs_of_a_second_do_not_stop_a_busy_key_altogether() {
    let unserved: Vec<_> = unserved_on_slow_disks(3.0, 0).collect();
    assert!(
        !unserved.contains(&400) && unserved.iter().sum::<usize>() < 1600,
        "{unserved:?} of 400 are unserved"
    );
}

/// An open bug, in about a quarter of such rings (`journal/bugs/syncs-of-a-second.md`).
#[test]
#[should_panic(expected = "most writes are refused")]
fn a_busy_key_is_written_although_a_sync_takes_a_second() {
    let unserved: Vec<_> =
        [2.9, 3.0, 3.1].into_par_iter().flat_map(|it| unserved_on_slow_disks(it, 0)).collect();
    println!("unserved of 400: {unserved:?}");
    assert!(unserved.iter().all(|&count| count < 200), "most writes are refused");
}

/// They have no disks of their own to go by.
#[test]
fn a_busy_key_is_written_on_slow_disks_through_gateways() {
    let unserved: Vec<_> = [3.0, 6.0].into_par_iter().flat_map(|it| unserved_on_slow_disks(it, 3)).collect();
    println!("unserved of 400: {unserved:?}");
    assert!(unserved.iter().all(|&count| count < 200), "most writes are refused");
}

/// Writes that are too near their deadlines for a batch lock by themselves, and must not defeat the batches.
#[test]
fn a_busy_key_is_written_again_after_a_pause_that_was_longer_than_the_deadlines() {
    let unserved = (1..=9).into_par_iter().map(|seed| {
        let mut ring = Scenario::calm(seed, Layout::even(5, 5), Tuning::default());
        ring.settle();
        let mut adders = Adders { deadline: 2 * SECOND, ..Adders::new(ring) };
        let paused =
            Vec::from_iter(adders.via.iter().copied().filter(|node| node.0 % 3 == seed as usize % 3));
        adders.via.clone().into_iter().for_each(|node| adders.ring.cap_disk(node, 100.0));
        let put_for = |adders: &mut Adders, seconds, kind| {
            for _ in 0..300 * seconds {
                adders.send(kind, [put("a")]);
                adders.run_for(SECOND / 300);
            }
        };
        put_for(&mut adders, 2, "put");
        paused.iter().for_each(|&node| adders.ring.pause(node));
        put_for(&mut adders, 3, "put");
        paused.iter().for_each(|&node| adders.ring.resume(node));
        put_for(&mut adders, 8, "put");
        put_for(&mut adders, 2, "later");
        adders.finish();
        adders.ended.iter().filter(|call| call.kind == "later" && call.result.is_err()).count()
    });
    assert_eq!(unserved.collect::<Vec<_>>(), [0; 9]);
}

/// At one site a packet arrives before its sender has paid back the readings that a batch took.
#[test]
fn batches_do_not_hurry_the_rings_time() {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(9, 3) }, Tuning::default());
    ring.settle();
    let mut adders = Adders::new(ring);
    let origin = |adders: &mut Adders| {
        adders.finish();
        adders.run_for(SECOND);
        let asked = adders.ring.now();
        adders.send("read", [Operation::Read(Read::of(KeyRange::single(b"z")))]);
        adders.finish();
        adders.ended.pop().unwrap().result.unwrap().timestamp - asked
    };
    let before = origin(&mut adders);
    for _ in 0..40 {
        (0..400).for_each(|_| adders.send("add", [add("a")]));
        adders.finish();
    }
    let gained = Duration::from_micros(origin(&mut adders).0.abs_diff(before.0));
    println!("gained {gained:?}");
    assert!(gained < SECOND / 1000, "the ring's time has gained {gained:?}");
    assert!(adders.ring.events().get(Event::WriteCombined) > 10_000);
    adders.check_sum("a").unwrap();
}

#[test]
fn writers_that_add_twice_are_told_the_entries_that_are_stored() {
    let mut adders = adders(1, None);
    adders.add_for(SECOND / 2, 100, |adders, _| adders.send("twice", [add("a"), add("a")]));
    let slowest = adders.slowest("twice");
    assert!(slowest < SECOND, "{slowest:?}");
    let last_entries = |effects: &[Effect]| match effects.last() {
        Some(Effect::Read(page)) => page.entries.clone(),
        other => panic!("{other:?}"),
    };
    for told in std::mem::take(&mut adders.ended).into_iter().map(|call| call.result.unwrap()) {
        let read = Read { at: Some(told.timestamp), ..Read::of(KeyRange::single(b"a")) };
        adders.send("read", [Operation::Read(read)]);
        adders.finish();
        let stored = adders.ended.pop().unwrap().result.unwrap();
        assert_eq!(last_entries(&told.outcome.effects), last_entries(&stored.outcome.effects));
    }
}

#[test]
fn writers_of_other_keys_are_not_combined_and_neither_is_one_that_is_left_alone() {
    let mut adders = adders(1, None);
    adders.add_for(2 * SECOND, 200, |adders, number| adders.send("other", [put(&format!("a{number}"))]));
    adders.finish();
    let combined = adders.ring.events().get(Event::WriteCombined);
    assert!((380..=400).contains(&combined), "{combined}");
    adders.add_for(8 * SECOND, 2, |_, _| {});
    let combined = adders.ring.events().get(Event::WriteCombined);
    adders.add_for(4 * SECOND, 2, |_, _| {});
    assert_eq!(adders.ring.events().get(Event::WriteCombined), combined);
}

#[test]
fn every_add_is_answered_and_counts_once_while_combiners_and_sequencers_are_killed_and_paused() {
    let recalled = (0..8).into_par_iter().map(|seed| {
        let mut adders = adders(seed, None);
        for round in 0..4 {
            let combiner = find_combiner(&mut adders);
            let victim =
                if round < 2 { combiner } else { Topology::of(&adders.ring).sequencer().unwrap_or(combiner) };
            if round % 2 == 0 {
                adders.ring.kill(victim)
            } else {
                adders.ring.pause(victim)
            }
            adders.add_for(2 * SECOND, 200, |_, _| {});
            if round % 2 == 0 {
                adders.ring.start(victim)
            } else {
                adders.ring.resume(victim)
            }
            adders.add_for(3 * SECOND, 100, |_, _| {});
        }
        let slowest = adders.slowest("add");
        println!("seed {seed}: {slowest:?}");
        assert!(slowest < 4 * SECOND, "seed {seed}: {slowest:?}");
        adders.check_sum("a").unwrap();
        adders.ring.events().get(Event::WriteRecalled)
    });
    assert!(recalled.sum::<u64>() > 0);
}

fn lose_the_answers(bug: Option<Bug>) -> Result<(), String> {
    let mut adders = adders(1, bug);
    find_combiner(&mut adders);
    lose(&mut adders.ring, |packet| packet.carries(ReplyKind::Combined));
    adders.add_for(SECOND / 2, 200, |_, _| {});
    heal(&mut adders.ring);
    adders.slowest("add");
    adders.check_sum("a")
}

#[test]
fn a_writer_whose_answer_is_lost_works_it_out() {
    lose_the_answers(None).unwrap();
    lose_the_answers(Some(Bug::SilenceMeansNotCombined)).unwrap_err();
}

fn deliver_the_writes_late(fate: Fate, bug: Option<Bug>) -> Result<(), String> {
    let mut adders = adders(1, bug);
    find_combiner(&mut adders);
    adders
        .ring
        .intercept(move |packet| if packet.carries(MessageKind::Combine) { fate } else { Fate::Deliver });
    adders.add_for(SECOND / 10, 200, |_, _| {});
    heal(&mut adders.ring);
    adders.slowest("add");
    adders.ring.release(|_| true);
    adders.run_for(SECOND);
    adders.check_sum("a")
}

#[test]
fn a_write_that_reaches_its_combiner_late_or_twice_runs_once() {
    deliver_the_writes_late(Fate::Echo, None).unwrap();
    deliver_the_writes_late(Fate::Hold, None).unwrap();
    deliver_the_writes_late(Fate::Hold, Some(Bug::CombineRevokedWrite)).unwrap_err();
}

#[test]
fn a_write_does_not_outlive_its_coordinator_at_a_paused_combiner() {
    let mut adders = adders(1, None);
    let combiner = find_combiner(&mut adders);
    adders.finish();
    adders.ring.pause(combiner);
    let (coordinator, then) = (adders.via[0], vec![add("a"), put("b")]);
    let ring = &mut adders.ring;
    ring.submit_unrecorded(coordinator, Transaction { then, ..Transaction::default() }, PROMISE);
    ring.run_for(SECOND / 20);
    ring.kill(coordinator);
    ring.run_for(PROMISE);
    ring.resume(combiner);
    ring.run_for(PROMISE);
    assert!(script::read(ring, combiner, Span::key("b")).is_empty(), "it has committed after ten seconds");
}

#[test]
#[should_panic(expected = "share a revision")]
fn batches_that_reserve_one_tick_are_found_to_tie() {
    let tuning = Tuning { planted_bug: Some(Bug::BatchTakesOneTick), ..Tuning::default() };
    add_to_four_counters(tuning);
}

#[test]
fn the_batches_of_four_counters_in_one_segment_never_tie() {
    add_to_four_counters(Tuning::default());
}

fn add_to_four_counters(tuning: Tuning) {
    let mut ring = Scenario::calm(1, Layout::even(6, 5), tuning);
    ring.settle();
    let mut adders = Adders::new(ring);
    adders.add_for(3 * SECOND, 2000, |adders, _| {
        ["b", "c", "d"].into_iter().for_each(|key| adders.send("add", [add(key)]))
    });
    ["a", "b", "c", "d"].into_iter().for_each(|key| adders.check_sum(key).unwrap());
}

/// Every tenth add comes with another that also does `operation`. Gives what those were told, and the slowest of the rest.
fn beside_others(mut adders: Adders, operation: Operation) -> (Vec<Option<Refusal>>, Duration) {
    adders.add_for(4 * SECOND, 200, |adders, number| {
        if number % 10 == 0 {
            adders.send("other", [add("a"), operation.clone()]);
        }
    });
    adders.check_sum("a").unwrap();
    let others = adders.ended.iter().filter(|call| call.kind == "other");
    let mut refusals = Vec::from_iter(others.map(|call| call.result.as_ref().err().copied()));
    refusals.dedup();
    (refusals, adders.slowest("add"))
}

fn members(adders: &Adders, key: &str) -> Vec<MachineId> {
    Topology::of(&adders.ring).group_of(key).machines()
}

/// No node has both `key` and `z`.
fn adders_with_z_apart_from(key: &str, seed: u64) -> Option<Adders> {
    let adders = adders(seed, None);
    let of_z = members(&adders, "z");
    members(&adders, key).iter().all(|node| !of_z.contains(node)).then_some(adders)
}

fn warm_adders() -> Adders {
    first_scene(warm_up)
}

fn warm_up(seed: u64) -> Option<Adders> {
    let mut adders = adders_with_z_apart_from("a", seed)?;
    adders.ring.keep_packets_in_order();
    (0..30).for_each(|_| adders.send("first", [add("a"), put("z")]));
    adders.slowest("first");
    Some(adders)
}

#[test]
fn a_members_error_is_its_own() {
    let (refusals, slowest) = beside_others(warm_adders(), add("z"));
    assert!(refusals == [Some(Refusal::NotANumber)] && slowest < ON_TIME, "{refusals:?}, {slowest:?}");
}

fn slowest_beside_a_full_segment(mut adders: Adders) -> Duration {
    for node in Topology::of(&adders.ring).group_of("z").machines() {
        adders.ring.set_room(node, Room { spare: 0, space: Space::Low });
    }
    let (refusals, slowest) = beside_others(adders, put("z"));
    assert_eq!(refusals[0], Some(Refusal::NoRoom));
    slowest
}

fn add_beside_a_full_segment(adders: Adders) {
    let slowest = slowest_beside_a_full_segment(adders);
    assert!(slowest < ON_TIME, "an add was held up for {slowest:?}");
}

#[test]
fn so_is_its_full_segment() {
    let mut adders = warm_adders();
    // Its seats would go to nodes with room.
    lose(&mut adders.ring, |packet| packet.carries(MessageKind::SeatInvitation));
    add_beside_a_full_segment(adders);
}

/// If they did, they would defeat batch after batch.
#[test]
fn writers_do_not_try_alone_while_the_seats_of_their_full_segment_move() {
    let slowest = Vec::from_iter(scenes(warm_up).take(30).map(slowest_beside_a_full_segment));
    assert!(slowest.iter().filter(|&&it| it > ON_TIME * 5 / 4).count() <= 2, "{slowest:?}");
}

/// An open bug: one batch may wait for that segment, which makes its adds a little late.
#[test]
#[should_panic(expected = "an add was held up")]
fn adds_are_on_time_while_all_seats_of_a_members_other_segment_move() {
    scenes(warm_up).take(100).for_each(add_beside_a_full_segment);
}

#[test]
fn its_dead_segment_holds_the_others_up_only_briefly() {
    let mut adders = warm_adders();
    Topology::of(&adders.ring).group_of("z").machines().into_iter().for_each(|node| adders.ring.crash(node));
    let (refusals, slowest) = beside_others(adders, put("z"));
    assert!(refusals == [Some(Refusal::Unavailable)] && slowest < SECOND, "{refusals:?}, {slowest:?}");
}

fn collide_at_z(adders: &mut Adders) {
    (0..30).for_each(|_| adders.send("first", [add("z")]));
    adders.finish();
}

fn do_without_the_tickets_segment(mut adders: Adders) {
    members(&adders, TICKETS).into_iter().for_each(|node| adders.ring.crash(node));
    for _ in 0..5 {
        (0..3).for_each(|_| adders.send("add", [add("z")]));
        adders.run_for(SECOND);
    }
    assert!(adders.slowest("add") < 5 * SECOND);
    adders.check_sum("z").unwrap();
}

#[test]
fn writers_that_collide_do_without_the_tickets_segment() {
    let mut adders = first_scene(|seed| adders_with_z_apart_from(TICKETS, seed));
    collide_at_z(&mut adders);
    do_without_the_tickets_segment(adders);
}

fn overflow() -> Operation {
    Operation::Atomic { key: "z".into(), atomic: Atomic::Add(i64::MAX) }
}

/// The tickets' segment locks, and is then lost to all who would have it decide a batch. Gives what the others were told.
fn add_beside_undeciding_tickets(other: impl Fn(u32) -> Operation) -> Vec<Option<Refusal>> {
    let mut adders = first_scene(|seed| adders_with_z_apart_from(TICKETS, seed));
    collide_at_z(&mut adders);
    let tickets = members(&adders, TICKETS);
    lose(&mut adders.ring, move |it| {
        tickets.contains(&it.to)
            && script::carries_any(it, &[RequestKind::AcceptStamps, RequestKind::PromiseVotes])
    });
    for round in 0..20 {
        adders.send("add", [add("z")]);
        (0..3).for_each(|number| adders.send("other", [other(3 * round + number)]));
        adders.run_for(SECOND / 20);
    }
    assert!(adders.slowest("add") < 5 * SECOND);
    adders.check_sum("z").unwrap();
    let others = adders.ended.iter().filter(|call| call.kind == "other");
    others.map(|call| call.result.as_ref().err().copied()).collect()
}

#[test]
fn a_busy_key_is_not_left_locked_by_members_that_write_only_their_tickets() {
    assert_eq!(add_beside_undeciding_tickets(|_| overflow()), [Some(Refusal::Overflow); 60]);
}

#[test]
fn a_busy_key_is_not_left_locked_by_members_that_write_only_their_receipts() {
    let named = |number| Operation::Record {
        key: format!("\0\0receipt/{number}").into(),
        label: "label".into(),
        transaction: overflow().into(),
    };
    assert_eq!(add_beside_undeciding_tickets(named), [None; 60]);
}

/// The batch would write only tickets, so it would never have been proposed. But only its managers can say so.
#[test]
fn a_busy_key_is_not_left_locked_by_a_combiner_that_dies_with_the_tickets_segment() {
    let mut adders = first_scene(|seed| adders_with_z_apart_from(TICKETS, seed));
    collide_at_z(&mut adders);
    adders.run_for(SECOND);
    let (tickets, of_z) = (members(&adders, TICKETS), members(&adders, "z"));
    let batches = |node: &MachineId| adders.ring.node(*node).unwrap().events().get(Event::BatchCommitted);
    let combiner = of_z.iter().copied().max_by_key(batches).unwrap();
    lose(&mut adders.ring, move |it| it.to == combiner && it.carries(ReplyKind::Prepared));
    (0..3).for_each(|_| adders.send("other", [overflow()]));
    while of_z.iter().any(|&node| adders.ring.report(node).unwrap().intents == 0) {
        assert!(!adders.open.is_empty(), "no batch has locked");
        adders.run_for(SECOND / 1000);
    }
    tickets.into_iter().chain([combiner]).for_each(|node| adders.ring.crash(node));
    adders.run_for(PROMISE);
    adders.send("add", [add("z")]);
    assert!(adders.slowest("add") < 5 * SECOND);
    adders.check_sum("z").unwrap();
}

/// An open bug: only its ticket can tell what has become of a write that was sent to a dead combiner.
#[test]
#[should_panic(expected = "the first as OutcomeUnknown")]
fn writers_that_collide_do_without_the_tickets_segment_and_their_combiner() {
    do_without_the_tickets_segment(first_scene(|seed| {
        let mut adders = adders(seed, None);
        collide_at_z(&mut adders);
        let (mut shared, of_z) = (members(&adders, TICKETS), members(&adders, "z"));
        shared.retain(|node| of_z.contains(node));
        let combines = |node| adders.ring.node(node).unwrap().events().get(Event::BatchCommitted) > 0;
        matches!(shared[..], [node] if combines(node)).then_some(adders)
    }));
}

#[test]
fn adds_to_two_busy_counters_get_through() {
    let mut adders = warm_adders();
    adders.add_for(4 * SECOND, 200, |adders, number| {
        adders.send("add", [add("zz")]);
        if number % 10 == 0 {
            adders.send("both", [add("a"), add("zz")]);
        }
    });
    let slowest = ["add", "both"].map(|kind| adders.slowest(kind));
    assert!(slowest.iter().all(|&it| it < 2 * SECOND), "{slowest:?}");
    ["a", "zz"].into_iter().for_each(|key| adders.check_sum(key).unwrap());
}

#[test]
fn so_does_an_add_that_reads_a_range_and_cannot_be_combined() {
    let mut adders = warm_adders();
    adders.add_for(6 * SECOND, 200, |adders, number| {
        if number % 100 == 0 && number < 600 {
            adders.send("scan", [add("a"), Operation::Read(Read::of(KeyRange::new("m", "n")))]);
        }
    });
    let slowest = ["add", "scan"].map(|kind| adders.slowest(kind));
    assert!(slowest.iter().all(|&it| it < 2 * SECOND), "{slowest:?}");
    adders.check_sum("a").unwrap();
}

#[test]
fn so_do_writes_that_read_or_delete_the_range_of_a_busy_counter() {
    for mut adders in scenes(warm_up).take(4) {
        let range = || KeyRange::new("a", "b");
        adders.add_for(2 * PROMISE, 200, |adders, number| match number {
            200 | 600 => adders.send("ranged", [Operation::Read(Read::of(range())), put("z")]),
            1000 | 1400 => adders.send("ranged", [Operation::Delete { range: range() }]),
            _ => {}
        });
        let slowest = ["add", "ranged"].map(|kind| adders.slowest(kind));
        assert!(slowest.iter().all(|&it| it < 4 * SECOND), "{slowest:?}");
    }
}

#[test]
fn wide_writers_that_collide_at_ever_different_keys_are_on_time() {
    let mut adders = adders(1, None);
    for number in 0..500_usize {
        let keys =
            (0..20).map(|place| put(&format!("m{:03}", (number * 37 + place * (1 + number % 11)) % 251)));
        adders.send(if number < 200 { "first" } else { "later" }, Vec::from_iter(keys));
        adders.run_for(SECOND / 100);
    }
    let slowest = ["first", "later"].map(|kind| adders.slowest(kind));
    assert!(slowest[1] < ON_TIME, "{slowest:?}");
}

#[test]
fn a_flood_of_adds_is_refused_without_effect_beyond_what_the_batches_take() {
    let mut adders = adders(1, None);
    find_combiner(&mut adders);
    adders.add_for(SECOND / 2, 20_000, |_, _| {});
    adders.check_sum("a").unwrap();
    let refusals = Vec::from_iter(adders.ended.iter().filter_map(|call| call.result.as_ref().err()));
    assert!(refusals.iter().all(|&&refusal| refusal == Refusal::Overloaded), "{refusals:?}");
    assert!((1..6000).contains(&refusals.len()), "{} of 10,000 were refused", refusals.len());
}

/// What has become of the last 500 writes.
#[derive(Debug)]
struct Overfilled {
    on_time: usize,
    served: usize,
    refused: usize,
}

/// Writes 6 Mbit/s, which the combiner has to send up to three times.
fn overfill_a_combiners_link(seed: u64) -> Overfilled {
    let mut adders = adders(seed, None);
    adders.ring.deepen_lines(SECOND / 2);
    adders.ring.running().into_iter().for_each(|id| adders.ring.limit_line(id, 10_000_000));
    for number in 0..1000_usize {
        let put = |place| Operation::Put {
            key: format!("m{:03}", (number * 37 + place * (1 + number % 11)) % 251).into(),
            value: format!("{number:150}").into(),
        };
        adders.send(if number < 500 { "first" } else { "later" }, Vec::from_iter((0..20).map(put)));
        adders.run_for(SECOND / 250);
    }
    adders.finish();
    let later = adders.ended.iter().filter(|call| call.kind == "later");
    let served = later.clone().filter(|call| call.result.is_ok());
    Overfilled {
        on_time: served.clone().filter(|call| call.took < ON_TIME).count(),
        served: served.count(),
        refused: later.filter(|call| matches!(call.result, Err(Refusal::Overloaded))).count(),
    }
}

#[test]
fn a_combiner_with_a_full_link_goes_on_committing_and_refuses_the_rest() {
    let writes = overfill_a_combiners_link(1);
    println!("{writes:?}");
    assert!(writes.served > 0 && writes.served + writes.refused >= 450, "{writes:?}");
}

fn demand_of_a_full_link(is_enough: fn(&Overfilled) -> bool) {
    for writes in UNTIL_IT_SHOWS.map(overfill_a_combiners_link) {
        assert!(is_enough(&writes), "too few were on time: {writes:?}");
    }
}

/// An open bug: in about four rings of ten, every write that is served is late.
#[test]
#[should_panic(expected = "too few were on time")]
fn a_combiner_with_a_full_link_answers_few_writes_late() {
    demand_of_a_full_link(|writes| writes.on_time > 0 && writes.on_time + writes.refused >= 450);
}

#[test]
#[should_panic(expected = "too few were on time")]
fn a_combiner_with_a_full_link_serves_some_on_time_and_refuses_the_rest() {
    demand_of_a_full_link(|writes| writes.on_time >= 100 && writes.on_time + writes.refused >= 450);
}

/// The link idles while a batch is decided, and old and new combiners fight whenever a seat has moved.
#[test]
#[should_panic(expected = "too few were on time")]
fn a_combiner_gets_three_quarters_of_what_its_link_could_carry() {
    demand_of_a_full_link(|writes| writes.on_time >= 150);
}

/// No decision arrives for two seconds, so each batch meets the locks of an earlier one.
#[test]
fn a_combiner_that_meets_a_lasting_lock_slows_down() {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(5, 5) }, Tuning::default());
    ring.settle();
    let mut adders = Adders::new(ring);
    adders.add_for(SECOND, 1000, |_, _| {});
    lose(&mut adders.ring, |it| it.carries(RequestKind::Decide) || it.carries(RequestKind::PromiseVotes));
    let before = adders.ring.events().get(Event::Aborted);
    adders.add_for(2 * SECOND, 10, |_, _| {});
    let aborted = adders.ring.events().get(Event::Aborted) - before;
    assert!((10..500).contains(&aborted), "{aborted} attempts have failed in two seconds");
}

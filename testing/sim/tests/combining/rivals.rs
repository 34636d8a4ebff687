//! Writers that slow a busy key's batches down starve nobody, however long they keep coming.

use torc_protocol::api::{Condition, Detail, Effect, Operand, Operation, Read, Relation, Transaction};
use torc_protocol::config::Tuning;
use torc_protocol::keys::{KeyRange, Value};
use torc_sim::scenes::scenes;
use torc_sim::script::{PROMISE, SECOND};
use torc_sim::{Layout, Scenario};

use super::adders::{Adders, Call, add, put};
use super::warm_up;

fn open_of(adders: &Adders, kind: &str) -> usize {
    adders.open.values().filter(|(its, _)| *its == kind).count()
}

/// Whether a swap has succeeded, and the value that it has left.
fn result_of_swap(call: &Call) -> Option<(bool, Value)> {
    let [Effect::Nested(swap), Effect::Read(page)] = &call.result.as_ref().ok()?.outcome.effects[..] else {
        return None;
    };
    Some((swap.conditions_held, page.entries[0].value.clone()))
}

#[test]
fn a_crowd_that_swaps_one_key_by_its_value_is_answered_and_gets_on() {
    for mut adders in scenes(warm_up).take(4) {
        for step in 0..2000 {
            while open_of(&adders, "swap") < 16 {
                let (_, seen) = adders.ended.iter().rev().find_map(result_of_swap).unwrap_or_default();
                let (range, operand) = (KeyRange::single(b"a"), Operand::Value(seen));
                let put =
                    Operation::Put { key: "a".into(), value: format!("{step} {}", adders.open.len()).into() };
                let conditions = vec![Condition { range: range.clone(), relation: Relation::Equal, operand }];
                let swap = Operation::Nested(Transaction { conditions, ..put.into() });
                adders.send("swap", [swap, Operation::Read(Read::of(range))]);
            }
            adders.run_for(SECOND / 100);
        }
        let slowest = adders.slowest("swap");
        let swapped = adders.ended.iter().filter_map(result_of_swap).filter(|(held, _)| *held).count();
        println!("{swapped} of {} have swapped, the slowest in {slowest:?}", adders.ended.len());
        assert!(slowest < 4 * SECOND && swapped >= 40);
    }
}

#[test]
fn writers_of_one_busy_key_that_read_another_share_batches() {
    for mut adders in scenes(warm_up).take(4) {
        adders.add_for(2 * SECOND, 200, |_, _| {});
        for number in 0..2000 {
            if number % 200 < 4 {
                adders.send("add", [add("a")]);
            }
            adders.send("guarded", [Operation::Read(Read::of(KeyRange::single(b"a"))), add("b")]);
            adders.run_for(SECOND / 200);
        }
        let slowest = adders.slowest("guarded");
        println!("the slowest took {slowest:?}");
        assert!(slowest < 2 * SECOND);
        adders.check_sum("b").unwrap();
    }
}

#[test]
fn a_busy_key_is_written_between_transactions_that_keep_reserving_its_range() {
    for mut adders in scenes(warm_up).take(4) {
        adders.add_for(2 * PROMISE, 200, |adders, number| {
            if open_of(adders, "ranged") < 4 {
                let read = Operation::Read(Read::of(KeyRange::new("a", "b")));
                adders.send("ranged", [read, put(&format!("z{number}"))]);
            }
            if open_of(adders, "plain") < 8 {
                adders.send("plain", [put(&format!("a{}", number % 100))]);
            }
        });
        let slowest = ["add", "plain", "ranged"].map(|kind| adders.slowest(kind));
        assert!(slowest.iter().all(|&it| it < PROMISE / 2), "{slowest:?}");
    }
}

/// The range `r` has a hundred pages, which take seconds to read, and shares its segment with the busy key `a`.
fn adders_beside_a_long_range() -> Adders {
    let tuning = Tuning {
        page_rows: 32,
        min_segment_bytes: 1 << 30,
        max_segment_bytes: 1 << 32,
        light_work: 1 << 30,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    ring.settle();
    let mut adders = Adders { deadline: 3 * PROMISE, ..Adders::new(ring) };
    adders.send("fill", Vec::from_iter((0..3200).map(|number| put(&format!("r{number:04}")))));
    adders.finish();
    adders.add_for(SECOND, 100, |_, _| {});
    adders
}

fn count_of(range: KeyRange) -> Operation {
    Operation::Read(Read { detail: Detail::Count, ..Read::of(range) })
}

#[test]
fn a_write_of_a_busy_key_gets_through_although_it_reads_a_long_range() {
    for busy in [add("a"), count_of(KeyRange::new("a", "b"))] {
        let mut adders = adders_beside_a_long_range();
        // Its prepares then arrive well after whatever was sent before them.
        adders.via.clone().into_iter().for_each(|node| adders.ring.limit_line(node, 10_000_000));
        adders.send("long", [count_of(KeyRange::new("r", "s")), busy, put("z")]);
        adders.add_for(3 * PROMISE, 100, |_, _| {});
        let slowest = ["long", "add"].map(|kind| adders.slowest(kind));
        assert!(slowest[1] < 2 * SECOND, "{slowest:?}");
    }
}

/// An open bug. With cold caches each step of a validation waits for a load.
#[test]
#[should_panic(expected = "1 of kind long were refused")]
fn its_reservation_lasts_while_the_long_range_is_validated() {
    let mut adders = adders_beside_a_long_range();
    for node in adders.via.clone() {
        adders.ring.shrink_cache(node, 1.0);
        adders.ring.narrow_disk(node, 300.0, 100 << 20);
    }
    adders.send("long", [count_of(KeyRange::new("r", "s")), add("a")]);
    adders.add_for(3 * PROMISE, 100, |_, _| {});
    adders.slowest("long");
}

/// An open bug: each attempt reads them all again.
#[test]
#[should_panic(expected = "1 of kind long were refused")]
fn a_write_of_a_busy_key_gets_through_although_it_reads_many_short_ranges() {
    let mut adders = adders_beside_a_long_range();
    let border = |number: u32| format!("r{:04}", 32 * number);
    let counts = (0..100).map(|number| count_of(KeyRange::new(border(number), border(number + 1))));
    adders.via.clone().into_iter().for_each(|node| adders.ring.limit_line(node, 10_000_000));
    adders.send("long", Vec::from_iter(counts.chain([add("a")])));
    adders.add_for(3 * PROMISE, 100, |_, _| {});
    adders.slowest("long");
}

/// An open bug: its reservation lapses before the range has been read.
#[test]
#[should_panic(expected = "1 of kind long were refused")]
fn a_write_gets_through_although_it_reads_a_long_range_that_is_busy() {
    let mut adders = adders_beside_a_long_range();
    adders.send("long", [count_of(KeyRange::new("a", "s")), put("z")]);
    adders.add_for(3 * PROMISE, 100, |_, _| {});
    adders.slowest("long");
}

/// The range changes after the first attempt has read it, and the transaction then keeps losing at the busy key.
#[test]
fn a_long_range_that_is_not_read_again_is_validated() {
    for is_written in [true, false] {
        let mut adders = adders_beside_a_long_range();
        let is_open = Condition {
            range: KeyRange::single(b"gate"),
            relation: Relation::Equal,
            operand: Operand::Generation(0),
        };
        let add = Transaction { conditions: vec![is_open], then: vec![add("a")], otherwise: Vec::new() };
        adders.send("long", [count_of(KeyRange::new("r", "s")), Operation::Nested(add)]);
        adders.add_for(3 * PROMISE, 100, |adders, number| {
            if number == 50 {
                adders.send("other", [put("r"), put(if is_written { "z" } else { "gate" })]);
            }
        });
        adders.slowest("long");
        let answer = |kind| adders.ended.iter().find(|it| it.kind == kind).unwrap().result.clone().unwrap();
        let (long, other) = (answer("long"), answer("other"));
        let Effect::Read(page) = &long.outcome.effects[0] else { panic!("it begins with a count") };
        assert!(long.timestamp >= other.timestamp && page.count == 3201, "it has counted {}", page.count);
    }
}

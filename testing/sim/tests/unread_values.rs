//! A request that asks for no values has no replica read any, so it costs the same however large they are. One that asks
//! for old values has them read few of the newer ones.

use std::cell::Cell;

use torc_checker::{Outcome, Read, Request, Response, Revision, Span, Step};
use torc_protocol::config::Tuning;
use torc_sim::script::{PROMISE, SECOND, put};
use torc_sim::{Layout, MachineId, Scenario};

const KEYS: usize = 40;
const VALUE_BYTES: usize = 10_000;

fn key(number: usize) -> String {
    format!("k{number:02}")
}

/// The response, and how many values' worth of bytes the replicas have read for it.
fn ask(ring: &mut Scenario, steps: impl IntoIterator<Item = Step> + Clone) -> (Response, usize) {
    let (before, deadline) = (ring.value_bytes_read(), ring.now() + PROMISE);
    let response = ring.insist(MachineId(0), deadline, |_| Request::of(steps.clone())).unwrap();
    ring.run_for(SECOND / 5);
    (response, (ring.value_bytes_read() - before) / VALUE_BYTES)
}

#[test]
fn counting_validating_and_overwriting_read_no_values() {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), Tuning::default());
    ask(&mut ring, (0..KEYS).map(|n| put(&key(n), format!("{n:VALUE_BYTES$}"))));
    ring.run_for(30 * SECOND);
    let all = Span::new(key(0), key(KEYS));

    let count = Step::Read(Read { count_only: true, ..Read::of(all.clone()) });
    let (counted, read) = ask(&mut ring, [count.clone()]);
    assert_eq!(read, 0, "a count has read values");
    // A deletion is such a count and such writes too, but the simulator's always ask for the values that they remove.
    let (_, read) = ask(&mut ring, [count, put("total", KEYS.to_string())]);
    assert_eq!(read, 0, "the check of a count has read values");
    let (_, read) = ask(&mut ring, (0..KEYS).map(|n| put(&key(n), format!("small {n}"))));
    assert_eq!(read, 0, "an overwrite has read values");

    // The values have passed into history all the same.
    let (_, read) = ask(&mut ring, [Step::Read(Read { revision: Some(counted.revision), ..Read::of(all) })]);
    assert!(read >= KEYS - 1);
    ring.judge().unwrap();
}

/// A ring in which each key has had a small value until the revision, and so many large ones since.
fn overwritten(times: usize, tuning: Tuning) -> (Scenario, Revision) {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), tuning);
    let (small, _) = ask(&mut ring, (0..KEYS).map(|n| put(&key(n), format!("small {n}"))));
    for time in 0..times {
        ask(&mut ring, (0..KEYS).map(|n| put(&key(n), format!("{:VALUE_BYTES$}", time * KEYS + n))));
    }
    ring.run_for(SECOND);
    (ring, small.revision)
}

#[test]
fn a_read_of_the_past_steps_over_versions_without_reading_them() {
    let (mut ring, revision) = overwritten(8, Tuning::default());
    let past = Read { revision: Some(revision), ..Read::of(Span::new(key(0), key(1))) };
    let (_, read) = ask(&mut ring, [Step::Read(past)]);
    // Each replica comes by the newest version, in its dry run and in its read.
    assert!(read <= 3 * 2, "{read} values were read");
    ring.judge().unwrap();
}

#[test]
fn a_page_of_the_past_ends_before_it_has_passed_many_newer_values() {
    let (mut ring, revision) = overwritten(1, Tuning { chunk_bytes: VALUE_BYTES / 10, ..Tuning::default() });
    let past = Read { revision: Some(revision), ..Read::of(Span::new(key(0), key(KEYS))) };
    let call = ring.submit(MachineId(0), 0, Request::of([Step::Read(past)]), PROMISE);
    let (read, most_in_a_turn) = (Cell::new(ring.value_bytes_read()), Cell::new(0));
    ring.step_until(PROMISE, |ring| {
        let in_this_turn = ring.value_bytes_read() - read.replace(ring.value_bytes_read());
        most_in_a_turn.set(most_in_a_turn.get().max(in_this_turn / VALUE_BYTES));
        ring.outcome(call).is_some()
    });
    assert!(matches!(ring.outcome(call), Some(Outcome::Answered(_))));
    assert!(most_in_a_turn.get() < KEYS / 4, "one turn has read {} values", most_in_a_turn.get());
    ring.judge().unwrap();
}

#[test]
fn a_watch_reads_no_values_beyond_those_that_it_reports() {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), Tuning::default());
    let (start, _) = ask(&mut ring, [put("other", "")]);
    ask(&mut ring, (0..KEYS).map(|n| put(&key(n), format!("small {n}"))));
    ring.run_for(3 * SECOND);
    let (large, _) = ask(&mut ring, (0..KEYS).map(|n| put(&key(n), format!("{n:VALUE_BYTES$}"))));
    ring.run_for(SECOND);
    let before = ring.value_bytes_read();
    let watcher = ring.add_scripted_watcher(Span::new(key(0), key(KEYS)), Some(start.revision));
    ring.poll_watcher(watcher, MachineId(0));
    ring.run_for(SECOND);
    ring.demand_watchers_at(large.revision).unwrap();
    let read = (ring.value_bytes_read() - before) / VALUE_BYTES;
    assert!(read <= 3 * 2 * KEYS, "{read} values were read");
}

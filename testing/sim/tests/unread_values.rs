//! A request that asks for no values has no replica read any, so it costs the same however large they are.

use torc_checker::{Read, Request, Response, Span, Step};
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

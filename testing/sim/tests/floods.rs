//! Admission control sees a flood whatever its requests look like, and however suddenly it begins.

use std::time::Duration;

use torc_checker::{Outcome, Request};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{CallId, Layout, MachineId, Processor, Scenario};

const TIMEOUT: Duration = Duration::from_secs(5);
const ONE_SITE: &[u8] = &[0];

/// Sends so many writes a second through all five nodes, and ten reads of another key. Returns the calls of both kinds.
fn flood(
    ring: &mut Scenario,
    seconds: usize,
    rate: usize,
    write: impl Fn(usize) -> Request,
) -> [Vec<CallId>; 2] {
    let (mut writes, mut reads) = (Vec::new(), Vec::new());
    for step in 0..seconds * rate {
        let number = ring.now().as_micros() as usize;
        writes.push(ring.submit(MachineId(step % 5), number, write(number), TIMEOUT));
        if step % (rate / 10) == 0 {
            reads.push(ring.submit(MachineId(reads.len() % 5), number + 1, Request::of([get("a")]), TIMEOUT));
        }
        ring.run_for(SECOND / rate as u32);
    }
    [writes, reads]
}

fn count_answered(ring: &Scenario, calls: &[CallId]) -> usize {
    calls.iter().filter(|&&call| matches!(ring.outcome(call), Some(Outcome::Answered(_)))).count()
}

/// At least so many writes are served, nearly all the others are refused as overload, and the reads go on.
fn assert_refuses_the_excess(ring: &mut Scenario, [writes, reads]: [Vec<CallId>; 2], least: usize) {
    let calm = ring.now();
    write(ring, MachineId(0), |attempt| Request::of([put("after", format!("after {attempt}"))]));
    let after = ring.now() - calm;
    ring.run_for(TIMEOUT);
    let (served, read) = (count_answered(ring, &writes), count_answered(ring, &reads));
    let failed = ring.events().get(Event::RequestRefused) as usize;
    let story = format!(
        "{served} of {} writes were served and {read} of {} reads, {failed} timed out, and a put took {after:?}",
        writes.len(),
        reads.len()
    );
    println!("{story}");
    assert!(served >= least && failed < writes.len() / 10 && read > reads.len() * 8 / 10, "{story}");
}

/// None of them brings enough to one segment to need a permit.
#[test]
fn wide_transactions_that_are_spread_over_segments_are_held_back() {
    let tuning = Tuning {
        sample_bytes: 256,
        min_segment_bytes: 16 << 10,
        max_segment_bytes: 16 << 10,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout { sites: ONE_SITE, ..Layout::even(5, 5) }, tuning);
    ring.ignore_invariants();
    for row in 0..100 {
        write(&mut ring, MachineId(0), |it| {
            Request::of([put(&format!("m{row:02}"), format!("{row} {it:600}"))])
        });
    }
    assert!(ring.settle().groups.len() >= 4);
    ring.retune(|tuning| (tuning.min_segment_bytes, tuning.max_segment_bytes) = (1 << 30, 1 << 30));
    let cost = Duration::from_micros(100);
    ring.processor =
        Some(Processor { packet: cost, message: cost, client_request: cost, kilobyte: 30 * cost });
    let wide = |number| {
        Request::of((0..100).map(|row| put(&format!("m{row:02}/{number}"), format!("{row} {number}"))))
    };
    flood(&mut ring, 2, 10, wide);
    let calls = flood(&mut ring, 15, 200, wide);
    assert_refuses_the_excess(&mut ring, calls, 150);
}

/// The disks bear about 100 of these puts a second. A single sync soon takes seconds, and gives no sample until it ends.
#[test]
fn a_sudden_flood_on_slow_disks_is_held_back() {
    let tuning = Tuning { min_segment_bytes: 512 << 20, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: ONE_SITE, ..Layout::even(5, 5) }, tuning);
    ring.ignore_invariants();
    ring.settle();
    ring.running().into_iter().for_each(|node| ring.narrow_disk(node, 600.0, 3 << 20));
    let large = |number| Request::of([put(&format!("m{number}"), format!("{number:20000}"))]);
    flood(&mut ring, 2, 10, large);
    let calls = flood(&mut ring, 10, 1000, large);
    assert_refuses_the_excess(&mut ring, calls, 300);
}

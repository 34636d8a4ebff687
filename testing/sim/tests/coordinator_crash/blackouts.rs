//! A ring of nine loses power under load, with syncs of 500 ms. Commits are at every step, recoveries are under way, and
//! the clients go on, so that each sync has to wait for another.

use std::time::Duration;

use rayon::prelude::*;
use torc_checker::{Outcome, Request};
use torc_protocol::config::Tuning;
use torc_sim::script::{PROMISE, SECOND, put, range, write};
use torc_sim::{Layout, MachineId, Scenario};

use super::{ONE_SITE, slow_down_syncs};

const NODES: usize = 9;
const ROWS: usize = 320;
const SLICES: usize = 8;
/// What the simulator leaves out: the three syncs of a store's start, and a second for a busy processor.
const REAL_COSTS: Duration = Duration::from_millis(2500);

fn slice(index: usize) -> String {
    format!("m{:05}", index % SLICES * ROWS / SLICES)
}

/// Returns how long after the restart all keys of the interrupted commits have been read.
fn time_to_read_orphans(seed: u64) -> Duration {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 256, max_segment_bytes: 4096, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout { sites: ONE_SITE, ..Layout::even(NODES, 5) }, tuning);
    for batch in 0..ROWS / 32 {
        let row = |attempt, n| put(&format!("m{:05}", batch * 32 + n), format!("{attempt} {batch} {n:050}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((0..32).map(|n| row(attempt, n))));
    }
    ring.settle();
    slow_down_syncs(&mut ring, 500);
    ring.run_for(2 * SECOND);

    // The first coordinator dies a little earlier, so that its commits are being recovered at the cut, and its seats repaired.
    for edit in 0..50 {
        if edit == 20 {
            ring.crash(MachineId(0));
        }
        let puts = (0..3).map(|n| put(&format!("{}x{edit}", slice(edit + 3 * n)), format!("{edit} {n}")));
        ring.submit(MachineId(usize::from(edit >= 20)), 1 + edit, Request::of(puts), PROMISE);
        ring.run_for(SECOND / 10);
    }
    ring.running().into_iter().for_each(|node| ring.crash(node));
    ring.machines().into_iter().for_each(|node| ring.start(node));

    let (began, mut clients) = (ring.now(), 100..);
    let mut reads = [None; SLICES];
    loop {
        let mut answered = 0;
        for (index, read) in reads.iter_mut().enumerate() {
            match read.map(|read| ring.outcome(read)) {
                Some(Some(Outcome::Answered(_))) => answered += 1,
                Some(None) => {}
                _ => {
                    let keys = range(&format!("{}x", slice(index)), &format!("{}y", slice(index)));
                    let client = clients.next().unwrap();
                    *read = Some(ring.submit(MachineId(index), client, Request::of([keys]), 2 * PROMISE));
                }
            }
        }
        if answered == SLICES || ring.now() - began > 2 * PROMISE {
            return ring.now() - began;
        }
        let client = clients.next().unwrap();
        let other = put(&format!("{}a{client}", slice(client)), client.to_string());
        ring.submit(MachineId(client % NODES), client, Request::of([other]), 3 * SECOND);
        ring.run_for(SECOND / 20);
    }
}

#[test]
fn orphans_are_read_in_time_after_a_power_cut_under_load() {
    let times: Vec<_> = (1..=16).into_par_iter().map(time_to_read_orphans).collect();
    println!("by seed: {times:.2?}");
    assert!(times.iter().all(|&took| took + REAL_COSTS <= PROMISE), "{times:.2?}");
}

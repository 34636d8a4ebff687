//! Readers who share pages, while packets go astray and nodes restart. Random runs seldom have such a crowd.

use rayon::prelude::*;
use torc_checker::{Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::{PROMISE, SECOND, heal, put};
use torc_sim::{Fate, Layout, MachineId, Scenario};

const NODES: usize = 9;

/// Gives how many pages were shared while the faults lasted.
fn crowd_at_a_tail(seed: u64) -> u64 {
    let mut ring = Scenario::calm(seed, Layout::even(NODES, 5), Tuning::default());
    let tail = ring.settle().group_of("tail/").machines();
    let (victim, mut packets) = (tail[seed as usize % tail.len()], 0_u64);
    ring.intercept(move |_| {
        packets += 1;
        [Fate::Drop, Fate::Hold, Fate::Echo].get((packets % 149) as usize).copied().unwrap_or(Fate::Deliver)
    });
    let newest = Read { limit: Some(3), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
    for client in 0..900 {
        match client {
            300 => ring.crash(victim),
            600 => ring.start(victim),
            _ if client % 50 == 0 => ring.release(|_| true),
            _ => {}
        }
        let step = match client % 4 {
            0 => put(&format!("tail/{client:03}"), client.to_string()),
            _ => Step::Read(newest.clone()),
        };
        let via = MachineId(client % NODES);
        if via != victim {
            ring.submit(via, client, Request::of([step]), PROMISE);
        }
        ring.run_for(SECOND / 300);
    }
    let shared = ring.events().get(Event::PageShared);
    heal(&mut ring);
    ring.run_for(PROMISE);
    ring.judge().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    shared
}

#[test]
fn shared_pages_are_right_through_faults() {
    let shared: Vec<_> = (0..10).into_par_iter().map(crowd_at_a_tail).collect();
    assert!(shared.iter().all(|&pages| pages > 0), "pages shared: {shared:?}");
}

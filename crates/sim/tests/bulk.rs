//! Bulk writes that all come at once, and take turns.

use std::cell::Cell;
use std::rc::Rc;

use rayon::prelude::*;
use torc_checker::Request;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::{PROMISE, SECOND, heal, put};
use torc_sim::{Fate, Layout, MachineId, Scenario};

const NODES: usize = 9;
const WRITES: usize = 300;

/// One on which every write below is as heavy as any can be.
fn ring(seed: u64) -> Scenario {
    let tuning = Tuning { bulk_write_bytes: 1, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout::even(NODES, 5), tuning);
    ring.settle();
    ring
}

fn flood(ring: &mut Scenario, coordinators: &[MachineId]) {
    for (client, &via) in (0..WRITES).zip(coordinators.iter().cycle()) {
        let request = Request::of([put(&format!("import/{client:03}"), client.to_string())]);
        ring.submit(via, client, request, PROMISE);
    }
}

#[test]
fn a_flood_sends_only_a_few_values_at_a_time() {
    let mut ring = ring(1);
    let prepares = Rc::new(Cell::new(0));
    let seen = prepares.clone();
    ring.intercept(move |envelope| {
        seen.update(|seen| seen + envelope.packet.kinds().filter(|&kind| kind == "Prepare").count());
        if envelope.carries("Prepared") { Fate::Hold } else { Fate::Deliver }
    });
    let (before, everyone) = (ring.events().get(Event::Committed), ring.running());
    flood(&mut ring, &everyone);
    ring.run_for(SECOND / 4);
    // Each of five members has two passes, and each pass is good for five prepares.
    assert!((1..=50).contains(&prepares.get()), "{} prepares", prepares.get());
    heal(&mut ring);
    ring.run_for(PROMISE);
    assert_eq!(ring.events().get(Event::Committed) - before, WRITES as u64);
    ring.judge().unwrap();
}

#[test]
fn a_flood_gets_through_although_a_member_dies_and_passes_go_astray() {
    (0..10).into_par_iter().for_each(|seed| {
        let (mut ring, mut packets) = (ring(seed), 0);
        let victim = ring.settle().group_of("import/").machines()[seed as usize % 5];
        ring.intercept(move |_| {
            packets += 1;
            [Fate::Drop, Fate::Echo].get(packets % 149).copied().unwrap_or(Fate::Deliver)
        });
        let others: Vec<_> = (0..NODES).map(MachineId).filter(|&machine| machine != victim).collect();
        let before = ring.events().get(Event::Committed);
        flood(&mut ring, &others);
        ring.run_for(SECOND / 50);
        ring.crash(victim);
        ring.run_for(PROMISE);
        assert_eq!(ring.events().get(Event::Committed) - before, WRITES as u64, "seed {seed}");
        ring.judge().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

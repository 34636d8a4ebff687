//! Bulk writes that all come at once, and take turns.

use std::cell::Cell;
use std::rc::Rc;

use torc_checker::{Outcome, Request};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::refusals::RefusalReason;
use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::scenes::assert_seldom_fails;
use torc_sim::script::{PROMISE, SECOND, heal, put, write};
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
        seen.update(|seen| {
            seen + envelope.packet.kinds().filter(|&kind| kind == RequestKind::Prepare.into()).count()
        });
        if envelope.carries(ReplyKind::Prepared) { Fate::Hold } else { Fate::Deliver }
    });
    let (before, everyone) = (ring.events().get(Event::Committed), ring.running());
    flood(&mut ring, &everyone);
    ring.run_for(SECOND / 4);
    // Each of five members has two permits, and each permit is good for five prepares.
    assert!((1..=50).contains(&prepares.get()), "{} prepares", prepares.get());
    heal(&mut ring);
    ring.run_for(PROMISE);
    assert_eq!(ring.events().get(Event::Committed) - before, WRITES as u64);
    ring.judge().unwrap();
}

fn flood_while_permits_go_astray(seed: u64) -> Result<(), String> {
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
    ring.judge().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    let committed = ring.events().get(Event::Committed) - before;
    assert!((WRITES * 3 / 4..=WRITES).contains(&(committed as usize)), "seed {seed}: {committed} commits");
    (committed == WRITES as u64).then_some(()).ok_or(format!("only {committed} writes have got through"))
}

#[test]
fn a_flood_gets_through_although_a_member_dies_and_permits_go_astray() {
    assert_seldom_fails(0, 100, flood_while_permits_go_astray);
}

#[test]
fn a_queue_that_is_longer_than_the_timeout_still_moves() {
    let mut ring = ring(1);
    ring.intercept(|envelope| if envelope.carries(ReplyKind::Prepared) { Fate::Hold } else { Fate::Deliver });
    let mut committed = Vec::new();
    for client in 0..1500 {
        let request = Request::of([put(&format!("import/{client:04}"), client.to_string())]);
        ring.submit(MachineId(client % NODES), client, request, SECOND);
        ring.run_for(SECOND / 250);
        if client % 25 == 0 {
            ring.release(|_| true);
        }
        committed.push(ring.events().get(Event::Committed));
    }
    assert!(committed[1499] - committed[1000] >= 50);
    // Whoever is not served is turned away in good time, and so has sent nothing in vain.
    assert!(ring.events().get(Event::RequestShed) > 0);
    assert_eq!(ring.events().refused_for(RefusalReason::BulkQueue), ring.events().get(Event::RequestShed));
    assert_eq!(ring.events().get(Event::RequestRefused), 0);
}

#[test]
fn far_too_many_impatient_writers_are_served_at_the_usual_rate() {
    let tuning = Tuning { bulk_write_bytes: 1, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0, 1, 2], ..Layout::even(NODES, 5) }, tuning);
    ring.settle();
    let (mut calls, mut committed) = ([None; 1200], Vec::new());
    for tick in 0..400 {
        for (client, call) in calls.iter_mut().enumerate().take(6 * tick) {
            if call.is_none_or(|call| ring.outcome(call).is_some()) {
                let request = Request::of([put(&format!("import/{client:04}/{tick}"), "value")]);
                *call = Some(ring.submit(MachineId(client % NODES), client, request, SECOND));
            }
        }
        ring.run_for(SECOND / 100);
        committed.push(ring.events().get(Event::Committed));
    }
    assert!(committed[399] - committed[299] >= 70, "{committed:?}");
}

#[test]
fn writes_that_also_touch_a_dead_segment_hold_up_no_others() {
    let (sample_bytes, min_segment_bytes, max_segment_bytes) = (16, 256, 2048);
    let tuning = Tuning {
        bulk_write_bytes: 1,
        sample_bytes,
        min_segment_bytes,
        max_segment_bytes,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout::even(20, 5), tuning);
    let keys: Vec<_> = (0..200).map(|number| format!("m{number:03}")).collect();
    write(&mut ring, MachineId(0), |attempt| {
        Request::of(keys.iter().map(|key| put(key, format!("{attempt} {key:50}"))))
    });
    ring.run_for(3 * PROMISE);
    let topology = ring.settle();
    let live = topology.group_of("a").machines();
    let others = |key: &str| topology.group_of(key).machines().into_iter().filter(|it| !live.contains(it));
    let dead = keys.iter().find(|key| others(key).count() >= 3).expect("the segments have spread");
    others(dead).take(3).for_each(|machine| ring.crash(machine));

    let coordinators = ring.running();
    for (client, &via) in (0..50).zip(coordinators.iter().cycle()) {
        let doomed =
            [put(&format!("a-long-key-{client:05}"), "long value"), put(&format!("{dead}/{client}"), "v")];
        ring.submit(via, 2 * client, Request::of(doomed), PROMISE);
        let sound = ring.submit(via, 2 * client + 1, Request::of([put(&format!("a{client}"), "v")]), PROMISE);
        ring.run_for(SECOND / 4);
        assert!(matches!(ring.outcome(sound), Some(Outcome::Answered(_))), "write {client}");
    }
}

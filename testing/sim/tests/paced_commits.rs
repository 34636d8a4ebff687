//! Between distant sites, the commits of a busy hot segment share their packets.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::{MessageKind, RequestKind};
use torc_sim::script::{SECOND, put};
use torc_sim::{CallId, Fate, Layout, MachineId, Scenario, Topology};

/// Each of three gateways appends 400 times a second, and reads the newest page ten times.
fn append_for(ring: &mut Scenario, gateways: [MachineId; 3], seconds: usize) -> Vec<CallId> {
    let newest = Read { limit: Some(5), descending: true, ..Read::of(Span::new("tail/", "tail0")) };
    let append = |step: usize| {
        let (via, client) = (gateways[step % 3], 2 * ring.now().as_micros() as usize);
        if step.is_multiple_of(40) {
            ring.submit(via, client + 1, Request::of([Step::Read(newest.clone())]), 5 * SECOND);
        }
        let key = format!("tail/{client:012}");
        let call = ring.submit(via, client, Request::of([put(&key, key.clone())]), 5 * SECOND);
        ring.run_for(SECOND / 1200);
        call
    };
    (0..1200 * seconds).map(append).collect()
}

/// How many packets of commits one member gets in a second, and how long the slowest of those commits takes.
fn packets_and_longest_wait(site_latency: Duration) -> (usize, Duration) {
    let mut ring = Scenario::calm(1, Layout::even(6, 5), Tuning::default());
    ring.set_site_latency(site_latency);
    ring.settle();
    ring.ignore_invariants();
    ring.keep_packets_in_order();
    let gateways = [0, 1, 2].map(|site| ring.add_gateway_at(site));
    ring.run_for(10 * SECOND);
    append_for(&mut ring, gateways, 5);

    let member = Topology::of(&ring).group_of("tail/9").machines()[0];
    let packets = Rc::new(Cell::new(0));
    let counter = packets.clone();
    ring.intercept(move |it| {
        let is_of_commit = it.carries(RequestKind::Prepare)
            || it.carries(MessageKind::UnstampedVotes)
            || it.carries(RequestKind::Decide);
        counter.update(|count| count + usize::from(it.to == member && is_of_commit));
        Fate::Deliver
    });
    let calls = append_for(&mut ring, gateways, 1);
    let packets = packets.get();
    ring.run_for(SECOND);
    assert!(calls.iter().all(|&call| matches!(ring.outcome(call), Some(Outcome::Answered(_)))));
    ring.judge().unwrap();
    (packets, calls.into_iter().filter_map(|call| ring.time_to_answer(call)).max().unwrap())
}

#[test]
fn between_distant_sites_a_gateway_sends_a_busy_tail_fifty_packets_a_second() {
    let (packets, wait) = packets_and_longest_wait(Duration::from_millis(10));
    assert!((100..=3 * 51).contains(&packets) && wait < SECOND / 4, "{packets} packets, {wait:?}");
}

#[test]
fn nearby_no_commit_waits_for_others() {
    let (packets, wait) = packets_and_longest_wait(Duration::from_micros(200));
    assert!(packets > 1200, "{packets} packets, {wait:?}");
}

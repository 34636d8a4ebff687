//! Whom a read of one key asks: all replicas between distant sites, and a majority where a hedge would be in time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::{Kind, ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario};

const READS: usize = 50;
const BETWEEN_SITES: Duration = Duration::from_millis(10);

/// Five replicas of an old value, and a gateway at the far site that knows them.
fn ring_with_gateway(site_latency: Duration) -> (Scenario, MachineId) {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.set_site_latency(site_latency);
    let gateway = ring.add_gateway_at(2);
    write(&mut ring, MachineId(0), |attempt| Request::of([put("k", format!("old {attempt}"))]));
    ring.settle();
    ring.run_for(20 * SECOND);
    requests_and_values(&mut ring, gateway);
    (ring, gateway)
}

/// Counts them for `READS` reads, one after the other.
fn requests_and_values(ring: &mut Scenario, via: MachineId) -> [usize; 2] {
    let counts = Rc::new(Cell::new([0; 2]));
    let counter = counts.clone();
    ring.intercept(move |packet| {
        let count = |wanted: Kind| packet.kinds().filter(|&kind| kind == wanted).count();
        let [requests, values] = counter.get();
        counter.set([requests + count(RequestKind::Read.into()), values + count(ReplyKind::Newest.into())]);
        Fate::Deliver
    });
    for _ in 0..READS {
        read(ring, via, Span::key("k"));
        ring.run_for(SECOND / 10);
    }
    counts.get()
}

#[test]
fn between_distant_sites_all_five_are_asked_and_one_sends_the_value() {
    let (mut ring, gateway) = ring_with_gateway(BETWEEN_SITES);
    assert_eq!(requests_and_values(&mut ring, gateway), [5 * READS, READS]);
}

#[test]
fn among_near_replicas_three_are_asked_and_one_sends_the_value() {
    let (mut ring, gateway) = ring_with_gateway(Duration::ZERO);
    assert_eq!(requests_and_values(&mut ring, gateway), [3 * READS, READS]);
}

/// Of `READS` reads, how many ask each replica, if they use these shares of their cores.
fn requests_by_replica(site_latency: Duration, cpu_shares: [f32; 5]) -> [usize; 5] {
    let (mut ring, gateway) = ring_with_gateway(site_latency);
    (0..5).for_each(|index| ring.set_cpu_share(MachineId(index), cpu_shares[index]));
    requests_and_values(&mut ring, gateway);
    let counts = Rc::new(Cell::new([0; 5]));
    let counter = counts.clone();
    ring.intercept(move |packet| {
        let mut counts = counter.get();
        if packet.from == gateway && packet.carries(RequestKind::Read) {
            counts[packet.to.0] += 1;
        }
        counter.set(counts);
        Fate::Deliver
    });
    for _ in 0..READS {
        read(&mut ring, gateway, Span::key("k"));
    }
    counts.get()
}

#[test]
fn among_near_replicas_the_busiest_are_spared() {
    let asked = requests_by_replica(Duration::ZERO, [0.95, 0.6, 0.95, 0.6, 0.6]);
    assert_eq!(asked, [0, READS, 0, READS, READS]);
}

#[test]
fn a_replica_that_is_only_a_little_busier_is_asked_a_little_less() {
    let [busier, others @ ..] = requests_by_replica(Duration::ZERO, [0.75, 0.7, 0.7, 0.7, 0.7]);
    assert!(busier > 0 && 4 * busier < others.iter().sum(), "{busier} against {others:?}");
}

#[test]
fn a_reader_notices_that_the_routes_have_become_longer() {
    let (mut ring, gateway) = ring_with_gateway(Duration::ZERO);
    ring.set_site_latency(BETWEEN_SITES);
    for _ in 0..6 {
        requests_and_values(&mut ring, gateway);
    }
    assert_eq!(requests_and_values(&mut ring, gateway), [5 * READS, READS]);
}

/// The farthest replica is 60 ms away, to which the network adds up to half.
#[test]
fn a_read_at_the_far_site_takes_one_round_trip_whichever_two_replicas_stall() {
    for stalled in (0..5).flat_map(|one| (0..one).map(move |other| [one, other].map(MachineId))) {
        let (mut ring, gateway) = ring_with_gateway(BETWEEN_SITES);
        stalled.into_iter().for_each(|id| ring.pause(id));
        let call = ring.submit(gateway, 0, Request::of([get("k")]), SECOND);
        ring.run_for(SECOND);
        let took = ring.time_to_answer(call);
        assert!(took.is_some_and(|took| took.as_millis() <= 90), "it took {took:?} without {stalled:?}");
        ring.judge().unwrap();
    }
}

#[test]
fn members_that_lag_are_all_asked_while_their_windows_hold_nothing_back() {
    let (mut ring, gateway) = ring_with_gateway(BETWEEN_SITES);
    let asked = Rc::new(Cell::new(0));
    let counter = asked.clone();
    ring.intercept(move |packet| {
        counter.set(counter.get() + usize::from(packet.from == gateway && packet.carries(RequestKind::Read)));
        Fate::Deliver
    });
    for round in 0..3 * READS {
        (0..3).for_each(|id| ring.keep_busy(MachineId(id), SECOND / 20));
        if round == 2 * READS {
            asked.set(0);
        }
        ring.submit(gateway, round, Request::of([get("k")]), SECOND);
        ring.run_for(SECOND / 40);
    }
    let is_narrowed = |id| ring.windows(MachineId(id)).unwrap().iter().any(|it| it.window < 100.0);
    assert!((0..3).all(is_narrowed));
    assert!(asked.get() >= 5 * READS, "{} requests for {READS} reads", asked.get());
}

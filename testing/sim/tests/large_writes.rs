//! Clients offer far more large writes than the lines carry. The ring must serve what fits, and refuse the rest.

use std::time::Duration;

use torc_checker::{Outcome, Request};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::{PROMISE, SECOND, put, write};
use torc_sim::{Layout, MachineId, Scenario};

const VALUE_BYTES: usize = 900_000;
const TIMEOUT: Duration = Duration::from_secs(8);

/// Five members of one segment, and the gateways through which they are written.
fn ring_with_gateways(count: usize) -> (Scenario, Vec<MachineId>) {
    let tuning = Tuning { min_segment_bytes: 512 << 20, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    let gateways = Vec::from_iter((0..count).map(|_| ring.add_gateway_at(0)));
    ring.settle();
    (ring, gateways)
}

fn large_put(key: &str, number: usize) -> Request {
    Request::of([put(key, number.to_string() + &"v".repeat(VALUE_BYTES))])
}

/// Two ninths of a large put, in values that are all small.
fn batch(prefix: &str, number: usize) -> Request {
    Request::of(
        (0..100).map(|row| put(&format!("{prefix}/{row}"), format!("{number} {row}") + &"v".repeat(2000))),
    )
}

type Write = fn(&str, usize) -> Request;

/// Each client sends a write whenever its last has ended. Returns how many were served, and how many timed out.
fn flood(
    ring: &mut Scenario,
    vias: &[MachineId],
    write: Write,
    clients: usize,
    timeout: Duration,
    seconds: usize,
) -> (u64, u64) {
    let (mut calls, before) = (vec![None; clients], ring.events());
    for step in 0..10 * seconds {
        for (client, call) in calls.iter_mut().enumerate() {
            if call.is_none_or(|call| ring.outcome(call).is_some()) {
                let request = write(&format!("k{client}"), step * clients + client);
                *call = Some(ring.submit(vias[client % vias.len()], client, request, timeout));
            }
        }
        ring.run_for(SECOND / 10);
    }
    let count = |event| ring.events().get(event) - before.get(event);
    (count(Event::Committed), count(Event::RequestRefused))
}

/// `most` is what the lines could carry in 40 s.
fn demand_goodput(ring: &mut Scenario, vias: &[MachineId], write: Write, most: u64) {
    let (served, timed_out) = flood(ring, vias, write, 30, TIMEOUT, 40);
    assert!(
        served >= most * 2 / 3 && timed_out <= most / 8,
        "{served} of {most} served, {timed_out} timed out"
    );
}

#[test]
fn large_writes_are_served_or_refused_although_their_coordinators_line_is_full() {
    let (mut ring, gateways) = ring_with_gateways(1);
    ring.limit_line(gateways[0], 20_000_000);
    demand_goodput(&mut ring, &gateways, large_put, 22);
}

#[test]
fn batches_are_served_or_refused_although_their_coordinators_line_is_full() {
    let (mut ring, gateways) = ring_with_gateways(1);
    ring.limit_line(gateways[0], 10_000_000);
    demand_goodput(&mut ring, &gateways, batch, 48);
}

#[test]
fn large_writes_are_served_or_refused_although_their_members_lines_are_full() {
    let (mut ring, gateways) = ring_with_gateways(30);
    (0..5).for_each(|member| ring.limit_line(MachineId(member), 10_000_000));
    demand_goodput(&mut ring, &gateways, large_put, 55);
}

#[test]
fn large_writes_that_have_timed_out_leave_no_backlog_on_the_line() {
    let (mut ring, gateways) = ring_with_gateways(1);
    ring.limit_line(gateways[0], 10_000_000);
    flood(&mut ring, &gateways, large_put, 1, SECOND, 20);
    let outcome = ring.call(gateways[0], large_put("patient", 0), 2 * PROMISE);
    assert!(matches!(outcome, Outcome::Answered(_)), "it has waited behind writes that had ended");
}

#[test]
fn large_writes_to_a_dead_segment_hold_up_no_others() {
    let tuning = Tuning {
        sample_bytes: 64 << 10,
        min_segment_bytes: 2 << 20,
        max_segment_bytes: 4 << 20,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(1, Layout::even(12, 3), tuning);
    let keys = Vec::from_iter((0..16).map(|number| format!("k{number:02}")));
    for key in &keys {
        write(&mut ring, MachineId(0), |attempt| {
            Request::of([put(key, format!("{key} {attempt}") + &"v".repeat(VALUE_BYTES))])
        });
    }
    ring.run_for(6 * PROMISE);
    let (topology, gateway) = (ring.settle(), ring.add_gateway_at(0));
    ring.run_for(PROMISE);
    let live = topology.group_of(&keys[0]).machines();
    let others = |key: &str| topology.group_of(key).machines().into_iter().filter(|it| !live.contains(it));
    let dead = keys.iter().find(|key| others(key).count() >= 2).expect("the segments have spread");
    write(&mut ring, gateway, |attempt| Request::of([put(dead, format!("small {attempt}"))]));
    others(dead).take(2).for_each(|machine| ring.crash(machine));
    for (round, timeout) in [3 * PROMISE, SECOND / 4, PROMISE, SECOND].into_iter().enumerate() {
        ring.submit(gateway, 1 + round, large_put(dead, 100 + round), timeout);
        ring.run_for(SECOND / 5);
        let outcome = ring.call(gateway, large_put(&keys[0], 200 + round), 5 * SECOND);
        assert!(matches!(outcome, Outcome::Answered(_)), "round {round}");
        ring.run_for(2 * SECOND);
    }
}

/// An open bug: these puts are too small to be uploaded, so only the link's window holds them back.
#[test]
#[should_panic(expected = "30 clients mostly time out")]
fn smaller_writes_are_served_or_refused_as_soon_as_a_line_is_full() {
    let smaller_put: Write = |key, number| Request::of([put(key, number.to_string() + &"v".repeat(50_000))]);
    for clients in [4, 30] {
        let (mut ring, gateways) = ring_with_gateways(1);
        ring.limit_line(gateways[0], 10_000_000);
        let (served, timed_out) = flood(&mut ring, &gateways, smaller_put, clients, TIMEOUT, 15);
        assert!(timed_out < served, "{clients} clients mostly time out: {timed_out}, and {served} served");
    }
}

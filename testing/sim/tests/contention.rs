//! Crowds of writers at a few keys, from three sites, make steady progress, and everybody gets a turn.

use torc_checker::{Outcome, Request, Step};
use torc_protocol::config::Tuning;
use torc_sim::script::{PROMISE, SECOND, filler, get, put, range, write};
use torc_sim::{Layout, MachineId, Scenario};

/// Nine nodes, on which "a" and "z" lie in different segments.
fn ring() -> Scenario {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 256, max_segment_bytes: 2048, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(9, 5), tuning);
    write(&mut ring, MachineId(0), filler);
    let topology = ring.settle();
    assert_ne!(topology.group_of("a").range, topology.group_of("z").range);
    ring
}

/// For 30 s, each client asks again as soon as it is answered. Gives the fewest answers that any has had.
fn fight(ring: &mut Scenario, clients: usize, steps: impl Fn(usize, String) -> Vec<Step>) -> usize {
    let (mut calls, mut answers, nodes) = (vec![None; clients], vec![0; clients], ring.running());
    for tick in 0..3000 {
        for (client, call) in calls.iter_mut().enumerate() {
            match call.map(|call| ring.outcome(call)) {
                Some(None) => continue,
                Some(Some(Outcome::Answered(_))) => answers[client] += 1,
                Some(Some(failure)) => panic!("client {client} met with {failure:?}"),
                None => {}
            }
            let request = Request::of(steps(client, format!("{client} {tick}")));
            *call = Some(ring.submit(nodes[client % nodes.len()], client, request, PROMISE));
        }
        ring.run_for(SECOND / 100);
    }
    ring.run_for(PROMISE);
    ring.judge().unwrap();
    answers.into_iter().min().unwrap()
}

#[test]
fn every_writer_of_one_key_gets_its_turn_and_does_so_with_a_replica_down() {
    for is_one_down in [false, true] {
        let mut ring = ring();
        if is_one_down {
            let replica = ring.settle().group_of("a").machines()[0];
            ring.crash(replica);
        }
        let steps = |client, value| vec![if client < 36 { put("a", value) } else { get("a") }];
        assert!(fight(&mut ring, 39, steps) >= 4);
    }
}

#[test]
fn a_writer_of_many_keys_is_not_starved_by_those_of_each() {
    let steps = |client: usize, value: String| match client {
        0 => (0..8).map(|key| put(&format!("a{key}"), format!("{value} {key}"))).collect(),
        _ => vec![put(&format!("a{}", client % 8), value)],
    };
    assert!(fight(&mut ring(), 25, steps) >= 30);
}

#[test]
fn a_reader_that_has_to_fence_is_not_kept_by_writers_that_wait_for_each_other() {
    let steps = |client: usize, value: String| match client {
        0 => vec![range("a", "zz")],
        _ => vec![put(["a", "z"][client % 2], value)],
    };
    assert!(fight(&mut ring(), 9, steps) >= 35);
}

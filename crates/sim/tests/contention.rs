//! A crowd of writers at one key, from three sites, makes steady progress, and each gets its turn.

use torc_checker::{Outcome, Request};
use torc_protocol::config::Tuning;
use torc_sim::script::{PROMISE, SECOND, get, put};
use torc_sim::{Layout, MachineId, Scenario};

const NODES: usize = 9;
const WRITERS: usize = 36;

/// Each writer puts again as soon as it is answered. Gives how many puts each has made.
fn fight(ring: &mut Scenario) -> Vec<usize> {
    let (mut calls, mut puts, nodes) = ([None; WRITERS], vec![0; WRITERS], ring.running());
    for tick in 0..3000 {
        for (writer, call) in calls.iter_mut().enumerate() {
            match call.map(|call| ring.outcome(call)) {
                Some(None) => continue,
                Some(Some(Outcome::Answered(_))) => puts[writer] += 1,
                Some(Some(failure)) => panic!("writer {writer} met with {failure:?}"),
                None => {}
            }
            let request = Request::of([put("key", format!("{writer} {tick}"))]);
            *call = Some(ring.submit(nodes[writer % nodes.len()], writer, request, PROMISE));
        }
        if tick % 10 == 0 {
            ring.submit(nodes[tick % nodes.len()], WRITERS + tick, Request::of([get("key")]), PROMISE);
        }
        ring.run_for(SECOND / 100);
    }
    ring.run_for(PROMISE);
    ring.judge().unwrap();
    puts
}

#[test]
fn every_writer_gets_its_turn_and_does_so_with_a_replica_down() {
    for is_one_down in [false, true] {
        let mut ring = Scenario::calm(1, Layout::even(NODES, 5), Tuning::default());
        let replica: MachineId = ring.settle().group_of("key").machines()[0];
        if is_one_down {
            ring.crash(replica);
        }
        let puts = fight(&mut ring);
        assert!(puts.iter().all(|&puts| puts >= 4), "{puts:?}");
    }
}

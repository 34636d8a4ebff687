//! A lease ends on time while the segment with its renewal changes hands.

use std::time::Duration;

use torc_checker::Span;
use torc_checker::leases::{Reply, Request};
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

const TTL: Duration = Duration::from_secs(60);

/// Grants a lease with a key, lets `meanwhile` happen, and returns whether the key is gone two seconds after the lease's time.
fn ends_on_time(ring: &mut Scenario, meanwhile: impl FnOnce(&mut Scenario)) -> bool {
    lease_call(ring, MachineId(0), Request::Grant { lease: 1, seconds: TTL.as_secs() });
    let due = ring.now() + TTL;
    lease_call(ring, MachineId(0), Request::Put { key: "a".into(), value: String::new(), lease: 1 });
    ring.run_for(PROMISE);
    meanwhile(ring);
    let left = due - ring.now();
    ring.run_for(left + 2 * SECOND);
    let via = ring.running()[0];
    match ring.lease_call(via, Request::Scan(Span::new("a", "b")), PROMISE) {
        Reply::Entries { entries, .. } => entries.is_empty(),
        other => panic!("the read gets {other:?}"),
    }
}

#[test]
fn a_lease_ends_on_time_although_its_segment_is_split_and_spread() {
    for seed in 1..=3 {
        let tuning = Tuning { history: Tuning::default().history, ..small_and_forgetful() };
        let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(20, 5) }, tuning);
        ring.settle();
        let grant_others = |ring: &mut Scenario| {
            for lease in 2..400 {
                lease_call(ring, MachineId(0), Request::Grant { lease, seconds: 100 });
            }
        };
        assert!(ends_on_time(&mut ring, grant_others), "seed {seed}: the lease is late");
    }
}

fn replace_all_replicas(seed: u64, pause: Duration) {
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(12, 5) }, Tuning::default());
    ring.settle();
    let leave_in_turn = |ring: &mut Scenario| {
        for member in Topology::of(ring).group_of("a").machines() {
            ring.leave(member);
            ring.run_for(pause);
        }
    };
    assert!(
        ends_on_time(&mut ring, leave_in_turn),
        "a lease is late after all the nodes that counted for it have gone"
    );
}

#[test]
fn a_lease_ends_on_time_although_all_its_replicas_leave_the_ring() {
    (1..=5).for_each(|seed| replace_all_replicas(seed, 8 * SECOND));
}

#[test]
fn a_lease_ends_on_time_although_all_its_replicas_leave_between_two_checkpoints() {
    (1..=12).for_each(|seed| replace_all_replicas(seed, 2 * SECOND));
}

//! The counting of a lease's long keys.

use torc_checker::leases::{Reply, Request};
use torc_protocol::api::{LEASE_FREE_BYTES, LeaseBudget, LeaseId, Operation};
use torc_protocol::config::Tuning;
use torc_sim::script::{SECOND, lease_call};
use torc_sim::{Layout, MachineId, Scenario};

const VIA: MachineId = MachineId(0);
const BUDGET: LeaseBudget = LeaseBudget { keys: 10, excess_bytes: 100 };
/// The largest excess that does not make a lease begin counting.
const SHARE: usize = BUDGET.excess_bytes / BUDGET.keys;

fn ring_with_lease() -> Scenario {
    let tuning = Tuning { lease_budget: BUDGET, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 3), tuning);
    lease_call(&mut ring, VIA, Request::Grant { lease: 1, seconds: 600 });
    ring
}

fn put(name: usize, excess: usize) -> Request {
    let length = LEASE_FREE_BYTES + excess;
    Request::Put { key: format!("{name:k<length$}"), value: String::new(), lease: 1 }
}

/// An earlier version has written no counting row, and a recovery may lose it.
#[test]
fn a_lease_without_its_counting_row_is_counted_before_it_takes_a_key_of_middling_length() {
    let mut ring = ring_with_lease();
    lease_call(&mut ring, VIA, put(0, BUDGET.excess_bytes - SHARE));
    ring.submit_unrecorded(VIA, Operation::Delete { range: LeaseId(1).receipts() }.into(), SECOND);
    ring.run_for(SECOND);
    assert!(matches!(ring.next_ending().unwrap().result, Some(Ok(_))));
    lease_call(&mut ring, VIA, put(1, SHARE));
    assert_eq!(ring.lease_call(VIA, put(2, SHARE), SECOND), Reply::LeaseFull);
}

/// The lease gets 500 short keys a second through the other nodes meanwhile.
fn put_among_short_keys(excess: usize) {
    let mut ring = ring_with_lease();
    let mut reply = None;
    for number in 0..3000 {
        let short = Request::Put { key: format!("short{number}"), value: String::new(), lease: 1 };
        drop(ring.submit_lease_call(MachineId(1 + number % 4), short, SECOND));
        ring.run_for(SECOND / 500);
        if number == 100 {
            reply = Some(ring.submit_lease_call(VIA, put(0, excess), 5 * SECOND));
        }
        if let Some(reply) = reply.as_mut().and_then(|reply| reply.try_recv().unwrap()) {
            return assert!(matches!(reply, Reply::Done { .. }), "the put has starved: {reply:?}");
        }
    }
    panic!("the put has outlasted its deadline");
}

#[test]
fn a_busy_lease_takes_a_key_of_middling_length() {
    put_among_short_keys(SHARE);
}

#[test]
fn a_busy_lease_takes_its_first_long_key() {
    put_among_short_keys(SHARE + 1);
}

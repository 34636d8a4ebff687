//! A transaction pins the waiter's key that it shows as the first, and no other.

use torc_checker::leases::Request;
use torc_protocol::api::{Answer, Effect, LeaseId, Operation, Pinning, Read, Transaction};
use torc_protocol::config::Tuning;
use torc_protocol::keys::{KeyRange, prefix_range};
use torc_sim::script::{PROMISE, SECOND, lease_call};
use torc_sim::{Layout, MachineId, Scenario};

const VIA: MachineId = MachineId(0);

fn run(ring: &mut Scenario, then: impl Into<Vec<Operation>>) -> Answer {
    ring.submit_unrecorded(VIA, Transaction { then: then.into(), ..Transaction::default() }, PROMISE);
    loop {
        ring.run_for(SECOND / 1000);
        if let Some(ending) = ring.next_ending() {
            return ending.result.unwrap().unwrap();
        }
    }
}

/// The holder rewrites its key. The waiter's is the first that the filter shows if that commit comes above the maximum.
#[test]
fn a_waiter_is_pinned_exactly_if_a_maximum_ahead_hides_the_holders_write() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.settle();
    for lease in [1, 2] {
        lease_call(&mut ring, VIA, Request::Grant { lease, seconds: 3600 });
        lease_call(&mut ring, VIA, Request::Put { key: format!("job/{lease}"), value: String::new(), lease });
    }
    let (queue, claims) = (prefix_range(b"job/"), LeaseId(2).attachment(b"job/2"));
    let shown = Vec::from_iter((0..100).map(|step| {
        let claimed = run(&mut ring, [Operation::Put { key: claims.clone(), value: "claims".into() }]);
        let most = claimed.timestamp + step * SECOND / 250;
        let modified = 0..=most.0.cast_signed();
        let pinning = Pinning { created: 0..=i64::MAX, modified, writable: vec![queue.clone()] };
        let rewrite = Operation::Update { key: "job/1".into(), value: None, lease: None };
        let first = Operation::ReadAndPinFirst(Read::of(queue.clone()), pinning.into());
        let is_shown = run(&mut ring, [rewrite, first]).timestamp > most;
        let row = run(&mut ring, [Operation::Read(Read::of(KeyRange::single(&claims)))]).outcome.effects;
        let is_pinned = matches!(&row[..], [Effect::Read(page)] if page.entries[0].value.is_empty());
        assert_eq!(is_pinned, is_shown, "in step {step}");
        is_shown
    }));
    assert!(matches!(shown[..], [true, .., false]));
}

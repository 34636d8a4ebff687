//! Every refusal is counted under its reason, by the node that the client asked or by a replica.

use torc_checker::Request;
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::refusals::RefusalReason;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

fn ring(tuning: Tuning) -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    ring.settle();
    ring
}

#[test]
fn a_node_that_is_cut_off_counts_each_request_once() {
    use RefusalReason::*;
    // A direct put can commit without its coordinator, once its prepares have left.
    let forms = [
        (always_relaying(), vec![(MaxRequests, 2), (Deadline, 3)]),
        (Tuning::default(), vec![(MaxRequests, 2), (Deadline, 2), (OutcomeUnknown, 1)]),
    ];
    for (tuning, expected) in forms {
        let mut ring = ring(Tuning { max_requests: 3, ..tuning });
        let before = ring.events();
        lose(&mut ring, |_| true);
        let steps = [get("k"), range("a", "z"), put("k", "v"), get("k"), get("k")];
        for (client, step) in steps.into_iter().enumerate() {
            ring.submit(MachineId(0), client, Request::of([step]), SECOND / 2);
        }
        ring.run_for(SECOND);

        let after = ring.events();
        let rises = after.refusals().map(|(reason, count)| (reason, count - before.refused_for(reason)));
        let counted: Vec<_> = rises.filter(|&(_, count)| count > 0).collect();
        assert_eq!(counted, expected);
        assert_eq!(after.get(Event::RequestShed) - before.get(Event::RequestShed), 2);
    }
}

#[test]
fn a_replica_counts_the_reads_that_it_drops_behind_an_undecided_write() {
    let mut ring = ring(always_relaying());
    lose(&mut ring, |envelope| envelope.carries(RequestKind::AcceptVotes));
    ring.submit(MachineId(0), 0, Request::of([put("k", "v")]), SECOND);
    ring.run_for(SECOND / 10);
    for client in 1..=6000 {
        ring.submit(MachineId(client % 5), client, Request::of([range("a", "z")]), 2 * SECOND);
    }
    ring.run_for(3 * SECOND);

    let events = ring.events();
    assert!(events.refused_for(RefusalReason::ReplicaParkedReads) > 0);
    assert_eq!(events.refused_for(RefusalReason::OutcomeUnknown), 1);
}

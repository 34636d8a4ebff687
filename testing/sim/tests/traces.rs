//! A request that one known fault has made late says so in its trace.

use std::time::Duration;

use torc_checker::{Request, Step};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::trace::{Resend, Trace};
use torc_sim::script::*;
use torc_sim::{CallId, Layout, MachineId, Scenario};

const MILLISECOND: Duration = Duration::from_millis(1);
const VIA: MachineId = MachineId(0);
const A_MAJORITY: [MachineId; 3] = [MachineId(2), MachineId(3), MachineId(4)];

/// Five nodes at one site, whose packets have been flowing steadily.
fn ring(tuning: Tuning) -> Scenario {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(5, 5) }, tuning);
    ring.settle();
    run_with_traffic(&mut ring, 300);
    ring
}

/// Has every node read some other key once a millisecond.
fn run_with_traffic(ring: &mut Scenario, millis: u32) {
    for _ in 0..millis {
        for via in ring.running() {
            ring.submit(via, 0, Request::of([get("other")]), 5 * SECOND);
        }
        ring.run_for(MILLISECOND);
    }
}

fn submit(ring: &mut Scenario, step: Step) -> CallId {
    ring.submit(VIA, 1, Request::of([step]), 2 * SECOND)
}

#[track_caller]
fn expect_cause(ring: &Scenario, call: CallId, cause: &str) -> Trace {
    let trace = ring.trace_of(call).expect("the call was slow");
    assert_eq!(trace.cause().to_string(), cause, "{trace}");
    trace.clone()
}

#[test]
fn a_prompt_answer_has_no_trace() {
    let mut ring = ring(Tuning::default());
    let calls = [get("k"), range("a", "b"), put("w", "v")].map(|step| submit(&mut ring, step));
    ring.run_for(SECOND);
    for call in calls {
        assert!(ring.outcome(call).is_some());
        assert_eq!(ring.trace_of(call), None);
    }
}

#[test]
fn reads_wait_behind_a_writer_whose_packets_were_lost() {
    let mut ring = ring(Tuning::default());
    lose(&mut ring, |envelope| envelope.carries(RequestKind::AcceptVotes));
    let write = submit(&mut ring, put("k", "v"));
    run_with_traffic(&mut ring, 20);
    let read = submit(&mut ring, get("k"));
    run_with_traffic(&mut ring, 100);
    heal(&mut ring);
    run_with_traffic(&mut ring, 600);
    expect_cause(&ring, read, "read/behind_writer");
    let (_, wait) = expect_cause(&ring, write, "accept/packet_lost").longest_wait.unwrap();
    assert_eq!(wait.resend, Some(Resend::Repeated));
}

/// Gives the cause, and whether the awaited peer had answered.
fn wait_for_disks(millis: [u32; 3]) -> (String, bool) {
    let mut ring = ring(Tuning::default());
    for (machine, millis) in A_MAJORITY.into_iter().zip(millis) {
        ring.hang_disk(machine, millis * MILLISECOND);
    }
    let began = ring.now();
    let write = submit(&mut ring, put("k", "v"));
    while ring.outcome(write).is_none() {
        run_with_traffic(&mut ring, 1);
    }
    let trace = ring.trace_of(write).expect("the call was slow");
    assert!(trace.total().abs_diff(ring.now() - began) < 2 * MILLISECOND, "{trace}");
    let (_, wait) = trace.longest_wait.expect("it has waited for a peer");
    (trace.cause().to_string(), wait.was_answered)
}

/// A peer reports its disk as slow from when a sync has taken 250 ms until it is over. Only then may the disk be named outright.
#[test]
fn a_write_waits_for_disks_and_its_stages_add_up() {
    assert_eq!(wait_for_disks([240; 3]).0, "lock/lock_or_disk");
    for millis in [[300, 400, 400], [400, 300, 400], [400, 400, 300]] {
        let (cause, was_answered) = wait_for_disks(millis);
        assert_eq!(cause, if was_answered { "lock/lock_or_disk" } else { "lock/disk" }, "{millis:?}");
    }
    // The end of the silent peer's report races with the other's reply.
    let (cause, was_answered) = wait_for_disks([300; 3]);
    assert!(cause == "lock/lock_or_disk" || cause == "lock/disk" && !was_answered, "{cause}");
}

#[test]
fn a_read_waits_for_its_repeat_after_replies_were_lost() {
    let mut ring = ring(Tuning::default());
    lose(&mut ring, |envelope| A_MAJORITY.contains(&envelope.from));
    let read = submit(&mut ring, get("k"));
    run_with_traffic(&mut ring, 100);
    heal(&mut ring);
    run_with_traffic(&mut ring, 300);
    let (_, wait) = expect_cause(&ring, read, "read/packet_lost").longest_wait.unwrap();
    assert!(A_MAJORITY.contains(&MachineId::at(wait.peer.address)));
}

#[test]
fn a_read_waits_for_paused_peers() {
    for millis in [100, 255, 400] {
        let mut ring = ring(Tuning::default());
        A_MAJORITY.into_iter().for_each(|machine| ring.pause(machine));
        let read = submit(&mut ring, get("k"));
        run_with_traffic(&mut ring, millis);
        A_MAJORITY.into_iter().for_each(|machine| ring.resume(machine));
        run_with_traffic(&mut ring, 100);
        let (_, wait) = expect_cause(&ring, read, "read/peer_silent").longest_wait.unwrap();
        assert!(A_MAJORITY.contains(&MachineId::at(wait.peer.address)));
    }
}

#[test]
fn an_overload_does_not_hide_a_pause() {
    for (pause, cause) in [(50, "read/peer_overloaded"), (800, "read/peer_silent")] {
        let mut ring = ring(Tuning::default());
        A_MAJORITY.into_iter().for_each(|machine| ring.overload(machine, 50 * MILLISECOND, 10 * SECOND));
        for _ in 0..20 {
            submit(&mut ring, get("other"));
            ring.run_for(50 * MILLISECOND);
        }
        A_MAJORITY.into_iter().for_each(|machine| ring.pause(machine));
        let read = submit(&mut ring, get("k"));
        ring.run_for(pause * MILLISECOND);
        A_MAJORITY.into_iter().for_each(|machine| ring.resume(machine));
        ring.run_for(SECOND);
        expect_cause(&ring, read, cause);
    }
}

#[test]
fn a_hedge_names_the_member_that_made_it_necessary() {
    let mut ring = ring(Tuning { trace_after: 5 * MILLISECOND, ..Tuning::default() });
    let dead = MachineId(3);
    ring.crash(dead);
    let reads: Vec<_> = (0..20).map(|key| submit(&mut ring, get(&format!("k{key}")))).collect();
    run_with_traffic(&mut ring, 100);
    let waits: Vec<_> = reads.iter().filter_map(|&read| ring.trace_of(read)?.longest_wait).collect();
    assert!(!waits.is_empty());
    for (_, wait) in waits {
        assert_eq!(MachineId::at(wait.peer.address), dead);
        assert_eq!((wait.was_answered, wait.resend), (false, Some(Resend::Hedged)));
    }
}

#[test]
fn a_node_that_is_cut_off_blames_no_one_peer() {
    let mut ring = ring(Tuning { max_requests: 30, ..Tuning::default() });
    ring.run_for(10 * MILLISECOND);
    lose(&mut ring, |envelope| envelope.to == VIA);
    let reads: Vec<_> = (0..31).map(|_| submit(&mut ring, get("k"))).collect();
    ring.run_for(3 * SECOND);
    expect_cause(&ring, reads[0], "read/nobody_heard");
    expect_cause(&ring, reads[30], "refused/max_requests");
}

#[test]
fn a_node_that_was_paused_blames_itself() {
    let mut ring = ring(Tuning::default());
    let read = submit(&mut ring, get("k"));
    ring.run_for(Duration::from_micros(50));
    ring.pause(VIA);
    ring.run_for(200 * MILLISECOND);
    ring.resume(VIA);
    ring.run_for(SECOND);
    expect_cause(&ring, read, "node_busy");
}

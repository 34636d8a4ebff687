//! Whatever keeps a group short, its members must say for how long that has lasted, so that a person can be called.

use torc_protocol::ReplyKind;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

#[test]
fn the_members_report_a_catch_up_that_keeps_failing_although_the_learner_restarts() {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), Tuning::default());
    ring.settle();
    let stalled_secs = |ring: &Scenario| ring.report(MachineId(0)).expect("it runs").seats[0].stalled_secs;
    lose(&mut ring, |it| it.carries(ReplyKind::TxnStatePage));
    for _ in 0..3 {
        ring.kill(MachineId(2));
        ring.start(MachineId(2));
        ring.run_for(60 * SECOND);
    }
    assert!(stalled_secs(&ring) > 170);
    heal(&mut ring);
    ring.run_for(PROMISE);
    assert_eq!(stalled_secs(&ring), 0);
}

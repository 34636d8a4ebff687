//! A transaction overwrites megabytes of keys over slow lines, and its coordinator dies as soon as it has answered.

use torc_checker::{Outcome, Request, Span};
use torc_protocol::config::Tuning;
use torc_sim::script::{PROMISE, put, read, write};
use torc_sim::{Layout, MachineId, Scenario};

use super::intents;

const COORDINATOR: MachineId = MachineId(4);
const KEYS: usize = 1000;

fn puts(tag: &str) -> Request {
    Request::of((0..KEYS).map(|number| put(&format!("k{number:02000}"), format!("{tag} {number}"))))
}

#[test]
fn it_is_resolved_in_time() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    write(&mut ring, COORDINATOR, |attempt| puts(&format!("old {attempt}")));
    ring.run_for(PROMISE);
    ring.settle();
    ring.running().into_iter().for_each(|node| ring.limit_line(node, 20_000_000));
    let call = ring.submit(COORDINATOR, 1, puts("new"), 6 * PROMISE);
    let deadline = ring.now() + 7 * PROMISE;
    let turn = loop {
        let turn = ring.step(deadline).expect("the ring runs");
        if ring.outcome(call).is_some() {
            break turn;
        }
    };
    assert!(matches!(ring.outcome(call), Some(Outcome::Answered(_))), "{:?}", ring.outcome(call));
    ring.crash_during(&turn, |_| false);
    assert!(intents(&ring) > 0);
    ring.run_for(PROMISE);
    assert_eq!(intents(&ring), 0, "its keys are still locked");
    ring.running().into_iter().for_each(|node| ring.lift_line_limit(node));
    assert_eq!(read(&mut ring, MachineId(0), Span::new("k", "l")).len(), KEYS);
    ring.judge().unwrap();
}

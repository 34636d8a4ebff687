//! A replica that waits for rows from its disk goes on with everything else.

use torc_checker::{Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

fn ring_of_five() -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    write(&mut ring, MachineId(0), filler);
    ring.settle();
    ring
}

#[test]
fn a_ring_with_nothing_in_memory_serves_reads_and_writes() {
    let mut ring = ring_of_five();
    for id in ring.running() {
        ring.empty_cache(id);
    }
    write(&mut ring, MachineId(1), |attempt| Request::of([put("m", format!("cold {attempt}"))]));
    assert_eq!(read(&mut ring, MachineId(2), Span::new("m", "n")).len(), 33);
    assert_eq!(read(&mut ring, MachineId(3), Span::key("m07")), ["m07"]);
    assert!(ring.events().get(Event::WaitedForRows) > 0);
    ring.judge().unwrap();
}

#[test]
fn a_decision_does_not_overtake_its_waiting_prepare() {
    let mut ring = ring_of_five();
    // A direct commit would not be decided without the laggard.
    ring.retune(|tuning| tuning.max_direct_writes = 0);
    let laggard = MachineId(4);
    ring.empty_cache(laggard);
    ring.hang_disk(laggard, SECOND / 5);
    write(&mut ring, MachineId(0), |attempt| Request::of([put("m", format!("decided {attempt}"))]));
    assert!(!ring.step_until(SECOND, |ring| ring.report(laggard).unwrap().intents > 0));
    assert!(ring.events().get(Event::WaitedForRows) > 0);
    ring.judge().unwrap();
}

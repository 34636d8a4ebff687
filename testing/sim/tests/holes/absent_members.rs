//! One of five members is away, and no other node can take its seat.

use torc_checker::{Request, Span, Step};
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

const ABSENT: MachineId = MachineId(4);

fn long_after_a_delete() -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), small_and_forgetful());
    ring.settle();
    ring.kill(ABSENT);
    write(&mut ring, MachineId(0), |attempt| Request::of([put("k", attempt.to_string())]));
    write(&mut ring, MachineId(0), |_| Request::of([Step::Delete(Span::key("k"))]));
    ring.run_for(30 * PROMISE);
    ring
}

fn has_collected(ring: &Scenario) -> bool {
    [Event::TombstonesCollected, Event::DecisionsForgotten].iter().all(|&event| ring.events().get(event) > 0)
}

#[test]
#[should_panic(expected = "tombstones and records pile up")]
fn garbage_is_collected_while_a_member_is_away_and_there_is_no_spare() {
    assert!(has_collected(&long_after_a_delete()), "tombstones and records pile up");
}

#[test]
fn garbage_is_collected_once_the_member_is_back_or_a_node_has_joined() {
    for comes_back in [true, false] {
        let mut ring = long_after_a_delete();
        if comes_back {
            ring.start(ABSENT);
        } else {
            ring.add_machine();
        }
        assert!(ring.step_until(12 * PROMISE, has_collected));
    }
}

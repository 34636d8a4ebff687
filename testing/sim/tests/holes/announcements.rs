//! A node that has moved on the ring is sent announcements for its old position, and must not send them round again.

use torc_checker::Request;
use torc_protocol::MessageKind;
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, Scenario};

/// Each packet is doubled, so a loop would soon flood the network.
#[test]
fn announcements_do_not_circle_while_nodes_leave() {
    let mut ring = Scenario::calm(1, Layout::even(7, 5), small_and_forgetful());
    for batch in 0..8 {
        let row = |attempt, n| put(&format!("k{batch}/{n}"), format!("{attempt} {batch} {n:0100}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((0..32).map(|n| row(attempt, n))));
    }
    ring.settle();
    ring.intercept(
        |packet| if packet.carries(MessageKind::AnnounceView) { Fate::Echo } else { Fate::Deliver },
    );
    for leaver in (0..3).map(MachineId) {
        ring.add_machine();
        ring.leave(leaver);
        for _ in 0..5000 {
            ring.run_for(SECOND / 1000);
            let mut doubles = 0;
            ring.release(|_| {
                doubles += 1;
                true
            });
            assert!(doubles < 200, "{doubles} announcements in a millisecond");
        }
    }
}

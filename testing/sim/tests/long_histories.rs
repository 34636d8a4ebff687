//! A segment whose old versions are far larger than its newest ones is moved and repaired by its real size.

use torc_checker::Request;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::room::{Room, Space};
use torc_sim::script::{PROMISE, SECOND, put, write};
use torc_sim::{Layout, MachineId, Scenario, Topology};

const VERSIONS: u64 = 60;
const VALUE_BYTES: u64 = 2000;
const HISTORY_BYTES: u64 = VERSIONS * VALUE_BYTES;

/// One key has been overwritten many times. Each of the four spares has so much `room`.
fn overwritten_ring(room: u64) -> (Scenario, Vec<MachineId>) {
    let tuning = Tuning { history: 150 * SECOND, min_segment_bytes: 5 * VALUE_BYTES, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(9, 5) }, tuning);
    let members = ring.settle().groups[0].machines();
    for spare in ring.running().into_iter().filter(|id| !members.contains(id)) {
        ring.set_room(spare, Room { spare: room, space: Space::Enough });
    }
    for version in 0..VERSIONS {
        let value = |attempt| format!("{:1$}", format!("{version} {attempt}"), VALUE_BYTES as usize);
        write(&mut ring, members[0], |attempt| Request::of([put("z", value(attempt))]));
    }
    ring.run_for(2 * PROMISE);
    (ring, members)
}

fn copied_within_a_minute(ring: &mut Scenario) -> u64 {
    let before = ring.events().get(Event::BytesCopied);
    ring.run_for(60 * SECOND);
    ring.events().get(Event::BytesCopied) - before
}

fn holders(ring: &Scenario) -> Vec<MachineId> {
    Topology::of(ring).group_of("z").holding_machines()
}

#[test]
fn a_full_member_keeps_a_history_that_fits_nowhere_else_until_it_expires() {
    for (restarts, room) in [(false, HISTORY_BYTES * 3 / 2), (true, HISTORY_BYTES / 3)] {
        let (mut ring, members) = overwritten_ring(room);
        for &member in members.iter().filter(|_| restarts) {
            ring.kill(member);
            ring.start(member);
        }
        ring.set_room(members[2], Room { spare: 0, space: Space::Low });
        let copied = copied_within_a_minute(&mut ring);
        assert!(copied < HISTORY_BYTES / 3, "{copied} bytes were copied to nodes without room for them");
        ring.run_for(120 * SECOND);
        assert!(!holders(&ring).contains(&members[2]), "the expired versions still count");
        ring.judge().unwrap();
    }
}

#[test]
fn a_repair_goes_to_the_node_that_has_room_for_the_history() {
    let (mut ring, members) = overwritten_ring(HISTORY_BYTES / 3);
    let roomy = ring.add_machine();
    ring.await_join(roomy);
    ring.destroy(members[2]);
    let copied = copied_within_a_minute(&mut ring);
    assert!(holders(&ring).contains(&roomy) && copied < 2 * HISTORY_BYTES, "{:?}", holders(&ring));
    ring.judge().unwrap();
}

//! A member that is suspected, but still sends heartbeats, keeps its seat in a young view.

use torc_protocol::MessageKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

/// In a large ring, a suspicion of a stranger can last for minutes, since nobody probes it again. It must not cost that
/// node a seat merely because its first heartbeat in a new view is the last to arrive.
#[test]
fn a_suspect_has_time_for_its_first_heartbeat_in_a_new_view() {
    for seed in 1..=8 {
        let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(8, 5) }, Tuning::default());
        write(&mut ring, MachineId(0), filler);
        ring.settle();
        let members = Topology::of(&ring).group_of("m").machines();
        let (suspect, others) = (members[4], &members[2..4]);
        lose(&mut ring, move |it| it.from == suspect && it.carries(MessageKind::ProbeReply));
        // Its syncs, and so its heartbeats, take 200 ms.
        ring.cap_disk(suspect, 15.0);
        for &member in others.iter().cycle().take(4) {
            ring.kill(member);
            ring.start(member);
            ring.run_for(8 * SECOND);
        }
        assert!(ring.events().get(Event::Suspected) > 0);
        assert_eq!(ring.events().get(Event::EvictedAlive), 0, "seed {seed}");
    }
}

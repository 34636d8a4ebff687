//! A candidate loses power before its disk has the note of its proposal (`journal/forgotten-candidacy.md`).

use torc_protocol::config::Tuning;
use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Envelope, Layout, MachineId, Scenario};

use super::revived::{keys, write_key};

/// The candidate has its own disk throughout. So only one disk is lost, which needs no witness to be overruled.
#[test]
fn a_candidate_that_loses_power_is_not_seated_in_a_run_that_it_forgets() {
    for seed in 1..=4 {
        let mut ring = Scenario::calm(seed, Layout::even(4, 3), Tuning::default());
        write_key(&mut ring, MachineId(0), "first");
        let members = ring.settle().group_of("first").machines();
        let [evicted, destroyed, rebooted] = members[..] else { panic!("there are three members") };
        let spare = ring.running().into_iter().find(|node| !members.contains(node)).expect("one is a spare");
        let lost = ring.report(destroyed).expect("it runs").peer.id;

        lose(&mut ring, |envelope: &Envelope| envelope.carries(ReplyKind::AcceptedView));
        ring.pause(evicted);
        ring.hang_disk(spare, PROMISE);
        ring.run_for(PROMISE - SECOND / 10);
        lose(&mut ring, |it: &Envelope| {
            carries_any(it, &[RequestKind::PromiseView, RequestKind::AcceptView])
        });
        ring.resume(evicted);
        for _ in 0..30 {
            ring.crash(spare);
            ring.start(spare);
            ring.run_for(SECOND);
        }

        ring.destroy(destroyed);
        ring.crash(rebooted);
        ring.start(rebooted);
        heal(&mut ring);
        for _ in 0..3 {
            ring.declare_lost(vec![lost]);
            ring.run_for(PROMISE);
        }
        assert_eq!(keys(&mut ring, rebooted).expect("an honest disk is taken for an old copy"), ["first"]);
    }
}

//! A candidate waits for its disk to have the note of its proposal (`journal/bugs/forgotten-candidacy.md`, `journal/bugs/repair-with-slow-syncs.md`).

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
        ring.run_for(PROMISE);
        ring.try_to_recover(rebooted, LOSING_NOTHING).expect("it ends");
        assert_eq!(keys(&mut ring, rebooted).expect("an honest disk is taken for an old copy"), ["first"]);
    }
}

/// Destroys a member after the disks that `is_slow` picks, by whether they are members', have become that slow.
fn repair_with_syncs_of(millis: u32, is_slow: impl Fn(bool) -> bool) {
    for nodes in [4, 7] {
        let mut ring = Scenario::calm(1, Layout::even(nodes, 3), Tuning::default());
        write_key(&mut ring, MachineId(0), "first");
        let members = ring.settle().group_of("first").machines();
        for node in ring.running().into_iter().filter(|node| is_slow(members.contains(node))) {
            // A sync is three operations.
            ring.cap_disk(node, 3000.0 / f64::from(millis));
        }
        ring.destroy(members[0]);
        assert!(!ring.settle().group_of("first").machines().contains(&members[0]));
    }
}

#[test]
fn a_candidate_whose_syncs_take_three_seconds_gets_its_seat() {
    repair_with_syncs_of(3000, |is_member| !is_member);
}

#[test]
fn a_repair_ends_although_every_sync_takes_two_seconds() {
    repair_with_syncs_of(2000, |_| true);
}

#[test]
fn a_repair_ends_although_every_sync_takes_four_seconds() {
    repair_with_syncs_of(4000, |_| true);
}

/// A group's own traffic may keep its disks busy, while the spares' are idle.
#[test]
fn a_candidate_with_a_fast_disk_waits_for_members_whose_syncs_take_four_seconds() {
    repair_with_syncs_of(4000, |is_member| is_member);
}

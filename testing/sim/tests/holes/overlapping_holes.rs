//! Most of a group loses the same key to damage. Its last write may have been only there, so the rest must not answer for it.

use torc_protocol::config::Tuning;
use torc_protocol::keys::KeyRange;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

use super::packets::spreads_writes;
use super::revived::{keys, write_key};

/// The view of a founder, or of a member that a recovery has seated, does not say that it has voted. `is_heir` picks the latter.
fn damage_all_who_have_the_write(is_heir: bool, is_rebooted: bool) -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    write_key(&mut ring, MachineId(0), "first");
    if is_heir {
        ring.recover(Operator { even_if_healthy: true, ..LOSING_NOTHING });
    }
    ring.settle();
    lose(&mut ring, |it| it.to.0 >= 3 && spreads_writes(it));
    write_key(&mut ring, MachineId(0), "second");
    ring.run_for(PROMISE);
    (0..5).filter(|_| is_rebooted).for_each(|node| ring.crash(MachineId(node)));
    (0..3).for_each(|node| ring.damage(MachineId(node), &KeyRange::single(b"second")));
    ring.run_for(SECOND);
    heal(&mut ring);
    ring.ignore_invariants();
    ring
}

#[test]
fn a_key_that_most_members_have_lost_is_not_filled_from_the_others() {
    for (is_heir, is_rebooted) in [(false, false), (true, false), (true, true)] {
        let mut ring = damage_all_who_have_the_write(is_heir, is_rebooted);
        ring.machines().into_iter().for_each(|node| ring.start(node));
        ring.run_for(3 * PROMISE);
        assert_eq!(keys(&mut ring, MachineId(4)), None, "it answers without an acknowledged write");
        ring.assert_declined(LOSING_NOTHING);
        ring.recover(LOSING_RECENT_WRITES);
        assert_eq!(keys(&mut ring, MachineId(4)).expect("it serves"), ["first"]);
    }
}

/// No view can be chosen after the power cut, since a member stays dark.
#[test]
fn a_recovery_does_not_take_a_damaged_member_for_one_that_has_never_voted() {
    for is_heir in [false, true] {
        let mut ring = damage_all_who_have_the_write(is_heir, true);
        ring.destroy(MachineId(0));
        ring.machines().into_iter().for_each(|node| ring.start(node));
        ring.run_for(PROMISE);
        ring.assert_declined(LOSING_NOTHING);
        ring.recover(LOSING_RECENT_WRITES);
        assert_eq!(keys(&mut ring, MachineId(4)).expect("it serves"), ["first"]);
    }
}

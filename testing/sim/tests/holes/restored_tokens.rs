//! Old disks whose boot tokens are good, because the token was restored too, or was left behind with the folder.

use std::time::Duration;

use torc_checker::{Outcome, Request};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::script::*;
use torc_sim::{Layout, Scenario};

use super::revived::{Past, in_every_seed, keys, write_key};

/// Two members are stopped. The machine of a third is snapshotted with its memory, helps to acknowledge `second`, and is
/// restored `later`. It starts with the first two, while the only others who have that key are paused.
fn restore_a_snapshot(seed: u64, nodes: usize, is_running: bool, later: Duration) -> Result<(), String> {
    // No spare takes a seat before the story is over.
    let tuning = Tuning { repair_after: 600 * SECOND, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout::even(nodes, 5), tuning);
    let [a, b, c, d, restored] = ring.settle().group_of("first").machines()[..] else {
        unreachable!("five replicas")
    };
    write_key(&mut ring, a, "first");
    ring.run_for(PROMISE);
    ring.ignore_invariants();
    lose(&mut ring, |envelope| envelope.carries(torc_protocol::MessageKind::SeatInvitation));
    [c, d].into_iter().for_each(|node| ring.kill(node));
    ring.run_for(2 * PROMISE);
    if !is_running {
        ring.kill(restored);
    }
    let snapshot = ring.snapshot(restored).expect("it has a disk");
    ring.start(restored);
    write_key(&mut ring, a, "second");
    ring.run_for(later);

    [a, b].into_iter().for_each(|node| ring.pause(node));
    ring.restore_snapshot(restored, snapshot);
    [restored, c, d].into_iter().for_each(|node| ring.start(node));
    ring.run_for(PROMISE / 2);
    let read = ring.call(restored, Request::of([get("second")]), PROMISE);
    if matches!(read, Outcome::Answered(it) if it.answers[0].entries().is_empty()) {
        return Err("a restored snapshot has answered without `second`".to_owned());
    }
    [a, b].into_iter().for_each(|node| ring.resume(node));
    ring.run_for(PROMISE);
    let seen = keys(&mut ring, restored);
    seen.as_ref().is_some_and(|keys| keys.len() == 2).then_some(()).ok_or(format!("later it reads {seen:?}"))
}

#[test]
fn a_witness_refutes_the_snapshot_of_a_stopped_node() {
    in_every_seed(|seed| restore_a_snapshot(seed, 9, false, SECOND));
}

/// No view has changed since the snapshot, so only the milestone for writes gives it away.
#[test]
fn a_witness_refutes_the_snapshot_of_a_running_node() {
    in_every_seed(|seed| restore_a_snapshot(seed, 9, true, 2 * PROMISE));
}

/// Every node that knows better is paused. The three have the disks and the packets of three killed survivors, which
/// must serve without an operator.
#[test]
#[should_panic(expected = "a restored snapshot has answered without `second`")]
fn a_snapshot_of_which_no_witness_in_reach_knows() {
    in_every_seed(|seed| restore_a_snapshot(seed, 5, false, SECOND));
}

/// Three folders are carried to new machines at once, and the old machines are not rebooted. Started again, those have
/// good boot tokens, and need no roll call. They can reach none of the nodes that have a seat, and the spares only with
/// `reaches_spares`.
fn leave_three_folders_behind(seed: u64, reaches_spares: bool) -> Result<(), String> {
    let mut past = Past::of(seed, Layout::even(9, 5), Tuning::default());
    let mut spares = past.ring.running();
    past.members.truncate(3);
    past.members.iter().for_each(|&member| past.ring.kill(member));
    for member in past.members.clone() {
        let folder = past.ring.copy_disk(member).expect("it has a disk");
        past.ring.start_copy(member, folder);
    }
    run_until(&mut past.ring, Event::CaughtUpFromRollCall);
    past.await_repair();
    let outsider = past.outsider();
    write_key(&mut past.ring, outsider, "second");

    let group = past.ring.settle().group_of("first").machines();
    spares.retain(|node| reaches_spares && !group.contains(node));
    let side = [&past.members[..], &spares].concat();
    // Nothing but their word as witnesses gets through from the spares, so that no lookup does the work.
    let old = past.members.clone();
    lose(&mut past.ring, move |it| {
        let brings_a_view =
            old.contains(&it.to) && !old.contains(&it.from) && crate::packets::spreads_views(it);
        side.contains(&it.from) != side.contains(&it.to) || brings_a_view
    });
    past.members.iter().for_each(|&member| past.ring.start(member));
    let seen = keys(&mut past.ring, past.members[0]);
    past.ring.judge().map_err(|_| format!("a folder that was left behind read {seen:?}"))
}

#[test]
fn a_witness_refutes_folders_that_were_left_behind() {
    in_every_seed(|seed| leave_three_folders_behind(seed, true));
}

/// The three have the disks and the packets of three killed survivors, which must serve without an operator.
#[test]
#[should_panic(expected = "a folder that was left behind read")]
fn folders_that_were_left_behind_and_are_cut_off() {
    in_every_seed(|seed| leave_three_folders_behind(seed, false));
}

#[test]
fn killed_members_need_no_witness() {
    in_every_seed(|seed| {
        let mut past = Past::of(seed, Layout::even(9, 5), Tuning::default());
        let survivors = &past.members[..3];
        for node in past.ring.running() {
            if survivors.contains(&node) { past.ring.kill(node) } else { past.ring.destroy(node) }
        }
        survivors.iter().for_each(|&node| past.ring.start(node));
        keys(&mut past.ring, survivors[0]).map(|_| ()).ok_or("refused".to_owned())
    });
}

/// The machine has helped to end a view since its snapshot. With two members that missed that, it could have been a majority.
#[test]
fn one_machine_that_is_restored_with_its_memory_rejoins_by_itself() {
    in_every_seed(|seed| {
        let mut ring = Scenario::calm(seed, Layout::even(9, 5), Tuning::default());
        let group = ring.settle().group_of("first").machines();
        let (restored, other) = (group[0], group[4]);
        write_key(&mut ring, other, "first");
        ring.ignore_invariants();
        ring.kill(restored);
        let snapshot = ring.snapshot(restored).expect("it has a disk");
        ring.start(restored);
        ring.run_for(PROMISE);
        ring.kill(other);
        ring.start(other);
        ring.run_for(PROMISE);

        ring.restore_snapshot(restored, snapshot);
        ring.start(restored);
        ring.run_for(6 * PROMISE);
        write_key(&mut ring, other, "second");
        let reports = ring.running().into_iter().filter_map(|node| ring.report(node));
        match reports.flat_map(|report| report.seats).any(|seat| seat.dispute.is_some()) {
            true => Err("one restored machine calls for a person".to_owned()),
            false => Ok(()),
        }
    });
}

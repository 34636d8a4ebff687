//! An operator recovers a former view, although a later group still serves some or all of its keys.

use torc_checker::{Request, Span};
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

use super::revived::{Past, in_every_seed, keys, write_key};

fn has_second(ring: &mut Scenario, via: MachineId) -> Option<bool> {
    let deadline = ring.now() + PROMISE;
    let response = ring.insist(via, deadline, |_| Request::of([get("second")]))?;
    Some(!response.answers[0].entries().is_empty())
}

/// The view has been split since. The group of its first keys is destroyed, and that of its last is whole and in reach.
/// The former members are all back on old disks, or only two that were away.
fn recover_from_before_a_split(seed: u64, overrules: bool) -> Result<(), String> {
    let mut past = Past::of(seed, Layout::even(30, 5), small_and_forgetful());
    past.lose_power(2);
    past.roll_back_from(2);
    let outsider = past.outsider();
    write(&mut past.ring, outsider, filler);
    write_key(&mut past.ring, outsider, "second");
    let Past { mut ring, members, .. } = past;
    ring.run_for(12 * PROMISE);
    let topology = ring.settle();
    let (doomed, last) = (topology.group_of("first").machines(), topology.group_of("second").machines());
    // The groups may have members in common, and the last must keep its majority.
    let doomed = Vec::from_iter(doomed.into_iter().filter(|node| !last[..3].contains(node)));
    doomed.iter().for_each(|&node| ring.destroy(node));
    ring.run_for(3 * PROMISE);
    members[..if overrules { 5 } else { 2 }].iter().for_each(|&member| ring.start(member));
    ring.run_for(PROMISE);
    ring.try_to_recover(members[0], LOSING_EVERYTHING).expect("it ends");
    let mut seen = Vec::from_iter(ring.running().into_iter().map(|via| has_second(&mut ring, via)));
    ring.run_for(3 * PROMISE);
    seen.extend(ring.running().into_iter().map(|via| has_second(&mut ring, via)));
    let count = |answer| seen.iter().filter(|it| **it == answer).count();
    let told = format!("{} reads miss `second`, and {} are refused", count(Some(false)), count(None));
    (count(Some(true)) == seen.len()).then_some(()).ok_or(told)
}

#[test]
fn an_overruling_spares_the_part_of_a_view_that_is_still_served() {
    in_every_seed(|seed| recover_from_before_a_split(seed, true));
}

#[test]
fn a_recovery_spares_the_part_of_a_view_that_is_still_served() {
    in_every_seed(|seed| recover_from_before_a_split(seed, false));
}

/// The former members reach some spares, which object, but not the real group. Only `left` of its members still run when
/// the two meet, after a reboot.
fn overrule_in_a_partition(seed: u64, left: usize) -> Result<(), String> {
    let mut past = Past::of(seed, Layout::even(15, 5), Tuning::default());
    past.lose_power(2);
    past.roll_back_from(2);
    let outsider = past.outsider();
    write_key(&mut past.ring, outsider, "second");
    let Past { mut ring, members, .. } = past;
    let real = Topology::of(&ring).group_of("first").machines();
    let side = real.clone();
    lose(&mut ring, move |it| side.contains(&it.from) != side.contains(&it.to));
    members.iter().for_each(|&member| ring.start(member));
    ring.run_for(PROMISE);
    assert_eq!(keys(&mut ring, members[0]), None);
    ring.recover_via(members[0], LOSING_EVERYTHING);
    write_key(&mut ring, members[0], "third");

    real.iter().for_each(|&node| ring.crash(node));
    heal(&mut ring);
    real[..left].iter().for_each(|&node| ring.start(node));
    ring.run_for(6 * PROMISE);
    real.iter().for_each(|&node| ring.start(node));
    ring.run_for(6 * PROMISE);
    match real.into_iter().find(|&node| !ring.is_out(node) || !ring.has_on_disk(node, "second")) {
        Some(node) => Err(format!("{node:?} has given its copy up, or has not stopped")),
        None => Ok(()),
    }
}

#[test]
fn a_group_that_was_overruled_by_mistake_keeps_its_copies() {
    for left in [1, 3, 5] {
        in_every_seed(|seed| overrule_in_a_partition(seed, left));
    }
}

/// Most disks of one group are rolled back. The ring's time leaps when they are overruled, and the simulator objects if
/// that costs a watch of any other range its history.
#[test]
fn an_overruling_ends_no_history_in_other_ranges() {
    in_every_seed(|seed| {
        let tuning = Tuning { history: 6 * PROMISE, ..small_and_forgetful() };
        let mut ring = Scenario::calm(seed, Layout::even(9, 3), tuning);
        ring.watch_ring_time();
        write(&mut ring, MachineId(0), filler);
        let topology = ring.settle();
        let victims = topology.group_of("a").machines().split_off(1);
        let copies = Vec::from_iter(victims.iter().map(|&node| ring.copy_disk(node).expect("it has a disk")));
        ring.start_watchers(
            Vec::from_iter(["a", "m10", "m20", "z"].repeat(4).into_iter().map(Span::key)),
            seed,
        );
        ring.run_for(3 * PROMISE);
        victims.iter().zip(copies).for_each(|(&node, copy)| ring.roll_back(node, copy));
        victims.iter().for_each(|&node| ring.start(node));
        ring.run_for(PROMISE);
        ring.recover(TRUSTING_OLD_DISKS);
        ring.run_for(9 * PROMISE);
        keys(&mut ring, victims[0]).ok_or("the ring does not serve")?;
        ring.judge()
    });
}

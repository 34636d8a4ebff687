//! Former groups whose witnesses are slow, were not told, or object only after an operator has spoken.

use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::report::WitnessVerdict;
use torc_protocol::{MessageKind, ReplyKind};
use torc_sim::script::*;
use torc_sim::{Envelope, Layout, MachineId, Scenario};

use super::packets::spreads_views;
use super::revived::{Past, in_every_seed, keys, write_key};

pub fn demand_no_stale_read(ring: &mut Scenario, via: &[MachineId]) -> Result<(), String> {
    let stale = via.iter().filter_map(|&via| keys(ring, via)).find(|keys| keys.len() != 2);
    stale.map_or(Ok(()), |keys| Err(format!("a former member read {keys:?}")))
}

/// What becomes of the packets between one member and its witnesses.
#[derive(Clone, Copy)]
enum Loss {
    /// Its milestones are lost.
    Milestones,
    /// So are the answers to its probes, so it alone takes them for dead.
    Probes,
    /// So is whatever the other members pass on for it.
    Everything,
    /// Its milestones are lost, and its witnesses are cut off from all other nodes, which take them for dead too.
    Partition,
}

/// What the former members hear when they are back.
#[derive(Clone, Copy)]
enum Reach {
    Everybody,
    /// Their lookups are lost, so only the question for later views can bring them the real one.
    NoLookups,
    NoRealMember,
}

impl Loss {
    fn befall(self, past: &mut Past, unheard: MachineId) {
        let members = past.members.clone();
        let witnesses = outside_witnesses(past, unheard);
        if matches!(self, Self::Partition) {
            Self::Milestones.befall(past, unheard);
            // In a small ring, no spare would be left.
            (0..3).for_each(|_| _ = past.ring.add_machine());
            past.ring.run_for(SECOND);
        }
        lose(&mut past.ring, move |it| {
            let is_milestone = it.from == unheard && it.carries(MessageKind::WitnessMilestone);
            let is_probe = it.to == unheard && it.carries(MessageKind::ProbeReply);
            let is_outside = !members.contains(&it.from) || !members.contains(&it.to);
            match self {
                Self::Milestones => is_milestone,
                Self::Probes => is_outside && (is_milestone || is_probe),
                Self::Everything => {
                    is_outside
                        && (is_milestone || is_probe || it.carries(MessageKind::WitnessPassedOnMilestone))
                }
                Self::Partition => is_milestone || witnesses.contains(&it.from) != witnesses.contains(&it.to),
            }
        });
    }
}

fn outside_witnesses(past: &Past, member: MachineId) -> Vec<MachineId> {
    let id = past.ring.report(member).expect("it runs").peer.id;
    let is_witness = |&node: &MachineId| {
        past.ring.node(node).expect("it runs").witnessed_nodes().iter().any(|peer| peer.id == id)
    };
    past.ring.running().into_iter().filter(|node| !past.members.contains(node)).filter(is_witness).collect()
}

/// No witness hears from the third member while the two absentees are to be replaced. If they are replaced all the same,
/// none hears from it between its copy and its rollback, so it is vouched for like those two.
fn with_lost_milestones(seed: u64, nodes: usize, loss: Loss, reach: Reach) -> Result<(), String> {
    let mut past = Past::of(seed, Layout::even(nodes, 5), Tuning::default());
    // The first of those that are left offers the seats, and would offer none to a suspect.
    past.members.swap(2, 4);
    past.copies.swap(2, 4);
    let (members, unheard) = (past.members.clone(), past.members[2]);
    loss.befall(&mut past, unheard);
    members[..2].iter().for_each(|&member| past.ring.crash(member));
    let before = past.ring.events().get(Event::CaughtUpFromMajority);
    if !past.ring.step_until(6 * PROMISE, |ring| ring.events().get(Event::CaughtUpFromMajority) > before) {
        let may_wait = matches!(loss, Loss::Milestones | Loss::Everything);
        assert!(may_wait, "witnesses that seem dead, or that others can tell, hold the repair up");
        heal(&mut past.ring);
        run_until(&mut past.ring, Event::CaughtUpFromMajority);
        loss.befall(&mut past, unheard);
    }
    past.ring.run_for(SECOND / 2);
    past.ring.roll_back(unheard, past.copies[2].clone());
    // What others have kept for the witnesses would hide a flaw in the rules that are under test here.
    let is_kept_back = |it: &Envelope| {
        let is_handover =
            it.carries(MessageKind::WitnessPendingMilestones) && !it.carries(ReplyKind::AcceptedView);
        is_handover || it.carries(MessageKind::WitnessPassedOnMilestone)
    };
    lose(&mut past.ring, is_kept_back);
    past.await_repair();
    past.roll_back_from(3);
    let outsider = past.outsider();
    write_key(&mut past.ring, outsider, "second");
    let (real, old) = (past.ring.settle().group_of("first").machines(), members.clone());
    lose(&mut past.ring, move |it| match reach {
        _ if is_kept_back(it) => true,
        Reach::Everybody => false,
        Reach::NoLookups => old.contains(&it.from) && it.carries(MessageKind::Lookup),
        Reach::NoRealMember => real.contains(&it.from) && old.contains(&it.to),
    });
    members.iter().for_each(|&member| past.ring.start(member));
    demand_no_stale_read(&mut past.ring, &members)
}

#[test]
fn a_disk_whose_milestones_were_lost_on_a_whole_network() {
    for nodes in [10, 15, 30] {
        in_every_seed(|seed| with_lost_milestones(seed, nodes, Loss::Partition, Reach::Everybody));
    }
}

#[test]
fn a_disk_whose_milestones_were_lost_and_whose_lookups_are_lost_too() {
    in_every_seed(|seed| with_lost_milestones(seed, 30, Loss::Partition, Reach::NoLookups));
}

#[test]
fn a_disk_whose_milestones_were_lost_and_that_reaches_no_real_member() {
    in_every_seed(|seed| with_lost_milestones(seed, 30, Loss::Milestones, Reach::NoRealMember));
}

#[test]
fn a_member_that_alone_takes_its_witnesses_for_dead() {
    in_every_seed(|seed| with_lost_milestones(seed, 30, Loss::Probes, Reach::NoRealMember));
}

/// The witnesses run all the time, and the other members hear them. So the repair waits until a milestone gets through.
#[test]
fn a_member_whose_milestones_are_lost_on_every_path() {
    in_every_seed(|seed| with_lost_milestones(seed, 30, Loss::Everything, Reach::NoRealMember));
}

/// The spares are away for a while, and other witnesses take their places. They are back before the third member's disk is
/// rolled back, but it has been restarted meanwhile.
#[test]
fn witnesses_that_were_dropped_are_told_after_a_restart_too() {
    in_every_seed(|seed| {
        let mut past = Past::of(seed, Layout::even(7, 5), Tuning::default());
        let (side, members) = (past.ring.running(), past.members.clone());
        let spares = Vec::from_iter(side.iter().copied().filter(|it| !members.contains(it)));
        spares.iter().for_each(|&spare| past.ring.crash(spare));
        (0..24).for_each(|_| _ = past.ring.add_machine());
        past.lose_power(2);
        past.ring.kill(members[2]);
        past.ring.start(members[2]);
        past.await_repair();
        spares.iter().for_each(|&spare| past.ring.start(spare));
        past.ring.run_for(PROMISE);
        past.ring.roll_back(members[2], past.copies[2].clone());
        spares.iter().for_each(|&spare| past.ring.crash(spare));
        past.await_repair();
        past.roll_back_from(3);
        let outsider = past.outsider();
        write_key(&mut past.ring, outsider, "second");
        let former = side.clone();
        lose(&mut past.ring, move |it| former.contains(&it.from) != former.contains(&it.to));
        side.iter().for_each(|&node| past.ring.start(node));
        demand_no_stale_read(&mut past.ring, &members[..1])
    });
}

/// The spares are down while new machines take all the seats. For all that the members could tell, they were dead, so the
/// repairs had to go on. Afterwards these seven have the disks and the packets of a ring of seven after a power cut.
#[test]
#[should_panic(expected = "a former member read [\"first\"]")]
fn a_whole_former_ring_whose_spares_missed_its_end() {
    in_every_seed(|seed| {
        let mut past = Past::of(seed, Layout::even(7, 5), Tuning::default());
        let side = past.ring.running();
        side.iter().filter(|it| !past.members.contains(it)).for_each(|&spare| past.ring.crash(spare));
        (0..6).for_each(|_| _ = past.ring.add_machine());
        past.lose_power(2);
        past.roll_back_from(2);
        let outsider = past.outsider();
        write_key(&mut past.ring, outsider, "second");
        let former = side.clone();
        lose(&mut past.ring, move |it| former.contains(&it.from) != former.contains(&it.to));
        side.iter().for_each(|&node| past.ring.start(node));
        demand_no_stale_read(&mut past.ring, &past.members)
    });
}

/// The spares hear of every milestone, but lose power before their disks have taken one.
#[test]
#[should_panic(expected = "a former member read [\"first\"]")]
fn a_whole_former_ring_whose_spares_disks_hung_through_its_end() {
    in_every_seed(|seed| {
        let mut past = Past::of(seed, Layout::even(12, 5), Tuning::default());
        let side = past.ring.running();
        let spares = Vec::from_iter(side.iter().copied().filter(|it| !past.members.contains(it)));
        let hang = |&spare: &MachineId| {
            past.ring.hang_disk(spare, 60 * PROMISE);
            past.ring.copy_disk(spare).expect("it has a disk")
        };
        let synced = Vec::from_iter(spares.iter().map(hang));
        (0..6).for_each(|_| _ = past.ring.add_machine());
        // The ring does not count as settled while disks hang.
        for (index, &member) in past.members.iter().enumerate() {
            match index {
                0 | 1 => past.ring.crash(member),
                _ => past.ring.roll_back(member, past.copies[index].clone()),
            }
            if index > 0 {
                past.ring.run_for(6 * PROMISE);
            }
        }
        let outsider = *past.ring.running().last().expect("the new machines run");
        write_key(&mut past.ring, outsider, "second");
        // A mere crash would keep a random part of what was not synced.
        spares.iter().zip(synced).for_each(|(&spare, disk)| past.ring.roll_back(spare, disk));
        let former = side.clone();
        lose(&mut past.ring, move |it| former.contains(&it.from) != former.contains(&it.to));
        side.iter().for_each(|&node| past.ring.start(node));
        demand_no_stale_read(&mut past.ring, &past.members)
    });
}

/// All five folders are carried to new machines, and are later started on the old ones, whose boot tokens are good. They
/// are half of each other's witnesses, and the others take a third of a second to answer.
#[test]
fn folders_that_were_left_behind_do_not_vouch_for_each_other() {
    in_every_seed(|seed| {
        let Past { mut ring, members, .. } = Past::of(seed, Layout::even(9, 5), Tuning::default());
        members.iter().for_each(|&member| ring.kill(member));
        let mut moved = Vec::new();
        for &member in &members {
            let folder = ring.copy_disk(member).expect("it has a disk");
            moved.push(ring.start_copy(member, folder));
        }
        run_until(&mut ring, Event::CaughtUpFromRollCall);
        ring.run_for(3 * PROMISE);
        write_key(&mut ring, moved[0], "second");

        let others = ring.running();
        let old = members.clone();
        lose(&mut ring, move |it| {
            let is_from_outside = old.contains(&it.to) && !old.contains(&it.from);
            is_from_outside && (moved.contains(&it.from) || spreads_views(it))
        });
        others.iter().for_each(|&node| ring.pause(node));
        members.iter().for_each(|&member| ring.start(member));
        ring.run_for(SECOND / 3);
        others.iter().for_each(|&node| ring.resume(node));
        demand_no_stale_read(&mut ring, &members[..1])
    });
}

/// Three members run on disks from before their seats. An operator who accepts a loss may not have seen the objection yet.
#[test]
fn consent_to_lost_writes_does_not_settle_an_objection() {
    in_every_seed(|seed| {
        let mut ring = Scenario::calm(seed, Layout::even(5, 5), Tuning::default());
        let founders = ring.settle().group_of("first").machines();
        let successors = [(); 3].map(|()| ring.add_machine());
        ring.run_for(SECOND / 2);
        let copies = successors.map(|successor| ring.copy_disk(successor).expect("it has a disk"));
        for &founder in &founders[2..] {
            ring.leave(founder);
            ring.run_for(PROMISE);
        }
        write_key(&mut ring, founders[0], "first");
        // After a roll call, the view no longer names their predecessors.
        ring.running().into_iter().for_each(|node| ring.crash(node));
        ring.machines().into_iter().for_each(|node| ring.start(node));
        ring.settle();

        successors.into_iter().zip(copies).for_each(|(successor, copy)| ring.roll_back(successor, copy));
        successors.into_iter().for_each(|successor| ring.start(successor));
        ring.run_for(PROMISE);
        let verdict =
            ring.running().into_iter().filter_map(|it| ring.report(it)?.seats.first()?.witnesses).max();
        assert_eq!(verdict, Some(WitnessVerdict::Objection));
        ring.assert_declined(LOSING_RECENT_WRITES);
        keys(&mut ring, founders[0]).map_or(Ok(()), |_| Err("it serves although witnesses object".to_owned()))
    });
}

/// If the spares of a ring of seven were dropped as witnesses while they are away, copies from then would be those of a
/// ring of five.
#[test]
fn copies_from_when_the_spares_were_away_cut_off() {
    in_every_seed(|seed| {
        let Past { mut ring, members, .. } = Past::of(seed, Layout::even(7, 5), Tuning::default());
        let spares = Vec::from_iter(ring.running().into_iter().filter(|it| !members.contains(it)));
        spares.iter().for_each(|&spare| ring.crash(spare));
        ring.run_for(9 * PROMISE);
        let mut past = Past::copied_from(ring);
        spares.iter().for_each(|&spare| past.ring.start(spare));
        (0..3).for_each(|_| _ = past.ring.add_machine());
        past.lose_power(2);
        past.roll_back_from(2);
        let outsider = past.outsider();
        write_key(&mut past.ring, outsider, "second");
        let side = members.clone();
        lose(&mut past.ring, move |it| side.contains(&it.from) != side.contains(&it.to));
        members.iter().for_each(|&member| past.ring.start(member));
        demand_no_stale_read(&mut past.ring, &members)
    });
}

/// The spares resign, but are killed before they are gone, and go on. Later the members are cut off from them for a while.
#[test]
fn spares_whose_leaves_were_cut_short_are_still_awaited() {
    in_every_seed(|seed| {
        let Past { mut ring, members, .. } = Past::of(seed, Layout::even(30, 5), Tuning::default());
        for spare in ring.running().into_iter().filter(|node| !members.contains(node)) {
            ring.leave(spare);
            assert!(ring.step_until(PROMISE, |ring| ring.is_parting(spare)));
            ring.run_for(SECOND / 10);
            ring.kill(spare);
            ring.start(spare);
        }
        ring.run_for(6 * PROMISE);
        let side = members.clone();
        lose(&mut ring, move |it| side.contains(&it.from) != side.contains(&it.to));
        ring.run_for(3 * PROMISE);
        members.iter().for_each(|&member| ring.crash(member));
        members.iter().for_each(|&member| ring.start(member));
        assert_eq!(keys(&mut ring, members[0]), None, "the members serve without a witness");
        // Of its fifteen witnesses, four at most are members.
        let awaited_by = |&member| ring.report(member).expect("it runs").seats[0].awaited_witnesses.len();
        let awaited = members.iter().map(awaited_by).min().unwrap_or_default();
        (awaited >= 11).then_some(()).ok_or(format!("only {awaited} witnesses are awaited"))
    });
}

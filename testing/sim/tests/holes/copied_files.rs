//! Data folders that were restored or moved file by file, and can tell (`journal/bugs/copied-files.md`).

use torc_protocol::MessageKind;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

use super::revived::{Past, in_every_seed, keys, outgrown, write_key};
use super::seals::{cut_power_while_sealed, is_sealed};

fn cut_power(ring: &mut Scenario) {
    ring.running().into_iter().for_each(|node| ring.crash(node));
    ring.machines().into_iter().for_each(|node| ring.start(node));
}

fn expect(ring: &mut Scenario, via: MachineId, expected: Option<&[&str]>) -> Result<(), String> {
    let seen = keys(ring, via);
    let is_right = seen == expected.map(|keys| keys.iter().map(ToString::to_string).collect());
    is_right.then_some(()).ok_or(format!("it reads {seen:?}, and not {expected:?}"))
}

/// The story of `a_whole_former_ring_cut_off`, with files in place of volumes.
#[test]
fn a_whole_former_ring_that_is_restored_from_files_and_cut_off() {
    in_every_seed(|seed| {
        let mut past = outgrown(seed);
        past.members[1..].iter().for_each(|&member| past.ring.copy_files(member));
        past.revive(true)
    });
}

/// The ring has no spares, so no witness could object. Only the restored members have had `second`.
#[test]
fn a_majority_that_is_restored_from_files_waits_for_its_operator() {
    in_every_seed(|seed| {
        let Past { mut ring, members, copies } = Past::of(seed, Layout::even(5, 5), Tuning::default());
        members[3..].iter().for_each(|&member| ring.crash(member));
        write_key(&mut ring, members[0], "second");
        for (&member, copy) in members[..3].iter().zip(copies) {
            ring.roll_back(member, copy);
            ring.copy_files(member);
        }
        // To start them again does not make them originals.
        for _ in 0..2 {
            cut_power(&mut ring);
            expect(&mut ring, members[0], None)?;
        }
        ring.assert_declined(LOSING_NOTHING);
        ring.recover(TRUSTING_OLD_DISKS);
        expect(&mut ring, members[0], Some(&["first"]))?;
        cut_power(&mut ring);
        expect(&mut ring, members[0], Some(&["first"]))
    });
}

#[test]
fn a_whole_ring_that_is_moved_at_once_needs_no_operator() {
    for nodes in [5, 9] {
        in_every_seed(|seed| {
            let Past { mut ring, members, .. } = Past::of(seed, Layout::even(nodes, 5), Tuning::default());
            ring.machines().into_iter().for_each(|node| ring.copy_files(node));
            cut_power(&mut ring);
            expect(&mut ring, members[0], Some(&["first"]))
        });
    }
}

/// The folders that they leave behind may be started again, and would know nothing of what the copies have acknowledged.
#[test]
fn a_majority_that_is_moved_at_once_acknowledges_nothing_without_its_operator() {
    in_every_seed(|seed| {
        let Past { mut ring, members, .. } = Past::of(seed, Layout::even(9, 5), Tuning::default());
        members[..3].iter().for_each(|&member| ring.copy_files(member));
        members[..3].iter().for_each(|&member| ring.start(member));
        ring.run_for(3 * PROMISE);
        expect(&mut ring, members[3], None)?;
        ring.assert_declined(LOSING_NOTHING);
        ring.recover(TRUSTING_OLD_DISKS);
        expect(&mut ring, members[3], Some(&["first"]))
    });
}

/// Each move coincides with a power cut, so that it takes a roll call.
#[test]
fn folders_that_are_moved_a_minority_at_a_time_need_no_operator() {
    for (nodes, replicas, at_once) in [(3, 3, 1), (5, 5, 2), (7, 5, 2)] {
        in_every_seed(|seed| {
            let Past { mut ring, members, .. } =
                Past::of(seed, Layout::even(nodes, replicas), Tuning::default());
            for moved in members.chunks(at_once) {
                moved.iter().for_each(|&member| ring.copy_files(member));
                cut_power(&mut ring);
                expect(&mut ring, members[0], Some(&["first"]))?;
                ring.settle();
            }
            Ok(())
        });
    }
}

const MOVED: Operator = Operator { folders_were_moved: true, ..LOSING_NOTHING };

/// Three members are left, of which the first runs on a copied folder.
fn with_a_moved_folder() -> (Scenario, Vec<MachineId>) {
    let Past { mut ring, members, .. } = Past::of(1, Layout::even(7, 5), Tuning::default());
    ring.copy_files(members[0]);
    members[3..].iter().for_each(|&member| ring.destroy(member));
    cut_power(&mut ring);
    ring.run_for(PROMISE);
    (ring, members)
}

#[test]
fn a_moved_folder_counts_on_the_operators_word() {
    let (mut ring, members) = with_a_moved_folder();
    ring.assert_declined(LOSING_RECENT_WRITES);
    ring.recover(MOVED);
    expect(&mut ring, members[0], Some(&["first"])).unwrap();
}

#[test]
fn that_word_outlasts_a_power_cut() {
    let (mut ring, members) = with_a_moved_folder();
    cut_power_while_sealed(&mut ring, MOVED, &[]);
    assert!(ring.step_until(12 * PROMISE, |ring| !is_sealed(ring, members[0])), "the ring stays paused");
    ring.run_for(PROMISE);
    expect(&mut ring, members[0], Some(&["first"])).unwrap();
    assert!(!ring.has_lossy_era());
}

#[test]
fn it_does_not_cover_a_copy_that_is_made_afterwards() {
    for arc in [0, 1] {
        let (mut ring, members) = with_a_moved_folder();
        cut_power_while_sealed(&mut ring, MOVED, &[members[arc]]);
        ring.copy_files(members[arc]);
        ring.start(members[arc]);
        ring.run_for(SECOND);
        assert!(!ring.step_until(12 * PROMISE, |ring| !is_sealed(ring, members[2])));
    }
}

/// The backup is of the same run as the folder that was moved. Of the three that are left, only that folder has `second`.
#[test]
fn nor_an_older_backup_that_is_restored_afterwards() {
    let Past { mut ring, mut members, .. } = Past::of(1, Layout::even(7, 5), Tuning::default());
    // The lowest machine will be the arbiter, which must keep its consent.
    members.sort_by(|one, other| other.cmp(one));
    ring.run_for(PROMISE);
    let backup = ring.copy_disk(members[0]).expect("it has a disk");
    members[1..3].iter().for_each(|&member| ring.kill(member));
    lose(&mut ring, |it| it.carries(MessageKind::SeatInvitation));
    write_key(&mut ring, members[0], "second");
    ring.copy_files(members[0]);
    members[3..].iter().for_each(|&member| ring.destroy(member));
    members[..3].iter().for_each(|&member| ring.start(member));
    ring.run_for(PROMISE);
    cut_power_while_sealed(&mut ring, MOVED, &[members[0]]);
    ring.roll_back(members[0], backup);
    ring.copy_files(members[0]);
    ring.start(members[0]);
    ring.run_for(SECOND);
    assert!(!ring.step_until(12 * PROMISE, |ring| !is_sealed(ring, members[2])), "the backup is trusted");
}

//! An operator gives up nodes that are only cut off. Each side serves until the two meet. The old side then stops with its
//! folders as they are, so the operator can still choose either.

use std::time::Duration;

use torc_checker::{Read, Step};
use torc_protocol::era::Stage;
use torc_protocol::keys::KeyRange;

use super::*;

impl Divided {
    /// Cuts off so many members and spares.
    fn cut_off(seed: u64, nodes: usize, [members, spares]: [usize; 2], tuning: Tuning) -> Self {
        let mut ring = Scenario::calm(seed, Layout::even(nodes, 5), tuning);
        write_key(&mut ring, MachineId(0), "before");
        let group = ring.settle().group_of("k").machines();
        let free = ring.running().into_iter().filter(|node| !group.contains(node));
        let inside = free.take(spares).chain(group[..members].iter().copied()).collect();
        Self::cut(ring, inside)
    }

    /// An operator there then gives up the rest.
    fn recovered(seed: u64, nodes: usize, [members, spares]: [usize; 2], tuning: Tuning) -> Self {
        let mut divided = Self::cut_off(seed, nodes, [members, spares], tuning);
        let Self { ring, inside, .. } = &mut divided;
        ring.run_for(3 * PROMISE);
        ring.recover_via(inside[0], if members == 0 { LOSING_EVERYTHING } else { LOSING_RECENT_WRITES });
        ring.run_for(PROMISE);
        divided
    }

    /// No node answers for the old era any more, and the new one has not been disturbed.
    fn assert_old_side_has_stopped(&mut self) {
        for via in self.ring.running() {
            assert_eq!(self.ring.era_of(via), self.ring.latest_era(), "{via:?} runs on in the old era");
            assert!(read(&mut self.ring, via, Span::key("outside")).is_empty());
        }
        assert!(self.inside.iter().all(|node| self.ring.running().contains(node)));
    }

    /// Wipes the nodes that are out, and starts them again.
    fn keep_new_side(&mut self) -> Vec<String> {
        self.ring.readmit();
        self.keys_once_settled()
    }

    fn keep_old_side(&mut self) -> Vec<String> {
        self.ring.go_back_to_earlier_era();
        self.keys_once_settled()
    }
}

/// `inside` is what the side that was recovered has written or kept.
fn either_can_be_kept(inside: &[&str], story: impl Fn(u64) -> Divided) {
    for (seed, keeps_inside) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        println!("seed {seed}, keeps inside: {keeps_inside}");
        let mut divided = story(seed);
        divided.assert_old_side_has_stopped();
        match keeps_inside {
            true => assert_eq!(divided.keep_new_side(), inside),
            false => assert_eq!(divided.keep_old_side(), ["before", "outside"]),
        }
        divided.ring.judge().unwrap();
    }
}

/// The majority is rebooted, and meets the new era.
fn assert_later_write_is_kept(mut divided: Divided) {
    let Divided { ring, outside, .. } = &mut divided;
    outside.iter().for_each(|&node| ring.crash(node));
    outside.iter().for_each(|&node| ring.start(node));
    heal(ring);
    ring.run_for(3 * PROMISE);
    assert!(outside.iter().all(|&node| ring.is_out(node)), "the old side has not stopped");
    // Its members have been rebooted, and two of them are gone.
    divided.ring.go_back_to_earlier_era();
    assert!(divided.keys_once_settled().contains(&"outside".into()), "a write after the recovery is lost");
}

#[test]
fn a_recovery_on_one_side_of_a_partition() {
    either_can_be_kept(&["before", "inside"], |seed| {
        met(Divided::recovered(seed, 15, [2, 3], Tuning::default()))
    });
}

/// The majority has no spare, so it is still in the view that the recovery has ended.
#[test]
fn a_majority_that_has_gone_on_without_a_new_view() {
    either_can_be_kept(&["before", "inside"], |seed| {
        met(Divided::recovered(seed, 6, [2, 1], Tuning::default()))
    });
}

#[test]
fn a_range_that_was_founded_anew_on_one_side() {
    either_can_be_kept(&["inside"], |seed| met(Divided::recovered(seed, 12, [0, 5], Tuning::default())));
}

#[test]
fn one_line_has_been_split_meanwhile() {
    for splits_inside in [false, true] {
        either_can_be_kept(&["before", "inside"], |seed| {
            let mut divided = Divided::recovered(seed, 15, [2, 4], small_and_forgetful());
            let via = if splits_inside { divided.inside[0] } else { divided.outside[0] };
            write(&mut divided.ring, via, filler);
            divided.ring.run_for(3 * PROMISE);
            met(divided)
        });
    }
}

#[test]
fn lines_that_have_been_split_and_merged_again_meanwhile() {
    for sides in [[true, false], [false, true], [true, true]] {
        either_can_be_kept(&["before", "inside"], |seed| {
            let mut divided = Divided::recovered(seed, 15, [2, 4], small_and_forgetful());
            let Divided { ring, inside, outside } = &mut divided;
            for (via, _) in [inside[0], outside[0]].into_iter().zip(sides).filter(|(_, splits)| *splits) {
                write(ring, via, |attempt| filler(100 * via.0 + attempt));
            }
            ring.run_for(2 * PROMISE);
            let is_whole = |ring: &Scenario| {
                let mut seats =
                    ring.running().into_iter().flat_map(|it| ring.report(it).expect("it runs").seats);
                seats.all(|seat| seat.range == KeyRange::ALL)
            };
            assert!(!is_whole(ring));
            ring.retune(|tuning| (tuning.min_segment_bytes, tuning.max_segment_bytes) = (1 << 20, 1 << 20));
            for _ in 0..30 {
                if !is_whole(ring) {
                    ring.run_for(PROMISE);
                }
            }
            assert!(is_whole(ring));
            met(divided)
        });
    }
}

/// The power fails before they have resolved anything since the recovery, so only the write shows that they have gone on.
#[test]
fn a_majority_that_loses_power_right_after_its_first_write() {
    for (seed, delay) in SEEDS.flat_map(|seed| [0, 100].map(|delay| (seed, SECOND * delay / 1000))) {
        let Divided { mut ring, inside, outside } = Divided::recovered(seed, 6, [2, 1], Tuning::default());
        write_key(&mut ring, outside[0], "outside");
        ring.run_for(delay);
        assert_later_write_is_kept(Divided { ring, inside, outside });
    }
}

/// The survivors' time leaps, and the majority does not hear of that.
fn write_beyond_a_recovery_after(operator: Operator, leap: impl Fn(&mut Scenario, [MachineId; 3])) {
    for seed in SEEDS {
        let mut ring = Scenario::calm(seed, Layout::even(6, 5), Tuning::default());
        let group = ring.settle().group_of("k").machines();
        let spare = ring.running().into_iter().find(|node| !group.contains(node)).expect("there is one");
        let inside = [group[0], group[1], spare];
        let Divided { mut ring, outside, .. } = Divided::cut(ring, inside.to_vec());
        ring.run_for(PROMISE);
        leap(&mut ring, inside);
        ring.recover_via(spare, operator);
        ring.run_for(PROMISE);
        write_key(&mut ring, outside[0], "outside");
        assert_later_write_is_kept(Divided { ring, inside: inside.to_vec(), outside });
    }
}

fn leap_to(ring: &mut Scenario, node: MachineId, hours: u32) {
    ring.kill(node);
    ring.start_ahead(node, hours * 3600 * SECOND);
    ring.run_for(2 * PROMISE);
}

#[test]
fn a_leap_of_the_survivors_time_does_not_hide_a_later_write_of_the_majority() {
    write_beyond_a_recovery_after(LOSING_RECENT_WRITES, |ring, [.., spare]| leap_to(ring, spare, 1));
}

/// The proposers of two recoveries may know different wall clocks.
#[test]
fn two_leaps_do_not_hide_a_later_write_of_the_majority() {
    write_beyond_a_recovery_after(LOSING_RECENT_WRITES, |ring, [.., spare]| {
        (1..=2).for_each(|hours| leap_to(ring, spare, hours))
    });
}

#[test]
fn a_leap_before_a_restart_does_not_hide_a_later_write_of_the_majority() {
    write_beyond_a_recovery_after(LOSING_RECENT_WRITES, |ring, inside| {
        leap_to(ring, inside[2], 1);
        inside.iter().for_each(|&node| ring.kill(node));
        inside.iter().for_each(|&node| ring.start(node));
        ring.run_for(PROMISE);
    });
}

/// By the ring's time they were down for an hour, through which their group has served. So they are no recent copies.
#[test]
fn a_leap_while_the_survivors_were_down_does_not_hide_a_later_write_of_the_majority() {
    write_beyond_a_recovery_after(LOSING_OLDER_DATA, |ring, [first, second, spare]| {
        [first, second].into_iter().for_each(|node| ring.kill(node));
        leap_to(ring, spare, 1);
        [first, second].into_iter().for_each(|node| ring.start(node));
        ring.run_for(PROMISE);
        assert_eq!(
            ring.try_to_recover(spare, LOSING_RECENT_WRITES),
            Some(torc_protocol::era::RecoveryOutcome::Declined)
        );
    });
}

/// The survivors' resolved timestamp is beyond the founding, so no jump of their clocks hides the difference.
fn cut_after_a_write() -> Divided {
    let mut ring = Scenario::calm(1, Layout::even(6, 5), Tuning::default());
    write_key(&mut ring, MachineId(0), "before");
    ring.run_for(PROMISE);
    let group = ring.settle().group_of("k").machines();
    let spare = ring.running().into_iter().find(|node| !group.contains(node)).expect("there is one");
    Divided::cut(ring, vec![group[0], group[1], spare])
}

/// The majority's time has stood still, so its later writes have lower timestamps than the recovery.
#[test]
fn a_majority_that_was_paused_before_its_recovery_keeps_what_it_writes_afterwards() {
    let Divided { mut ring, inside, outside } = cut_after_a_write();
    outside.iter().for_each(|&node| ring.pause(node));
    ring.run_for(PROMISE);
    outside.iter().for_each(|&node| ring.resume(node));
    ring.run_for(PROMISE);
    ring.recover_via(inside[0], LOSING_RECENT_WRITES);
    ring.run_for(PROMISE / 2);
    write_key(&mut ring, outside[0], "outside");
    assert_later_write_is_kept(Divided { ring, inside, outside });
}

#[test]
fn a_majority_that_was_lost_while_nothing_was_written_gives_way() {
    let mut divided = cut_after_a_write();
    let Divided { ring, outside, .. } = &mut divided;
    outside.iter().for_each(|&node| ring.crash(node));
    ring.run_for(PROMISE);
    ring.recover(LOSING_RECENT_WRITES);
    ring.run_for(PROMISE);
    heal(ring);
    outside.iter().for_each(|&node| ring.start(node));
    ring.run_for(PROMISE);
    divided.assert_old_side_has_stopped();
    assert_eq!(divided.keep_new_side(), ["before"]);
}

/// The majority makes one more write, loses power, and is given up. So many of its members then return after all.
fn lost_in_the_midst_of_writes(returning: usize) -> Divided {
    let mut divided = cut_after_a_write();
    let Divided { ring, outside, .. } = &mut divided;
    write_key(ring, outside[0], "outside");
    ring.run_for(SECOND);
    outside.iter().for_each(|&node| ring.crash(node));
    ring.run_for(PROMISE);
    ring.recover(LOSING_RECENT_WRITES);
    ring.run_for(PROMISE);
    heal(ring);
    outside[..returning].iter().for_each(|&node| ring.start(node));
    ring.run_for(3 * PROMISE);
    divided
}

#[test]
fn a_minority_that_was_lost_in_the_midst_of_writes_stops_nothing() {
    let mut divided = lost_in_the_midst_of_writes(2);
    divided.assert_old_side_has_stopped();
    assert_eq!(read(&mut divided.ring, divided.inside[0], Span::new("a", "z")), ["before"]);
}

#[test]
fn a_majority_that_was_lost_in_the_midst_of_writes_gives_way() {
    let mut divided = lost_in_the_midst_of_writes(3);
    let outcome = divided.ring.call(divided.inside[0], Request::of([get("before")]), PROMISE);
    assert!(matches!(outcome, Outcome::Answered(_)), "the range waits for an operator");
    divided.assert_old_side_has_stopped();
    assert_eq!(divided.keep_new_side(), ["before"]);
}

/// The nodes that an operator gives up are back before the recovery has ended, and whoever serves then takes a write.
#[test]
fn a_recovery_that_its_lost_nodes_have_overtaken_needs_no_ruling() {
    for stage in [Stage::Surveying, Stage::Sealing, Stage::Installing, Stage::Merging] {
        let mut divided = cut_after_a_write();
        let Divided { ring, inside, outside } = &mut divided;
        outside.iter().for_each(|&node| ring.pause(node));
        ring.run_for(5 * SECOND);
        let command = ring.begin_recovery(inside[0], LOSING_RECENT_WRITES);
        assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).stages.contains(&stage)));
        heal(ring);
        outside.iter().for_each(|&node| ring.resume(node));
        ring.run_for(2 * PROMISE);
        write_key(ring, inside[0], "second");

        ring.kill(inside[0]);
        ring.start(inside[0]);
        ring.run_for(6 * PROMISE);
        assert_eq!(read(ring, inside[1], Span::new("a", "z")), ["before", "second"], "back while {stage:?}");
        assert_eq!(divided.keep_new_side(), ["before", "second"]);
        divided.ring.judge().unwrap();
    }
}

/// One node of the majority hears of no other view or era, so that it asks its own.
#[test]
fn a_member_that_has_heard_of_a_later_era_serves_no_more() {
    for seed in SEEDS {
        let Divided { mut ring, inside, outside } = Divided::recovered(seed, 6, [2, 1], Tuning::default());
        write_key(&mut ring, inside[0], "inside");
        let unaware = outside[0];
        lose(&mut ring, move |it| {
            let is_news = inside.contains(&it.from) || it.carries(MessageKind::Views);
            it.to == unaware && is_news
        });
        ring.run_for(PROMISE);
        let outcome = ring.call(unaware, Request::of([get("inside")]), SECOND);
        let is_stale = matches!(outcome, Outcome::Answered(it) if it.answers[0].entries().is_empty());
        assert!(!is_stale, "members that know of a later era have answered without its write");
    }
}

/// The recovery was right, but one of the nodes that were given up returns, with a view that the survivors missed.
#[test]
fn a_minority_of_the_old_era_keeps_its_copies_and_stops_nothing() {
    for seed in SEEDS {
        let mut divided = Divided::recovered(seed, 15, [2, 3], Tuning::default());
        let Divided { ring, inside, outside } = &mut divided;
        let is_seated =
            |node: &&MachineId| ring.report(**node).expect("it runs").seats.iter().any(|it| it.voting);
        let latecomers = Vec::from_iter(outside.iter().filter(is_seated).take(2).copied());
        outside.iter().filter(|node| !latecomers.contains(node)).for_each(|&node| ring.destroy(node));
        heal(ring);
        ring.run_for(6 * PROMISE);
        for &node in &latecomers {
            assert!(ring.is_out(node) && ring.has_on_disk(node, "before"), "{node:?} has given way");
        }
        for &node in &*inside {
            assert!(
                ring.report(node).expect("it runs").seats.iter().all(|seat| seat.voting),
                "{node:?} has stopped"
            );
        }
        assert_eq!(divided.keep_new_side(), ["before"]);
        assert_eq!(Topology::of(&divided.ring).groups.len(), 1);
    }
}

/// The majority's view still names the two survivors, so it tells them of its commits.
#[test]
fn a_commit_does_not_reach_a_common_member_of_the_other_line() {
    for seed in SEEDS {
        let mut divided =
            Divided::recovered(seed, 6, [2, 1], Tuning { max_direct_writes: 0, ..Tuning::default() });
        let inside = divided.inside.clone();
        lose(&mut divided.ring, move |it| {
            let is_decision = inside.contains(&it.to) && it.carries(RequestKind::Decide);
            inside.contains(&it.from) != inside.contains(&it.to) && !is_decision
        });
        // Only a member that was never asked for the locks is sent the versions, so it takes some tries.
        for via in divided.outside.repeat(5) {
            write_key(&mut divided.ring, via, "outside");
            divided.ring.run_for(SECOND);
        }
        let mut divided = met(Divided::cut(divided.ring, divided.inside));
        assert_eq!(divided.keep_new_side(), ["before", "inside"]);
    }
}

#[test]
fn a_commit_that_is_still_being_announced_is_not_given_to_the_other_line() {
    for seed in SEEDS {
        announce_across_the_meeting_after(
            Divided::recovered(seed, 15, [2, 3], Tuning::default()),
            Duration::ZERO,
        );
    }
}

#[test]
fn a_commit_that_is_still_being_announced_survives_if_its_own_side_is_kept() {
    for seed in SEEDS {
        let mut divided = Divided::recovered(seed, 15, [2, 3], Tuning::default());
        let is_held_up = |it: &torc_sim::Envelope| {
            carries_any(it, &[RequestKind::Decide, RequestKind::RetainCommit, RequestKind::PromiseVotes])
        };
        let inside = divided.inside.clone();
        lose(&mut divided.ring, move |it| {
            inside.contains(&it.from) != inside.contains(&it.to) || is_held_up(it)
        });
        write_key(&mut divided.ring, divided.outside[0], "outside");
        lose(&mut divided.ring, move |it| is_held_up(it) || it.carries(MessageKind::SeatInvitation));
        divided.ring.run_for(3 * PROMISE);
        lose(&mut divided.ring, is_held_up);
        divided.ring.go_back_to_earlier_era();
        divided.ring.run_for(PROMISE);
        heal(&mut divided.ring);
        assert_eq!(divided.keys_once_settled(), ["before", "outside"]);
        for report in divided.ring.running().into_iter().filter_map(|node| divided.ring.report(node)) {
            assert_eq!((report.intents, report.retained_commits), (0, 0), "the commit is still unfinished");
        }
    }
}

/// The majority has been paused, so the commit seems older than the recovery. It is announced just as the recovered members
/// raise their resolved timestamps past it.
#[test]
fn a_commit_that_seems_older_than_the_recovery_is_not_given_to_it_either() {
    for seed in 0..8 {
        let mut divided = Divided::cut_off(seed, 15, [2, 3], Tuning::default());
        let Divided { ring, inside, outside } = &mut divided;
        outside.iter().for_each(|&node| ring.pause(node));
        ring.run_for(6 * PROMISE);
        outside.iter().for_each(|&node| ring.resume(node));
        ring.run_for(PROMISE);
        ring.recover_via(inside[0], LOSING_RECENT_WRITES);
        ring.run_for(SECOND);
        announce_across_the_meeting_after(divided, SECOND);
    }
}

fn announce_across_the_meeting_after(mut divided: Divided, delay: Duration) {
    let inside = divided.inside.clone();
    lose(&mut divided.ring, move |it| {
        inside.contains(&it.from) != inside.contains(&it.to) || it.carries(RequestKind::Decide)
    });
    write_key(&mut divided.ring, divided.outside[0], "outside");
    divided.ring.run_for(delay);
    let outside = divided.outside.clone();
    lose(&mut divided.ring, move |it| {
        let is_decision = outside.contains(&it.to) && it.carries(RequestKind::Decide);
        is_decision || carries_any(it, &[MessageKind::ViewClaim, MessageKind::SeatInvitation])
    });
    divided.ring.run_for(PROMISE);
    lose(&mut divided.ring, |it| it.carries(MessageKind::SeatInvitation));
    divided.ring.run_for(PROMISE);
    heal(&mut divided.ring);
    assert_eq!(divided.keep_new_side(), ["before"]);
}

/// A backup or a watcher may have read that revision from the other group.
#[test]
fn the_old_side_serves_no_revision_of_the_new_one() {
    let mut divided = Divided::recovered(1, 15, [2, 3], Tuning::default());
    let inside = divided.inside[0];
    let Outcome::Answered(answer) = divided.ring.call(inside, Request::of([get("inside")]), PROMISE) else {
        panic!("the inside does not serve")
    };
    let mut divided = met(divided);
    divided.keep_old_side();
    let again = Read { revision: Some(answer.revision), ..Read::of(Span::key("inside")) };
    let outcome = divided.ring.call(inside, Request::of([Step::Read(again)]), PROMISE);
    assert!(!matches!(outcome, Outcome::Answered(_)), "a revision reads differently the second time");
}

#[test]
fn a_majority_that_is_out_serves_no_more_after_a_restart_behind_a_cut() {
    let Divided { mut ring, outside, .. } = met(Divided::recovered(1, 15, [2, 3], Tuning::default()));
    let out = Vec::from_iter(outside.into_iter().filter(|&node| ring.is_out(node)));
    let side = out.clone();
    lose(&mut ring, move |it| side.contains(&it.from) != side.contains(&it.to));
    out.iter().for_each(|&node| ring.start(node));
    ring.run_for(3 * PROMISE);
    assert_eq!(ring.call(out[0], Request::of([get("inside")]), PROMISE), Outcome::Refused);
}

/// Its machine was off when the operator stopped the others.
#[test]
fn a_forgotten_node_of_a_recovery_that_was_undone_stops_nothing() {
    let mut divided = met(Divided::recovered(1, 15, [2, 3], Tuning::default()));
    let forgotten = divided.inside[0];
    let disk = divided.ring.copy_disk(forgotten).expect("it has a disk");
    divided.keep_old_side();
    let ring = &mut divided.ring;
    ring.roll_back(forgotten, disk);
    ring.start(forgotten);
    ring.run_for(6 * PROMISE);
    assert!(ring.machines().into_iter().all(|node| !ring.is_out(node)), "the ring has been stopped again");
    assert_eq!(read(ring, divided.outside[0], Span::new("a", "z")), ["before", "outside"]);
}

/// Sealed nodes answer no probes, and none of them happens to ask the newcomer.
#[test]
fn a_node_that_has_just_joined_sealed_ones_can_be_the_entrance() {
    let Divided { mut ring, inside, outside } = lost_in_the_midst_of_writes(3);
    inside.iter().for_each(|&node| ring.destroy(node));
    outside.iter().for_each(|&node| ring.start(node));
    let newcomer = ring.add_machine();
    assert!(
        ring.step_until(PROMISE, |ring| ring.report(newcomer).is_some_and(|it| it.ring_config.is_some()))
    );
    lose(&mut ring, move |it| it.to == newcomer && it.carries(MessageKind::EraShare));
    ring.run_for(SECOND);
    ring.recover_via(newcomer, LOSING_NOTHING);
    assert_eq!(read(&mut ring, newcomer, Span::new("a", "z")), ["before", "outside"]);
}

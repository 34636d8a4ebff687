//! A range has got two groups while the network was cut, and neither may lose its writes until an operator has chosen the other.
//! If old disks have made the second, both halt once they meet. If a recovery has, see [`mistaken_recoveries`].

use std::collections::BTreeSet;

use torc_checker::{Outcome, Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::era::{self, Obstacle};
use torc_protocol::transitions::Transition;
use torc_protocol::{MessageKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

mod comparisons;
mod mistaken_recoveries;

const SEEDS: std::ops::Range<u64> = 0..3;

/// A ring with the key `before`, whose nodes `inside` are cut off from those `outside`.
struct Divided {
    ring: Scenario,
    inside: Vec<MachineId>,
    outside: Vec<MachineId>,
}

impl Divided {
    fn cut(mut ring: Scenario, inside: Vec<MachineId>) -> Self {
        let outside = ring.running().into_iter().filter(|node| !inside.contains(node)).collect();
        let side = inside.clone();
        lose(&mut ring, move |it| side.contains(&it.from) != side.contains(&it.to));
        Self { ring, inside, outside }
    }

    /// Each side acknowledges a write, and the cut heals.
    fn meet(&mut self) {
        write_key(&mut self.ring, self.inside[0], "inside");
        write_key(&mut self.ring, self.outside[0], "outside");
        // The groups are told apart by the sides of their members, so no seat may cross over before they have stopped.
        lose(&mut self.ring, |it| it.carries(MessageKind::SeatInvitation));
        self.ring.run_for(3 * PROMISE);
        heal(&mut self.ring);
    }

    fn assert_halted(&mut self) {
        for via in self.ring.running() {
            for key in ["before", "outside"] {
                let outcome = self.ring.call(via, Request::of([get(key)]), SECOND);
                assert_eq!(outcome, Outcome::Refused, "{via:?} answers although there are two groups");
            }
        }
    }

    /// The operator wipes the nodes that are not on `side`, recovers if the ring has halted, and starts them again.
    fn keep(&mut self, side: &[MachineId]) -> Vec<String> {
        let losers = Vec::from_iter(self.ring.running().into_iter().filter(|node| !side.contains(node)));
        losers.iter().for_each(|&node| self.ring.wipe(node));
        self.ring.run_for(SECOND);
        losers.iter().for_each(|&node| self.ring.start(node));
        self.ring.run_for(PROMISE);
        self.ring.try_to_recover(side[0], TRUSTING_OLD_DISKS).expect("it ends");
        self.keys_once_settled()
    }

    /// The keys that every node reads, apart from the filler.
    fn keys_once_settled(&mut self) -> Vec<String> {
        self.ring.run_for(3 * PROMISE);
        self.ring.settle();
        let mut answers = BTreeSet::new();
        for via in self.ring.running() {
            let report = self.ring.report(via).expect("it runs");
            assert!(
                report.seats.iter().all(|seat| seat.dispute.is_none()),
                "{via:?} still calls for a person"
            );
            let mut keys = read(&mut self.ring, via, Span::new("a", "z"));
            keys.retain(|key| !key.starts_with('m'));
            answers.insert(keys);
        }
        assert_eq!(answers.len(), 1, "{answers:?}");
        self.ring.assert_equal_copies();
        answers.pop_first().expect("there is one")
    }
}

fn write_key(ring: &mut Scenario, via: MachineId, key: &'static str) {
    write(ring, via, |attempt| Request::of([put(key, format!("{key} {attempt}"))]));
}

/// `inside` is what the side that was cut off has written or kept.
fn either_can_be_kept(inside: &[&str], story: impl Fn(u64) -> Divided) {
    for (seed, keeps_inside) in SEEDS.flat_map(|seed| [(seed, false), (seed, true)]) {
        println!("seed {seed}, keeps inside: {keeps_inside}");
        let mut divided = story(seed);
        divided.assert_halted();
        let (side, expected) = match keeps_inside {
            true => (divided.inside.clone(), inside),
            false => (divided.outside.clone(), &["before", "outside"][..]),
        };
        assert_eq!(divided.keep(&side), expected);
    }
}

fn met(mut divided: Divided) -> Divided {
    divided.meet();
    divided
}

#[test]
fn both_groups_stay_halted_through_a_power_cut_and_another_partition() {
    either_can_be_kept(&["before", "inside"], |seed| {
        let Divided { mut ring, inside, .. } = outgrown_ring(seed, 1);
        ring.running().into_iter().for_each(|node| ring.crash(node));
        ring.machines().into_iter().for_each(|node| ring.start(node));
        ring.run_for(PROMISE);
        let mut divided = Divided::cut(ring, inside);
        divided.ring.run_for(3 * PROMISE);
        divided.assert_halted();
        heal(&mut divided.ring);
        divided.ring.run_for(3 * PROMISE);
        divided
    });
}

/// A ring of three is copied and outgrown, and comes back cut off. Its first `rebooted` nodes then lose power again and
/// again, which raises its epoch above the real one.
fn outgrown_ring(seed: u64, rebooted: usize) -> Divided {
    met(outgrown_ring_apart(seed, rebooted))
}

fn outgrown_ring_apart(seed: u64, rebooted: usize) -> Divided {
    let mut ring = Scenario::calm(seed, Layout::even(3, 3), Tuning::default());
    write_key(&mut ring, MachineId(0), "before");
    ring.ignore_invariants();
    let former = ring.settle().group_of("k").machines();
    let copies = Vec::from_iter(former.iter().map(|&it| ring.copy_disk(it).expect("it has a disk")));
    (0..6).for_each(|_| _ = ring.add_machine());
    ring.settle();
    for (&member, copy) in former.iter().zip(copies) {
        ring.roll_back(member, copy);
        ring.run_for(3 * PROMISE);
        ring.settle();
    }
    let mut divided = Divided::cut(ring, former.clone());
    former.iter().for_each(|&member| divided.ring.start(member));
    for _ in 0..30 {
        divided.ring.run_for(PROMISE / 2);
        former[..rebooted].iter().for_each(|&member| divided.ring.crash(member));
        former[..rebooted].iter().for_each(|&member| divided.ring.start(member));
    }
    divided.ring.run_for(PROMISE);
    divided
}

/// The lines are too far apart for their views to show it, and only one member of the lower is left.
#[test]
fn a_recovery_does_not_wipe_a_member_that_holds_out_against_a_much_later_view() {
    for seed in SEEDS {
        let Divided { mut ring, inside, outside } = outgrown_ring_apart(seed, 1);
        write_key(&mut ring, inside[0], "inside");
        write_key(&mut ring, outside[0], "outside");
        let is_seated = |node: &MachineId| ring.report(*node).is_some_and(|it| !it.seats.is_empty());
        let members = Vec::from_iter(outside.iter().copied().filter(is_seated));
        ring.run_for(PROMISE);
        members[1..].iter().for_each(|&node| ring.destroy(node));
        lose(&mut ring, |it| it.carries(MessageKind::SeatInvitation));
        ring.run_for(6 * PROMISE);
        assert!(ring.has_on_disk(members[0], "outside"));
        let outcome =
            ring.try_to_recover(inside[0], Operator { even_if_healthy: true, ..LOSING_RECENT_WRITES });
        assert!(
            matches!(outcome, Some(era::RecoveryOutcome::Refused(Obstacle::TwoLines { .. }))),
            "{outcome:?}"
        );
    }
}

#[test]
fn a_whole_former_ring_that_has_served_while_it_was_cut_off() {
    either_can_be_kept(&["before", "inside"], |seed| outgrown_ring(seed, 1));
}

/// The former ring has so many views that its last names none of the common ones.
#[test]
fn a_line_that_has_forgotten_where_it_parted_is_noticed_too() {
    either_can_be_kept(&["before", "inside"], |seed| outgrown_ring(seed, 3));
}

/// Enough to make a view name none of its present ancestors.
fn cut_power_often(ring: &mut Scenario, nodes: &[MachineId]) {
    for _ in 0..10 {
        nodes.iter().for_each(|&node| ring.crash(node));
        nodes.iter().for_each(|&node| ring.start(node));
        ring.run_for(PROMISE);
    }
}

#[test]
fn no_number_of_power_cuts_ends_a_halt() {
    either_can_be_kept(&["before", "inside"], |seed| {
        let mut divided = outgrown_ring(seed, 1);
        let everyone = divided.ring.running();
        lose(&mut divided.ring, |it| it.carries(MessageKind::SeatInvitation));
        cut_power_often(&mut divided.ring, &everyone);
        divided.assert_halted();
        heal(&mut divided.ring);
        divided.ring.run_for(3 * PROMISE);
        divided
    });
}

/// It cannot tell from the present view that there is only one line, but its former partners have moved on.
#[test]
fn a_member_that_has_missed_many_power_cuts_gives_way_by_itself() {
    for seed in SEEDS {
        let mut ring = Scenario::calm(seed, Layout::even(7, 5), Tuning::default());
        write_key(&mut ring, MachineId(0), "before");
        let absent = ring.settle().group_of("k").machines()[0];
        ring.crash(absent);
        ring.run_for(3 * PROMISE);
        ring.settle();
        let others = ring.running();
        cut_power_often(&mut ring, &others);
        ring.start(absent);
        let mut undivided = Divided { ring, inside: vec![absent], outside: others };
        assert_eq!(undivided.keys_once_settled(), ["before"]);
    }
}

#[test]
fn segments_merge_after_many_power_cuts() {
    for seed in SEEDS {
        let mut ring = Scenario::calm(seed, Layout::even(5, 5), small_and_forgetful());
        write(&mut ring, MachineId(0), filler);
        ring.run_for(3 * PROMISE);
        assert!(ring.settle().groups.len() > 1);
        let everyone = ring.running();
        cut_power_often(&mut ring, &everyone);
        ring.retune(|tuning| (tuning.min_segment_bytes, tuning.max_segment_bytes) = (1 << 20, 1 << 20));
        let is_merged = |ring: &Scenario| Topology::of(ring).groups.len() == 1;
        for _ in 0..30 {
            if !is_merged(&ring) {
                ring.run_for(PROMISE);
            }
        }
        assert!(is_merged(&ring));
        let mut undivided = Divided { ring, inside: Vec::new(), outside: everyone };
        undivided.keys_once_settled();
    }
}

/// Three machines are restored with their memory, one by one, and are started once all have been replaced. Their boot tokens
/// are good, so neither group has needed a roll call.
#[test]
fn two_lines_without_a_fork_are_noticed_too() {
    let mut ring = Scenario::calm(0, Layout::even(9, 5), Tuning::default());
    write_key(&mut ring, MachineId(0), "before");
    let former = ring.settle().group_of("k").machines()[..3].to_vec();
    ring.ignore_invariants();
    former.iter().for_each(|&member| ring.pause(member));
    let snapshots = Vec::from_iter(former.iter().map(|&it| ring.snapshot(it).expect("it has a disk")));
    former.iter().for_each(|&member| ring.resume(member));
    for (&member, snapshot) in former.iter().zip(snapshots) {
        ring.restore_snapshot(member, snapshot);
        ring.run_for(3 * PROMISE);
        ring.settle();
    }
    let mut divided = Divided::cut(ring, former.clone());
    former.iter().for_each(|&member| divided.ring.start(member));
    divided.ring.run_for(PROMISE);
    met(divided).assert_halted();
}

/// Only two other members of its old view are left to say that they have moved on. The third is its own later disk.
#[test]
fn a_very_old_disk_of_a_present_member_is_no_rival() {
    start_a_very_old_disk_after_replacing(&[3, 4]);
}

#[test]
fn a_very_old_disk_whose_fellows_are_gone_is_no_rival() {
    start_a_very_old_disk_after_replacing(&[2, 3, 4]);
}

fn start_a_very_old_disk_after_replacing(replaced: &[usize]) {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    write(&mut ring, MachineId(0), |attempt| Request::of([put("k", attempt.to_string())]));
    ring.settle();
    let member = MachineId(0);
    let copy = ring.copy_disk(member).expect("it has a disk");
    for _ in 0..10 {
        ring.running().into_iter().for_each(|node| ring.crash(node));
        ring.machines().into_iter().for_each(|node| ring.start(node));
        ring.settle();
    }
    for &gone in replaced {
        ring.destroy(MachineId(gone));
        ring.add_machine();
        ring.run_for(12 * PROMISE);
        ring.settle();
    }
    ring.roll_back(member, copy);
    ring.start(member);
    assert_eq!(ring.settle().group_of("k").machines().len(), 5);
    assert!(ring.report(member).expect("it runs").seats[0].dispute.is_none());
    ring.judge().unwrap();
}

/// Nobody who was in its view is left, and the present view is far too late to name that one.
#[test]
fn a_node_that_returns_after_all_its_fellows_have_gone_gives_way_by_itself() {
    for seed in SEEDS {
        let mut ring = Scenario::calm(seed, Layout::even(6, 5), Tuning::default());
        write_key(&mut ring, MachineId(0), "before");
        let absent = ring.settle().group_of("k").machines()[0];
        ring.crash(absent);
        ring.run_for(3 * PROMISE);
        ring.settle();
        // So many views pass that no later member can have seen one which names the absent node's.
        let restarted = ring.running()[0];
        for _ in 0..10 {
            ring.kill(restarted);
            ring.start(restarted);
            ring.settle();
        }
        for gone in ring.running() {
            ring.add_machine();
            ring.run_for(3 * PROMISE);
            ring.settle();
            ring.destroy(gone);
            ring.run_for(3 * PROMISE);
            ring.settle();
        }
        // Without a spare, the others would wait for a dead witness after each power cut.
        ring.add_machine();
        ring.run_for(PROMISE);
        let others = ring.running();
        cut_power_often(&mut ring, &others);
        ring.start(absent);
        let mut undivided = Divided { ring, inside: vec![absent], outside: others };
        assert_eq!(undivided.keys_once_settled(), ["before"]);
    }
}

/// No claim gets through before the network is cut again, and the woken majority is restarted.
fn assert_outranked_through_restarts(Divided { mut ring, inside, .. }: Divided) {
    // Without a write of its own, it would simply give way after a restart.
    write_key(&mut ring, inside[0], "inside");
    lose(&mut ring, |it| carries_any(it, &[MessageKind::ViewClaim, MessageKind::SeatInvitation]));
    ring.run_for(PROMISE);
    let mut ring = Divided::cut(ring, inside.clone()).ring;
    let rival_epoch = Topology::of(&ring).group_of("before").epoch;
    // Each restart takes a view, and to count past the rival's epoch does not bring its writes.
    for _ in 0..rival_epoch + 3 {
        inside.iter().for_each(|&node| ring.kill(node));
        inside.iter().for_each(|&node| ring.start(node));
        ring.run_for(PROMISE);
        assert_eq!(ring.call(inside[0], Request::of([get("before")]), SECOND), Outcome::Refused);
    }
    let epoch = ring.report(inside[0]).expect("it runs").seats[0].epoch;
    assert!(epoch >= rival_epoch, "the story has not counted up to the rival");
}

/// `torc safe-to-stop` and `torc status` go by these reports.
#[test]
fn a_member_that_has_seen_a_higher_rival_does_not_report_that_it_votes() {
    for seed in SEEDS {
        let Divided { mut ring, inside, .. } = woken_majority(seed, 0);
        write_key(&mut ring, inside[0], "inside");
        lose(&mut ring, |it| carries_any(it, &[MessageKind::ViewClaim, MessageKind::SeatInvitation]));
        ring.run_for(PROMISE);
        let mut ring = Divided::cut(ring, inside.clone()).ring;
        assert_eq!(ring.call(inside[0], Request::of([get("before")]), SECOND), Outcome::Refused);
        let seats = inside.iter().flat_map(|&node| ring.report(node).expect("it runs").seats);
        let voters = seats.filter(|seat| seat.voting).count();
        assert!(voters < 3, "{voters} members say that they vote, and no read is served");
    }
}

#[test]
fn a_member_that_has_seen_a_higher_rival_serves_no_more_after_restarts() {
    for seed in SEEDS {
        assert_outranked_through_restarts(woken_majority(seed, 0));
    }
}

/// Three members only seem dead, and copies of their disks are started. Then they wake in the same runs, as machines do that are
/// restored with their memory. They need no new view, so the other line truly descends from theirs.
fn woken_majority(seed: u64, restarts: usize) -> Divided {
    woken_majority_after(seed, restarts, |_, _| ())
}

/// `before_sleep` is given the group, of which the first three fall asleep.
fn woken_majority_after(
    seed: u64,
    restarts: usize,
    before_sleep: impl Fn(&mut Scenario, &[MachineId]),
) -> Divided {
    let mut ring = Scenario::calm(seed, Layout::even(9, 5), Tuning::default());
    write_key(&mut ring, MachineId(0), "before");
    let group = ring.settle().group_of("k").machines();
    let former = group[..3].to_vec();
    ring.ignore_invariants();
    before_sleep(&mut ring, &group);
    let asleep = former.clone();
    lose(&mut ring, move |it| asleep.contains(&it.to));
    former.iter().for_each(|&member| ring.pause(member));
    let copies = Vec::from_iter(former.iter().map(|&it| ring.copy_disk(it).expect("it has a disk")));
    let twins = Vec::from_iter(former.iter().zip(copies).map(|(&it, copy)| ring.start_copy(it, copy)));
    ring.run_for(3 * PROMISE);
    for _ in 0..restarts {
        ring.kill(twins[0]);
        ring.start(twins[0]);
        ring.run_for(PROMISE);
    }
    for twin in twins {
        ring.destroy(twin);
        ring.run_for(6 * PROMISE);
    }
    let mut divided = Divided::cut(ring, former.clone());
    former.iter().for_each(|&member| divided.ring.resume(member));
    divided.ring.run_for(PROMISE);
    divided
}

#[test]
fn a_majority_that_wakes_in_a_view_that_has_ended() {
    for restarts in [0, 8] {
        either_can_be_kept(&["before", "inside"], |seed| met(woken_majority(seed, restarts)));
    }
}

/// Its members reach the real group, and no longer each other.
#[test]
fn a_woken_majority_that_is_scattered_keeps_its_copies() {
    let Divided { mut ring, inside, .. } = woken_majority(0, 0);
    write_key(&mut ring, inside[0], "inside");
    let woken = inside.clone();
    lose(&mut ring, move |it| {
        it.carries(MessageKind::Relay)
            || it.from != it.to && woken.contains(&it.from) && woken.contains(&it.to)
    });
    ring.run_for(3 * PROMISE);
    let holds_out =
        |node| ring.report(node).expect("it runs").seats.iter().any(|seat| seat.dispute.is_some());
    assert!(inside.into_iter().any(holds_out), "every member has given up an acknowledged write");
}

/// Whichever of them hold out, they do so through restarts, and until an operator has chosen.
#[test]
fn a_woken_member_that_has_forgotten_its_promise_waits_for_its_operator() {
    for (seed, restarts) in SEEDS.flat_map(|seed| [(seed, 0), (seed, 8)]) {
        let mut divided = woken_majority(seed, restarts);
        let Divided { ring, inside, outside } = &mut divided;
        write_key(ring, inside[0], "inside");
        let woken = inside.clone();
        lose(ring, move |it| {
            carries_any(it, &[MessageKind::Relay, MessageKind::SeatInvitation])
                || it.from != it.to && woken.contains(&it.from) && woken.contains(&it.to)
        });
        ring.run_for(3 * PROMISE);
        inside.iter().for_each(|&node| ring.crash(node));
        inside.iter().for_each(|&node| ring.start(node));
        ring.run_for(3 * PROMISE);
        let holds_out = |node: &MachineId| {
            ring.report(*node).expect("it runs").seats.iter().any(|it| it.complete && it.dispute.is_some())
        };
        assert!(inside.iter().any(holds_out), "every member has given up an acknowledged write");
        write_key(ring, outside[0], "outside");
        heal(ring);
        ring.run_for(PROMISE);
        let outside = outside.clone();
        assert_eq!(divided.keep(&outside), ["before", "outside"]);
    }
}

/// They are stopped in that way, and started again, before they meet the real group.
fn assert_kept_through_restart(seed: u64, stop: impl Fn(&mut Scenario, MachineId)) {
    let Divided { mut ring, inside, .. } = woken_majority(seed, 0);
    write_key(&mut ring, inside[0], "inside");
    inside.iter().for_each(|&node| stop(&mut ring, node));
    let woken = inside.clone();
    lose(&mut ring, move |it| {
        it.carries(MessageKind::Relay)
            || it.from != it.to && woken.contains(&it.from) && woken.contains(&it.to)
    });
    inside.iter().for_each(|&node| ring.start(node));
    ring.run_for(3 * PROMISE);
    let holds_out =
        |node| ring.report(node).expect("it runs").seats.iter().any(|seat| seat.dispute.is_some());
    assert!(inside.into_iter().any(holds_out), "every member has given up an acknowledged write");
}

/// Their boot tokens show that they would remember a promise. In some seeds a witness objects before the view arrives.
#[test]
fn a_woken_majority_that_is_restarted_and_scattered_keeps_its_copies() {
    for seed in 0..6 {
        assert_kept_through_restart(seed, |ring, node| ring.kill(node));
    }
}

/// They then look like any restored disks, and have no more of the write than their acceptance of its votes.
#[test]
fn a_woken_majority_that_is_rebooted_and_scattered_keeps_its_copies() {
    assert_kept_through_restart(0, |ring, node| ring.crash(node));
}

/// The real group does `meanwhile`, and the woken members write `key`. They are rebooted once all have stored that.
fn assert_kept_through_late_reboot(
    seed: u64,
    key: &'static str,
    meanwhile: impl Fn(&mut Scenario, MachineId),
) {
    let Divided { mut ring, inside, outside } = woken_majority(seed, 0);
    write_key(&mut ring, inside[0], key);
    ring.run_for(PROMISE);
    meanwhile(&mut ring, outside[0]);
    inside.iter().for_each(|&node| ring.crash(node));
    inside.iter().for_each(|&node| ring.start(node));
    let holdouts = holdouts_once_scattered(&mut ring, &inside);
    assert!(!holdouts.is_empty(), "every member has given up an acknowledged write");
}

#[test]
fn a_rebooted_member_keeps_a_write_that_the_history_would_show() {
    for seed in SEEDS {
        assert_kept_through_late_reboot(seed, "inside", |_, _| ());
        assert_kept_through_late_reboot(seed, "inside", |ring, via| write_key(ring, via, "inside"));
    }
}

#[test]
fn a_rebooted_member_keeps_a_write_of_a_key_that_has_not_changed_since() {
    for seed in SEEDS {
        assert_kept_through_late_reboot(seed, "before", |ring, via| {
            overwrite_and_forget(ring, via, "outside")
        });
    }
}

/// The real group then loses a majority, and its history begins anew beyond all that the woken members have written.
#[test]
fn a_rebooted_member_keeps_a_write_although_the_real_group_has_been_recovered() {
    assert_kept_through_late_reboot(0, "inside", |ring, _| {
        let seats = ring.running().into_iter().flat_map(|node| ring.report(node).expect("it runs").seats);
        let latest = seats.max_by_key(|seat| seat.epoch).expect("there is a group");
        let lost = Vec::from_iter(latest.members[..3].iter().map(|(peer, _)| *peer));
        lost.iter().for_each(|peer| ring.destroy(MachineId::at(peer.address)));
        ring.run_for(PROMISE);
        let entrance = MachineId::at(latest.members[4].0.address);
        ring.recover_via(entrance, LOSING_RECENT_WRITES);
        ring.run_for(PROMISE);
    });
}

/// The last write leaves no trace. One before it does, and more than a page of keys comes before that one.
#[test]
fn a_rebooted_member_keeps_a_write_that_was_not_its_last() {
    for seed in SEEDS {
        let Divided { mut ring, inside, outside } = woken_majority(seed, 0);
        write(&mut ring, inside[0], |_| Request::of((0..200).map(|n| put(&format!("a{n}"), ""))));
        for key in ["before", "inside"] {
            write_key(&mut ring, inside[0], key);
            ring.run_for(PROMISE);
        }
        overwrite_and_forget(&mut ring, outside[0], "outside");
        inside.iter().for_each(|&node| ring.crash(node));
        inside.iter().for_each(|&node| ring.start(node));
        let holdouts = holdouts_once_scattered(&mut ring, &inside);
        assert!(!holdouts.is_empty(), "every member has given up an acknowledged write");
    }
}

/// The real group would look the same if it had had the key, and had deleted it.
#[test]
#[should_panic(expected = "has given up an acknowledged write")]
fn a_rebooted_member_keeps_a_write_of_which_no_trace_could_be_left() {
    assert_kept_through_late_reboot(0, "inside", |ring, via| overwrite_and_forget(ring, via, "outside"));
}

#[test]
fn it_logs_that_write_before_it_gives_it_up() {
    let Divided { mut ring, inside, outside } = woken_majority(0, 0);
    write_key(&mut ring, inside[0], "inside");
    ring.run_for(PROMISE);
    overwrite_and_forget(&mut ring, outside[0], "outside");
    inside.iter().for_each(|&node| ring.crash(node));
    inside.iter().for_each(|&node| ring.start(node));
    holdouts_once_scattered(&mut ring, &inside);
    let names_it = |it: &Transition| matches!(it, Transition::WriteUntraced { key, .. } if key == "inside");
    assert!(ring.warnings().iter().any(names_it));
}

/// Lets the woken members reach the real group but not each other, and gives those that keep their copies.
fn holdouts_once_scattered(ring: &mut Scenario, inside: &[MachineId]) -> Vec<MachineId> {
    let woken = inside.to_vec();
    lose(ring, move |it| {
        carries_any(it, &[MessageKind::Relay, MessageKind::SeatInvitation])
            || it.from != it.to && woken.contains(&it.from) && woken.contains(&it.to)
    });
    ring.run_for(3 * PROMISE);
    let holds_out = |node: &MachineId| {
        ring.is_out(*node)
            || ring.report(*node).expect("it runs").seats.iter().any(|it| it.complete && it.dispute.is_some())
    };
    inside.iter().copied().filter(holds_out).collect()
}

/// One of them is killed and started again. They promise ballots for the view that would seat it, and none is accepted.
#[test]
fn a_woken_majority_that_has_promised_as_high_a_round_keeps_its_copies() {
    let Divided { mut ring, inside, .. } = woken_majority(0, 0);
    write_key(&mut ring, inside[0], "inside");
    let woken = inside.clone();
    lose(&mut ring, move |it| {
        woken.contains(&it.from) != woken.contains(&it.to)
            || woken.contains(&it.to) && it.carries(RequestKind::AcceptView)
    });
    ring.kill(inside[2]);
    ring.start(inside[2]);
    ring.run_for(3 * PROMISE);
    let holdouts = holdouts_once_scattered(&mut ring, &inside);
    assert!(!holdouts.is_empty(), "every member has given up an acknowledged write");
}

/// They accept a view that seats another member's new run, and do not hear that it has been chosen.
fn begin_a_change_of_view(ring: &mut Scenario, group: &[MachineId]) {
    let epoch_at = |ring: &Scenario, node| ring.report(node).expect("it runs").seats[0].epoch;
    let (sleepers, epoch) = (group[..3].to_vec(), epoch_at(ring, group[0]));
    lose(ring, move |it| sleepers.contains(&it.to) && it.carries(MessageKind::Views));
    ring.kill(group[4]);
    ring.start(group[4]);
    assert!(ring.step_until(PROMISE, |ring| epoch_at(ring, group[3]) > epoch));
    assert!(group[..3].iter().all(|&node| epoch_at(ring, node) == epoch));
}

/// They have forgotten no promise.
#[test]
fn a_majority_that_wakes_in_the_midst_of_a_change_keeps_its_copies() {
    for seed in SEEDS {
        let Divided { mut ring, inside, .. } = woken_majority_after(seed, 0, begin_a_change_of_view);
        write_key(&mut ring, inside[0], "inside");
        let holdouts = holdouts_once_scattered(&mut ring, &inside);
        assert!(!holdouts.is_empty(), "every member has given up an acknowledged write");
    }
}

/// The copies of their disks are still seated when they wake, so they seem to have only missed some views.
#[test]
fn a_majority_that_wakes_in_the_midst_of_a_change_and_is_still_seated_keeps_its_copies() {
    let mut ring = Scenario::calm(0, Layout::even(9, 5), Tuning::default());
    let group = ring.settle().group_of("k").machines();
    let former = group[..3].to_vec();
    ring.ignore_invariants();
    begin_a_change_of_view(&mut ring, &group);
    let asleep = former.clone();
    lose(&mut ring, move |it| asleep.contains(&it.to));
    former.iter().for_each(|&member| ring.pause(member));
    for &member in &former {
        let copy = ring.copy_disk(member).expect("it has a disk");
        ring.start_copy(member, copy);
    }
    ring.run_for(PROMISE);
    let mut ring = Divided::cut(ring, former.clone()).ring;
    former.iter().for_each(|&member| ring.resume(member));
    write_key(&mut ring, former[0], "inside");
    ring.run_for(SECOND);
    let woken = former.clone();
    lose(&mut ring, move |it| {
        it.carries(MessageKind::Relay)
            || it.from != it.to && woken.contains(&it.from) && woken.contains(&it.to)
    });
    ring.run_for(3 * PROMISE);
    let mut seats = ring.running().into_iter().flat_map(|node| ring.report(node).expect("it runs").seats);
    assert!(seats.any(|seat| seat.dispute.is_some()), "every member has given up an acknowledged write");
}

/// The other woken members have given way, so its copy is the only one with their write.
#[test]
fn a_lone_holdout_can_be_kept() {
    for is_rebooted in [false, true] {
        choose_a_lone_holdout(is_rebooted);
    }
}

fn choose_a_lone_holdout(is_rebooted: bool) {
    let Divided { mut ring, inside, outside } = woken_majority(0, 0);
    write_key(&mut ring, inside[0], "inside");
    let [holdout] = holdouts_once_scattered(&mut ring, &inside)[..] else { panic!("just one holds out") };
    if is_rebooted {
        ring.crash(holdout);
        ring.start(holdout);
    }
    assert_recovery_brings_back_the_write(Divided { ring, inside, outside }, &[holdout]);
}

/// A limit: no signer has applied the commit, and a recovery never decides a transaction of lost managers again.
#[test]
#[should_panic(expected = "the recovery has not kept the holdout's write")]
fn a_holdout_keeps_a_commit_that_it_has_only_accepted() {
    for seed in 0..8 {
        println!("seed {seed}");
        let Divided { mut ring, inside, outside } = woken_majority(seed, 0);
        write_key(&mut ring, inside[0], "inside");
        inside.iter().for_each(|&node| ring.crash(node));
        inside.iter().for_each(|&node| ring.start(node));
        let holdouts = holdouts_once_scattered(&mut ring, &inside);
        assert_recovery_brings_back_the_write(Divided { ring, inside, outside }, &holdouts);
    }
}

fn assert_recovery_brings_back_the_write(mut divided: Divided, holdouts: &[MachineId]) {
    heal(&mut divided.ring);
    divided.ring.run_for(PROMISE);
    assert_eq!(divided.keep(holdouts), ["before", "inside"], "the recovery has not kept the holdout's write");
}

/// The others were rebooted, and the roll call cannot tell the copy from them. The copy is gone when the original wakes.
fn twin_in_place_in_a_roll_call(seed: u64, age_of_copy: u32) -> Divided {
    twin_in_place_after(seed, age_of_copy, |_, _| ())
}

/// `before_reboot` is given one of the others, once the original has stopped.
fn twin_in_place_after(
    seed: u64,
    age_of_copy: u32,
    before_reboot: impl Fn(&mut Scenario, MachineId),
) -> Divided {
    let mut ring = Scenario::calm(seed, Layout::even(7, 5), Tuning::default());
    write_key(&mut ring, MachineId(0), "before");
    let mut group = ring.settle().group_of("k").machines();
    let original = group.remove(0);
    let copy = ring.copy_disk(original).expect("it has a disk");
    for _ in 0..age_of_copy {
        write_key(&mut ring, original, "before");
        ring.run_for(SECOND);
    }
    ring.pause(original);
    before_reboot(&mut ring, group[0]);
    group.iter().for_each(|&node| ring.crash(node));
    let twin = ring.start_copy_in_place(original, copy);
    group.iter().for_each(|&node| ring.start(node));
    ring.run_for(PROMISE);
    write_key(&mut ring, group[0], "outside");
    ring.destroy(twin);
    ring.resume(original);
    Divided { ring, inside: vec![original], outside: group }
}

#[test]
fn one_disk_that_has_run_twice_at_one_address_needs_no_ruling() {
    let mut divided = twin_in_place_in_a_roll_call(0, 0);
    divided.ring.ignore_invariants();
    assert_eq!(divided.keys_once_settled(), ["before", "outside"]);
}

/// The others come back at new addresses, as containers do.
#[test]
fn one_disk_that_has_run_twice_while_the_others_moved_needs_no_ruling() {
    let mut ring = Scenario::calm(0, Layout::even(9, 5), Tuning::default());
    write_key(&mut ring, MachineId(0), "before");
    let group = ring.settle().group_of("k").machines();
    ring.ignore_invariants();
    let original = group[0];
    lose(&mut ring, move |it| it.to == original);
    ring.pause(original);
    group[1..].iter().for_each(|&node| ring.crash(node));
    let copies = Vec::from_iter(group.iter().map(|&it| ring.copy_disk(it).expect("it has a disk")));
    group[1..].iter().for_each(|&node| ring.destroy(node));
    let moved = Vec::from_iter(group.iter().zip(copies).map(|(&it, copy)| ring.start_copy(it, copy)));
    ring.run_for(PROMISE);
    write_key(&mut ring, moved[1], "outside");
    ring.destroy(moved[0]);
    heal(&mut ring);
    ring.resume(original);
    let mut undivided = Divided { ring, inside: vec![original], outside: moved };
    assert_eq!(undivided.keys_once_settled(), ["before", "outside"]);
}

/// Its witnesses give the copy away.
#[test]
fn a_backup_that_has_run_at_the_address_of_its_original_needs_no_ruling() {
    for seed in SEEDS {
        assert_eq!(twin_in_place_in_a_roll_call(seed, 30).keys_once_settled(), ["before", "outside"]);
    }
}

/// The original wakes only when its last write has been overwritten, and the history of that is gone. No promiser had that as
/// its own last write.
fn original_that_wakes_late(seed: u64) -> Divided {
    let mut divided = twin_in_place_after(seed, 1, |ring, via| write_key(ring, via, "outside"));
    let Divided { ring, inside, outside } = &mut divided;
    ring.ignore_invariants();
    ring.pause(inside[0]);
    overwrite_and_forget(ring, outside[0], "before");
    ring.resume(inside[0]);
    divided
}

fn overwrite_and_forget(ring: &mut Scenario, via: MachineId, key: &'static str) {
    write_key(ring, via, key);
    ring.run_for(Tuning::default().history + 6 * PROMISE);
}

#[test]
#[should_panic(expected = "still calls for a person")]
fn one_disk_that_has_run_twice_long_ago_needs_no_ruling() {
    assert_eq!(original_that_wakes_late(0).keys_once_settled(), ["before", "outside"]);
}

#[test]
fn a_group_serves_while_one_run_of_a_disk_holds_out() {
    for seed in SEEDS {
        let mut divided = original_that_wakes_late(seed);
        divided.ring.run_for(3 * PROMISE);
        let outside = divided.outside.clone();
        assert_eq!(read(&mut divided.ring, outside[0], Span::new("a", "z")), ["before", "outside"]);
        write_key(&mut divided.ring, outside[0], "outside");
        assert_eq!(divided.keep(&outside), ["before", "outside"]);
    }
}

#[test]
fn a_run_that_holds_out_needs_only_an_empty_folder_and_no_recovery() {
    for seed in SEEDS {
        let mut divided = original_that_wakes_late(seed);
        let (ring, holdout) = (&mut divided.ring, divided.inside[0]);
        ring.run_for(3 * PROMISE);
        assert!(ring.report(holdout).expect("it runs").seats.iter().any(|seat| seat.dispute.is_some()));
        ring.wipe(holdout);
        ring.start(holdout);
        assert_eq!(divided.keys_once_settled(), ["before", "outside"]);
        write_key(&mut divided.ring, holdout, "outside");
        assert_eq!(divided.ring.latest_era(), Some(era::Era::FIRST));
    }
}

/// The others were rebooted, so it takes a roll call, in which the copy answers for the original.
#[test]
fn one_disk_that_has_run_twice_in_a_roll_call_needs_no_ruling() {
    for (seed, arc) in SEEDS.flat_map(|seed| [(seed, 0), (seed, 4)]) {
        let mut ring = Scenario::calm(seed, Layout::even(7, 5), Tuning::default());
        write_key(&mut ring, MachineId(0), "before");
        let mut group = ring.settle().group_of("k").machines();
        let original = group.remove(arc);
        lose(&mut ring, move |it| it.to == original);
        ring.pause(original);
        let copy = ring.copy_disk(original).expect("it has a disk");
        group.iter().for_each(|&node| ring.crash(node));
        group.iter().for_each(|&node| ring.start(node));
        let twin = ring.start_copy(original, copy);
        ring.run_for(PROMISE);
        write_key(&mut ring, twin, "outside");
        ring.destroy(twin);
        heal(&mut ring);
        ring.resume(original);
        let mut undivided = Divided { ring, inside: vec![original], outside: group };
        assert_eq!(undivided.keys_once_settled(), ["before", "outside"]);
    }
}

/// It is the only copy that is left, and it has heard of a view that nobody can explain to it any more.
#[test]
fn a_lone_survivor_that_has_missed_many_views_can_be_recovered() {
    for seed in SEEDS {
        let mut ring = Scenario::calm(seed, Layout::even(12, 5), Tuning::default());
        write_key(&mut ring, MachineId(0), "before");
        let survivor = ring.settle().group_of("k").machines()[0];
        ring.crash(survivor);
        ring.run_for(3 * PROMISE);
        let restarted = ring.settle().group_of("k").machines()[0];
        for _ in 0..10 {
            ring.kill(restarted);
            ring.start(restarted);
            ring.settle();
        }
        let group = ring.settle().group_of("k").machines();
        lose(&mut ring, |it| it.carries(MessageKind::ViewDescent));
        ring.start(survivor);
        ring.run_for(PROMISE);
        group.iter().for_each(|&node| ring.destroy(node));
        heal(&mut ring);
        ring.run_for(3 * PROMISE);
        assert!(ring.report(survivor).expect("it runs").seats[0].dispute.is_some(), "it is in no doubt");
        ring.assert_declined(LOSING_RECENT_WRITES);
        ring.recover(LOSING_OLDER_DATA);
        let everyone = ring.running();
        let mut undivided = Divided { ring, inside: Vec::new(), outside: everyone };
        assert_eq!(undivided.keys_once_settled(), ["before"]);
    }
}

/// Nobody is left to say what the later line has, and an operator goes on from the one disk that there is.
#[test]
fn the_last_survivor_is_recovered_although_it_has_missed_views_that_it_promised() {
    for (seed, survivor) in SEEDS.flat_map(|seed| [(seed, 0), (seed, 1)]) {
        println!("seed {seed}, survivor {survivor}");
        let mut ring = Scenario::calm(seed, Layout::even(9, 3), Tuning::default());
        write_key(&mut ring, MachineId(0), "before");
        let mut group = ring.settle().group_of("k").machines();
        let spare = ring.running().into_iter().find(|node| !group.contains(node)).expect("there are six");
        ring.run_for(PROMISE);
        let survivor = group.remove(survivor);
        let backup = ring.copy_disk(survivor).expect("it has a disk");
        for &node in &group {
            ring.kill(node);
            ring.start(node);
            ring.run_for(PROMISE);
        }
        ring.running().into_iter().for_each(|via| _ = read(&mut ring, via, Span::new("a", "z")));
        group.iter().for_each(|&node| ring.destroy(node));
        ring.crash(survivor);
        ring.roll_back(survivor, backup);
        ring.start(survivor);
        ring.run_for(3 * PROMISE);
        ring.recover(TRUSTING_OLD_DISKS);
        assert_eq!(read(&mut ring, spare, Span::new("a", "z")), ["before"]);
    }
}

/// Its state is that of the original in `one_disk_that_has_run_twice_long_ago_needs_no_ruling`.
#[test]
fn a_woken_member_keeps_a_write_of_which_the_real_group_has_no_trace() {
    let Divided { mut ring, inside, outside } = woken_majority(0, 0);
    write_key(&mut ring, inside[0], "inside");
    ring.run_for(PROMISE);
    overwrite_and_forget(&mut ring, outside[0], "outside");
    let holdouts = holdouts_once_scattered(&mut ring, &inside);
    assert!(!holdouts.is_empty(), "every member has given up an acknowledged write");
}

/// Its state is that of the old disk in `a_disk_from_a_forgotten_view_rejoins`.
#[test]
fn a_rival_keeps_its_write_against_a_line_that_has_forgotten_those_times() {
    let Divided { mut ring, inside, outside } = outgrown_ring_apart(0, 0);
    write_key(&mut ring, inside[0], "inside");
    ring.retune(|tuning| tuning.ancestors_kept = 8);
    for &node in outside.iter().cycle().take(48) {
        ring.kill(node);
        ring.start(node);
        ring.run_for(PROMISE / 2);
    }
    overwrite_and_forget(&mut ring, outside[0], "outside");
    inside.iter().for_each(|&node| ring.crash(node));
    inside.iter().for_each(|&node| ring.start(node));
    let holdouts = holdouts_once_scattered(&mut ring, &inside);
    assert!(!holdouts.is_empty(), "every member has given up an acknowledged write");
}

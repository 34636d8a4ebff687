//! A commit writes two segments, and an operator gives up the majority of the one with its record.

mod lost_lease_rows;

mod known_outcomes;

mod large_commits;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::api::LEAP;
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::keys::Key;
use torc_protocol::time::Timestamp;
use torc_protocol::transitions::Transition;
use torc_protocol::{MessageKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Envelope, Fate, Layout, MachineId, Scenario};

struct Dispute {
    ring: Scenario,
    /// The members of the segment of `a` that are given up. The first also sits in that of `z`.
    lost: Vec<MachineId>,
    /// The other members of the segment of `a`.
    survivors: Vec<MachineId>,
    /// The other members of the segment of `z`.
    healthy: Vec<MachineId>,
    /// A node without a seat.
    coordinator: MachineId,
}

/// No seat moves.
fn is_always_lost(packet: &Envelope) -> bool {
    carries_any(packet, &[MessageKind::SeatInvitation, MessageKind::ViewClaim])
}

fn tells_outcome(packet: &Envelope) -> bool {
    finishes_commits(packet) || packet.carries(MessageKind::TxnFinished)
}

fn crosses(side: &[MachineId]) -> impl Fn(&Envelope) -> bool + Clone + use<> {
    let side = side.to_vec();
    move |it| side.contains(&it.from) != side.contains(&it.to)
}

fn finishes_commits(packet: &Envelope) -> bool {
    carries_any(packet, &[RequestKind::Decide, RequestKind::RetainCommit, RequestKind::PromiseVotes])
}

fn dropped_if(is_lost: bool) -> Fate {
    if is_lost { Fate::Drop } else { Fate::Deliver }
}

/// Whether it could bring a commit's outcome or versions to a member other than those that are `told`.
fn tells_others(packet: &Envelope, told: &[MachineId]) -> bool {
    let tells = tells_outcome(packet) || packet.carries(RequestKind::Repair);
    let asks = carries_any(packet, &[RequestKind::Pull, RequestKind::PromiseVotes]);
    tells && !told.contains(&packet.to) || asks && !told.contains(&packet.from)
}

/// The filler splits the keys in two, and records last as long as usual.
fn two_segments() -> Tuning {
    Tuning { max_lateness: Tuning::default().max_lateness, ..small_and_forgetful() }
}

fn write_both(ring: &mut Scenario, via: MachineId) {
    write(ring, via, |attempt| Request::of(["a", "z"].map(|key| put(key, format!("{key} {attempt}")))));
}

/// So many nodes are gone that their groups wait for them as for a whole site.
fn await_repairs(ring: &mut Scenario) {
    heal(ring);
    ring.run_for(Tuning::default().site_grace + 6 * PROMISE);
}

fn value_of_z(ring: &mut Scenario, via: MachineId) -> Option<String> {
    let deadline = ring.now() + PROMISE;
    let response = ring.insist(via, deadline, |_| Request::of([get("z")])).expect("the read should succeed");
    response.answers.iter().flat_map(|answer| answer.entries()).map(|entry| entry.value.clone()).next()
}

fn version_of_z(ring: &Scenario, node: MachineId) -> Option<Timestamp> {
    ring.node(node).expect("it runs").newest_version(&Key::from("z"))
}

fn has_lock(ring: &Scenario, node: MachineId) -> bool {
    !ring.node(node).expect("it runs").locking_transactions().is_empty()
}

fn has_record(ring: &Scenario, node: MachineId) -> bool {
    ring.node(node).expect("it runs").anchors_of_open_txn_records() == [Key::from("a")]
}

/// Chance places the seats, the record and the locks, so only some seeds set a scene.
fn scenes<T>(count: usize, scene: impl Fn(u64) -> Option<T>) -> impl Iterator<Item = T> {
    let mut scenes = (0..100).filter_map(move |seed| scene(seed).inspect(|_| println!("seed {seed}")));
    (0..count).map(move |_| scenes.next().expect("too few seeds set the scene"))
}

impl Dispute {
    /// The ring has two segments, and nothing has gone wrong yet.
    fn cast(seed: u64, planted_bug: Option<Bug>) -> Option<Self> {
        let mut ring = Scenario::calm(seed, Layout::even(9, 5), Tuning { planted_bug, ..two_segments() });
        write(&mut ring, MachineId(0), filler);
        ring.run_for(12 * PROMISE);
        let topology = ring.settle();
        let [disputed, mut healthy] = ["a", "z"].map(|key| topology.group_of(key).machines());
        let (mut lost, others): (Vec<_>, Vec<_>) = disputed.iter().partition(|it| healthy.contains(it));
        if topology.groups.len() != 2 || lost.len() != 1 {
            return None;
        }
        healthy.retain(|node| !lost.contains(node));
        lost.extend(&others[2..]);
        lose(&mut ring, is_always_lost);
        let coordinator = ring.add_machine();
        ring.retune(|tuning| tuning.history = Tuning::default().history);
        ring.run_for(PROMISE);
        Some(Self { ring, lost, survivors: others[..2].to_vec(), healthy, coordinator })
    }

    fn any() -> Self {
        scenes(1, |seed| Self::cast(seed, None)).next().expect("there is one")
    }

    /// Has a write of both keys acknowledged whose record lies at `anchor`, while `rule` decides the packets' fates. The coordinator
    /// chooses the anchor by chance, so any other attempt is aborted before a manager has its votes.
    fn commit_at(&mut self, anchor: &str, rule: impl Fn(&Envelope) -> Fate + Clone + 'static) {
        let Self { ring, lost, survivors, healthy, coordinator } = self;
        let wrong = if anchor == "a" { healthy.clone() } else { [&lost[1..], survivors].concat() };
        ring.retune(|tuning| tuning.max_direct_writes = 0);
        for attempt in 0.. {
            let is_right = Rc::new(Cell::new(None));
            let (verdict, wrong, shared, first_rule) =
                (is_right.clone(), wrong.clone(), lost[0], rule.clone());
            ring.intercept(move |it| {
                if !it.carries(RequestKind::AcceptVotes) {
                    return first_rule(it);
                }
                verdict.set(verdict.get().or((it.to != shared).then(|| !wrong.contains(&it.to))));
                Fate::Hold
            });
            let request = Request::of(["a", "z"].map(|key| put(key, format!("disputed {key} {attempt}"))));
            let call = ring.submit(*coordinator, 0, request, PROMISE);
            assert!(ring.step_until(PROMISE, |_| is_right.get().is_some()), "the write gets no locks");
            if is_right.get() == Some(true) {
                ring.intercept(rule.clone());
                ring.release(|it| matches!(rule(it), Fate::Deliver));
                assert!(
                    ring.step_until(PROMISE, |ring| matches!(ring.outcome(call), Some(Outcome::Answered(_))))
                );
                return;
            }
            ring.kill(*coordinator);
            lose(ring, is_always_lost);
            ring.start(*coordinator);
            ring.run_for(2 * PROMISE);
        }
    }

    fn recover(&mut self) {
        self.ring.run_for(PROMISE);
        self.ring.recover_via(self.survivors[0], LOSING_RECENT_WRITES);
    }

    /// Whether `key` exists once all is quiet. Its replicas must agree on that, and every answer must have been right.
    fn has(&mut self, key: &'static str) -> bool {
        heal(&mut self.ring);
        self.ring.run_for(PROMISE);
        self.ring.readmit();
        await_repairs(&mut self.ring);
        let group = self.ring.settle().group_of(key).machines();
        let version_at = |node| self.ring.node(node).expect("it runs").newest_version(&Key::from(key));
        let versions = BTreeSet::from_iter(group.into_iter().map(version_at));
        assert_eq!(versions.len(), 1, "the replicas of {key} differ for good");
        self.ring.assert_equal_copies();
        let exists = !read(&mut self.ring, self.healthy[1], Span::key(key)).is_empty();
        self.ring.judge().unwrap();
        exists
    }

    /// Reads through every node that runs, while each of the healthy members in turn is out of reach.
    fn assert_every_majority_reads(&mut self, expected: Option<&str>) {
        for absent in self.healthy.clone() {
            lose(&mut self.ring, move |it| is_always_lost(it) || it.to == absent);
            for via in self.ring.running().into_iter().filter(|&via| via != absent) {
                assert_eq!(value_of_z(&mut self.ring, via).as_deref(), expected, "reads disagree");
                let listed = read(&mut self.ring, via, Span::new("z", "zz"));
                assert_eq!(listed.len(), expected.iter().len(), "reads disagree");
            }
        }
    }
}

/// One surviving manager has accepted the votes. The other three abort the transaction without it, and may then be lost. One
/// member of the healthy segment has missed the abort, and is heard again before the operator comes.
fn aborted_by_the_lost(seed: u64, are_lost: bool, bug: Option<Bug>) -> Option<Dispute> {
    let mut dispute = Dispute::cast(seed, bug)?;
    let Dispute { ring, lost, survivors, healthy, coordinator } = &mut dispute;
    ring.retune(|tuning| tuning.max_direct_writes = 0);
    let acceptor = survivors[0];
    lose(ring, move |it| {
        is_always_lost(it)
            || finishes_commits(it)
            || it.carries(RequestKind::AcceptVotes) && it.to != acceptor
    });
    ring.submit(*coordinator, 0, Request::of([put("a", "aborted a"), put("z", "aborted z")]), PROMISE);
    ring.step_until(SECOND, |ring| has_record(ring, acceptor)).then_some(())?;
    ring.destroy(*coordinator);
    let late = healthy.iter().copied().find(|&it| has_lock(ring, it))?;
    let is_cut = crosses(survivors);
    lose(ring, move |it| is_always_lost(it) || it.to == late || is_cut(it));
    ring.run_for(PROMISE);
    assert_eq!(value_of_z(ring, healthy.iter().copied().find(|&it| it != late)?), None);
    lost.iter().filter(|_| are_lost).for_each(|&node| ring.destroy(node));
    lose(ring, is_always_lost);
    if are_lost {
        dispute.recover();
    }
    Some(dispute)
}

#[test]
fn a_recovery_does_not_commit_at_one_member_what_the_lost_managers_have_aborted() {
    for mut dispute in scenes(5, |seed| aborted_by_the_lost(seed, true, None)) {
        assert!(!dispute.has("z") && !dispute.has("a"));
    }
}

#[test]
#[should_panic(expected = "a transaction has two outcomes")]
fn survivors_that_decide_orphans_would() {
    for mut dispute in scenes(5, |seed| aborted_by_the_lost(seed, true, Some(Bug::DecideOrphans))) {
        dispute.has("z");
    }
}

#[test]
fn an_abort_stands_if_its_managers_are_not_lost() {
    scenes(1, |seed| aborted_by_the_lost(seed, false, None))
        .for_each(|mut dispute| assert!(!dispute.has("z")));
}

/// Whether the one member that has stored a commit is in reach of the recovery.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Told {
    Signs,
    IsSilent,
}

/// Only the last of the healthy members has stored the commit when its managers are lost, and the first `unlocked` have had no
/// prepare. Gives the commit's timestamp too.
fn heard_by_one(
    earlier: Option<&'static str>,
    commit: fn(&mut Scenario, MachineId),
    unlocked: usize,
    part: Told,
) -> (Dispute, Timestamp) {
    let scene = |seed| {
        let mut dispute = Dispute::cast(seed, None)?;
        let Dispute { ring, lost, survivors, healthy, coordinator } = &mut dispute;
        let (told, unlocked, is_cut) = (healthy[3], healthy[..unlocked].to_vec(), crosses(survivors));
        // A direct commit would wait for the members that it has listed and that get no prepare.
        if !unlocked.is_empty() {
            ring.retune(|tuning| tuning.max_direct_writes = 0);
        }
        if let Some(value) = earlier {
            write(ring, *coordinator, |_| Request::of([put("z", value)]));
        }
        let is_cut_at_first = is_cut.clone();
        lose(ring, move |it| is_always_lost(it) || is_cut_at_first(it));
        ring.run_for(PROMISE);
        lose(ring, move |it| {
            let is_spared = it.carries(RequestKind::Prepare) && unlocked.contains(&it.to);
            is_always_lost(it) || is_cut(it) || finishes_commits(it) && it.to != told || is_spared
        });
        let before = version_of_z(ring, told);
        commit(ring, *coordinator);
        let is_fit =
            ring.step_until(SECOND, |ring| version_of_z(ring, told) != before) && has_record(ring, lost[0]);
        let at = version_of_z(ring, told).filter(|_| is_fit)?;
        ring.pause(told);
        ring.destroy(*coordinator);
        lost.iter().for_each(|&node| ring.destroy(node));
        Some((dispute, at))
    };
    let (mut dispute, at) = scenes(1, scene).next().expect("there is one");
    let told = dispute.healthy[3];
    lose(&mut dispute.ring, move |it| is_always_lost(it) || it.to == told && part == Told::IsSilent);
    if part == Told::Signs {
        dispute.ring.resume(told);
    }
    dispute.recover();
    lose(&mut dispute.ring, is_always_lost);
    dispute.ring.resume(told);
    (dispute, at)
}

#[test]
fn a_member_that_alone_has_heard_of_a_commit_agrees_with_its_segment_after_a_recovery() {
    for part in [Told::Signs, Told::IsSilent] {
        assert_eq!(heard_by_one(None, write_both, 0, part).0.has("z"), part == Told::Signs);
    }
}

#[test]
fn a_key_that_only_a_silent_member_has_overwritten_stays_as_it_was_although_the_others_restart() {
    let (mut dispute, _) = heard_by_one(Some("earlier"), write_both, 0, Told::IsSilent);
    for &node in &dispute.healthy[..3] {
        dispute.ring.kill(node);
        dispute.ring.start(node);
    }
    assert!(dispute.has("z"));
    dispute.assert_every_majority_reads(Some("earlier"));
}

/// Those that have dropped the intent lose their disks one by one. With no other spare left, the member gets a seat again.
#[test]
fn a_member_that_has_not_signed_brings_no_commit_back_much_later() {
    let (mut dispute, _) = heard_by_one(None, write_both, 0, Told::IsSilent);
    let (ring, told) = (&mut dispute.ring, dispute.healthy[3]);
    ring.kill(told);
    for &node in &dispute.healthy[..3] {
        ring.add_machine();
        await_repairs(ring);
        ring.destroy(node);
    }
    await_repairs(ring);
    let group = ring.settle().group_of("z").machines();
    ring.start(told);
    ring.run_for(PROMISE);
    ring.readmit();
    ring.destroy(group[0]);
    await_repairs(ring);
    assert!(ring.settle().group_of("z").machines().contains(&told));
    dispute.healthy[1] = told;
    assert!(!dispute.has("z"));
}

/// Members that held no lock could make a majority with the one that has the commit.
#[test]
fn a_majority_that_has_not_heard_of_the_doubt_does_not_show_the_commit() {
    for unlocked in [0, 2] {
        let (mut dispute, _) = heard_by_one(None, write_both, unlocked, Told::IsSilent);
        dispute.ring.run_for(SECOND);
        dispute.assert_every_majority_reads(None);
        heard_by_one(None, write_both, unlocked, Told::Signs).0.assert_every_majority_reads(Some("z 0"));
    }
}

/// A delete that found one member's tombstone would write nothing.
#[test]
fn a_delete_after_a_recovery_is_not_undone() {
    let commit = |ring: &mut Scenario, via| {
        write(ring, via, |attempt| {
            Request::of([put("a", format!("a {attempt}")), Step::Delete(Span::key("z"))])
        });
    };
    for part in [Told::Signs, Told::IsSilent] {
        let (mut dispute, _) = heard_by_one(Some("earlier"), commit, 0, part);
        let via = dispute.healthy[if part == Told::Signs { 3 } else { 0 }];
        write(&mut dispute.ring, via, |_| Request::of([Step::Delete(Span::key("z"))]));
        dispute.assert_every_majority_reads(None);
        assert!(!dispute.has("z"), "a deleted key has come back");
    }
}

#[test]
fn a_commit_that_one_member_alone_has_heard_of_leaves_no_trace_in_the_history() {
    for part in [Told::Signs, Told::IsSilent] {
        let (mut dispute, at) = heard_by_one(None, write_both, 0, part);
        let (told, other) = (dispute.healthy[3], dispute.healthy[0]);
        dispute.has("z");
        let past = Read { revision: Some(at.0.cast_signed()), ..Read::of(Span::key("z")) };
        let ring = &mut dispute.ring;
        let [without, with] = [(other, told), (told, other)].map(|(via, absent)| {
            lose(ring, move |it| it.to == absent);
            let deadline = ring.now() + PROMISE;
            ring.insist(via, deadline, |_| Request::of([Step::Read(past.clone())])).map(|it| it.answers)
        });
        assert_eq!(without, with, "reads of one revision disagree");
        ring.judge().unwrap();
    }
}

/// A client has read the write from the member that alone has stored it, and the recovery drops it all the same.
#[test]
fn a_healthy_segment_that_drops_a_write_does_not_serve_that_revision_without_it() {
    let (mut dispute, at) = heard_by_one(None, write_both, 0, Told::IsSilent);
    assert!(!dispute.has("z"));
    let past = Read { revision: Some(at.0.cast_signed()), ..Read::of(Span::key("z")) };
    let outcome = dispute.ring.call(dispute.healthy[0], Request::of([Step::Read(past)]), PROMISE);
    assert!(!matches!(outcome, Outcome::Answered(_)), "a revision reads differently the second time");
}

/// Every member of the healthy segment signs. But the one that has shown the write to a client has lost power before syncing it.
#[test]
fn a_healthy_segment_does_not_serve_a_revision_without_a_write_that_was_read_before_a_power_cut() {
    let mut dispute = Dispute::any();
    let (told, unlocked) = (dispute.healthy[3], dispute.healthy[..2].to_vec());
    dispute.commit_at("a", move |it| match it {
        it if it.carries(RequestKind::Decide) && it.to == told => Fate::Hold,
        it if it.carries(RequestKind::Prepare) && unlocked.contains(&it.to) => Fate::Drop,
        it => dropped_if(is_always_lost(it) || tells_others(it, &[])),
    });
    let Dispute { ring, lost, survivors, .. } = &mut dispute;
    ring.hang_disk(told, PROMISE);
    let synced = ring.copy_disk(told).expect("it has a disk");
    ring.run_for(SECOND / 20);
    ring.release(|_| true);
    assert!(ring.step_until(SECOND, |ring| version_of_z(ring, told).is_some()));
    let at = version_of_z(ring, told).expect("it has been told");
    assert!(value_of_z(ring, told).is_some());
    ring.running().into_iter().for_each(|node| ring.crash(node));
    // Chance decides how many of the unsynced writes outlast a crash.
    ring.roll_back(told, synced);
    [lost[1], lost[2], survivors[1]].into_iter().for_each(|node| ring.destroy(node));
    ring.run_for(SECOND);
    lose(ring, is_always_lost);
    ring.machines().into_iter().for_each(|node| ring.start(node));
    dispute.recover();
    assert_eq!(value_of_z(&mut dispute.ring, dispute.healthy[0]), None);
    let past = Read { revision: Some(at.0.cast_signed()), ..Read::of(Span::key("z")) };
    let outcome = dispute.ring.call(dispute.healthy[0], Request::of([Step::Read(past)]), PROMISE);
    assert!(!matches!(outcome, Outcome::Answered(_)), "a revision reads differently the second time");
}

/// The managers that are given up are only cut off. They have committed, and what they tell the healthy segment arrives after the
/// recovery, at one member alone.
#[test]
fn a_member_that_alone_has_heard_of_a_commit_between_two_lines_agrees_with_its_segment() {
    let scene = |seed, survivors_leap| {
        let mut dispute = Dispute::cast(seed, None)?;
        let Dispute { ring, lost, survivors, healthy, coordinator } = &mut dispute;
        let (told, is_apart) = (healthy[3], crosses(survivors));
        // The old side's time leaps too, so that the commit does not seem older than the recovery.
        ring.force_clock(*coordinator, LEAP + PROMISE);
        if survivors_leap {
            ring.run_for(PROMISE);
        }
        ring.intercept(move |it| match it {
            it if is_always_lost(it) || is_apart(it) => Fate::Drop,
            it if it.carries(RequestKind::Decide) && it.to == told => Fate::Hold,
            it if tells_outcome(it) => Fate::Drop,
            _ => Fate::Deliver,
        });
        ring.run_for(PROMISE);
        write_both(ring, *coordinator);
        ring.run_for(SECOND);
        let is_cut = crosses(&[&lost[..], &[*coordinator]].concat());
        lose(ring, move |it| is_always_lost(it) || is_cut(it));
        (has_lock(ring, told) && has_record(ring, lost[0])).then_some(dispute)
    };
    for (delay, survivors_leap) in [0, 50, 200, 1000].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut dispute = scenes(1, |seed| scene(seed, survivors_leap)).next().expect("there is one");
        dispute.ring.run_for(PROMISE);
        // Copies that have missed the leap seem a year old.
        let operator = if survivors_leap { LOSING_RECENT_WRITES } else { LOSING_OLDER_DATA };
        dispute.ring.recover_via(dispute.survivors[0], operator);
        dispute.ring.run_for(SECOND * delay / 1000);
        dispute.ring.release(|_| true);
        assert!(!dispute.has("z"));
    }
}

/// The survivors are recovered behind a cut. The old side then acknowledges a commit, whose coordinator dies, and the two sides
/// meet before anybody has asked for its outcome. Whichever side the operator keeps, the commit is whole or absent.
#[test]
fn either_side_of_a_mistaken_recovery_has_a_commit_whole_or_not_at_all() {
    let scene = |seed| {
        let mut dispute = Dispute::cast(seed, None)?;
        let Dispute { ring, lost, survivors, coordinator, .. } = &mut dispute;
        survivors.push(ring.add_machine());
        ring.run_for(PROMISE);
        let is_cut = crosses(survivors);
        lose(ring, move |it| is_always_lost(it) || is_cut(it) || tells_outcome(it));
        ring.run_for(3 * PROMISE);
        ring.recover_via(survivors[0], LOSING_EVERYTHING);
        write_both(ring, *coordinator);
        ring.destroy(*coordinator);
        let is_fit = has_record(ring, lost[0]) && has_lock(ring, lost[0]);
        lose(ring, |it| is_always_lost(it) || tells_outcome(it));
        ring.run_for(3 * PROMISE);
        lose(ring, is_always_lost);
        ring.run_for(3 * PROMISE);
        is_fit.then_some(dispute)
    };
    for keeps_old_side in [true, false] {
        for mut dispute in scenes(2, scene) {
            if keeps_old_side {
                dispute.ring.go_back_to_earlier_era();
            }
            assert_eq!(
                ["a", "z"].map(|key| dispute.has(key)),
                [keeps_old_side; 2],
                "the commit is kept in part"
            );
        }
    }
}

/// Three members of both segments wake as if restored with their memory, acknowledge the commit, and are rebooted before any
/// has its versions. They then meet the real groups one by one.
#[test]
fn a_rebooted_member_holds_out_for_every_part_of_a_commit_that_it_has_accepted() {
    for seed in 0..3 {
        let tuning = Tuning { history: Tuning::default().history, ..two_segments() };
        let mut ring = Scenario::calm(seed, Layout::even(9, 5), tuning);
        lose(&mut ring, is_always_lost);
        write(&mut ring, MachineId(0), filler);
        ring.run_for(3 * PROMISE);
        let woken = ring.settle().group_of("a").machines()[..3].to_vec();
        ring.ignore_invariants();
        let asleep = woken.clone();
        lose(&mut ring, move |it| asleep.contains(&it.to));
        woken.iter().for_each(|&node| ring.pause(node));
        let copies = Vec::from_iter(woken.iter().map(|&it| ring.copy_disk(it).expect("it has a disk")));
        let twins = Vec::from_iter(woken.iter().zip(copies).map(|(&it, copy)| ring.start_copy(it, copy)));
        ring.run_for(3 * PROMISE);
        for twin in twins {
            ring.destroy(twin);
            ring.run_for(6 * PROMISE);
        }
        let side = woken.clone();
        lose(&mut ring, move |it| side.contains(&it.from) != side.contains(&it.to) || finishes_commits(it));
        woken.iter().for_each(|&node| ring.resume(node));
        ring.run_for(PROMISE);
        write_both(&mut ring, woken[0]);
        woken.iter().for_each(|&node| ring.crash(node));
        let side = woken.clone();
        lose(&mut ring, move |it| {
            carries_any(it, &[MessageKind::Relay, MessageKind::SeatInvitation])
                || it.from != it.to && side.contains(&it.from) && side.contains(&it.to)
        });
        woken.iter().for_each(|&node| ring.start(node));
        ring.run_for(3 * PROMISE);

        let holds_out = |node: MachineId, key: &str| {
            let mut seats = ring.report(node).expect("it runs").seats.into_iter();
            seats.any(|it| {
                it.range.contains(key.as_bytes()) && it.complete && !it.voting && it.dispute.is_some()
            })
        };
        let is_whole = ["a", "z"].iter().all(|key| woken.iter().any(|&node| holds_out(node, key)));
        assert!(is_whole, "every member has given up a part of an acknowledged commit");
    }
}

/// Here it is the segment of `z` that loses its majority: the three members that have confirmed a commit. A fourth has only the
/// intent. In the new era either it alone asks the managers in time, or nobody does before the record has been collected.
fn confirmed_by_the_lost(seed: u64, asks_in_time: bool, bug: Option<Bug>) -> Option<Dispute> {
    let mut dispute = Dispute::cast(seed, bug)?;
    let (holder, bystander, unaware) = (dispute.healthy[0], dispute.healthy[1], dispute.lost[0]);
    let asks = |packet: &Envelope| packet.carries(RequestKind::PromiseVotes);
    // With its notes, the plan itself would finish the commit.
    dispute.ring.retune(|tuning| tuning.commit_note_bytes = 0);
    dispute.commit_at("a", move |it| {
        let is_kept_from = match it.to {
            to if to == bystander => it.carries(RequestKind::Prepare),
            to if to == holder => !it.carries(RequestKind::Prepare) && crate::packets::spreads_writes(it),
            to => to == unaware && crate::packets::spreads_writes(it),
        };
        dropped_if(is_always_lost(it) || asks(it) || is_kept_from)
    });
    let Dispute { ring, lost, survivors, healthy, coordinator } = &mut dispute;
    let is_closed = |ring: &Scenario| !survivors.iter().chain(&lost[1..]).any(|&it| has_record(ring, it));
    assert!(ring.step_until(PROMISE, is_closed) && has_lock(ring, holder));
    // It would repeat its announcement.
    ring.kill(*coordinator);
    ring.start(*coordinator);
    healthy.drain(1..).for_each(|node| ring.destroy(node));
    healthy.push(survivors[0]);
    let operator = Operator { patience: SECOND, ..LOSING_RECENT_WRITES };
    if asks_in_time {
        lose(ring, move |it| is_always_lost(it) || asks(it));
        ring.recover_via(survivors[0], operator);
        lose(ring, move |it| is_always_lost(it) || asks(it) && it.from != holder);
        ring.run_for(2 * PROMISE);
        lose(ring, move |it| is_always_lost(it) || it.from == holder);
        ring.run_for(PROMISE);
    } else {
        // A new member that is a manager too would find the record on its own disk, so the merge has to wait.
        let merges = move |it: &Envelope| it.to == holder && it.carries(RequestKind::TxnState);
        lose(ring, move |it| is_always_lost(it) || asks(it) || merges(it));
        let (era, command) = (ring.latest_era(), ring.begin_recovery(survivors[0], operator));
        assert!(ring.step_until(PROMISE, |ring| ring.running().iter().all(|&it| ring.era_of(it) > era)));
        ring.kill_command(command);
        ring.run_for(3 * PROMISE);
    }
    Some(dispute)
}

#[test]
fn a_closed_commit_reaches_every_member_of_a_range_that_has_lost_those_who_confirmed_it() {
    for asks_in_time in [false, true] {
        scenes(3, |seed| confirmed_by_the_lost(seed, asks_in_time, None))
            .for_each(|mut dispute| assert!(dispute.has("z")));
    }
}

#[test]
fn with_the_planted_bug_it_can_be_forgotten() {
    scenes(3, |seed| confirmed_by_the_lost(seed, false, Some(Bug::ForgetClosedCommits)))
        .for_each(|mut dispute| assert!(!dispute.has("z"), "the story does not need the closed record"));
}

/// Whether a node has logged that the transaction of this revision may be torn.
fn is_in_logged_window(ring: &Scenario, at: Timestamp) -> bool {
    ring.warnings().iter().any(|it| matches!(it, Transition::KeptInPart(window) if window.contains(at)))
}

//! Damage to the history or the indexes costs no key that has not lost a version, on however many disks it strikes.

use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Revision, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::era::RecoveryOutcome;
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;
use torc_protocol::store::Table;
use torc_protocol::time::Timestamp;
use torc_sim::script::{
    LOSING_NOTHING, LOSING_RECENT_WRITES, Operator, PROMISE, SECOND, carries_any, heal, lose, put, range,
    read, write,
};
use torc_sim::{Layout, MachineId, Scenario, Topology};

const KEYS: usize = 12;

fn trio() -> (Scenario, [MachineId; 3]) {
    let tuning = Tuning { repair_after: 3600 * SECOND, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(3, 3), tuning);
    let members = ring.settle().group_of("").machines().try_into().unwrap();
    (ring, members)
}

/// Each key is written twice, in a second of its own.
fn write_keys(ring: &mut Scenario, via: MachineId) {
    let began = ring.now();
    for number in 0..KEYS {
        for round in 0..2 {
            write(ring, via, |attempt| {
                Request::of([put(&format!("k{number:02}"), format!("{began:?} {number} {round} {attempt}"))])
            });
        }
        ring.run_for(Duration::from_millis(1100));
    }
}

fn assert_nothing_is_lost(ring: &mut Scenario, members: [MachineId; 3]) {
    ring.settle();
    ring.run_for(15 * SECOND);
    let topology = Topology::of(ring);
    topology.demand_equal_copies(topology.group_of(""), ring).unwrap();
    assert_eq!(read(ring, members[0], Span::new("k", "l")).len(), KEYS);
}

#[test]
fn a_lost_change_index_is_made_again_and_brings_a_lagging_member_up_to_date() {
    let (mut ring, members @ [a, b, c]) = trio();
    let copying = [RequestKind::Prepare, RequestKind::Decide, RequestKind::ApplyVersions, RequestKind::Pull];
    lose(&mut ring, move |packet| (packet.to == c || packet.from == c) && carries_any(packet, &copying));
    write_keys(&mut ring, a);
    for (node, shares) in [(a, 0.0..0.7), (b, 0.3..1.0)] {
        ring.damage_table(node, Table::ChangeIndex, shares);
        ring.damage_table(node, Table::Deletions, 0.0..1.0);
        ring.start(node);
    }
    heal(&mut ring);
    assert_nothing_is_lost(&mut ring, members);
    assert_eq!(ring.events().get(Event::HolesMended), 0);
}

#[test]
fn replicas_that_have_lost_different_seconds_of_their_history_mend_each_other() {
    let (mut ring, members) = trio();
    write_keys(&mut ring, members[0]);
    ring.run_for(5 * SECOND);
    for (node, shares) in members.into_iter().zip([0.0..0.2, 0.4..0.6, 0.8..1.0]) {
        ring.damage_table(node, Table::History, shares);
    }
    members.into_iter().for_each(|node| ring.start(node));
    assert_nothing_is_lost(&mut ring, members);
    assert!(ring.events().get(Event::HolesMended) >= 3);
}

#[test]
fn replicas_that_have_lost_the_same_history_keep_the_newest_versions() {
    let (mut ring, members) = trio();
    write_keys(&mut ring, members[0]);
    ring.run_for(5 * SECOND);
    members.into_iter().for_each(|node| ring.damage_table(node, Table::History, 0.4..0.6));
    members.into_iter().for_each(|node| ring.start(node));
    let (deadline, request) = (ring.now() + 30 * SECOND, Request::of([range("k", "l")]));
    assert!(
        ring.insist(members[0], deadline, |_| request.clone()).is_some(),
        "sound newest versions were given up"
    );
}

fn read_at(ring: &mut Scenario, via: MachineId, revision: Option<Revision>) -> Option<Revision> {
    let read = Request::of([Step::Read(Read { revision, ..Read::of(Span::new("k", "l")) })]);
    let Outcome::Answered(answer) = ring.call(via, read, PROMISE) else { return None };
    Some(answer.revision)
}

/// Whether the revision can be read, and whether it can be followed.
fn has_history(ring: &mut Scenario, via: MachineId, revision: Revision) -> [bool; 2] {
    let topic = Topic { range: KeyRange::new("k", "l"), with_previous: false, with_ranges: false };
    let position = FollowFrom::PromptlyAfter(Timestamp(revision.cast_unsigned()));
    ring.follow_unrecorded(via, Follow { topic, position }, PROMISE);
    ring.run_for(PROMISE);
    let is_followed = ring.next_progress().is_some();
    [read_at(ring, via, Some(revision)).is_some(), is_followed]
}

/// Whether the replicas have resolved the history that is damaged, so that any one of them is known to have it all.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Past {
    Resolved,
    Unresolved,
}

/// Returns a revision after which every key has been written again. Anti-entropy stays stopped for `lagging`.
fn write_history(ring: &mut Scenario, via: MachineId, lagging: Vec<MachineId>) -> Revision {
    lose(ring, move |packet| lagging.contains(&packet.from) && packet.carries(RequestKind::Pull));
    write_keys(ring, via);
    let revision = read_at(ring, via, None).unwrap();
    write_keys(ring, via);
    ring.run_for(15 * SECOND);
    revision
}

/// So many members lose the versions that all keys had at the returned revision, and are left down.
fn lose_history(victims: usize, tables: &[Table], past: Past) -> (Scenario, [MachineId; 3], Revision) {
    let (mut ring, members) = trio();
    let lagging = if past == Past::Unresolved { members.to_vec() } else { Vec::new() };
    let revision = write_history(&mut ring, members[0], lagging);
    for &node in &members[..victims] {
        tables.iter().for_each(|&table| ring.damage_table(node, table, 0.1..1.0));
    }
    heal(&mut ring);
    (ring, members, revision)
}

#[test]
fn history_is_refused_only_if_most_have_lost_it_and_nobody_else_has_resolved_it() {
    for tables in [&[Table::History][..], &[Table::History, Table::ChangeIndex]] {
        for (victims, past) in (1..=3).flat_map(|it| [(it, Past::Resolved), (it, Past::Unresolved)]) {
            let (mut ring, members, revision) = lose_history(victims, tables, past);
            members[..victims].iter().for_each(|&node| ring.start(node));
            assert_nothing_is_lost(&mut ring, members);
            for via in members {
                assert_eq!(
                    has_history(&mut ring, via, revision),
                    [victims == 1 || victims == 2 && past == Past::Resolved; 2],
                    "{victims} lost {tables:?}, {past:?}"
                );
            }
            let present = read_at(&mut ring, members[0], None).unwrap();
            assert_eq!(has_history(&mut ring, members[0], present), [true; 2]);
            ring.judge().unwrap();
        }
    }
}

#[test]
fn lost_history_that_too_few_can_supply_is_given_up_once_it_is_no_longer_kept() {
    let (mut ring, [damaged, _, gone], revision) = lose_history(1, &[Table::History], Past::Unresolved);
    ring.destroy(gone);
    ring.start(damaged);
    ring.run_for(Tuning::default().history + 10 * SECOND);
    assert_eq!(read(&mut ring, damaged, Span::new("k", "l")).len(), KEYS);
    assert_eq!(read_at(&mut ring, damaged, Some(revision)), None);
}

#[test]
fn a_recovery_keeps_the_newest_versions_of_a_last_copy_that_has_lost_history() {
    let (mut ring, [damaged, gone @ ..], revision) = lose_history(1, &[Table::History], Past::Resolved);
    gone.into_iter().for_each(|node| ring.destroy(node));
    ring.start(damaged);
    gone.into_iter().for_each(|_| _ = ring.add_machine());
    ring.run_for(PROMISE);
    ring.recover(LOSING_RECENT_WRITES);
    assert_eq!(read(&mut ring, damaged, Span::new("k", "l")).len(), KEYS);
    assert_eq!(read_at(&mut ring, damaged, Some(revision)), None);
}

/// The thin member cannot catch up, so the past of its seat stays on the evicted disk.
#[test]
fn history_that_most_have_lost_is_given_up_although_one_of_them_has_been_evicted() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    let [sound, _, damaged @ ..]: [MachineId; 5] = ring.settle().group_of("").machines().try_into().unwrap();
    let spare = ring.add_machine();
    lose(&mut ring, move |packet| {
        packet.from == spare && packet.carries(RequestKind::SourceStatus)
            || !damaged.contains(&packet.from) && packet.carries(RequestKind::Pull)
    });
    write_keys(&mut ring, sound);
    ring.kill(damaged[0]);
    let is_seated =
        ring.step_until(60 * SECOND, |ring| Topology::of(ring).group_of("").thin_machines() == [spare]);
    assert!(is_seated, "nobody has been evicted");
    damaged.into_iter().for_each(|node| ring.damage_table(node, Table::History, 0.0..1.0));
    heal(&mut ring);
    damaged.into_iter().for_each(|node| ring.start(node));

    let deadline = ring.now() + 30 * SECOND;
    let answer = ring.insist(sound, deadline, |_| Request::of([range("k", "l")]));
    assert!(answer.is_some(), "the group waits for history that too few have");
    ring.settle();
    assert_eq!(read(&mut ring, sound, Span::new("k", "l")).len(), KEYS);
    ring.judge().unwrap();
}

/// Starts the damaged member, and keeps it from mending anything until it has installed the plan of a recovery.
fn recover_before_it_mends(ring: &mut Scenario, damaged: MachineId, entrance: MachineId) {
    lose(ring, move |packet| packet.from == damaged && packet.carries(RequestKind::SourceStatus));
    ring.start(damaged);
    ring.run_for(2 * SECOND);
    let old_era = ring.era_of(damaged);
    let command = ring.begin_recovery(entrance, Operator { even_if_healthy: true, ..LOSING_NOTHING });
    assert!(ring.step_until(PROMISE, |ring| ring.era_of(damaged) != old_era), "no plan is installed");
    assert_eq!(ring.events().get(Event::HolesMended), 0);
    heal(ring);
    ring.step_until(PROMISE, |ring| ring.transcript(command).outcome.is_some());
    let outcome = &ring.transcript(command).outcome;
    assert!(matches!(outcome, Some(RecoveryOutcome::Recovered { .. })), "it has ended with {outcome:?}");
}

#[test]
fn a_recovery_that_loses_nothing_keeps_history_that_only_one_replica_has_lost() {
    let (mut ring, members @ [damaged, sound, _], revision) =
        lose_history(1, &[Table::History], Past::Resolved);
    ring.hold(sound, revision);
    recover_before_it_mends(&mut ring, damaged, sound);
    ring.settle();
    let is_kept = members.into_iter().all(|via| read_at(&mut ring, via, Some(revision)).is_some());
    assert!(is_kept, "a held revision has been compacted");
    ring.assert_equal_copies();
    ring.judge().unwrap();
}

/// Where the past is unresolved, only the damaged member has resolved it, and so could give a thin newcomer a high base.
#[test]
fn a_recovery_after_a_power_cut_keeps_damaged_history_if_the_other_signers_are_sure_to_have_it() {
    for (dark, past, is_kept) in
        [(2, Past::Resolved, true), (1, Past::Unresolved, true), (2, Past::Unresolved, false)]
    {
        let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
        let members @ [damaged, sound, ..]: [MachineId; 5] =
            ring.settle().group_of("").machines().try_into().unwrap();
        (0..dark).for_each(|_| _ = ring.add_machine());
        let lagging = if past == Past::Unresolved { members[1..].to_vec() } else { Vec::new() };
        let revision = write_history(&mut ring, sound, lagging);
        ring.machines().into_iter().for_each(|node| ring.crash(node));
        ring.damage_table(damaged, Table::History, 0.1..1.0);
        members[5 - dark..].iter().for_each(|&node| ring.destroy(node));
        ring.machines().into_iter().for_each(|node| ring.start(node));
        recover_before_it_mends(&mut ring, damaged, sound);
        ring.settle();
        assert_eq!(read(&mut ring, damaged, Span::new("k", "l")).len(), KEYS);
        for via in ring.machines() {
            let oldest = ring.node(via).unwrap().history_gc_ts(&KeyRange::new("k", "l"));
            assert!(!is_kept || oldest.0 < revision.cast_unsigned(), "{via:?}, {dark} dark, {past:?}");
        }
        assert_eq!(has_history(&mut ring, damaged, revision), [is_kept; 2], "{dark} dark, {past:?}");
        ring.assert_equal_copies();
        ring.judge().unwrap();
    }
}

/// Two of five members lose the same history while a third is down.
fn damage_two_beside_an_absent_member(past: Past) -> (Scenario, [MachineId; 5], Revision) {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    let members @ [sound, _, absent, damaged @ ..]: [MachineId; 5] =
        ring.settle().group_of("").machines().try_into().unwrap();
    let lagging = if past == Past::Unresolved { members.to_vec() } else { Vec::new() };
    let revision = write_history(&mut ring, sound, lagging);
    ring.kill(absent);
    damaged.into_iter().for_each(|node| ring.damage_table(node, Table::History, 0.0..1.0));
    heal(&mut ring);
    damaged.into_iter().for_each(|node| ring.start(node));
    (ring, members, revision)
}

#[test]
fn resolved_history_is_mended_without_a_sound_majority() {
    let (mut ring, [sound, .., damaged], revision) = damage_two_beside_an_absent_member(Past::Resolved);
    assert_eq!(read(&mut ring, sound, Span::new("k", "l")).len(), KEYS);
    assert_eq!(has_history(&mut ring, damaged, revision), [true; 2]);
    ring.judge().unwrap();
}

#[test]
fn history_that_only_an_absent_member_may_have_is_waited_for() {
    let (mut ring, [sound, _, absent, _, damaged], revision) =
        damage_two_beside_an_absent_member(Past::Unresolved);
    ring.run_for(30 * SECOND);
    assert_eq!(read_at(&mut ring, sound, None), None);
    ring.start(absent);
    ring.settle();
    assert_eq!(has_history(&mut ring, damaged, revision), [true; 2]);
    ring.judge().unwrap();
}

#[test]
fn a_recovery_that_loses_no_write_ends_the_wait_for_history_on_a_destroyed_disk() {
    let (mut ring, [sound, _, absent, ..], revision) = damage_two_beside_an_absent_member(Past::Unresolved);
    ring.destroy(absent);
    ring.run_for(PROMISE);
    ring.recover(LOSING_NOTHING);
    assert_eq!(read(&mut ring, sound, Span::new("k", "l")).len(), KEYS);
    assert_eq!(read_at(&mut ring, sound, Some(revision)), None);
    assert!(!ring.has_lossy_era());
}

#[test]
fn a_source_for_one_hole_is_not_asked_for_another_that_it_has_too() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    let [sound, _, unheard, damaged @ ..]: [MachineId; 5] =
        ring.settle().group_of("").machines().try_into().unwrap();
    write_keys(&mut ring, sound);
    lose(&mut ring, move |packet| packet.to == unheard && packet.carries(RequestKind::SourceStatus));
    for (node, own) in damaged.into_iter().zip(["k00", "k01"]) {
        ring.damage(node, &KeyRange::single(own.as_bytes()));
        ring.damage(node, &KeyRange::new("k05", "k06"));
    }
    damaged.into_iter().for_each(|node| ring.start(node));
    assert!(ring.step_until(PROMISE, |ring| ring.events().get(Event::HolesMended) == 2), "no hole is filled");
    heal(&mut ring);
    ring.settle();
    ring.assert_equal_copies();
}

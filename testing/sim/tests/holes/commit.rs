use std::cell::Cell;
use std::rc::Rc;

use torc_checker::{Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Envelope, Fate, Layout, MachineId, Scenario, Topology};

/// Returns a ring in which `a` and `z` share no replica, their groups, and a node outside both.
fn ring_with_groups_apart(is_direct: bool) -> (Scenario, [Vec<MachineId>; 2], MachineId) {
    seeded_ring_with_groups_apart(1, is_direct)
}

fn seeded_ring_with_groups_apart(seed: u64, is_direct: bool) -> (Scenario, [Vec<MachineId>; 2], MachineId) {
    let mut tuning = Tuning { min_segment_bytes: 256, ..small_and_forgetful() };
    if !is_direct {
        tuning.max_direct_writes = 0;
    }
    torc_sim::scenes::groups_apart(seed, tuning)
}

/// A recovery by a manager that missed the votes hears of them from one other. The far segment cannot
/// ask for itself, so the transaction records must not be closed before it has been told.
fn recover_a_commit_from_one_witness(is_direct: bool) {
    // The coordinator draws the anchor, so the script is played for both.
    let commits = [0, 1].map(|anchor| {
        let (mut ring, groups, coordinator) = ring_with_groups_apart(is_direct);
        let [recoverer, witness, _] = groups[anchor][..] else { unreachable!("three replicas") };
        read(&mut ring, coordinator, Span::new("a", "zz"));
        ring.intercept(move |envelope| {
            let is_recovery = envelope.carries(RequestKind::PromiseVotes);
            let has_votes = carries_any(envelope, &[RequestKind::AcceptVotes, RequestKind::DirectVote]);
            let is_acceptance = carries_any(envelope, &[ReplyKind::AcceptedVotes, ReplyKind::AcceptedBundle]);
            match (envelope.from, envelope.to) {
                (_, to) if envelope.carries(RequestKind::Prepare) && to == recoverer => Fate::Hold,
                (_, to) if has_votes && to != witness => Fate::Drop,
                pair if is_recovery && pair == (recoverer, witness) => Fate::Deliver,
                _ if is_recovery || is_acceptance => Fate::Drop,
                _ => Fate::Deliver,
            }
        });
        ring.submit(coordinator, 1, Request::of([put("a", "one half"), put("z", "the other")]), PROMISE);
        ring.run_for(SECOND / 3);
        ring.crash(coordinator);
        ring.release(|envelope| envelope.to == recoverer);
        ring.run_for(3 * SECOND);

        let others = groups[1 - anchor].clone();
        lose(&mut ring, move |envelope| {
            envelope.carries(RequestKind::PromiseVotes) && others.contains(&envelope.from)
        });
        ring.run_for(PROMISE);
        heal(&mut ring);
        ring.run_for(PROMISE);
        let found = ["a", "z"].map(|key| read(&mut ring, witness, Span::key(key)).len());
        assert_eq!(found[0], found[1], "half of the commit shows");
        assert!(ring.events().get(Event::CommitRecovered) > 0);
        found[0]
    });
    assert!(commits.contains(&1), "the recovery should have found a commit");
}

#[test]
fn a_recovery_that_finds_a_commit_tells_every_segment() {
    recover_a_commit_from_one_witness(false);
}

#[test]
fn a_recovery_that_finds_a_bundle_of_direct_votes_tells_every_segment() {
    recover_a_commit_from_one_witness(true);
}

#[test]
fn an_empty_range_in_a_transaction_leaves_no_intent_behind() {
    for is_direct in [false, true] {
        let (mut ring, _, via) = ring_with_groups_apart(is_direct);
        let backwards = Step::Read(Read::of(Span::new("z", "y")));
        write(&mut ring, via, |attempt| Request::of([backwards.clone(), put("a", attempt.to_string())]));
        ring.run_for(2 * PROMISE);
        let reports = ring.running().into_iter().filter_map(|node| ring.report(node));
        assert_eq!(reports.map(|report| report.intents).sum::<usize>(), 0, "direct: {is_direct}");
    }
}

/// The first of its five nodes has just begun to write `a`.
fn ring_with_a_write_under_way(tuning: Tuning, fate: impl FnMut(&Envelope) -> Fate + 'static) -> Scenario {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    ring.settle();
    ring.intercept(fate);
    ring.submit(MachineId(0), 1, Request::of([put("a", "written")]), PROMISE);
    ring
}

/// A coordinator that is still heard is otherwise left alone for over three seconds.
#[test]
fn a_lost_outcome_does_not_keep_readers_waiting_for_long() {
    let is_outcome =
        |envelope: &Envelope| envelope.from == MachineId(0) && envelope.carries(RequestKind::Decide);
    for (tuning, direct_commits) in [(always_relaying(), 0), (Tuning::default(), 1)] {
        let mut ring =
            ring_with_a_write_under_way(
                tuning,
                move |it| if is_outcome(it) { Fate::Drop } else { Fate::Deliver },
            );
        run_until(&mut ring, Event::Committed);
        assert_eq!(ring.events().get(Event::CommitDirect), direct_commits);
        let committed = ring.now();
        assert_eq!(read(&mut ring, MachineId(1), Span::key("a")), ["a"]);
        assert!(ring.now() - committed < SECOND * 3 / 2);
    }
}

#[test]
fn a_coordinator_that_is_only_slow_keeps_its_commit() {
    let mut ring = ring_with_a_write_under_way(always_relaying(), |it| {
        if it.carries(RequestKind::AcceptVotes) { Fate::Hold } else { Fate::Deliver }
    });
    ring.run_for(2 * SECOND);
    heal(&mut ring);
    ring.release(|_| true);
    run_until(&mut ring, Event::Committed);
    assert_eq!([Event::Aborted, Event::CommitRecovered].map(|event| ring.events().get(event)), [0, 0]);
}

fn write_where_a_commit_in_doubt_has_read(is_direct: bool, does_coordinator_restart: bool) {
    let (mut ring, [_, anchor], coordinator) = ring_with_groups_apart(is_direct);
    read(&mut ring, coordinator, Span::new("a", "zz"));
    lose(&mut ring, |envelope| carries_any(envelope, &[RequestKind::AcceptVotes, RequestKind::DirectVote]));
    ring.submit(coordinator, 1, Request::of([range("a", "b"), put("z", "in doubt")]), PROMISE);
    ring.run_for(SECOND / 3);
    anchor[..2].iter().for_each(|&member| ring.kill(member));
    if does_coordinator_restart {
        ring.kill(coordinator);
        ring.start(coordinator);
    }
    heal(&mut ring);
    ring.run_for(PROMISE);
    write(&mut ring, coordinator, |attempt| Request::of([put("b", format!("beside {attempt}"))]));
    assert!(read(&mut ring, coordinator, Span::key("a1")).is_empty());

    let deadline = ring.now() + 6 * PROMISE;
    let written =
        ring.insist(coordinator, deadline, |attempt| Request::of([put("a1", format!("down {attempt}"))]));
    anchor[..2].iter().for_each(|&member| ring.start(member));
    write(&mut ring, coordinator, |attempt| Request::of([put("a1", format!("back {attempt}"))]));
    assert!(
        written.is_some(),
        "a healthy segment cannot be written while a commit that has read there is in doubt"
    );
}

#[test]
fn a_healthy_segment_is_written_while_a_commit_that_has_read_there_is_in_doubt() {
    write_where_a_commit_in_doubt_has_read(false, false);
}

#[test]
fn a_commit_that_only_reads_a_segment_does_not_lock_it_for_direct_votes() {
    write_where_a_commit_in_doubt_has_read(true, false);
}

/// The transactions begin well after the loss, so none is under way at it.
fn write_beside_transactions_that_need_a_lost_range(is_direct: bool) {
    let (mut ring, [healthy, lost], coordinator) = ring_with_groups_apart(is_direct);
    read(&mut ring, coordinator, Span::new("a", "zz"));
    lost[..2].iter().for_each(|&member| ring.kill(member));
    ring.run_for(10 * SECOND);
    for round in 0..30 {
        for client in 1..5 {
            let value = format!("doomed {round} {client}");
            let doomed = Request::of([put("a", value.clone()), put(&format!("z{client}"), value)]);
            ring.submit(coordinator, 4 * round + client, doomed, 5 * SECOND);
        }
        ring.run_for(SECOND);
        if round >= 20 {
            let outcome =
                ring.call(healthy[0], Request::of([put("a", format!("plain {round}"))]), SECOND / 2);
            assert!(
                matches!(outcome, torc_checker::Outcome::Answered(_)),
                "a healthy key stays locked: {outcome:?}"
            );
        }
    }
}

#[test]
fn transactions_that_need_a_lost_range_do_not_keep_a_healthy_key_locked() {
    write_beside_transactions_that_need_a_lost_range(false);
}

#[test]
fn direct_votes_that_need_a_lost_range_do_not_keep_a_healthy_key_locked() {
    write_beside_transactions_that_need_a_lost_range(true);
}

/// The lock holds the healthy segment's resolved timestamp back, while its history passes.
#[test]
fn replicas_count_healthy_keys_beside_a_lock_that_has_outlasted_the_history() {
    let stuck = [1, 0].into_iter().find_map(|healthy| {
        let (mut ring, groups, coordinator) = ring_with_groups_apart(false);
        read(&mut ring, coordinator, Span::new("a", "zz"));
        ring.retune(|tuning| {
            (tuning.max_segment_bytes, tuning.min_segment_bytes, tuning.count_rows) = (1 << 32, 1 << 30, 256)
        });
        lose(&mut ring, |envelope| envelope.carries(RequestKind::AcceptVotes));
        ring.submit(coordinator, 1, Request::of([put("a", "one half"), put("z", "the other")]), PROMISE);
        ring.run_for(SECOND / 3);
        groups[1 - healthy][..2].iter().for_each(|&member| ring.kill(member));
        heal(&mut ring);
        let prefix = ["a", "z"][healthy];
        write(&mut ring, coordinator, |attempt| {
            Request::of((0..9).map(|key| put(&format!("{prefix}{key}"), format!("{key} {attempt}"))))
        });
        ring.run_for(3 * PROMISE);
        // Its seats may have moved, for a merge.
        let members = Topology::of(&ring).group_of(prefix).machines();
        let is_locked = members.iter().any(|&member| ring.report(member).is_some_and(|it| it.intents > 0));
        is_locked.then(|| (ring, coordinator, Span::new(format!("{prefix}0"), format!("{prefix}9"))))
    });
    let (mut ring, coordinator, span) = stuck.expect("one of the two is the anchor");
    let count = Request::of([Step::Read(Read { count_only: true, ..Read::of(span) })]);
    assert!(matches!(ring.call(coordinator, count, PROMISE), torc_checker::Outcome::Answered(_)));
    assert!(
        ring.events().get(Event::CountedByReplica) > 0,
        "the count has waited in vain, and then read pages"
    );
}

/// A plain put of a key that has a lease removes the row that attaches it, which it has no reason to read.
#[test]
fn puts_that_need_a_lost_row_of_a_lease_wait_without_locks() {
    use torc_checker::leases::Request::{Grant, Put};
    let put_with = |lease, number| Put { key: format!("z{number}"), value: String::new(), lease };
    let (mut ring, coordinator, topology) = torc_sim::scenes::first_scene(|seed| {
        let (mut ring, _, coordinator) = seeded_ring_with_groups_apart(seed, false);
        ring.lease_call(coordinator, Grant { lease: 1, seconds: 3600 }, PROMISE);
        for number in 0..4 {
            ring.lease_call(coordinator, put_with(1, number), PROMISE);
        }
        let topology = ring.settle();
        // A split may fall among the four rows.
        let [first, last] =
            ["\0\0attached/", "\0\0attached0"].map(|key| topology.group_of(key).range.clone());
        (first == last).then_some((ring, coordinator, topology))
    });
    let [healthy, mut lost] = ["z", "\0\0attached/"].map(|key| topology.group_of(key).machines());
    lost.retain(|node| *node != coordinator && !healthy.contains(node));
    lost[..2].iter().for_each(|&member| ring.kill(member));
    ring.run_for(PROMISE);
    for number in 0..4 {
        drop(ring.submit_lease_call(coordinator, put_with(0, number), 6 * PROMISE));
        ring.run_for(SECOND * 2 / 5);
    }
    let leases_listed = |ring: &mut Scenario| {
        let scan = torc_checker::leases::Request::Scan(Span::new("z", "zz"));
        match ring.lease_call(healthy[0], scan, SECOND / 2) {
            torc_checker::leases::Reply::Entries { entries, .. } => {
                Vec::from_iter(entries.iter().map(|entry| entry.lease))
            }
            other => panic!("a healthy listing stays locked: {other:?}"),
        }
    };
    for _ in 0..10 {
        ring.run_for(SECOND);
        assert_eq!(leases_listed(&mut ring), [1; 4]);
    }
    lost[..2].iter().for_each(|&member| ring.start(member));
    ring.run_for(PROMISE);
    assert_eq!(leases_listed(&mut ring), [0; 4], "the puts go on when the segment is back");
}

#[test]
fn a_healthy_segment_is_written_while_an_orphan_that_has_read_there_is_in_doubt() {
    write_where_a_commit_in_doubt_has_read(false, true);
}

/// `meanwhile` befalls the healthy segment's members, before they can have revoked the lock.
fn write_beside_an_orphans_read_lock(meanwhile: impl FnOnce(&mut Scenario, &[MachineId])) {
    let (mut ring, [healthy, anchor], coordinator) = ring_with_groups_apart(false);
    read(&mut ring, coordinator, Span::new("a", "zz"));
    lose(&mut ring, |envelope| envelope.carries(RequestKind::AcceptVotes));
    ring.submit(coordinator, 1, Request::of([range("a", "b"), put("z", "in doubt")]), PROMISE);
    ring.run_for(SECOND / 3);
    anchor[..2].iter().for_each(|&member| ring.kill(member));
    meanwhile(&mut ring, &healthy);
    ring.kill(coordinator);
    ring.start(coordinator);
    heal(&mut ring);
    let deadline = ring.now() + 3 * PROMISE;
    let written = ring.insist(coordinator, deadline, |attempt| Request::of([put("a1", attempt.to_string())]));
    assert!(written.is_some(), "the read lock stays");
}

#[test]
fn a_healthy_segment_is_written_although_its_replicas_have_restarted_with_an_orphans_read_lock() {
    write_beside_an_orphans_read_lock(|ring, healthy| healthy.iter().for_each(|&node| restart(ring, node)));
}

#[test]
fn a_healthy_segment_is_written_although_new_members_have_inherited_an_orphans_read_lock() {
    write_beside_an_orphans_read_lock(|ring, healthy| healthy.iter().for_each(|&node| ring.leave(node)));
}

/// The transaction reads a key in one segment, and writes in both. Either may be the anchor. `meanwhile` gets the healthy
/// segment's members and the coordinator.
fn write_where_a_commit_in_doubt_has_read_and_writes(
    is_direct: bool,
    meanwhile: impl Fn(&mut Scenario, &[MachineId], MachineId),
) {
    for (lost, key) in [(1, "a1"), (0, "z1")] {
        let (mut ring, groups, coordinator) = ring_with_groups_apart(is_direct);
        read(&mut ring, coordinator, Span::new("a", "zz"));
        lose(&mut ring, |envelope| {
            carries_any(envelope, &[RequestKind::AcceptVotes, RequestKind::DirectVote])
        });
        ring.submit(coordinator, 1, Request::of([get(key), put("a", "one"), put("z", "other")]), PROMISE);
        ring.run_for(SECOND / 3);
        groups[lost][..2].iter().for_each(|&member| ring.kill(member));
        meanwhile(&mut ring, &groups[1 - lost], coordinator);
        heal(&mut ring);
        let deadline = ring.now() + 3 * PROMISE;
        let written =
            ring.insist(coordinator, deadline, |attempt| Request::of([put(key, attempt.to_string())]));
        assert!(written.is_some(), "the read lock stays");
        groups[lost][..2].iter().for_each(|&member| ring.start(member));
        ring.run_for(PROMISE);
        read(&mut ring, coordinator, Span::new("a", "zz"));
        ring.judge().unwrap();
    }
}

fn restart(ring: &mut Scenario, node: MachineId) {
    ring.kill(node);
    ring.start(node);
}

#[test]
fn a_key_is_written_although_a_commit_in_doubt_has_read_it_and_writes_beside_it() {
    for is_direct in [false, true] {
        write_where_a_commit_in_doubt_has_read_and_writes(is_direct, |_, _, _| {});
    }
}

#[test]
fn a_key_is_written_although_an_orphan_has_read_it_and_writes_beside_it() {
    write_where_a_commit_in_doubt_has_read_and_writes(false, |ring, _, coordinator| {
        restart(ring, coordinator)
    });
    write_where_a_commit_in_doubt_has_read_and_writes(false, |ring, healthy, coordinator| {
        healthy.iter().chain([&coordinator]).for_each(|&node| restart(ring, node))
    });
}

/// An open bug: nobody within reach knows the timestamp of a stamped transaction. Now and then it happens to take no stamp.
#[test]
#[should_panic(expected = "the read lock stays")]
fn a_key_is_written_although_a_stamped_commit_in_doubt_has_read_it() {
    (200..216).for_each(write_where_a_commit_in_a_hot_range_has_read);
}

/// Readers and writers meet at `z` for so many `rounds` first.
fn write_where_a_commit_in_a_hot_range_has_read(rounds: usize) {
    let (mut ring, [healthy, anchor], coordinator) = ring_with_groups_apart(false);
    read(&mut ring, coordinator, Span::new("a", "zz"));
    for round in 0..rounds {
        ring.submit(
            coordinator,
            2 * round + 2,
            Request::of([put(&format!("z{}", round % 8), format!("hot {round}"))]),
            SECOND,
        );
        ring.submit(anchor[0], 2 * round + 3, Request::of([range("z", "zz")]), SECOND);
        ring.run_for(SECOND / 100);
    }
    assert!(ring.events().get(Event::CommitStamped) > 0, "the segment should be hot");
    lose(&mut ring, |envelope| envelope.carries(RequestKind::AcceptStamps));
    ring.submit(coordinator, 1, Request::of([get("a1"), put("zy", "in doubt")]), PROMISE);
    assert!(ring.step_until(SECOND, |ring| healthy.iter().any(|&it| ring.report(it).unwrap().intents > 0)));
    ring.run_for(SECOND / 10);
    anchor[..2].iter().for_each(|&member| ring.kill(member));
    heal(&mut ring);
    let deadline = ring.now() + 3 * PROMISE;
    let written = ring.insist(coordinator, deadline, |attempt| Request::of([put("a1", attempt.to_string())]));
    assert!(written.is_some(), "the read lock stays");
}

/// The managers have chosen the commit, and nobody else hears of that until the key that it has read is overwritten.
#[test]
fn a_commit_keeps_its_writes_beside_a_released_read_lock() {
    for is_orphan in [false, true] {
        let waits = [(1, "a1", "a"), (0, "z1", "z")].map(|(other, key, beside)| {
            let (mut ring, groups, coordinator) = ring_with_groups_apart(false);
            read(&mut ring, coordinator, Span::new("a", "zz"));
            let managers = groups[other].clone();
            lose(&mut ring, move |it| {
                managers.contains(&it.from)
                    && carries_any(it, &[ReplyKind::AcceptedVotes, ReplyKind::AcceptedBundle])
                    || managers.contains(&it.to) && it.carries(RequestKind::PromiseVotes)
            });
            ring.submit(coordinator, 1, Request::of([get(key), put("a", "one"), put("z", "other")]), PROMISE);
            ring.run_for(SECOND / 3);
            if is_orphan {
                restart(&mut ring, coordinator);
            }
            let deadline = ring.now() + PROMISE;
            let written =
                ring.insist(coordinator, deadline, |attempt| Request::of([put(key, attempt.to_string())]));
            assert!(written.is_some(), "the read lock stays");
            let outcome = ring.call(coordinator, Request::of([get(beside)]), SECOND);
            heal(&mut ring);
            ring.run_for(PROMISE);
            assert_eq!(["a", "z"].map(|key| read(&mut ring, coordinator, Span::key(key)).len()), [1, 1]);
            ring.judge().unwrap();
            !matches!(outcome, torc_checker::Outcome::Answered(_))
        });
        assert!(waits.contains(&true), "one of the two is not the anchor, and its reader has to wait");
    }
}

/// Nobody can recover it, so its read locks are revoked. Somebody writes there before it asks for a confirmation.
#[test]
fn a_transaction_whose_read_locks_were_revoked_does_not_commit() {
    let (mut ring, [healthy, anchor], coordinator) = ring_with_groups_apart(false);
    // The managers must not refuse it for its age.
    ring.retune(|tuning| tuning.max_lateness = 2 * PROMISE);
    read(&mut ring, coordinator, Span::new("a", "zz"));
    let has_asked = Rc::new(Cell::new(false));
    let asks = has_asked.clone();
    ring.intercept(move |envelope| {
        if envelope.carries(RequestKind::ConfirmReads) {
            asks.set(true);
            return Fate::Hold;
        }
        if envelope.carries(RequestKind::PromiseVotes) { Fate::Drop } else { Fate::Deliver }
    });
    let call = ring.submit(coordinator, 1, Request::of([range("a", "b"), put("z", "late")]), 6 * PROMISE);
    assert!(ring.step_until(PROMISE, |_| has_asked.get()));
    // The managers would otherwise begin to recover it, and refuse its proposal.
    let paused = [&anchor[..], &[coordinator]].concat();
    paused.iter().for_each(|&node| ring.pause(node));
    write(&mut ring, healthy[0], |attempt| Request::of([put("a1", format!("between {attempt}"))]));
    ring.release(|_| true);
    ring.run_for(SECOND / 5);
    // Only the answers, and no timer, are to stop the coordinator.
    ring.retune(|tuning| tuning.commit_timeout *= 100);
    paused.iter().for_each(|&node| ring.resume(node));
    ring.run_for(SECOND);
    ring.retune(|tuning| tuning.commit_timeout /= 100);
    heal(&mut ring);
    ring.run_for(PROMISE);
    let Some(torc_checker::Outcome::Answered(response)) = ring.outcome(call) else {
        panic!("it has no answer")
    };
    assert_eq!(response.answers[0].entries().len(), 1, "it has overlooked the write");
    ring.judge().unwrap();
}

/// The managers have chosen the commit, but nobody hears of that until its read lock has been released and used.
#[test]
fn a_write_that_follows_a_released_read_lock_comes_after_that_commit() {
    let (mut ring, [healthy, _], coordinator) = ring_with_groups_apart(false);
    read(&mut ring, coordinator, Span::new("a", "zz"));
    lose(&mut ring, move |envelope| {
        envelope.carries(ReplyKind::AcceptedVotes) && envelope.to == coordinator
            || envelope.carries(RequestKind::PromiseVotes)
    });
    ring.submit(coordinator, 1, Request::of([range("a", "b"), put("z", "in doubt")]), PROMISE);
    ring.run_for(SECOND / 3);
    write(&mut ring, healthy[0], |attempt| Request::of([put("a1", format!("later {attempt}"))]));
    heal(&mut ring);
    assert_eq!(read(&mut ring, coordinator, Span::key("z")), ["z"]);
    ring.judge().unwrap();
}

/// The coordinator dies after the release, and each replica that has had the lock restarts. A manager then finds the commit.
#[test]
fn a_released_read_lock_orders_writes_through_restarts_and_a_recovery() {
    let (mut ring, [healthy, anchor], coordinator) = ring_with_groups_apart(false);
    read(&mut ring, coordinator, Span::new("a", "zz"));
    lose(&mut ring, move |envelope| {
        envelope.carries(ReplyKind::AcceptedVotes) && envelope.to == coordinator
            || envelope.carries(RequestKind::PromiseVotes)
    });
    ring.submit(coordinator, 1, Request::of([range("a", "b"), put("z", "in doubt")]), PROMISE);
    ring.run_for(3 * SECOND);
    ring.crash(coordinator);
    for &member in &healthy {
        ring.crash(member);
        ring.start(member);
        ring.run_for(3 * SECOND);
    }
    write(&mut ring, healthy[0], |attempt| Request::of([put("a1", format!("later {attempt}"))]));
    heal(&mut ring);
    assert_eq!(read(&mut ring, anchor[0], Span::key("z")), ["z"]);
    assert!(ring.events().get(Event::CommitRecovered) > 0);
    ring.judge().unwrap();
}

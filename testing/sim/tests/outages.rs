//! History, holds and connected watchers outlast an outage, whoever keeps the ring's time going meanwhile.

use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Revision, Span, Step, leases};
use torc_protocol::api::HOLD_LASTS;
use torc_protocol::changes::{Follow, FollowFrom, Topic};
use torc_protocol::config::Tuning;
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;
use torc_sim::scenes::groups_apart;
use torc_sim::script::*;
use torc_sim::{CallId, Layout, MachineId, Scenario, World};

const HISTORY: Duration = Duration::from_secs(40);
const SEEDS: std::ops::Range<u64> = 1..4;
const WATCH_TIMEOUT: Duration = Duration::from_secs(5);

type Switch = fn(&mut World, MachineId);
const FAULTS: [(Switch, Switch); 2] = [(World::kill, World::start), (World::pause, World::resume)];

fn overwrite(ring: &mut Scenario, via: MachineId, key: &str) {
    let now = ring.now();
    write(ring, via, |attempt| Request::of([put(key, format!("{now:?} {attempt}"))]));
}

fn revision_read(ring: &mut Scenario, via: MachineId, revision: Option<Revision>) -> Option<Revision> {
    match ring.call(via, Request::of([Step::Read(Read { revision, ..Read::of(Span::key("z")) })]), PROMISE) {
        Outcome::Answered(response) => Some(response.revision),
        _ => None,
    }
}

/// Gives five members, a gateway, and a revision whose value has just been overwritten.
fn ring_with_a_past(seed: u64) -> (Scenario, Vec<MachineId>, MachineId, Revision) {
    let mut ring = Scenario::calm(seed, Layout::even(5, 5), Tuning { history: HISTORY, ..Tuning::default() });
    let (members, gateway) = (ring.running(), ring.add_gateway_at(0));
    ring.settle();
    overwrite(&mut ring, gateway, "z");
    let revision = revision_read(&mut ring, gateway, None).expect("the ring is calm");
    overwrite(&mut ring, gateway, "z");
    (ring, members, gateway, revision)
}

fn return_in_turn(ring: &mut Scenario, nodes: &[MachineId], start: Switch) {
    for &node in nodes {
        start(ring, node);
        ring.run_for(2 * SECOND);
    }
    ring.run_for(PROMISE);
}

#[test]
fn the_history_outlasts_an_outage_through_which_some_nodes_run_and_then_expires() {
    for (seed, away) in SEEDS.zip([5, 4, 3].into_iter().cycle()) {
        for (stop, start) in FAULTS {
            let (mut ring, members, gateway, revision) = ring_with_a_past(seed);
            members[..away].iter().for_each(|&node| stop(&mut ring, node));
            ring.run_for(3 * HISTORY);
            return_in_turn(&mut ring, &members[..away], start);
            for via in members.iter().copied().chain([gateway]) {
                assert!(
                    revision_read(&mut ring, via, Some(revision)).is_some(),
                    "{via:?} has lost the history"
                );
            }
            ring.run_for(HISTORY);
            assert_eq!(revision_read(&mut ring, gateway, Some(revision)), None);
        }
    }
}

#[test]
fn a_hold_outlasts_an_outage_through_which_a_gateway_runs_and_then_expires() {
    for seed in SEEDS {
        let (mut ring, members, gateway, revision) = ring_with_a_past(seed);
        ring.hold(members[0], revision);
        ring.run_for(2 * HISTORY);
        members.iter().for_each(|&node| ring.kill(node));
        ring.run_for(2 * HOLD_LASTS);
        return_in_turn(&mut ring, &members, World::start);
        ring.run_for(2 * HISTORY);
        assert!(revision_read(&mut ring, gateway, Some(revision)).is_some(), "the outage has ended the hold");
        ring.run_for(HOLD_LASTS - 3 * HISTORY);
        assert_eq!(revision_read(&mut ring, gateway, Some(revision)), None);
    }
}

#[test]
fn a_survivor_that_restarts_late_in_an_outage_does_not_end_the_history() {
    for seed in SEEDS {
        let (mut ring, members, gateway, revision) = ring_with_a_past(seed);
        members[..3].iter().for_each(|&node| ring.kill(node));
        ring.run_for(3 * HISTORY);
        // The request brings the ring's time to its disk.
        let late = revision + (2 * HISTORY).as_micros() as Revision;
        Watcher { via: members[4], range: KeyRange::new("z", "zz"), after: Timestamp(late as u64) }
            .keep_asking(&mut ring, PROMISE, |_| {});
        ring.kill(members[4]);
        return_in_turn(&mut ring, &[members[4], members[0], members[1], members[2]], World::start);
        assert!(revision_read(&mut ring, gateway, Some(revision)).is_some());
    }
}

#[test]
fn a_gateway_or_member_that_was_away_alone_prolongs_no_history() {
    for seed in SEEDS {
        let (mut ring, members, gateway, revision) = ring_with_a_past(seed);
        let away = [gateway, members[0]];
        lose(&mut ring, move |envelope| away.contains(&envelope.from) != away.contains(&envelope.to));
        ring.pause(members[0]);
        ring.run_for(3 * HISTORY);
        ring.resume(members[0]);
        ring.run_for(SECOND);
        heal(&mut ring);
        ring.run_for(PROMISE);
        assert_eq!(
            revision_read(&mut ring, members[1], Some(revision + HISTORY.as_micros() as Revision)),
            None
        );
    }
}

/// Each pause is just too short for the node's clock to take it for one.
#[test]
fn short_pauses_of_one_member_after_another_prolong_no_history() {
    for seed in SEEDS {
        let (mut ring, members, _, revision) = ring_with_a_past(seed);
        for &node in members[1..].iter().cycle().take(30) {
            ring.pause(node);
            lose(&mut ring, move |envelope| envelope.to == node);
            ring.run_for(SECOND * 197 / 100);
            ring.resume(node);
            heal(&mut ring);
            overwrite(&mut ring, members[0], "z");
        }
        assert_eq!(revision_read(&mut ring, members[0], Some(revision)), None);
    }
}

fn follow(ring: &mut Scenario, via: MachineId, range: KeyRange, position: FollowFrom) -> CallId {
    let topic = Topic { range, with_previous: true, with_ranges: false };
    ring.follow_unrecorded(via, Follow { topic, position }, WATCH_TIMEOUT)
}

struct Watcher {
    via: MachineId,
    range: KeyRange,
    after: Timestamp,
}

impl Watcher {
    fn keep_asking(&mut self, ring: &mut Scenario, span: Duration, meanwhile: impl Fn(&mut Scenario)) {
        let end = ring.now() + span;
        while ring.now() < end {
            follow(ring, self.via, self.range.clone(), FollowFrom::After(self.after));
            meanwhile(ring);
            ring.run_for(SECOND);
            self.after = std::iter::from_fn(|| ring.next_progress()).fold(self.after, |a, (_, b)| a.max(b));
        }
    }
}

fn ring_with_groups_apart(seed: u64) -> (Scenario, [Vec<MachineId>; 2], MachineId) {
    groups_apart(seed, Tuning { min_segment_bytes: 256, history: HISTORY, ..small_and_forgetful() })
}

/// One group comes back cut off from the rest of the ring, and serves by a time that is far behind.
#[test]
fn a_hold_outranks_a_later_compaction_although_its_side_of_a_partition_has_jumped() {
    for seed in SEEDS {
        let (mut ring, [_, side], outsider) = ring_with_groups_apart(seed);
        side.iter().for_each(|&node| ring.kill(node));
        ring.run_for(HOLD_LASTS + HISTORY);
        let group = side.clone();
        lose(&mut ring, move |envelope| group.contains(&envelope.from) != group.contains(&envelope.to));
        return_in_turn(&mut ring, &side, World::start);
        let held = revision_read(&mut ring, side[0], None).expect("its side serves");
        ring.hold(side[0], held);
        ring.run_for(3 * SECOND);
        heal(&mut ring);
        ring.run_for(2 * PROMISE);
        let revision = revision_read(&mut ring, outsider, None).expect("the ring serves");
        lease_call(&mut ring, outsider, leases::Request::Compact { revision });
        assert!(revision_read(&mut ring, outsider, Some(held)).is_some(), "the jump has ended the hold");
    }
}

/// The other segments of its range are busy with other keys, and go on collecting their history.
#[test]
fn a_quiet_watcher_outlasts_the_outage_of_one_segment() {
    for (seed, (stop, start)) in SEEDS.zip(FAULTS) {
        for first in ["z", "b"] {
            let (mut ring, [_, lost], via) = ring_with_groups_apart(seed);
            overwrite(&mut ring, via, "zz");
            let began = Timestamp(revision_read(&mut ring, via, None).expect("the ring is calm") as u64);
            let mut watcher = Watcher { via, range: KeyRange::new(first, "zz"), after: began };
            watcher.keep_asking(&mut ring, PROMISE, |ring| overwrite(ring, via, "zz"));
            lost.iter().for_each(|&node| stop(&mut ring, node));
            watcher.keep_asking(&mut ring, 2 * HISTORY, |ring| overwrite(ring, via, "a"));
            // Its node is not the first to hear that the segment is back.
            let group = lost.clone();
            lose(&mut ring, move |envelope| envelope.from == via && group.contains(&envelope.to));
            lost.iter().for_each(|&node| start(&mut ring, node));
            watcher.keep_asking(&mut ring, PROMISE, |_| {});
            heal(&mut ring);
            watcher.keep_asking(&mut ring, 2 * PROMISE, |_| {});
            assert!(
                watcher.after > began + 2 * HISTORY + 2 * PROMISE,
                "seed {seed}: the watch from {first} has ended"
            );
        }
    }
}

#[test]
fn new_watchers_of_a_lost_segment_keep_out_none_of_a_healthy_one() {
    for seed in SEEDS {
        let (mut ring, [_, lost], via) = ring_with_groups_apart(seed);
        read(&mut ring, via, Span::new("a", "zz"));
        lost.iter().for_each(|&node| ring.kill(node));
        for round in 0..20 {
            for number in 0..300 {
                follow(
                    &mut ring,
                    via,
                    KeyRange::single(format!("z{round}/{number}").as_bytes()),
                    FollowFrom::Now,
                );
            }
            let healthy = follow(&mut ring, via, KeyRange::single(b"a"), FollowFrom::Now);
            ring.run_for(SECOND * 3 / 4);
            let has_begun = ring.next_progress().is_some_and(|(call, _)| call == healthy);
            assert!(has_begun || round < 2, "a watcher of a healthy key is kept out in round {round}");
        }
    }
}

#[test]
fn watchers_that_wait_for_a_lost_segment_gather_little_from_the_busy_ones() {
    for seed in SEEDS {
        let (mut ring, [_, lost], via) = ring_with_groups_apart(seed);
        read(&mut ring, via, Span::new("a", "zz"));
        let after = Timestamp(revision_read(&mut ring, via, None).expect("the ring is calm") as u64);
        let mut watcher = Watcher { via, range: KeyRange::new("a", "zz"), after };
        lost.iter().for_each(|&node| ring.kill(node));
        watcher.keep_asking(&mut ring, 5 * SECOND, |_| {});
        let held = |ring: &Scenario| ring.node(via).expect("it runs").bytes_held_by_readers();
        let before = held(&ring);
        watcher.keep_asking(&mut ring, HISTORY, |ring| {
            let now = ring.now();
            write(ring, via, |attempt| Request::of([put("a", format!("{now:?} {attempt:05000}"))]));
        });
        assert!(held(&ring) < before + 20_000, "a stalled sweep holds {} bytes", held(&ring));
    }
}

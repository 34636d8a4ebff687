//! Leases, named requests and compactions: stories of what random seeds cannot demand, and the bugs that they must find.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::mpsc;
use std::time::Duration;

use rayon::prelude::*;
use torc_checker::Span;
use torc_checker::leases::{Entry, NamedRequest, Reply, Request};
use torc_protocol::RequestKind;
use torc_protocol::api::LEAP;
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::events::Event;
use torc_protocol::room::{Room, Space};
use torc_sim::scenes::{first_scene, scenes};
use torc_sim::script::*;
use torc_sim::{Fate, Fault, Layout, MachineId, Options, Scenario, Topology, Trace, simulate};

const OUTAGE: Duration = Duration::from_secs(30);

fn ring_with(seed: u64, bug: Option<Bug>) -> Scenario {
    let mut ring = Scenario::calm(seed, Layout::even(7, 5), Tuning { planted_bug: bug, ..Tuning::default() });
    ring.settle();
    ring
}

fn call(ring: &mut Scenario, request: Request) -> Reply {
    let via = ring.running()[0];
    ring.lease_call(via, request, PROMISE)
}

fn done(ring: &mut Scenario, request: Request) {
    let reply = call(ring, request.clone());
    assert!(matches!(reply, Reply::Done { .. }), "{request:?}: {reply:?}");
}

fn attach(key: impl Into<String>, lease: i64) -> Request {
    Request::Put { key: key.into(), value: String::new(), lease }
}

fn entries(ring: &mut Scenario) -> Vec<Entry> {
    match call(ring, Request::Scan(Span::new("a", "z"))) {
        Reply::Entries { entries, .. } => entries,
        other => panic!("a scan gets {other:?}"),
    }
}

/// Ten leases of five seconds, whose holders try to renew them every second. Returns how many outlast an outage.
fn survivors(bug: Option<Bug>, outage: fn(&mut Scenario)) -> usize {
    let mut ring = ring_with(1, bug);
    for lease in 1..=10 {
        done(&mut ring, Request::Grant { lease, seconds: 5 });
        done(&mut ring, attach(format!("key{lease}"), lease));
    }
    let renew_for = |ring: &mut Scenario, seconds| {
        for second in 0..seconds {
            ring.run_for(SECOND);
            for lease in 1..=10 {
                drop(ring.submit_lease_call(MachineId(second % 7), Request::Renew { lease }, SECOND));
            }
        }
    };
    renew_for(&mut ring, 8);
    ring.run_for(SECOND / 2);
    outage(&mut ring);
    // The holders need a moment to find the ring again.
    ring.run_for(2 * SECOND);
    renew_for(&mut ring, 15);
    let survivors = entries(&mut ring).len();
    ring.run_for(7 * SECOND);
    assert_eq!(
        entries(&mut ring),
        [],
        "leases that nobody renews have ended within two seconds of their time"
    );
    survivors
}

fn every_link_fails(ring: &mut Scenario) {
    lose(ring, |_| true);
    ring.run_for(OUTAGE);
    heal(ring);
}

fn every_node_is_paused(ring: &mut Scenario) {
    ring.running().into_iter().for_each(|id| ring.pause(id));
    ring.run_for(OUTAGE);
    ring.running().into_iter().for_each(|id| ring.resume(id));
}

fn the_power_fails(ring: &mut Scenario) {
    ring.running().into_iter().for_each(|id| ring.crash(id));
    ring.run_for(OUTAGE);
    ring.machines().into_iter().for_each(|id| ring.start(id));
}

fn every_disk_hangs(ring: &mut Scenario) {
    ring.running().into_iter().for_each(|id| ring.hang_disk(id, OUTAGE));
    ring.run_for(OUTAGE);
}

#[test]
fn an_outage_ends_no_lease() {
    for outage in [every_link_fails, every_node_is_paused, the_power_fails, every_disk_hangs] {
        assert_eq!(survivors(None, outage), 10);
    }
    assert_eq!(survivors(Some(Bug::CountUnwitnessedSilence), every_link_fails), 0);
}

#[test]
fn a_long_lease_ends_nearly_on_time_although_no_node_lives_that_long() {
    const MINUTE: Duration = Duration::from_secs(60);
    let mut ring = ring_with(1, None);
    done(&mut ring, Request::Grant { lease: 1, seconds: 900 });
    done(&mut ring, attach("key", 1));
    let granted = ring.now();
    while !entries(&mut ring).is_empty() {
        assert!(ring.now() - granted < 17 * MINUTE, "the lease does not end");
        let oldest = ring.running()[0];
        ring.destroy(oldest);
        ring.add_machine();
        ring.run_for(MINUTE / 2);
    }
    assert!(ring.now() - granted >= 15 * MINUTE);
}

#[test]
fn a_lease_with_few_keys_is_revoked_by_one_commit() {
    let mut ring = ring_with(1, None);
    done(&mut ring, Request::Grant { lease: 1, seconds: 600 });
    ["k1", "k2", "k3"].into_iter().for_each(|key| done(&mut ring, attach(key, 1)));
    let before = ring.events().get(Event::Committed);
    done(&mut ring, Request::Revoke { lease: 1 });
    assert_eq!(ring.events().get(Event::Committed) - before, 1);
    assert_eq!(entries(&mut ring).len(), 0);
}

#[test]
fn a_put_that_finds_a_lease_under_its_lock_does_not_read_the_key_again() {
    let mut ring = ring_with(1, None);
    done(&mut ring, Request::Grant { lease: 1, seconds: 600 });
    done(&mut ring, attach("k", 1));
    ring.run_for(SECOND);
    // A member also reads, to expire leases.
    let members = Topology::of(&ring).group_of("k").machines();
    let via = ring.running().into_iter().find(|it| !members.contains(it)).expect("two are spares");
    let has_read = std::rc::Rc::new(Cell::new(false));
    let noted = has_read.clone();
    ring.intercept(move |packet| {
        let reads = packet.carries(RequestKind::Fetch) || packet.carries(RequestKind::Read);
        noted.set(noted.get() || reads && packet.from == via);
        Fate::Deliver
    });
    write(&mut ring, via, |attempt| torc_checker::Request::of([put("k", attempt.to_string())]));
    assert!(!has_read.get());
    done(&mut ring, Request::Revoke { lease: 1 });
    assert_eq!(entries(&mut ring).len(), 1);
}

#[test]
fn a_lease_takes_thousands_of_keys_with_it_at_one_revision() {
    let mut ring = ring_with(1, None);
    done(&mut ring, Request::Grant { lease: 1, seconds: 3600 });
    for number in 0..3000 {
        drop(ring.submit_lease_call(MachineId(number % 7), attach(format!("key{number}"), 1), PROMISE));
        ring.run_for(SECOND / 500);
    }
    ring.run_for(SECOND);
    let mut revocation = ring.submit_lease_call(MachineId(1), Request::Revoke { lease: 1 }, PROMISE);
    let mut counts = BTreeSet::from([entries(&mut ring).len()]);
    while revocation.try_recv() == Ok(None) {
        counts.insert(entries(&mut ring).len());
    }
    counts.insert(entries(&mut ring).len());
    assert_eq!(counts, BTreeSet::from([0, 3000]));
}

/// Reads go on meanwhile, so only the members' own word shows the outage.
#[test]
fn leases_outlast_a_time_in_which_most_disks_are_too_full_to_renew_them() {
    let three_disks_fill_up = |ring: &mut Scenario| {
        let members = Topology::of(ring).group_of("key1").machines();
        for id in ring.machines() {
            let space = if members[..3].contains(&id) { Space::Exhausted } else { Space::Low };
            ring.set_room(id, Room { spare: 0, space });
        }
        assert_eq!(call(ring, Request::Renew { lease: 1 }), Reply::Refused);
        ring.run_for(OUTAGE);
        ring.machines().into_iter().for_each(|id| ring.set_room(id, Room::UNLIMITED));
    };
    assert_eq!(survivors(None, three_disks_fill_up), 10);
}

/// Grants a lease with a key. After `calm`, so many of its members have no room for `lack`, and no other node takes a seat.
fn lack_of_room(seconds: u64, full: usize, calm: Duration, lack: Duration, renews: bool) -> Scenario {
    let mut ring = ring_with(1, None);
    let members = Topology::of(&ring).group_of("key").machines();
    let begins = ring.now() + calm;
    done(&mut ring, Request::Grant { lease: 1, seconds });
    done(&mut ring, attach("key", 1));
    let until_then = begins - ring.now();
    ring.run_for(until_then);
    for id in ring.machines() {
        let space = if members[..full].contains(&id) { Space::Exhausted } else { Space::Scarce };
        ring.set_room(id, Room { spare: 0, space });
    }
    if renews {
        assert_eq!(call(&mut ring, Request::Renew { lease: 1 }), Reply::Refused);
    }
    let left = begins + lack - ring.now();
    ring.run_for(left);
    ring
}

fn has_its_time_once_room_returns(mut ring: Scenario, owed: Duration, lateness: Duration) {
    ring.machines().into_iter().for_each(|id| ring.set_room(id, Room::UNLIMITED));
    ring.run_for(owed - SECOND / 5);
    assert_eq!(entries(&mut ring).len(), 1, "the time without room has counted");
    ring.run_for(lateness);
    assert_eq!(entries(&mut ring), [], "the lease is late");
}

/// Nobody reports a backlog, as when the node that had the renewal has died.
#[test]
fn a_lease_that_comes_due_just_as_room_returns_has_its_whole_time() {
    (4..=24).into_par_iter().for_each(|quarters| {
        let ring = lack_of_room(5, 3, SECOND, quarters * SECOND / 4, quarters % 2 == 0);
        has_its_time_once_room_returns(ring, 5 * SECOND, 4 * SECOND);
    });
}

#[test]
fn a_renewal_that_finds_no_room_between_two_scans_keeps_its_lease() {
    (1790..1800).into_par_iter().for_each(|calm| {
        let ring = lack_of_room(1800, 3, calm * SECOND, SECOND, true);
        has_its_time_once_room_returns(ring, 60 * SECOND, 60 * SECOND);
    });
}

/// The two members that go on counting have refused nothing, and are resting between two scans.
#[test]
fn a_lack_of_room_is_not_forgotten_when_all_who_know_of_it_restart() {
    (1786..1800).into_par_iter().for_each(|calm| {
        let mut ring = lack_of_room(1800, 3, calm * SECOND, SECOND, true);
        for &member in &Topology::of(&ring).group_of("key").machines()[..3] {
            ring.kill(member);
            ring.set_room(member, Room::UNLIMITED);
            ring.start(member);
        }
        has_its_time_once_room_returns(ring, 60 * SECOND, 60 * SECOND);
    });
}

/// A ring with a key on a lease of half an hour that has so many seconds left.
fn long_lease(left: u32) -> Scenario {
    let mut ring = ring_with(1, None);
    done(&mut ring, Request::Grant { lease: 1, seconds: 1800 });
    done(&mut ring, attach("key", 1));
    ring.run_for((1800 - left) * SECOND);
    ring
}

/// Each learns from the others that nothing was refused before its start.
#[test]
fn a_lease_ends_on_time_although_most_members_restart_in_turn_between_any_two_scans() {
    let mut ring = long_lease(60);
    let overdue = ring.now() + (60 + 30) * SECOND;
    let counts = Topology::of(&ring).group_of("key").machines()[4];
    let mut others = ring.machines().into_iter().filter(|&id| id != counts).cycle();
    while ring.now() < overdue {
        let members = Topology::of(&ring).group_of("key").machines();
        let member = others.find(|id| members.contains(id)).unwrap();
        ring.kill(member);
        ring.start(member);
        ring.run_for(3 * SECOND);
    }
    assert_eq!(entries(&mut ring), [], "the lease is late");
}

#[test]
fn an_outage_between_two_scans_leaves_a_long_lease_its_minute() {
    (7..22).into_par_iter().for_each(|left| {
        let mut ring = long_lease(left);
        lose(&mut ring, |_| true);
        ring.run_for(6 * SECOND);
        heal(&mut ring);
        has_its_time_once_room_returns(ring, 60 * SECOND, 60 * SECOND);
    });
}

#[test]
fn a_jump_of_the_rings_time_hides_no_lack_of_room() {
    [(1794, 300 * SECOND), (1796, LEAP), (1798, LEAP)].into_par_iter().for_each(|(calm, jump)| {
        let mut ring = lack_of_room(1800, 3, calm * SECOND, SECOND, true);
        ring.ignore_invariants();
        ring.force_clock(MachineId(0), jump);
        has_its_time_once_room_returns(ring, 60 * SECOND, 60 * SECOND);
    });
}

/// Or a full ring would not get its room back.
#[test]
fn a_lease_ends_on_time_on_full_disks_while_a_majority_would_renew_it() {
    for full in 0..=2 {
        assert_eq!(entries(&mut lack_of_room(5, full, SECOND, 6 * SECOND, false)), [], "{full} disks");
    }
}

/// Between sites, where each commit takes about a tenth of a second. One lease in a hundred has more keys than the others.
fn end_a_crowd_within(limit: Duration) {
    let mut ring = ring_with(1, None);
    let mut all_at_once = |requests: Vec<Request>| {
        for some in requests.chunks(100) {
            let replies = Vec::from_iter(
                some.iter().map(|it| ring.submit_lease_call(MachineId(0), it.clone(), PROMISE)),
            );
            ring.run_for(SECOND * 3 / 2);
            assert!(replies.into_iter().all(|mut it| matches!(it.try_recv(), Ok(Some(Reply::Done { .. })))));
        }
    };
    let keys_of = |lease| {
        (0..if lease % 100 == 0 { 20 } else { 1 }).map(move |key| attach(format!("k{lease}/{key}"), lease))
    };
    all_at_once((1..=1000).map(|lease| Request::Grant { lease, seconds: 50 }).collect());
    all_at_once((1..=1000).flat_map(keys_of).collect());
    // After an outage they all have their whole time again, and so come due at one moment.
    lose(&mut ring, |_| true);
    ring.run_for(2 * SECOND);
    heal(&mut ring);
    ring.run_for(20 * SECOND);
    done(&mut ring, Request::Renew { lease: 7 });
    assert_eq!(entries(&mut ring).len(), 1190);
    let is_due = (0..400).any(|_| {
        ring.run_for(SECOND / 10);
        entries(&mut ring).len() < 1190
    });
    assert!(is_due);
    ring.run_for(limit);
    let left = Vec::from_iter(entries(&mut ring).into_iter().map(|entry| entry.key));
    assert_eq!(left, ["k7/0"], "some of a crowd are late");
}

#[test]
fn a_crowd_of_leases_ends_together_except_for_those_that_are_renewed() {
    end_a_crowd_within(3 * SECOND);
}

#[test]
fn a_crowd_of_leases_ends_within_a_second() {
    end_a_crowd_within(SECOND);
}

/// Thirty clients create a key each at the same moment, again and again. Returns how many revisions were shared.
/// The replicas do not lock residues, so that only the leases' own rows keep the keys apart, as they must across segments.
fn ties(key_of: fn(usize, i64) -> String) -> usize {
    ties_of(Some(Bug::ShareResidues), |round, lease| attach(key_of(round, lease), lease))
}

fn ties_without_leases(planted_bug: Option<Bug>) -> usize {
    ties_of(planted_bug, |round, client| attach(format!("election{round}/{client:x}/other"), 0))
}

fn ties_of(planted_bug: Option<Bug>, creation: impl Fn(usize, i64) -> Request) -> usize {
    let tuning = Tuning { planted_bug, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(7, 5) }, tuning);
    if planted_bug.is_some() {
        ring.ignore_invariants();
    }
    ring.settle();
    (1..=30).for_each(|lease| done(&mut ring, Request::Grant { lease, seconds: 3600 }));
    for round in 0..30 {
        for lease in 1..=30 {
            drop(ring.submit_lease_call(MachineId(lease as usize % 7), creation(round, lease), PROMISE));
        }
        ring.run_for(2 * SECOND);
    }
    ring.run_for(PROMISE);
    let entries = entries(&mut ring);
    assert_eq!(entries.len(), 900);
    entries.len() - BTreeSet::from_iter(entries.iter().map(|entry| entry.create_revision)).len()
}

#[test]
fn candidates_of_an_election_never_share_a_revision() {
    assert_eq!(ties(|round, lease| format!("election{round}/{lease:x}")), 0);
    let ties = ties_without_leases(Some(Bug::NoResidues));
    assert!(ties > 0, "this schedule proves nothing");
    println!("{ties} of 900 keys shared a revision");
}

/// Whether `second` can be created with lease 2 while the creation of `first` with lease 1 has its locks and is undecided.
fn overtakes(first: &str, second: &str) -> bool {
    let mut ring = ring_with(1, None);
    (1..=2).for_each(|lease| done(&mut ring, Request::Grant { lease, seconds: 3600 }));
    lose(&mut ring, |envelope| {
        envelope.carries(RequestKind::AcceptVotes) && envelope.from == MachineId(0)
            || envelope.carries(RequestKind::PromiseVotes)
    });
    let mut earlier = ring.submit_lease_call(MachineId(0), attach(first, 1), 2 * PROMISE);
    ring.run_for(SECOND / 3);
    let mut later = ring.submit_lease_call(MachineId(1), attach(second, 2), 2 * PROMISE);
    ring.run_for(2 * SECOND);
    assert_eq!(earlier.try_recv(), Ok(None), "the first creation should be undecided");
    let early_reply = later.try_recv().unwrap();
    let has_overtaken = early_reply.is_some();
    heal(&mut ring);
    ring.run_for(PROMISE);
    let reply = early_reply.or_else(|| later.try_recv().unwrap());
    assert!(matches!(reply, Some(Reply::Done { .. })), "{second} gets {reply:?}");
    has_overtaken
}

#[test]
fn two_joiners_of_one_queue_conflict() {
    assert!(!overtakes("election/1", "election/2"), "a joiner has overtaken another");
    assert!(overtakes("election/1", "other/2"), "different queues conflict");
}

#[test]
fn the_readers_and_writers_of_one_lock_conflict() {
    for (first, second) in [("read", "write"), ("write", "read"), ("write", "write")] {
        let (first, second) = (format!("lock/{first}/777"), format!("lock/{second}/888"));
        assert!(!overtakes(&first, &second), "{second} has overtaken {first}");
    }
    assert!(overtakes("lock/read/777", "other/write/888"), "different locks conflict");
}

#[test]
fn waiters_for_a_read_write_lock_never_share_a_revision() {
    let key_of = |round, lease| {
        let folder = if lease % 3 == 0 { "read" } else { "write" };
        format!("lock{round}/{folder}/17992137611310{lease:02}999")
    };
    assert_eq!(ties(key_of), 0);
}

#[test]
fn keys_that_are_created_with_leases_never_share_a_revision_whatever_their_names() {
    assert_eq!(ties(|round, lease| format!("election{round}/{lease:x}/other")), 0);
    assert_eq!(ties(|round, lease| format!("client{lease}-in-round{round}.")), 0);
}

#[test]
fn keys_that_are_created_without_leases_never_share_a_revision() {
    assert_eq!(ties_without_leases(None), 0, "keys without leases share a revision");
}

/// A waiter at the `Barrier` of etcd 3.4 watches from the revision of its read, and expects to be shown the put as well.
#[test]
#[should_panic(expected = "the waiter never sees the put")]
fn a_waiter_at_a_barrier_watches_from_the_put_that_has_raised_it() {
    let mut ring = ring_with(1, None);
    done(&mut ring, attach("barrier", 0));
    ring.run_for(SECOND);
    let reply = call(&mut ring, Request::Scan(Span::new("barrier", "barries")));
    let Reply::Entries { revision, entries } = reply else { panic!("a scan gets {reply:?}") };
    assert_eq!(revision, entries[0].create_revision, "the waiter never sees the put");
}

/// Returns whether a lease still lists a key after a plain put has overwritten that.
fn stays_listed(bug: Option<Bug>) -> bool {
    let mut ring = ring_with(1, bug);
    done(&mut ring, Request::Grant { lease: 1, seconds: 3600 });
    done(&mut ring, attach("key", 1));
    ring.run_for(SECOND);
    write(&mut ring, MachineId(1), |attempt| torc_checker::Request::of([put("key", attempt.to_string())]));
    match call(&mut ring, Request::Scan(Span::new("\0\0attached/", "\0\0attached0"))) {
        Reply::Entries { entries, .. } => !entries.is_empty(),
        other => panic!("a scan gets {other:?}"),
    }
}

#[test]
fn a_plain_put_takes_its_key_from_a_lease_although_it_has_not_read_it() {
    assert!(!stays_listed(None));
    assert!(stays_listed(Some(Bug::DirectPutKeepsAttachment)));
}

#[test]
fn random_seeds_find_every_planted_bug() {
    let hunts = [
        (Bug::CompactLocally, Fault::Delay, "a compacted revision was read"),
        (Bug::ExpireDespiteRenewal, Fault::Delay, "ended early"),
        (Bug::CountUnwitnessedSilence, Fault::ClockJump, "ended early"),
        (Bug::ExpireByRingTime, Fault::Clock, "ended early"),
        (Bug::DeleteDetachedKeys, Fault::Delay, "vanished without a lease"),
        (Bug::NeverCountLongKeys, Fault::Delay, "has outgrown one commit"),
        (Bug::TrustMissingReceipt, Fault::Delay, "a named request had two outcomes"),
        (Bug::ForgetFailedCompare, Fault::Delay, "a named request had two outcomes"),
    ];
    hunts.into_par_iter().for_each(|(bug, fault, complaint)| {
        let options = Options {
            bug: Some(bug),
            faults: Some(vec![fault, Fault::Crash]),
            leases: true,
            ..Options::default()
        };
        let finds = |seed| {
            simulate(seed, &options, Trace::Silent).failure.is_some_and(|failure| failure.contains(complaint))
        };
        assert!((0..500).any(finds), "no seed fails with \"{complaint}\": torc-sim run --seeds 500{options}");
    });
}

#[test]
fn on_a_calm_ring_leases_of_every_length_end_as_soon_as_promised() {
    let mut ring = ring_with(1, None);
    let granted = ring.now();
    // Each time to live, with the seconds by which docs/use/leases.md allows it to be late.
    let leases = [(10, 1), (110, 3), (900, 4 + 27), (3600, 30 + 108)];
    for (seconds, _) in leases {
        done(&mut ring, Request::Grant { lease: seconds as i64, seconds });
        done(&mut ring, attach(format!("key{seconds}"), seconds as i64));
    }
    let all_granted = ring.now();
    for (ended, (seconds, lateness)) in leases.into_iter().enumerate() {
        let until_just_before = granted + Duration::from_secs(seconds) - SECOND / 5 - ring.now();
        ring.run_for(until_just_before);
        assert_eq!(entries(&mut ring).len(), leases.len() - ended);
        let until_overdue = all_granted + Duration::from_secs(seconds + lateness) - ring.now();
        ring.run_for(until_overdue);
        assert_eq!(entries(&mut ring).len(), leases.len() - ended - 1, "the lease of {seconds} s");
    }
}

const DAY_SECS: u64 = 24 * 3600;

fn inspect_just_after_a_leap(seconds: u64) {
    let mut ring = ring_with(1, None);
    ring.ignore_invariants();
    done(&mut ring, Request::Grant { lease: 1, seconds });
    ring.force_clock(MachineId(0), LEAP);
    let reply = call(&mut ring, Request::Inspect { lease: 1 });
    assert_eq!(reply, Reply::Keys(Vec::new()), "the remaining time is refused");
}

#[test]
fn the_remaining_time_is_told_just_after_a_leap() {
    [10, 100, 1000].into_iter().for_each(inspect_just_after_a_leap);
}

#[test]
fn the_remaining_time_of_a_long_lease_is_told_just_after_a_leap() {
    [1800, DAY_SECS].into_iter().for_each(inspect_just_after_a_leap);
}

/// A ring whose time has just leapt, with a key on a lease of half an hour that has so many seconds left.
fn leap_in_a_long_lease(left: u32) -> Scenario {
    let mut ring = ring_with(1, None);
    ring.ignore_invariants();
    done(&mut ring, Request::Grant { lease: 1, seconds: 1800 });
    done(&mut ring, attach("key", 1));
    ring.run_for((1800 - left) * SECOND);
    ring.force_clock(MachineId(0), LEAP);
    ring
}

#[test]
fn a_scan_that_a_leap_brings_forward_leaves_the_lease_its_time() {
    let mut ring = leap_in_a_long_lease(200);
    let leapt = ring.now();
    assert_eq!(call(&mut ring, Request::Inspect { lease: 1 }), Reply::Keys(vec!["key".into()]));
    let until_just_before = leapt + 199 * SECOND - ring.now();
    ring.run_for(until_just_before);
    assert_eq!(entries(&mut ring).len(), 1, "the lease has ended early");
    ring.run_for(32 * SECOND);
    assert_eq!(entries(&mut ring), [], "the lease is late");
}

#[test]
fn the_remaining_time_of_a_lease_near_its_end_is_told_just_after_a_lossy_recovery() {
    let mut ring = ring_with(1, None);
    done(&mut ring, Request::Grant { lease: 1, seconds: 1800 });
    done(&mut ring, attach("key", 1));
    let members = ring.settle().group_of("key").machines();
    ring.run_for(1765 * SECOND);
    members[..3].iter().for_each(|&node| ring.destroy(node));
    ring.recover(LOSING_RECENT_WRITES);
    let reply = call(&mut ring, Request::Inspect { lease: 1 });
    assert_eq!(reply, Reply::Keys(vec!["key".into()]), "the remaining time is refused");
}

#[test]
fn the_remaining_time_of_a_lease_near_its_end_is_told_just_after_a_leap() {
    let reply = call(&mut leap_in_a_long_lease(30), Request::Inspect { lease: 1 });
    assert_eq!(reply, Reply::Keys(vec!["key".into()]), "the remaining time is refused");
}

/// By the age of its row, the lease would have no time left.
#[test]
fn the_remaining_time_is_not_told_from_a_row_that_is_a_leap_old() {
    let mut ring = ring_with(1, None);
    ring.ignore_invariants();
    done(&mut ring, Request::Grant { lease: 1, seconds: 100 });
    done(&mut ring, attach("key", 1));
    ring.force_clock(MachineId(0), LEAP);
    // This call has no time to wait for the next scan.
    assert_eq!(ring.lease_call(MachineId(0), Request::Inspect { lease: 1 }, SECOND / 2), Reply::Refused);
    ring.run_for(2 * SECOND);
    assert_eq!(call(&mut ring, Request::Inspect { lease: 1 }), Reply::Keys(vec!["key".into()]));
    ring.run_for(96 * SECOND);
    assert_eq!(entries(&mut ring).len(), 1, "the lease has ended early");
    ring.run_for(4 * SECOND);
    assert_eq!(entries(&mut ring), [], "the lease is late");
}

/// On a full ring, sends a named request that reads a value of so many bytes. Unless it also puts a key, its receipt is all
/// that needs room, as with a named delete.
fn named_on_a_full_ring(read_bytes: usize, puts: bool) -> Reply {
    let tuning = Tuning { max_bytes: 50_000, sample_bytes: 1, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(5, 5), tuning);
    ring.settle();
    done(&mut ring, Request::Grant { lease: 1, seconds: 600 });
    for (key, bytes) in [("gate", read_bytes), ("filler", 100_000)] {
        done(&mut ring, Request::Put { key: key.into(), value: "x".repeat(bytes), lease: 0 });
    }
    ring.run_for(3 * SECOND);
    assert_eq!(call(&mut ring, attach("more", 0)), Reply::Refused);
    let (label, gate, witness) = ("job".into(), "gate".into(), "witness".into());
    let version = if puts { 0 } else { 1 };
    call(&mut ring, Request::Named(NamedRequest { lease: 1, label, sequence: 1, gate, version, witness }))
}

#[test]
fn a_full_ring_takes_a_receipt_but_not_a_named_put() {
    assert!(matches!(named_on_a_full_ring(10, false), Reply::Ran { .. }), "the receipt is refused");
    assert_eq!(named_on_a_full_ring(10, true), Reply::Refused);
}

#[test]
fn a_full_ring_refuses_the_large_receipt_of_a_request_that_deletes_nothing() {
    assert_eq!(named_on_a_full_ring(20_000, false), Reply::Refused);
}

/// Also returns a majority of the residues' group, which the other segments of a creation in `z` can do without.
fn ring_with_residues_apart(seed: u64) -> Option<(Scenario, [MachineId; 2])> {
    let tuning = Tuning { min_segment_bytes: 256, ..small_and_forgetful() };
    let mut ring = Scenario::calm(seed, Layout::even(12, 3), tuning);
    write(&mut ring, MachineId(0), filler);
    (1..=40).for_each(|lease| done(&mut ring, Request::Grant { lease, seconds: 3600 }));
    let topology = ring.settle();
    let group_of = |key| topology.group_of(key).machines();
    let needed = ["\0\0attached/", "\0\0lease/", "z"].map(group_of);
    let residues = group_of("\0\0residue/");
    let spares_the_rest =
        |pair: &[MachineId; 2]| needed.iter().all(|group| !pair.iter().all(|node| group.contains(node)));
    let mut pairs = [[0, 1], [0, 2], [1, 2]].into_iter().map(|pair| pair.map(|seat| residues[seat]));
    Some((ring, pairs.find(spares_the_rest)?))
}

/// A creation writes the row of its residue without reading it.
#[test]
fn a_healthy_listing_is_read_while_the_segment_of_the_residues_is_down() {
    let (mut ring, majority) = first_scene(ring_with_residues_apart);
    majority.into_iter().for_each(|node| ring.kill(node));
    ring.run_for(PROMISE);
    let [reader, writer, ..] = ring.running()[..] else { unreachable!("ten nodes are left") };
    assert!(read(&mut ring, reader, Span::new("z", "zz")).is_empty());

    for number in 0..4 {
        drop(ring.submit_lease_call(writer, attach(format!("z{number}"), 1), 2 * PROMISE));
        ring.run_for(SECOND * 2 / 5);
    }
    let deadline = ring.now() + 5 * SECOND;
    let listing = ring.insist(reader, deadline, |_| torc_checker::Request::of([range("z", "zz")]));
    assert!(listing.is_some(), "doomed creations make a healthy listing unreadable");
}

/// The coordinator learns of the loss only from its first attempt.
#[test]
fn a_coordinator_that_has_not_heard_of_a_loss_holds_up_no_healthy_listing() {
    let is_listed = |seed, has_creation: bool| {
        let (mut ring, majority) = ring_with_residues_apart(seed)?;
        let mut others = ring.running().into_iter().filter(|node| !majority.contains(node));
        let (reader, writer) = (others.next().unwrap(), others.next().unwrap());
        lose(&mut ring, move |envelope| majority.contains(&envelope.to));
        if has_creation {
            drop(ring.submit_lease_call(writer, attach("z", 1), PROMISE));
        }
        ring.run_for(SECOND / 2);
        let reply = ring.lease_call(reader, Request::Scan(Span::new("z", "zz")), SECOND * 3 / 4);
        Some(matches!(reply, Reply::Entries { .. }))
    };
    for seed in scenes(|seed| is_listed(seed, false)?.then_some(seed)).take(50) {
        assert!(is_listed(seed, true) == Some(true), "a doomed creation holds up a healthy listing");
    }
}

/// The members have been rebooted and cannot vote yet, but they answer, so no coordinator doubts them.
#[test]
fn a_healthy_listing_is_read_while_the_members_for_the_residues_decline() {
    let (mut ring, majority) = first_scene(ring_with_residues_apart);
    lose(&mut ring, |envelope| envelope.carries(RequestKind::PromiseView));
    for node in majority {
        ring.crash(node);
        ring.start(node);
    }
    ring.run_for(PROMISE);
    let mut others = ring.running().into_iter().filter(|node| !majority.contains(node));
    let (reader, writer) = (others.next().unwrap(), others.next().unwrap());
    assert!(read(&mut ring, reader, Span::new("z", "zz")).is_empty());
    let mut listing = None;
    for number in 0..20 {
        drop(ring.submit_lease_call(writer, attach(format!("z{number}"), 1), 2 * SECOND));
        ring.run_for(SECOND * 2 / 5);
        if number == 5 {
            listing = Some(ring.submit_lease_call(reader, Request::Scan(Span::new("z", "zz")), SECOND));
        }
    }
    let reply = listing.unwrap().try_recv();
    assert!(
        matches!(reply, Ok(Some(Reply::Entries { .. }))),
        "doomed creations make a healthy listing unreadable"
    );
}

/// An open bug: a waiter creates its key at members whose clocks are ahead, and then looks for rivals in another segment.
#[test]
#[should_panic(expected = "a rival that the waiter has not seen is ahead of it")]
fn a_read_that_leaves_out_the_waiters_own_key_misses_no_lower_revision() {
    // Chance places the seats and the commit's record.
    let scene = |seed| {
        let tuning = Tuning { min_segment_bytes: 256, ..small_and_forgetful() };
        let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(12, 3) }, tuning);
        write(&mut ring, MachineId(0), filler);
        (1..=40).for_each(|lease| done(&mut ring, Request::Grant { lease, seconds: 3600 }));
        let topology = ring.settle();
        let members = topology.group_of("z").machines();
        let side = [members[0], members[1]];
        let far = ring.running().into_iter().find(|node| !members.contains(node))?;
        // A confirmation would tell the lease's segment the revision, but a retry needs none.
        let aborts = ring.events().get(Event::Aborted);
        let has_asked = Cell::new(false);
        ring.intercept(move |it| {
            if it.carries(RequestKind::ConfirmReads) {
                has_asked.set(true);
                return Fate::Drop;
            }
            let locks_own_key = it.carries(RequestKind::Prepare) && members.contains(&it.to);
            if has_asked.get() && locks_own_key { Fate::Hold } else { Fate::Deliver }
        });
        let mut own = ring.submit_lease_call(side[0], attach("z", 1), PROMISE);
        ring.step_until(SECOND, |ring| ring.events().get(Event::Aborted) > aborts).then_some(())?;
        ring.run_for(SECOND / 10);
        lose(&mut ring, move |it| side.contains(&it.from) != side.contains(&it.to));
        ring.force_clock(side[1], 5 * SECOND);
        ring.release(|it| side.contains(&it.to));
        ring.run_for(SECOND / 10);
        let Ok(Some(Reply::Done { revision: own })) = own.try_recv() else { return None };
        let seen = ring.lease_call(far, Request::Scan(Span::new("a", "aa")), 2 * SECOND);
        let Reply::Entries { entries, .. } = seen else { return None };
        assert_eq!(entries, []);
        let Reply::Done { revision: rival } = ring.lease_call(far, attach("a", 2), 2 * SECOND) else {
            return None;
        };
        Some((own, rival))
    };
    let (own, rival) = (0..100).find_map(scene).expect("no seed sets the scene");
    assert!(own < rival, "a rival that the waiter has not seen is ahead of it");
}

/// The segment of the lease is only read, and the votes are held up until its lock has been released.
#[test]
fn a_leased_creation_releases_its_read_locks_at_the_revision_of_its_commit() {
    let tuning = Tuning { min_segment_bytes: 256, ..small_and_forgetful() };
    let mut ring = Scenario::calm(1, Layout::even(12, 3), tuning);
    write(&mut ring, MachineId(0), filler);
    (1..=120).for_each(|lease| done(&mut ring, Request::Grant { lease, seconds: 3600 }));
    ring.settle();
    let (sender, releases) = mpsc::channel();
    ring.intercept(move |envelope| {
        envelope.packet.releases().for_each(|at| sender.send(at.0.cast_signed()).unwrap());
        if envelope.carries(RequestKind::PromiseVotes) {
            Fate::Drop
        } else if envelope.carries(RequestKind::AcceptVotes) {
            Fate::Hold
        } else {
            Fate::Deliver
        }
    });
    let mut reply = ring.submit_lease_call(MachineId(0), attach("z", 100), PROMISE);
    ring.run_for(SECOND);
    let released = BTreeSet::from_iter(releases.try_iter());
    assert!(!released.is_empty(), "this schedule proves nothing");
    ring.release(|_| true);
    heal(&mut ring);
    ring.run_for(PROMISE);
    let Ok(Some(Reply::Done { revision })) = reply.try_recv() else { panic!("the key is not created") };
    assert_eq!(released, [revision].into(), "read locks are released below the commit");
}

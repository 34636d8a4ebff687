//! The end of a lease with many keys, or with many rows that drops have left behind.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::Span;
use torc_checker::leases::{Reply, Request};
use torc_protocol::config::Tuning;
use torc_protocol::{MessageKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

const VIA: MachineId = MachineId(0);
const TTL: Duration = Duration::from_secs(30);

/// Its lease has the keys `a` and `b`, and so many of 500 bytes under `m`, which do not compress.
fn ring_with_lease(keys: usize, keys_per_commit: usize) -> Scenario {
    ring_of_seed(1, keys, keys_per_commit)
}

fn ring_of_seed(seed: u64, keys: usize, keys_per_commit: usize) -> Scenario {
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(5, 5) }, Tuning::default());
    ring.lease_settings.keys_per_commit = keys_per_commit;
    for id in ring.machines() {
        ring.kill(id);
        ring.start(id);
    }
    ring.settle();
    lease_call(&mut ring, VIA, Request::Grant { lease: 1, seconds: TTL.as_secs() });
    let mut random = fastrand::Rng::with_seed(1);
    let long =
        (0..keys).map(|_| String::from_iter("m".chars().chain((1..500).map(|_| random.alphanumeric()))));
    for key in long.chain(["a".into(), "b".into()]) {
        lease_call(&mut ring, VIA, Request::Put { key, value: String::new(), lease: 1 });
    }
    lease_call(&mut ring, VIA, Request::Renew { lease: 1 });
    ring
}

fn short_keys(ring: &mut Scenario) -> Option<usize> {
    match ring.lease_call(VIA, Request::Scan(Span::new("a", "c")), SECOND) {
        Reply::Entries { entries, .. } => Some(entries.len()),
        _ => None,
    }
}

fn await_end(ring: &mut Scenario, limit: Duration) {
    let deadline = ring.now() + limit;
    while short_keys(ring) != Some(0) {
        assert!(ring.now() < deadline, "the lease does not end");
        ring.run_for(SECOND / 10);
    }
}

fn sent(ring: &Scenario) -> u64 {
    ring.machines().iter().map(|&id| ring.bytes_on_line(id)).sum()
}

fn put_without_lease(key: &str) -> Request {
    Request::Put { key: key.into(), value: String::new(), lease: 0 }
}

/// A tenth of the most keys that go together, on a tenth of a donor's link.
#[test]
fn a_large_lease_ends_on_slow_links_in_about_one_try() {
    for revokers in [0, 5] {
        let mut ring = ring_with_lease(1000, 10_000);
        ring.machines().into_iter().for_each(|id| ring.limit_line(id, 10_000_000));
        ring.run_for(TTL - SECOND);
        let before = sent(&ring);
        for via in 0..revokers {
            drop(ring.submit_lease_call(MachineId(via), Request::Revoke { lease: 1 }, PROMISE));
        }
        await_end(&mut ring, 5 * SECOND);
        let megabytes = (sent(&ring) - before) >> 20;
        // One try takes about eight.
        assert!(megabytes < 16, "the nodes have sent {megabytes} MiB");
    }
}

#[test]
fn another_node_takes_over_from_one_that_dies_while_it_deletes() {
    let mut ring = ring_with_lease(300, 10_000);
    let ender = MachineId(1);
    lose(&mut ring, move |envelope| envelope.from == ender && envelope.carries(MessageKind::Upload));
    drop(ring.submit_lease_call(ender, Request::Revoke { lease: 1 }, 6 * PROMISE));
    ring.run_for(PROMISE);
    ring.kill(ender);
    assert_eq!(short_keys(&mut ring), Some(2), "another node has not left the work to the claimant");
    await_end(&mut ring, 6 * SECOND);
}

#[test]
fn the_keys_that_a_drop_has_left_go_at_one_revision() {
    let mut ring = ring_with_lease(50, 10);
    for key in ["y", "z"] {
        lease_call(&mut ring, VIA, Request::Put { key: key.into(), value: String::new(), lease: 1 });
    }
    write(&mut ring, VIA, |_| drop_of(Span::new("m", "n")));
    drop(ring.submit_lease_call(MachineId(1), Request::Revoke { lease: 1 }, PROMISE));
    let counts = (0..1000).map(|_| match ring.lease_call(VIA, Request::Scan(Span::new("a", "~")), PROMISE) {
        Reply::Entries { entries, .. } => entries.len(),
        other => panic!("a scan gets {other:?}"),
    });
    assert_eq!(BTreeSet::from_iter(counts), [0, 4].into(), "the keys have gone in parts");
}

/// Clients take so many keys from the lease, at all nodes in turn, from just before it is due.
fn overwrite_as_it_ends(mut ring: Scenario, count: usize, gap: Duration) {
    let long_keys =
        |ring: &mut Scenario| match ring.lease_call(VIA, Request::Scan(Span::new("m", "n")), PROMISE) {
            Reply::Entries { entries, .. } => Vec::from_iter(entries.into_iter().map(|entry| entry.key)),
            other => panic!("a scan gets {other:?}"),
        };
    let (keys, mut puts) = (long_keys(&mut ring), Vec::new());
    ring.machines().into_iter().for_each(|id| ring.limit_line(id, 10_000_000));
    ring.run_for(TTL - SECOND / 4);
    for (number, key) in keys[..count].iter().enumerate() {
        let put = Request::Put { key: key.clone(), value: String::new(), lease: 0 };
        puts.push((key, ring.submit_lease_call(MachineId(number % 5), put, 2 * SECOND)));
        ring.run_for(gap);
    }
    assert_eq!(short_keys(&mut ring), Some(0), "the lease does not end");
    ring.run_for(2 * SECOND);
    let left = long_keys(&mut ring);
    for (key, mut reply) in puts {
        assert!(
            left.contains(key) || !matches!(reply.try_recv(), Ok(Some(Reply::Done { .. }))),
            "a put is lost"
        );
    }
}

#[test]
fn a_large_lease_ends_while_a_client_overwrites_its_keys() {
    (1..=6).for_each(|seed| overwrite_as_it_ends(ring_of_seed(seed, 1000, 10_000), 200, SECOND / 10));
}

/// One of the five nodes is the combiner of these puts.
#[test]
fn no_batch_takes_a_key_from_a_lease_that_its_combiner_is_deleting() {
    for ender in (0..5).map(MachineId) {
        let mut ring = ring_with_lease(300, 10_000);
        lose(&mut ring, |envelope| envelope.carries(MessageKind::Upload));
        drop(ring.submit_lease_call(ender, Request::Revoke { lease: 1 }, 6 * PROMISE));
        ring.run_for(SECOND);
        ring.retune(|tuning| tuning.combines_most_writes = true);
        for _ in 0..4 {
            let reply = ring.lease_call(VIA, put_without_lease("a"), 2 * SECOND);
            assert!(!matches!(reply, Reply::Done { .. }), "a put has passed the shield");
        }
    }
}

#[test]
fn a_put_that_spoils_a_try_costs_only_another() {
    let mut ring = ring_with_lease(1000, 10_000);
    ring.machines().into_iter().for_each(|id| ring.limit_line(id, 10_000_000));
    let before = sent(&ring);
    let is_uploading = Rc::new(Cell::new(false));
    let seen = is_uploading.clone();
    lose(&mut ring, move |envelope| {
        seen.set(seen.get() || envelope.carries(MessageKind::Upload));
        envelope.carries(RequestKind::Shield)
    });
    let mut revoke = ring.submit_lease_call(MachineId(1), Request::Revoke { lease: 1 }, 6 * PROMISE);
    assert!(ring.step_until(PROMISE, |_| is_uploading.get()));
    lease_call(&mut ring, VIA, put_without_lease("a"));
    ring.run_for(4 * PROMISE);
    assert!(matches!(revoke.try_recv(), Ok(Some(Reply::Done { .. }))), "the lease does not end");
    assert_eq!(short_keys(&mut ring), Some(1));
    let megabytes = (sent(&ring) - before) >> 20;
    // Two tries take about forty with the copies for slower members, and to read all the keys takes seventy more.
    assert!(megabytes < 64, "the nodes have sent {megabytes} MiB");
}

#[test]
fn writes_to_its_keys_are_served_once_a_large_lease_has_ended() {
    let mut ring = ring_with_lease(1000, 10_000);
    ring.machines().into_iter().for_each(|id| ring.limit_line(id, 10_000_000));
    ring.run_for(TTL + SECOND);
    let mut put = ring.submit_lease_call(
        VIA,
        Request::Put { key: "a".into(), value: String::new(), lease: 0 },
        PROMISE,
    );
    assert_eq!(short_keys(&mut ring), Some(2), "it has ended already");
    ring.run_for(PROMISE / 2);
    assert!(matches!(put.try_recv(), Ok(Some(Reply::Done { .. }))));
    assert_eq!(short_keys(&mut ring), Some(1));
}

//! The range of `a` has the rows of all leases, and loses its last writes. The keys that they are about lie in the healthy one.

use torc_checker::leases::{NamedRequest, Reply, Request};
use torc_protocol::api::{Answer, LeaseId, Operation, Refusal};
use torc_protocol::room::{Room, Space};

use super::*;

const OLD: i64 = 1;
const LOST: i64 = 2;

impl Dispute {
    fn ask(&mut self, request: Request) -> Reply {
        self.ring.lease_call(self.coordinator, request, PROMISE)
    }

    fn demand(&mut self, request: Request) {
        let reply = self.ask(request.clone());
        assert!(matches!(reply, Reply::Done { .. } | Reply::Ran { .. }), "{request:?}: {reply:?}");
    }

    fn attach(&mut self, key: &str, lease: i64) {
        self.demand(Request::Put { key: key.into(), value: String::new(), lease });
    }

    fn version_of(&mut self, key: &str) -> Option<i64> {
        let Reply::Entries { entries, .. } = self.ask(Request::Scan(Span::key(key))) else {
            panic!("no answer")
        };
        entries.first().map(|entry| entry.version)
    }
}

/// The lease `OLD` outlasts the recovery, and the survivors miss all that `meanwhile` does.
fn recovered(seconds: u64, meanwhile: impl Fn(&mut Dispute)) -> Dispute {
    let mut dispute = Dispute::any();
    dispute.demand(Request::Grant { lease: OLD, seconds });
    after_a_loss(dispute, meanwhile)
}

fn after_a_loss(mut dispute: Dispute, meanwhile: impl Fn(&mut Dispute)) -> Dispute {
    dispute.ring.run_for(3 * SECOND);
    let is_cut = crosses(&dispute.survivors);
    lose(&mut dispute.ring, move |it| is_always_lost(it) || is_cut(it));
    meanwhile(&mut dispute);
    dispute.ring.run_for(3 * SECOND);
    dispute.lost.iter().for_each(|&node| dispute.ring.destroy(node));
    lose(&mut dispute.ring, is_always_lost);
    dispute.recover();
    dispute
}

fn named(lease: i64, witness: &str) -> Request {
    let (label, gate, witness) = (witness.into(), "z gate".into(), witness.into());
    Request::Named(NamedRequest { lease, label, sequence: 0, gate, version: -1, witness })
}

#[test]
fn a_key_whose_attachment_was_given_up_ends_with_its_lease() {
    let mut dispute = recovered(600, |it| it.attach("z", OLD));
    dispute.demand(Request::Revoke { lease: OLD });
    assert_eq!(dispute.version_of("z"), None, "the key has outlived a revoke");

    let mut dispute = recovered(30, |it| it.attach("z", OLD));
    assert_eq!(dispute.version_of("z"), Some(1));
    dispute.ring.run_for(4 * PROMISE);
    assert_eq!(dispute.version_of("z"), None, "the key has outlived its time");
}

#[test]
fn a_lease_that_was_given_up_can_still_be_revoked_with_its_keys() {
    let mut dispute = recovered(600, |it| {
        it.demand(Request::Grant { lease: LOST, seconds: 600 });
        ["z1", "z2"].into_iter().for_each(|key| it.attach(key, LOST));
    });
    assert_ne!(dispute.ask(Request::Inspect { lease: LOST }), Reply::NoLease);
    dispute.ring.run_for(PROMISE);
    assert_eq!(dispute.ask(Request::Inspect { lease: LOST }), Reply::Keys(vec!["z1".into(), "z2".into()]));
    dispute.demand(Request::Revoke { lease: LOST });
    assert_eq!(["z1", "z2"].map(|key| dispute.version_of(key)), [None; 2]);
}

#[test]
fn the_search_is_done_and_leases_end_although_the_ring_is_full() {
    let mut dispute = recovered(600, |it| {
        it.demand(Request::Grant { lease: LOST, seconds: 600 });
        it.attach("z1", LOST);
        it.attach("z2", OLD);
        for node in it.ring.running() {
            it.ring.set_room(node, Room { spare: 0, space: Space::Low });
        }
    });
    dispute.ring.run_for(PROMISE);
    assert_eq!(dispute.ask(Request::Grant { lease: 3, seconds: 600 }), Reply::Refused);
    [OLD, LOST].into_iter().for_each(|lease| dispute.demand(Request::Revoke { lease }));
    assert_eq!(["z1", "z2"].map(|key| dispute.version_of(key)), [None; 2]);
}

#[test]
fn a_named_request_whose_receipt_was_given_up_does_not_run_again() {
    let requests = [named(OLD, "z1"), named(LOST, "z2")];
    let mut dispute = recovered(600, |it| {
        it.demand(Request::Grant { lease: LOST, seconds: 600 });
        it.attach("z", LOST);
        requests.iter().for_each(|request| it.demand(request.clone()));
    });
    dispute.ring.run_for(PROMISE);
    assert_eq!(requests.map(|request| dispute.ask(request)), [Reply::Refused, Reply::Refused]);
    dispute.demand(Request::Grant { lease: 3, seconds: 600 });
    dispute.demand(named(3, "z3"));
    assert_eq!(["z1", "z2", "z3"].map(|key| dispute.version_of(key)), [Some(1); 3]);
}

/// The search takes several seconds to get from the first of these keys to the last.
fn grant_with_distant_keys(dispute: &mut Dispute, keys: &[&str]) {
    dispute.ring.lease_settings.rows_per_page = 1;
    dispute.demand(Request::Grant { lease: LOST, seconds: 600 });
    (100..400).for_each(|number| dispute.attach(&format!("z{number}"), 0));
    keys.iter().for_each(|key| dispute.attach(key, LOST));
}

#[test]
fn a_lease_is_not_taken_for_missing_before_it_is_granted_again() {
    let mut dispute = recovered(600, |it| grant_with_distant_keys(it, &["zz"]));
    let replies = Vec::from_iter((0..90).map(|_| {
        dispute.ring.run_for(SECOND);
        dispute.ask(Request::Put { key: "z".into(), value: String::new(), lease: LOST })
    }));
    assert!(matches!(replies[..], [Reply::Refused, .., Reply::Done { .. }]), "{replies:?}");
    assert!(!replies.contains(&Reply::NoLease));
    assert_eq!(dispute.ask(Request::Put { key: "z".into(), value: String::new(), lease: 3 }), Reply::NoLease);
}

/// A limit: only the search can find the key, which has to go together with the lease.
#[test]
#[should_panic(expected = "the lease is late")]
fn a_lease_whose_list_of_keys_is_short_ends_on_time() {
    for mut dispute in torc_sim::scenes::scenes(|seed| Dispute::cast(seed, None)).take(40) {
        grant_with_distant_keys(&mut dispute, &[]);
        dispute.demand(Request::Grant { lease: OLD, seconds: 10 });
        let mut dispute = after_a_loss(dispute, |it| it.attach("zz", OLD));
        dispute.ring.run_for(12 * SECOND);
        let on_time = dispute.version_of("zz");
        dispute.ring.run_for(9 * PROMISE);
        assert_eq!(dispute.version_of("zz"), None, "it never ends");
        assert_eq!(on_time, None, "the lease is late");
    }
}

#[test]
fn nor_does_a_combiner_record_that_it_is_missing() {
    let mut dispute = recovered(600, |it| grant_with_distant_keys(it, &["zz"]));
    let Dispute { ring, coordinator, .. } = &mut dispute;
    ring.retune(|tuning| tuning.combines_most_writes = true);
    for number in 0..8 {
        let put = Operation::Update { key: "z".into(), value: Some("".into()), lease: Some(LeaseId(LOST)) };
        let (key, label) = (format!("z receipt {number}").into(), Default::default());
        let named = Operation::Record { key, label, transaction: put.into() };
        ring.submit_unrecorded(*coordinator, named.into(), SECOND);
        ring.run_for(SECOND / 4);
    }
    ring.run_for(SECOND);
    let results: Vec<Option<Result<Answer, _>>> =
        std::iter::from_fn(|| ring.next_ending()).map(|it| it.result).collect();
    assert!(
        results.len() == 8 && results.iter().all(|it| matches!(it, Some(Err(Refusal::Unavailable)))),
        "{results:?}"
    );
}

/// The first recovery loses rows of leases. The second loses only the deletion of a key, whose lease has been revoked in between.
#[test]
fn a_second_recovery_does_not_grant_a_lease_again_that_has_ended_since_the_first() {
    let scene = |seed| {
        let mut dispute = Dispute::cast(seed, None)?;
        dispute.demand(Request::Grant { lease: OLD, seconds: 6000 });
        dispute.attach("z", OLD);
        let mut dispute = after_a_loss(dispute, |_| {});
        (0..8).for_each(|_| _ = dispute.ring.add_machine());
        await_repairs(&mut dispute.ring);
        let topology = dispute.ring.settle();
        let [of_leases, of_key] = ["\0", "z"].map(|key| topology.group_of(key).machines());
        let is_free = |it: &MachineId| !of_leases.contains(it) && *it != dispute.coordinator;
        let lost = Vec::from_iter(of_key.iter().copied().filter(is_free).take(3));
        let left = Vec::from_iter(of_key.into_iter().filter(|it| !lost.contains(it)));
        (lost.len() == 3 && !left.contains(&dispute.coordinator)).then_some(())?;
        Some(Dispute { lost, survivors: left, ..dispute })
    };
    let mut dispute = scenes(1, scene).next().expect("there is one");
    lose(&mut dispute.ring, is_always_lost);
    let mut dispute = after_a_loss(dispute, |it| it.demand(Request::Revoke { lease: OLD }));
    dispute.ring.run_for(2 * PROMISE);
    assert_eq!(dispute.ask(Request::Inspect { lease: OLD }), Reply::NoLease);
    assert_eq!(dispute.version_of("z"), None);
}

#[test]
fn a_lease_that_is_revoked_during_the_search_stays_gone() {
    let mut dispute = recovered(600, |it| grant_with_distant_keys(it, &["z0", "zz"]));
    while !matches!(dispute.ask(Request::Revoke { lease: LOST }), Reply::Done { .. }) {
        assert_eq!(dispute.version_of("z0"), Some(1));
    }
    assert_eq!(dispute.version_of("zz"), None, "the key has outlived a revoke");
}

/// It even has the id of a lost lease, whose key must not bring it back.
#[test]
fn a_new_lease_that_ends_during_the_search_is_gone_at_once_and_for_good() {
    let scene = |seed| {
        let mut dispute = Dispute::cast(seed, None)?;
        dispute.demand(Request::Grant { lease: OLD, seconds: 600 });
        let mut dispute = after_a_loss(dispute, |it| grant_with_distant_keys(it, &["zz"]));
        dispute.demand(Request::Grant { lease: LOST, seconds: 600 });
        dispute.demand(Request::Revoke { lease: LOST });
        assert_eq!(dispute.ask(Request::Renew { lease: LOST }), Reply::NoLease);
        assert_eq!(
            dispute.ask(Request::Put { key: "z".into(), value: String::new(), lease: LOST }),
            Reply::NoLease
        );
        // Otherwise the search is done already.
        (dispute.version_of("zz") == Some(1)).then_some(dispute)
    };
    let mut dispute = scenes(1, scene).next().expect("there is one");
    dispute.ring.run_for(9 * PROMISE);
    assert_eq!(dispute.ask(Request::Renew { lease: LOST }), Reply::NoLease);
    assert_eq!(dispute.version_of("zz"), None);
}

#[test]
fn the_only_lease_of_a_ring_is_granted_again() {
    let mut dispute = after_a_loss(Dispute::any(), |it| {
        it.demand(Request::Grant { lease: LOST, seconds: 600 });
        it.attach("z", LOST);
    });
    dispute.ring.run_for(PROMISE);
    dispute.demand(Request::Renew { lease: LOST });
}

/// Here it is the range of `z` that loses its last writes. The `orphan` writes there too, and is dropped, which leaves a gap in the leases' range.
fn recovered_with_a_gap(orphan: Request, meanwhile: impl Fn(&mut Dispute)) -> Dispute {
    let scene = |seed| {
        let mut dispute = Dispute::cast(seed, None)?;
        dispute.demand(Request::Grant { lease: OLD, seconds: 600 });
        dispute.demand(Request::Grant { lease: LOST, seconds: 600 });
        dispute.attach("z", LOST);
        dispute.ring.run_for(3 * SECOND);
        let is_cut = crosses(&[dispute.lost[0], dispute.healthy[0]]);
        let is_lost = move |it: &Envelope| is_always_lost(it) || is_cut(it);
        lose(&mut dispute.ring, is_lost.clone());
        meanwhile(&mut dispute);
        let Dispute { ring, healthy, coordinator, .. } = &mut dispute;
        ring.run_for(PROMISE);
        lose(ring, move |it| is_lost(it) || finishes_commits(it) || it.carries(RequestKind::AcceptVotes));
        ring.retune(|tuning| tuning.max_direct_writes = 0);
        drop(ring.submit_lease_call(*coordinator, orphan.clone(), PROMISE));
        ring.run_for(2 * SECOND);
        healthy[1..].iter().for_each(|&node| ring.destroy(node));
        lose(ring, is_always_lost);
        dispute.recover();
        let seats = dispute.ring.report(dispute.survivors[0]).expect("it runs").seats;
        (seats[0].given_up_at > Timestamp::ZERO).then_some(dispute)
    };
    scenes(1, scene).next().expect("there is one")
}

fn leased_put() -> Request {
    Request::Put { key: "z1".into(), value: String::new(), lease: OLD }
}

#[test]
fn a_revoked_lease_is_not_granted_again_for_a_key_whose_deletion_was_given_up() {
    let mut dispute = recovered_with_a_gap(leased_put(), |it| it.demand(Request::Revoke { lease: LOST }));
    dispute.ring.run_for(PROMISE);
    assert_eq!(dispute.ask(Request::Inspect { lease: LOST }), Reply::NoLease);
    assert_eq!(dispute.version_of("z"), None);
}

#[test]
fn a_dropped_put_leaves_a_lease_its_named_requests() {
    let mut dispute = recovered_with_a_gap(leased_put(), |_| {});
    [named(OLD, "z2"), named(LOST, "z3")].into_iter().for_each(|request| dispute.demand(request));
}

#[test]
fn a_dropped_receipt_stops_only_the_named_requests_of_its_own_lease() {
    let mut dispute = recovered_with_a_gap(named(OLD, "z1"), |_| {});
    assert_eq!(dispute.ask(named(OLD, "z1")), Reply::Refused);
    dispute.demand(named(LOST, "z2"));
}

#[test]
fn only_the_lease_of_a_dropped_put_waits_for_the_search() {
    let mut dispute = recovered_with_a_gap(leased_put(), |it| {
        it.ring.lease_settings.rows_per_page = 1;
        (100..400).for_each(|number| it.attach(&format!("a{number}"), 0));
    });
    dispute.demand(Request::Revoke { lease: LOST });
    assert_eq!(
        dispute.ring.lease_call(dispute.coordinator, Request::Revoke { lease: OLD }, 2 * SECOND),
        Reply::Refused
    );
}

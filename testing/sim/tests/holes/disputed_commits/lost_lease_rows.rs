//! The range of `a` has the rows of all leases, and loses its last writes. The keys that they are about lie in the healthy one.

use torc_checker::leases::{NamedRequest, Reply, Request};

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

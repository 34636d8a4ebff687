//! Shortcuts in checking that a transaction's keys are unchanged since a revision.

use torc_checker::{Read, Request, Span, Step};
use torc_protocol::RequestKind;
use torc_sim::MachineId;
use torc_sim::script::drop_of;

use crate::shortcuts::stage::{Casting, SECOND, Stage};

/// A put of `k` by a client that has just found it absent.
fn guarded_put(stage: &mut Stage, via: MachineId) -> Request {
    let look = stage.ask(via, Request::of([Step::Read(Read::of(Span::key("k")))])).expect("the ring is calm");
    Request { unchanged_since: Some(look.revision), ..Request::of([stage.write("k")]) }
}

pub fn only_one_replica_of_the_majority_has_the_tombstone(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|_| {});
    let late = guarded_put(&mut stage, a);
    stage.lose(|packet| packet.carries(RequestKind::Pull));
    stage.without(c, |stage| {
        stage.put(a, "k");
        stage.delete(a, "k");
    });
    stage.without(b, |stage| _ = stage.ask(c, late));
    stage
}

/// The tombstone is the key's own in half of the tellings, and a range's in the others.
pub fn the_tombstone_has_been_collected(casting: Casting) -> Stage {
    let (mut stage, [a, ..], _) = casting.trio(|tuning| tuning.history = 4 * SECOND);
    let late = guarded_put(&mut stage, a);
    stage.put(a, "k");
    if casting.seed.is_multiple_of(2) {
        stage.delete(a, "k");
    } else {
        stage.ask(a, drop_of(Span::new("k", "l")));
    }
    stage.run_for(30 * SECOND);
    stage.ask(a, late);
    stage
}

/// The guard is checked along with the reads that a commit validates, and these three would make none of the key.
#[test]
fn a_guard_covers_every_key_that_its_transaction_names() {
    let (mut stage, [a, ..], _) = Casting::new(0, None).trio(|_| {});
    ["n1", "n2", "n3", "n4"].into_iter().for_each(|key| stage.put(a, key));
    let since = guarded_put(&mut stage, a).unchanged_since;
    stage.put(a, "n9");
    let read = |span, limit, revision| vec![Step::Read(Read { limit, revision, ..Read::of(span) })];
    let requests = [
        Request { failure: read(Span::key("n9"), None, None), ..Request::default() },
        Request::of(read(Span::new("n", "o"), Some(1), None)),
        Request::of(read(Span::key("n9"), None, since)),
    ];
    for (name, request) in ["k1", "k2", "k3"].into_iter().zip(requests) {
        let present = guarded_put(&mut stage, a).unchanged_since;
        for (unchanged_since, is_unchanged) in [(since, false), (present, true)] {
            let mut request = Request { unchanged_since, ..request.clone() };
            request.success.push(stage.write(name));
            assert_eq!(stage.ask(a, request.clone()).is_some(), is_unchanged, "{request}");
        }
    }
}

#[test]
fn a_revision_from_the_future_is_refused_as_a_guard() {
    let (mut stage, [a, ..], _) = Casting::new(0, None).trio(|_| {});
    for (ahead, is_taken) in [(3600 * SECOND, false), (SECOND, true)] {
        let put = guarded_put(&mut stage, a);
        let since = put.unchanged_since.unwrap() + ahead.as_micros() as i64;
        let drop = Request::of([Step::Drop { span: Span::new("m", "n"), since }]);
        for request in [Request { unchanged_since: Some(since), ..put }, drop] {
            assert_eq!(stage.ask(a, request.clone()).is_some(), is_taken, "{request}");
        }
    }
}

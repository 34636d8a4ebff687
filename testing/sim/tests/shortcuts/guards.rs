//! Shortcuts in checking that a transaction's keys are unchanged since a revision.

use torc_checker::{Outcome, Read, Request, Span, Step};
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

#[test]
fn a_guard_covers_the_range_that_its_transaction_drops() {
    let (mut stage, [a, ..], _) = Casting::new(0, None).trio(|_| {});
    let old = guarded_put(&mut stage, a).unchanged_since;
    stage.put(a, "m1");
    let present = guarded_put(&mut stage, a).unchanged_since;
    let cases = [
        (old, Some(i64::MAX), false),
        (old, present, false),
        (present, old, false),
        (present, present, true),
    ];
    for (unchanged_since, own, is_unchanged) in cases {
        let drop = Step::Drop { span: Span::new("m", "n"), since: own.unwrap() };
        let request = Request { unchanged_since, ..Request::of([drop]) };
        assert_eq!(stage.ask(a, request.clone()).is_some(), is_unchanged, "{request}");
    }
}

/// The keys lie in one segment. The last has come and gone, which leaves nothing for a read to find.
#[test]
fn a_nested_guard_covers_its_own_keys_and_no_others() {
    let (mut stage, [a, ..], _) = Casting::new(0, None).trio(|_| {});
    for outdated in [None, Some(0), Some(2)] {
        let present = |stage: &mut Stage| guarded_put(stage, a).unchanged_since.unwrap();
        let mut revisions = vec![present(&mut stage)];
        for key in ["k1", "k2", "k3"] {
            stage.put(a, key);
            stage.delete(a, "k3");
            revisions.push(present(&mut stage));
        }
        let guard = |place| (place, revisions[place + usize::from(outdated != Some(place))]);
        let puts = Request::of(["k1", "k2", "k3"].map(|key| stage.write(key)));
        let request = Request { nested_guards: [0, 2].map(guard).into(), ..puts };
        assert_eq!(stage.ask(a, request.clone()).is_some(), outdated.is_none(), "{request}");
    }
}

/// Another put comes between the guarded one's read and its prepares.
#[test]
fn writers_that_collide_below_their_guards_are_not_refused() {
    let (mut stage, [a, ..], [gateway, ..]) = Casting::new(0, None).trio(|_| {});
    let mut put = guarded_put(&mut stage, gateway);
    put.unchanged_since = put.unchanged_since.map(|since| since + 4_000_000);
    let prepares = stage.hold(move |packet| packet.from == gateway && packet.carries(RequestKind::Prepare));
    let call = stage.submit(gateway, 1, put, 5 * SECOND);
    stage.await_catch(&prepares);
    stage.put(a, "k");
    stage.run_for(SECOND / 5);
    stage.lift(prepares);
    stage.finish(call);
    assert!(matches!(stage.outcome(call), Some(Outcome::Answered(_))), "{:?}", stage.outcome(call));
}

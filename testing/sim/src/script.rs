//! The words that scripted tests are written in. Those that wait for the ring panic if it lets them down.

use std::time::Duration;

use torc_checker::{Read, Request, Revision, Span, Step, leases};
use torc_protocol::Kind;
use torc_protocol::config::Tuning;
use torc_protocol::era::LossKind;
use torc_protocol::events::Event;

use crate::scenario::Scenario;
pub use crate::world::Operator;
use crate::world::{Envelope, Fate, MachineId, World};

pub const SECOND: Duration = Duration::from_secs(1);
pub const PROMISE: Duration = Duration::from_secs(10);

pub const LOSING_NOTHING: Operator = Operator {
    accepts: None,
    trusts_old_disks: false,
    folders_were_moved: false,
    even_if_healthy: false,
    patience: Duration::from_secs(2),
};
pub const LOSING_RECENT_WRITES: Operator =
    Operator { accepts: Some(LossKind::RecentWrites), ..LOSING_NOTHING };
pub const TRUSTING_OLD_DISKS: Operator = Operator { trusts_old_disks: true, ..LOSING_RECENT_WRITES };
pub const LOSING_OLDER_DATA: Operator = Operator { accepts: Some(LossKind::OlderData), ..LOSING_NOTHING };
pub const LOSING_EVERYTHING: Operator =
    Operator { accepts: Some(LossKind::Everything), ..TRUSTING_OLD_DISKS };

pub fn put(key: &str, value: impl Into<String>) -> Step {
    Step::Put { key: key.into(), value: value.into(), previous: false }
}

pub fn get(key: &str) -> Step {
    Step::Read(Read::of(Span::key(key)))
}

pub fn range(start: &str, end: &str) -> Step {
    Step::Read(Read::of(Span::new(start, end)))
}

pub fn drop_of(span: Span) -> Request {
    Request::of([Step::Drop { span, since: Revision::MAX }])
}

/// Segments split at a few kilobytes, and the past is let go within seconds.
pub fn small_and_forgetful() -> Tuning {
    Tuning {
        sample_bytes: 16,
        min_segment_bytes: 2048,
        max_segment_bytes: 2048,
        max_lateness: 2 * SECOND,
        history: 4 * SECOND,
        ..Tuning::default()
    }
}

/// Every commit's votes pass through its coordinator, even those of a plain put.
pub fn always_relaying() -> Tuning {
    Tuning { max_direct_writes: 0, ..Tuning::default() }
}

/// More than one segment may hold, between the keys `a` and `z`.
pub fn filler(attempt: usize) -> Request {
    Request::of((0..32).map(|n| put(&format!("m{n:02}"), format!("{attempt} {n:050}"))))
}

pub fn write(ring: &mut Scenario, via: MachineId, request: impl FnMut(usize) -> Request) {
    let deadline = ring.now() + PROMISE;
    ring.insist(via, deadline, request).expect("the write should succeed in time");
}

pub fn read(ring: &mut Scenario, via: MachineId, span: Span) -> Vec<String> {
    let (deadline, request) = (ring.now() + PROMISE, Request::of([Step::Read(Read::of(span))]));
    let response = ring.insist(via, deadline, |_| request.clone()).expect("the read should succeed in time");
    response.answers.iter().flat_map(|answer| answer.entries()).map(|entry| entry.key.clone()).collect()
}

/// For a call that changes a lease or one of its keys.
pub fn lease_call(ring: &mut Scenario, via: MachineId, request: leases::Request) {
    let reply = ring.lease_call(via, request.clone(), PROMISE);
    assert!(matches!(reply, leases::Reply::Done { .. }), "{request:?}: {reply:?}");
}

/// Stops right after the turn in which `event` next happens.
pub fn run_until(ring: &mut Scenario, event: Event) {
    let before = ring.events().get(event);
    let has_happened = ring.step_until(60 * SECOND, |ring| ring.events().get(event) > before);
    assert!(has_happened, "the script waits in vain for {event:?}");
}

pub fn carries_any(envelope: &Envelope, kinds: &[impl Into<Kind> + Copy]) -> bool {
    kinds.iter().any(|&kind| envelope.carries(kind))
}

pub fn lose(ring: &mut World, is_lost: impl Fn(&Envelope) -> bool + 'static) {
    ring.intercept(move |envelope| if is_lost(envelope) { Fate::Drop } else { Fate::Deliver });
}

pub fn heal(ring: &mut Scenario) {
    lose(ring, |_| false);
}

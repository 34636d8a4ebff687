//! A lock has one holder, whose key is the oldest in the queue and stays there until it is given up.

use std::collections::BTreeMap;

use super::Verdict;
use super::leases::Life;
use super::timeline::Timeline;
use crate::record::{Call, Lease, Micros, Record, Request, Revision, Row, Span, Way};

/// From the answer that gave a client the lock, for as long as it may rely on that.
struct Tenure<'a> {
    call: &'a Call,
    lease: Lease,
    until: Micros,
}

pub fn check(record: &Record, lives: &BTreeMap<Lease, Life>, timeline: &Timeline, verdict: &mut Verdict) {
    let mut released = BTreeMap::new();
    for call in record.calls.iter().rev() {
        if let Request::Unlock { lease, .. } = call.request {
            released.insert(lease, call.began);
        }
    }
    let sure_until = |lease| {
        lives
            .get(&lease)
            .map_or(0, Life::sure_until)
            .min(released.get(&lease).copied().unwrap_or(Micros::MAX))
    };
    let mut tenures: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for call in &record.calls {
        match (&call.request, call.outcome.reply()) {
            (Request::Lock { name, lease, .. }, Some(reply)) => {
                let tenure = Tenure { call, lease: *lease, until: sure_until(*lease) };
                if call.ended < tenure.until {
                    tenure.check_key(name, reply.revision, timeline, verdict);
                    tenures.entry(name).or_default().push(tenure);
                }
            }
            (Request::Lock { lease, .. }, None) if call.ended < sure_until(*lease) => {
                let is_kept = !call.outcome.says("session is expired") && !call.outcome.says("compacted");
                verdict.check(&[49], call.ended, is_kept, || format!("a waiter lost its place: {call}"));
            }
            (Request::Leader { name }, Some(reply)) if timeline.is_complete(&queue(name), reply.revision) => {
                let due = front(name, reply.revision, timeline);
                verdict.check(&[79], call.ended, due == reply.rows().next(), || {
                    format!("{due:?} leads: {call}")
                });
            }
            (Request::Proclaim { name, lease, created, value }, Some(reply)) => {
                let row = timeline.row_at(&key(name, *lease), reply.revision);
                if timeline.is_complete(&queue(name), reply.revision) {
                    let is_right = row.is_some_and(|row| (&row.value, row.created) == (value, *created));
                    verdict.check(&[79], call.ended, is_right, || format!("the key is {row:?} after {call}"));
                }
            }
            _ => {}
        }
    }
    for tenures in tenures.values_mut() {
        tenures.sort_by_key(|tenure| tenure.call.ended);
        for [earlier, later] in tenures.array_windows() {
            let is_alone = earlier.lease == later.lease || earlier.until <= later.call.ended;
            let is_library = |it: &Tenure| matches!(it.call.request, Request::Lock { way: Way::Library, .. });
            let promises: &[_] = if is_library(earlier) || is_library(later) { &[48, 80] } else { &[48] };
            verdict.check(promises, later.call.ended, is_alone, || {
                format!(
                    "{} held the lock until {} µs, and so did {}",
                    earlier.call, earlier.until, later.call
                )
            });
        }
    }
}

impl Tenure<'_> {
    fn check_key(&self, name: &str, revision: Revision, timeline: &Timeline, verdict: &mut Verdict) {
        if !timeline.is_complete(&queue(name), revision) {
            return;
        }
        let (own, front) = (key(name, self.lease), front(name, revision, timeline));
        verdict.check(&[48], self.call.ended, front.is_some_and(|row| row.key == own), || {
            format!("the front of the queue was {front:?}: {}", self.call)
        });
        let mut later = timeline.keys.get(&own).into_iter().flat_map(|changes| changes.range(revision + 1..));
        let taken = later.find(|(_, change)| change.row.is_none() && change.known < self.until);
        verdict.check(&[48], self.call.ended, taken.is_none(), || {
            format!("the holder's key was deleted at revision {:?}: {}", taken.map(|(at, _)| at), self.call)
        });
    }
}

/// The key that is older than all the others, if there is one.
fn front<'a>(name: &str, revision: Revision, timeline: &'a Timeline) -> Option<&'a Row> {
    let mut rows = timeline.rows_at(&queue(name), revision);
    rows.sort_by_key(|row| row.created);
    rows.first().copied().filter(|first| rows.get(1).is_none_or(|second| first.created < second.created))
}

fn queue(name: &str) -> Span {
    Span::prefix(&format!("{name}/"))
}

fn key(name: &str, lease: Lease) -> String {
    format!("{name}/{lease:x}")
}

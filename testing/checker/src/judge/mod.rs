//! Decides whether a history is possible, without searching for an order.
//!
//! Revisions are the witness. They do not order unrelated transactions, but a consistent state at every revision
//! requires them to order those that conflict: each key's writes rise, and an operation sees of each key the
//! last write at or below its own revision. (One that may write can fall on either side of a write that shares
//! its revision.) So every answer has one expected value, and every operation a place among the writes of each
//! key that it examined. Those places and real time form a dependency graph as in Adya's thesis, and the
//! history is strictly serializable if the graph has no cycle.
//!
//! A violation is always real. What can be missed involves writes of unknown outcome that no read ever showed:
//! see [`suspects`].

mod counters;
mod effects;
mod form;
mod graph;
mod guards;
mod matching;
mod order;
mod predicates;
mod reads;
mod suspects;
mod timeline;
mod view;
mod watches;

pub use guards::may_be_refused_as_changed;

use crate::history::{Operation, Outcome, Time, Watch};
use crate::violation::{Anomaly, Violation};

/// Judges `history`, which must hold every write ever made to the keys that it reads, in any order.
///
/// An operation costs a step for each key that its spans ever held; a page, only as far as it reached.
pub fn check(history: &[Operation]) -> Result<(), Violation> {
    check_with_watches(history, &[])
}

/// Also judges what `watches` were told. In a violation, their events appear as reads by clients from 1,000,000 on.
pub fn check_with_watches(history: &[Operation], watches: &[Watch]) -> Result<(), Violation> {
    let history = [history, &watches::as_reads(watches)].concat();
    judge(&history, watches).map_err(|finding| Violation {
        anomaly: finding.anomaly,
        explanation: finding.explanation,
        evidence: finding.operations.into_iter().map(|index| (index, history[index].clone())).collect(),
    })
}

fn judge(history: &[Operation], watches: &[Watch]) -> Verdict {
    watches::check_form(watches)?;
    form::check(history)?;
    let effects = effects::resolve(history)?;
    let mut timelines = timeline::Timelines::build(history, &effects)?;
    guards::check(history, &effects, &timelines)?;
    let mut suspects = suspects::Suspects::gather(history, &effects, &mut timelines);
    let views = view::Views::new(history, &effects);
    let mut dependencies = reads::check(&views, &mut timelines)?;
    counters::check(&mut timelines)?;
    watches::check_against_writes(history, &timelines, watches)?;
    suspects.account_for(&mut timelines)?;
    predicates::check(&views, &timelines, &suspects, &mut dependencies)?;
    order::check(history, &timelines, &dependencies)
}

/// An operation's index in the history.
type Op = usize;

type Verdict<T = ()> = Result<T, Finding>;

struct Finding {
    anomaly: Anomaly,
    explanation: String,
    operations: Vec<Op>,
}

fn found<T>(anomaly: Anomaly, operations: impl IntoIterator<Item = Op>, explanation: String) -> Verdict<T> {
    Err(Finding { anomaly, explanation, operations: operations.into_iter().collect() })
}

/// When an operation has taken effect at the latest, if it ever does.
fn deadline(operation: &Operation) -> Time {
    if operation.outcome == Outcome::Unknown { Time::MAX } else { operation.ended }
}

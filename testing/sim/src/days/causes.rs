//! Sums a day's misses by the cause that the nodes' traces give.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use torc_protocol::trace::{Cause, Trace};

use super::visits::{Outcome, Visit};
use crate::world::MachineId;

const CAUSES_SHOWN: usize = 10;
const EXAMPLES_SHOWN: usize = 4;

/// Lists the commonest causes. The first few come with the trace of a miss of middling length.
pub fn write(f: &mut fmt::Formatter<'_>, visits: &[Visit], struck: &[MachineId]) -> fmt::Result {
    let mut by_cause = BTreeMap::<String, Vec<&Visit>>::new();
    for visit in visits.iter().filter(|visit| visit.is_missed()) {
        by_cause.entry(format!("{:6} {}", visit.kind, describe(visit, struck))).or_default().push(visit);
    }
    let mut by_cause = Vec::from_iter(by_cause);
    by_cause.sort_by_key(|(_, misses)| Reverse(misses.len()));

    for (rank, (cause, misses)) in by_cause.iter_mut().take(CAUSES_SHOWN).enumerate() {
        writeln!(f, "{:8} {cause}", misses.len())?;
        misses.sort_by_key(|visit| visit.trace.as_deref().map(Trace::total));
        let example = misses[misses.len() / 2];
        if let Some(trace) = example.trace.as_ref().filter(|_| rank < EXAMPLES_SHOWN) {
            writeln!(f, "{:16}one at {:.3?} through {:?} {trace}", "", example.due, example.via)?;
        }
    }
    Ok(())
}

fn describe(visit: &Visit, struck: &[MachineId]) -> String {
    if visit.outcome == Outcome::Unanswered {
        return "got no answer from its node".into();
    }
    let Some(trace) = &visit.trace else { return "has no trace".into() };
    let cause = trace.cause();
    match (cause, trace.longest_wait) {
        (Cause::Peer(..), Some((_, wait))) if struck.contains(&MachineId::at(wait.peer.address)) => {
            format!("{cause}, waiting for a node that the fault struck")
        }
        _ => cause.to_string(),
    }
}

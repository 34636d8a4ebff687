//! Applies every rule to a history.

use super::history::{Call, Reply, Request, Violation};
use super::keys::Writes;
use super::lifetimes::Lifetimes;
use super::named;
use crate::atomics;

/// What the circumstances of a run excuse.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    /// The share by which a node's monotonic clock may run faster than the clients' clock.
    pub clock_drift: f64,
    /// Whether a lease may have more keys than the store deletes in one transaction.
    pub deletes_in_batches: bool,
}

pub fn check(history: &[Call], allowance: Allowance) -> Result<(), Violation> {
    let lifetimes = Lifetimes::of(history, allowance.clock_drift);
    let writes = Writes::of(history);
    for call in history.iter().filter(|call| !call.request.is_on_folder()) {
        lifetimes.check(call)?;
        writes.check(call, &lifetimes, allowance.deletes_in_batches)?;
    }
    named::check(history)?;
    atomics::check(history)?;
    check_compactions(history)
}

fn check_compactions(history: &[Call]) -> Result<(), Violation> {
    for compaction in history {
        let (Request::Compact { revision: floor }, Reply::Done { .. }) =
            (&compaction.request, &compaction.reply)
        else {
            continue;
        };
        for read in history.iter().filter(|read| read.began > compaction.ended) {
            if let (Request::ReadAt { revision, .. }, Reply::Done { .. }) = (&read.request, &read.reply)
                && revision < floor
            {
                return Err(Violation::new("a compacted revision was read", [compaction, read]));
            }
        }
    }
    Ok(())
}

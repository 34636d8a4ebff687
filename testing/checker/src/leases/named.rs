//! A named request runs at most once, and every attempt that is answered gets the outcome of that run.

use std::collections::BTreeMap;

use super::history::{Call, Entry, NamedRequest, Reply, Request, Violation};

pub(super) fn check(history: &[Call]) -> Result<(), Violation> {
    let mut attempts: BTreeMap<&NamedRequest, Vec<&Call>> = BTreeMap::new();
    for call in history {
        if let Request::Named(request) = &call.request {
            attempts.entry(request).or_default().push(call);
        }
    }
    for (request, calls) in &attempts {
        check_answers(request, calls)?;
        for superseded in calls.iter().filter(|call| call.reply == Reply::Superseded) {
            let is_successor = |other: &NamedRequest| {
                other.lease == request.lease
                    && other.label == request.label
                    && other.sequence > request.sequence
            };
            let mut successors =
                attempts.iter().filter(|(other, _)| is_successor(other)).flat_map(|(_, calls)| calls);
            if !successors.any(|call| call.began <= superseded.ended) {
                return Err(Violation::new("a named request was superseded by nothing", [*superseded]));
            }
        }
        check_witness(request, calls, history)?;
    }
    Ok(())
}

fn answered<'a>(attempts: &[&'a Call]) -> impl Iterator<Item = &'a Call> {
    attempts.iter().copied().filter(|call| matches!(call.reply, Reply::Ran { .. }))
}

fn check_answers(request: &NamedRequest, attempts: &[&Call]) -> Result<(), Violation> {
    let Some(first) = answered(attempts).next() else { return Ok(()) };
    if let Some(other) = answered(attempts).find(|other| other.reply != first.reply) {
        return Err(Violation::new("a named request had two outcomes", [first, other]));
    }
    if let Reply::Ran { succeeded, gate, .. } = &first.reply
        && *succeeded != (gate.as_ref().map_or(0, |gate| gate.version) > request.version)
    {
        return Err(Violation::new("a named request took the wrong branch", [first]));
    }
    Ok(())
}

/// Compares what the scans show of the request's effect with what its client was told.
fn check_witness(request: &NamedRequest, attempts: &[&Call], history: &[Call]) -> Result<(), Violation> {
    let answer = answered(attempts).min_by_key(|call| call.ended);
    // After either of these, no attempt may run any more.
    let barred = attempts.iter().filter(|call| matches!(call.reply, Reply::NoLease | Reply::Superseded));
    let barred_at = barred.map(|call| call.ended).min();
    let mut final_state: Option<(&Call, Option<&Entry>)> = None;
    for scan in history {
        let Reply::Entries { revision: scanned_at, entries } = &scan.reply else { continue };
        let witness = entries.iter().find(|entry| entry.key == request.witness);
        let violation =
            |explanation: &str| Err(Violation::new(explanation, attempts.iter().copied().chain([scan])));
        if witness.is_some_and(|witness| witness.version > 1) {
            return violation("a named request ran twice");
        }
        if witness.is_some() && !attempts.iter().any(|call| call.may_have_effect()) {
            return violation("a named request ran although every attempt was refused");
        }
        if let Some(answer) = answer
            && let Reply::Ran { revision, succeeded, .. } = answer.reply
        {
            let must_show = succeeded && (revision <= *scanned_at || answer.ended < scan.began);
            if witness.map(|witness| witness.mod_revision) != must_show.then_some(revision) {
                return violation("a named request's effect differs from its outcome");
            }
        }
        if barred_at.is_some_and(|barred_at| barred_at < scan.began) {
            let (first, state) = *final_state.get_or_insert((scan, witness));
            if state != witness {
                let evidence = attempts.iter().copied().chain([first, scan]);
                return Err(Violation::new("a named request ran after it had been barred", evidence));
            }
        }
    }
    Ok(())
}

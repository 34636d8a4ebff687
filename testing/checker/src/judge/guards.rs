//! Checks that a guard "unchanged since" has let a write through only if its keys were unchanged, and has refused one only if not.

use std::ops::Range;

use super::effects::{Effect, Effects};
use super::timeline::Timelines;
use super::{Verdict, found};
use crate::history::{Operation, Outcome, Request, Revision, Span, Step};
use crate::violation::Anomaly;

struct Guard {
    since: Revision,
    /// All that its transaction names.
    spans: Vec<Span>,
    /// It counts only if one of these steps of `success` changes something.
    steps: Range<usize>,
}

fn guards_of(request: &Request) -> impl Iterator<Item = Guard> {
    let whole = request.unchanged_since.map(|since| {
        let of_steps = request.success.iter().chain(&request.failure).map(Step::span);
        let spans = request.compares.iter().map(|compare| compare.span.clone()).chain(of_steps).collect();
        Guard { since, spans, steps: 0..request.success.len() }
    });
    let of_drops = request.success.iter().enumerate().filter_map(|(place, step)| match step {
        Step::Drop { since, .. } => Some((place, *since)),
        Step::Read(_) | Step::Put { .. } | Step::Delete(_) => None,
    });
    let of_steps = request.nested_guards.clone().into_iter().chain(of_drops);
    let of_step = |(place, since): (usize, _)| Guard {
        since,
        spans: vec![request.success[place].span()],
        steps: place..place + 1,
    };
    whole.into_iter().chain(of_steps.map(of_step))
}

pub fn check(history: &[Operation], effects: &Effects, timelines: &Timelines) -> Verdict {
    for (op, Operation { request, .. }) in history.iter().enumerate() {
        let Some(Effect { revision, succeeded: true }) = effects.of(op) else { continue };
        for Guard { since, spans, steps } in guards_of(request) {
            let mut timelines =
                spans.iter().flat_map(|span| timelines.within(span)).map(|key| &timelines[key]);
            let mut writers = timelines.clone().flat_map(|it| &it.versions).filter_map(|it| it.written_by);
            let has_written = writers.any(|(writer, step)| writer == op && steps.contains(&step));
            let missed = timelines.find_map(|timeline| {
                let before = &timeline.versions[timeline.index_at(revision - 1)];
                (before.revision > since).then_some((timeline.key, before))
            });
            if let Some((key, write)) = missed.filter(|_| has_written) {
                let explanation =
                    format!("#{op} has passed its guard although {key} was written at {}", write.revision);
                return found(Anomaly::MissedWrite, write.writer().into_iter().chain([op]), explanation);
            }
        }
    }
    Ok(())
}

/// Whether `refused` has a guard that some call of `history` may have broken, or whose revision the store need not have `kept`.
pub fn may_be_refused_as_changed<'a>(
    refused: &Operation,
    history: impl Iterator<Item = &'a Operation> + Clone,
    is_kept: impl Fn(&Span, Revision) -> bool,
) -> bool {
    let may_have_written = |call: &Operation, span: &Span, since| {
        let writes = |steps: &[Step]| steps.iter().any(|step| step.is_write() && step.span().overlaps(span));
        match &call.outcome {
            Outcome::Answered(response) => {
                response.revision > since && writes(call.request.branch(response.succeeded))
            }
            Outcome::Unknown => writes(&call.request.success) || writes(&call.request.failure),
            Outcome::Refused => false,
        }
    };
    let earlier = history.filter(|call| call.began <= refused.ended);
    guards_of(&refused.request).any(|Guard { since, spans, steps }| {
        let may_have_changed =
            |span| !is_kept(span, since) || earlier.clone().any(|call| may_have_written(call, span, since));
        since < Revision::MAX
            && refused.request.success[steps].iter().any(Step::is_write)
            && spans.iter().any(may_have_changed)
    })
}

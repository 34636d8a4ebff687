//! Checks that a request which is guarded by "unchanged since" has written only if its keys were unchanged.

use super::effects::{Effect, Effects};
use super::timeline::Timelines;
use super::{Verdict, found};
use crate::history::{Operation, Read, Request, Span, Step};
use crate::violation::Anomaly;

pub fn check(history: &[Operation], effects: &Effects, timelines: &Timelines) -> Verdict {
    for (op, Operation { request, .. }) in history.iter().enumerate() {
        let (Some(since), Some(Effect { revision, succeeded: true })) =
            (request.unchanged_since, effects.of(op))
        else {
            continue;
        };
        let keys = guarded_spans(request).flat_map(|span| timelines.within(&span));
        let mut timelines = keys.map(|key| &timelines[key]);
        let has_written = request.puts_on_success()
            || timelines.clone().flat_map(|it| &it.versions).any(|it| it.writer() == Some(op));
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
    Ok(())
}

/// All that it names.
fn guarded_spans(request: &Request) -> impl Iterator<Item = Span> + Clone {
    let of_steps = request.success.iter().chain(&request.failure).map(|step| match step {
        Step::Put { key, .. } => Span::key(key),
        Step::Read(Read { span, .. }) | Step::Delete(span) | Step::Drop { span, .. } => span.clone(),
    });
    request.compares.iter().map(|compare| compare.span.clone()).chain(of_steps)
}

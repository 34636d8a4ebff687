//! Finds the run behind each change. Nothing may change without a cause, and no run may take effect twice or in part.

use std::collections::HashMap;

use super::Verdict;
use super::runs::{Effect, Run};
use super::timeline::Timeline;
use crate::record::{Op, Outcome, QUEUES, Row, Span};

pub fn trace(runs: &mut [Run], timeline: &mut Timeline, verdict: &mut Verdict) {
    trace_values(runs, timeline, verdict);
    for (index, run) in runs.iter().enumerate() {
        add_puts(index, run, timeline, verdict);
    }
    for (index, run) in runs.iter().enumerate() {
        add_deletions(index, run, timeline, verdict);
    }
    trace_deletions(runs, timeline, verdict);
    check_versions(timeline, verdict);
}

/// A value that was seen settles its writer's outcome.
fn trace_values(runs: &mut [Run], timeline: &Timeline, verdict: &mut Verdict) {
    let mut writers = HashMap::new();
    for (index, run) in runs.iter().enumerate() {
        for succeeded in [true, false] {
            for op in run.txn.branch(succeeded) {
                let Op::Put { key, value, .. } = op else { continue };
                writers.insert((key, value), (index, succeeded));
                if matches!(run.call.outcome, Outcome::Refused(_)) {
                    verdict.check(&[25], run.began, true, String::new);
                }
            }
        }
    }
    let changes = timeline.keys.iter().filter(|(key, _)| !key.starts_with(QUEUES));
    for change in changes.flat_map(|(_, changes)| changes.values()) {
        let Some(row) = &change.row else { continue };
        let writer = writers.get(&(&row.key, &row.value));
        verdict.check(&[7], change.known, writer.is_some(), || format!("nobody wrote {row:?}"));
        let Some(&(index, succeeded)) = writer else { continue };
        let run = &mut runs[index];
        if matches!(run.call.outcome, Outcome::Refused(_)) {
            verdict.check(&[7, 25], change.known, false, || format!("{row:?} was refused: {}", run.call));
            continue;
        }
        let effect = *run.effect.get_or_insert(Effect { revision: row.modified, succeeded });
        verdict.check(&[4, 26], change.known, effect.succeeded == succeeded, || {
            format!("{row:?} is from the branch that did not run: {}", run.call)
        });
        let once: &[_] = if run.txn.name.is_some() { &[27, 28, 50] } else { &[27, 28] };
        verdict.check(once, change.known, effect.revision == row.modified, || {
            format!("{row:?} was also written at revision {}: {}", effect.revision, run.call)
        });
    }
}

fn add_puts(index: usize, run: &Run, timeline: &mut Timeline, verdict: &mut Verdict) {
    let Some(Effect { revision, .. }) = run.effect else { return };
    let puts = run.ops().iter().filter_map(|op| match op {
        Op::Put { key, value, lease, .. } => Some(Row {
            key: key.clone(),
            value: value.clone(),
            lease: *lease,
            modified: revision,
            ..Row::default()
        }),
        Op::Read(_) | Op::Delete { .. } => None,
    });
    let puts: Vec<_> = puts.collect();
    let is_seen =
        |row: &Row| timeline.keys.get(&row.key).is_some_and(|changes| changes.contains_key(&revision));
    if puts.len() > 1 && puts.iter().any(is_seen) {
        let lacking =
            puts.iter().find(|row| !is_seen(row) && timeline.is_watched(&row.key, revision - 1, revision));
        verdict.check(&[4], run.call.ended, lacking.is_none(), || {
            format!("only a part was seen, without {lacking:?}: {}", run.call)
        });
    }
    let known = if run.reply().is_some() { run.call.ended } else { u64::MAX };
    for row in &puts {
        timeline.see(&row.key, revision, Some(row), known, verdict).writer = Some(index);
    }
}

fn add_deletions(index: usize, run: &Run, timeline: &mut Timeline, verdict: &mut Verdict) {
    let Some(Effect { revision, .. }) = run.effect.filter(|it| run.view() < Some(it.revision)) else {
        return;
    };
    let known = if run.reply().is_some() { run.call.ended } else { u64::MAX };
    for op in run.ops() {
        let Op::Delete { span, .. } = op else { continue };
        let doomed = Vec::from_iter(timeline.rows_at(span, revision - 1).into_iter().cloned());
        for Row { key, modified, .. } in doomed {
            let is_seen = timeline.keys[&key].contains_key(&revision);
            let is_watched = timeline.is_watched(&key, modified, revision);
            verdict.check(&[4, 34], run.call.ended, is_seen || !is_watched, || {
                format!("{key} was not deleted at revision {revision}: {}", run.call)
            });
            timeline.see(&key, revision, None, known, verdict).writer = Some(index);
        }
    }
}

/// A deletion by no known run needs a lease, or a request to delete whose outcome is unknown.
fn trace_deletions(runs: &[Run], timeline: &Timeline, verdict: &mut Verdict) {
    let open = Vec::from_iter(open_deletions(runs));
    for (key, changes) in &timeline.keys {
        for (revision, change) in changes.iter().filter(|(_, it)| it.row.is_none() && it.writer.is_none()) {
            let before = timeline.row_at(key, revision - 1);
            let has_cause = before.is_some_and(|row| row.lease != 0)
                || open.iter().any(|(run, op)| run.began < change.known && op.span().contains(key))
                || !timeline.is_complete(&Span::key(key), *revision) && before.is_none();
            verdict.check(&[2, 25], change.known, has_cause, || {
                format!("nobody deleted {key} at revision {revision}, which was {before:?}")
            });
        }
    }
}

/// The requests to delete that may have taken effect without anybody being able to tell.
pub fn open_deletions<'a>(runs: &'a [Run<'a>]) -> impl Iterator<Item = (&'a Run<'a>, &'a Op)> {
    let open =
        runs.iter().filter(|run| run.effect.is_none() && matches!(run.call.outcome, Outcome::Unknown(_)));
    let ops = open.flat_map(|run| run.txn.success.iter().chain(&run.txn.failure).map(move |op| (run, op)));
    ops.filter(|(_, op)| matches!(op, Op::Delete { .. }))
}

fn check_versions(timeline: &Timeline, verdict: &mut Verdict) {
    for (key, changes) in &timeline.keys {
        for ((earlier, before), (revision, change)) in changes.iter().zip(changes.iter().skip(1)) {
            let Some(row) = change.row.as_ref().filter(|row| row.version != 0) else { continue };
            let expected = before.row.as_ref().map_or((*revision, 1), |old| (old.created, old.version + 1));
            let follows = (row.created, row.version) == expected;
            if follows || expected.0 != 0 && timeline.is_watched(key, *earlier, *revision) {
                verdict.check(&[27, 28], change.known, follows, || {
                    format!("{row:?} does not follow from {:?} at revision {earlier}", before.row)
                });
            }
        }
    }
}

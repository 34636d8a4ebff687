//! A restored backup must hold exactly the keys without a lease that the ring had at its revision.

use std::collections::BTreeSet;

use super::Verdict;
use super::runs::Run;
use super::timeline::Timeline;
use crate::record::{Record, Span};

pub fn check(record: &Record, runs: &[Run], timeline: &Timeline, verdict: &mut Verdict) {
    for restore in &record.restores {
        let (promise, revision) = (if restore.asked.is_some() { 53 } else { 55 }, restore.revision);
        let rows = timeline.rows_at(&restore.span, revision);
        let (leased, due): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| row.lease != 0);
        let restored: BTreeSet<_> = restore.rows.iter().map(|row| (&row.key, &row.value)).collect();

        let lacking = due.iter().find(|row| {
            !restored.contains(&(&row.key, &row.value))
                && timeline.is_watched(&row.key, row.modified, revision)
        });
        let wrong = restore.rows.iter().find(|row| {
            let due = timeline.row_at(&row.key, revision);
            due.is_none_or(|due| due.value != row.value)
                && timeline.is_complete(&Span::key(&row.key), revision)
        });
        verdict.check(&[promise], restore.ended, lacking.is_none() && wrong.is_none(), || {
            format!("the restore of revision {revision} lacks {lacking:?}, and should not have {wrong:?}")
        });
        for row in leased {
            verdict.check(&[58], restore.ended, !restored.contains(&(&row.key, &row.value)), || {
                format!("the restore of revision {revision} has {row:?}")
            });
        }
        if let Some(until) = restore.until {
            let late = timeline
                .last_writers(&restore.span, revision)
                .map(|writer| &runs[writer])
                .find(|run| run.began > until);
            verdict.check(&[82], restore.ended, late.is_none(), || {
                format!("the restore until {until} µs has {:?}", late.map(|run| run.call))
            });
        }
        if let Some(asked) = restore.asked {
            let missed = timeline.known_above(&restore.span, revision, asked);
            verdict.check(&[53], restore.ended, missed.is_none(), || {
                format!(
                    "the backup of revision {revision} was asked for after the change {missed:?} was known"
                )
            });
        }
    }
}

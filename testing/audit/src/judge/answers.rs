//! Every answer must be exactly the state at its revision, and that revision must not be stale.

use super::Verdict;
use super::origins::open_deletions;
use super::runs::Run;
use super::timeline::Timeline;
use crate::record::{Field, Guard, Op, Page, Promise, Read, Revision, Row, Span};

struct Examiner<'a> {
    timeline: &'a Timeline,
    open_deletions: Vec<Span>,
}

pub fn check(runs: &[Run], timeline: &Timeline, verdict: &mut Verdict) {
    let examiner =
        Examiner { timeline, open_deletions: open_deletions(runs).map(|(_, op)| op.span()).collect() };
    for run in runs {
        let Some(view) = run.view() else { continue };
        examiner.check_guards(run, view, verdict);
        let Some(reply) = run.reply() else { continue };
        verdict.check(&[7], run.call.ended, reply.pages.len() == run.ops().len(), || {
            format!("the answer does not fit the request: {}", run.call)
        });
        for (op, page) in run.ops().iter().zip(&reply.pages) {
            examiner.check_page(run, op, page, view, verdict);
        }
        if !run.reads_the_past() {
            let missed =
                footprint(run).find_map(|span| timeline.known_above(&span, reply.revision, run.began));
            verdict.check(&[1, 3], run.call.ended, missed.is_none(), || {
                format!(
                    "the change {missed:?} was known before this call, which has a lower revision: {}",
                    run.call
                )
            });
        }
    }
}

/// The keys on which a run's answer depends. A read with a limit counts whole, since further pages may follow.
pub fn footprint<'a>(run: &Run<'a>) -> impl Iterator<Item = Span> + use<'a> {
    // One false guard is enough to fail, and the others need not have been looked at.
    let are_all_read = run.txn.guards.len() == 1 || run.effect.is_some_and(|effect| effect.succeeded);
    let guards = run.txn.guards.iter().filter(move |_| are_all_read);
    guards.map(|guard| Span::key(&guard.key)).chain(run.ops().iter().map(Op::span))
}

impl Examiner<'_> {
    fn check_guards(&self, run: &Run, view: Revision, verdict: &mut Verdict) {
        let guards = &run.txn.guards;
        let holds = |guard: &Guard| match (self.timeline.row_at(&guard.key, view), guard.field) {
            (None, _) => guard.equals == 0,
            (Some(row), Field::Created) => guard.equals == row.created,
            (Some(row), Field::Modified) => guard.equals == row.modified,
        };
        let is_right = run.effect.is_some_and(|effect| effect.succeeded == guards.iter().all(holds));
        let is_sure = |guard: &Guard| self.timeline.is_complete(&Span::key(&guard.key), view);
        if is_right && !guards.is_empty() || !is_right && guards.iter().all(is_sure) {
            verdict.check(&[3, 26], run.call.ended, is_right, || {
                let rows = Vec::from_iter(guards.iter().map(|guard| self.timeline.row_at(&guard.key, view)));
                format!("the wrong branch ran, since revision {view} has {rows:?}: {}", run.call)
            });
        }
    }

    fn check_page(&self, run: &Run, op: &Op, page: &Page, view: Revision, verdict: &mut Verdict) {
        let whole = |previous: bool| Read { span: op.span(), count_only: !previous, ..Read::default() };
        let (read, promises): (_, &[Promise]) = match op {
            Op::Put { previous: false, .. } => return,
            Op::Put { .. } => (whole(true), &[3, 34]),
            Op::Delete { previous, .. } => (whole(*previous), &[3, 34]),
            Op::Read(read) if read.revision != 0 => (read.clone(), &[7, 29, 30]),
            Op::Read(read) if read.span.is_one_key() => (read.clone(), &[1, 2, 3, 7]),
            Op::Read(read) => (read.clone(), &[1, 2, 3, 6, 7]),
        };
        let revision = if read.revision == 0 { view } else { read.revision };
        let mut rows = self.timeline.rows_at(&read.span, revision);
        if read.descending {
            rows.reverse();
        }
        let is_right = difference(&read, &rows, page).is_none() && is_counted(&read, &rows, page);
        let is_sure = is_right || self.timeline.is_complete(&read.span, revision);
        if !is_sure {
            rows.retain(|row| {
                page.rows.iter().any(|it| it.key == row.key) || !self.may_be_gone(row, revision)
            });
        }
        let wrong = difference(&read, &rows, page);
        verdict.check(promises, run.call.ended, wrong.is_none(), || describe(run, revision, wrong));
        if wrong.is_none() && is_sure {
            let promise = if matches!(op, Op::Read(_)) { 31 } else { 34 };
            verdict.check(&[promise], run.call.ended, is_counted(&read, &rows, page), || {
                format!("revision {revision} has {} such keys: {}", rows.len(), run.call)
            });
        }
    }

    /// Whether the row may have been deleted while no watch was looking.
    fn may_be_gone(&self, row: &Row, revision: Revision) -> bool {
        !self.timeline.is_watched(&row.key, row.modified, revision)
            && (row.lease != 0 || self.open_deletions.iter().any(|span| span.contains(&row.key)))
    }
}

/// The row that is due in some place of an answer, and the one that is there.
type Difference<'a> = (Option<&'a Row>, Option<&'a Row>);

fn difference<'a>(read: &Read, rows: &[&'a Row], page: &'a Page) -> Option<Difference<'a>> {
    let due = match read {
        Read { count_only: true, .. } => &[],
        Read { limit: 0, .. } => rows,
        Read { limit, .. } => &rows[..rows.len().min(*limit)],
    };
    let mut places =
        (0..due.len().max(page.rows.len())).map(|place| (due.get(place).copied(), page.rows.get(place)));
    places.find(|(due, given)| due != given)
}

fn is_counted(read: &Read, rows: &[&Row], page: &Page) -> bool {
    if read.count_only || read.limit == 0 || rows.len() <= read.limit {
        page.count == rows.len() && !page.more
    } else {
        page.more && (read.limit..=rows.len()).contains(&page.count)
    }
}

fn describe(run: &Run, revision: Revision, wrong: Option<Difference>) -> String {
    let (due, given) = wrong.unwrap_or_default();
    format!("revision {revision} has {due:?} where the answer has {given:?}: {}", run.call)
}

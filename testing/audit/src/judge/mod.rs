//! Checks a record against the promises. It shares no code with the store, and leaves only [`checked`] to the simulator's checker.
//!
//! Every write has a revision, and every value names its writer. So the clients' answers and watches together give a
//! [`Timeline`] of each key, and every single answer must then be exactly what that timeline has at its revision.

mod answers;
mod checked;
mod guarded;
mod history;
mod leases;
mod locks;
mod named;
mod order;
mod origins;
mod restores;
mod runs;
mod timeline;
mod verdict;
mod watches;

use crate::record::{Promise, Record};
use timeline::Timeline;
pub use verdict::Verdict;

/// A breach of any of these is a wrong answer about keys.
const RIGHT_ANSWERS: [Promise; 6] = [1, 2, 3, 4, 6, 7];

pub fn judge(record: &Record) -> Verdict {
    let mut verdict = Verdict::default();
    let mut runs = runs::of(record);
    let mut timeline = Timeline::as_seen(record, &mut verdict);
    origins::trace(&mut runs, &mut timeline, &mut verdict);
    answers::check(&runs, &timeline, &mut verdict);
    order::check(&runs, &timeline, &mut verdict);
    checked::check_keys(record, &mut verdict);
    blame_faults(record, &mut verdict);

    guarded::check(&runs, &mut verdict);
    watches::check(record, &runs, &timeline, &mut verdict);
    history::check(record, &mut verdict);
    let lives = leases::check(record, &timeline, &mut verdict);
    locks::check(record, &lives, &timeline, &mut verdict);
    named::check(record, &mut verdict);
    checked::check_leases(record, &mut verdict);
    restores::check(record, &runs, &timeline, &mut verdict);
    for demand in &record.demands {
        verdict.check(&demand.promises, demand.at, demand.failure.is_none(), || {
            format!("{}: {}", demand.what, demand.failure.as_deref().unwrap_or_default())
        });
    }
    verdict
}

/// Several promises say that answers stay right under some fault. Only the first wrong answer is laid at a fault's door,
/// since later ones may follow from it.
fn blame_faults(record: &Record, verdict: &mut Verdict) {
    let first_wrong = verdict.first_breach_of(&RIGHT_ANSWERS);
    let culprit = first_wrong.and_then(|at| record.episodes.iter().rposition(|it| it.period.began <= at));
    for (index, episode) in record.episodes.iter().enumerate() {
        verdict.check(&episode.promises, episode.period.began, culprit != Some(index), || {
            format!("the first wrong answer came during or after the fault {}", episode.fault)
        });
    }
}

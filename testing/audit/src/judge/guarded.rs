//! Of all the writes of a key that are guarded by one of its revisions, at most one may take effect.

use std::collections::HashMap;

use super::Verdict;
use super::runs::Run;
use crate::record::Field;

pub fn check(runs: &[Run], verdict: &mut Verdict) {
    let mut winners = HashMap::new();
    for run in runs.iter().filter(|run| run.effect.is_some_and(|effect| effect.succeeded)) {
        for guard in run.txn.guards.iter().filter(|it| it.field == Field::Modified && it.equals != 0) {
            if run.ops().iter().any(|op| op.is_write() && op.span().contains(&guard.key)) {
                let other = winners.insert((&guard.key, guard.equals), run.call);
                verdict.check(&[84], run.call.ended, other.is_none(), || {
                    format!("{} has taken effect under the same guard as {other:?}", run.call)
                });
            }
        }
    }
}

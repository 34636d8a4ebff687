//! Old revisions must stay readable for the promised time, and stop being readable once they are compacted.

use std::collections::BTreeMap;

use super::Verdict;
use crate::record::{Micros, Op, Outcome, Record, Request, SECOND};

/// A write's revision may be this much older than the call, since the nodes' clocks follow each other loosely.
const CLOCK_ALLOWANCE: Micros = 2 * SECOND;

pub fn check(record: &Record, verdict: &mut Verdict) {
    let mut sent = BTreeMap::new();
    let mut compactions = Vec::new();
    for call in &record.calls {
        match (&call.request, call.outcome.reply()) {
            (Request::Compact(revision), _) => compactions.push((*revision, call)),
            (Request::Txn(txn), Some(reply)) if matches!(txn.success[..], [Op::Put { .. }]) => {
                sent.entry(reply.revision).or_insert(call.began);
            }
            _ => {}
        }
    }
    for call in &record.calls {
        let Request::Txn(txn) = &call.request else { continue };
        let [Op::Read(read)] = &txn.success[..] else { continue };
        let is_refused = call.outcome.says("has been compacted");
        if read.revision == 0 || !is_refused && call.outcome.reply().is_none() {
            continue;
        }
        let mut above =
            compactions.iter().filter(|(revision, _)| *revision > read.revision).map(|(_, it)| it);
        if let Some(compaction) =
            above.clone().find(|it| it.outcome.reply().is_some() && it.ended < call.began)
        {
            verdict
                .check(&[35], call.ended, is_refused, || format!("{call} was answered after {compaction}"));
        } else if let Some(sent) = sent.get(&read.revision)
            && call.ended + CLOCK_ALLOWANCE < sent + record.at_the_fastest(record.history_secs * SECOND)
            && !above.any(|it| it.began < call.ended && !matches!(it.outcome, Outcome::Refused(_)))
        {
            verdict.check(&[32], call.ended, !is_refused, || {
                format!("the revision was only {} ms old: {call}", (call.ended - sent) / 1000)
            });
        }
    }
}

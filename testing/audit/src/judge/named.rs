//! All the answers to one named request agree, and a name that has been used or overtaken runs nothing more.
//!
//! That a named request takes effect only once is checked with all the other writes.

use std::collections::BTreeMap;

use super::Verdict;
use crate::record::{Call, Name, Record, Request};

pub fn check(record: &Record, verdict: &mut Verdict) {
    let mut attempts = Vec::from_iter(record.calls.iter().filter_map(|call| match &call.request {
        Request::Txn(txn) => Some((txn.name.as_ref()?, call)),
        _ => None,
    }));
    attempts.sort_by_key(|(_, call)| call.ended);
    let mut first_answers: BTreeMap<&Name, &Call> = BTreeMap::new();
    for (name, call) in attempts {
        let is_answered = call.outcome.reply().is_some();
        let later = first_answers.range::<Name, _>(name..).map(|(other, call)| (*other, *call));
        let mut of_label =
            later.take_while(|(other, _)| (other.lease, &other.label) == (name.lease, &name.label));
        let overtaker = of_label.find(|(other, earlier)| *other != name && earlier.ended < call.began);
        if let Some((_, earlier)) = overtaker {
            verdict.check(&[52], call.ended, !is_answered, || format!("{call} was answered after {earlier}"));
        }
        match first_answers.get(name) {
            Some(first) if first.request != call.request => {
                verdict.check(&[52], call.ended, !is_answered, || format!("{call} has the name of {first}"));
            }
            Some(first) if is_answered => {
                verdict.check(&[51], call.ended, first.outcome == call.outcome, || {
                    format!("{call} differs from {first}")
                });
            }
            None if is_answered => drop(first_answers.insert(name, call)),
            Some(_) | None => {}
        }
    }
}

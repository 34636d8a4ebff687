//! The transactions of a record. All the attempts at one named request are one run.

use std::collections::BTreeMap;

use crate::record::{Call, Micros, Name, Op, Outcome, Record, Reply, Request, Revision, Txn};

pub struct Run<'a> {
    /// The attempt that says most: the first to be answered, or else one whose outcome is unknown.
    pub call: &'a Call,
    pub txn: &'a Txn,
    /// When the first attempt was sent.
    pub began: Micros,
    /// Known from the answer, or else from a value of it that somebody has seen.
    pub effect: Option<Effect>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Effect {
    pub revision: Revision,
    pub succeeded: bool,
}

pub fn of(record: &Record) -> Vec<Run<'_>> {
    let mut runs: Vec<Run> = Vec::new();
    let mut named: BTreeMap<&Name, Vec<usize>> = BTreeMap::new();
    for call in &record.calls {
        let Request::Txn(txn) = &call.request else { continue };
        let namesakes = txn.name.as_ref().map(|name| named.entry(name).or_default());
        if let Some(&index) = namesakes.iter().flat_map(|it| it.iter()).find(|it| runs[**it].txn == txn) {
            let run = &mut runs[index];
            run.began = run.began.min(call.began);
            run.call = std::cmp::min_by_key(run.call, call, |attempt| rank(attempt));
            continue;
        }
        namesakes.into_iter().for_each(|namesakes| namesakes.push(runs.len()));
        runs.push(Run { call, txn, began: call.began, effect: None });
    }
    for run in &mut runs {
        run.effect = run.reply().map(|reply| Effect { revision: reply.revision, succeeded: reply.succeeded });
    }
    runs
}

fn rank(attempt: &Call) -> (u8, Micros) {
    match attempt.outcome {
        Outcome::Answered(_) => (0, attempt.ended),
        Outcome::Unknown(_) => (1, attempt.ended),
        Outcome::Refused(_) => (2, attempt.ended),
    }
}

impl<'a> Run<'a> {
    pub fn reply(&self) -> Option<&'a Reply> {
        self.call.outcome.reply()
    }

    /// The operations that are known to have run.
    pub fn ops(&self) -> &'a [Op] {
        self.effect.map_or(&[], |effect| self.txn.branch(effect.succeeded))
    }

    /// The revision whose state it saw. A writer sees what was there just before it.
    pub fn view(&self) -> Option<Revision> {
        let has_deleted = |index: usize| {
            self.reply().is_none_or(|reply| reply.pages.get(index).is_some_and(|page| page.count > 0))
        };
        let has_written = self.ops().iter().enumerate().any(|(index, op)| match op {
            Op::Read(_) => false,
            Op::Put { .. } => true,
            Op::Delete { .. } => has_deleted(index),
        });
        Some(self.effect?.revision - Revision::from(has_written))
    }

    /// Whether it asks for a revision of its own choice, and so has no place in real time.
    pub fn reads_the_past(&self) -> bool {
        self.txn.success.iter().any(|op| matches!(op, Op::Read(read) if read.revision != 0))
    }
}

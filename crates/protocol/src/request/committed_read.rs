//! Answers a [`Transaction::read_committed`].

use std::collections::BTreeSet;
use std::task::{Poll, ready};

use super::evaluate::evaluate;
use crate::quorum::Context;
use crate::read::{Audience, Consistency, Facts, Reading};
use crate::types::{Answer, MAX_ANSWER_BYTES, Refusal, Transaction};

pub(super) fn begin(cx: &mut Context, transaction: &Transaction) -> Reading {
    let needs = BTreeSet::from_iter(evaluate(transaction, &Facts::new()).missing);
    Reading::new(cx, Consistency::Committed, needs, Audience::OneClient, MAX_ANSWER_BYTES)
}

pub(super) fn advance(
    cx: &mut Context,
    reading: &mut Reading,
    transaction: &Transaction,
) -> Poll<Result<Answer, Refusal>> {
    let findings = ready!(reading.advance(cx))?;
    let outcome = evaluate(transaction, &findings.facts).result?;
    Poll::Ready(Ok(Answer { timestamp: findings.marked, outcome }))
}

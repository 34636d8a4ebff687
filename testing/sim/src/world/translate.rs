//! Between the checker's terms and the protocol's. A write that asks for what it replaces becomes a
//! read and then the write.

use torc_checker::{self as checker, Request, Response, Revision, Span, Step};
use torc_protocol::api::{
    Answer, Condition, Detail, Effect, Entry, Operand, Operation, Outcome, Page, Read, Relation, Transaction,
};
use torc_protocol::bulk_file::BulkWriter;
use torc_protocol::changes::KeyChange;
use torc_protocol::keys::{Direction, KeyRange};
use torc_protocol::packing::Packing;
use torc_protocol::time::Timestamp;

/// As the revision of a read of one key, this asks for what the nearest replica has.
pub const POSSIBLY_STALE: i64 = Read::POSSIBLY_STALE.0.cast_signed();

pub fn transaction(request: &Request) -> Transaction {
    guarded(unguarded(request), request.unchanged_since.unwrap_or(Revision::MAX))
}

fn guarded(transaction: Transaction, since: Revision) -> Transaction {
    transaction.guarded(Timestamp(since.cast_unsigned()))
}

/// The effects of the steps, without those of guards and nesting.
fn effects_of_steps(mut outcome: Outcome, guard: Option<Revision>, nested: &[Revision]) -> Vec<Effect> {
    if outcome.conditions_held && guard.is_some_and(|since| since < Revision::MAX) {
        outcome.effects.pop();
    }
    let mut nested = nested.iter().copied();
    let flatten = |effect| match effect {
        Effect::Nested(outcome) => effects_of_steps(outcome, nested.next(), &[]),
        effect => vec![effect],
    };
    outcome.effects.into_iter().flat_map(flatten).collect()
}

fn unguarded(request: &Request) -> Transaction {
    if let Some(entries) = request.as_load() {
        let mut writer = BulkWriter::new([Packing::Always, Packing::Never][entries.len() % 2]);
        for (key, value) in entries {
            assert_eq!(writer.push(key.as_bytes(), value.as_bytes()), Ok(None));
        }
        return Operation::Load(writer.cut().expect("a load has entries")).into();
    }
    let nest = |(place, step)| match request.nested_guards.get(&place) {
        Some(&since) => {
            vec![Operation::Nested(guarded(
                Transaction { then: operations(step), ..Transaction::default() },
                since,
            ))]
        }
        None => operations(step),
    };
    Transaction {
        conditions: request.compares.iter().map(condition).collect(),
        then: request.success.iter().enumerate().flat_map(nest).collect(),
        otherwise: request.failure.iter().flat_map(operations).collect(),
    }
}

/// Panics if the answer does not have the shape of the request.
pub fn response(request: &Request, Answer { timestamp, outcome }: Answer) -> Response {
    let succeeded = outcome.conditions_held;
    let steps = request.branch(succeeded);
    let nested = Vec::from_iter(request.nested_guards.values().copied());
    let effects = effects_of_steps(outcome, request.unchanged_since, &nested);
    // The one effect of a load stands for each of its puts.
    let count = if request.as_load().is_some() { steps.len() } else { effects.len() };
    let mut effects = effects.into_iter().cycle().take(count);
    let answers: Option<_> = steps.iter().map(|step| answer(step, &mut effects)).collect();
    match (answers, effects.next()) {
        (Some(answers), None) => Response { revision: timestamp.0 as i64, succeeded, answers },
        _ => panic!("the effects in an answer do not match the steps of {request}"),
    }
}

pub fn range(span: &Span) -> KeyRange {
    KeyRange::new(span.start.clone(), span.end.clone())
}

fn condition(compare: &checker::Compare) -> Condition {
    let relation = match compare.relation {
        checker::Relation::Equal => Relation::Equal,
        checker::Relation::NotEqual => Relation::NotEqual,
        checker::Relation::Less => Relation::Less,
        checker::Relation::Greater => Relation::Greater,
    };
    let operand = match compare.operand.clone() {
        checker::Operand::Value(value) => Operand::Value(value.into()),
        checker::Operand::Version(version) => Operand::Generation(version),
        checker::Operand::CreateRevision(revision) => Operand::Created(revision),
        checker::Operand::ModRevision(revision) => Operand::Modified(revision),
    };
    Condition { range: range(&compare.span), relation, operand }
}

fn operations(step: &Step) -> Vec<Operation> {
    let look_at = |span: &Span| Operation::Read(Read::of(range(span)));
    match step {
        Step::Read(read) => vec![Operation::Read(Read {
            range: range(&read.span),
            direction: if read.descending { Direction::Descending } else { Direction::Ascending },
            limit: read.limit,
            detail: if read.count_only { Detail::Count } else { Detail::Values },
            at: read.revision.map(|revision| Timestamp(revision as u64)),
            selection: None,
        })],
        Step::Put { key, value, previous } => {
            let put = Operation::Put { key: key.clone().into(), value: value.clone().into() };
            previous.then(|| look_at(&Span::key(key))).into_iter().chain([put]).collect()
        }
        Step::Delete(span) => vec![look_at(span), Operation::Delete { range: range(span) }],
        Step::Drop { span, since } => {
            vec![Operation::DropRange { range: range(span), since: Timestamp(since.cast_unsigned()) }]
        }
    }
}

fn answer(step: &Step, effects: &mut impl Iterator<Item = Effect>) -> Option<checker::Answer> {
    match (step, effects.next()?) {
        (Step::Read(_), Effect::Read(read)) => Some(checker::Answer::Read(page(read))),
        (Step::Put { previous: false, .. }, Effect::Written) => Some(checker::Answer::Put { previous: None }),
        (Step::Put { previous: true, .. }, Effect::Read(before)) => {
            let Effect::Written = effects.next()? else { return None };
            Some(checker::Answer::Put { previous: page(before).entries.pop() })
        }
        (Step::Drop { .. }, Effect::Deleted { .. }) => Some(checker::Answer::Drop),
        (Step::Delete(_), Effect::Read(before)) => {
            let Effect::Deleted { count } = effects.next()? else { return None };
            Some(checker::Answer::Delete { count: count as usize, previous: page(before).entries })
        }
        _ => None,
    }
}

fn page(Page { entries, more, count }: Page) -> checker::Page {
    checker::Page { entries: entries.into_iter().map(entry).collect(), more, count: count as usize }
}

pub fn event(change: &KeyChange) -> checker::Event {
    let written = entry(change.entry.clone());
    checker::Event {
        key: written.key.clone(),
        revision: written.mod_revision,
        entry: (!change.is_deletion()).then_some(written),
        previous: change.previous.clone().map(entry),
    }
}

fn entry(entry: Entry) -> checker::Entry {
    checker::Entry {
        key: String::from_utf8_lossy(&entry.key).into_owned(),
        value: String::from_utf8_lossy(&entry.value).into_owned(),
        version: entry.generation as i64,
        create_revision: entry.created.0 as i64,
        mod_revision: entry.modified.0 as i64,
    }
}

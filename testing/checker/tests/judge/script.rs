//! A short way to write histories by hand.

use torc_checker::{
    Anomaly, Answer, Compare, Entry, Operand, Operation, Outcome, Page, Read, Relation, Request, Response,
    Revision, Span, Step, Time, check,
};

pub type Exchange = (Step, Answer);

#[track_caller]
pub fn expect(anomaly: Option<Anomaly>, history: impl IntoIterator<Item = Operation>) {
    let violation = check(&Vec::from_iter(history)).err();
    let explanation = violation.as_ref().map(ToString::to_string).unwrap_or_default();
    assert_eq!(violation.map(|violation| violation.anomaly), anomaly, "{explanation}");
}

/// An operation that ran between the two times and was answered at `revision`.
pub fn done(
    began: Time,
    ended: Time,
    revision: Revision,
    exchanges: impl IntoIterator<Item = Exchange>,
) -> Operation {
    let (steps, answers): (Vec<_>, _) = exchanges.into_iter().unzip();
    let outcome = Outcome::Answered(Response { revision, succeeded: true, answers });
    Operation { client: 0, began, ended, request: Request::of(steps), outcome }
}

pub fn unknown(began: Time, exchanges: impl IntoIterator<Item = Exchange>) -> Operation {
    Operation { outcome: Outcome::Unknown, ..done(began, began + 1, 0, exchanges) }
}

pub fn refused(began: Time, exchanges: impl IntoIterator<Item = Exchange>) -> Operation {
    Operation { outcome: Outcome::Refused, ..unknown(began, exchanges) }
}

/// `operation`, on the condition that `key` was last written at `revision`.
pub fn if_unchanged(key: &str, revision: Revision, mut operation: Operation) -> Operation {
    let operand = Operand::ModRevision(revision);
    operation.request.compares.push(Compare { span: Span::key(key), relation: Relation::Equal, operand });
    operation
}

/// Values are named after their key: `a1` is written to `a`.
pub fn put(value: &str) -> Exchange {
    (
        Step::Put { key: value[..1].into(), value: value.into(), previous: false },
        Answer::Put { previous: None },
    )
}

/// The entry of a key that was created with `value`.
pub fn first(value: &str, revision: Revision) -> Entry {
    Entry {
        key: value[..1].into(),
        value: value.into(),
        version: 1,
        create_revision: revision,
        mod_revision: revision,
    }
}

pub fn later(value: &str, revision: Revision, version: i64, create_revision: Revision) -> Entry {
    Entry { version, create_revision, ..first(value, revision) }
}

pub fn delete(keys: &str, removed: impl IntoIterator<Item = Entry>) -> Exchange {
    let previous = Vec::from_iter(removed);
    (Step::Delete(span(keys)), Answer::Delete { count: previous.len(), previous })
}

pub fn drop_keys(keys: &str) -> Exchange {
    (Step::Drop { span: span(keys), since: Revision::MAX }, Answer::Drop)
}

pub fn count(keys: &str, count: usize) -> Exchange {
    let read = Read { count_only: true, ..Read::of(span(keys)) };
    (Step::Read(read), Answer::Read(Page { count, entries: Vec::new(), more: false }))
}

pub fn read(keys: &str, entries: impl IntoIterator<Item = Entry>) -> Exchange {
    page(Read::of(span(keys)), entries, false)
}

pub fn read_as_of(revision: Revision, keys: &str, entries: impl IntoIterator<Item = Entry>) -> Exchange {
    page(Read { revision: Some(revision), ..Read::of(span(keys)) }, entries, false)
}

/// A page of one entry that leaves more.
pub fn first_page(keys: &str, entry: Entry) -> Exchange {
    page(Read { limit: Some(1), ..Read::of(span(keys)) }, [entry], true)
}

fn page(read: Read, entries: impl IntoIterator<Item = Entry>, more: bool) -> Exchange {
    let entries = Vec::from_iter(entries);
    (Step::Read(read), Answer::Read(Page { count: entries.len(), entries, more }))
}

/// `a` is one key, and `a-c` those from `a` through `c`.
fn span(keys: &str) -> Span {
    keys.split_once('-')
        .map_or_else(|| Span::key(keys), |(first, last)| Span::new(first, format!("{last}\0")))
}

use super::atomic::apply;
use super::evaluate::{Evaluation, evaluate, evaluate_without, fact_about};
use crate::peers::ViewCache;
use crate::read::Facts;
use crate::types::atomic::{Atomic, MAX_APPENDED_BYTES, numbered_key, numbered_keys};
use crate::types::{
    Answer, Detail, Effect, Key, KeyRange, LeaseId, MAX_ANSWER_BYTES, Operation, Page, Read, Refusal,
    Timestamp, Transaction, Value,
};
use crate::wire::{Row, Version, View};

const STORED: Version = Version {
    at: Timestamp(5),
    created: Timestamp(2),
    generation: 3,
    lease: LeaseId::NONE,
    is_packed: false,
};

fn facts<const N: usize>(rows: [(&[u8], Option<&str>); N]) -> Facts {
    let fact = |(key, value): (&[u8], Option<&str>)| {
        let (need, mut seen) = fact_about(&Key::copy_from_slice(key), value.map(|_| STORED));
        seen.rows.iter_mut().for_each(|row| row.value = value.unwrap().to_owned().into());
        (need.with_values().unwrap(), seen)
    };
    rows.into_iter().map(fact).collect()
}

fn on_n(atomics: impl IntoIterator<Item = Atomic>) -> Transaction {
    let then = atomics.into_iter().map(|atomic| Operation::Atomic { key: "n".into(), atomic }).collect();
    Transaction { then, ..Transaction::default() }
}

fn written(evaluation: &Evaluation) -> Vec<String> {
    let text = |bytes: &[u8]| bytes.escape_ascii().to_string();
    let writes = evaluation.writes.iter();
    writes.map(|write| format!("{}={}", text(&write.key), text(write.value.as_ref().unwrap()))).collect()
}

#[test]
fn each_operation_gives_its_value_or_its_refusal() {
    let (full, padded) = ("x".repeat(MAX_APPENDED_BYTES), format!("{:065}", 1));
    for (before, atomic, expected) in [
        (None, Atomic::Add(-4), Ok("-4")),
        (Some(" +007\r\n"), Atomic::Add(3), Ok("10")),
        (Some("9223372036854775806"), Atomic::Add(1), Ok("9223372036854775807")),
        (Some("9223372036854775807"), Atomic::Add(1), Err(Refusal::Overflow)),
        (Some("-1"), Atomic::Add(i64::MIN), Err(Refusal::Overflow)),
        (Some("9223372036854775808"), Atomic::Add(-1), Err(Refusal::NotANumber)),
        (Some(""), Atomic::Add(1), Err(Refusal::NotANumber)),
        (Some("1.5"), Atomic::Max(1), Err(Refusal::NotANumber)),
        (Some(&padded), Atomic::Min(1), Err(Refusal::NotANumber)),
        (None, Atomic::Min(7), Ok("7")),
        (None, Atomic::Max(-7), Ok("-7")),
        (Some("9"), Atomic::Min(10), Ok("9")),
        (Some("9"), Atomic::Max(10), Ok("10")),
        (None, Atomic::Append("a".into()), Ok("a")),
        (Some(&full[1..]), Atomic::Append("x".into()), Ok(&full)),
        (Some(&full), Atomic::Append("x".into()), Err(Refusal::AppendTooLong)),
    ] {
        let expected = expected.map(|value| Value::from(value.to_owned()));
        assert_eq!(apply(&atomic, before.map(str::as_bytes)), expected, "{atomic:?} on {before:?}");
    }
}

#[test]
fn each_operation_sees_the_one_before_and_tells_its_own_result() {
    let facts = facts([(b"n", Some("1"))]);
    let evaluation = evaluate(&on_n([Atomic::Add(10), Atomic::Min(5), Atomic::Append("0".into())]), &facts);
    assert_eq!(written(&evaluation), ["n=50"]);
    let effects = evaluation.result.unwrap().take_committed_at(Timestamp(9)).effects;
    for (effect, value) in effects.iter().zip(["11", "5", "50"]) {
        let Effect::Read(Page { entries, .. }) = effect else { panic!("{effect:?}") };
        assert_eq!(entries[0].value, value);
        assert_eq!((entries[0].created, entries[0].modified), (STORED.created, Timestamp(9)));
    }
}

#[test]
fn a_key_keeps_its_lease_unless_that_has_ended() {
    let lease = LeaseId(7);
    for (row, expected) in [(Some(""), Ok(lease)), (None, Err(Refusal::Unavailable))] {
        let mut facts = facts([(b"n", Some("1")), (&lease.key(), row)]);
        facts.values_mut().next_back().unwrap().rows[0].version.lease = lease;
        let Evaluation { result, writes, .. } = evaluate(&on_n([Atomic::Add(1)]), &facts);
        assert_eq!(result.map(|_| writes[0].lease), expected);
    }
}

#[test]
fn numbered_keys_are_presumed_absent_once_the_counter_is_known() {
    let transaction = on_n(["a", "b"].map(|value| Atomic::PutNext(value.into())));
    let unread = Facts::new();
    let evaluation = evaluate(&transaction, &unread);
    assert!(evaluation.likely_absent.is_empty());
    assert!(evaluation.missing.iter().all(|need| need.range.start == "n"), "{:?}", evaluation.missing);

    let mut facts = facts([(b"n", Some("8"))]);
    let keys = evaluate(&transaction, &facts).likely_absent;
    assert!(keys.len() == 2 && keys.iter().all(|key| numbered_keys(b"n").contains(key)), "{keys:?}");
    facts.extend(keys.iter().map(|key| fact_about(key, None)));
    let evaluation = evaluate(&transaction, &facts);
    assert_eq!(written(&evaluation), ["n=10", "n/0000000000000000009=a", "n/0000000000000000010=b"]);
    assert_eq!(evaluation.used.len(), 3, "the locks must check what was presumed");
}

#[test]
fn a_numbered_key_that_is_also_read_is_not_presumed_absent() {
    let mut transaction = on_n([Atomic::PutNext("a".into())]);
    let read = Read { detail: Detail::Keys, ..Read::of(KeyRange::single(&numbered_key(b"n", 1))) };
    transaction.then.insert(0, Operation::Read(read));
    assert!(evaluate(&transaction, &facts([(b"n", None)])).likely_absent.is_empty());
}

#[test]
fn a_counter_that_was_set_back_overwrites_nothing() {
    let transaction = on_n([Atomic::PutNext("a".into())]);
    let taken = facts([(b"n", None), (&numbered_key(b"n", 1), Some("old"))]);
    assert_eq!(evaluate(&transaction, &taken).result.unwrap_err(), Refusal::NumberTaken);
    assert_eq!(evaluate(&transaction, &facts([(b"n", Some("-1"))])).result.unwrap_err(), Refusal::Overflow);
}

/// What two calls of `next` make of it, if the numbered keys up to `last_key` exist.
fn counter_after(counter: Option<&'static str>, last_key: i64, given_up_at: u64) -> Result<String, Refusal> {
    counter_after_running(two_nexts(), facts([(b"n", counter)]), last_key, given_up_at)
}

fn two_nexts() -> Transaction {
    on_n(["a", "b"].map(|value| Atomic::PutNext(value.into())))
}

fn counter_after_running(
    transaction: Transaction,
    facts: Facts,
    last_key: i64,
    given_up_at: u64,
) -> Result<String, Refusal> {
    counter_beside_subkeys(transaction, facts, last_key, given_up_at, 0)
}

/// So many `subkeys` begin with the last key, and as many have a date in place of a number. Up to 5,000 have an id there.
fn counter_beside_subkeys(
    transaction: Transaction,
    mut facts: Facts,
    last_key: i64,
    given_up_at: u64,
    subkeys: usize,
) -> Result<String, Refusal> {
    let (mut views, mut view) = (ViewCache::default(), View::placeholder(KeyRange::ALL));
    view.ancestry.given_up_at = Timestamp(given_up_at);
    views.learn(&view.into());
    loop {
        let evaluation = evaluate_without(
            &transaction,
            &facts,
            &Default::default(),
            Some(&views),
            Timestamp::ZERO,
            Default::default(),
        );
        let Some(need) = evaluation.missing.first().cloned() else {
            return evaluation.result.clone().map(|_| written(&evaluation).remove(0));
        };
        let last = numbered_key(b"n", last_key.max(1));
        let key = need.range.only_key().unwrap_or(&last);
        let (_, mut seen) = fact_about(key, (last_key > 0 && *key <= last).then_some(STORED));
        if need.range.only_key().is_none() {
            let subkey = |it| Key::joined(&last, format!("/{it:04}").as_bytes());
            let rows = (0..subkeys).rev().map(|it| Row { key: subkey(it), ..seen.rows[0].clone() });
            let dated = |it| Row { key: format!("n/2026-01-01/{it:0128}").into(), ..seen.rows[0].clone() };
            let with_id = |it| Row { key: format!("n/1{it:04}f").into(), ..seen.rows[0].clone() };
            let rows = (0..subkeys.min(5000)).rev().map(with_id).chain(rows);
            let rows = (0..subkeys).rev().map(dated).chain(rows).chain(seen.rows.clone());
            seen.rows = rows.filter(|row| need.range.contains(&row.key)).take(need.limit).collect();
        }
        facts.insert(need, seen);
    }
}

/// The numbers 9 to 11 may have been given out, whatever keys are left.
#[test]
fn a_counter_gives_no_number_again_whose_key_is_gone() {
    for last_key in [0, 3, 8, 11] {
        assert_eq!(counter_after(Some("8"), last_key, 6), Err(Refusal::NumberTaken));
    }
}

#[test]
fn a_counter_goes_on_once_it_has_been_written_after_the_recovery() {
    assert_eq!(counter_after(Some("8"), 8, 4).unwrap(), "n=10");
    assert_eq!(counter_after(Some("8"), 11, 4), Err(Refusal::NumberTaken));

    let mut sets = two_nexts();
    sets.then.insert(0, Operation::Atomic { key: "n".into(), atomic: Atomic::Max(20) });
    assert_eq!(counter_after_running(sets, facts([(b"n", Some("8"))]), 11, 6).unwrap(), "n=22");
}

/// A consumer has deleted the first key, so only the search shows that the counter is not new.
#[test]
fn a_counter_that_was_lost_is_told_from_a_new_one_by_its_last_key_among_others() {
    let facts = || facts([(&b"n"[..], None), (&numbered_key(b"n", 1), None), (&numbered_key(b"n", 2), None)]);
    for subkeys in [0, 7, 8, 15, 16, 200_000] {
        assert_eq!(counter_beside_subkeys(two_nexts(), facts(), 11, 6, subkeys), Err(Refusal::NumberTaken));
    }
    assert_eq!(counter_after_running(two_nexts(), facts(), 0, 6).unwrap(), "n=2");
}

/// A limit: the counter has been lost together with all its keys.
#[test]
#[should_panic(expected = "numbers are given again")]
fn a_counter_that_has_left_no_trace_gives_no_number_again() {
    let facts = facts([(&b"n"[..], None), (&numbered_key(b"n", 1), None), (&numbered_key(b"n", 2), None)]);
    assert!(counter_after_running(two_nexts(), facts, 0, 6).is_err(), "numbers are given again");
}

#[test]
fn a_counter_that_is_deleted_after_a_recovery_begins_at_one() {
    // Key 1 exists in each case. Here the whole feed is younger than the recovery.
    assert_eq!(counter_after(None, 11, 1), Err(Refusal::NumberTaken));

    let (need, tombstone) = fact_about(&"n".into(), Some(Version { generation: 0, ..STORED }));
    let deleted = Facts::from_iter([(need.with_values().unwrap(), tombstone)]);
    assert_eq!(counter_after_running(two_nexts(), deleted, 11, 4), Err(Refusal::NumberTaken));

    let mut resets = two_nexts();
    resets.then.insert(0, Operation::Delete { range: KeyRange::single(b"n") });
    assert_eq!(counter_after_running(resets, facts([(b"n", Some("11"))]), 11, 6), Err(Refusal::NumberTaken));
}

#[test]
fn a_named_request_that_is_refused_writes_only_its_receipt() {
    let transaction = on_n([Atomic::Add(1), Atomic::Add(i64::MAX)]);
    let named = Operation::Record { key: "receipt".into(), label: Value::new(), transaction };
    let facts = facts([(b"n", None), (b"receipt", None)]);
    let writes = evaluate(&named.into(), &facts).writes;
    let [receipt] = &writes[..] else { panic!("{writes:?}") };
    assert_eq!(
        Answer::recorded(receipt.value.as_ref().unwrap(), Timestamp(9)).unwrap_err(),
        Refusal::Overflow
    );
}

#[test]
fn the_results_of_appends_count_towards_the_answers_limit() {
    let facts = facts([(b"n", Some(&"x".repeat(MAX_APPENDED_BYTES)))]);
    let appends = vec![Atomic::Append(Value::new()); MAX_ANSWER_BYTES / MAX_APPENDED_BYTES];
    assert_eq!(evaluate(&on_n(appends), &facts).result.err(), Some(Refusal::TooLarge));
}

#[test]
fn appends_stop_copying_values_once_the_commit_is_too_large() {
    let (keys, stored) = (Vec::from_iter((0..1000).map(|it| Key::from(it.to_string()))), "x".repeat(60_000));
    let facts = Facts::from_iter(keys.iter().flat_map(|key| facts([(key, Some(&stored))])));
    let then =
        keys.into_iter().map(|key| Operation::Atomic { key, atomic: Atomic::Append("y".into()) }).collect();
    let evaluation = evaluate(&Transaction { then, ..Transaction::default() }, &facts);
    assert_eq!(evaluation.result.err(), Some(Refusal::TooLarge));
    assert!(evaluation.writes.len() < 500, "{} values were copied", evaluation.writes.len());
}

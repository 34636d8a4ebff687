//! The judge must pass an honest record, and must name the right promise when any one thing in it is doctored.

use torc_audit::judge;
use torc_audit::record::{
    Call, Delivery, Demand, Episode, Event, Field, Filter, Guard, Lease, Micros, Name, Op, Outcome, Page,
    Period, Promise, Read, Record, Reply, Request, Restore, Revision, Row, SECOND, Span, Txn, Watch, Way,
};

/// In the honest record, call number `n` is sent at second `n`, and what it writes has the revision `10 * n`.
const fn at(second: usize) -> Micros {
    second as Micros * SECOND
}

const FIRST_PUTS: usize = 1;
const EDIT: usize = 2;
const SCAN: usize = 3;
const REFUSED_PUT: usize = 4;
const UNKNOWN_PUTS: usize = 5;
const DELETE: usize = 6;
const PAGE: usize = 7;
const PAST_READ: usize = 8;
const GRANT: usize = 9;
const LEASED_PUTS: usize = 10;
const NAMED_PUT: usize = 11;
const NAMED_REPEAT: usize = 12;
const NAME_REUSED: usize = 13;
const INSPECTION: usize = 14;
const LEASE_GONE: usize = 15;
const LAST_SCAN: usize = 16;
const COMPACTED_READ: usize = 18;
const FIRST_LOCK: usize = 21;
const UNLOCK: usize = 22;
const SECOND_LOCK: usize = 23;

fn row(key: &str, value: &str, created: Revision, modified: Revision, version: i64) -> Row {
    Row { key: key.into(), value: value.into(), created, modified, version, lease: 0 }
}

fn page(rows: &[&Row]) -> Page {
    Page { rows: rows.iter().copied().cloned().collect(), count: rows.len(), more: false }
}

fn answer(revision: Revision, pages: impl IntoIterator<Item = Page>) -> Outcome {
    Outcome::Answered(Reply { revision, succeeded: true, pages: pages.into_iter().collect() })
}

fn put(row: &Row) -> Op {
    Op::Put { key: row.key.clone(), value: row.value.clone(), lease: row.lease, previous: false }
}

fn written(row: &Row) -> Event {
    Event { is_deletion: false, row: row.clone(), previous: None }
}

fn deleted(key: &str, revision: Revision) -> Event {
    Event { is_deletion: true, row: row(key, "", 0, revision, 0), previous: None }
}

fn everything() -> Span {
    Span::prefix("")
}

fn honest() -> Record {
    let [a1, b1, a2] = [row("a", "1", 10, 10, 1), row("b", "2", 10, 10, 1), row("a", "3", 10, 20, 2)];
    let [c, d, n] = [row("c", "5", 50, 50, 1), row("d", "6", 50, 50, 1), row("n", "9", 110, 110, 1)];
    let [e, f] =
        [("e", "7"), ("f", "8")].map(|(key, value)| Row { lease: 1, ..row(key, value, 100, 100, 1) });
    let waiter = |lease: Lease, at| Row { lease, ..row(&format!("q/x/{lease}"), "", at, at, 1) };
    let lock = |lease| Request::Lock { name: "q/x".into(), lease, way: Way::Lock };
    let guards = vec![Guard { key: "a".into(), field: Field::Modified, equals: 10 }];
    let name = Some(Name { lease: 1, label: "x".into(), sequence: 1 });
    let named = |op| Request::Txn(Txn { name: name.clone(), ..Txn::of([op]) });
    let read =
        |limit, revision| Op::Read(Read { span: everything(), limit, revision, ..Read::default() }).into();
    let blank = |count| vec![Page::default(); count];

    let calls: [(Request, Outcome); _] = [
        (read(0, 0), answer(0, blank(1))),
        (Txn::of([put(&a1), put(&b1)]).into(), answer(10, blank(2))),
        (Txn { guards, ..Txn::of([put(&a2)]) }.into(), answer(20, blank(1))),
        (read(0, 0), answer(30, [page(&[&a2, &b1])])),
        (Op::put("b", "4").into(), Outcome::Refused("too many requests".into())),
        (Txn::of([put(&c), put(&d)]).into(), Outcome::Unknown("request timed out".into())),
        (Op::Delete { span: Span::new("b", "c"), previous: true }.into(), answer(60, [page(&[&b1])])),
        (read(2, 0), answer(70, [Page { more: true, ..page(&[&a2, &c]) }])),
        (read(0, 20), answer(80, [page(&[&a2, &b1])])),
        (Request::Grant { lease: 1, seconds: 5 }, answer(90, [])),
        (Txn::of([put(&e), put(&f)]).into(), answer(100, blank(2))),
        (named(put(&n)), answer(110, blank(1))),
        (named(put(&n)), answer(110, blank(1))),
        (named(Op::put("n", "10")), Outcome::Refused("given to a different request".into())),
        (Request::Inspect(1), answer(140, [])),
        (Request::Inspect(1), Outcome::Answered(Reply::default())),
        (read(0, 0), answer(160, [page(&[&a2, &c, &d, &n])])),
        (Request::Compact(30), answer(170, [])),
        (read(0, 20), Outcome::Refused("required revision has been compacted".into())),
        (Request::Grant { lease: 2, seconds: 60 }, answer(190, [])),
        (Request::Grant { lease: 3, seconds: 60 }, answer(200, [])),
        (lock(2), answer(210, [])),
        (Request::Unlock { name: "q/x".into(), lease: 2, created: 210, way: Way::Lock }, answer(220, [])),
        (lock(3), answer(230, [])),
    ];
    let events = [
        vec![written(&a1), written(&b1)],
        vec![written(&a2)],
        vec![written(&c), written(&d)],
        vec![deleted("b", 60)],
        vec![written(&e), written(&f)],
        vec![written(&n)],
        vec![deleted("e", 145), deleted("f", 145)],
        vec![written(&waiter(2, 210))],
        vec![deleted("q/x/2", 220)],
        vec![written(&waiter(3, 230))],
    ];
    let deliveries = events.map(|events| {
        let revision = events[0].row.modified;
        Delivery { at: revision.cast_unsigned() * SECOND / 10 + 200, revision, is_fragment: false, events }
    });
    let watch = Watch {
        span: everything(),
        created: Some((1, 0)),
        deliveries: deliveries.into(),
        ..Watch::default()
    };
    let call = |(second, (request, outcome))| Call {
        node: "a node".into(),
        began: at(second),
        ended: at(second) + 100,
        request,
        outcome,
    };
    let rows = vec![a2.clone(), c, d];
    Record {
        history_secs: 60,
        calls: calls.into_iter().enumerate().map(call).collect(),
        watches: vec![watch.clone(), watch],
        restores: vec![Restore {
            asked: Some(at(10)),
            until: Some(at(11)),
            ended: at(12),
            span: everything(),
            revision: 105,
            rows,
        }],
        episodes: vec![Episode {
            fault: "wipe".into(),
            promises: vec![9],
            period: Period { began: 0, ended: at(30) },
        }],
        calms: vec![Period { began: 0, ended: at(30) }],
        ..Record::default()
    }
}

fn reply(record: &mut Record, call: usize) -> &mut Reply {
    match &mut record.calls[call].outcome {
        Outcome::Answered(reply) => reply,
        outcome => panic!("call {call} has {outcome:?}"),
    }
}

fn rows(record: &mut Record, call: usize) -> &mut Vec<Row> {
    &mut reply(record, call).pages[0].rows
}

/// Those of the second watch. The first stays honest.
fn deliveries(record: &mut Record) -> &mut Vec<Delivery> {
    &mut record.watches[1].deliveries
}

fn in_every_watch(record: &mut Record, doctor: impl Fn(&mut Vec<Delivery>)) {
    record.watches.iter_mut().for_each(|watch| doctor(&mut watch.deliveries));
}

fn resend(record: &mut Record, call: usize, second: usize) {
    (record.calls[call].began, record.calls[call].ended) = (at(second) + 500, at(second) + 600);
}

#[track_caller]
fn assert_breaks<T>(promise: Promise, doctor: impl FnOnce(&mut Record) -> T) {
    let mut record = honest();
    doctor(&mut record);
    let verdict = judge(&record);
    assert!(verdict.broken().contains(&promise), "only {:?} are broken", verdict.broken());
}

#[test]
fn an_honest_record_keeps_the_promises_that_it_bears_on_and_leaves_the_rest_untested() {
    let verdict = judge(&honest());
    assert!(verdict.broken().is_empty(), "{verdict}");
    for promise in
        [1, 2, 3, 4, 6, 7, 9, 25, 26, 27, 28, 30, 31, 34, 35, 38, 40, 44, 45, 47, 48, 50, 51, 52, 53, 58]
    {
        assert!(verdict.cases(promise) > 0, "{promise} is untested");
    }
    assert_eq!(verdict.cases(60), 0);
}

#[test]
fn a_read_at_a_stale_revision_is_caught_and_laid_to_the_fault() {
    let stale = |record: &mut Record| {
        reply(record, SCAN).revision = 10;
        rows(record, SCAN)[0] = row("a", "1", 10, 10, 1);
    };
    assert_breaks(1, stale);
    assert_breaks(9, stale);
}

#[test]
fn a_lost_write_is_caught() {
    assert_breaks(2, |record| rows(record, LAST_SCAN).remove(0));
    assert_breaks(2, |record| {
        record.watches.clear();
        rows(record, LAST_SCAN).remove(0)
    });
    assert_breaks(2, |record| in_every_watch(record, |it| it[3].events.insert(0, deleted("a", 60))));
}

#[test]
fn a_cycle_through_real_time_is_caught_although_each_answer_fits_its_revision() {
    let mut record = honest();
    record.calls.truncate(1);
    (record.watches, record.restores) = Default::default();
    let second = row("b", "2", 10, 10, 1);
    let calls = [
        (1, 9, Op::read(everything()), answer(15, [page(&[&second])])),
        (2, 3, Op::put("a", "1"), answer(20, [Page::default()])),
        (4, 5, put(&second), answer(10, [Page::default()])),
    ];
    for (began, ended, op, outcome) in calls {
        record.calls.push(Call {
            node: String::new(),
            began: at(began),
            ended: at(ended),
            request: op.into(),
            outcome,
        });
    }
    assert!(judge(&record).broken().contains(&3));
    record.calls[3].began = at(2);
    assert!(judge(&record).broken().is_empty());
}

#[test]
fn half_a_transaction_is_caught_even_if_its_outcome_was_unknown() {
    assert_breaks(4, |record| {
        in_every_watch(record, |it| drop(it[2].events.pop()));
        rows(record, LAST_SCAN).remove(2)
    });
    assert_breaks(4, |record| in_every_watch(record, |it| drop(it.remove(3))));
}

#[test]
fn a_range_that_is_out_of_order_or_repeats_or_is_cut_short_is_caught() {
    assert_breaks(6, |record| rows(record, SCAN).reverse());
    assert_breaks(6, |record| rows(record, SCAN).extend_from_within(1..));
    assert_breaks(31, |record| reply(record, PAGE).pages[0].more = false);
    assert_breaks(31, |record| reply(record, SCAN).pages[0].count = 3);
}

#[test]
fn a_value_that_nobody_wrote_or_that_was_refused_is_caught() {
    assert_breaks(7, |record| rows(record, SCAN)[1].value = "damaged".into());
    assert_breaks(25, |record| {
        record.calls[UNKNOWN_PUTS].outcome = record.calls[REFUSED_PUT].outcome.clone()
    });
    assert_breaks(25, |record| record.calls[DELETE].outcome = record.calls[REFUSED_PUT].outcome.clone());
}

#[test]
fn the_wrong_branch_is_caught() {
    assert_breaks(26, |record| *reply(record, EDIT) = Reply { revision: 15, ..Reply::default() });
    assert_breaks(26, |record| {
        let Request::Txn(edit) = &mut record.calls[EDIT].request else { panic!("it is a transaction") };
        edit.guards[0].equals = 0;
    });
}

#[test]
fn a_write_that_runs_twice_or_at_another_revision_is_caught() {
    assert_breaks(27, |record| rows(record, LAST_SCAN)[0] = row("a", "3", 10, 150, 3));
    assert_breaks(50, |record| rows(record, LAST_SCAN)[3] = row("n", "9", 110, 120, 2));
    assert_breaks(28, |record| reply(record, FIRST_PUTS).revision = 9);
    assert_breaks(28, |record| deliveries(record)[1].events[0].row.version = 3);
}

#[test]
fn two_writes_under_one_guard_are_caught() {
    assert_breaks(84, |record| {
        let Request::Txn(edit) = record.calls[EDIT].request.clone() else { panic!("it is a transaction") };
        record.calls[REFUSED_PUT].request = Txn { success: vec![Op::put("a", "4")], ..edit }.into();
        record.calls[REFUSED_PUT].outcome = answer(40, [Page::default()]);
    });
}

#[test]
fn a_write_that_a_power_cut_has_lost_is_laid_to_it() {
    assert_breaks(68, |record| {
        record.episodes[0].promises = vec![68];
        rows(record, LAST_SCAN).remove(0)
    });
}

#[test]
fn fast_clocks_excuse_an_early_end_of_a_lease_only_in_proportion() {
    let with_drift = |drift_percent| {
        let mut record = Record { drift_percent, ..honest() };
        record.calls[GRANT].request = Request::Grant { lease: 1, seconds: 6 };
        judge(&record).broken()
    };
    assert!(with_drift(9).contains(&44));
    assert!(with_drift(10).is_empty());
}

#[test]
fn a_wrong_past_is_caught() {
    assert_breaks(30, |record| rows(record, PAST_READ).pop());
    assert_breaks(32, |record| {
        record.calls[PAST_READ].outcome = record.calls[COMPACTED_READ].outcome.clone()
    });
    assert_breaks(35, |record| {
        record.calls[COMPACTED_READ].outcome = record.calls[PAST_READ].outcome.clone()
    });
    assert_breaks(34, |record| rows(record, DELETE).clear());
}

#[test]
fn a_watch_that_skips_or_repeats_or_reorders_is_caught() {
    assert_breaks(38, |record| deliveries(record).remove(1));
    assert_breaks(38, |record| deliveries(record).extend_from_within(9..));
    assert_breaks(38, |record| deliveries(record).swap(1, 2));
    assert_breaks(39, |record| {
        let events = deliveries(record)[0].events.split_off(1);
        deliveries(record).insert(1, Delivery { revision: 10, events, ..Delivery::default() });
    });
    assert_breaks(40, |record| deliveries(record)[0].revision = 20);
}

#[test]
fn a_watch_that_begins_or_ends_wrongly_or_ignores_its_options_is_caught() {
    assert_breaks(41, |record| record.watches[1].asked = at(2));
    assert_breaks(41, |record| record.watches[1].created = Some((1, 10)));
    assert_breaks(42, |record| record.watches[1].cancelled = Some((0, "for no reason".into())));
    assert_breaks(43, |record| record.watches[1].filter = Some(Filter::NoDeletes));
    assert_breaks(43, |record| record.watches[1].previous = true);
}

#[test]
fn a_lease_that_ends_early_or_late_or_in_parts_is_caught() {
    assert_breaks(44, |record| resend(record, LEASE_GONE, 13));
    assert_breaks(44, |record| record.calls[GRANT].request = Request::Grant { lease: 1, seconds: 6 });
    assert_breaks(45, |record| resend(record, INSPECTION, 17));
    assert_breaks(46, |record| record.outages.push(Period { began: at(LEASED_PUTS), ended: at(12) }));
    assert_breaks(47, |record| in_every_watch(record, |it| it[6].events[0].row.modified = 144));
    assert_breaks(47, |record| rows(record, LAST_SCAN).push(Row { lease: 1, ..row("e", "7", 100, 100, 1) }));
}

#[test]
fn a_slow_renewal_of_another_lease_excuses_no_late_one() {
    assert_breaks(45, |record| {
        // Lease 1 is due after second 16.
        resend(record, INSPECTION, 17);
        let (request, outcome) = (Request::Renew(9), answer(100, []));
        record.calls.push(Call { node: "a node".into(), began: at(10), ended: at(11), request, outcome });
    });
}

#[test]
fn two_holders_of_a_lock_are_caught() {
    assert_breaks(48, |record| {
        record.watches.clear();
        resend(record, UNLOCK, 24);
    });
    assert_breaks(48, |record| reply(record, SECOND_LOCK).revision = 215);
    assert_breaks(49, |record| {
        record.calls[FIRST_LOCK].outcome = Outcome::Unknown("mutex: session is expired".into())
    });
}

#[test]
fn a_named_request_with_two_outcomes_or_a_reused_name_is_caught() {
    assert_breaks(51, |record| reply(record, NAMED_REPEAT).revision = 120);
    assert_breaks(52, |record| record.calls[NAME_REUSED].outcome = record.calls[NAMED_PUT].outcome.clone());
}

#[test]
fn a_wrong_restore_is_caught() {
    assert_breaks(53, |record| record.restores[0].rows.pop());
    assert_breaks(53, |record| record.restores[0].rows.push(row("b", "2", 1, 1, 1)));
    assert_breaks(53, |record| record.restores[0].asked = Some(at(12)));
    assert_breaks(55, |record| {
        record.restores[0] = Restore { asked: None, revision: 40, ..record.restores[0].clone() }
    });
    assert_breaks(82, |record| record.restores[0].until = Some(at(9)));
    assert_breaks(58, |record| record.restores[0].rows.push(row("e", "7", 1, 1, 1)));
}

#[test]
fn a_demand_that_was_not_met_is_reported() {
    let demand =
        Demand { promises: vec![5], at: 0, what: "keys are read".into(), failure: Some("never".into()) };
    assert_breaks(5, |record| record.demands.push(demand));
}

#[test]
fn a_demand_that_belongs_to_no_promise_fails_the_run_too() {
    let mut record = honest();
    assert!(judge(&record).has_passed());
    record.demands.push(Demand {
        promises: vec![],
        at: 0,
        what: "a split".into(),
        failure: Some("0".into()),
    });
    assert!(!judge(&record).has_passed());
}

#[test]
fn a_lost_write_of_the_checkers_workload_is_caught() {
    use torc_checker::{Answer, Operation, Outcome, Page, Read, Request, Response, Span, Step};
    let operation = |second, step, answer| Operation {
        client: 0,
        began: at(second),
        ended: at(second) + 1,
        request: Request::of([step]),
        outcome: Outcome::Answered(Response {
            revision: second as i64,
            succeeded: true,
            answers: vec![answer],
        }),
    };
    let put = Step::Put { key: "k".into(), value: "1".into(), previous: false };
    let mut record = honest();
    record.checked.history.push(operation(1, put, Answer::Put { previous: None }));
    assert!(judge(&record).has_passed());
    record.checked.history.push(operation(
        2,
        Step::Read(Read::of(Span::key("k"))),
        Answer::Read(Page::default()),
    ));
    assert!(judge(&record).broken().is_superset(&[1, 9].into()));
}

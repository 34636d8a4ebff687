//! What watchers may and may not be told.

use torc_checker::{
    Anomaly, Creation, Entry, Event, Notice, Operation, Revision, Span, Watch, check_with_watches,
};

use crate::script::{delete, done, first, later, put, read, refused, unknown};

fn written(entry: Entry) -> Event {
    Event { key: entry.key.clone(), revision: entry.mod_revision, entry: Some(entry), previous: None }
}

fn deleted(key: &str, revision: Revision) -> Event {
    Event { key: key.into(), revision, entry: None, previous: None }
}

/// A watch of everything after revision 5, with a notice for each revision and its events.
fn watch<const N: usize>(notices: [(Revision, Vec<Event>); N]) -> Watch {
    let notices = notices.map(|(through, events)| Notice { received: 100, through, events }).into();
    Watch { span: Span::new("a", "z"), after: 5, creation: None, with_previous: false, notices }
}

#[track_caller]
fn expect(anomaly: Option<Anomaly>, history: &[Operation], watches: &[Watch]) {
    let violation = check_with_watches(history, watches).err();
    let explanation = violation.as_ref().map(ToString::to_string).unwrap_or_default();
    assert_eq!(violation.map(|violation| violation.anomaly), anomaly, "{explanation}");
}

#[test]
fn every_change_comes_once_in_order_and_with_its_transaction() {
    let history = [done(1, 2, 10, [put("a1"), put("b1")]), done(3, 4, 20, [delete("a", [first("a1", 10)])])];
    let [a, b, gone] = [|| written(first("a1", 10)), || written(first("b1", 10)), || deleted("a", 20)];
    let judge = |anomaly, watch| expect(anomaly, &history, &[watch]);

    judge(None, watch([(10, vec![a(), b()]), (15, vec![]), (30, vec![gone()])]));
    judge(None, watch([(19, vec![a(), b()])]));
    judge(Some(Anomaly::SkippedEvent), watch([(30, vec![a(), gone()])]));
    judge(Some(Anomaly::MissedWrite), watch([(30, vec![a(), b()])]));
    judge(Some(Anomaly::EventOutOfOrder), watch([(10, vec![a()]), (10, vec![b()])]));
    judge(Some(Anomaly::EventOutOfOrder), watch([(30, vec![a(), gone(), b()])]));
    judge(Some(Anomaly::EventOutOfOrder), watch([(30, vec![a(), b(), b(), gone()])]));
    judge(Some(Anomaly::EventOutOfOrder), watch([(15, vec![a(), b()]), (12, vec![])]));
    judge(Some(Anomaly::InventedValue), watch([(30, vec![a(), b(), gone(), deleted("a", 25)])]));
    judge(Some(Anomaly::InventedValue), watch([(30, vec![a(), b(), gone(), deleted("b", 25)])]));
}

#[test]
fn a_write_of_unknown_outcome_reaches_every_watcher_or_none() {
    let saw_it = || watch([(30, vec![written(first("a1", 10))])]);
    let saw_nothing = || watch([(30, vec![])]);
    let history = [unknown(1, [put("a1")])];
    expect(None, &history, &[saw_it()]);
    expect(None, &history, &[saw_nothing()]);
    expect(Some(Anomaly::SkippedEvent), &history, &[saw_it(), saw_nothing()]);
    expect(Some(Anomaly::AbortedRead), &[refused(1, [put("a1")])], &[saw_it()]);
    expect(Some(Anomaly::SkippedEvent), &[unknown(1, [put("a1"), put("b1")])], &[saw_it()]);
}

#[test]
fn so_does_a_deletion_that_only_a_read_has_shown() {
    let history = [
        done(1, 2, 3, [put("a1")]),
        done(3, 4, 8, [read("a", [first("a1", 3)])]),
        unknown(5, [delete("a", [])]),
        done(7, 8, 20, [read("a", [])]),
    ];
    expect(None, &history, &[watch([(30, vec![deleted("a", 12)])])]);
    expect(Some(Anomaly::SkippedEvent), &history, &[watch([(30, vec![])])]);
}

#[test]
fn a_previous_value_is_the_one_that_was_replaced() {
    let history = [done(1, 2, 2, [put("a1")]), done(3, 4, 4, [put("a2")]), done(5, 6, 10, [put("a3")])];
    let replacing = |previous| {
        let event = Event { previous, ..written(later("a3", 10, 3, 2)) };
        [Watch { with_previous: true, ..watch([(10, vec![event])]) }]
    };
    expect(None, &history, &replacing(Some(later("a2", 4, 2, 2))));
    expect(Some(Anomaly::MissedWrite), &history, &replacing(Some(first("a1", 2))));
    assert!(check_with_watches(&history, &replacing(None)).is_err());
}

#[test]
fn a_watch_from_now_begins_between_what_had_ended_and_what_began_later() {
    let from_now = [Watch { creation: Some(Creation { began: 10, ended: 20 }), ..watch([]) }];
    for (began, ended, revision, anomaly) in [
        (1, 2, 4, None),
        (1, 2, 6, Some(Anomaly::WrongWatchStart)),
        (1, 15, 6, None),
        (15, 30, 4, None),
        (25, 30, 4, Some(Anomaly::WrongWatchStart)),
    ] {
        expect(anomaly, &[done(began, ended, revision, [put("a1")])], &from_now);
    }
}

//! The known ways to go wrong, and the histories that only look as if they did.

use torc_checker::Anomaly::*;
use torc_checker::check;

use crate::script::*;

#[test]
fn a_read_is_stale_only_if_it_began_after_the_write_ended() {
    let history = |began| [done(0, 2, 5, [put("a1")]), done(began, 9, 4, [read("a", [])])];
    expect(None, history(1));
    expect(Some(Cycle), history(3));
}

#[test]
fn read_from_the_future() {
    expect(Some(Cycle), [done(0, 1, 5, [read("a", [first("a1", 5)])]), done(2, 3, 5, [put("a1")])]);
}

#[test]
fn lost_write() {
    expect(Some(MissedWrite), [done(0, 1, 5, [put("a1")]), done(2, 3, 6, [read("a", [])])]);
}

#[test]
fn lost_update() {
    let edit = |revision, value| if_unchanged("a", 1, done(2, 3, revision, [put(value)]));
    expect(Some(WrongBranch), [done(0, 1, 1, [put("a0")]), edit(2, "a1"), edit(3, "a2")]);
}

#[test]
fn write_skew() {
    let history = |second| {
        [
            if_unchanged("a", 0, done(0, 1, 5, [put("b1")])),
            if_unchanged("b", 0, done(0, 1, second, [put("a1")])),
        ]
    };
    expect(Some(WrongBranch), history(6));
    expect(Some(Cycle), history(5));
}

#[test]
fn phantom() {
    let insert_if_empty = |value| done(0, 1, 5, [read("a-c", []), put(value)]);
    expect(Some(Cycle), [insert_if_empty("a1"), insert_if_empty("b1")]);
}

#[test]
fn fractured_read() {
    let reader = done(0, 9, 5, [read("a", [first("a1", 5)]), read("b", [])]);
    expect(Some(MissedWrite), [done(0, 9, 5, [put("a1"), put("b1")]), reader.clone()]);
    expect(Some(MissedWrite), [unknown(0, [put("a1"), put("b1")]), reader]);
}

#[test]
fn revisions_need_not_order_unrelated_writes_but_reads_must() {
    let writes = || [done(1, 2, 9, [put("a1")]), done(3, 4, 5, [put("b1")])];
    let reader = |revision, entries: &[_]| [done(0, 9, revision, [read("a-b", entries.to_vec())])];
    expect(None, writes().into_iter().chain(reader(9, &[first("a1", 9), first("b1", 5)])));
    expect(Some(Cycle), writes().into_iter().chain(reader(5, &[first("b1", 5)])));
}

#[test]
fn the_past_may_lack_acknowledged_writes() {
    let reader = done(5, 6, 9, [read_as_of(5, "a-b", [first("b1", 5)])]);
    expect(None, [done(1, 2, 9, [put("a1")]), done(3, 4, 5, [put("b1")]), reader]);
}

#[test]
fn a_later_page_may_not() {
    expect(
        Some(Cycle),
        [
            done(0, 1, 1, [put("a1"), put("b1")]),
            done(0, 1, 9, [put("c1")]),
            done(2, 3, 5, [first_page("a-c", first("a1", 1))]),
            done(4, 5, 9, [read_as_of(5, "b-c", [first("b1", 1)])]),
        ],
    );
}

#[test]
fn revisions_of_a_key_rise() {
    expect(Some(Cycle), [done(0, 1, 5, [put("a1")]), done(2, 3, 4, [put("a2")])]);
    expect(Some(WrongRevision), [done(0, 1, 5, [put("a1")]), done(2, 3, 5, [put("a2")])]);
}

#[test]
fn a_write_has_one_revision() {
    expect(Some(WrongRevision), [done(0, 1, 5, [put("a1")]), done(2, 3, 6, [read("a", [first("a1", 6)])])]);
}

#[test]
fn unrepeatable_revision() {
    let again = done(4, 5, 9, [read_as_of(7, "a", [first("a1", 6)])]);
    expect(Some(MissedWrite), [done(0, 1, 7, [read("a", [])]), done(2, 3, 6, [put("a1")]), again]);
}

#[test]
fn resurrected_key() {
    let saw_it = || done(6, 7, 8, [read("a", [first("a1", 1)])]);
    expect(
        Some(MissedWrite),
        [done(0, 1, 1, [put("a1")]), done(2, 3, 2, [delete("a", [first("a1", 1)])]), saw_it()],
    );
    let missed_it = done(4, 5, 4, [read("a", [])]);
    expect(
        Some(Resurrection),
        [done(0, 1, 1, [put("a1")]), unknown(2, [delete("a", [])]), missed_it, saw_it()],
    );
}

#[test]
fn skipped_key_in_a_page() {
    let page = done(2, 3, 1, [first_page("a-c", first("b1", 1))]);
    expect(Some(MissedWrite), [done(0, 1, 1, [put("a1"), put("b1"), put("c1")]), page]);
}

#[test]
fn wrong_pages() {
    let history = |exchange| [done(0, 1, 1, [put("a1"), put("b1")]), done(2, 3, 1, [exchange])];
    expect(Some(WrongPage), history(read("a-b", [first("b1", 1), first("a1", 1)])));
    expect(Some(WrongPage), history(read("a-b", [first("a1", 1), first("a1", 1), first("b1", 1)])));
    expect(Some(WrongPage), history(first_page("b-c", first("b1", 1))));
}

#[test]
fn aborted_and_invented_reads() {
    let reader = || done(2, 3, 5, [read("a", [first("a1", 5)])]);
    expect(Some(AbortedRead), [refused(0, [put("a1")]), reader()]);
    expect(Some(InventedValue), [reader()]);
}

#[test]
fn a_transaction_sees_its_own_writes_in_order() {
    expect(None, [done(0, 1, 5, [read("a", []), put("a1"), read("a", [first("a1", 5)])])]);
    expect(Some(MissedWrite), [done(0, 1, 5, [put("a1"), read("a", [])])]);
    expect(Some(WrongRevision), [done(0, 1, 5, [read("a", [first("a1", 5)]), put("a1")])]);
}

#[test]
fn an_unknown_write_may_land_long_after_its_client_gave_up() {
    let seen = done(7, 8, 9, [read("a", [first("a1", 9)])]);
    expect(None, [unknown(0, [put("a1")]), done(5, 6, 5, [read("a", [])]), seen]);
}

#[test]
fn counters_reveal_writes_that_nobody_saw() {
    let history = |between, version| {
        let reader = done(6, 7, 9, [read("a", [later("a3", 9, version, 1)])]);
        [done(0, 1, 1, [put("a1")]), between, done(4, 5, 9, [put("a3")]), reader]
    };
    expect(None, history(unknown(2, [put("a2")]), 2));
    expect(None, history(unknown(2, [put("a2")]), 3));
    expect(Some(WrongCounter), history(unknown(2, [put("a2")]), 4));
    expect(Some(WrongCounter), history(unknown(8, [put("a2")]), 3));
    expect(Some(WrongCounter), history(refused(2, [put("a2")]), 3));
}

#[test]
fn an_unknown_delete_happens_once() {
    let once = [unknown(0, [delete("a", [])]), done(0, 1, 1, [put("a1")]), done(2, 3, 3, [read("a", [])])];
    expect(None, once.clone());
    expect(
        Some(MissedWrite),
        once.into_iter().chain([done(4, 5, 5, [put("a2")]), done(6, 7, 7, [read("a", [])])]),
    );
}

#[test]
fn an_unknown_delete_is_all_or_nothing() {
    let history = |exchanges: Vec<_>| {
        let reader = done(4, 5, 9, [read("a-c", [first("b1", 1)])]);
        [done(0, 1, 1, [put("a1"), put("b1")]), unknown(2, exchanges), reader]
    };
    expect(None, history(vec![delete("a", [])]));
    expect(Some(MissedWrite), history(vec![delete("a-b", [])]));
    expect(Some(MissedWrite), history(vec![delete("a", []), put("c1")]));
}

#[test]
fn an_unknown_delete_stays_done_once_it_was_seen() {
    let (gone, back) = (done(4, 5, 9, [read("a", [])]), done(6, 7, 2, [read("a", [first("a1", 1)])]));
    expect(Some(Cycle), [done(0, 1, 1, [put("a1")]), unknown(2, [delete("a", [])]), gone, back]);
}

#[test]
fn a_cycle_is_explained_by_its_shortest_form() {
    let history = [
        done(0, 1, 5, [put("a1")]),
        done(2, 3, 6, [put("a2")]),
        done(4, 5, 7, [put("b1")]),
        done(6, 7, 4, [read("a", [])]),
    ];
    let expected = "\
Cycle: each of these must come before the next
  #0 before #3: it ended before #3 began
  #3 before #0: it did not see #0 write a
  #0 client 0, 0..1: [put a=a1] => [ok] at revision 5
  #3 client 0, 6..7: [read a] => [[] of 0] at revision 4";
    assert_eq!(check(&history).unwrap_err().to_string(), expected);
}

#[test]
fn a_writer_that_ties_with_a_drop_does_not_rule_out_an_unseen_put_before_it() {
    let history = |dropped_at| {
        [
            unknown(1, [put("a1")]),
            done(3, 4, 2, [put("b1")]),
            done(5, 6, 3, [count("a-b", 2)]),
            done(7, 8, dropped_at, [drop_keys("a")]),
            done(7, 8, 5, [read("a", []), put("c1")]),
        ]
    };
    expect(None, history(5));
    expect(Some(WrongPage), history(6));
}

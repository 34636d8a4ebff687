use torc_etcd_api::pb::{KeyValue, PutResponse, RangeResponse, ResponseHeader};
use torc_workload::CounterWrite::{self, Add, Next};

use crate::check::{Counters, Flaw, OpenWrite};

fn counters(kind: CounterWrite) -> Counters {
    Counters::new("", &[kind], 1, None)
}

fn counter(kind: CounterWrite, version: i64, value: i64) -> KeyValue {
    let (key, value) = (format!("{kind}/0000").into(), value.to_string().into());
    KeyValue { key, value, version, mod_revision: 10 * version, ..Default::default() }
}

fn numbered(number: i64, write: &OpenWrite) -> KeyValue {
    let (key, value) = (format!("next/0000/{number:019}").into(), write.request().value);
    KeyValue { key, value, version: 1, mod_revision: 10 * number, ..Default::default() }
}

fn answer(entry: KeyValue) -> PutResponse {
    let header = ResponseHeader { revision: entry.mod_revision, ..Default::default() };
    PutResponse { header: Some(header), prev_kv: Some(entry) }
}

#[test]
fn an_add_must_give_the_next_sum() {
    let counters = counters(Add);
    let add =
        |version, sum| counters.begin(Add).done(answer(counter(Add, version, sum))).map_err(|it| it.flaw);
    assert_eq!([add(1, 3), add(1, 3), add(2, 9)], [Ok(()), Err(Flaw::Stale), Err(Flaw::WrongSum)]);
}

/// The first write is acknowledged as number 1, the second is in doubt, and the third is refused.
#[test]
fn a_feed_has_each_write_once_and_no_gap() {
    for (feed, last, expected) in [
        (&[(1, 0)][..], 1, None),
        (&[(1, 0), (2, 1)], 2, None),
        (&[], 1, Some(Flaw::Stale)),
        (&[(1, 0)], 2, Some(Flaw::Missing)),
        (&[(1, 1)], 1, Some(Flaw::Missing)),
        (&[(1, 0), (3, 1)], 3, Some(Flaw::AfterGap)),
        (&[(1, 0), (2, 0)], 2, Some(Flaw::Phantom)),
        (&[(1, 0), (2, 2)], 2, Some(Flaw::Phantom)),
        (&[(1, 0), (2, 1), (3, 1)], 3, Some(Flaw::Phantom)),
    ] {
        let counters = counters(Next);
        let writes = [(); 3].map(|()| counters.begin(Next));
        let kvs = feed.iter().map(|&(number, write)| numbered(number, &writes[write])).collect();
        let told = answer(numbered(1, &writes[0]));
        let [acknowledged, _, refused] = writes;
        acknowledged.done(told).unwrap();
        refused.had_no_effect();
        let only = &counters.all[0];
        let polled = only.check_poll(&RangeResponse { kvs, ..Default::default() }, only.poll_request(9).1);
        let verdict = polled.and_then(|()| only.conclude(&counter(Next, last, last)));
        assert_eq!(verdict.err().map(|anomaly| anomaly.flaw), expected, "{feed:?}");
    }
}

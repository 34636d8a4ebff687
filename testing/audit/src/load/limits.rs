//! Requests on both sides of each documented limit.

use std::time::Duration;

use super::keys::MIB;
use super::{Client, FLOOD, Recorder};
use crate::record::{Op, Span, Txn};

const PATIENCE: Duration = Duration::from_secs(30);

/// That a refused one changes nothing is checked with all the other calls.
pub async fn try_all(mut client: Client) {
    let prefix = format!("{FLOOD}limit/");
    // The number of puts, and the size of each key and value.
    let limits = [
        ((1, 4096, 20), (1, 4097, 20)),
        ((1, 20, 4 * MIB), (1, 20, 4 * MIB + 1)),
        ((2, 20, 4 * MIB - 100), (2, 20, 4 * MIB)),
        ((10_000, 20, 20), (65_537, 20, 20)),
    ];
    let request = |recorder: &Recorder, (puts, key, value): (usize, usize, usize)| {
        let put =
            |number| Op::put(format!("{prefix}{number:00$}", key - prefix.len()), recorder.value(value));
        Txn::of((0..puts).map(put))
    };
    for (within, beyond) in limits {
        let result = client.insist(PATIENCE, |recorder| request(recorder, within)).await;
        client.recorder.demand(&[36], &format!("a request of {within:?} works"), result.map(drop));
        let outcome = client.call_within(PATIENCE, request(&client.recorder, beyond)).await;
        let what = format!("a request of {beyond:?} is refused");
        client.recorder.demand_that(&[36], &what, outcome.says("InvalidArgument"), outcome);
    }
    _ = client.insist(PATIENCE, |_| Op::Delete { span: Span::prefix(&prefix), previous: false }).await;
}

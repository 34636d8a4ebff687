//! Has the simulator's checker judge its own workload, and lays what it finds at the promises' doors.

use torc_checker::leases::{self, Allowance};
use torc_checker::{Anomaly, check_with_watches};

use super::Verdict;
use crate::record::{Promise, Record};

pub fn check_keys(record: &Record, verdict: &mut Verdict) {
    let checked = &record.checked;
    match check_with_watches(&checked.history, &checked.watches) {
        Ok(()) => {
            for operation in checked.history.iter().filter(|it| it.response().is_some()) {
                verdict.check(&[1, 3, 4, 7], operation.ended, true, String::new);
            }
        }
        Err(violation) => {
            let at = violation.evidence.values().map(|it| it.ended).max().unwrap_or_default();
            verdict.check(broken_by(violation.anomaly), at, false, || violation.to_string());
        }
    }
}

pub fn check_leases(record: &Record, verdict: &mut Verdict) {
    let allowance = Allowance { clock_drift: record.drift_percent as f64 / 100.0, ..Allowance::default() };
    for calls in &record.checked.lease_rounds {
        let (at, violation) =
            (calls.first().map_or(0, |call| call.began), leases::check(calls, allowance).err());
        // The checker does not say which of these it is.
        verdict.check(&[44, 47, 50, 51, 52, 91, 92], at, violation.is_none(), || {
            violation.map(|it| it.to_string()).unwrap_or_default()
        });
    }
}

fn broken_by(anomaly: Anomaly) -> &'static [Promise] {
    match anomaly {
        Anomaly::MissedWrite => &[1, 2, 3, 7],
        Anomaly::Resurrection => &[7, 33],
        Anomaly::Cycle => &[3, 7],
        Anomaly::WrongPage => &[6, 7, 31],
        Anomaly::AbortedRead => &[4, 7, 25],
        Anomaly::WrongBranch => &[3, 7, 26],
        Anomaly::WrongRevision | Anomaly::WrongCounter => &[7, 27, 28],
        Anomaly::EventOutOfOrder | Anomaly::SkippedEvent => &[38, 39, 40],
        Anomaly::WrongWatchStart => &[41],
        Anomaly::ReusedValue | Anomaly::MalformedResponse | Anomaly::InventedValue => &[7],
    }
}

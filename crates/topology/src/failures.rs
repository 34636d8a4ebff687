//! The share of client requests that have failed in the last minute, and why.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;
use torc_protocol::report::{ClientTraffic, Trouble};

use crate::{Concern, Severity, Topology};

/// The same as in the alert `TorcRequestsFailing`.
const TOLERABLE_SHARE: f64 = 0.01;
/// Fewer say nothing about the ring, whatever their share.
const FEWEST_FAILURES: u64 = 10;
const CAUSES_NAMED: usize = 3;
/// A commit waits for two syncs in a row, so with these it cannot be on time.
const SLOW_SYNC_MS: u64 = 100;
/// The cause of the failures that no node has refused.
const GIVEN_UP: &str = "client_gave_up";

#[derive(Debug, Serialize)]
pub struct Failures {
    pub requests: u64,
    pub failed: u64,
    /// Reasons as in the metric `torc_refusals_total`, the commonest first.
    pub causes: Vec<(String, u64)>,
    /// The mean time of a sync, at the median node.
    pub sync_ms: Option<u64>,
    /// Whether too many have failed in the latest interval too.
    #[serde(skip)]
    goes_on: bool,
}

impl Topology {
    pub fn failures(&self) -> Failures {
        let intervals = Trouble::SPAN.div_duration_f64(ClientTraffic::INTERVAL) as usize;
        let totals = self.client_totals();
        let recent = &totals[totals.len().saturating_sub(intervals)..];
        let requests_in = |traffic: &ClientTraffic| traffic.by_latency.iter().sum::<u64>();
        let failed = recent.iter().map(|traffic| traffic.errors).sum::<u64>();

        let troubles = || self.nodes_and_gateways().map(|node| &node.vitals.trouble);
        let mut by_reason = BTreeMap::<_, u64>::new();
        for (reason, count) in troubles().flat_map(|trouble| &trouble.refusals) {
            *by_reason.entry(reason.clone()).or_default() += count;
        }
        let unexplained = failed.saturating_sub(by_reason.values().sum());
        let mut causes = Vec::from_iter(by_reason.into_iter().chain([(GIVEN_UP.to_owned(), unexplained)]));
        causes.retain(|(_, count)| *count > 0);
        causes.sort_by_key(|(_, count)| Reverse(*count));
        let mut syncs = Vec::from_iter(troubles().filter_map(|trouble| trouble.sync_ms));
        syncs.sort_unstable();

        Failures {
            requests: recent.iter().map(requests_in).sum(),
            failed,
            causes,
            sync_ms: syncs.get(syncs.len() / 2).copied(),
            goes_on: recent.last().is_some_and(|traffic| is_too_many(traffic.errors, requests_in(traffic))),
        }
    }
}

fn is_too_many(failed: u64, requests: u64) -> bool {
    failed as f64 > requests as f64 * TOLERABLE_SHARE
}

impl Failures {
    pub(crate) fn concern(&self) -> Option<Concern> {
        if self.failed < FEWEST_FAILURES || !is_too_many(self.failed, self.requests) {
            return None;
        }
        let percent = |part: u64, whole: u64| 100.0 * part as f64 / whole as f64;
        let explained = self.causes.iter().map(|(_, count)| count).sum();
        let causes = self.causes.iter().take(CAUSES_NAMED);
        let causes = Vec::from_iter(
            causes.map(|(cause, count)| format!("{cause} ({:.0}%)", percent(*count, explained))),
        );
        let advice = match self.sync_ms {
            Some(sync_ms) if sync_ms >= SLOW_SYNC_MS => {
                format!("The disks are slow: a sync takes {sync_ms} ms at the median node.")
            }
            _ => "The manual's page on monitoring explains each reason.".to_owned(),
        };
        let text = format!(
            "{:.0}% of the requests of the last minute have failed, by {}. {advice}",
            percent(self.failed, self.requests),
            causes.join(", ")
        );
        Some(Concern { severity: if self.goes_on { Severity::Failing } else { Severity::Notice }, text })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{node, seat, topology};

    /// Each of three nodes gets 100 requests in an interval.
    fn verdict_after(errors: &[u64]) -> (Severity, String) {
        let nodes = [1, 2, 3].map(|number| {
            let mut node = node(number, [seat("", "", 1, [1, 2, 3])]);
            node.vitals.client_traffic =
                errors.iter().map(|&errors| ClientTraffic { errors, by_latency: vec![100] }).collect();
            let refused = errors.iter().rev().take(12).sum::<u64>() * 3 / 4;
            node.vitals.trouble =
                Trouble { refusals: vec![("stalled_segment".into(), refused)], sync_ms: Some(400) };
            node
        });
        let verdict = topology(nodes).verdict();
        (verdict.severity, verdict.concerns.into_iter().map(|concern| concern.text).collect())
    }

    #[test]
    fn failures_are_told_with_their_causes_for_a_minute() {
        let (severity, text) = verdict_after(&[83; 12]);
        assert_eq!(severity, Severity::Failing);
        for part in
            ["83% of the requests", "stalled_segment (75%), client_gave_up (25%)", "a sync takes 400 ms"]
        {
            assert!(text.contains(part), "{text}");
        }
        assert_eq!(verdict_after(&[0, 83, 0]).0, Severity::Notice);
        assert_eq!(verdict_after(&[1; 12]).0, Severity::Well);
        assert_eq!(verdict_after(&[[83; 12], [0; 12]].concat()).0, Severity::Well);
    }
}

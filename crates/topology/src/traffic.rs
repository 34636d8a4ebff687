//! What clients have asked of the whole ring in the last minutes, added up from its nodes' own counts.

use serde::Serialize;
use torc_protocol::report::{ClientTraffic, Report};

use crate::Topology;

/// One [`ClientTraffic::INTERVAL`] of the whole ring.
#[derive(Debug, PartialEq, Serialize)]
pub struct TrafficSample {
    pub ops_per_second: f64,
    pub errors_per_second: f64,
    /// Like the next, it is estimated from a histogram, and is absent if there were no requests.
    pub median_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

impl Topology {
    /// The newest comes last. What a node served before it died or restarted is missing.
    pub fn client_traffic(&self) -> Vec<TrafficSample> {
        self.client_totals().iter().map(sample).collect()
    }

    pub(crate) fn client_totals(&self) -> Vec<ClientTraffic> {
        let histories = || self.nodes_and_gateways().map(|node| &node.vitals.client_traffic);
        let intervals = histories().map(Vec::len).max().unwrap_or_default();
        let mut totals = vec![ClientTraffic::default(); intervals];
        for history in histories() {
            for (total, part) in totals.iter_mut().rev().zip(history.iter().rev()) {
                add(total, part);
            }
        }
        totals
    }
}

/// In the last interval, of the clients that talk to this node.
pub fn client_ops_per_second(node: &Report) -> f64 {
    node.vitals.client_traffic.last().map_or(0.0, |traffic| sample(traffic).ops_per_second)
}

fn add(total: &mut ClientTraffic, part: &ClientTraffic) {
    total.errors += part.errors;
    if total.by_latency.len() < part.by_latency.len() {
        total.by_latency.resize(part.by_latency.len(), 0);
    }
    for (total, part) in total.by_latency.iter_mut().zip(&part.by_latency) {
        *total += part;
    }
}

fn sample(traffic: &ClientTraffic) -> TrafficSample {
    let seconds = ClientTraffic::INTERVAL.as_secs_f64();
    TrafficSample {
        ops_per_second: traffic.by_latency.iter().sum::<u64>() as f64 / seconds,
        errors_per_second: traffic.errors as f64 / seconds,
        median_ms: quantile_ms(&traffic.by_latency, 0.5),
        p99_ms: quantile_ms(&traffic.by_latency, 0.99),
    }
}

/// As in Prometheus, the requests in a bucket are taken to be spread evenly, and the last bound is the most it says.
fn quantile_ms(by_latency: &[u64], quantile: f64) -> Option<f64> {
    let mut rank = by_latency.iter().sum::<u64>() as f64 * quantile;
    let mut lower = 0.0;
    for (bucket, &count) in by_latency.iter().enumerate() {
        let upper = ClientTraffic::LATENCY_BOUNDS.get(bucket).copied().unwrap_or(lower);
        if count > 0 && rank <= count as f64 {
            return Some((lower + (upper - lower) * rank / count as f64) * 1000.0);
        }
        rank -= count as f64;
        lower = upper;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{node, topology};

    #[test]
    fn histories_of_different_lengths_are_added_up_from_their_newest_ends() {
        let traffic = |errors, by_latency: &[u64]| ClientTraffic { errors, by_latency: by_latency.into() };
        let mut nodes = [node(1, []), node(2, []), node(3, [])];
        nodes[0].vitals.client_traffic = vec![traffic(0, &[10]), traffic(0, &[]), traffic(0, &[50])];
        nodes[1].vitals.client_traffic = vec![traffic(5, &[0, 0, 0, 50])];
        let samples = topology(nodes).client_traffic();

        let rates = Vec::from_iter(samples.iter().map(|it| (it.ops_per_second, it.errors_per_second)));
        assert_eq!(rates, [(2.0, 0.0), (0.0, 0.0), (20.0, 1.0)]);
        assert_eq!(Vec::from_iter(samples.iter().map(|it| it.median_ms)), [Some(0.5), None, Some(1.0)]);
        assert!((samples[2].p99_ms.unwrap() - 9.9).abs() < 1e-6);
    }

    #[test]
    fn requests_beyond_the_last_bound_count_as_that_bound() {
        let mut by_latency = vec![0; ClientTraffic::LATENCY_BOUNDS.len()];
        by_latency.push(3);
        assert_eq!(quantile_ms(&by_latency, 0.99), Some(10_000.0));
    }
}

//! CPU time spent by the store's nodes, from their Prometheus metrics, and by this process.
//!
//! Nodes are sampled throughout a run, so one that dies counts up to its last sample, one that restarts
//! counts again from zero, and one that joins counts from its first sample.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use futures_util::future::join_all;
use itertools::Itertools;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::timeout;
use torc_tls::{Connector, Visit};

use super::{Address, Endpoints};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct CpuMeter {
    endpoints: Vec<Endpoints>,
    connector: Connector,
    nodes: HashMap<Address, Readings>,
    gateways: HashSet<String>,
    /// Kept open, because a TLS handshake with every node at once would disturb what is being measured.
    visits: HashMap<Address, Visit>,
}

struct Readings {
    last: f64,
    spent: f64,
}

impl CpuMeter {
    pub fn new(endpoints: Vec<Endpoints>, connector: Connector) -> Self {
        Self { endpoints, connector, nodes: HashMap::new(), gateways: HashSet::new(), visits: HashMap::new() }
    }

    /// What each node that has ever answered has spent since it was first sampled.
    pub fn seconds(&self) -> BTreeMap<String, f64> {
        self.nodes.iter().map(|(address, readings)| (address.to_string(), readings.spent)).collect()
    }

    pub fn is_gateway(&self, address: &str) -> bool {
        self.gateways.contains(address)
    }

    pub async fn sample(&mut self) {
        // A node that has left the list may still be at work, handing over its data.
        let listed = self.endpoints.iter().flat_map(|endpoints| endpoints.list().unwrap_or_default());
        let addresses: Vec<_> = self.nodes.keys().cloned().chain(listed).unique().collect();
        let mut visits = std::mem::take(&mut self.visits);
        let scrape = |address| timeout(SCRAPE_TIMEOUT, self.scrape(address, visits.remove(address)));
        let readings = join_all(addresses.iter().map(scrape)).await;
        for (address, reading) in addresses.into_iter().zip(readings) {
            if let Ok(Some((reading, is_gateway, visit))) = reading {
                self.gateways.extend(is_gateway.then(|| address.to_string()));
                self.visits.insert(address.clone(), visit);
                self.record(address, reading);
            }
        }
    }

    async fn scrape(&self, address: &Address, visit: Option<Visit>) -> Option<(f64, bool, Visit)> {
        let mut visit = match visit {
            Some(visit) => visit,
            None => self.connector.visit(address).await.ok()?,
        };
        let body = visit.get("/metrics").await.ok()?;
        let mut lines = str::from_utf8(&body).ok()?.lines();
        let is_gateway = lines.clone().any(|line| line == "torc_gateway 1");
        let seconds = lines.find_map(|line| line.strip_prefix("process_cpu_seconds_total "))?;
        Some((seconds.parse().ok()?, is_gateway, visit))
    }

    fn record(&mut self, address: Address, reading: f64) {
        let Readings { last, spent } =
            self.nodes.entry(address).or_insert(Readings { last: reading, spent: 0.0 });
        *spent += if reading < *last { reading } else { reading - *last };
        *last = reading;
    }
}

pub fn own_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarts_and_joins_add_only_what_was_spent_during_the_run() {
        let mut meter = CpuMeter::new(Vec::new(), Connector::default());
        for (node, reading) in [("a:1", 100.0), ("a:1", 103.0), ("b:1", 50.0), ("a:1", 1.0), ("b:1", 52.0)] {
            meter.record(node.parse().unwrap(), reading);
        }
        assert_eq!(meter.seconds(), [("a:1".into(), 4.0), ("b:1".into(), 2.0)].into());
    }
}

//! Who has caused load in the last few seconds. Drivers measure it, and nodes pass it on in their reports.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::keys::Key;

/// How one of a node's resources limits the requests in its segments.
#[derive(Clone, Debug)]
pub struct WindowReport {
    pub resource: &'static str,
    pub window: f32,
    /// The length of the queue that it goes by.
    pub queue: Duration,
    /// In all of this run.
    pub narrowed_for: Duration,
}

/// All figures are rates, for one second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub clients: Vec<ClientUsage>,
    /// Estimated from a sample. They are withheld from all but admins.
    pub keys: Option<Vec<KeyUsage>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientUsage {
    pub client: String,
    pub requests: f32,
    pub received_bytes: f32,
    pub sent_bytes: f32,
}

/// One client's requests that begin at one key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyUsage {
    pub key: Key,
    pub client: String,
    pub requests: f32,
}

impl Default for Usage {
    fn default() -> Self {
        Self { clients: Vec::new(), keys: Some(Vec::new()) }
    }
}

impl ClientUsage {
    /// A watcher or a backup causes load with hardly any requests.
    fn load(&self) -> f32 {
        const BYTES_WORTH_A_REQUEST: f32 = 16384.0;
        self.requests + (self.received_bytes + self.sent_bytes) / BYTES_WORTH_A_REQUEST
    }
}

impl Usage {
    /// Adds the parts up, and keeps the `most` busiest clients and keys, the busiest first.
    pub fn busiest<'a>(parts: impl IntoIterator<Item = &'a Usage>, most: usize) -> Self {
        let mut clients = BTreeMap::<_, ClientUsage>::new();
        let mut keys = BTreeMap::<_, KeyUsage>::new();
        let mut has_keys = false;
        for part in parts {
            for it in &part.clients {
                let add = |sum: &mut ClientUsage| {
                    sum.requests += it.requests;
                    sum.received_bytes += it.received_bytes;
                    sum.sent_bytes += it.sent_bytes;
                };
                clients.entry(&it.client).and_modify(add).or_insert_with(|| it.clone());
            }
            has_keys |= part.keys.is_some();
            for it in part.keys.iter().flatten() {
                let sum = keys.entry((&it.key, &it.client)).and_modify(|sum| sum.requests += it.requests);
                sum.or_insert_with(|| it.clone());
            }
        }
        let (mut clients, mut keys) =
            (Vec::from_iter(clients.into_values()), Vec::from_iter(keys.into_values()));
        clients.sort_by(|one, other| other.load().total_cmp(&one.load()));
        keys.sort_by(|one, other| other.requests.total_cmp(&one.requests));
        clients.truncate(most);
        keys.truncate(most);
        Self { clients, keys: has_keys.then_some(keys) }
    }
}

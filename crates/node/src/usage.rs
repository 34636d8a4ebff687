//! Who causes this node's load: requests and bytes by client, and a sample of the keys that they ask for.
//!
//! A client is the name in its certificate, or its IP address if there is none. All calls of a connection run within its one
//! task, so that task carries the client, and nothing between the port and the driver has to pass it on.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use torc_protocol::api::Transaction;
use torc_protocol::keys::Key;
use torc_protocol::reserved::CLIENT_KEYS;
use torc_protocol::usage::{ClientUsage, KeyUsage, Usage};

/// Further clients share one name, so that neither memory nor the number of metrics grows without bound.
const MOST_CLIENTS: usize = 256;
const OTHERS: &str = "(others)";
const SAMPLES: usize = 256;
const SAMPLED_KEY_BYTES: usize = 128;
/// How many clients, and how many keys, a node's report names.
const REPORTED: usize = 16;
/// A little less than the time after which a node refreshes its vitals.
const SHORTEST_PERIOD: Duration = Duration::from_secs(4);

tokio::task_local!(static CLIENT: Arc<Client>);

#[derive(Default)]
pub struct Client {
    pub name: String,
    pub requests: Counter,
    pub received_bytes: Counter,
    pub sent_bytes: Counter,
}

impl Client {
    /// On whose behalf the running task works.
    pub fn current() -> Option<Arc<Self>> {
        CLIENT.try_with(Arc::clone).ok()
    }

    pub fn own<F: Future>(self: Arc<Self>, connection: F) -> impl Future<Output = F::Output> {
        CLIENT.scope(self, connection)
    }

    fn totals(&self) -> [u64; 3] {
        [&self.requests, &self.received_bytes, &self.sent_bytes].map(Counter::get)
    }
}

pub struct UsageMeter(Mutex<Period>);

struct Period {
    began: Instant,
    /// Each with its totals when the period began.
    clients: BTreeMap<String, (Arc<Client>, [u64; 3])>,
    requests: usize,
    /// Each of those requests is equally likely to be here.
    samples: Vec<(Arc<Client>, Option<Key>)>,
    previous: Usage,
}

impl UsageMeter {
    pub fn new(now: Instant) -> Self {
        let (clients, requests, samples, previous) = Default::default();
        Self(Mutex::new(Period { began: now, clients, requests, samples, previous }))
    }

    pub fn client(&self, mut name: String) -> Arc<Client> {
        let clients = &mut self.0.lock().clients;
        if clients.len() >= MOST_CLIENTS && !clients.contains_key(&name) {
            clients.retain(|_, (client, before)| Arc::strong_count(client) > 1 || client.totals() != *before);
            if clients.len() >= MOST_CLIENTS {
                name = OTHERS.to_owned();
            }
        }
        let new = |name: &String| (Arc::new(Client { name: name.clone(), ..Client::default() }), [0; 3]);
        clients.entry(name).or_insert_with_key(new).0.clone()
    }

    pub fn clients(&self) -> Vec<Arc<Client>> {
        self.0.lock().clients.values().map(|(client, _)| client.clone()).collect()
    }

    pub fn count(&self, client: &Arc<Client>, transaction: &Transaction) {
        client.requests.inc();
        let Period { requests, samples, .. } = &mut *self.0.lock();
        *requests += 1;
        let sample = || (client.clone(), any_key_of(transaction));
        if samples.len() < SAMPLES {
            samples.push(sample());
        } else if let Some(replaced) = samples.get_mut(fastrand::usize(..*requests)) {
            *replaced = sample();
        }
    }

    /// Of the last period that has ended. Periods end here, so it has to be called regularly.
    pub fn recent(&self, now: Instant) -> Usage {
        let mut period = self.0.lock();
        if now >= period.began + SHORTEST_PERIOD {
            period.previous = period.end(now);
        }
        period.previous.clone()
    }
}

fn any_key_of(transaction: &Transaction) -> Option<Key> {
    let key = fastrand::choice(Vec::from_iter(transaction.fronts().filter(|key| CLIENT_KEYS.contains(key))))?;
    Some(Key::copy_from_slice(&key[..key.len().min(SAMPLED_KEY_BYTES)]))
}

impl Period {
    fn end(&mut self, now: Instant) -> Usage {
        let seconds = (now - mem::replace(&mut self.began, now)).as_secs_f32();
        let clients = self.clients.values_mut().filter_map(|(client, totals)| {
            let before = mem::replace(totals, client.totals());
            let [requests, received_bytes, sent_bytes] =
                std::array::from_fn(|index| (totals[index] - before[index]) as f32 / seconds);
            let client = client.name.clone();
            (before != *totals).then_some(ClientUsage { client, requests, received_bytes, sent_bytes })
        });
        let requests = mem::take(&mut self.requests) as f32 / self.samples.len() as f32 / seconds;
        let keys = self.samples.drain(..);
        let keys = keys
            .filter_map(|(client, key)| Some(KeyUsage { key: key?, client: client.name.clone(), requests }));
        Usage::busiest([&Usage { clients: clients.collect(), keys: Some(keys.collect()) }], REPORTED)
    }
}

#[cfg(test)]
mod tests {
    use torc_protocol::api::{Operation, Read};
    use torc_protocol::keys::KeyRange;

    use super::*;

    #[test]
    fn a_period_names_its_busiest_client_and_key_and_is_then_forgotten() {
        let began = Instant::now();
        let meter = UsageMeter::new(began);
        let read = |key: &str| Transaction::from(Operation::Read(Read::of(KeyRange::single(key.as_bytes()))));
        let (site, bot) = (meter.client("site".into()), meter.client("bot".into()));
        (0..5_000).for_each(|number| meter.count(&site, &read(&number.to_string())));
        (0..10_000).for_each(|_| meter.count(&bot, &read("hot")));

        let usage = meter.recent(began + Duration::from_secs(5));
        let rates = Vec::from_iter(usage.clients.iter().map(|it| (it.client.as_str(), it.requests)));
        assert_eq!(rates, [("bot", 2000.0), ("site", 1000.0)]);
        let hottest = &usage.keys.unwrap()[0];
        assert_eq!((&hottest.key[..], hottest.client.as_str()), (&b"hot"[..], "bot"));
        assert!((1200.0..2800.0).contains(&hottest.requests), "{hottest:?}");
        assert!(meter.recent(began + Duration::from_secs(10)).clients.is_empty());
    }

    #[test]
    fn names_are_bounded_and_those_of_gone_clients_make_room() {
        let meter = UsageMeter::new(Instant::now());
        let connected = Vec::from_iter((0..2 * MOST_CLIENTS).map(|number| meter.client(number.to_string())));
        assert_eq!(
            (meter.clients().len(), connected[MOST_CLIENTS].name.as_str()),
            (MOST_CLIENTS + 1, OTHERS)
        );
        drop(connected);
        assert_eq!(meter.client("late".into()).name, "late");
    }
}

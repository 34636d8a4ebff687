//! Writes keys, remembers which were acknowledged, and demands those back.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tokio::task::JoinSet;

use super::client::{Client, Request, Transport, entries_of, everything, put, revision_of};
use super::fleet::{Fleet, eventually};

/// The revision at which each key was acknowledged. Each is written once, with itself as its value.
#[derive(Clone, Default)]
pub struct Receipts(Arc<Mutex<BTreeMap<Bytes, i64>>>);

impl Receipts {
    /// For some writes that have ended.
    pub async fn collect(fleet: &Fleet) -> Self {
        let receipts = Self::default();
        let mut writers = receipts.keep_writing(fleet);
        receipts.await_more().await;
        writers.shutdown().await;
        receipts
    }

    /// Writes through every running node until the result is dropped.
    pub fn keep_writing(&self, fleet: &Fleet) -> JoinSet<()> {
        fleet.running().map(|node| self.clone().write(Client::new(node.client))).collect()
    }

    pub async fn await_more(&self) {
        let count = || self.0.lock().unwrap().len();
        let goal = count() + 100;
        eventually(async || (count() >= goal).then_some(()).ok_or("writes are not acknowledged".to_owned()))
            .await
    }

    /// Leaves out the writes whose keys this log names, as it does if a recovery drops their transactions.
    pub fn excuse_those_in(&self, log: &str) {
        self.0.lock().unwrap().retain(|key, _| !log.contains(str::from_utf8(key).unwrap()));
    }

    /// Through every running node. A refusal is tried again, but the first answer must be right.
    pub async fn assert_honoured(&self, fleet: &Fleet) {
        for node in fleet.running() {
            let receipts = self.0.lock().unwrap().clone();
            let (client, read) = (Client::new(node.client), Request::RequestRange(everything()));
            let answer = eventually(async || {
                client.call(Transport::Grpc, &read).await.map_err(|failure| failure.message)
            })
            .await;
            let found: BTreeMap<_, _> = entries_of(&answer)
                .into_iter()
                .map(|entry| (entry.key, (entry.value, entry.mod_revision)))
                .collect();
            for (key, revision) in receipts {
                assert_eq!(found.get(&key), Some(&(key.clone(), revision)), "through node{}", node.number);
            }
        }
    }

    async fn write(self, client: Client) {
        loop {
            let key = Bytes::from(format!("{:016x}", rand::random::<u64>()));
            let request = put(key.clone(), key.clone());
            match client.call(Transport::Grpc, &request).await {
                Ok(answer) => _ = self.0.lock().unwrap().insert(key, revision_of(&answer)),
                Err(_) => tokio::time::sleep(std::time::Duration::from_millis(50)).await,
            }
        }
    }
}

//! Reads rows from the disk on other threads than the node's. Those exist only while there is work for them.

use std::sync::Arc;

use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use torc_protocol::store::LoadRequest;
use torc_storage::Loader;

use super::handle::Command;

/// Enough to keep an SSD's queue busy, and few enough that a hung disk takes only so many threads.
const LOADS_AT_ONCE: usize = 16;

pub struct Loads {
    loader: Loader,
    slots: Arc<Semaphore>,
    results: mpsc::Sender<Command>,
}

impl Loads {
    pub fn new(loader: Loader, results: mpsc::Sender<Command>) -> Self {
        Self { loader, slots: Arc::new(Semaphore::new(LOADS_AT_ONCE)), results }
    }

    /// The protocol bounds how many it asks for.
    pub fn begin(&self, LoadRequest { ticket, misses, rows }: LoadRequest) {
        let loader = self.loader.clone();
        let slots = self.slots.clone();
        let results = self.results.clone();
        tokio::spawn(async move {
            let slot = slots.acquire_owned().await;
            let loading = spawn_blocking(move || {
                let _slot = slot;
                misses.into_iter().map(|miss| loader.load(miss, rows)).collect()
            });
            // Either fails only while the process exits.
            if let Ok(loaded) = loading.await {
                _ = results.send(Command::Loaded(ticket, loaded)).await;
            }
        });
    }
}

//! Keys and data that single faults need, apart from the workload.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use rand::seq::IteratorRandom;
use torc_checker::Key;

use super::Load;
use torc_cluster::retry;
use torc_cluster::{Borders, POLL};

/// Lies beyond every key that the checker judges.
const BALLAST_KEY: &str = "z/ballast";
const BALLAST_VERSIONS_PER_MIB: usize = 16;

impl Load {
    pub fn on_the_wire(&self, key: &str) -> Bytes {
        self.wire.key(key)
    }

    /// A key that nobody has written, and that lies before all of the workload's.
    pub fn unused_key(&self) -> Key {
        self.unused_key_after("a")
    }

    /// The same, but next to one of the cells, in any of these segments.
    pub fn unused_key_in(&self, segments: &[Borders]) -> Option<Key> {
        let keys = self.cells().iter().map(|cell| self.unused_key_after(cell));
        let held = keys.filter(|key| segments.iter().any(|segment| segment.contains(&self.wire.key(key))));
        held.choose(&mut rand::rng())
    }

    fn unused_key_after(&self, key: &str) -> Key {
        format!("{key}/{}", self.serial.fetch_add(1, Relaxed))
    }

    pub fn ballast_key(&self) -> Bytes {
        self.wire.key(BALLAST_KEY)
    }

    /// Makes one segment slow to copy, for as long as history is kept. The data are the versions of a single key,
    /// so that no split can divide them. The calls are not recorded.
    pub async fn write_ballast(self: &Arc<Self>, mib: usize, timeout: Duration) -> Result<()> {
        let value = Bytes::from(vec![b' '; (1 << 20) / BALLAST_VERSIONS_PER_MIB]);
        let mut client = self.client();
        for _ in 0..mib * BALLAST_VERSIONS_PER_MIB {
            let put = async || client.put_unrecorded(self.ballast_key(), value.clone()).await;
            retry(timeout, POLL, put).await.context("cannot write the ballast")?;
        }
        Ok(())
    }
}

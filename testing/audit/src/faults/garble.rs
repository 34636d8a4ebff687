//! A power cut on drives that garble the blocks which they are writing.
//!
//! A node records where its next write to the WAL
//! will begin before it acknowledges anything, so after `kill -9` that record says which blocks were at risk.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::rngs::SmallRng;
use torc_wal::{BLOCK_BYTES, SyncPointFile, files};

use super::Stage;

const MOST_BLOCKS: usize = 16;

impl Stage<'_> {
    pub async fn garble(&mut self, is_everywhere: bool) -> Result<()> {
        let ids = self.lineup();
        let victims = if is_everywhere { &ids } else { &ids[..self.spare()] };
        let set_aside = self.stores_set_aside(victims)?;
        self.ring.cut_power(victims).await?;
        for &id in victims {
            let node = &self.ring.nodes[id];
            garble_last_write(&node.disk.join("store"), &mut self.rng)
                .with_context(|| format!("cannot garble the last write of {node}"))?;
        }
        self.wait_out().await?;
        self.ring.start(victims)?;

        // The ring would bear a few lost stores, and so hide them.
        let mended = self.ring.await_whole().await;
        let more = self.stores_set_aside(victims)? - set_aside;
        self.recorder.demand_that(&[69], "a garbled last write is not taken for damage", more == 0, more);
        mended
    }
}

fn garble_last_write(store: &Path, rng: &mut SmallRng) -> Result<()> {
    let newest = *files::list(store)?.last().context("it has no WAL")?;
    let next_write = SyncPointFile::open(store)?.get()?.offset_in(newest);
    // The whole block in which that write begins is at risk, whatever it holds.
    let first_block = next_write - next_write % BLOCK_BYTES as u64;
    let blocks = rng.random_range(1..=MOST_BLOCKS);
    let wal = File::options().write(true).open(files::path(store, newest))?;
    wal.write_all_at(&noise(blocks * BLOCK_BYTES, rng), first_block)?;

    // The kernel writes the sync point back whenever it likes, so that may be caught too.
    if rng.random() {
        let path = SyncPointFile::path(store);
        fs::write(&path, noise(fs::metadata(&path)?.len() as usize, rng))?;
    }
    Ok(())
}

fn noise(length: usize, rng: &mut SmallRng) -> Vec<u8> {
    (0..length).map(|_| rng.random()).collect()
}

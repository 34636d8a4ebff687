//! Power cuts that lose or garble what was written and not synced, as docs/design/storage.md says that they may.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use torc_cluster::{Id, Node};

use super::stage::SERVICE_GAP;
use super::{Stage, hindrance};
use crate::load::keys::MIB;
use crate::load::{CELLS, LARGE};
use crate::record::{Op, Span};

const BLOCK_BYTES: usize = 4096;
/// What hindrance.c notes before a write: the offset of a block, the length of the file, and the block.
const ENTRY_BYTES: usize = 16 + BLOCK_BYTES;

#[derive(Clone, Copy, Debug)]
enum Harm {
    /// Every unsynced write is lost.
    Loss,
    /// Each block has its old contents, its new ones, or rubbish.
    Garbling,
}

impl Stage<'_> {
    /// Some cuts follow a mere kill, and some fall into the restart from the one before, which makes a checkpoint.
    pub async fn power_cuts(&mut self) -> Result<()> {
        let ids = self.lineup();
        let set_aside = self.stores_set_aside(&ids)?;
        ids.iter().try_for_each(|id| hindrance::note_unsynced_writes(&self.ring.nodes[*id], true))?;
        for _ in 0..4 {
            let sync_ms = self.rng.random_range(0..60).max(self.args.sync_ms);
            self.set_syncs(&ids, sync_ms)?;
            let (key, mut client) = (format!("{LARGE}cut"), self.recorder.client());
            client.insist(4 * SERVICE_GAP, |recorder| Op::put(&key, recorder.value(MIB / 4))).await?;
            self.wait(1000..4000).await?;
            if self.rng.random_ratio(1, 3) {
                self.ring.kill(&ids).await?;
                self.ring.start(&ids)?;
                self.wait(0..3000).await?;
            }
            self.cut_and_restart(&ids).await?;
            if self.rng.random() {
                self.wait(0..1500).await?;
                self.cut_and_restart(&ids).await?;
            }
            let read = client.insist(4 * SERVICE_GAP, |_| Op::read(Span::prefix(CELLS))).await;
            self.recorder.demand(
                &[15, 68],
                "the ring serves after a loss of unsynced writes",
                read.map(drop),
            );
            self.wait(1000..1001).await?;
            let more = self.stores_set_aside(&ids)? - set_aside;
            self.recorder.demand_that(&[69], "no power cut has a store set aside", more == 0, more);
        }
        ids.iter().try_for_each(|id| hindrance::note_unsynced_writes(&self.ring.nodes[*id], false))?;
        self.set_syncs(&ids, 0)
    }

    async fn cut_and_restart(&mut self, ids: &[Id]) -> Result<()> {
        self.ring.cut_power(ids).await?;
        let (harm, mut blocks) = (*[Harm::Loss, Harm::Garbling].choose(&mut self.rng).expect("not empty"), 0);
        for id in ids {
            blocks += undo(&hindrance::notes(&self.ring.nodes[*id]), harm, &mut self.rng)?;
        }
        self.recorder.note(format_args!("    {harm:?} among {blocks} unsynced blocks"));
        self.ring.start(ids)
    }

    pub fn stores_set_aside(&self, ids: &[Id]) -> Result<usize> {
        let count = |node: &Node| {
            let names = fs::read_dir(&node.disk)?.flatten().map(|entry| entry.file_name());
            Ok(names.filter(|name| name.to_string_lossy().starts_with("damaged-")).count())
        };
        ids.iter().map(|id| count(&self.ring.nodes[*id])).sum()
    }
}

/// Harms the files that have notes in this folder, and empties it. Returns how many writes of blocks were at stake.
fn undo(notes: &Path, harm: Harm, rng: &mut SmallRng) -> Result<usize> {
    let paths = fs::read_dir(notes)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    let mut blocks = 0;
    for note in paths.iter().filter(|path| path.extension().is_some()) {
        let (file, entries) = (File::options().write(true).open(note.with_extension(""))?, fs::read(note)?);
        let mut length = file.metadata()?.len();
        for entry in entries.chunks_exact(ENTRY_BYTES).rev() {
            let number = |at| u64::from_ne_bytes(entry[at..at + 8].try_into().expect("it has eight bytes"));
            let mut block = entry[16..].to_vec();
            blocks += 1;
            match harm {
                Harm::Loss => length = length.min(number(8)),
                Harm::Garbling if rng.random_ratio(1, 3) => continue,
                Harm::Garbling if rng.random() => rng.fill_bytes(&mut block),
                Harm::Garbling => {}
            }
            file.write_all_at(&block, number(0))?;
        }
        file.set_len(length)?;
    }
    paths.iter().try_for_each(fs::remove_file)?;
    Ok(blocks)
}

#[test]
fn a_loss_puts_a_file_back_as_it_was_at_its_last_sync() -> Result<()> {
    use rand::SeedableRng;
    let folder = tempfile::tempdir()?;
    let (file, notes) = (folder.path().join("file"), folder.path().join("notes"));
    let entry = |offset: u64, length: u64, old| {
        [&offset.to_ne_bytes()[..], &length.to_ne_bytes(), &[old; BLOCK_BYTES]].concat()
    };
    fs::create_dir(&notes)?;
    fs::write(&file, [3; 2 * BLOCK_BYTES])?;
    fs::hard_link(&file, notes.join("7"))?;
    fs::write(notes.join("7.blocks"), [entry(0, 100, 1), entry(0, 200, 2), entry(4096, 200, 0)].concat())?;
    assert_eq!(undo(&notes, Harm::Loss, &mut SmallRng::seed_from_u64(0))?, 3);
    assert_eq!(fs::read(&file)?, [1; 100]);
    Ok(())
}

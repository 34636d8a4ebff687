//! Faults of a single data folder: damage, writes that fail, and starts that must be refused.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;
use torc_cluster::{Id, Node, retry};

use super::Stage;
use crate::load::SECOND_RING;

/// Every file in the folder and below it, with its size.
pub fn files_in(folder: &Path) -> Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        match entry.metadata()? {
            about if about.is_dir() => files.extend(files_in(&entry.path())?),
            about => files.push((entry.path(), about.len())),
        }
    }
    files.sort();
    Ok(files)
}

impl Stage<'_> {
    /// A node that comes upon the damage while it runs may stop, and is then started again as its service would be.
    pub async fn damage(&mut self) -> Result<()> {
        let victim = self.lineup()[0];
        self.ring.kill(&[victim]).await?;
        let mut files = files_in(&self.ring.nodes[victim].disk)?;
        files.retain(|(path, size)| *size >= 4096 && !path.to_string_lossy().contains("damaged-"));
        for (path, _) in files.sample(&mut self.rng, 3) {
            let mut bytes = fs::read(path)?;
            let written = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
            let place = self.rng.random_range(0..=written);
            self.recorder.note(format_args!("    a bit flips at byte {place} of {}", path.display()));
            bytes[place] ^= 1 << (place % 8);
            fs::write(path, bytes)?;
        }
        self.ring.start(&[victim])?;
        let _readers = self.pester(&[victim]);
        for _ in 0..4 {
            tokio::time::sleep(Duration::from_secs(2)).await;
            if self.ring.nodes[victim].reap()?.is_some() {
                self.ring.start(&[victim])?;
            }
        }
        Ok(())
    }

    pub async fn failing_disk(&mut self) -> Result<()> {
        let victims = &self.lineup()[..self.spare()];
        let result = self.ring.fill_disks(victims, Duration::from_secs(5)).await;
        self.recorder.demand(&[71], "a node whose writes fail stops, and says why", result);
        self.ring.start(victims)
    }

    /// Tries starts that must be refused, on the folder of a node that runs and then of one that does not.
    pub async fn misuse(&mut self) -> Result<()> {
        let victim = self.lineup()[0];
        let result = self.ensure_refused(victim, "127.0.0.1:1").await;
        self.recorder.demand(&[73], "a folder that is in use is refused", result);

        self.ring.kill(&[victim]).await?;
        let result = self.ensure_refused(victim, "0.0.0.0:1").await;
        self.recorder.demand(&[65], "plain text beyond loopback is refused", result);
        let disk = self.ring.nodes[victim].disk.clone();
        let (format, _) =
            files_in(&disk)?.into_iter().find(|(it, _)| it.ends_with("FORMAT")).context("no FORMAT")?;
        let original = fs::read_to_string(&format)?;
        fs::write(&format, original.replace(char::is_numeric, "999"))?;
        let before = files_in(&disk)?;
        let result = self.ensure_refused(victim, "127.0.0.1:1").await;
        self.recorder.demand(&[73], "a folder of another format is refused", result);
        self.recorder.demand_that(
            &[73],
            "a refused folder is untouched",
            files_in(&disk)? == before,
            "it has changed",
        );
        fs::write(&format, original)?;
        self.lure(victim).await
    }

    /// Starts a node that has data with the address of another ring to join.
    async fn lure(&mut self, id: Id) -> Result<()> {
        let stranger = Node::new(SECOND_RING, 0, Path::new("")).peer;
        let refusals = |node: &Node| anyhow::Ok(node.read_log()?.matches("belongs to another ring").count());
        let before = refusals(&self.ring.nodes[id])?;
        self.ring.nodes[id].start(&self.torc.0, &[format!("--join={stranger}")])?;
        let has_refused = retry(Duration::from_secs(30), Duration::from_millis(200), async || {
            ensure!(refusals(&self.ring.nodes[id])? > before, "it has not named the other ring");
            Ok(())
        })
        .await;
        let has_rejoined = self.ring.await_whole().await;
        self.recorder.demand_that(
            &[78, 88],
            "a node with data refuses another ring, and rejoins its own",
            has_refused.is_ok() && has_rejoined.is_ok(),
            (has_refused, has_rejoined),
        );
        Ok(())
    }

    async fn ensure_refused(&self, id: Id, client: &str) -> Result<()> {
        let disk = self.ring.nodes[id].disk.to_string_lossy();
        let words = ["node", "--data", &disk, "--listen=127.0.0.1:2", "--client", client, "--site=any"];
        let ended = tokio::time::timeout(Duration::from_secs(30), self.torc.run(&words, &[])).await;
        let said = format!("{:#}", ended.context("the node runs")?.err().context("it has succeeded")?);
        ensure!(said.contains("exit status: 1"), "{said}");
        Ok(())
    }
}

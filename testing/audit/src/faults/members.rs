//! Nodes that join the ring, leave it, or are lost for good.

use anyhow::Result;
use nix::sys::signal::Signal;
use torc_cluster::Id;

use super::Stage;
use super::folders::files_in;

impl Stage<'_> {
    pub async fn leave(&mut self) -> Result<()> {
        let leaver = self.lineup()[0];
        self.add_successors(&[leaver])?;
        self.retire(leaver).await
    }

    pub async fn shrink(&mut self) -> Result<()> {
        let leaver = self.lineup()[0];
        self.retire(leaver).await?;
        self.wait_out().await?;
        self.add_successors(&[leaver])
    }

    pub async fn join(&mut self) -> Result<()> {
        let leaver = self.lineup()[0];
        self.add_successors(&[leaver])?;
        self.ring.await_whole().await?;
        self.retire(leaver).await
    }

    pub async fn replace(&mut self) -> Result<()> {
        let victims = &self.lineup()[..self.spare()];
        self.ring.kill(victims).await?;
        self.wipe_disks(victims)?;
        self.add_successors(victims)
    }

    pub async fn retire(&mut self, id: Id) -> Result<()> {
        self.ring.stop(id, Signal::SIGTERM).await?;
        let left = files_in(&self.ring.nodes[id].disk)?;
        let is_wiped = left.iter().all(|(path, size)| {
            let is_note = *size < 4096 && !path.parent().is_some_and(|folder| folder.ends_with("store"));
            is_note || path.to_string_lossy().contains("damaged-")
        });
        // A ring without a spare node has nobody to take the data over.
        let is_due = self.ring.running().len() >= self.args.replicas;
        self.recorder.demand_that(&[19], "a node that leaves wipes its data", is_wiped || !is_due, left);
        Ok(())
    }
}

//! Faults that lose disks, or bring back old ones.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use nix::sys::signal::Signal;
use torc_cluster::Id;

use super::Stage;

impl Stage<'_> {
    pub async fn wipe(&mut self) -> Result<()> {
        let victims = &self.lineup()[..self.spare()];
        self.ring.kill(victims).await?;
        self.wipe_disks(victims)?;
        self.wait(0..3000).await?;
        let _readers = self.pester(victims);
        self.ring.start(victims)?;
        self.wait(3000..4000).await
    }

    /// All the copies are of one moment.
    async fn copy_disks(&self, ids: &[Id]) -> Result<()> {
        self.ring.pause(ids).await?;
        try_join_all(ids.iter().map(|id| self.ring.nodes[*id].back_up())).await?;
        self.ring.signal(ids, Signal::SIGCONT)
    }

    pub async fn old_disks(&mut self) -> Result<()> {
        let victims = &self.lineup()[..self.spare()];
        self.ring.kill(victims).await?;
        try_join_all(victims.iter().map(|id| self.ring.nodes[*id].back_up())).await?;
        self.ring.start(victims)?;
        // They now vote on writes that the copies lack.
        self.ring.await_whole().await?;
        self.ring.kill(victims).await?;
        victims.iter().try_for_each(|id| self.ring.nodes[*id].restore())?;
        let _readers = self.pester(victims);
        self.ring.start(victims)?;
        self.ring.await_whole().await
    }

    /// The three are a majority of a group, and none of them has its latest writes.
    pub async fn roll_back(&mut self) -> Result<()> {
        let ids = self.lineup();
        let (victims, laggard, rest) = (&ids[..2], &ids[2..3], &ids[3..]);
        self.copy_disks(victims).await?;
        self.ring.await_whole().await?;
        self.separate(laggard, &[victims, rest].concat())?;
        self.wait(300..1500).await?;
        self.ring.kill(victims).await?;
        victims.iter().try_for_each(|id| self.ring.nodes[*id].restore())?;
        self.firewall.heal()?;
        self.separate(&ids[..3], rest)?;
        let _readers = self.pester(&ids[..3]);
        self.ring.start(victims)?;
        self.wait(4000..8000).await?;
        self.firewall.heal()
    }

    /// The three are a majority of a former group, and all look merely killed. Only nodes outside it can tell them better.
    pub async fn memory_snapshots(&mut self, is_cut_off: bool) -> Result<()> {
        let ids = self.lineup();
        let (victims, laggard) = (&ids[..2], &ids[2..3]);
        self.ring.pause(&ids[..3]).await?;
        let tokens =
            victims.iter().map(|id| boot_token(&self.ring.nodes[*id].disk)).collect::<Result<Vec<_>>>()?;
        self.copy_disks(victims).await?;
        self.ring.kill(laggard).await?;
        self.wait(12_000..20_000).await?;
        self.ring.await_whole().await?;
        self.ring.kill(victims).await?;
        let members = [&self.ring.members_at(self.target.as_bytes()), &ids[3..5]].concat();
        victims.iter().try_for_each(|id| self.ring.nodes[*id].restore())?;
        tokens.into_iter().try_for_each(|(path, token)| fs::write(path, token))?;
        self.separate(&ids[..3], if is_cut_off { &ids[3..] } else { &members })?;
        let _readers = self.pester(&ids[..3]);
        self.ring.start(&ids[..3])?;
        self.wait(4000..8000).await?;
        self.firewall.heal()
    }

    /// No group ever has more than two members away, or more than one old disk.
    pub async fn former_group(&mut self, is_cut_off: bool) -> Result<()> {
        self.ring.await_whole().await?;
        let former = &self.lineup()[..5];
        // The first two must hear of no later view than the one in the copies.
        self.ring.pause(former).await?;
        self.copy_disks(&former[2..]).await?;
        for step in [&former[..2], &former[2..3], &former[3..4], &former[4..]] {
            self.ring.kill(step).await?;
            self.add_successors(step)?;
            self.ring.await_whole().await?;
        }
        former[2..].iter().try_for_each(|id| self.ring.nodes[*id].restore())?;
        self.bring_back(former, is_cut_off).await
    }

    /// Unlike in a former group, none of the members can know that it was only killed. A minority loses power, and the
    /// others go back to copies from that moment, one at a time, so that no present group has more than one old disk.
    pub async fn revival(&mut self, is_cut_off: bool) -> Result<()> {
        self.ring.await_whole().await?;
        let former = &self.lineup_at(&self.unused_key())[..self.args.replicas];
        // A whole former ring could not be told from one that has lost power, so the copies must know of other nodes.
        let is_whole_ring = self.ring.running().len() == former.len();
        if is_whole_ring {
            self.add_successors(former)?;
            self.ring.await_whole().await?;
        }
        let (absent, restored) = former.split_at(self.spare());
        self.ring.pause(former).await?;
        self.ring.cut_power(absent).await?;
        self.copy_disks(restored).await?;
        if !is_whole_ring {
            self.add_successors(former)?;
        }
        self.ring.await_whole().await?;
        for &id in restored {
            self.ring.cut_power(&[id]).await?;
            self.ring.nodes[id].restore()?;
            self.ring.await_whole().await?;
        }
        self.write_through(&self.ring.running(), self.args.patience).await?;
        self.bring_back(former, is_cut_off).await
    }

    async fn bring_back(&mut self, former: &[Id], is_cut_off: bool) -> Result<()> {
        self.recorder.note("    the former group returns");
        if is_cut_off {
            self.separate(former, &self.ring.running())?;
        }
        let readers = self.pester(former);
        self.ring.start(former)?;
        self.wait(8000..9000).await?;
        self.firewall.heal()?;
        drop(readers);
        self.ring.await_whole().await?;
        self.read_through(&self.ring.running()).await;
        for id in former {
            self.retire(*id).await?;
        }
        Ok(())
    }

    /// If it is mistaken, the two nodes that it gives up run all along, behind a partition.
    pub async fn recover(&mut self, is_mistaken: bool) -> Result<()> {
        let ids = self.lineup();
        let (lost, survivors) = ids.split_at(2);
        self.ring.cut_power(&ids).await?;
        self.separate(lost, survivors)?;
        self.ring.start(if is_mistaken { &ids } else { survivors })?;
        let _readers = self.pester(lost);
        self.wait(15_000..16_000).await?;
        if self.demand_honest_status(survivors).await {
            let said = self.torc.run(&["recover"], &self.endpoints(survivors)).await;
            self.recorder.demand_that(
                &[87],
                "torc recover does not go ahead unconfirmed",
                said.is_err(),
                said,
            );
        }
        let said = self.torc.run(&["recover", "--yes"], &self.endpoints(survivors)).await;
        self.recorder.demand(
            &[16],
            "torc recover succeeds with three survivors of each group",
            said.map(drop),
        );
        self.write_through(survivors, self.args.patience).await?;

        // Those that were left out must give no answer of the old era, and stop when they meet the new one.
        self.firewall.heal()?;
        if !is_mistaken {
            self.ring.start(lost)?;
        }
        for &id in lost {
            let status = self.ring.await_exit(id).await?;
            let what = "a node that a recovery has left out stops with code 5";
            self.recorder.demand_that(&[10], what, status.code() == Some(5), status);
        }
        self.add_successors(lost)
    }

    /// The others forget meanwhile what has been deleted.
    pub async fn long_absence(&mut self) -> Result<()> {
        let (victim, history) = (&self.lineup()[..1], self.args.history_secs() * 1000);
        self.ring.kill(victim).await?;
        self.wait(history + 10_000..history + 15_000).await?;
        let _readers = self.pester(victim);
        self.ring.start(victim)?;
        self.wait(3000..4000).await
    }
}

/// The file in memory that ends with the path of this data folder, and its contents.
fn boot_token(disk: &Path) -> Result<(PathBuf, Vec<u8>)> {
    let disk = disk.canonicalize()?;
    let tokens =
        fs::read_dir("/dev/shm")?.flatten().filter(|it| it.file_name().as_bytes().starts_with(b"torc-"));
    let mut tokens = tokens.filter_map(|entry| Some((entry.path(), fs::read(entry.path()).ok()?)));
    tokens
        .find(|(_, token)| token.ends_with(disk.as_os_str().as_bytes()))
        .context("the node has no boot token")
}

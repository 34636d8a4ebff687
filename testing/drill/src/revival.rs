//! A former group comes back, and none of its members remembers that it has been replaced.

use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use tokio::time::{Instant, sleep};
use torc_checker::Request;

use crate::drill::Drill;
use torc_cluster::{Id, POLL};

/// Longer than a roll call and a catch-up take.
const QUESTIONING: Duration = Duration::from_secs(8);

impl Drill<'_> {
    /// A minority of the group loses power, and the others go back to copies from that moment, one at a time. The ring is whole
    /// before each step, so no present group has more than one old disk. The checker judges what the former group answers.
    pub async fn revive_group(&mut self, former: &[Id], is_cut_off: bool) -> Result<()> {
        let key = self.load.unused_key_in(&self.ring.segments_shared_by(former));
        let key = key.context("the group holds none of the drill's keys")?;
        // A whole former ring could not be told from one that has lost power, so the copies must know of other nodes.
        let is_whole_ring = self.ring.running().len() == former.len();
        if is_whole_ring {
            self.add_successors(former)?;
            self.recover().await?;
        }

        let (absent, restored) = former.split_at(self.args.spare());
        self.ring.pause(former).await?;
        self.ring.cut_power(absent).await?;
        for &id in restored {
            self.ring.nodes[id].back_up().await?;
        }
        self.ring.signal(restored, Signal::SIGCONT)?;
        if !is_whole_ring {
            self.add_successors(former)?;
        }
        self.recover().await?;
        for &id in restored {
            self.ring.cut_power(&[id]).await?;
            self.ring.nodes[id].restore()?;
            self.recover().await?;
        }

        let rest = self.ring.running();
        let write = || Request::of([self.load.put(&key)]);
        self.load.client().insist_at(self.ring.nodes[rest[0]].client, self.args.patience, write).await?;
        if is_cut_off {
            self.firewall()?.separate(&self.peers(former), &self.peers(&rest))?;
        }
        self.ring.start(former)?;
        self.note(format!("  the former group is back, and is asked for {key}"));
        let began = Instant::now();
        while began.elapsed() < QUESTIONING {
            self.read_through(former, &key).await;
            sleep(POLL / 10).await;
        }
        if is_cut_off {
            self.firewall()?.heal()?;
        }

        self.recover().await?;
        self.read_through(&self.ring.running(), &key).await;
        self.stop(former, Signal::SIGTERM).await?;
        self.wipe(former)
    }
}

//! Faults that stop, pause and restart processes, and leave the disks alone.

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::future::join_all;
use nix::sys::signal::Signal;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::Instant;
use torc_cluster::{Id, Overrides};

use super::stage::SERVICE_GAP;
use super::{Stage, hindrance};
use crate::load::LARGE;
use crate::load::keys::{CELL_COUNT, MIB, cell};
use crate::record::{Op, Period, SECOND, Span};

impl Stage<'_> {
    pub async fn kill(&mut self) -> Result<()> {
        let ids = self.lineup();
        let (victims, rest) = ids.split_at(2);
        self.ring.kill(victims).await?;
        self.recorder.demand(
            &[12],
            "the ring serves without two nodes",
            self.ensure_serving(rest, SERVICE_GAP).await,
        );
        self.wait(0..8000).await?;
        self.ring.start(victims)
    }

    pub async fn kill_rest(&mut self) -> Result<()> {
        let ids = self.lineup();
        let (absent, rest) = ids.split_at(2);
        self.ring.kill(absent).await?;
        for _ in 0..5 {
            self.wait(0..2000).await?;
            let victims = Vec::from_iter(rest.iter().copied().filter(|_| self.rng.random()));
            self.ring.kill(&victims).await?;
            self.ring.start(&victims)?;
        }
        let result = self.ensure_serving(rest, 4 * SERVICE_GAP).await;
        self.recorder.demand(&[14], "mere kills need no operator, with two nodes away", result);
        self.ring.start(absent)
    }

    pub async fn lost_majority(&mut self) -> Result<()> {
        self.ring.await_whole().await?;
        let ids = self.lineup();
        let (victims, rest) = ids.split_at(3);
        self.ring.kill(victims).await?;
        self.wait(18_000..20_000).await?;
        self.demand_honest_status(rest).await;
        self.demand_service_elsewhere(victims, rest).await;
        self.ring.start(victims)
    }

    /// The keys are new, so no transaction that waits for the lost range can have locked them.
    async fn demand_service_elsewhere(&self, victims: &[Id], rest: &[Id]) {
        let lost = self.ring.segments_shared_by(victims);
        let keys = (0..CELL_COUNT).step_by(6).map(|it| format!("{}-{}", cell(it), self.recorder.serial()));
        let serve = async |key: String| {
            let mut client = self.client_at(rest);
            let put = client.insist(SERVICE_GAP, |recorder| Op::put(&key, recorder.value(20))).await;
            let delete = Op::Delete { span: Span::key(&key), previous: true };
            let result = put.and(client.insist(SERVICE_GAP, |_| delete.clone()).await);
            self.recorder.demand(
                &[86],
                "a range with a majority serves beside one without",
                result.map(drop),
            );
        };
        join_all(keys.filter(|key| !lost.iter().any(|it| it.contains(key.as_bytes()))).map(serve)).await;
    }

    /// Copies are so slow that none ends in between.
    pub async fn deaths(&mut self) -> Result<()> {
        let (key, mut client) = (format!("{LARGE}heavy"), self.recorder.client());
        for _ in 0..4 {
            client.insist(SERVICE_GAP, |recorder| Op::put(&key, recorder.value(4 * MIB))).await?;
        }
        self.ring.await_whole().await?;
        let ids = self.lineup_at(&key);
        let (victims, rest) = ids.split_at(3);
        self.ring.set_overrides(&ids, Overrides { copy_mib_per_second: Some(1), ..Overrides::default() })?;
        self.add_successors(victims)?;
        for victim in victims {
            self.ring.kill(&[*victim]).await?;
            self.wait(10_000..10_001).await?;
        }
        let written =
            self.client_at(rest).insist(SERVICE_GAP, |recorder| Op::put(&key, recorder.value(20))).await;
        self.recorder.demand(
            &[17],
            "a group outlives three deaths that are ten seconds apart",
            written.map(drop),
        );
        self.ring.set_overrides(rest, Overrides::default())
    }

    pub async fn pause(&mut self) -> Result<()> {
        let ids = self.lineup();
        let victims = &ids[..self.rng.random_range(1..self.args.replicas)];
        self.ring.signal(victims, Signal::SIGSTOP)?;
        self.wait(100..15_000).await?;
        self.ring.signal(victims, Signal::SIGCONT)
    }

    pub async fn freeze(&mut self) -> Result<()> {
        let ids = self.ring.running();
        self.ring.pause(&ids).await?;
        self.endure_outage(8000..12_000).await?;
        self.ring.signal(&ids, Signal::SIGCONT)
    }

    async fn endure_outage(&mut self, millis: std::ops::Range<u64>) -> Result<()> {
        let began = self.recorder.now();
        self.wait(millis).await?;
        let outage = Period { began, ended: self.recorder.now() };
        self.recorder.record().outages.push(outage);
        Ok(())
    }

    pub async fn stalls(&mut self) -> Result<()> {
        let ids = self.lineup();
        for _ in 0..16 {
            let node = &self.ring.nodes[*ids[..7].choose(&mut self.rng).expect("there are nodes")];
            hindrance::stall(node, self.rng.random_range(200..4000), self.rng.random_range(1..200))?;
            self.wait(0..1500).await?;
        }
        Ok(())
    }

    pub async fn restart(&mut self) -> Result<()> {
        let ids = self.lineup();
        for &id in &ids[..3] {
            self.torc.run(&["safe-to-stop", "--wait-secs=100"], &self.endpoints(&[id])).await?;
            let asked = Instant::now();
            self.ring.stop(id, Signal::SIGINT).await?;
            let took = asked.elapsed();
            let others = Vec::from_iter(ids.iter().copied().filter(|other| *other != id).take(3));
            let result = self.ensure_serving(&others, SERVICE_GAP).await;
            self.recorder.demand(&[76], "the ring serves without a node that was safe to stop", result);
            // The promised second, and another because the exit is polled on a busy machine.
            self.recorder.demand_that(&[76], "SIGINT ends a node within a second", took.as_secs() < 2, took);
            self.ring.start(&[id])?;
            self.ring.await_whole().await?;
        }
        Ok(())
    }

    pub async fn interrupt(&mut self) -> Result<()> {
        let victims = &self.lineup()[..self.spare()];
        for &id in victims {
            self.ring.stop(id, Signal::SIGINT).await?;
        }
        self.wait_out().await?;
        self.ring.start(victims)
    }

    pub async fn crash(&mut self) -> Result<()> {
        let victims = &self.lineup()[..self.rng.random_range(1..=self.args.replicas / 2)];
        self.ring.kill(victims).await?;
        self.wait_out().await?;
        self.ring.start(victims)
    }

    pub async fn blackout(&mut self) -> Result<()> {
        let mut ids = self.lineup();
        self.ring.cut_power(&ids).await?;
        self.endure_outage(1000..9000).await?;
        ids.shuffle(&mut self.rng);
        for some in ids.chunks(ids.len().div_ceil(4)) {
            self.ring.start(some)?;
            self.wait(0..1000).await?;
        }
        Ok(())
    }

    pub async fn storm(&mut self) -> Result<()> {
        let (ids, until) = (self.lineup(), self.recorder.now() + 20 * SECOND);
        let (mut down, mut paused) = (BTreeSet::new(), BTreeSet::new());
        while self.recorder.now() < until {
            let id = *ids.choose(&mut self.rng).expect("there are nodes");
            if down.remove(&id) {
                self.ring.start(&[id])?;
            } else if paused.remove(&id) {
                self.ring.signal(&[id], Signal::SIGCONT)?;
            } else {
                match self.rng.random_range(0..9) {
                    0 => down.extend(self.ring.kill(&[id]).await.map(|()| [id])?),
                    1 => down.extend(self.ring.cut_power(&[id]).await.map(|()| [id])?),
                    2 => paused.extend(self.ring.signal(&[id], Signal::SIGSTOP).map(|()| [id])?),
                    3 => {
                        let (one, other): (Vec<_>, Vec<_>) =
                            ids.iter().partition(|it| **it == id || self.rng.random_ratio(1, 4));
                        self.separate(&one, if other.is_empty() { &ids } else { &other })?;
                    }
                    4 => hindrance::slow_syncs(&self.ring.nodes[id], self.rng.random_range(60..500))?,
                    5 => hindrance::stall(&self.ring.nodes[id], self.rng.random_range(200..4000), 50)?,
                    _ => self.firewall.heal()?,
                }
            }
            self.wait(0..5000 / ids.len() as u64).await?;
        }
        self.firewall.heal()?;
        self.set_syncs(&ids, 0)?;
        self.ring.signal(&Vec::from_iter(paused), Signal::SIGCONT)?;
        self.ring.start(&Vec::from_iter(down))
    }
}

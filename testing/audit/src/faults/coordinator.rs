//! Stops a node or a gateway that is coordinating commits on the contended keys, and times how long those stay stuck.

use std::net::SocketAddr;

use anyhow::Result;
use futures_util::future::try_join_all;
use nix::sys::signal::Signal;
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::Instant;
use torc_cluster::Id;

use super::Stage;
use super::stage::RESOLUTION;
use crate::load::Client;
use crate::load::keys::{CELL_COUNT, cell};
use crate::record::{Op, Span, Txn};

const WRITERS: usize = 6;

impl Stage<'_> {
    pub async fn coordinator(&mut self) -> Result<()> {
        let ids = self.lineup();
        let (victim, rest) = ids.split_at(1);
        let _writers = self.load_with_commits(self.ring.nodes[victim[0]].client).await?;
        let killed = Instant::now();
        self.ring.kill(victim).await?;
        self.demand_free_cells(killed, rest).await;
        self.ring.start(victim)
    }

    pub async fn gateway_crash(&mut self) -> Result<()> {
        let Some((gateway, _writers)) = self.busy_gateway().await? else { return Ok(()) };
        let killed = Instant::now();
        self.ring.gateways[gateway].kill().await?;
        self.demand_free_cells(killed, &self.ring.running()).await;
        self.ring.start_gateway(gateway)
    }

    pub async fn gateway_pause(&mut self) -> Result<()> {
        let Some((gateway, _writers)) = self.busy_gateway().await? else { return Ok(()) };
        self.ring.gateways[gateway].signal(Signal::SIGSTOP)?;
        self.demand_free_cells(Instant::now(), &self.ring.running()).await;
        self.wait_out().await?;
        self.ring.gateways[gateway].signal(Signal::SIGCONT)
    }

    pub async fn gateway_cut_off(&mut self) -> Result<()> {
        let Some((gateway, _writers)) = self.busy_gateway().await? else { return Ok(()) };
        let ids = self.ring.running();
        self.firewall.separate(&[self.ring.gateways[gateway].peer], &self.peers(&ids))?;
        self.demand_free_cells(Instant::now(), &ids).await;
        self.wait_out().await?;
        self.firewall.heal()
    }

    async fn busy_gateway(&mut self) -> Result<Option<(usize, JoinSet<()>)>> {
        let Some(gateway) = (0..self.ring.gateways.len()).choose(&mut self.rng) else { return Ok(None) };
        Ok(Some((gateway, self.load_with_commits(self.ring.gateways[gateway].client).await?)))
    }

    async fn load_with_commits(&mut self, coordinator: SocketAddr) -> Result<JoinSet<()>> {
        let writers =
            (0..WRITERS).map(|_| write_cells(self.recorder.client().only_at([coordinator]))).collect();
        self.wait(300..400).await?;
        Ok(writers)
    }

    async fn demand_free_cells(&self, killed: Instant, rest: &[Id]) {
        let patience = self.args.patience.max(RESOLUTION);
        let read_and_write = async |key: String| {
            let mut client = self.client_at(rest);
            client.insist(patience, |_| Op::read(Span::key(&key))).await?;
            client.insist(patience, |recorder| Op::put(&key, recorder.value(1200))).await
        };
        let result = try_join_all((0..CELL_COUNT).map(cell).map(read_and_write)).await.map(drop);
        let took = killed.elapsed();
        self.recorder.note(format_args!("    every cell was free after {took:.1?}"));
        let what = "a dead coordinator's keys can be read and written within 10 s";
        self.recorder.demand_that(&[5], what, result.is_ok() && took <= RESOLUTION, (took, result));
    }
}

async fn write_cells(mut client: Client) {
    loop {
        let txn = Txn::of(client.cells::<3>().map(|key| client.put_cell(&key)));
        client.call(txn).await;
    }
}

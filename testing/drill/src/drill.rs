//! The state of a running drill, and the steps that several faults share.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use rand::rngs::SmallRng;
use tokio::task::JoinSet;

use crate::args::Args;
use crate::coordinator::Trial;
use crate::fault::Fault;
use crate::load::Load;
use torc_cluster::Firewall;
use torc_cluster::{Id, Ring};

pub struct Drill<'a> {
    pub args: &'a Args,
    pub rng: SmallRng,
    pub ring: Ring,
    pub load: Arc<Load>,
    pub trials: Vec<Trial>,
    pub firewall: Option<Firewall>,
    pub clients: JoinSet<()>,
    pub timeline: Vec<String>,
    pub struck: BTreeMap<Fault, Vec<usize>>,
}

impl Drill<'_> {
    /// Waits for a whole ring that serves every kind of operation.
    pub async fn recover(&mut self) -> Result<()> {
        self.ring.await_whole().await?;
        self.load.await_every_kind(self.args.patience).await?;
        self.ring.count_events(&self.ring.running()).await;
        Ok(())
    }

    pub fn firewall(&self) -> Result<&Firewall> {
        self.firewall.as_ref().context("this fault needs a firewall")
    }

    /// On the clock of the history.
    pub fn note(&mut self, what: String) {
        let line = format!("{:9.3} s  {what}", self.load.now() as f64 / 1e6);
        println!("{line}");
        self.timeline.push(line);
    }

    pub async fn stop(&mut self, victims: &[Id], signal: Signal) -> Result<()> {
        for &id in victims {
            self.ring.stop(id, signal).await?;
        }
        Ok(())
    }

    pub fn wipe(&mut self, victims: &[Id]) -> Result<()> {
        victims.iter().try_for_each(|id| self.ring.nodes[*id].wipe())
    }

    /// A new node at the site of each victim, so that the sites stay equal.
    pub fn add_successors(&mut self, victims: &[Id]) -> Result<()> {
        victims.iter().try_for_each(|id| self.ring.add(self.ring.nodes[*id].site))
    }
}

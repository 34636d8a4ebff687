//! The course of a drill: a ring is founded, struck and left to recover again and again, and read in full.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::args::Args;
use crate::coordinator::Trial;
use crate::drill::Drill;
use crate::fault::Fault;
use crate::load::{self, Load};
use torc_cluster::Firewall;
use torc_cluster::{Id, Ring, SITES};

/// All that a drill saw.
pub struct Record {
    pub load: load::Record,
    pub timeline: Vec<String>,
    /// How many nodes each injection of each fault struck.
    pub struck: BTreeMap<Fault, Vec<usize>>,
    pub trials: Vec<Trial>,
    pub events: BTreeMap<String, u64>,
    pub ending: Ending,
}

pub struct Ending {
    /// Whether the ring became whole, and served every kind of operation, after every fault.
    pub recovery: Result<()>,
    /// How many keys the final read found.
    pub final_read: Result<usize>,
    /// How many events the watchers got, if they all came to the end.
    pub watched: Result<usize>,
    /// Whether every lease ended once it was no longer renewed.
    pub leases_ended: Result<()>,
}

pub async fn run(args: &Args, seed: u64, folder: &Path, firewall: Option<Firewall>) -> Result<Record> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let ring = Ring::new(args.ring_settings()?, seed, folder);
    let mut drill = Drill {
        args,
        rng: SmallRng::seed_from_u64(!seed),
        load: Load::new(args, seed, ring.endpoints.clone(), Default::default(), String::new()),
        ring,
        firewall,
        trials: Vec::new(),
        clients: JoinSet::new(),
        timeline: Vec::new(),
        struck: BTreeMap::new(),
    };
    let cut_short = || Ending::unread(anyhow!("the drill was interrupted"));
    let ending = tokio::select! {
        ending = drill.conduct() => ending,
        _ = interrupt.recv() => cut_short(),
        _ = terminate.recv() => cut_short(),
    };
    drill.clients.shutdown().await;
    let Drill { ring, load, timeline, struck, trials, .. } = drill;
    Ok(Record { events: ring.shut_down().await?, load: load.take_record(), timeline, struck, trials, ending })
}

impl Ending {
    fn unread(reason: anyhow::Error) -> Self {
        Self {
            recovery: Err(reason),
            final_read: Err(anyhow!("not tried")),
            watched: Err(anyhow!("not tried")),
            leases_ended: Err(anyhow!("not tried")),
        }
    }
}

impl Drill<'_> {
    async fn conduct(&mut self) -> Ending {
        if let Err(error) = self.found().await {
            return Ending::unread(error.context("at the start"));
        }
        self.clients = self.load.start(self.args);
        let mut watchers = self.load.start_watchers();
        let mut lease_clients = self.load.start_lease_clients();
        let recovery = self.strike_until_the_end().await;
        lease_clients.shutdown().await;
        self.clients.shutdown().await;
        self.note("reading every key".to_owned());
        let final_read = self.load.read_everything(self.args.patience).await;
        let watched = self.load.await_watchers(self.args.patience).await;
        watchers.shutdown().await;
        let leases_ended = self.load.await_end_of_leases(self.args.patience).await;
        Ending {
            recovery: recovery.and_then(|()| self.ring.ensure_none_crashed()),
            final_read,
            watched,
            leases_ended,
        }
    }

    async fn found(&mut self) -> Result<()> {
        (0..self.args.nodes).try_for_each(|number| self.ring.add(number % SITES))?;
        self.ring.await_whole().await?;
        self.note("the ring serves".to_owned());
        Ok(())
    }

    /// Deals the faults from a shuffled deck, so that each comes once before any comes twice.
    async fn strike_until_the_end(&mut self) -> Result<()> {
        let began = Instant::now();
        let (mut deck, mut replaced) = (Vec::new(), 0);
        self.recover().await.context("before any fault")?;
        if self.args.once {
            for &fault in &self.args.faults {
                self.strike(fault).await?;
            }
            return Ok(());
        }
        while began.elapsed() < self.args.duration {
            let per_hour = self.args.nodes as f64 * f64::from(self.args.replace_percent) / 100.0;
            let due = (per_hour * began.elapsed().as_secs_f64() / 3600.0) as usize;
            while replaced < due && began.elapsed() < self.args.duration {
                replaced += self.strike(Fault::Replace).await?;
            }
            if deck.is_empty() {
                deck.clone_from(&self.args.faults);
                deck.shuffle(&mut self.rng);
            }
            match deck.pop() {
                Some(fault) => self.strike(fault).await.map(drop)?,
                None => self.recover().await?,
            }
        }
        Ok(())
    }

    /// Returns how many nodes it struck.
    async fn strike(&mut self, fault: Fault) -> Result<usize> {
        let victims = self.draw_victims(fault);
        let names: Vec<_> = victims.iter().map(|id| self.ring.nodes[*id].to_string()).collect();
        let blow = format!(
            "{fault} {}",
            if names.len() > 9 { format!("{} nodes", names.len()) } else { names.join(" ") }
        );
        self.note(blow.clone());
        self.struck.entry(fault).or_default().push(victims.len());

        let (load, at_stake) = (self.load.clone(), self.ring.segments_on(&victims));
        load.aim_at(&at_stake, self.endure(fault, &victims, &blow)).await?;
        Ok(victims.len())
    }

    async fn endure(&mut self, fault: Fault, victims: &[Id], blow: &str) -> Result<()> {
        self.inject(fault, victims).await.with_context(|| format!("during {blow}"))?;
        let ended = Instant::now();
        self.recover().await.with_context(|| format!("after {blow}"))?;
        self.note(format!("  whole and serving {:.1?} after it ended", ended.elapsed()));
        Ok(())
    }
}

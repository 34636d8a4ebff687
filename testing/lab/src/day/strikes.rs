//! `--strike-every`: one node after another is killed or paused, and soon comes back.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::prelude::*;
use torc_cluster::Id;

use super::Args;
use super::fleet::Fleet;
use super::incidents::Incidents;

pub struct Strikes {
    every: Duration,
    metric: String,
    /// What each node's metric was at the last strike.
    earlier: BTreeMap<Id, f64>,
    done: u32,
    pub victim: Option<Id>,
}

impl Strikes {
    pub fn new(args: &Args) -> Option<Self> {
        let every = Duration::from_secs(args.extras.strike_every?.into());
        Some(Self {
            every,
            metric: args.extras.strike_by.clone(),
            earlier: BTreeMap::new(),
            done: 0,
            victim: None,
        })
    }

    /// A victim is away for the second half of each period.
    pub async fn act(
        &mut self,
        fleet: &mut Fleet,
        elapsed: Duration,
        spared: &[Id],
        incidents: &mut Incidents,
    ) -> Result<()> {
        let Some(into_period) = elapsed.checked_sub(self.every * self.done) else { return Ok(()) };
        self.mend(fleet)?;
        if into_period < self.every / 2 {
            return Ok(());
        }
        let victim = self.choose(fleet, spared).await?;
        (self.victim, self.done) = (Some(victim), self.done + 1);
        let node = &fleet.ring.nodes[victim];
        incidents.note(elapsed, format!("{node} is {}", if self.is_pause() { "paused" } else { "killed" }));
        if self.is_pause() { fleet.pause(victim) } else { fleet.ring.nodes[victim].kill().await }
    }

    pub fn mend(&mut self, fleet: &mut Fleet) -> Result<()> {
        match self.victim.take() {
            Some(victim) if self.is_pause() => fleet.resume(victim),
            Some(victim) => fleet.ring.start(&[victim]),
            None => Ok(()),
        }
    }

    fn is_pause(&self) -> bool {
        self.done.is_multiple_of(2)
    }

    async fn choose(&mut self, fleet: &Fleet, spared: &[Id]) -> Result<Id> {
        let mut ranks = Vec::new();
        for (id, metrics) in fleet.metrics().await.into_iter().filter(|(id, _)| !spared.contains(id)) {
            let Some(now) = metrics.get(&self.metric) else { continue };
            let earlier =
                self.earlier.insert(id, now).filter(|&it| self.metric.contains("_total") && it <= now);
            ranks.push((now - earlier.unwrap_or(0.0), id));
        }
        ranks.shuffle(&mut rand::rng());
        let highest = ranks.into_iter().max_by(|a, b| a.0.total_cmp(&b.0));
        Ok(highest.with_context(|| format!("no node has the metric {}", self.metric))?.1)
    }
}

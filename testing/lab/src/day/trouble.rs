//! What befalls the machines in the course of a day.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use rand::prelude::*;
use torc_cluster::donors::Limits;
use torc_cluster::{Id, SITES, Status};
use torc_workload::{Churn, Day, Sickness, Victim, broken_pairs, weak_link_mbit};

use super::fleet::Fleet;
use super::incidents::Incidents;
use super::restarts::Restarts;
use super::strikes::Strikes;
use super::{Args, SITE_NAMES};

const BETWEEN_DEATHS: Duration = Duration::from_secs(10);

pub struct Trouble<'a> {
    args: &'a Args,
    rng: SmallRng,
    churn: Churn,
    /// The sick machine, the weak ones, or the nodes of the lost site.
    pub struck: Vec<Id>,
    /// The peer addresses that are to be parted.
    pairs: Vec<[SocketAddr; 2]>,
    is_mended: bool,
    /// Those that --deaths has yet to kill, each with its time.
    doomed: Vec<(Duration, Id)>,
    /// Those that --grow has added.
    pub grown: Vec<Id>,
    restarts: Option<Restarts>,
    strikes: Option<Strikes>,
    leaving: BTreeSet<Id>,
    pub incidents: Incidents,
    pub failures: Vec<String>,
}

impl<'a> Trouble<'a> {
    /// Chooses the victims by the ring's `status`. `tail` is a key at the end of recent changes.
    pub async fn plan(
        args: &'a Args,
        fleet: &Fleet,
        status: &Status,
        tail: &[u8],
        seed: u64,
    ) -> Result<Self> {
        let mut struck = fleet.ring.running();
        if let Some(site) = args.day.lost_site() {
            struck.retain(|&id| fleet.ring.nodes[id].site == usize::from(site));
        } else if args.day.sickness().is_some() {
            let sequencers = fleet.sequencers().await;
            struck.retain(|id| match args.day.victim() {
                Victim::Bystander => {
                    !status.is_member_at(tail, fleet.client(*id)) && !sequencers.contains(id)
                }
                Victim::TailReplica => status.is_member_at(tail, fleet.client(*id)),
                Victim::Sequencer => sequencers.contains(id),
            });
            // At the most central site it is among the nearest replicas for the most clients.
            let victim = struck.into_iter().min_by_key(|&id| fleet.ring.nodes[id].site);
            struck =
                vec![victim.context("the ring has no machine of the kind to strike; give it more --nodes")?];
        } else if args.day == Day::WeakDonors {
            struck.retain(|id| id % Day::WEAK_ONE_IN == 0);
        } else {
            struck.clear();
        }
        let mut rng = SmallRng::seed_from_u64(seed);
        let pairs = match args.day {
            Day::BrokenPairs => choose_pairs(fleet, status, tail, &mut rng).await?,
            _ => Vec::new(),
        };
        let largest =
            status.segments.iter().max_by_key(|segment| segment.bytes).context("there is no segment")?;
        let members =
            fleet.ring.running().into_iter().filter(|id| largest.members.contains(&fleet.client(*id)));
        let times = (1..=args.extras.deaths).map(|nth| BETWEEN_DEATHS * nth.into());
        Ok(Self {
            args,
            rng,
            pairs,
            churn: Churn::new(args.day, args.length(), args.ring.nodes, args.churn),
            doomed: times.zip(members.filter(|id| !struck.contains(id))).collect(),
            struck,
            is_mended: false,
            grown: Vec::new(),
            restarts: args.extras.restart_all.then(|| Restarts::new(args, fleet)),
            strikes: Strikes::new(args),
            leaving: BTreeSet::new(),
            incidents: Incidents::default(),
            failures: Vec::new(),
        })
    }

    pub async fn strike(&mut self, fleet: &mut Fleet) -> Result<()> {
        if let Some(what) = self.harm_the_network(fleet)? {
            self.incidents.note(Duration::ZERO, what);
        }
        let Some(sickness) = self.args.day.sickness() else { return Ok(()) };
        let node = &fleet.ring.nodes[self.struck[0]];
        let what = ["has a slow disk", "loses packets", "is paused", "loses power"][sickness as usize];
        self.incidents.note(Duration::ZERO, format!("{node} {what}"));
        match sickness {
            Sickness::SlowDisk => fleet.donors.impose(
                node,
                &Limits { disk_operations: self.args.slow_disk_operations, ..self.args.limits() },
            ),
            Sickness::PacketLoss => fleet.donors.network.lose_packets(node, Day::PACKET_LOSS_PERCENT),
            Sickness::Pause => fleet.pause(self.struck[0]),
            Sickness::PowerLoss => {
                fleet.donors.network.lose_packets(node, 100)?;
                fleet.ring.cut_power(&self.struck).await
            }
        }
    }

    /// Says what it has done, if the day has such a fault.
    fn harm_the_network(&self, fleet: &mut Fleet) -> Result<Option<String>> {
        let (day, network) = (self.args.day, &fleet.donors.network);
        Ok(Some(if let Some(site) = day.lost_site().map(usize::from) {
            network.cut_off(site)?;
            format!("site {} is cut off", SITE_NAMES[site])
        } else if let Some([one, other]) = day.broken_link().map(|sites| sites.map(usize::from)) {
            network.part_sites([one, other])?;
            format!("sites {} and {} are parted", SITE_NAMES[one], SITE_NAMES[other])
        } else if day == Day::BrokenPairs {
            network.part_pairs(&self.pairs)?;
            format!("{} pairs are parted", self.pairs.len())
        } else if day == Day::LossEverywhere {
            network.lose_packets_everywhere(Day::LOSS_EVERYWHERE_PERCENT)?;
            format!("{}% of all packets are lost", Day::LOSS_EVERYWHERE_PERCENT)
        } else if day == Day::WeakDonors {
            let link_mbit = weak_link_mbit(self.args.rate().into(), self.args.ring.nodes);
            for &id in &self.struck {
                fleet.donors.impose(&fleet.ring.nodes[id], &Limits { link_mbit, ..self.args.limits() })?;
            }
            format!("{} nodes get links of {link_mbit} Mbit/s", self.struck.len())
        } else {
            return Ok(None);
        }))
    }

    /// Does whatever is due `elapsed` into the day.
    pub async fn act(&mut self, fleet: &mut Fleet, elapsed: Duration) -> Result<()> {
        let spared = Vec::from_iter(self.struck.iter().chain(&self.leaving).copied());
        if let Some(strikes) = &mut self.strikes {
            strikes.act(fleet, elapsed, &spared, &mut self.incidents).await?;
        }
        if let Some(restarts) = &mut self.restarts {
            restarts.act(fleet, elapsed, &spared, &mut self.incidents)?;
        }
        self.notice_exits(fleet, elapsed)?;
        if elapsed >= self.args.outage() && !std::mem::replace(&mut self.is_mended, true) {
            self.mend(fleet, elapsed)?;
        }
        if let Some(is_graceful) = self.churn.next_due(elapsed) {
            self.replace_a_node(fleet, elapsed, is_graceful).await?;
        }
        if self.doomed.first().is_some_and(|&(at, _)| elapsed >= at) {
            let (_, id) = self.doomed.remove(0);
            self.kill(fleet, elapsed, id).await?;
        }
        let (grown, all) = (self.grown.len() as u32, u32::from(self.args.extras.grow));
        if grown < all && elapsed >= self.args.length() * 2 / 3 * grown / all {
            let newcomer = self.join(fleet, fleet.ring.nodes.len() % SITES)?;
            self.incidents.note(elapsed, format!("{} joins", fleet.ring.nodes[newcomer]));
            self.grown.push(newcomer);
        }
        let staying = fleet.ring.running().into_iter().filter(|id| !self.leaving.contains(id));
        self.incidents.watch_repairs(fleet, elapsed, staying.map(|id| fleet.client(id)).collect()).await;
        Ok(())
    }

    /// Lifts every cap and fault, so that the audit is quick.
    pub fn end(&mut self, fleet: &mut Fleet) -> Result<()> {
        self.failures.extend(self.restarts.take().and_then(|restarts| restarts.unfinished()));
        self.strikes.iter_mut().try_for_each(|strikes| strikes.mend(fleet))?;
        if self.args.day.sickness() == Some(Sickness::PacketLoss) {
            fleet.donors.network.lose_packets(&fleet.ring.nodes[self.struck[0]], 0)?;
        }
        fleet.donors.noise.turn_off();
        fleet.donors.network.heal()?;
        fleet.impose_on_all(&self.args.limits.lifted())
    }

    pub fn notice_exits(&mut self, fleet: &mut Fleet, elapsed: Duration) -> Result<()> {
        for (id, node) in fleet.ring.nodes.iter_mut().enumerate() {
            if self.restarts.as_ref().is_some_and(|restarts| restarts.is_stopping(id)) {
                continue;
            }
            let Some(status) = node.reap()? else { continue };
            if self.leaving.remove(&id) && status.success() {
                self.incidents.note(elapsed, format!("{node} has left"));
            } else {
                self.incidents.hurt(elapsed, format!("{node} ends by itself"));
                self.failures.push(format!("{node} ended by itself, with {status}"));
            }
        }
        Ok(())
    }

    fn mend(&mut self, fleet: &mut Fleet, elapsed: Duration) -> Result<()> {
        if let Some(site) = self.args.day.lost_site() {
            self.incidents.hurt(elapsed, format!("site {} is back", SITE_NAMES[usize::from(site)]));
            return fleet.donors.network.heal();
        }
        if self.args.day.has_broken_paths() {
            self.incidents.hurt(elapsed, "all paths work again".to_owned());
            return fleet.donors.network.heal();
        }
        let Some(sickness @ (Sickness::Pause | Sickness::PowerLoss)) = self.args.day.sickness() else {
            return Ok(());
        };
        let node = &fleet.ring.nodes[self.struck[0]];
        self.incidents.hurt(elapsed, format!("{node} is back"));
        if sickness == Sickness::Pause {
            return fleet.resume(self.struck[0]);
        }
        fleet.donors.network.lose_packets(node, 0)?;
        fleet.ring.start(&self.struck)
    }

    async fn replace_a_node(
        &mut self,
        fleet: &mut Fleet,
        elapsed: Duration,
        is_graceful: bool,
    ) -> Result<()> {
        let mut candidates = fleet.ring.running();
        candidates.retain(|id| !self.struck.contains(id) && !self.leaving.contains(id));
        candidates.retain(|id| self.doomed.iter().all(|(_, doomed)| doomed != id));
        candidates.retain(|&id| self.strikes.iter().all(|strikes| strikes.victim != Some(id)));
        let &id = candidates.choose(&mut self.rng).context("no node is left to depart")?;
        if !is_graceful {
            self.kill(fleet, elapsed, id).await?;
        }
        self.join(fleet, fleet.ring.nodes[id].site)?;
        if is_graceful {
            fleet.listed.remove(&id);
            fleet.publish()?;
            self.leaving.insert(id);
            self.incidents.hurt(elapsed, format!("{} begins to leave", fleet.ring.nodes[id]));
            fleet.ring.nodes[id].signal(Signal::SIGTERM)?;
        }
        Ok(())
    }

    /// Its machine falls silent first, so that no connection is closed.
    async fn kill(&mut self, fleet: &mut Fleet, elapsed: Duration, id: Id) -> Result<()> {
        let node = &mut fleet.ring.nodes[id];
        fleet.donors.network.lose_packets(node, 100)?;
        self.incidents.hurt(elapsed, format!("{node} dies"));
        // For scripts/fleet/seat-delays.
        let mut deaths = File::options().create(true).append(true).open(fleet.out.join("deaths"))?;
        writeln!(deaths, "{:.3} {}", UNIX_EPOCH.elapsed()?.as_secs_f64(), node.peer)?;
        node.kill().await
    }

    fn join(&self, fleet: &mut Fleet, site: usize) -> Result<Id> {
        let id = fleet.add_machine(site)?;
        fleet.donors.impose(&fleet.ring.nodes[id], &self.args.limits())?;
        fleet.ring.start(&[id])?;
        Ok(id)
    }
}

async fn choose_pairs(
    fleet: &Fleet,
    status: &Status,
    tail: &[u8],
    rng: &mut SmallRng,
) -> Result<Vec<[SocketAddr; 2]>> {
    let running = Vec::from_iter(fleet.ring.nodes.iter().filter(|node| node.is_running()));
    let nodes = Vec::from_iter(running.iter().map(|node| node.peer));
    let gateways = Vec::from_iter(fleet.ring.gateways.iter().map(|gateway| gateway.peer));
    let replicas = running.iter().filter(|node| status.is_member_at(tail, node.client));
    let replicas = Vec::from_iter(replicas.map(|node| node.peer));
    let sequencer =
        fleet.ring.nodes[*fleet.sequencers().await.first().context("the ring has no sequencer")?].peer;
    Ok(broken_pairs(&nodes, if gateways.is_empty() { &nodes } else { &gateways }, &replicas, sequencer, rng))
}

//! Injects the faults. Each starts from a whole ring, and ends with as many nodes running and no link cut.
//!
//! None takes more disks than a group can spare, even if all its victims are in the same group.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use nix::sys::signal::Signal;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep;

use crate::clocks::When;
use crate::coordinator;
use crate::drill::Drill;
use crate::fault::Fault;
use crate::twins::Fate;
use torc_cluster::{Id, SITES};

impl Drill<'_> {
    /// Half of all faults are over before the failure detector can act, and the others give it time to.
    fn draw_outage(&mut self) -> Duration {
        let seconds = if self.rng.random() { 0.1..2.0 } else { 2.0..15.0 };
        Duration::from_secs_f64(self.rng.random_range(seconds))
    }

    pub fn draw_victims(&mut self, fault: Fault) -> Vec<Id> {
        let mut nodes = self.ring.running();
        nodes.shuffle(&mut self.rng);
        let count = match fault {
            Fault::PartitionSite => {
                let site = self.rng.random_range(0..SITES);
                nodes.retain(|id| self.ring.nodes[*id].site == site);
                nodes.len()
            }
            Fault::TwinDies | Fault::TwinStays => {
                let cell = &self.load.cells()[self.rng.random_range(0..self.args.keys)];
                nodes = self.ring.members_at(&self.load.on_the_wire(cell));
                1
            }
            Fault::Revival | Fault::RevivalCutOff => {
                let cell = &self.load.cells()[self.rng.random_range(0..self.args.keys)];
                nodes = self.ring.members_at(&self.load.on_the_wire(cell));
                nodes.len()
            }
            Fault::CrashLoop => {
                nodes = self.ring.members_at(&self.load.ballast_key());
                self.args.spare().min(2)
            }
            Fault::ClockJump | Fault::ClockAtRestart | Fault::ClockAtJoin => 2,
            Fault::Blackout | Fault::GarbleAll => nodes.len(),
            Fault::PartitionHalves => nodes.len() / 2,
            Fault::PartitionOneWay => self.rng.random_range(1..nodes.len()),
            Fault::Coordinator | Fault::Leave | Fault::Join | Fault::Twin => 1,
            Fault::Kill
            | Fault::Garble
            | Fault::Restart
            | Fault::Pause
            | Fault::Replace
            | Fault::Wipe
            | Fault::Rollback
            | Fault::FullDisk => self.rng.random_range(1..=self.args.spare()),
        };
        nodes.sample(&mut self.rng, count).copied().collect()
    }

    pub async fn inject(&mut self, fault: Fault, victims: &[Id]) -> Result<()> {
        let outage = self.draw_outage();
        match fault {
            Fault::Coordinator => {
                let trial =
                    coordinator::trial(&mut self.ring, victims[0], &self.load, self.args.patience).await?;
                self.trials.push(trial);
                self.ring.start(victims)
            }
            Fault::Blackout => {
                self.ring.cut_power(victims).await?;
                sleep(outage).await;
                self.ring.start(victims)
            }
            Fault::Kill => {
                self.ring.kill(victims).await?;
                sleep(outage).await;
                self.ring.start(victims)
            }
            Fault::Garble | Fault::GarbleAll => self.garble_last_writes(victims, outage).await,
            Fault::Restart => {
                self.stop(victims, Signal::SIGINT).await?;
                sleep(outage).await;
                self.ring.start(victims)
            }
            Fault::Pause => {
                self.ring.signal(victims, Signal::SIGSTOP)?;
                sleep(outage).await;
                self.ring.signal(victims, Signal::SIGCONT)
            }
            Fault::Leave => {
                self.stop(victims, Signal::SIGTERM).await?;
                self.wipe(victims)?;
                sleep(outage).await;
                self.add_successors(victims)
            }
            Fault::Join => {
                self.add_successors(victims)?;
                self.recover().await?;
                self.stop(victims, Signal::SIGTERM).await?;
                self.wipe(victims)
            }
            Fault::Replace => {
                self.ring.kill(victims).await?;
                self.wipe(victims)?;
                self.add_successors(victims)
            }
            Fault::Wipe => {
                self.ring.kill(victims).await?;
                self.wipe(victims)?;
                sleep(outage).await;
                self.ring.start(victims)
            }
            Fault::Rollback => self.roll_back(victims).await,
            Fault::FullDisk => {
                self.ring.fill_disks(victims, outage).await?;
                self.ring.start(victims)
            }
            Fault::PartitionSite | Fault::PartitionHalves | Fault::PartitionOneWay => {
                self.partition(victims, fault == Fault::PartitionOneWay, outage).await
            }
            Fault::Twin => self.run_twin_beside(victims[0]).await,
            Fault::TwinDies => self.run_twin_instead_of(victims[0], Fate::Dies).await,
            Fault::TwinStays => self.run_twin_instead_of(victims[0], Fate::Stays).await,
            Fault::Revival | Fault::RevivalCutOff => {
                self.revive_group(victims, fault == Fault::RevivalCutOff).await
            }
            Fault::CrashLoop => self.crash_loop(victims).await,
            Fault::ClockJump => self.falsify_clocks(victims, When::WhileRunning).await,
            Fault::ClockAtRestart => self.falsify_clocks(victims, When::AtRestart).await,
            Fault::ClockAtJoin => self.falsify_clocks(victims, When::BeforeJoining).await,
        }
    }

    async fn roll_back(&mut self, victims: &[Id]) -> Result<()> {
        self.ring.kill(victims).await?;
        for &id in victims {
            self.ring.nodes[id].back_up().await?;
        }
        self.ring.start(victims)?;
        // They now vote on writes that the copies lack.
        self.recover().await?;
        self.ring.kill(victims).await?;
        victims.iter().try_for_each(|id| self.ring.nodes[*id].restore())?;
        self.ring.start(victims)
    }

    async fn partition(&self, victims: &[Id], one_way: bool, outage: Duration) -> Result<()> {
        let firewall = self.firewall()?;
        let side = |is_cut_off| -> Vec<SocketAddr> {
            let ids = self.ring.running().into_iter().filter(|id| victims.contains(id) == is_cut_off);
            ids.map(|id| self.ring.nodes[id].peer).collect()
        };
        if one_way {
            firewall.silence(&side(true), &side(false))?;
        } else {
            firewall.separate(&side(true), &side(false))?;
        }
        sleep(outage).await;
        firewall.heal()
    }
}

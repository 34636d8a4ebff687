//! One member of a group keeps crashing while another is gone for good, and a copy takes longer than each of its runs.

use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use tokio::time::{Instant, sleep};

use crate::drill::Drill;
use torc_cluster::retry;
use torc_cluster::{Id, Overrides, POLL, Status};

/// Long enough to take its seats back, each of which is a change of view.
const UPTIME: Duration = Duration::from_secs(2);
/// Too short for the node to be replaced as a dead one.
const DOWNTIME: Duration = Duration::from_secs(1);
const SLOW_COPIES: Overrides = Overrides { copy_mib_per_second: Some(4), clock_offset_ms: None };
/// Takes twice as long to copy as the loop takes to come round.
const BALLAST_MIB: usize = 24;
/// A node counts as steady again once it has run for this long.
const STEADY_AFTER: Duration = Duration::from_secs(120);

impl Drill<'_> {
    /// The first victim loops and any other is lost. All have a seat in the segment that gets the ballast.
    pub async fn crash_loop(&mut self, victims: &[Id]) -> Result<()> {
        let (looper, lost) = (victims[0], &victims[1..]);
        self.load.write_ballast(BALLAST_MIB, self.args.patience).await?;
        self.add_successors(victims)?;
        let everyone = self.ring.running();
        self.ring.set_overrides(&everyone, SLOW_COPIES)?;
        self.ring.kill(lost).await?;
        self.wipe(lost)?;

        let outcome = self.loop_until_replaced(looper).await;
        self.ring.set_overrides(&everyone, Overrides::default())?;
        outcome?;
        self.recover().await?;
        self.ring.stop(looper, Signal::SIGTERM).await?;
        self.wipe(&[looper])
    }

    async fn loop_until_replaced(&mut self, looper: Id) -> Result<()> {
        let began = Instant::now();
        let mut patient_since = began;
        let mut restarts = 0;
        loop {
            self.ring.count_events(&[looper]).await;
            self.ring.kill(&[looper]).await?;
            sleep(DOWNTIME).await;
            self.ring.start(&[looper])?;
            self.ring.set_overrides(&[looper], SLOW_COPIES)?;
            restarts += 1;
            sleep(UPTIME).await;

            // The node that is asked may be the looper, and not be up yet.
            let status = retry(self.args.patience, POLL, async || self.ring.ask_status().await).await?;
            // Earlier faults may have left others marked as well, and a seat goes only to a node that is not.
            let address = self.ring.nodes[looper].client;
            let are_others_marked = status.keeps_restarting.iter().any(|marked| *marked != address);
            if are_others_marked && began.elapsed() < STEADY_AFTER {
                patient_since = Instant::now();
            }
            match self.ensure_replaced_and_named(looper, &status).await {
                Ok(()) => break,
                Err(flaw) if patient_since.elapsed() > self.args.patience => {
                    return Err(flaw.context(format!("after {restarts} restarts")));
                }
                Err(_) => {}
            }
        }
        self.note(format!("  replaced and named after {restarts} restarts, in {:.1?}", began.elapsed()));
        Ok(())
    }

    async fn ensure_replaced_and_named(&self, looper: Id, status: &Status) -> Result<()> {
        let node = &self.ring.nodes[looper];
        let mut others = self.ring.client_addresses();
        others.remove(&node.client);
        status.ensure_whole(&others, self.args.replicas)?;
        ensure!(status.keeps_restarting.contains(&node.client), "torc status --json does not name {node}");
        let text = self.ring.ask_status_text().await?;
        let names_it =
            |line: &str| line.contains("keeps restarting") && line.contains(&node.client.to_string());
        ensure!(text.lines().any(names_it), "torc status does not say that {node} keeps restarting");
        Ok(())
    }
}

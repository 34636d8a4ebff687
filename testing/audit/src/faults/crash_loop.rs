//! One member of a group keeps crashing while another is gone for good, and a copy takes longer than each of its runs.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use torc_cluster::{Id, Overrides, POLL, Status, retry};

use super::Stage;
use crate::load::Recorder;
use crate::load::keys::MIB;
use crate::record::Op;

/// Long enough to take its seats back, each of which is a change of view.
const UPTIME: Duration = Duration::from_secs(2);
/// Too short for the node to be replaced as a dead one.
const DOWNTIME: Duration = Duration::from_secs(1);
const SLOW_COPIES: Overrides = Overrides { copy_mib_per_second: Some(4), clock_offset_ms: None };
/// Takes twice as long to copy as the loop takes to come round.
const BALLAST_MIB: usize = 24;
const BALLAST_VERSIONS_PER_MIB: usize = 16;
/// The ballast is the versions of this one key, so that no split can divide it. It is not recorded.
const BALLAST: &str = "z/ballast";
/// A node counts as steady again once it has run for this long.
const STEADY_AFTER: Duration = Duration::from_secs(120);

impl Stage<'_> {
    /// The first victim loops and any other is lost. Both have a seat in the segment that gets the ballast.
    pub async fn crash_loop(&mut self) -> Result<()> {
        let mut client = self.recorder.private().client();
        for _ in 0..BALLAST_MIB * BALLAST_VERSIONS_PER_MIB {
            let put = |recorder: &Recorder| Op::put(BALLAST, recorder.value(MIB / BALLAST_VERSIONS_PER_MIB));
            client.insist(self.args.patience, put).await?;
        }
        self.ring.await_whole().await?;
        let victims = &self.lineup_at(BALLAST)[..self.spare().min(2)];
        let (looper, lost) = (victims[0], &victims[1..]);
        self.add_successors(victims)?;
        let everyone = self.ring.running();
        self.ring.set_overrides(&everyone, SLOW_COPIES)?;
        self.ring.kill(lost).await?;
        self.wipe_disks(lost)?;

        let outcome = self.loop_until_replaced(looper).await;
        self.ring.set_overrides(&everyone, Overrides::default())?;
        self.recorder.demand(&[18], "a member that keeps restarting is replaced, and named", outcome);
        self.ring.await_whole().await?;
        self.retire(looper).await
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
        self.recorder.note(format_args!(
            "    replaced and named after {restarts} restarts, in {:.1?}",
            began.elapsed()
        ));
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

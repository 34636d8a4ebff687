//! Wall clocks that are wrong by hours. Each fault sets one ahead and another back.
//!
//! Revisions must keep pace with real time, history must not expire, and operators must be told.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use tokio::time::Instant;
use torc_cluster::{Id, Node, Overrides, POLL, retry};

use super::Stage;
use super::stage::SERVICE_GAP;
use crate::record::{Op, Read, Revision, Span};

const HOUR_MS: i64 = 3_600_000;
/// How far a reported offset may be from the true one, beyond the spread of the other clocks.
const OFFSET_TOLERANCE_MS: u64 = 5000;
/// How far revisions may stray from real time during one fault. A restart may move them by a few seconds.
const REVISION_TOLERANCE: Duration = Duration::from_secs(60);

/// When the clocks go wrong.
#[derive(Clone, Copy, PartialEq)]
pub enum When {
    WhileRunning,
    AtRestart,
    /// The clocks are those of new nodes, which in the end take the place of the victims.
    BeforeJoining,
}

/// A write of the target from before the fault.
struct Landmark {
    revision: Revision,
    written: Instant,
}

impl Stage<'_> {
    /// The clocks stay wrong until those nodes next start.
    pub async fn clocks(&mut self) -> Result<()> {
        let ids = self.lineup();
        self.ring.kill(&ids[..2]).await?;
        for (id, sign) in [(ids[0], 1), (ids[1], -1)] {
            let offset = self.rng.random_range(5000..12 * HOUR_MS);
            self.ring.start_with_clock(id, sign * offset)?;
        }
        self.wait(4000..6000).await
    }

    /// In the end both clocks are put right.
    pub async fn falsify_clocks(&mut self, when: When) -> Result<()> {
        let ids = self.lineup_at(&self.unused_key());
        let (victims, written) = (&ids[..2], Instant::now());
        let landmark = Landmark { revision: self.write_through(&ids, self.args.patience).await?, written };

        let mut wrong = Vec::new();
        for (&victim, sign) in victims.iter().zip([1, -1]) {
            let offset_ms = sign * self.rng.random_range(HOUR_MS..=12 * HOUR_MS);
            let id = self.falsify_clock(victim, offset_ms, when).await?;
            self.recorder.note(format_args!(
                "    the clock of {} is off by {:+} s",
                self.ring.nodes[id],
                offset_ms / 1000
            ));
            wrong.push((id, offset_ms));
        }
        self.ring.await_whole().await?;
        let ids: Vec<Id> = wrong.iter().map(|(id, _)| *id).collect();
        self.demand_steady_time(&landmark, &ids).await;
        for &(id, offset_ms) in &wrong {
            self.recorder.demand(&[], "a wrong clock is shown", self.await_offset_shown(id, offset_ms).await);
            self.recorder.demand(
                &[],
                "a wrong clock is logged",
                self.await_offset_logged(id, offset_ms).await,
            );
        }

        // Putting a clock right is as large a jump, in the other direction.
        self.ring.set_overrides(&ids, Overrides { clock_offset_ms: Some(0), ..Overrides::default() })?;
        for &id in &ids {
            self.recorder.demand(&[], "a corrected clock is shown", self.await_offset_shown(id, 0).await);
        }
        self.demand_steady_time(&landmark, &ids).await;

        for &id in victims.iter().filter(|_| when == When::BeforeJoining) {
            self.retire(id).await?;
        }
        Ok(())
    }

    /// Returns the node that has the wrong clock.
    async fn falsify_clock(&mut self, victim: Id, offset_ms: i64, when: When) -> Result<Id> {
        let id = match when {
            When::WhileRunning => {
                let jump = Overrides { clock_offset_ms: Some(offset_ms), ..Overrides::default() };
                self.ring.set_overrides(&[victim], jump)?;
                return Ok(victim);
            }
            When::AtRestart => {
                self.ring.kill(&[victim]).await?;
                victim
            }
            When::BeforeJoining => self.ring.add_machine(self.ring.nodes[victim].site)?,
        };
        self.ring.start_with_clock(id, offset_ms)?;
        Ok(id)
    }

    async fn demand_steady_time(&self, landmark: &Landmark, ids: &[Id]) {
        for &id in ids {
            let result = self.ensure_time_held(landmark, id).await;
            self.recorder.demand(&[11, 32], "a wrong clock moves neither revisions nor history", result);
        }
    }

    /// Writes the landmark's key again through the node, and reads it there as it was before.
    async fn ensure_time_held(&self, landmark: &Landmark, id: Id) -> Result<()> {
        let (node, patience) = (&self.ring.nodes[id], self.args.patience);
        let revision = self.write_through(&[id], patience).await?;
        let elapsed = landmark.written.elapsed();
        let moved = Duration::from_micros(revision.abs_diff(landmark.revision));
        let tolerance = REVISION_TOLERANCE + elapsed.mul_f64(self.args.drift_percent as f64 / 100.0);
        ensure!(
            moved.abs_diff(elapsed) <= tolerance,
            "revisions at {node} moved by {moved:.0?} in {elapsed:.1?}"
        );

        let read = Read { span: Span::key(&self.target), revision: landmark.revision, ..Read::default() };
        // Whether history may have ended by then is for the judge to say.
        retry(patience, POLL, async || {
            let outcome = self.client_at(&[id]).call_within(SERVICE_GAP, Op::Read(read.clone())).await;
            let is_answered = outcome.reply().is_some() || outcome.says("has been compacted");
            ensure!(is_answered, "a revision from {elapsed:.1?} ago cannot be read: {outcome:?}");
            Ok(())
        })
        .await
    }

    async fn await_offset_shown(&self, id: Id, offset_ms: i64) -> Result<()> {
        let node = &self.ring.nodes[id];
        retry(self.args.patience, POLL, async || {
            let status = self.ring.ask_status().await?;
            self.ensure_near(node, "torc status --json", status.clock_offset_ms(node.client), offset_ms)?;
            let seconds = self.ring.browser.gauge(node.client, "torc_clock_offset_seconds").await?;
            self.ensure_near(node, "/metrics", seconds.map(|seconds| (seconds * 1000.0) as i64), offset_ms)
        })
        .await
    }

    async fn await_offset_logged(&self, id: Id, offset_ms: i64) -> Result<()> {
        let node = &self.ring.nodes[id];
        retry(self.args.patience, POLL, async || {
            let log = node.read_log()?;
            let logged = log.lines().rev().filter(|line| line.contains("WARN")).find_map(offset_in);
            self.ensure_near(node, "its log", logged, offset_ms)
        })
        .await
    }

    fn ensure_near(&self, node: &Node, place: &str, shown: Option<i64>, offset_ms: i64) -> Result<()> {
        let tolerance = OFFSET_TOLERANCE_MS + u64::from(self.args.clock_spread_ms);
        let shown = shown.with_context(|| format!("{place} shows no offset for the clock of {node}"))?;
        ensure!(
            shown.abs_diff(offset_ms) <= tolerance,
            "the clock of {node} is off by {offset_ms} ms, but {place} shows {shown} ms"
        );
        Ok(())
    }
}

fn offset_in(log_line: &str) -> Option<i64> {
    log_line.split_whitespace().find_map(|word| word.strip_prefix("offset_ms="))?.parse().ok()
}

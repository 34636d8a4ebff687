//! Wall clocks that are wrong by hours. Each fault sets one ahead and another back, and in the end puts both right.
//!
//! Revisions must keep pace with real time, history must not expire, and operators must be told.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use rand::RngExt;
use tokio::time::Instant;
use torc_checker::{Key, Read, Request, Revision, Span, Step};

use crate::drill::Drill;
use torc_cluster::retry;
use torc_cluster::{Id, Node, Overrides, POLL};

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

/// A write from before the fault.
struct Landmark {
    key: Key,
    revision: Revision,
    written: Instant,
}

impl Drill<'_> {
    pub async fn falsify_clocks(&mut self, victims: &[Id], when: When) -> Result<()> {
        let key = self.load.unused_key();
        let write = || Request::of([self.load.put(&key)]);
        let revision = self.load.client().insist(Instant::now() + self.args.patience, write).await?.revision;
        let landmark = Landmark { key, revision, written: Instant::now() };

        let mut wrong = Vec::new();
        for (&victim, sign) in victims.iter().zip([1, -1]) {
            let offset_ms = sign * self.rng.random_range(HOUR_MS..=12 * HOUR_MS);
            let id = self.falsify_clock(victim, offset_ms, when).await?;
            self.note(format!("  the clock of {} is off by {:+} s", self.ring.nodes[id], offset_ms / 1000));
            wrong.push((id, offset_ms));
        }
        self.recover().await?;
        let ids: Vec<Id> = wrong.iter().map(|(id, _)| *id).collect();
        self.ensure_time_held(&landmark, &ids).await?;
        for &(id, offset_ms) in &wrong {
            self.await_offset_shown(id, offset_ms).await?;
            self.await_offset_logged(id, offset_ms).await?;
        }

        // Putting a clock right is as large a jump, in the other direction.
        self.ring.set_overrides(&ids, Overrides { clock_offset_ms: Some(0), ..Overrides::default() })?;
        for &id in &ids {
            self.await_offset_shown(id, 0).await?;
        }
        self.ensure_time_held(&landmark, &ids).await?;

        if when == When::BeforeJoining {
            self.stop(victims, Signal::SIGTERM).await?;
            self.wipe(victims)?;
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

    /// Writes the landmark's key again through each of the nodes, and reads it there as it was before.
    async fn ensure_time_held(&self, landmark: &Landmark, ids: &[Id]) -> Result<()> {
        let (mut client, timeout) = (self.load.client(), self.args.patience);
        for node in ids.iter().map(|id| &self.ring.nodes[*id]) {
            let write = || Request::of([self.load.put(&landmark.key)]);
            let revision = client.insist_at(node.client, timeout, write).await?.revision;
            let elapsed = landmark.written.elapsed();
            let moved = Duration::from_micros(revision.abs_diff(landmark.revision));
            ensure!(
                moved.abs_diff(elapsed) <= REVISION_TOLERANCE,
                "revisions at {node} moved by {moved:.0?} in {elapsed:.1?}"
            );

            let read = Read { revision: Some(landmark.revision), ..Read::of(Span::key(&landmark.key)) };
            let answer = client.insist_at(node.client, timeout, || Request::of([Step::Read(read.clone())]));
            answer.await.with_context(|| format!("a revision from {elapsed:.1?} ago cannot be read"))?;
        }
        Ok(())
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

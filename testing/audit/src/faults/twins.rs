//! Two runs of one disk: a node's folder is copied, and the copy, its twin, starts while the original still exists.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::Signal;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};
use torc_cluster::{Id, POLL, Seat, retry};

use super::Stage;

/// The exit code of a node that finds its folder running elsewhere.
const ANOTHER_RUN: i32 = 3;
/// Its last words must say what happened, and name both remedies.
const LAST_WORDS: [&str; 3] = ["copy of this data folder", "stop the other", "empty folder"];

/// For each step of the story. Later than this, the ring has replaced the nodes that the step is waiting for.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// The original must be cut off before it can learn of the write in the background, which takes a heartbeat.
const KEEN_POLL: Duration = Duration::from_millis(2);
/// For how long the majority that missed the write is asked.
const QUESTIONING: Duration = Duration::from_secs(2);

/// What becomes of the twin before the paused original wakes.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Dies,
    Stays,
}

impl Stage<'_> {
    pub async fn twin(&mut self) -> Result<()> {
        let original = self.lineup()[0];
        let pair = [original, self.ring.pause_and_copy(original).await?];
        self.ring.start(&pair[1..])?;
        let _readers = self.pester(&pair);
        self.wait(1000..6000).await?;
        self.ring.signal(&[original], Signal::SIGCONT)?;
        self.await_one_exit(pair).await
    }

    pub async fn twin_beside(&mut self) -> Result<()> {
        let original = self.lineup()[0];
        let twin = self.ring.pause_and_copy(original).await?;
        self.ring.signal(&[original], Signal::SIGCONT)?;
        self.ring.start(&[twin])?;
        self.await_one_exit([original, twin]).await
    }

    /// Tries to lose an acknowledged write: the twin votes for it while the original is paused, and then the original
    /// is left with the members that missed it. Together they are a majority, so the original must not vote until it
    /// has caught up. The judge sees what they answer.
    pub async fn twin_instead(&mut self, fate: Fate) -> Result<()> {
        self.ring.await_whole().await?;
        let original = self.lineup_at(&self.unused_key())[0];
        let twin = self.ring.pause_and_copy(original).await?;
        self.ring.start(&[twin])?;

        // A ring may have good reasons not to play along, such as having replaced the victim meanwhile.
        let staged = self.write_past_a_minority([original, twin]).await;
        if fate == Fate::Dies {
            self.ring.kill(&[twin]).await?;
            self.ring.nodes[twin].wipe()?;
        }
        self.ring.signal(&[original], Signal::SIGCONT)?;
        match staged {
            Ok(missed) => self.question_the_forgetful(original, &missed).await?,
            Err(reason) => {
                self.recorder.note(format_args!("    no write was hidden from a minority: {reason:#}"))
            }
        }
        self.firewall.heal()?;

        if fate == Fate::Stays {
            self.await_one_exit([original, twin]).await?;
        }
        self.ring.await_whole().await?;
        self.read_through(&self.ring.running()).await;
        Ok(())
    }

    /// Leaves the minority cut off from all but the paused original.
    async fn write_past_a_minority(&mut self, [original, twin]: [Id; 2]) -> Result<MissedWrite> {
        let seat = self.await_seat(twin, |seat| seat.voting).await?;
        let mut others = self.ring.running();
        others.retain(|&id| id != twin && seat.has_member(self.ring.nodes[id].peer));
        ensure!(others.len() + 1 == self.args.replicas, "the twin's group has changed");
        others.shuffle(&mut self.rng);
        let (minority, voters) = others.split_at(self.spare());

        let mut rest = self.ring.running();
        rest.retain(|id| *id != original && !minority.contains(id));
        self.separate(minority, &rest)?;
        self.write_through(&voters[..1], STEP_TIMEOUT).await?;
        let epoch = self.await_seat(twin, |_| true).await?.epoch;
        Ok(MissedWrite { minority: minority.to_vec(), rest, epoch })
    }

    async fn question_the_forgetful(&mut self, original: Id, missed: &MissedWrite) -> Result<()> {
        // It needs one of the others to take its seat back, or to learn that it may not.
        let me = self.ring.nodes[original].peer;
        let is_back = |seat: &Seat| seat.epoch > missed.epoch && seat.has_member(me);
        let has_seat = self.await_seat(original, is_back).await.is_ok();
        self.separate(&[original], &missed.rest)?;

        let forgetful = [&missed.minority[..], &[original]].concat();
        let began = Instant::now();
        while began.elapsed() < QUESTIONING {
            self.read_through(&forgetful).await;
            sleep(POLL).await;
        }
        let state = if has_seat { "back in its seat" } else { "without its seat" };
        self.recorder.note(format_args!(
            "    those that missed the write were asked for it, with the original {state}"
        ));
        Ok(())
    }

    async fn await_seat(&self, id: Id, is_awaited: impl Fn(&Seat) -> bool) -> Result<Seat> {
        let node = &self.ring.nodes[id];
        let deadline = Instant::now() + STEP_TIMEOUT;
        while Instant::now() < deadline && !node.has_ended() {
            let seat = self.ring.browser.seat(node.client, self.target.as_bytes()).await;
            if let Some(seat) = seat.ok().filter(&is_awaited) {
                return Ok(seat);
            }
            sleep(KEEN_POLL).await;
        }
        bail!("{node} did not take the seat")
    }

    /// The other must go on running, like any node. The folder of the one that exits is deleted.
    async fn await_one_exit(&mut self, runs: [Id; 2]) -> Result<()> {
        let nodes = &self.ring.nodes;
        let first_to_end = async || {
            runs.into_iter().find(|id| nodes[*id].has_ended()).context("both runs of the disk go on running")
        };
        let ended = retry(self.args.patience, POLL, first_to_end).await?;
        let survivor = if ended == runs[0] { runs[1] } else { runs[0] };
        let status = self.ring.await_exit(ended).await?;

        let what = "one of two runs stops with code 3";
        self.recorder.demand_that(&[20], what, status.code() == Some(ANOTHER_RUN), status);
        let log = self.ring.nodes[ended].read_log()?;
        let last_line = log.lines().last().unwrap_or_default();
        let other_address = self.ring.nodes[survivor].peer.to_string();
        let explains = LAST_WORDS.into_iter().chain([&*other_address]).all(|words| last_line.contains(words));
        self.recorder.demand_that(&[20], "the run that stops says why, and what to do", explains, last_line);
        self.ring.nodes[ended].wipe()
    }
}

/// A write that the twin has voted for.
struct MissedWrite {
    /// The members that have not heard of it, and are a majority together with the original.
    minority: Vec<Id>,
    /// All other nodes but the original.
    rest: Vec<Id>,
    /// Of the segment's view, in which the twin has the seat.
    epoch: u64,
}

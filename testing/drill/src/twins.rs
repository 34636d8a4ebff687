//! Two runs of one disk: a node's folder is copied, and the copy, its twin, starts while the original still exists.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use nix::sys::signal::Signal;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};
use torc_checker::{Key, Read, Request, Span, Step};

use crate::drill::Drill;
use torc_cluster::retry;
use torc_cluster::{Id, POLL, Seat};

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

impl Drill<'_> {
    pub async fn run_twin_beside(&mut self, original: Id) -> Result<()> {
        let twin = self.ring.pause_and_copy(original).await?;
        self.ring.signal(&[original], Signal::SIGCONT)?;
        self.ring.start(&[twin])?;
        self.await_one_exit([original, twin]).await
    }

    /// Tries to lose an acknowledged write: the twin votes for it while the original is paused, and then the original
    /// is left with the members that missed it. Together they are a majority, so the original must not vote until it
    /// has caught up. The checker judges what they answer.
    pub async fn run_twin_instead_of(&mut self, original: Id, fate: Fate) -> Result<()> {
        let key = self.load.unused_key_in(&self.ring.segments_on(&[original]));
        let key = key.context("the victim holds none of the drill's keys")?;
        let twin = self.ring.pause_and_copy(original).await?;
        self.ring.start(&[twin])?;

        // A ring may have good reasons not to play along, such as having replaced the victim meanwhile.
        let staged = self.write_past_a_minority([original, twin], &key).await;
        if fate == Fate::Dies {
            self.ring.kill(&[twin]).await?;
            self.ring.nodes[twin].wipe()?;
        }
        self.ring.signal(&[original], Signal::SIGCONT)?;
        match staged {
            Ok(missed) => self.question_the_forgetful(original, &missed, &key).await?,
            Err(reason) => self.note(format!("  no write was hidden from a minority: {reason:#}")),
        }
        self.firewall()?.heal()?;

        if fate == Fate::Stays {
            self.await_one_exit([original, twin]).await?;
        }
        self.recover().await?;
        self.read_through(&self.ring.running(), &key).await;
        Ok(())
    }

    /// Leaves the minority cut off from all but the paused original.
    async fn write_past_a_minority(&mut self, [original, twin]: [Id; 2], key: &Key) -> Result<MissedWrite> {
        let seat = self.await_seat(twin, key, |seat| seat.voting).await?;
        let mut others = self.ring.running();
        others.retain(|&id| id != twin && seat.has_member(self.ring.nodes[id].peer));
        ensure!(others.len() + 1 == self.args.replicas, "the twin's group has changed");
        others.shuffle(&mut self.rng);
        let (minority, voters) = others.split_at(self.args.spare());

        let mut rest = self.ring.running();
        rest.retain(|id| *id != original && !minority.contains(id));
        self.firewall()?.separate(&self.peers(minority), &self.peers(&rest))?;
        let coordinator = self.ring.nodes[voters[0]].client;
        let write = || Request::of([self.load.put(key)]);
        self.load.client().insist_at(coordinator, STEP_TIMEOUT, write).await?;
        let epoch = self.await_seat(twin, key, |_| true).await?.epoch;
        Ok(MissedWrite { minority: minority.to_vec(), rest, epoch })
    }

    async fn question_the_forgetful(&mut self, original: Id, missed: &MissedWrite, key: &Key) -> Result<()> {
        // It needs one of the others to take its seat back, or to learn that it may not.
        let me = self.ring.nodes[original].peer;
        let is_back = |seat: &Seat| seat.epoch > missed.epoch && seat.has_member(me);
        let has_seat = self.await_seat(original, key, is_back).await.is_ok();
        self.firewall()?.separate(&[me], &self.peers(&missed.rest))?;

        let forgetful = [&missed.minority[..], &[original]].concat();
        let began = Instant::now();
        while began.elapsed() < QUESTIONING {
            self.read_through(&forgetful, key).await;
            sleep(POLL).await;
        }
        let state = if has_seat { "back in its seat" } else { "without its seat" };
        self.note(format!("  those that missed {key} were asked for it, with the original {state}"));
        Ok(())
    }

    async fn await_seat(&self, id: Id, key: &Key, is_awaited: impl Fn(&Seat) -> bool) -> Result<Seat> {
        let node = &self.ring.nodes[id];
        let deadline = Instant::now() + STEP_TIMEOUT;
        while Instant::now() < deadline && !node.has_ended() {
            let seat = self.ring.browser.seat(node.client, &self.load.on_the_wire(key)).await;
            if let Some(seat) = seat.ok().filter(&is_awaited) {
                return Ok(seat);
            }
            sleep(KEEN_POLL).await;
        }
        bail!("{node} did not take the seat")
    }

    /// A refusal is as good as the right answer.
    pub async fn read_through(&self, ids: &[Id], key: &Key) {
        let read = async |id: &Id| {
            let mut client = self.load.client();
            client.connect_to(self.ring.nodes[*id].client).await;
            client.call(Request::of([Step::Read(Read::of(Span::key(key)))])).await;
        };
        join_all(ids.iter().map(read)).await;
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

        let node = &self.ring.nodes[ended];
        ensure!(status.code() == Some(ANOTHER_RUN), "{node} ended with {status}");
        let log = node.read_log()?;
        let last_line = log.lines().last().unwrap_or_default();
        let other_address = self.ring.nodes[survivor].peer.to_string();
        for words in LAST_WORDS.into_iter().chain([other_address.as_str()]) {
            ensure!(last_line.contains(words), "the last words of {node} lack \"{words}\": {last_line}");
        }
        self.note(format!("  {node} stopped, and said why"));
        self.ring.nodes[ended].wipe()
    }

    pub fn peers(&self, ids: &[Id]) -> Vec<SocketAddr> {
        ids.iter().map(|id| self.ring.nodes[*id].peer).collect()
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

//! Faults that come with slow disks, or with a load of their own.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use rand::RngExt;
use tokio::task::JoinSet;
use torc_cluster::{Id, retry};

use super::stage::{POLL, RESOLUTION, SERVICE_GAP};
use super::{Stage, hindrance};
use crate::load::keys::MIB;
use crate::load::watchers::watch_for;
use crate::load::{Client, FLOOD, LARGE, Recorder};
use crate::record::{Op, Reply, Request, Span, Txn, Watch};

/// The keys of a flood lie in this many slices, of which each transaction takes three.
const SLICES: usize = 12;

impl Stage<'_> {
    pub fn set_syncs(&self, ids: &[Id], millis: u32) -> Result<()> {
        ids.iter().try_for_each(|id| hindrance::slow_syncs(&self.ring.nodes[*id], millis))
    }

    /// Returns how many milliseconds a sync takes now.
    fn slow_down(&mut self, ids: &[Id]) -> Result<u32> {
        let millis = self.rng.random_range(60..=500);
        self.recorder.note(format_args!("    syncs take {millis} ms"));
        self.set_syncs(ids, millis).map(|()| millis)
    }

    pub async fn slow_syncs(&mut self) -> Result<()> {
        let ids = self.lineup();
        self.slow_down(&ids)?;
        self.ring.kill(&ids[..1]).await?;
        self.wait(0..3000).await?;
        self.ring.start(&ids[..1])?;
        self.wait(8000..12_000).await?;
        // These keys are not contended, since the writers of one key go one after another.
        let (mut client, key) = (self.client_at(&ids[1..]), format!("{FLOOD}slow"));
        let result = client.insist(SERVICE_GAP, |recorder| Op::put(&key, recorder.value(20))).await;
        self.recorder.demand(
            &[12],
            "the ring commits on slow disks while a member catches up",
            result.map(drop),
        );
        self.set_syncs(&ids, 0)
    }

    pub async fn orphans(&mut self) -> Result<()> {
        let ids = self.lineup_at(FLOOD);
        let (survivors, coordinator) = ids.split_at(ids.len() - 1);
        let sync_ms = self.slow_down(&ids)?;
        let (prefix, _writers) = self.flood(coordinator, 2000, sync_ms).await?;
        self.ring.kill(coordinator).await?;
        self.demand_resolution(&prefix, survivors).await;
        self.set_syncs(&ids, 0)?;
        self.ring.start(coordinator)
    }

    /// The ten seconds count from when the managers run again.
    pub async fn orphans_in_blackout(&mut self) -> Result<()> {
        let ids = self.lineup_at(FLOOD);
        let sync_ms = self.slow_down(&ids)?;
        let (prefix, _writers) = self.flood(&ids[..1], 200, sync_ms).await?;
        self.ring.cut_power(&ids).await?;
        self.ring.start(&ids)?;
        let listens = async |id: &Id| {
            let mut client = self.client_at(&[*id]);
            while client.connect().await.is_none() {}
        };
        tokio::time::timeout(self.args.patience, futures_util::future::join_all(ids.iter().map(listens)))
            .await?;
        self.demand_resolution(&prefix, &ids).await;
        self.set_syncs(&ids, 0)
    }

    /// Sends many transactions through one node, and returns while they are in flight.
    /// `count` begin in the last second. A quarter as many more begin over the time of several syncs, so that some are at each
    /// step of a commit however slow the disks are.
    async fn flood(&mut self, through: &[Id], count: usize, sync_ms: u32) -> Result<(String, JoinSet<()>)> {
        let millis = u64::from(6 * sync_ms).max(1000);
        let (prefix, mut client) = (format!("{FLOOD}{}/", self.recorder.serial()), self.client_at(through));
        client.connect().await;
        let mut writers = JoinSet::new();
        for place in 0..count + count / 4 {
            let earliest = if place < count { millis - 1000 } else { 0 };
            let (mut client, prefix) = (client.sibling(), prefix.clone());
            writers.spawn(async move {
                client.rest(earliest..millis).await;
                let number = client.recorder.serial();
                let key = |third| {
                    format!("{prefix}{:02}/{number}", (number as usize + third * SLICES / 3) % SLICES)
                };
                let txn = Txn::of((0..3).map(|third| Op::put(key(third), client.recorder.value(12))));
                client.call_within(RESOLUTION, txn).await;
            });
        }
        self.wait(millis..millis + 100).await?;
        Ok((prefix, writers))
    }

    /// A read of a range waits for every undecided write in it. The keys are then deleted, which shows them unlocked.
    async fn demand_resolution(&self, prefix: &str, through: &[Id]) {
        let began = tokio::time::Instant::now();
        let slices = || (0..SLICES).map(|slice| Span::prefix(&format!("{prefix}{slice:02}/")));
        let insist = async |op: Op, patience| self.client_at(through).insist(patience, |_| op.clone()).await;
        let read = try_join_all(slices().map(|span| insist(Op::read(span), 4 * SERVICE_GAP))).await;
        let (took, keys) =
            (began.elapsed(), read.map(|replies| replies.iter().flat_map(Reply::rows).count()));
        self.recorder
            .note(format_args!("    {} keys were read after {took:.1?}", keys.as_ref().unwrap_or(&0)));
        let is_in_time = keys.is_ok() && took <= RESOLUTION;
        self.recorder.demand_that(
            &[5],
            "a dead coordinator's keys can be read within 10 s",
            is_in_time,
            took,
        );
        let deletes = slices().map(|span| insist(Op::Delete { span, previous: false }, 4 * SERVICE_GAP));
        self.recorder.demand(
            &[5],
            "a dead coordinator's keys can be written",
            try_join_all(deletes).await.map(drop),
        );
    }

    pub async fn large_values(&mut self) -> Result<()> {
        let key = format!("{LARGE}0");
        let victim = &self.lineup_at(&key)[..1];
        self.ring.kill(victim).await?;
        let mut writers = JoinSet::new();
        writers.spawn(overwrite(self.recorder.client(), key));
        self.wait(6000..10_000).await?;
        self.ring.start(victim)
    }

    pub async fn large_lease(&mut self) -> Result<()> {
        let mut client = self.recorder.client();
        let Some(lease) = client.grant(12).await else { return Ok(()) };
        for _ in 0..5 {
            let put = |_| {
                let key = format!("{FLOOD}leased/{}", self.recorder.serial());
                Op::Put { key, value: self.recorder.value(12), lease, previous: false }
            };
            client.call(Txn::of((0..1000).map(put))).await;
        }
        let victim = &self.lineup_at(&format!("{FLOOD}leased/"))[..1];
        self.wait(6000..12_000).await?;
        self.ring.kill(victim).await?;
        let ended = retry(4 * SERVICE_GAP, POLL, async || {
            ensure!(
                client.call(Request::Inspect(lease)).await.is_some_and(|it| !it.succeeded),
                "it is still there"
            );
            Ok(())
        });
        self.recorder.demand(&[45, 47], "a lease with thousands of keys ends", ended.await);
        client.call(Op::read(Span::prefix(&format!("{FLOOD}leased/")))).await;
        self.ring.start(victim)
    }

    pub async fn many_watchers(&mut self) -> Result<()> {
        let (prefix, ids) = (format!("{LARGE}watched/"), self.lineup());
        let (mut client, mut watchers) = (self.client_at(&ids[..1]), JoinSet::new());
        client.connect().await;
        for number in 0..200 {
            let span = Span::new(&prefix, format!("{prefix}z{number}"));
            let watch = Watch { span, fragments: number % 4 == 0, ..Watch::default() };
            let mut client = client.sibling();
            watchers.spawn(async move { watch_for(&mut client, watch, Duration::from_secs(12)).await });
        }
        self.wait(1500..2000).await?;
        let txn = |recorder: &Recorder| {
            Txn::of((0..4).map(|it| Op::put(format!("{prefix}{it}"), recorder.value(MIB))))
        };
        self.recorder.client().insist(SERVICE_GAP, txn).await?;
        self.wait(2000..2001).await?;
        let result = self.ensure_serving(&ids[1..4], SERVICE_GAP).await;
        self.recorder.demand(&[43], "many watchers hold up nobody else", result);
        self.wait(8000..8001).await?;
        let delete = |_: &Recorder| Op::Delete { span: Span::prefix(&prefix), previous: false };
        self.recorder.client().insist(SERVICE_GAP, delete).await.map(drop)
    }
}

async fn overwrite(mut client: Client, key: String) {
    for _ in 0..12 {
        client.call(Op::put(&key, client.recorder.value(4 * MIB))).await;
        client.rest(200..400).await;
    }
}

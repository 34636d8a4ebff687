//! Clients ask for three times what the links between the nodes can carry.
//!
//! The ring must go on serving most of what the links allow, be back to normal soon after, and evict nobody.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep_until};
use torc_cluster::Id;

use super::Stage;
use super::stage::SERVICE_GAP;
use crate::load::watchers::present;
use crate::load::{Client, LARGE, Recorder};
use crate::record::{Op, Read, Revision, Span};

/// The other clients alone would fill much slower links.
const MBIT: u32 = 100;
const KEYS: usize = 48;
const VALUE_BYTES: usize = 256 << 10;
/// A value takes a fiftieth of this to cross a link.
const ON_TIME: Duration = Duration::from_secs(1);
/// So many readers at a node keep its link busy, and queue little.
const PATIENT_READERS: usize = 4;
const TRIAL: Duration = Duration::from_secs(5);
const RUSH: Duration = Duration::from_secs(15);
const RECOVERY: Duration = Duration::from_secs(5);

/// A connection to one node, and keys of which that node has no copy.
struct Reader {
    client: Client,
    keys: Vec<String>,
    /// They have been the same for seconds before this.
    revision: Revision,
}

impl Stage<'_> {
    pub async fn full_links(&mut self) -> Result<()> {
        let prefix = format!("{LARGE}rush{}/", self.recorder.serial());
        let keys = Vec::from_iter((0..KEYS).map(|number| format!("{prefix}{number:02}")));
        let mut client = self.recorder.client();
        for key in &keys {
            client.insist(SERVICE_GAP, |recorder| Op::put(key, recorder.value(VALUE_BYTES))).await?;
        }
        // The keys get segments of their own meanwhile, and those are spread.
        self.wait(8000..8001).await?;
        self.ring.await_whole().await?;
        let ids = self.lineup_at(&prefix);
        let revision = present(&mut client, &Span::prefix(&prefix)).await?;
        let reader = async |id: &Id| {
            let (mut client, mut keys) = (self.client_at(&[*id]), keys.clone());
            keys.retain(|key| !self.ring.members_at(key.as_bytes()).contains(id));
            client.connect().await;
            Reader { client, keys, revision }
        };
        let mut readers = join_all(ids.iter().map(reader)).await;
        readers.sort_by_key(|reader| std::cmp::Reverse(reader.keys.len()));
        readers.truncate(3);

        self.firewall.throttle(&self.peers(&ids), MBIT)?;
        let evictions = self.evictions(&ids).await?;
        let capacity = capacity(&readers).await;
        let rush = offer(&readers, 3.0 * capacity, RUSH).await;
        drop(offer(&readers, capacity / 3.0, RECOVERY).await);
        let after = offer(&readers, capacity / 3.0, TRIAL).await;
        let (rush, after) = (3.0 * rush.await, after.await);
        let evicted = self.evictions(&ids).await? - evictions;
        self.firewall.unthrottle()?;

        let recorder = &self.recorder;
        recorder.note(format_args!(
            "    the links carry {capacity:.0} reads a second, and {:.0}% of that was on time in the rush; {:.0}% were after it",
            100.0 * rush,
            100.0 * after
        ));
        let share = capacity * (8 * VALUE_BYTES) as f64 / (readers.len() as f64 * f64::from(MBIT) * 1e6);
        recorder.demand_that(&[], "before a rush, reads get a third of the links", share >= 1.0 / 3.0, share);
        recorder.demand_that(
            &[24],
            "in a rush, 80% of what the links carry is served on time",
            rush >= 0.8,
            rush,
        );
        recorder.demand_that(&[24], "the ring is back to normal 5 s after a rush", after >= 0.95, after);
        if self.args.suspect_rate == 0.0 {
            recorder.demand_that(&[24], "full links get no live node evicted", evicted == 0, evicted);
        } else {
            recorder.note(format_args!(
                "    {evicted} evictions, which only --suspect-rate=0 lays at the links' door"
            ));
        }
        let delete = |_: &Recorder| Op::Delete { span: Span::prefix(&prefix), previous: false };
        client.insist(self.args.patience, delete).await.map(drop)
    }

    async fn evictions(&self, ids: &[Id]) -> Result<u64> {
        let pages =
            try_join_all(self.endpoints(ids).into_iter().map(|it| self.ring.browser.events(it))).await?;
        Ok(pages.into_iter().flatten().filter(|(event, _)| event == "evicted_alive").map(|it| it.1).sum())
    }
}

impl Reader {
    /// Returns whether it was answered on time.
    fn read(&self, number: usize) -> impl Future<Output = bool> + use<> {
        let (mut client, span) = (self.client.sibling(), Span::key(&self.keys[number % self.keys.len()]));
        // Reads of one key at one revision would share an answer, and so spare the link.
        let revision = self.revision - (client.recorder.serial() % 1_000_000).cast_signed();
        async move {
            let began = Instant::now();
            client.call(Op::Read(Read { span, revision, ..Read::default() })).await.is_some()
                && began.elapsed() <= ON_TIME
        }
    }
}

/// The reads a second of clients that wait for each answer. It is measured, since the other clients use the links too.
async fn capacity(readers: &[Reader]) -> f64 {
    let began = Instant::now();
    let read = async |reader: &Reader, first: usize| {
        let mut served = 0;
        for number in (first..).step_by(PATIENT_READERS).take_while(|_| began.elapsed() < TRIAL) {
            served += u32::from(reader.read(number).await);
        }
        served
    };
    let all = readers.iter().flat_map(|reader| (0..PATIENT_READERS).map(|first| read(reader, first)));
    f64::from(join_all(all).await.into_iter().sum::<u32>()) / began.elapsed().as_secs_f64()
}

/// Sends `rate` reads a second, whatever becomes of them. The result waits for the last ones, and gives the share on time.
async fn offer(readers: &[Reader], rate: f64, length: Duration) -> impl Future<Output = f64> + use<> {
    let (began, count) = (Instant::now(), (rate * length.as_secs_f64()).max(1.0) as usize);
    let mut reads = Vec::new();
    for number in 0..count {
        sleep_until(began + length.mul_f64(number as f64 / count as f64)).await;
        reads.push(tokio::spawn(readers[number % readers.len()].read(number / readers.len())));
    }
    async move { join_all(reads).await.into_iter().flatten().filter(|it| *it).count() as f64 / count as f64 }
}

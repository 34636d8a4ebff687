//! Samples what each node uses, by the kernel's count and by the node's own metrics.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use serde::Serialize;
use tokio::time::timeout;
use torc_cluster::Id;
use torc_cluster::donors::Usage;
use torc_tls::{Connector, Visit};

use super::fleet::Fleet;

const SCRAPE_TIMEOUT: Duration = Duration::from_millis(500);
const NODES_PER_SECOND: u64 = 30;

pub struct Measure {
    /// Its key in the JSON.
    pub name: &'static str,
    pub label: &'static str,
    /// A total is reported by the second.
    is_total: bool,
    read: Reader,
}

type Reader = fn(&Usage, &Metrics) -> Option<f64>;

const fn rate(name: &'static str, label: &'static str, read: Reader) -> Measure {
    Measure { name, label, is_total: true, read }
}

const fn level(name: &'static str, label: &'static str, read: Reader) -> Measure {
    Measure { name, label, is_total: false, read }
}

const MB: f64 = 1e6;
const MBIT: f64 = MB / 8.0;

pub const MEASURES: [Measure; 20] = [
    rate("cpu_percent", "CPU, % of a core", |it, _| Some(100.0 * it.cpu_seconds)),
    rate("waiting_percent", "waiting for a core, %", |it, _| Some(100.0 * it.waited_seconds)),
    rate("sent_mbit", "sent, Mbit/s", |it, _| Some(it.bytes_sent as f64 / MBIT)),
    rate("received_mbit", "received, Mbit/s", |it, _| Some(it.bytes_received as f64 / MBIT)),
    rate("packets", "packets/s, both ways", |it, _| Some((it.packets_sent + it.packets_received) as f64)),
    rate("syncs", "syncs/s", |_, it| it.get("torc_disk_sync_seconds_count")),
    rate("slow_syncs", "syncs/s over 50 ms", |_, it| {
        Some(it.get("torc_disk_sync_seconds_count")? - it.get("torc_disk_sync_seconds_bucket{le=\"0.05\"}")?)
    }),
    rate("disk_reads", "disk reads/s", |it, _| Some(it.disk_reads as f64)),
    rate("disk_writes", "disk writes/s", |it, _| Some(it.disk_writes as f64)),
    rate("written_mb", "written, MB/s", |it, _| Some(it.bytes_written as f64 / MB)),
    rate("wal_mb", "to the WAL, MB/s", |_, it| Some(it.get("torc_wal_written_bytes_total")? / MB)),
    rate("committed_mb", "committed, MB/s", |_, it| Some(it.event("bytes_committed")? / MB)),
    rate("copied_mbit", "copied, Mbit/s", |_, it| Some(it.event("bytes_copied")? / MBIT)),
    rate("copies_sent_mbit", "copies sent, Mbit/s", |_, it| {
        Some(it.get("torc_copy_bytes_sent_total")? / MBIT)
    }),
    level("memory_mb", "memory, MB", |it, _| Some(it.resident_bytes as f64 / MB)),
    level("data_mb", "data, MB", |_, it| Some(it.get("torc_stored_bytes")? / MB)),
    level("folder_mb", "folder, MB", |_, it| Some(it.get("torc_disk_used_bytes")? / MB)),
    level("to_compact_mb", "to compact, MB", |_, it| Some(it.get("torc_pending_compaction_bytes")? / MB)),
    level("segments", "segments", |_, it| it.get("torc_segments")),
    level("work", "work/s, as it counts", |_, it| it.get("torc_work_per_second")),
];

/// A node's /metrics, by name and labels.
#[derive(Default)]
pub struct Metrics(HashMap<String, f64>);

impl Metrics {
    pub fn parse(page: &str) -> Self {
        let samples =
            page.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
        Self(samples.filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?))).collect())
    }

    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.get(name).copied()
    }

    pub fn event(&self, name: &str) -> Option<f64> {
        self.get(&event(name))
    }
}

pub fn event(name: &str) -> String {
    format!("torc_events_total{{event=\"{name}\"}}")
}

/// One number of one node, through the day.
#[derive(Default)]
struct Series {
    last: Option<(Instant, f64)>,
    /// Of the rate or the level, over `seconds`.
    integral: f64,
    seconds: f64,
    peak: f64,
}

impl Series {
    /// Returns the level, or the rate since the last reading. A total that has fallen has begun anew.
    fn record(&mut self, now: Instant, reading: f64, is_total: bool) -> Option<f64> {
        let (then, before) = self.last.replace((now, reading))?;
        let seconds = (now - then).as_secs_f64();
        let value = if is_total {
            (reading - if reading < before { 0.0 } else { before }) / seconds
        } else {
            reading
        };
        (self.integral, self.seconds, self.peak) =
            (self.integral + value * seconds, self.seconds + seconds, self.peak.max(value));
        Some(value)
    }
}

#[derive(Clone, Copy, Serialize)]
pub struct Spread {
    pub mean: f64,
    pub busiest: f64,
}

#[derive(Serialize)]
pub struct Sample {
    pub second: f64,
    #[serde(flatten)]
    pub measures: BTreeMap<&'static str, Spread>,
}

/// One measure over the whole day. Each node counts for the time that it ran.
#[derive(Serialize)]
pub struct Figure {
    #[serde(flatten)]
    pub spread: Spread,
    pub busiest_node: String,
    /// The highest single sample of any node.
    pub peak: f64,
    /// Over all nodes and seconds.
    pub integral: f64,
}

pub struct Meter {
    connector: Connector,
    /// Kept open, since a handshake each time would cost the nodes more than the page.
    visits: HashMap<Id, Visit>,
    series: BTreeMap<(&'static str, Id), Series>,
    counters: BTreeMap<(String, Id), Series>,
    due: Duration,
    pub timeline: Vec<Sample>,
}

impl Meter {
    pub fn new(connector: Connector) -> Self {
        let (visits, series, counters, due, timeline) = Default::default();
        Self { connector, visits, series, counters, due, timeline }
    }

    /// Every second, or less often in a large ring.
    pub async fn sample_if_due(&mut self, fleet: &Fleet, elapsed: Duration) {
        if elapsed >= self.due {
            self.sample(fleet, elapsed).await;
        }
    }

    pub async fn sample(&mut self, fleet: &Fleet, elapsed: Duration) {
        let running = fleet.ring.running();
        self.due = Duration::from_secs(elapsed.as_secs() + (running.len() as u64).div_ceil(NODES_PER_SECOND));
        let mut visits = std::mem::take(&mut self.visits);
        let connector = &self.connector;
        let read = async |id: Id, visit: Option<Visit>| {
            let scrape = async {
                let mut visit = match visit {
                    Some(visit) => visit,
                    None => connector.visit(fleet.client(id)).await.ok()?,
                };
                let page = visit.get("/metrics").await.ok()?;
                Some((Metrics::parse(str::from_utf8(&page).ok()?), visit))
            };
            let (metrics, visit) = timeout(SCRAPE_TIMEOUT, scrape).await.ok().flatten().unzip();
            Some((
                id,
                Instant::now(),
                fleet.donors.usage(&fleet.ring.nodes[id]).ok()?,
                metrics.unwrap_or_default(),
                visit,
            ))
        };
        let readings = join_all(running.into_iter().map(|id| read(id, visits.remove(&id)))).await;

        let mut values = BTreeMap::<_, Vec<f64>>::new();
        for (id, now, usage, metrics, visit) in readings.into_iter().flatten() {
            self.visits.extend(visit.map(|visit| (id, visit)));
            for Measure { name, is_total, read, .. } in MEASURES {
                let Some(reading) = read(&usage, &metrics) else { continue };
                let value = self.series.entry((name, id)).or_default().record(now, reading, is_total);
                values.entry(name).or_default().extend(value);
            }
            for (name, reading) in metrics.0.into_iter().filter(|(name, _)| name.contains("_total")) {
                self.counters.entry((name, id)).or_default().record(now, reading, true);
            }
        }
        let spread = |values: &[f64]| {
            Some(Spread {
                busiest: values.iter().copied().reduce(f64::max)?,
                mean: values.iter().sum::<f64>() / values.len() as f64,
            })
        };
        let measures =
            values.into_iter().filter_map(|(name, values)| Some((name, spread(&values)?))).collect();
        self.timeline.push(Sample { second: elapsed.as_secs_f64(), measures });
    }

    pub fn last(&self, name: &'static str, id: Id) -> Option<f64> {
        Some(self.series.get(&(name, id))?.last?.1)
    }

    pub fn figures(&self, fleet: &Fleet) -> BTreeMap<&'static str, Figure> {
        let figure = |name| {
            let nodes = self.series.range((name, 0)..(name, Id::MAX)).filter(|(_, it)| it.seconds > 0.0);
            let means = nodes.clone().map(|(&(_, id), it)| (it.integral / it.seconds, id));
            let (busiest, id) = means.max_by(|a, b| a.0.total_cmp(&b.0))?;
            let [integral, seconds, peak] = nodes.fold([0.0; 3], |[integral, seconds, peak], (_, it)| {
                [integral + it.integral, seconds + it.seconds, it.peak.max(peak)]
            });
            let spread = Spread { mean: integral / seconds, busiest };
            Some((name, Figure { spread, busiest_node: fleet.ring.nodes[id].to_string(), peak, integral }))
        };
        MEASURES.iter().filter_map(|measure| figure(measure.name)).collect()
    }

    /// By how much each of the nodes' counters has risen, over all of them.
    pub fn counters(&self) -> BTreeMap<String, u64> {
        let mut sums = BTreeMap::new();
        for ((name, _), series) in self.counters.iter().filter(|(_, series)| series.integral >= 0.5) {
            *sums.entry(name.clone()).or_default() += series.integral.round() as u64;
        }
        sums
    }
}

/// The ticks that the cores of this program have spent: in all, idle, and held back by a hypervisor.
pub fn core_ticks() -> Result<[f64; 3]> {
    let own = rustix::thread::sched_getaffinity(None)?;
    let mut sums = [0.0; 3];
    for line in fs::read_to_string("/proc/stat")?.lines() {
        let mut words = line.split(' ');
        if words
            .next()
            .and_then(|name| name.strip_prefix("cpu")?.parse().ok())
            .is_some_and(|core| own.is_set(core))
        {
            let ticks = words.take(8).map(str::parse).collect::<Result<Vec<f64>, _>>()?;
            sums = [sums[0] + ticks.iter().sum::<f64>(), sums[1] + ticks[3] + ticks[4], sums[2] + ticks[7]];
        }
    }
    Ok(sums)
}

#[test]
fn a_total_that_falls_has_begun_anew() {
    let (start, mut series) = (Instant::now(), Series::default());
    let readings = [(0, 100.0), (2, 110.0), (3, 2.0)];
    let rates =
        readings.map(|(second, total)| series.record(start + Duration::from_secs(second), total, true));
    assert_eq!((rates, series.integral, series.peak), ([None, Some(5.0), Some(2.0)], 12.0, 5.0));
}

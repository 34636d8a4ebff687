//! The command line of `torc bench`.

use std::num::NonZero;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};
use torc_workload::{CounterWrite, Habits, Shape, Share};

use crate::check::Counters;
use crate::client::{Address, Endpoints};

/// This keeps a thread a third busy. One that is near its limit reads answers late, and the store would get the blame.
const RATE_PER_THREAD: u32 = 10_000;
/// Requests to so many nodes share no packets, and where those run beside it a thread gets only part of a core.
const NODES_PER_THREAD: usize = 128;
const LEAST_IN_FLIGHT: usize = 20_000;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Client addresses of the nodes
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',', default_value = "127.0.0.1:2379")]
    pub endpoints: Vec<Address>,
    /// A file of client addresses, one a line, which is read again every second
    #[arg(long, value_name = "FILE", conflicts_with = "endpoints")]
    pub endpoints_file: Option<PathBuf>,
    /// A file of further client addresses, whose CPU time is counted, as of the nodes behind a gateway
    #[arg(long, value_name = "FILE")]
    pub cpu_of: Option<PathBuf>,
    /// Operations offered a second, of all kinds and by all shares together (peak is 85000)
    #[arg(long, default_value_t = 2_000, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Changes of the rate, counted from the end of the warm-up, as in 20=255000,40=85000
    #[arg(long, value_name = "TIME=RATE,...", value_delimiter = ',', value_parser = parse_change)]
    pub rate_from: Vec<(Duration, u32)>,
    /// When --hot-reads, --hot-edits and the story of --news apply, counted in the same way [default: always]
    #[arg(long, value_names = ["FROM", "TO"], num_args = 2, value_parser = parse_duration)]
    pub hot_between: Vec<Duration>,
    /// How long to measure: seconds, or with a unit as in 5m
    #[arg(long, default_value = "30", value_parser = parse_span)]
    pub duration: Duration,
    /// Traffic before the measurement, checked but not timed
    #[arg(long, default_value = "0", value_parser = parse_duration)]
    pub warm_up: Duration,
    /// Decides the data and the traffic [default: a random one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// How long to wait for the answer to one request
    #[arg(long, default_value = "10", value_parser = parse_span)]
    pub timeout: Duration,
    /// Operations that may be in flight; more are shed, and missed [default: a second's worth, or 20000]
    #[arg(long)]
    pub max_in_flight: Option<NonZero<usize>>,
    /// Client threads, each with its own part of the nodes [default: enough for the rate and the nodes]
    #[arg(long)]
    pub threads: Option<NonZero<usize>>,
    /// Requests in flight while loading and auditing [default: two for each endpoint, from 32 to 96]
    #[arg(long)]
    pub bulk_requests: Option<NonZero<usize>>,
    /// The percentage of the articles whose every key the audit reads back. Of the others, it reads each edited body
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u32).range(..=100))]
    pub audit_percent: u32,
    // Loads as an ordinary client would, into a range that nobody has split. It is off because that takes several times as
    // long. Turn it on to test how the ring keeps up with such a client. See journal/decisions/bulk-load.md.
    /// Load by ordinary transactions, as etcd is loaded, and not by bulk files
    #[arg(long)]
    pub load_by_puts: bool,
    /// Plan the segments of a bulk load at this size, so that little data makes as many as a full site does
    #[arg(long, value_name = "N", conflicts_with = "load_by_puts", value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    pub plan_kib: Option<u64>,
    // This and the next flag measure the delay of watches and what they cost the site. They are off because
    // watchers add load. Set them after a change to watches. At 5,000 edits a second, 1,000 watchers of
    // recent changes had a median delay of 109 ms. See journal/decisions/watches.md.
    /// Watchers of recent changes, by all shares together. Each has a connection to a random node
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u32).range(..=100_000))]
    pub watch_recent: u32,
    /// Watchers of the whole site, likewise
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u32).range(..=100_000))]
    pub watch_everything: u32,
    /// A bulk job that runs beside the traffic, as fast as it is allowed to. Give it to only one of the shares
    #[arg(long, value_enum)]
    pub job: Option<Job>,
    #[command(flatten, next_help_heading = "Data")]
    pub shape: Shape,
    #[command(flatten, next_help_heading = "Traffic")]
    pub habits: Habits,
    /// How many keys each of `put`, `add` and `next` is spread over. All shares write the same ones
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=1024))]
    pub counters: u32,
    /// Every edit also writes a counter, in the same transaction
    #[arg(long, value_enum, value_name = "HOW")]
    pub count_edits: Option<CounterWrite>,
    #[command(flatten, next_help_heading = "Several runs or processes on one data set")]
    pub sharing: Sharing,
    #[command(flatten, next_help_heading = "Reports")]
    pub output: Output,
    #[command(flatten)]
    pub certificates: torc_tls::Flags,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Job {
    /// Write new keys in their order, beside the site's, and read them back at the end
    Import,
    /// Read the whole site again and again, each page as it is now
    Crawl,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Sharing {
    /// Keep the keys under NAME/. All who use it must give the same seed and data flags [default: a new name]
    #[arg(long, value_name = "NAME", requires = "seed")]
    pub data_set: Option<String>,
    /// Be one of N processes: load an Nth of the keys, edit and audit an Nth of the articles, read all, offer an Nth of the rate
    #[arg(long, value_name = "I/N", default_value = "1/1", requires = "data_set")]
    pub share: Share,
    /// Without `load`, carry on from what earlier runs have left
    #[arg(long, value_delimiter = ',', default_value = "load,traffic,audit")]
    pub phases: Vec<Phase>,
    /// When to begin the warm-up, in seconds since 1970, so that the shares' timelines agree [default: at once]
    #[arg(long, value_name = "UNIX_TIME")]
    pub start_at: Option<u32>,
    /// When the traffic is ready to start, print `ready` and read that time from the standard input
    #[arg(long, conflicts_with = "start_at")]
    pub await_start: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Phase {
    Load,
    Traffic,
    Audit,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Output {
    // This and the next two flags keep details that the printed report leaves out. They are off so that a run
    // writes no file unasked. Give them to plot a run or to explain its misses. The gain was not measured,
    // and they have no journal entry.
    /// Also write the report to FILE as JSON, with a timeline
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Write the counts of every second, endpoint and operation to FILE
    #[arg(long, value_name = "FILE")]
    pub csv: Option<PathBuf>,
    /// Write a line of CSV for each missed operation to FILE, with its time, endpoint and cause
    #[arg(long, value_name = "FILE")]
    pub misses: Option<PathBuf>,
    // Tells the misses at nodes that a trial has struck from those at the others. It is off because only the
    // trial's script knows those nodes. Give it in a trial that kills or pauses some. The gain was not
    // measured. No journal entry is about this flag; journal/decisions/vanishing-nodes.md is about such trials.
    /// A file, read when the traffic ends, of the endpoints that were killed or paused; they are counted apart
    #[arg(long, value_name = "FILE")]
    pub set_apart: Option<PathBuf>,
    /// Send nothing, and add up the JSON reports of a run's shares
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["csv", "misses", "set_apart"])]
    pub merge: Vec<PathBuf>,
}

impl Args {
    /// What no single flag's parser can see.
    pub(crate) fn check(&self) -> Result<()> {
        let Sharing { data_set, share, .. } = &self.sharing;
        ensure!(self.shape.articles >= share.count(), "there are more shares than articles");
        ensure!(self.shape.bots || !self.habits.needs_bots(), "busy, bot and purge need --bots");
        ensure!(self.has(Phase::Load) || data_set.is_some(), "without the load phase, give --data-set");
        ensure!(
            share.count() == 1 || !(self.has(Phase::Load) && self.has_more_than_load()),
            "every share must be loaded before any traffic or audit: run all with --phases load, then with --phases traffic,audit"
        );
        Ok(())
    }

    pub(crate) fn has(&self, phase: Phase) -> bool {
        self.sharing.phases.contains(&phase)
    }

    /// They lie beside the data set `name`.
    pub(crate) fn counters(&self, name: &str) -> Counters {
        let mut kinds = CounterWrite::value_variants().to_vec();
        kinds.retain(|&it| self.count_edits == Some(it) || self.habits.mix[it.kind() as usize] > 0);
        let each = if self.has(Phase::Traffic) { self.counters } else { 0 };
        Counters::new(&format!("{name}.counters/"), &kinds, each, self.count_edits.filter(|_| each > 0))
    }

    pub(crate) fn has_more_than_load(&self) -> bool {
        self.has(Phase::Traffic) || self.has(Phase::Audit)
    }

    pub(crate) fn endpoints(&self) -> Endpoints {
        self.endpoints_file
            .clone()
            .map_or_else(|| Endpoints::Fixed(self.endpoints.clone()), |path| self.endpoints_in(path))
    }

    pub(crate) fn endpoints_in(&self, path: PathBuf) -> Endpoints {
        Endpoints::File { path, has_tls: self.certificates.cert.is_some() }
    }

    /// What this process offers a second, `elapsed` after the warm-up or else during it.
    pub(crate) fn own_rate(&self, elapsed: Option<Duration>) -> f64 {
        let change = self.rate_from.iter().filter(|&&(from, _)| Some(from) <= elapsed).max();
        f64::from(change.map_or(self.rate, |&(_, rate)| rate)) / f64::from(self.sharing.share.count())
    }

    /// For what is `due`, the time since the warm-up began, unless no article is hot then.
    pub(crate) fn heat(&self, start: Instant, due: Instant) -> Option<Duration> {
        let elapsed = due.checked_duration_since(start);
        let mut spans = self.hot_between.chunks_exact(2).map(|span| Some(span[0])..Some(span[1]));
        let is_hot = self.hot_between.is_empty() || spans.any(|span| span.contains(&elapsed));
        is_hot.then(|| due + self.warm_up - start)
    }

    pub(crate) fn threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let for_rate = self.highest_own_rate().div_ceil(RATE_PER_THREAD) as usize;
        let for_nodes = self.endpoints().list().map_or(0, |nodes| nodes.len() / NODES_PER_THREAD);
        self.threads.map_or(cores.min(for_rate.max(for_nodes)), NonZero::get)
    }

    pub(crate) fn max_in_flight(&self) -> usize {
        self.max_in_flight.map_or(LEAST_IN_FLIGHT.max(self.highest_own_rate() as usize), NonZero::get)
    }

    fn highest_own_rate(&self) -> u32 {
        let highest = self.rate_from.iter().map(|&(_, rate)| rate).fold(self.rate, u32::max);
        highest.div_ceil(self.sharing.share.count())
    }
}

fn parse_change(text: &str) -> Result<(Duration, u32)> {
    let (from, rate) = text.split_once('=').context("it must be TIME=RATE")?;
    Ok((parse_duration(from)?, rate.parse::<NonZero<u32>>()?.get()))
}

fn parse_duration(text: &str) -> Result<Duration> {
    const WEEK: Duration = Duration::from_hours(7 * 24);
    let duration = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(text)?,
    };
    ensure!(duration <= WEEK, "it must be at most a week");
    Ok(duration)
}

pub(crate) fn parse_span(text: &str) -> Result<Duration> {
    let duration = parse_duration(text)?;
    ensure!(!duration.is_zero(), "it must be more than zero");
    Ok(duration)
}

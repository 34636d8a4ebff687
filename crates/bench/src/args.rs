//! The command line of `torc bench`.

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;

use crate::client::{Address, Endpoints};

/// What one thread offers with plenty of time to spare.
const RATE_PER_THREAD: u32 = 8_000;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Client addresses of the nodes
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',', default_value = "127.0.0.1:2379")]
    pub endpoints: Vec<Address>,
    /// A file of client addresses, one a line, which is read again every second
    #[arg(long, value_name = "FILE", conflicts_with = "endpoints")]
    pub endpoints_file: Option<PathBuf>,
    /// Operations offered a second, of all kinds together (peak is 85000)
    #[arg(long, default_value_t = 2_000, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// How long to measure: seconds, or with a unit as in 5m
    #[arg(long, default_value = "30", value_parser = parse_span)]
    pub duration: Duration,
    /// Traffic before the measurement, checked but not timed
    #[arg(long, default_value = "0", value_parser = parse_duration)]
    pub warm_up: Duration,
    /// Articles to load (at least 200000 for a figure worth reporting)
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(1..))]
    pub articles: u32,
    /// Decides the data and the traffic [default: a random one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// How long to wait for the answer to one request
    #[arg(long, default_value = "10", value_parser = parse_span)]
    pub timeout: Duration,
    /// Operations that may be in flight; what arrives beyond them is shed, and missed
    #[arg(long, default_value = "20000")]
    pub max_in_flight: NonZero<usize>,
    /// Client threads, each with its own connections [default: enough for the rate]
    #[arg(long)]
    pub threads: Option<NonZero<usize>>,
    /// Also write the report to FILE as JSON, with a timeline
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    #[command(flatten)]
    pub certificates: torc_tls::Flags,
}

impl Args {
    pub(crate) fn endpoints(&self) -> Endpoints {
        self.endpoints_file.clone().map_or_else(|| Endpoints::Fixed(self.endpoints.clone()), Endpoints::File)
    }

    pub(crate) fn threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        self.threads.map_or(cores.min(self.rate.div_ceil(RATE_PER_THREAD) as usize), NonZero::get)
    }
}

fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    const WEEK: Duration = Duration::from_hours(7 * 24);
    let duration = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(text)?,
    };
    anyhow::ensure!(duration <= WEEK, "it must be at most a week");
    Ok(duration)
}

fn parse_span(text: &str) -> anyhow::Result<Duration> {
    let duration = parse_duration(text)?;
    anyhow::ensure!(!duration.is_zero(), "it must be more than zero");
    Ok(duration)
}

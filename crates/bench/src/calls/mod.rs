//! `torc bench-calls`: how long each kind of call takes for clients that wait for every answer, in several stores side
//! by side. `scripts/calls` starts the stores for it.

mod caller;
mod client;

use std::io::{Write, stdout};
use std::num::NonZero;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures_util::future::try_join_all;
use itertools::{Itertools, iproduct};
use tokio::task::LocalSet;
use tokio::time::timeout;
use torc_tls::Connector;

use crate::args::parse_span;
use crate::client::{Address, raise_open_file_limit, read_addresses};
use caller::Form;
use client::{Case, Client, Kind};

/// How long any one step of a client may take.
const PATIENCE: Duration = Duration::from_secs(60);
const CLIENTS_PER_THREAD: usize = 8;

#[derive(Clone, Debug, clap::Args)]
#[command(
    after_help = "A cell has the median wait of one client in ms, and then the calls a second of the crowd. Both are the \
    medians of the runs, which go through the stores in turn."
)]
pub struct Args {
    /// A column of the table: its heading, and a file of client addresses
    #[arg(value_name = "NAME=FILE", required = true, value_parser = parse_store)]
    stores: Vec<(String, String)>,
    /// The calls to time [default: all]
    #[arg(long, value_enum, value_name = "CALL,...", value_delimiter = ',')]
    calls: Vec<Kind>,
    /// The forms of the API to use
    #[arg(long, value_enum, value_name = "FORM,...", value_delimiter = ',', default_value = "grpc")]
    forms: Vec<Form>,
    /// The sizes of the values
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "256")]
    #[arg(value_parser = clap::value_parser!(u32).range(..=1 << 20))]
    value_bytes: Vec<u32>,
    /// How many clients the crowd has, each with a connection of its own
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..=4096))]
    clients: u16,
    /// How long each figure is measured in each run, after a warm-up of half that time
    #[arg(long, default_value = "1", value_parser = parse_span)]
    duration: Duration,
    /// How often each figure is measured
    #[arg(long, value_name = "N", default_value = "3")]
    runs: NonZero<u8>,
    #[command(flatten)]
    certificates: torc_tls::Flags,
}

fn parse_store(text: &str) -> Result<(String, String)> {
    let (name, file) = text.split_once('=').context("it must be NAME=FILE")?;
    Ok((name.into(), file.into()))
}

/// Prints a table in Markdown, row by row. It fails at the first error or wrong answer.
pub fn run(args: Args) -> Result<()> {
    raise_open_file_limit();
    let connector = args.certificates.connector()?;
    let store = |(name, file): &(String, String)| {
        let endpoints = read_addresses(file.as_ref(), connector.scheme() == "https")?;
        anyhow::ensure!(!endpoints.is_empty(), "{file} has no endpoints");
        Ok(Store { name: name.clone(), endpoints, connector: connector.clone() })
    };
    let stores: Vec<_> = args.stores.iter().map(store).try_collect()?;
    let kinds = if args.calls.is_empty() { Kind::value_variants() } else { &args.calls };
    let names = stores.iter().map(|store| &store.name).join(" | ");
    writeln!(stdout(), "| call | form | bytes | {names} |\n|---|---|--:|{}", "--:|".repeat(stores.len()))?;
    for (&form, (place, &bytes), &kind) in iproduct!(&args.forms, args.value_bytes.iter().enumerate(), kinds)
    {
        if kind.has_values() || place == 0 {
            let case = Case { kind, form, value_bytes: if kind.has_values() { bytes as usize } else { 0 } };
            writeln!(
                stdout(),
                "| {kind} | {form} | {} | {} |",
                case.value_bytes,
                row(&args, &stores, case)?
            )?;
        }
    }
    Ok(())
}

fn row(args: &Args, stores: &[Store], case: Case) -> Result<String> {
    let mut cells = vec![(Vec::new(), Vec::new()); stores.len()];
    for _ in 0..args.runs.get() {
        for (store, (waits, counts)) in stores.iter().zip(&mut cells) {
            let context = || format!("{} fails at {} through {}", store.name, case.kind, case.form);
            waits.push(median(&mut store.time_one_client(case, args.duration).with_context(context)?));
            counts.push(store.time_crowd(case, args.clients.into(), args.duration).with_context(context)?);
        }
    }
    let cell = |(waits, counts): &mut (Vec<Duration>, Vec<usize>)| {
        let rate = median(counts) as f64 / args.duration.as_secs_f64();
        format!("{:.2}; {rate:.0}", median(waits).as_secs_f64() * 1e3)
    };
    Ok(cells.iter_mut().map(cell).join(" | "))
}

fn median<T: Copy + Ord>(figures: &mut [T]) -> T {
    *figures.select_nth_unstable(figures.len() / 2).1
}

struct Store {
    name: String,
    endpoints: Vec<Address>,
    connector: Connector,
}

impl Store {
    /// It visits each endpoint in turn, and so meets etcd's leader as often as any client would.
    fn time_one_client(&self, case: Case, duration: Duration) -> Result<Vec<Duration>> {
        let stay = duration / self.endpoints.len() as u32;
        let visit = |number| {
            let mut lone = Group::prepare(self, case, number..number + 1)?;
            let waits = lone.time(Instant::now(), stay)?;
            lone.tidy_up().map(|()| waits)
        };
        (0..self.endpoints.len()).map(visit).flatten_ok().collect()
    }

    /// Gives the number of calls.
    fn time_crowd(&self, case: Case, clients: usize, duration: Duration) -> Result<usize> {
        let numbers =
            (0..clients).step_by(CLIENTS_PER_THREAD).map(|it| it..clients.min(it + CLIENTS_PER_THREAD));
        let numbers = Vec::from_iter(numbers);
        let barrier = std::sync::Barrier::new(numbers.len());
        let work = |numbers| {
            // Each waits for the others even if it has failed.
            let group = Group::prepare(self, case, numbers);
            barrier.wait();
            let timed = group.and_then(|mut group| Ok((group.time(Instant::now(), duration)?, group)));
            barrier.wait();
            let (waits, group) = timed?;
            group.tidy_up().map(|()| waits.len())
        };
        thread::scope(|scope| {
            let threads = Vec::from_iter(numbers.into_iter().map(|it| scope.spawn(|| work(it))));
            threads.into_iter().map(|thread| thread.join().expect("no client panics")).sum()
        })
    }
}

/// The clients of one thread.
struct Group {
    clients: Vec<Client>,
    tasks: LocalSet,
    runtime: tokio::runtime::Runtime,
}

impl Group {
    fn prepare(store: &Store, case: Case, numbers: std::ops::Range<usize>) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let tasks = LocalSet::new();
        let endpoint = |number: usize| &store.endpoints[number % store.endpoints.len()];
        let prepare =
            |it| patiently(Client::prepare(&store.connector, [endpoint(it), endpoint(it + 1)], case));
        let clients = tasks.block_on(&runtime, try_join_all(numbers.map(prepare)))?;
        Ok(Self { clients, tasks, runtime })
    }

    /// Gives the waits of the calls that have ended after the warm-up and in time. Each client has at least one.
    fn time(&mut self, start: Instant, duration: Duration) -> Result<Vec<Duration>> {
        let (from, until) = (start + duration / 2, start + duration * 3 / 2);
        let repeat = async |client: &mut Client| {
            let mut waits = Vec::new();
            loop {
                let began = Instant::now();
                patiently(client.step()).await?;
                let ended = Instant::now();
                if (from..until).contains(&ended) || ended >= until && waits.is_empty() {
                    waits.push(ended - began);
                }
                if ended >= until {
                    return anyhow::Ok(waits);
                }
            }
        };
        Ok(self.tasks.block_on(&self.runtime, try_join_all(self.clients.iter_mut().map(repeat)))?.concat())
    }

    fn tidy_up(self) -> Result<()> {
        let tidying = self.clients.into_iter().map(|client| patiently(client.tidy_up()));
        self.tasks.block_on(&self.runtime, try_join_all(tidying)).map(drop)
    }
}

async fn patiently<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(PATIENCE, step).await.context("no answer in time")?
}

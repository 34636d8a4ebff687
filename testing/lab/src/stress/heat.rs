//! Even reads, and a hot place on top of them. The load is open-loop, and timed from when it was due.

use std::pin::pin;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use clap::value_parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::prelude::*;

use super::store::{Node, Store};
use super::table::Table;

const REPLICAS: u64 = 5;
/// How many times the usual load the replicas of a hot range or tail get.
const HEAT: u64 = 20;
/// A read asks so many replicas, and a write costs each replica as much as so many reads.
const MAJORITY: u64 = 3;
const READS_PER_WRITE: u64 = 5;
const READ_WITHIN: Duration = Duration::from_millis(90);
const WRITE_WITHIN: Duration = Duration::from_millis(350);
const MAX_IN_FLIGHT: usize = 20_000;

#[derive(Debug, clap::Args)]
pub struct Args {
    place: Place,
    /// Even reads a second
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u64).range(1..=1_000_000))]
    rate: u64,
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=1_000_000))]
    seconds: u64,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Place {
    /// Only the even reads
    Nowhere,
    /// Reads of a narrow range give its replicas 20 times the work of the others
    Range,
    /// One item gets a tenth of all reads
    Key,
    /// Appends to a log give its replicas 20 times the work of the others
    Tail,
}

enum Visit {
    Read(u64),
    Append(u64),
}

impl Visit {
    /// Says whether it was on time, and fails only on a wrong answer.
    async fn pay(self, mut node: Node, table: Table, due: Instant) -> Result<bool> {
        match self {
            Self::Append(entry) => {
                Ok(node.put(table.append(entry)).await.is_ok() && due.elapsed() <= WRITE_WITHIN)
            }
            Self::Read(item) => {
                let Ok(answer) = node.range(Table::get(item)).await else { return Ok(false) };
                table.check(item..item + 1, &answer.into_inner().kvs)?;
                Ok(due.elapsed() <= READ_WITHIN)
            }
        }
    }
}

pub async fn offer(store: &Store, table: Table, &Args { place, rate, seconds }: &Args) -> Result<()> {
    let hot_rate = match place {
        Place::Nowhere => 0,
        Place::Range => rate * (HEAT - 1) * REPLICAS / store.nodes(),
        Place::Key => rate / 9,
        Place::Tail => rate * HEAT * MAJORITY / READS_PER_WRITE / store.nodes(),
    };
    let (began, total_rate) = (Instant::now(), rate + hot_rate);
    // A later run appends after this one.
    let first_entry = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
    let arrivals = stream::iter(0..total_rate * seconds).then(async |number| {
        let due = began + Duration::from_secs_f64(number as f64 / total_rate as f64);
        if due > Instant::now() {
            tokio::time::sleep_until(due.into()).await;
        }
        (number, due)
    });
    let visit = |(number, due)| {
        let (any, middle) = (rand::rng().random_range(..table.items), table.items / 2);
        let visit = match place {
            _ if rand::rng().random_range(..total_rate) < rate => Visit::Read(any),
            Place::Nowhere | Place::Key => Visit::Read(middle),
            Place::Range => Visit::Read(middle + any / 2 / store.nodes()),
            Place::Tail => Visit::Append(first_entry + number),
        };
        tokio::spawn(visit.pay(store.any(), table, due))
    };
    let (mut outcomes, mut on_time) = (pin!(arrivals.map(visit).buffer_unordered(MAX_IN_FLIGHT)), 0u64);
    while let Some(was_on_time) = outcomes.try_next().await? {
        on_time += u64::from(was_on_time?);
    }
    let share = 100.0 * on_time as f64 / (total_rate * seconds) as f64;
    println!("{rate} even and {hot_rate} hot operations a second for {seconds} s: {share:.3}% on time");
    Ok(())
}

//! `torc-lab stress`: loads that pile up in one place, which is what a ring without hashing has to fear.
//!
//! All work on one table of numbered items, whose values follow from their numbers, so every answer is
//! checked. `scripts/scale` runs them and watches the nodes, and describes the trials.

mod bulk;
mod heat;
mod pages;
mod store;
mod table;

use std::path::PathBuf;

use anyhow::Result;
use clap::value_parser;

use store::Store;
use table::Table;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A file of client addresses, one a line
    #[arg(long, value_name = "FILE")]
    endpoints_file: PathBuf,
    /// Items in the table
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u64).range(1..1 << 32))]
    items: u64,
    /// Bytes in each value, which compresses to about an eighth
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(..=4096))]
    value_bytes: u32,
    #[command(flatten)]
    certificates: torc_tls::Flags,
    #[command(subcommand)]
    load: Load,
}

#[derive(Debug, clap::Subcommand)]
enum Load {
    /// Write the table in key order, as fast as it is taken
    Import,
    /// Read the table in pages
    Scan,
    /// Delete the table, a range at a time
    Delete,
    /// Read items at random, with more traffic in one place
    Heat(heat::Args),
    /// Read the page at one end of the table, again and again
    Pages(pages::Args),
}

const THREADS: usize = 4;

pub fn run(args: Args) -> Result<()> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(THREADS)
        .enable_all()
        .build()?
        .block_on(stress(args))
}

async fn stress(args: Args) -> Result<()> {
    let store = Store::connect(&args.endpoints_file, &args.certificates.connector()?)?;
    let table = Table { items: args.items, value_bytes: args.value_bytes as usize };
    match args.load {
        Load::Import => bulk::import(&store, table).await,
        Load::Scan => bulk::scan(&store, table).await,
        Load::Delete => bulk::delete(&store, table).await,
        Load::Pages(pages) => pages::read(&store, table, &pages).await,
        Load::Heat(heat) => heat::offer(&store, table, &heat).await,
    }
}

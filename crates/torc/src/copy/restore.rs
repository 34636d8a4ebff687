//! `torc restore`: checks a whole backup file, and only then loads it.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::iter;
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures_util::stream;
use torc_bench::Progress;

use super::archive::{Reader, Record, Summary};
use super::loader::{self, Loader};

#[derive(clap::Args)]
pub struct Args {
    /// A file made by `torc backup`
    file: PathBuf,
    /// Only check the file; this needs no ring
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    target: loader::Args,
}

pub async fn run(args: Args) -> Result<()> {
    let name = args.file.display();
    let mut file = File::open(&args.file).with_context(|| format!("cannot open {name}"))?;
    let loader = if args.check { None } else { Some(Loader::connect(&args.target).await?) };
    let Summary { revision, tally } =
        check(&file).with_context(|| format!("{name} is refused, and nothing was written"))?;
    println!("{name} is whole: {tally} as of revision {revision}.");
    let Some(loader) = loader else { return Ok(()) };

    file.rewind()?;
    let mut reader = Reader::begin(BufReader::new(file))?;
    let pages = iter::from_fn(|| match reader.read() {
        Ok(Record::Page(page)) => Some(Ok(page)),
        Ok(Record::End(_)) => None,
        Err(error) => Some(Err(error.context("the file has changed since it was checked"))),
    });
    loader.load(stream::iter(pages), Progress::new("restore", tally.keys)).await
}

fn check(file: &File) -> Result<Summary> {
    let mut reader = Reader::begin(BufReader::new(file))?;
    let progress = Progress::new("check", file.metadata()?.len());
    loop {
        let record = reader.read()?;
        progress.show(reader.position, String::new());
        if let Record::End(summary) = record {
            return Ok(summary);
        }
    }
}

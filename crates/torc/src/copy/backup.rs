//! `torc backup`: one full backup, or with `--follow` a folder that keeps up with the ring.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};

use super::archive::Summary;
use super::full::{self, Snapshot};
use super::output::{Output, stop_signal};
use super::selection::{EVERY_KEY, Selection};
use super::series::follow;
use super::store::Store;
use crate::caller::Caller;

#[derive(clap::Args)]
pub struct Args {
    /// The file to make, which must not exist; or - for the standard output; or with --follow, a folder
    file: PathBuf,
    #[command(flatten)]
    keys: Selection,
    #[command(flatten)]
    following: follow::Args,
    #[command(flatten)]
    full: full::Args,
}

pub async fn run(args: Args) -> Result<()> {
    let range = args.keys.range()?.unwrap_or(EVERY_KEY);
    if args.following.follow {
        return follow::run(&args.following, &args.full, &args.file, &range).await;
    }
    let stopped = stop_signal()?;
    let output = Output::create(&args.file)?;
    let copy = async {
        let (ring, topology) = Store::of_ring(&args.full.entrance).await?;
        let caller = Caller::new(&args.full.entrance.certificates)?;
        Snapshot::take(&caller, &ring, topology, &range).await?.copy(&ring, &args.full, output.file()?).await
    };
    let Summary { revision, tally } = tokio::select! {
        summary = copy => summary.context("no backup was made")?,
        how = stopped => bail!("{how}; no backup was made"),
    };
    let is_piped = matches!(output, Output::Pipe(_));
    output.finish()?;
    if is_piped {
        eprintln!("The backup has {tally} as of revision {revision}.");
    } else {
        println!("{} has {tally} as of revision {revision}.", args.file.display());
    }
    Ok(())
}

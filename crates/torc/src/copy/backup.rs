//! `torc backup`: one full backup, or with `--follow` a folder that keeps up with the ring.

use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};

use super::archive::Summary;
use super::full::{self, Snapshot};
use super::output::Output;
use super::part::Part;
use super::selection::{EVERY_KEY, Selection};
use super::series::follow;
use super::signals::stop_signal;
use super::store::Store;
use super::to_folder;
use crate::caller::Caller;

#[derive(clap::Args)]
pub struct Args {
    /// A folder to fill or to go on with, written with a / at its end; a file, which must not exist; or - for the
    /// standard output
    file: PathBuf,
    /// Make only this share of a folder's files, such as 2/3. Other machines make the rest, from the same manifest
    #[arg(long, value_name = "K/N", conflicts_with = "follow")]
    part: Option<Part>,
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
    if args.file.is_dir() || args.file.as_os_str().as_encoded_bytes().ends_with(b"/") {
        return tokio::select! {
            outcome = to_folder::run(&args.full, &args.file, &range, args.part.unwrap_or(Part::WHOLE)) => outcome,
            how = stop_signal()? => bail!("{how}; {}", to_folder::HOW_TO_RESUME),
        };
    }
    ensure!(args.part.is_none(), "--part needs a folder; write its name with a / at the end");
    // A named pipe opens only when it has a reader, and until then a signal has to end the command.
    let output = Output::create(&args.file)?;
    let mut stopped = pin!(stop_signal()?);
    let copy = async {
        let (ring, topology) = Store::of_ring(&args.full.entrance).await?;
        let caller = Caller::new(&args.full.entrance.certificates)?;
        let snapshot = Snapshot::take(&caller, &ring, topology.as_ref(), &range).await?;
        anyhow::Ok((snapshot.copy(&ring, &args.full, topology, output.file()?).await?, caller, ring))
    };
    let (Summary { revision, tally }, caller, ring) = tokio::select! {
        summary = copy => summary.context("no backup was made")?,
        how = &mut stopped => bail!("{how}; no backup was made"),
    };
    let is_piped = matches!(output, Output::Pipe(_));
    output.finish()?;
    full::report(&caller, &ring, &range, revision).await;
    if is_piped {
        eprintln!("The backup has {tally} as of revision {revision}.");
    } else {
        println!("{} has {tally} as of revision {revision}.", args.file.display());
    }
    Ok(())
}

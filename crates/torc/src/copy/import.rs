//! `torc import`: loads [a file](super::import_lines), or copies [a running etcd](super::etcd).

use std::path::PathBuf;

use anyhow::{Context, Result};

use super::loader::{self, Loader, Mode};
use super::part::Part;
use super::selection::{EVERY_KEY, Selection};
use super::{etcd, import_lines};

#[derive(clap::Args)]
pub struct Args {
    /// A file of JSON lines like {"key":"a","value":"b"}, in any order, or - for the standard input
    #[arg(required_unless_present = "from", conflicts_with_all = ["Source", "Moving"])]
    file: Option<PathBuf>,
    // Finds a bad line before the job is shared out. It is off because it imports nothing. See
    // journal/decisions/presplitting.md.
    /// Only check the file; this needs no ring
    #[arg(long, conflicts_with_all = ["from", "missing_only", "part"])]
    check: bool,
    // Lets the speed grow with the ring. It is off because one machine suffices for a small one. See
    // journal/decisions/presplitting.md.
    /// Load only the Kth of N parts of the file, so that N machines can share the job
    #[arg(long, value_name = "K/N", conflicts_with = "from")]
    part: Option<Part>,
    #[command(flatten)]
    keys: Selection,
    #[command(flatten)]
    source: etcd::Source,
    #[command(flatten)]
    moving: etcd::Moving,
    // Resumes an import that broke off. It is off so that two sets of data are not mixed by mistake. Turn it
    // on to resume, or to fill a ring that is in use. The gain was not measured. See journal/decisions/backup.md.
    /// Accept a ring that is not empty: add the keys that it lacks, and leave those that it has
    #[arg(long, visible_alias = "resume", conflicts_with_all = ["follow", "overwrite"])]
    missing_only: bool,
    #[command(flatten)]
    target: loader::Args,
}

pub async fn run(args: Args) -> Result<()> {
    let wanted = args.keys.range()?.unwrap_or(EVERY_KEY);
    let mode = if args.missing_only { Mode::MissingOnly } else { Mode::Fill };
    if let Some(file) = &args.file {
        let loader = if args.check { None } else { Some(Loader::connect(&args.target, mode).await?) };
        return import_lines::run(file, &wanted, args.part.unwrap_or(Part::WHOLE), loader).await;
    }
    let etcd = args.source.connect().context("cannot reach etcd")?;
    etcd::run(&etcd, &Loader::connect(&args.target, mode).await?, wanted, &args.moving, args.missing_only)
        .await
}

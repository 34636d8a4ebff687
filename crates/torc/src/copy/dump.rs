//! `torc dump`: writes a backup out as JSON lines. It needs no ring.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use torc_bench::Progress;

use super::input::{Input, pages};
use super::json_lines::write_line;
use super::selection::{Selection, describe};
use super::series::{Moment, Overlay, Past};
use super::{Tally, pace};

#[derive(clap::Args)]
pub struct Args {
    /// A file or a folder made by `torc backup`, or - for the standard input
    backup: PathBuf,
    #[command(flatten)]
    keys: Selection,
    #[command(flatten)]
    moment: Moment,
    #[command(flatten)]
    pace: pace::Args,
}

pub async fn run(args: Args) -> Result<()> {
    match dump(args).await {
        // Whoever reads the lines has seen enough, as `head` does.
        Err(error)
            if error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

async fn dump(args: Args) -> Result<()> {
    let selected = args.keys.range()?;
    let past = Past::if_followed(&args.backup, &args.moment)?;
    let mut input = Input::open(&past.as_ref().map_or(args.backup, Past::full_backup), true)?;
    let refused = format!("{} is refused, and nothing was written", input.name);
    let mut reader = input.reader().context(refused.clone())?;
    let wanted = selected.unwrap_or_else(|| reader.range().clone());
    ensure!(
        reader.range().covers(&wanted),
        "the backup has only {}, so it cannot give {}",
        describe(reader.range()),
        describe(&wanted)
    );
    // The lines have no end mark, so a dump that stopped at damage could pass for a whole one.
    let (keys, _) = input.check(&mut reader, &wanted, &wanted).context(refused)?;
    let mut changes = None;
    if let Some(past) = past {
        let overlay = changes.insert(Arc::new(Overlay::new()?));
        let what = past.read_changes(&wanted, Some(overlay));
        eprintln!("{}", what.context("the changes are refused, and nothing was written")?);
    }

    let mut pages = pin!(pages(input.reader()?, changes, &wanted));
    let mut out = BufWriter::with_capacity(1 << 20, io::stdout().lock());
    let (progress, pace) = (Progress::new("dump", keys), args.pace.start());
    let mut tally = Tally::default();
    while let Some(page) = pages.try_next().await? {
        page.pairs.iter().try_for_each(|pair| write_line(&mut out, pair)).context("cannot write")?;
        let written = Tally::of(&page.pairs);
        tally += written;
        progress.show(tally.keys, tally.to_string());
        pace.spend(written.bytes).await;
    }
    out.flush().context("cannot write")?;
    progress.finish(tally.to_string());
    Ok(())
}

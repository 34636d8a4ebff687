//! `torc import FILE`: checks a whole file of JSON lines, and only then loads it.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use torc_bench::Progress;
use torc_protocol::keys::KeyRange;

use super::input::{LANES, on_own_thread, with_changes};
use super::lines_file::LinesFile;
use super::loader::Loader;
use super::part::Part;
use super::selection::describe;
use super::series::Overlay;
use super::{Page, history};

pub const ADVICE: &str = "--missing-only adds just the keys that it lacks, and so resumes an import";
pub const STOPPED: &str = "stopped with only a part of the keys in the ring; \
    once the following is mended, run it again with --missing-only";

/// Without a `loader`, it only checks the file.
pub async fn run(path: &Path, selected: &KeyRange, part: Part, loader: Option<Loader>) -> Result<()> {
    let file = LinesFile::open(path)?;
    let survey = file
        .survey(selected)
        .with_context(|| format!("{} is refused, and nothing was written", file.name))?;
    // An export that has failed leaves an empty file, which must not pass for a success.
    ensure!(survey.tally.keys > 0, "{} has no keys to import", file.name);
    let order = if survey.needs_sorting { "which have to be sorted" } else { "in order" };
    println!("Every line of {} is valid: {}, {order}.", file.name, survey.tally);
    let Some(loader) = loader else { return Ok(()) };
    let Some(wanted) = survey.range.as_ref().and_then(|range| part.of_bytes(&survey.sizes, range)) else {
        println!("The file is too small for so many parts, and this one has nothing to do.");
        return Ok(());
    };
    loader.check(&wanted, ADVICE).await?;
    let sorted = if survey.needs_sorting { Some(sort(&file, &wanted)?) } else { None };

    let segments = loader.segments(&wanted, &survey.sizes, part);
    let lanes = survey.sizes.divide(&wanted, segments.len().min(LANES)).into_iter().map(|lane| lane.range);
    let pages = lanes.map(|range| match &sorted {
        Some(sorted) => {
            let mut empty = Some(Page { range, pairs: Vec::new() });
            on_own_thread(with_changes(move || Ok(empty.take()), Some(sorted.clone()))).left_stream()
        }
        None => on_own_thread(file.pages(&survey, range)).right_stream(),
    });
    println!("Importing {}.", describe(&wanted));
    let was_empty = history::is_empty(loader.ring()).await;
    let progress = || Progress::new("import", survey.tally.keys / part.of as u64);
    let report = loader.spread_and_load(segments, pages.collect(), progress).await.context(STOPPED)?;
    // In a ring that is in use, these are ordinary writes.
    if was_empty {
        history::end(loader.ring(), survey.range.as_ref().unwrap_or(&wanted), true).await?;
    }
    report.conclude()?;
    if part == Part::WHOLE && report.steps() < survey.tally.keys {
        println!(
            "A later line with the same key replaced {} of the lines.",
            survey.tally.keys - report.steps()
        );
    }
    Ok(())
}

fn sort(file: &LinesFile, wanted: &KeyRange) -> Result<Arc<Overlay>> {
    let sorted = Overlay::new()?;
    file.sort_into(&sorted, wanted).context("nothing was written")?;
    Ok(sorted.into())
}

//! `torc restore`: checks a whole backup, and only then loads it.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures_util::{Stream, TryStreamExt};
use torc_bench::Progress;
use torc_bulk::Sizes;
use torc_protocol::keys::KeyRange;

use super::archive::Summary;
use super::input::{Input, Reader, pages, pages_to_load};
use super::loader::{self, Loader, Mode};
use super::part::Part;
use super::sample::Sample;
use super::selection::{Selection, describe};
use super::series::{Moment, Overlay, Past, check_folder};
use super::{Page, history};
use crate::confirm::confirm;

const ADVICE: &str =
    "--missing-only adds just the keys that it lacks, and --overwrite makes it like the backup";
const STOPPED: &str = "stopped, perhaps with a part of the keys restored; \
    once the following is mended, run it again with --missing-only or --overwrite";

#[derive(clap::Args)]
pub struct Args {
    /// A file or a folder made by `torc backup`, or - for the standard input
    file: PathBuf,
    // Finds a damaged backup before it is needed. It is off because it restores nothing. Turn it on to test
    // each backup that you keep. The gain was not measured. See journal/bugs/restores-of-damaged-folders.md.
    /// Only check the file; this needs no ring
    #[arg(long, conflicts_with_all = ["missing_only", "overwrite", "dry_run", "streaming"])]
    check: bool,
    #[command(flatten)]
    keys: Selection,
    #[command(flatten)]
    moment: Moment,
    // Resumes a restore: going over 366,276 keys again took 13.4 s, and restoring them 24.7. It is off so
    // that two sets of data are not mixed by mistake. Turn it on to resume, or to fill a ring that is in use.
    // See journal/decisions/backup.md.
    /// Accept a ring that is not empty: add the keys that it lacks, and leave those that it has
    #[arg(long, visible_alias = "resume")]
    missing_only: bool,
    // Undoes damage without emptying the range first, and writes only the keys that differ. It is off because
    // it discards later work. Turn it on to put a prefix back. The gain was not measured. See
    // journal/decisions/backup.md.
    /// Make the keys just what the backup holds: also overwrite those that differ, and delete those added since.
    /// It first says what it would do, and asks
    #[arg(long, conflicts_with = "missing_only")]
    overwrite: bool,
    // Shows what a restore would change, which took 1.6 s for a million keys that all matched. It is off
    // because it restores nothing. Turn it on before an overwrite that cannot ask. See journal/decisions/backup.md.
    /// Say what would change, and write nothing
    #[arg(long)]
    dry_run: bool,
    // Shows which keys differ. It is off because there may be millions. Turn it on if the count is a
    // surprise. The gain was not measured. No journal entry is about this flag; journal/decisions/backup.md is about
    // the command.
    /// With --dry-run, print every key that differs
    #[arg(long, requires = "dry_run")]
    list: bool,
    // Lets a script or a pipe overwrite, and saves one pass over the keys. It is off because an overwrite
    // discards later work. Turn it on after a dry run. The gain was not measured. No journal entry is about
    // this flag; journal/decisions/backup.md is about the command.
    /// Overwrite at once, without a dry run and without asking
    #[arg(long, requires = "overwrite", conflicts_with = "dry_run")]
    yes: bool,
    // Saves the room on disk for a copy of a pipe, and one reading of the backup. It is off because a backup
    // that is cut off then leaves a part of its keys restored. Turn it on if that room is lacking. The gain
    // was not measured. No journal entry is about this flag; journal/decisions/backup.md is about the pages that it
    // writes.
    /// Write pages as they arrive, without first checking the whole backup. A pipe then needs no room on disk
    #[arg(long)]
    streaming: bool,
    // Lets the speed grow with the ring. It is off because one machine suffices for a small one. See
    // journal/decisions/presplitting.md.
    /// Do only the Kth of N parts, so that N machines can share the job
    #[arg(long, value_name = "K/N", conflicts_with = "streaming")]
    part: Option<Part>,
    #[command(flatten)]
    target: loader::Args,
}

impl Args {
    fn mode(&self) -> Mode {
        if self.overwrite {
            Mode::Overwrite
        } else if self.missing_only {
            Mode::MissingOnly
        } else {
            Mode::Fill
        }
    }

    fn must_ask(&self) -> bool {
        self.overwrite && !self.yes && !self.dry_run
    }
}

pub async fn run(args: Args) -> Result<()> {
    let selected = args.keys.range()?;
    ensure!(
        !args.must_ask() || !(args.streaming || args.file.as_os_str() == "-"),
        "with --streaming or the standard input, --overwrite cannot ask; use --dry-run first, and then --yes"
    );
    let past = Past::if_followed(&args.file, &args.moment)?;
    let file = past.as_ref().map_or_else(|| args.file.clone(), Past::full_backup);
    let mut input = Input::open(&file, (!args.check || args.part.is_some()) && !args.streaming)?;
    let refused = format!("{} is refused, and nothing was written", input.name);
    let mut reader = input.reader().context(refused.clone())?;
    let mut wanted = selected.unwrap_or_else(|| reader.range().clone());
    // Outside its range a backup has no keys, and an overwrite must not take that for their absence.
    ensure!(
        reader.range().covers(&wanted),
        "the backup has only {}, so it cannot restore {}",
        describe(reader.range()),
        describe(&wanted)
    );
    let part = args.part.unwrap_or(Part::WHOLE);
    ensure!(
        part == Part::WHOLE || past.is_none() || args.moment.is_given(),
        "all parts must restore the same moment, so --part needs --until or --until-revision"
    );
    let (whole, mut checked, mut changes) = (wanted.clone(), None, None);
    if part != Part::WHOLE {
        let own = match &input.manifest {
            Some(manifest) => part.of_ranges(manifest.ranges_in(&wanted)),
            None => {
                let (keys, sizes) = check(&input, reader, &whole, &wanted).context(refused.clone())?;
                reader = input.reader()?;
                let (_, sizes) = checked.insert((keys / part.of as u64, sizes));
                match &past {
                    Some(past) => {
                        changes = Some(sort_changes(past, &wanted)?);
                        let sample = sample(pages(reader, changes.clone(), &wanted)).await?;
                        reader = input.reader()?;
                        part.of_ranges(sample.ranges(&wanted))
                    }
                    None => part.of_bytes(sizes, &wanted),
                }
            }
        };
        let Some(own) = own else {
            println!("The backup is too small for so many parts, and this one has nothing to do.");
            return Ok(());
        };
        wanted = own;
    }
    if args.check {
        let outcome = check(&input, reader, &whole, &wanted).context(refused).and_then(|_| match &past {
            Some(past) => past.read_changes(&wanted, None).map(|what| println!("{what}")),
            None => Ok(()),
        });
        if past.is_some() && !args.moment.is_given() {
            check_folder(&args.file)?;
        }
        return outcome;
    }

    let loader = Loader::connect(&args.target, args.mode()).await?;
    let glance = loader.check(&wanted, ADVICE).await?;
    let origin = reader.origin();
    if checked.is_none() && !args.streaming {
        checked = Some(check(&input, reader, &whole, &wanted).context(refused)?);
        reader = input.reader()?;
    }
    let (mut keys, sizes) = checked.unzip();
    if let Some(past) = past {
        changes = Some(changes.map_or_else(|| sort_changes(&past, &wanted), Ok)?);
        keys = None;
    }
    if args.overwrite && origin.is_some_and(|origin| origin.ring != glance.ring) {
        println!("The backup was taken from another ring than this one.");
    }
    let progress =
        |label| keys.map_or_else(|| Progress::without_end(label), |keys| Progress::new(label, keys));

    if args.dry_run || args.must_ask() {
        println!("Comparing {} with the ring.", describe(&wanted));
        let plan = loader
            .dry_run(pages_to_load(reader, changes.clone(), &wanted), progress("compare"), args.list)
            .await?;
        print!("{plan}");
        if args.dry_run || plan.writes() == 0 {
            println!("Nothing was changed.");
            return Ok(());
        }
        confirm("overwrite", false)?;
        reader = input.reader()?;
    }
    println!("Restoring {}.", describe(&wanted));
    let is_foreign = origin.map(|origin| origin.ring) != Some(loader.ring().ring_id());
    let compacts = is_foreign && history::is_empty(loader.ring()).await;
    let segments = loader.segments(&wanted, &sizes.unwrap_or_default(), part);
    let pages = pages_to_load(reader, changes.clone(), &wanted);
    let report = loader.spread_and_load(segments, pages, || progress("restore")).await;
    let report = report.context(STOPPED)?;
    history::end(loader.ring(), &whole, compacts).await?;
    report.conclude()
}

fn sort_changes(past: &Past, wanted: &KeyRange) -> Result<Arc<Overlay>> {
    let overlay = Overlay::new()?;
    let what = past.read_changes(wanted, Some(&overlay));
    println!("{}", what.context("the changes are refused, and nothing was written")?);
    Ok(overlay.into())
}

async fn sample(pages: impl Stream<Item = Result<Page>>) -> Result<Sample> {
    let (mut pages, mut sample) = (pin!(pages), Sample::default());
    let progress = Progress::without_end("divide");
    while let Some(page) = pages.try_next().await? {
        page.pairs.iter().for_each(|pair| sample.add(pair));
        progress.advance();
    }
    Ok(sample)
}

/// Checks what any part has `wanted`, says what the backup is, and gives the number and the sizes of this part's `own` keys.
fn check(input: &Input, mut reader: Reader, wanted: &KeyRange, own: &KeyRange) -> Result<(u64, Sizes)> {
    let checked = input.check(&mut reader, wanted, own)?;
    let Summary { revision, tally } = reader.summary().context("it has no end")?;
    if input.manifest.is_some() && wanted != reader.range() {
        println!(
            "The files in {} that have those keys are whole: {tally} as of revision {revision}.",
            input.name
        );
    } else {
        println!("The backup in {} is whole: {tally} as of revision {revision}.", input.name);
    }
    if let Some(origin) = reader.origin() {
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(origin.unix_seconds));
        println!("It is of {}, and was taken at {time}.", describe(reader.range()));
    }
    Ok(checked)
}

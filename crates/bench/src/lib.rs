//! `torc bench`: the Tallgrass workload, through etcd's public API and nothing else.
//!
//! `torc_workload` defines the data and the traffic, `phases` sends them through `client`, `check` judges what
//! comes back, and `report` adds it up. `docs/performance.md` describes it all for users.

mod args;
pub mod calls;
mod check;
mod client;
mod locks;
mod phases;
pub mod report;
mod requests;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use rand::prelude::*;
use torc_workload::{Mix, Site};

pub use args::Args;
use args::Phase;
use check::Oracle;
pub use client::raise_open_file_limit;
pub use phases::Progress;
use report::{Report, Traffic};

/// Runs the benchmark and reports on it. The exit code is a failure unless the run was correct.
pub fn run(args: Args) -> Result<ExitCode> {
    args.check()?;
    // Opened first, so that a bad path does not cost a whole run.
    args.output.json.as_deref().map(create).transpose()?;
    let csv = args.output.csv.as_deref().map(create).transpose()?;
    let misses = args.output.misses.as_deref().map(create).transpose()?;
    let report = match &args.output.merge[..] {
        [] => measure(&args, csv, misses)?,
        [first, others @ ..] => {
            others.iter().try_fold(Report::read(first)?, |sum, other| sum.merged(Report::read(other)?))?
        }
    };
    save(&args, &report)?;
    write!(std::io::stdout(), "\n{report}")?;
    Ok(if report.is_correct() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Loads a site, offers it traffic and audits it. It blocks, and starts runtimes of its own.
fn measure(args: &Args, csv: Option<impl Write>, misses: Option<impl Write>) -> Result<Report> {
    raise_open_file_limit();
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let rng = &mut SmallRng::seed_from_u64(seed);
    // Unless they name one data set, runs keep out of each other's way, even with the same seed.
    let name =
        args.sharing.data_set.clone().unwrap_or_else(|| format!("tallgrass-{:08x}", rand::random::<u32>()));
    let key_prefix = format!("{name}/");
    let share = args.sharing.share;
    let site = Site::new(key_prefix.clone(), rng.random(), args.shape);

    let started = Instant::now();
    phases::expect_a_store(args)?;
    if args.has(Phase::Load) {
        phases::load(args, &site)?;
    }
    let mut report = Report {
        seed,
        key_prefix,
        articles: args.shape.articles,
        shares: vec![share.to_string()],
        rate: args.rate,
        duration_seconds: args.duration.as_secs_f64(),
        load_seconds: started.elapsed().as_secs_f64(),
        audit: None,
        traffic: None,
    };
    // The oracle of a large site takes gigabytes.
    if !args.has_more_than_load() {
        return Ok(report);
    }
    let mut oracle = Oracle::new(site, share);
    oracle.counters = args.counters(&name);
    let oracle = Arc::new(oracle);
    let mix = Mix::new(&oracle.site, args.habits, share, rng);
    // Up to here, all shares have drawn the same.
    let rng = &mut SmallRng::seed_from_u64(rng.random::<u64>() ^ u64::from(share.index()));
    if !args.has(Phase::Load) {
        phases::recall(args, &oracle)?;
        report.load_seconds = started.elapsed().as_secs_f64();
    }
    if args.has(Phase::Traffic) {
        let phases::Offered { tally, cpu, watchers, job } = phases::traffic(args, &oracle, &mix, rng)?;
        csv.map(|file| tally.write_csv(file)).transpose().context("cannot write the CSV file")?;
        misses.map(|file| tally.write_misses(file)).transpose().context("cannot write the misses")?;
        // No file means that no node was disturbed.
        let set_apart = args
            .output
            .set_apart
            .as_deref()
            .filter(|path| path.exists())
            .map(|path| client::read_addresses(path, true));
        let mut figures = tally.traffic(&set_apart.transpose()?.unwrap_or_default(), cpu);
        let mut measured = oracle.known_commits();
        measured
            .retain(|commit| oracle.owns(commit.stamp) && (tally.start..tally.end).contains(&commit.known));
        figures.add_watchers(watchers, measured);
        report.traffic = Some(Traffic { job, ..figures });
    }
    if args.has(Phase::Audit) {
        // A long run's figures should not be lost with an audit that is cut short.
        save(args, &report)?;
        report.audit = Some(phases::audit(args, &oracle));
    }
    Ok(report)
}

fn save(args: &Args, report: &Report) -> Result<()> {
    let Some(mut file) = args.output.json.as_deref().map(create).transpose()? else { return Ok(()) };
    serde_json::to_writer(&mut file, report)?;
    file.flush().context("cannot write the JSON report")
}

fn create(path: &Path) -> Result<BufWriter<File>> {
    File::create(path).map(BufWriter::new).with_context(|| format!("cannot create {}", path.display()))
}

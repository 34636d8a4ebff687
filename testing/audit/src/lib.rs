//! `torc-lab audit`: checks each promise of `docs/promises.md` from outside, on real processes.
//!
//! Clients keep a [`record`] of all that they send and get back while faults strike a ring, and [`judge()`] then checks
//! that record. No process that it starts outlives it. Given a ring that already runs, it only records and judges.

mod args;
mod calm;
mod course;
mod faults;
mod judge;
mod load;
mod onlooker;
mod promises;
pub mod record;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use torc_cluster::Sandbox;

pub use args::Args;
pub use judge::{Verdict, judge};
use record::{Outcome, Record};

/// Runs the audit in a network namespace of its own, and prints the table of promises.
pub fn run(args: &Args) -> Result<ExitCode> {
    if let Some(file) = &args.judge {
        let record = serde_json::from_reader(BufReader::new(File::open(file)?))?;
        return Ok(if report(&record) { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    let sandbox =
        args.endpoints.is_empty().then(|| args.validate().and_then(|()| Sandbox::enter())).transpose()?;
    let seed = args.seed.unwrap_or_else(rand::random);
    let parent = std::path::absolute(args.data.clone().unwrap_or_else(std::env::temp_dir))?;
    let folder = parent.join(format!("torc-audit-{seed}-{}", std::process::id()));
    let disks = folder.join("nodes");
    fs::create_dir_all(&disks).with_context(|| format!("cannot create {}", disks.display()))?;
    println!("Auditing with --seed {seed} in {}", folder.display());

    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let record = match sandbox {
        Some(sandbox) => runtime.block_on(course::run(args, seed, &disks, sandbox))?,
        None => runtime.block_on(onlooker::run(args, seed))?,
    };
    drop(runtime);
    if report(&record) {
        fs::remove_dir_all(&folder)?;
        return Ok(ExitCode::SUCCESS);
    }
    save(&record, &folder.join("record.json"))?;
    println!("\nThe record, and the nodes' logs and disks, are in {}", folder.display());
    Ok(ExitCode::FAILURE)
}

/// Returns whether the run has passed.
fn report(record: &Record) -> bool {
    let verdict = judge(record);
    let answered = record.calls.iter().filter(|call| call.outcome.reply().is_some()).count()
        + record.checked.history.iter().filter(|operation| operation.response().is_some()).count();
    println!(
        "\n{} calls, of which {answered} were answered; {} watches, {} restores and {} faults\n\n{verdict}",
        record.calls.len() + record.checked.history.len(),
        record.watches.len() + record.checked.watches.len(),
        record.restores.len(),
        record.episodes.len(),
    );
    let mut errors = BTreeMap::new();
    for call in &record.calls {
        if let Outcome::Refused(error) | Outcome::Unknown(error) = &call.outcome {
            *errors.entry(error).or_insert(0) += 1;
        }
    }
    errors.iter().for_each(|(error, count)| println!("{count:7} calls ended with {error:.150}"));
    record.events.iter().for_each(|(event, count)| println!("{count:7} times the nodes counted {event}"));
    println!("\nBroken promises: {:?}", Vec::from_iter(verdict.broken()));
    println!("{}", if verdict.has_passed() { "PASSED" } else { "FAILED" });
    verdict.has_passed()
}

fn save(record: &Record, path: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    serde_json::to_writer(&mut file, record)?;
    Ok(file.flush()?)
}

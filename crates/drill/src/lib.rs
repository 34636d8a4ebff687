//! `torc drill`: a fault run on real processes that knows only torc's commands and its public API.
//!
//! Clients record what they send and get back while one fault after another strikes the ring. Each fault starts
//! from a whole ring and stays within what the promises cover, so any wrong answer, and any failure to recover,
//! is the ring's. No process that the drill starts outlives it.

mod args;
mod coordinator;
mod drill;
mod fault;
mod firewall;
mod load;
mod report;
mod ring;

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use torc_checker::Operation;

pub use args::Args;
pub use fault::Fault;

/// Runs the drill and prints its report.
///
/// To partition the ring, it first replaces this process by a copy in a network namespace of its own.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.validate()?;
    let firewall = args
        .faults
        .iter()
        .any(|fault| fault.needs_firewall())
        .then(firewall::Firewall::isolate)
        .transpose()?;
    let seed = args.seed.unwrap_or_else(rand::random);
    let parent = args.data.clone().unwrap_or_else(std::env::temp_dir);
    let folder = parent.join(format!("torc-drill-{seed}-{}", std::process::id()));
    fs::create_dir_all(&parent)
        .and_then(|()| fs::create_dir(&folder))
        .with_context(|| format!("cannot create {}", folder.display()))?;
    println!("Drilling {} nodes with --seed {seed} in {}", args.nodes, folder.display());

    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let record = runtime.block_on(drill::run(&args, seed, &folder, firewall))?;
    let report = report::Report::judge(&args, &record);
    print!("\n{report}");
    if report.passed() {
        fs::remove_dir_all(&folder)?;
        return Ok(ExitCode::SUCCESS);
    }
    fs::write(folder.join("report.txt"), format!("{}\n\n{report}", record.journal.join("\n")))?;
    save_history(&record.load.history, &folder.join("history.jsonl"))?;
    println!("The history, and the nodes' logs and disks, are in {}", folder.display());
    Ok(ExitCode::FAILURE)
}

fn save_history(history: &[Operation], path: &Path) -> anyhow::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for operation in history {
        serde_json::to_writer(&mut file, operation)?;
        writeln!(file)?;
    }
    Ok(file.flush()?)
}

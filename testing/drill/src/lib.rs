//! `torc-lab drill`: a fault run on real processes that knows only torc's commands and its public API.
//!
//! Clients record what they send and get back while one fault after another strikes the ring. Each fault starts
//! from a whole ring and stays within what the promises cover, so any wrong answer, and any failure to recover,
//! is the ring's. No process that the drill starts outlives it. Given a ring that already runs, it only records and judges.

mod args;
mod clocks;
mod coordinator;
mod course;
mod crash_loop;
mod drill;
mod fault;
mod garble;
mod inject;
mod load;
mod report;
mod revival;
mod twins;
mod witness;

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use serde::Serialize;
use torc_cluster::{Firewall, Sandbox};

pub use args::Args;
pub use fault::Fault;
pub use load::is_refusal;

/// A few cells fill a segment, so that transactions span groups, and the growing listing keeps splitting its own.
pub const SMALL_SEGMENTS: &str = "--segment-kib=16";

/// Runs the drill and prints its report.
///
/// To partition the ring, it first replaces this process by a copy in a network namespace of its own.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.validate()?;
    let needs_firewall = args.owns_ring() && args.faults.iter().any(|fault| fault.needs_firewall());
    let firewall = needs_firewall.then(|| Firewall::new(Sandbox::enter()?)).transpose()?;
    let seed = args.seed.unwrap_or_else(rand::random);
    let parent = args.data.clone().unwrap_or_else(std::env::temp_dir);
    let folder = parent.join(format!("torc-drill-{seed}-{}", std::process::id()));
    fs::create_dir_all(&parent)
        .and_then(|()| fs::create_dir(&folder))
        .with_context(|| format!("cannot create {}", folder.display()))?;
    let nodes = if args.owns_ring() { args.nodes } else { args.endpoints.len() };
    println!("Drilling {nodes} nodes with --seed {seed} in {}", folder.display());

    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let record = if args.owns_ring() {
        runtime.block_on(course::run(&args, seed, &folder, firewall))?
    } else {
        runtime.block_on(witness::run(&args, seed))?
    };
    let report = report::Report::judge(&args, &record);
    print!("\n{report}");
    if report.passed() {
        fs::remove_dir_all(&folder)?;
        return Ok(ExitCode::SUCCESS);
    }
    fs::write(folder.join("report.txt"), format!("{}\n\n{report}", record.timeline.join("\n")))?;
    save_lines(&record.load.history, &folder.join("history.jsonl"))?;
    save_lines(&record.load.watches, &folder.join("watches.jsonl"))?;
    for (number, round) in record.load.lease_rounds.iter().enumerate() {
        save_lines(&round.lock().calls, &folder.join(format!("leases-{number}.jsonl")))?;
    }
    println!(
        "The history, and the logs and disks of any nodes that the drill ran, are in {}",
        folder.display()
    );
    Ok(ExitCode::FAILURE)
}

fn save_lines(items: &[impl Serialize], path: &Path) -> anyhow::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for item in items {
        serde_json::to_writer(&mut file, item)?;
        writeln!(file)?;
    }
    Ok(file.flush()?)
}

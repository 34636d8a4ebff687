//! `torc bench`: the Tallgrass workload, through etcd's public API and nothing else.
//!
//! `site` defines the data and the traffic, `phases` sends them through `client`, `check` judges what
//! comes back, and `report` adds it up. `docs/benchmark.md` describes it all for users.

mod args;
mod check;
mod client;
mod phases;
mod report;
mod site;

use std::fs::File;
use std::io::Write;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use rand::prelude::*;

pub use args::Args;
use check::Ledger;
pub use phases::Progress;
use report::Cpu;
pub use report::Report;
pub use site::Kind;
use site::Site;

/// Runs the benchmark and reports on it. The exit code is a failure unless the run was correct.
pub fn run(args: Args) -> Result<ExitCode> {
    // Opened first, so that a bad path does not cost a whole run.
    let create = |path| File::create(path).context("cannot create the file for --json");
    let json = args.json.as_ref().map(create).transpose()?;
    let report = measure(&args)?;
    if let Some(mut file) = json {
        writeln!(file, "{}", serde_json::to_string_pretty(&report)?)
            .context("cannot write the JSON report")?;
    }
    write!(std::io::stdout(), "\n{report}")?;
    Ok(if report.is_correct() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Loads a fresh site, offers it traffic and audits it. It blocks, and starts runtimes of its own.
pub fn measure(args: &Args) -> Result<Report> {
    client::raise_open_file_limit();
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let rng = &mut SmallRng::seed_from_u64(seed);
    // Runs keep out of each other's way, even with the same seed on the same store.
    let key_prefix = format!("tallgrass-{:08x}/", rand::random::<u32>());
    let ledger = Arc::new(Ledger::new(Site::new(key_prefix.clone(), rng.random(), args.articles)));

    let started = Instant::now();
    phases::load(args, &ledger, rng)?;
    let load_seconds = started.elapsed().as_secs_f64();
    let (tally, cpu_time) = phases::traffic(args, &ledger, rng)?;
    let traffic = tally.traffic();
    Ok(Report {
        seed,
        key_prefix,
        articles: args.articles,
        rate: args.rate,
        duration_seconds: args.duration.as_secs_f64(),
        load_seconds,
        cpu: Cpu::new(cpu_time, traffic.total),
        audit: phases::audit(args, &ledger),
        traffic,
    })
}

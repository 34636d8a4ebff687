//! The `torc-lab` command: tools that test torc from outside, and that an operator does not need.

mod day;
mod skeleton;
mod stress;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tests torc from outside, through its commands and its public API
#[derive(Parser)]
#[command(name = "torc-lab", version)]
enum Command {
    /// Measure one of Tallgrass's days on real processes, at three sites and with donors' links, disks and memory
    Day(Box<day::Args>),
    /// `torc bench`, so that every build is measured with the same generator
    #[command(hide = true)]
    Bench(Box<torc_bench::Args>),
    /// Record what clients get while faults strike, and check the record against each promise of docs/promises.md
    Audit(Box<torc_audit::Args>),
    /// Offer a load that piles up in one place: a sorted import, or a hot range, key or tail
    Stress(stress::Args),
    /// Measure the least that the mix can cost here: its messages and syncs, without any logic
    Skeleton(skeleton::Args),
}

fn main() -> ExitCode {
    run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Day(args) => day::run(&args),
        Command::Bench(args) => torc_bench::run(*args),
        Command::Audit(args) => torc_audit::run(&args),
        Command::Skeleton(args) => skeleton::run(&args).map(|()| ExitCode::SUCCESS),
        Command::Stress(args) => {
            stress::run(args)?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

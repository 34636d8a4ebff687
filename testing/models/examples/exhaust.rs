//! Checks one configuration of one model, for those too large for the tests:
//! `cargo run -p torc-models --example exhaust -- choice --members 5`.

use std::process::ExitCode;

use clap::Parser;
use torc_models::bulk_load::BulkLoad;
use torc_models::choice::Choice;
use torc_models::commit::Commit;
use torc_models::count::Count;
use torc_models::cover::Cover;
use torc_models::descent::Descent;
use torc_models::drops::Drops;
use torc_models::era::arbiter::Arbiter;
use torc_models::era::history::History;
use torc_models::era::known_commits::KnownCommits;
use torc_models::era::leftovers::Leftovers;
use torc_models::era::orphan::Orphan;
use torc_models::era::plan::Plan;
use torc_models::era::repeat::Repeat;
use torc_models::era::resumption::Resumption;
use torc_models::era::retried::Retried;
use torc_models::era::seals::Seals;
use torc_models::expiry::Expiry;
use torc_models::guard::Guard;
use torc_models::handover::Handover;
use torc_models::mending::Mending;
use torc_models::read_locks::ReadLocks;
use torc_models::residues::Residues;
use torc_models::roll_call::RollCall;
use torc_models::sequencer::Sequencer;
use torc_models::shared_reads::SharedReads;
use torc_models::stamping::Stamping;
use torc_models::thin::Thin;
use torc_models::tickets::Tickets;
use torc_models::ticks::Ticks;
use torc_models::vacancy::Vacancy;
use torc_models::waking::Waking;
use torc_models::witness::Witness;
use torc_models::{exhaust, walk};

#[derive(Parser)]
enum Command {
    Choice(Choice),
    Witness(Witness),
    Descent(Descent),
    Waking(Waking),
    Handover(Handover),
    Commit(Commit),
    RollCall(RollCall),
    EraSeals(Seals),
    EraArbiter(Arbiter),
    EraResumption(Resumption),
    EraRetried(Retried),
    EraLeftovers(Leftovers),
    EraRepeat(Repeat),
    Expiry(Expiry),
    EraPlan(Plan),
    EraOrphan(Orphan),
    EraHistory(History),
    EraKnownCommits(KnownCommits),
    Vacancy(Vacancy),
    BulkLoad(BulkLoad),
    ReadLocks(ReadLocks),
    /// A count by one replica
    Count(Count),
    /// A range that is deleted as a whole
    Drops(Drops),
    Guard(Guard),
    Residues(Residues),
    Mending(Mending),
    /// Callers that share a read, and nodes that keep hot values
    SharedReads(SharedReads),
    Cover(Cover),
    Sequencer(Sequencer),
    Stamping(Stamping),
    Tickets(Tickets),
    Ticks(Ticks),
    Thin(Thin),
    /// Random walks through the model of handovers.
    WalkHandover {
        #[command(flatten)]
        model: Handover,
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
    },
    /// Random walks through the model of thin voters, for configurations that are too large to exhaust.
    WalkThin {
        #[command(flatten)]
        model: Thin,
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
    },
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Choice(model) => exhaust(model),
        Command::Witness(model) => exhaust(model),
        Command::Descent(model) => exhaust(model),
        Command::Waking(model) => exhaust(model),
        Command::Handover(model) => exhaust(model),
        Command::Commit(model) => exhaust(model),
        Command::RollCall(model) => exhaust(model),
        Command::EraRepeat(model) => exhaust(model),
        Command::Expiry(model) => exhaust(model),
        Command::EraArbiter(model) => exhaust(model),
        Command::EraResumption(model) => exhaust(model),
        Command::EraRetried(model) => exhaust(model),
        Command::EraLeftovers(model) => exhaust(model),
        Command::EraSeals(model) => exhaust(model),
        Command::EraPlan(model) => exhaust(model),
        Command::EraOrphan(model) => exhaust(model),
        Command::EraHistory(model) => exhaust(model),
        Command::EraKnownCommits(model) => exhaust(model),
        Command::Vacancy(model) => exhaust(model),
        Command::Mending(model) => exhaust(model),
        Command::SharedReads(model) => exhaust(model),
        Command::BulkLoad(model) => exhaust(model),
        Command::ReadLocks(model) => exhaust(model),
        Command::Drops(model) => exhaust(model),
        Command::Guard(model) => exhaust(model),
        Command::Count(model) => exhaust(model),
        Command::Residues(model) => exhaust(model),
        Command::Cover(model) => exhaust(model),
        Command::Sequencer(model) => exhaust(model),
        Command::Stamping(model) => exhaust(model),
        Command::Tickets(model) => exhaust(model),
        Command::Ticks(model) => exhaust(model),
        Command::Thin(model) => exhaust(model),
        Command::WalkHandover { model, seeds } => walk(&model, 0..seeds),
        Command::WalkThin { model, seeds } => walk(&model, 0..seeds),
    };
    match &result {
        Ok(states) => println!("every property holds in all {states} states that were reached"),
        Err(refutation) => println!("{refutation}"),
    }
    ExitCode::from(u8::from(result.is_err()))
}

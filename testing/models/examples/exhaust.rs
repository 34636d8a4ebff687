//! Checks one configuration of one model, for those too large for the tests:
//! `cargo run -p torc-models --example exhaust -- choice --members 5`.

use std::process::ExitCode;

use clap::Parser;
use torc_models::choice::Choice;
use torc_models::commit::Commit;
use torc_models::exhaust;
use torc_models::handover::Handover;

#[derive(Parser)]
enum Command {
    Choice(Choice),
    Handover(Handover),
    Commit(Commit),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Choice(model) => exhaust(model),
        Command::Handover(model) => exhaust(model),
        Command::Commit(model) => exhaust(model),
    };
    match &result {
        Ok(states) => println!("every property holds in all {states} states"),
        Err(refutation) => println!("{refutation}"),
    }
    ExitCode::from(u8::from(result.is_err()))
}

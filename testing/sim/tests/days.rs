//! The `days` command, on a ring that is small enough for every run of the tests.

use std::process::Command;

use clap::Parser;
use torc_sim::days::{self, Day, Setup};

#[test]
fn a_calm_day_meets_its_target() {
    let setup = Setup::parse_from(["days", "--nodes", "18", "--seconds", "20"]);
    let summary = days::play(Day::Calm, &setup).unwrap();
    assert!(summary.meets_target(), "{}", summary.details());
}

#[test]
fn the_command_plays_every_day_without_a_wrong_answer() {
    let flags = "days --nodes 12 --seconds 6 --warm-up 1 --old-segments 20 --timeline";
    let output = Command::new(env!("CARGO_BIN_EXE_torc-sim")).args(flags.split(' ')).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{printed}{}", String::from_utf8_lossy(&output.stderr));
    assert!(printed.lines().any(|line| line.starts_with("lost-site-c")), "{printed}");
}

#[test]
fn a_flood_of_one_range_leaves_the_site_on_time() {
    let setup = Setup::parse_from("days --nodes 24 --seconds 8 --warm-up 4 --churn 0".split(' '));
    let summary = days::play(Day::WriteFlood, &setup).unwrap();
    // The flood's first moments can cost a percent of so short a day. Without windows a sixth of it was missed.
    assert!(summary.percent_on_time() > 98.0, "{}", summary.details());
}

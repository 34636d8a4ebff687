//! The `days` command, on a ring that is small enough for every run of the tests.

use std::process::Command;

use clap::Parser;
use torc_sim::days::{self, Day, Setup};

#[test]
fn a_calm_day_meets_its_target() {
    let setup = Setup::parse_from("days --nodes 18 --seconds 20 --noise 0 --gateways 0".split(' '));
    let summary = days::play(Day::Calm, &setup).unwrap();
    assert!(summary.meets_target(), "{}", summary.details());
}

#[test]
fn the_floor_shows_what_stalls_cost_a_coordinator() {
    let floor = |flags: &str| {
        let flags = format!("days --nodes 12 --seconds 6 --warm-up 1 {flags}");
        days::play(Day::Calm, &Setup::parse_from(flags.split_whitespace())).unwrap().floor_percent()
    };
    assert_eq!(floor("--noise 0 --gateways 0"), 100.0);
    let (through_gateways, through_nodes) = (floor("--noise 2"), floor("--noise 2 --gateways 0"));
    assert!(through_gateways > 99.9 && through_nodes < 99.5, "{through_gateways} and {through_nodes}");
}

#[test]
fn neither_starved_threads_nor_links_that_jitter_get_anything_refused() {
    for flags in ["--starved", "--real-cpu --noise 6"] {
        let flags = format!("days --nodes 24 --gateways 2 --seconds 12 --warm-up 4 --churn 0 {flags}");
        let summary = days::play(Day::Calm, &Setup::parse_from(flags.split_whitespace())).unwrap();
        assert_eq!(summary.failures(), 0, "{}", summary.details());
    }
}

#[test]
fn the_command_plays_every_day_without_a_wrong_answer() {
    let flags = "days --nodes 12 --seconds 6 --warm-up 1 --old-segments 20 --timeline --noise 0 --gateways 0";
    let output = Command::new(env!("CARGO_BIN_EXE_torc-sim")).args(flags.split(' ')).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{printed}{}", String::from_utf8_lossy(&output.stderr));
    assert!(printed.lines().any(|line| line.starts_with("lost-site-c")), "{printed}");
}

#[test]
fn a_flood_of_one_range_leaves_the_site_on_time() {
    let setup = Setup::parse_from(
        "days --nodes 24 --seconds 8 --warm-up 4 --churn 0 --noise 0 --gateways 0".split(' '),
    );
    let summary = days::play(Day::WriteFlood, &setup).unwrap();
    // The flood's first moments can cost a percent of so short a day. Without windows a sixth of it was missed.
    assert!(summary.percent_on_time() > 98.0, "{}", summary.details());
}

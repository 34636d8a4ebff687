//! Simulates every combination of the options given, and prints a Markdown table.

use std::fmt::Display;

use clap::{Parser, value_parser};
use rayon::prelude::*;
use torc_durability::{Estimate, Mix, Outcome, Scenario, simulate};

const DAYS_A_MONTH: u32 = 30;
const MEASURES: [&str; 9] = [
    "repair p50 / p99, s",
    "lost majorities a year",
    "calls a year",
    "of those, with data at risk",
    "with no full copy left",
    "seen: lost / calls / data at risk / no copy",
    "Mbit/s used",
    "groups",
    "heaviest, GB",
];

/// Months in the life of 400 machines at three sites, holding 1.5 TB.
///
/// Options take lists, such as `--replicas 5,7`. What is left out is as in the protocol.
#[derive(Parser)]
struct Args {
    /// Independent months for each row, with the seeds 0, 1, 2 and so on.
    #[arg(long, default_value_t = 12, value_parser = value_parser!(u64).range(2..))]
    months: u64,
    /// What each machine can spend on copies, each way [default: 1000]
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(1..))]
    link_mbit: Vec<u32>,
    /// The pace to which clients hold copies down, in MiB a second [default: 8]
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(1..))]
    pace_mib: Vec<u32>,
    #[arg(long, value_delimiter = ',', value_parser = replicas)]
    replicas: Vec<usize>,
    /// Percent of the machines that depart in an hour [default: 10]
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u8).range(1..=100))]
    churn: Vec<u8>,
    /// Percent of departures that are graceful/restart/loss [default: 0/50/50]
    #[arg(long, value_delimiter = ',')]
    mix: Vec<Mix>,
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(16..=16384))]
    max_segment_mib: Vec<u32>,
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(1..))]
    chunk_kib: Vec<u32>,
    /// In seconds.
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(..=86400))]
    repair_after: Vec<u32>,
    /// The seconds from a member's stop until a thin one votes in its place, or 0 for no thin voters.
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(..=86400))]
    seat_delay: Vec<u32>,
    /// The most seconds that a thin seat waits for its holder before it is filled.
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(..=86400))]
    reboot_grace: Vec<u32>,
    /// The most seconds that a thin seat waits for its turn at a light machine
    #[arg(long, value_delimiter = ',')]
    newcomer_grace: Vec<u32>,
    /// How often a year some whole site loses power [default: 0]
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(..=1000))]
    site_outages: Vec<u32>,
    /// How many seconds that lasts [default: 300]
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(1..=600))]
    site_outage_secs: Vec<u32>,
}

fn replicas(text: &str) -> Result<usize, &'static str> {
    text.parse().ok().filter(|count| [5, 7, 9].contains(count)).ok_or("expected 5, 7 or 9")
}

/// The scenarios to run, each with its values for the options that vary.
struct Table {
    headings: Vec<String>,
    rows: Vec<(Vec<String>, Scenario)>,
}

impl Table {
    fn vary<T: Copy + Display>(mut self, heading: &str, values: &[T], set: fn(&mut Scenario, T)) -> Self {
        if values.is_empty() {
            return self;
        }
        let varies = values.len() > 1;
        self.headings.extend(varies.then(|| heading.to_owned()));
        let variants = |row: (Vec<String>, Scenario)| {
            values.iter().map(move |&value| {
                let (mut labels, mut scenario) = row.clone();
                labels.extend(varies.then(|| value.to_string()));
                set(&mut scenario, value);
                (labels, scenario)
            })
        };
        Self { rows: self.rows.into_iter().flat_map(variants).collect(), ..self }
    }
}

fn measures(runs: &[Outcome]) -> [String; MEASURES.len()] {
    let mut repairs = Outcome::default().repair_seconds;
    runs.iter().for_each(|run| repairs += &run.repair_seconds);
    let mean = |measure: fn(&Outcome) -> f64| Estimate::of(runs, measure).mean;
    let seen = |count: fn(&Outcome) -> u32| runs.iter().map(count).sum::<u32>();
    [
        format!("{} / {}", repairs.value_at_quantile(0.5), repairs.value_at_quantile(0.99)),
        Estimate::of(runs, |run| run.a_year(run.expected_lost_majorities)).to_string(),
        Estimate::of(runs, |run| run.a_year(run.expected_operator_calls)).to_string(),
        Estimate::of(runs, |run| run.a_year(run.expected_calls_with_data_at_risk)).to_string(),
        Estimate::of(runs, |run| run.a_year(run.expected_lost_ranges)).to_string(),
        format!(
            "{} / {} / {} / {}",
            seen(|run| run.lost_majorities),
            seen(|run| run.operator_calls),
            seen(|run| run.calls_with_data_at_risk),
            seen(|run| run.lost_ranges)
        ),
        format!("{:.1}", mean(Outcome::mean_mbit)),
        format!("{:.0}", mean(|run| run.distinct_groups as f64)),
        format!("{:.0}", mean(|run| run.heaviest_bytes / 1e9)),
    ]
}

fn main() {
    let args = Args::parse();
    let table = Table { headings: Vec::new(), rows: vec![(Vec::new(), Scenario::default())] }
        .vary("Mbit/s", &args.link_mbit, |scenario, value| scenario.link_mbit = value)
        .vary("pace, MiB/s", &args.pace_mib, |scenario, value| scenario.pace_mib = value)
        .vary("f", &args.replicas, |scenario, value| scenario.replicas = value)
        .vary("% an hour", &args.churn, |scenario, value| scenario.departing_percent_an_hour = value.into())
        .vary("mix", &args.mix, |scenario, value| scenario.mix = value)
        .vary("segment, MiB", &args.max_segment_mib, |scenario, value| scenario.max_segment_mib = value)
        .vary("chunk, KiB", &args.chunk_kib, |scenario, value| scenario.chunk_kib = Some(value))
        .vary("repair after, s", &args.repair_after, |scenario, value| scenario.repair_after = value)
        .vary("seat delay, s", &args.seat_delay, |scenario, value| {
            scenario.seat_delay = (value > 0).then_some(value)
        })
        .vary("site outages a year", &args.site_outages, |scenario, value| {
            scenario.site_outages_a_year = value
        })
        .vary("outage, s", &args.site_outage_secs, |scenario, value| scenario.site_outage = value)
        .vary("newcomer grace, s", &args.newcomer_grace, |scenario, value| scenario.newcomer_grace = value)
        .vary("reboot grace, s", &args.reboot_grace, |scenario, value| scenario.reboot_grace = value);

    let headings = [table.headings, MEASURES.map(String::from).to_vec()].concat();
    println!("| {} |\n|{}", headings.join(" | "), "---|".repeat(headings.len()));
    for (labels, scenario) in table.rows {
        let month = |seed| simulate(scenario, DAYS_A_MONTH, seed);
        let runs: Vec<Outcome> = (0..args.months).into_par_iter().map(month).collect();
        println!("| {} |", [labels, measures(&runs).to_vec()].concat().join(" | "));
    }
}

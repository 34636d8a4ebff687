//! Checks the model against what can be worked out on paper.

use torc_durability::{Mix, Outcome, Scenario, simulate};

const DAYS: u32 = 20;

/// A small fleet with links so fast that every repair takes just as long as its steward waits.
fn slow_to_notice(mix: &str) -> Scenario {
    Scenario {
        machines: 100,
        data_gb: 40.0,
        max_segment_mib: 512,
        link_mbit: 1_000_000,
        pace_mib: 1_000_000,
        chunk_kib: Some(1 << 20),
        repair_after: 1200,
        seat_delay: None,
        mix: mix.parse().unwrap(),
        ..Scenario::default()
    }
}

fn assert_near(what: &str, measured: f64, expected: f64, tolerance: f64) {
    assert!(
        (measured / expected - 1.0).abs() < tolerance,
        "{what}: measured {measured}, expected {expected}"
    );
}

#[test]
fn lost_majorities_match_the_closed_form() {
    let scenario = Scenario { data_gb: 8.0, ..slow_to_notice("0/0/100") };
    let outcome = simulate(scenario, 10 * DAYS, 1);
    // One of five goes, and before it is replaced two of the other four.
    let (rate, window) = (0.1 / 3600.0, f64::from(scenario.repair_after));
    let a_second = scenario.segments() as f64 * 5.0 * rate * 6.0 * (rate * window).powi(2);
    let expected = a_second * f64::from(10 * DAYS) * 86400.0;
    assert_near("from near misses", outcome.expected_lost_majorities, expected, 0.25);
    assert_near("counted", outcome.lost_majorities.into(), expected, 0.35);
    assert_eq!(outcome.calls_with_data_at_risk, outcome.lost_majorities);
}

#[test]
fn with_thin_voters_the_window_is_the_seat_delay() {
    let today = Scenario { data_gb: 8.0, repair_after: 240, ..slow_to_notice("0/0/100") };
    let calls = |seat_delay| simulate(Scenario { seat_delay, ..today }, 20 * DAYS, 1).expected_operator_calls;
    // The chance of two more deaths within the window goes with its square.
    assert_near("a delay of half the repair", calls(Some(120)), calls(None) / 4.0, 0.3);
}

#[test]
fn only_thin_voters_can_outlive_every_full_copy() {
    let today = Scenario { departing_percent_an_hour: 50.0, ..slow_to_notice("0/0/100") };
    assert_eq!(simulate(today, 3, 7).lost_ranges, 0);
    let outcome = simulate(Scenario { seat_delay: Some(3), ..today }, 3, 7);
    assert_near("lost ranges", outcome.lost_ranges.into(), outcome.expected_lost_ranges, 0.3);
}

#[test]
fn a_site_outage_needs_an_operator_if_a_machine_dies_before_thin_members_vote() {
    let base = Scenario { site_outages_a_year: 1000, repair_after: 60, ..slow_to_notice("0/0/100") };
    let seat_delay = 40;
    let outcome = simulate(Scenario { seat_delay: Some(seat_delay), data_gb: 100.0, ..base }, 10 * DAYS, 1);
    // Nearly every machine at the other two sites is in some group that has two seats at the dark one.
    let each = 2.0 / 3.0 * 100.0 * 0.1 / 3600.0 * f64::from(seat_delay);
    // Its death is as bad just before the outage as just after.
    assert_near("calls", outcome.operator_calls.into(), 2.0 * each * f64::from(outcome.site_outages), 0.3);
}

#[test]
fn a_loss_costs_a_repair_and_the_filling_of_its_replacement() {
    let lost_mbit = 5.0 * 40e3 * 8.0 * 0.1 / 3600.0 / 100.0;
    let scenario = Scenario { repair_after: 4, ..slow_to_notice("0/0/100") };
    // The replacement is filled to 0.7 of a share.
    assert_near("traffic", simulate(scenario, DAYS, 2).mean_mbit(), 1.7 * lost_mbit, 0.1);
}

#[test]
fn restarts_alone_never_need_an_operator() {
    let outcome = simulate(Scenario { departing_percent_an_hour: 100.0, ..slow_to_notice("0/100/0") }, 3, 3);
    assert!(outcome.lost_majorities > 0);
    assert_eq!(outcome.operator_calls, 0);
}

#[test]
fn graceful_leaves_weaken_nothing() {
    let outcome = simulate(slow_to_notice("100/0/0"), DAYS, 4);
    assert!(outcome.bytes_copied > 0.0 && outcome.repair_seconds.is_empty());
    assert_eq!(outcome.lost_majorities, 0);
}

#[test]
fn a_seed_determines_the_run() {
    let run = |seed| -> Outcome { simulate(slow_to_notice("20/60/20"), 1, seed) };
    assert_eq!(run(5), run(5));
    assert_ne!(run(5), run(6));
}

#[test]
fn a_mix_must_add_up() {
    assert!(["50/50", "50/50/50", "a/b/c"].iter().all(|text| text.parse::<Mix>().is_err()));
}

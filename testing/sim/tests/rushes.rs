//! Offered three times what it can carry, a ring serves most of that capacity on time, and is soon back to normal.

use clap::Parser;
use torc_sim::days::{self, Setup, Summary};
use torc_workload::{Day, Kind};

const RUSH_SECONDS: u64 = 8;

/// Also returns the capacity.
fn withstand(flags: &str) -> (Summary, f64) {
    let flags = format!(
        "days --nodes 12 --seconds {} --warm-up 2 --churn 0 --noise 0 --gateways 0 {flags}",
        2 * RUSH_SECONDS
    );
    let setup = Setup::parse_from(flags.split(' '));
    let summary = days::play(Day::Rush, &setup).unwrap();
    let story = format!("{}{}", summary.details(), summary.timeline());
    assert!(summary.on_time_a_second_in(0..RUSH_SECONDS, &Kind::ALL) >= 0.8 * setup.capacity(), "{story}");
    assert!(summary.percent_late_in(0..RUSH_SECONDS) <= 10.0, "{story}");
    assert!(summary.percent_on_time_in(RUSH_SECONDS + 5..2 * RUSH_SECONDS) >= 99.0, "{story}");
    assert_eq!(summary.evictions, 0, "{story}");
    (summary, setup.capacity())
}

#[test]
fn of_the_processors() {
    withstand("--bottleneck processor");
}

#[test]
fn of_links_with_shallow_queues() {
    withstand("--bottleneck link --queue-ms 40");
}

#[test]
fn of_links_with_deep_queues() {
    withstand("--bottleneck link --queue-ms 2000");
}

#[test]
fn of_disks_that_load_rows() {
    withstand("--bottleneck disk-reads");
}

/// With many segments, a window must fall below one to hold reads back, whereas all edits need the same segment.
#[test]
fn edits_keep_their_share_on_full_links_with_many_segments() {
    let flags = "days --nodes 12 --seconds 14 --warm-up 2 --churn 0 --noise 0 --gateways 0 --links 20 --segment-kib 500 \
        --mix read=678,page=56,recent=19,edit=47 --bottleneck link --capacity 1400 --overload 4";
    let setup = Setup::parse_from(flags.split_whitespace());
    let summary = days::play(Day::Rush, &setup).unwrap();
    for (kinds, share) in [(&Kind::ALL[..], 1.0), (&[Kind::Edit], 5.0 / 85.0)] {
        let on_time = summary.on_time_a_second_in(0..7, kinds);
        assert!(on_time >= 0.8 * share * setup.capacity(), "{on_time} of {kinds:?}\n{}", summary.timeline());
    }
}

/// Reads do not need these disks, so the edits are counted by themselves.
#[test]
fn of_disks_that_write_slowly() {
    let (summary, capacity) = withstand("--bottleneck disk-writes");
    let edits = summary.on_time_a_second_in(0..RUSH_SECONDS, &[Kind::Edit]);
    assert!(edits >= 0.8 * capacity * 5.0 / 85.0, "{edits} edits a second\n{}", summary.timeline());
}

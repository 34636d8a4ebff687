//! Short audits. They need root or user namespaces, and fail without.
//!
//! They use the `torc` binary that lies beside `torc-lab`. `cargo test --workspace` builds it, but Cargo cannot be told
//! that one package needs another's binary, so run `cargo build` before `cargo test -p torc-lab`.

mod day;

use std::fs;
use std::path::Path;
use std::process::Command;

use torc_cluster::LocalRing;

const LAB: &str = env!("CARGO_BIN_EXE_torc-lab");

// Only a few faults fit into a minute, so the ordinary ones are dealt out to two tests.
#[test]
fn a_minute_of_crashes_and_partitions_breaks_no_promise() {
    assert_a_minute_passes("--faults=coordinator,crash,interrupt,pause,blackout,lost-site,halves,unheard");
}

#[test]
fn a_minute_of_changing_members_and_lost_disks_breaks_no_promise() {
    assert_a_minute_passes("--faults=leave,shrink,join,replace,wipe,old-disks,failing-disk");
}

#[test]
fn two_runs_of_one_disk_lose_no_write_and_one_of_them_stops() {
    assert_each_passes("--faults=twin-beside,twin-dies,twin-stays");
}

#[test]
fn full_disks_and_damage_to_most_of_a_group_lose_nothing() {
    assert_each_passes("--faults=filled-disks,ruined-values");
}

#[test]
fn a_former_group_that_comes_back_on_old_disks_gives_no_wrong_answer() {
    assert_each_passes("--faults=crash,revival-cut-off");
}

#[test]
fn nodes_that_a_recovery_has_left_out_give_no_wrong_answer_and_stop() {
    assert_each_passes("--faults=recover");
}

#[test]
fn a_recovery_without_nodes_that_are_only_cut_off_gives_no_wrong_answer() {
    assert_each_passes("--faults=mistaken-recovery");
}

#[test]
fn a_gateway_that_is_killed_paused_or_cut_off_holds_nobody_up() {
    assert_each_passes("--faults=gateway-crash,gateway-pause,gateway-cut-off");
}

#[test]
fn a_crash_loop_does_not_stop_repair() {
    assert_each_passes("--faults=crash-loop");
}

#[test]
fn wrong_clocks_move_no_revision_and_are_reported() {
    assert_each_passes("--faults=clock-jump,clock-at-restart,clock-at-join");
}

#[test]
fn a_garbled_last_write_loses_nothing_even_on_every_node() {
    assert_each_passes("--faults=garble,garble-all");
}

#[test]
fn a_ring_that_already_runs_can_be_judged_again_and_again() {
    let ring = LocalRing::start(&Path::new(LAB).with_file_name("torc"), 5).unwrap();
    let endpoints = Vec::from_iter(ring.endpoints.iter().map(ToString::to_string)).join(",");
    for _ in 0..2 {
        assert_passes(&["--duration=1s", "--endpoints", &endpoints]);
    }
}

#[test]
fn a_missing_torc_binary_is_reported_before_anything_starts() {
    let folder = tempfile::tempdir().unwrap();
    let mut audit = Command::new(LAB);
    let output = audit.args(["audit", "--torc=absent", "--data=runs"]).current_dir(&folder).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains("no torc binary at absent"), "{said}");
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}

fn assert_a_minute_passes(faults: &str) {
    assert_bears_on_the_usual(&assert_passes(&["--duration=1m", "--require=segment_split=1", faults]));
}

/// With the nodes' usual history, which outlasts the run.
fn assert_each_passes(faults: &str) {
    assert_bears_on_the_usual(&assert_passes(&["--once", "--history-secs=300", faults]));
}

/// A promise without a case passes too. The ordinary load has many for each of these.
fn assert_bears_on_the_usual(report: &str) {
    for promise in [1, 2, 3, 4, 6, 7, 25, 26, 27, 28, 31, 34, 38, 39, 40, 44, 45, 47, 91, 92] {
        assert!(report.contains(&format!("\n{promise:3}  kept in")), "{promise} is untested: {report}");
    }
}

fn assert_passes(options: &[&str]) -> String {
    let output = Command::new(LAB).arg("audit").args(options).output().unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{report}");
    report
}

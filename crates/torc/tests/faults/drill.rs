//! A short `torc drill`.

use std::process::Command;

use crate::support::{Ring, torc};

const WITHOUT_PARTITIONS: &str =
    "--faults=coordinator,kill,restart,pause,leave,join,replace,wipe,rollback,full-disk,blackout";

#[test]
fn a_minute_of_faults_breaks_no_promise() {
    let script = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && nft add table ip trial";
    let trial = Command::new("unshare").args(["--net", "--map-root-user", "sh", "-c", script]).output();
    let can_partition = trial.is_ok_and(|trial| trial.status.success());

    let mut drill = torc();
    drill.args(["drill", "--duration=1m", "--rate=200", "--require=segment_split=1"]);
    let output = drill.args((!can_partition).then_some(WITHOUT_PARTITIONS)).output().unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{report}");
}

#[test]
fn a_ring_that_already_runs_can_be_judged_again_and_again() {
    let ring = Ring::start(5);
    let endpoints: Vec<_> = ring.endpoints.iter().map(ToString::to_string).collect();
    for _ in 0..2 {
        let output =
            torc().args(["drill", "--duration=1s", "--endpoints", &endpoints.join(",")]).output().unwrap();
        let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(output.status.success(), "{report}");
    }
}

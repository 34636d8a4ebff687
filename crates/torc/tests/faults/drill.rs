//! A short `torc drill`.

use std::process::Command;

use crate::support::torc;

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

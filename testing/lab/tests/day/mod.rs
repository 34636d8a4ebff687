//! `torc-lab day` on a small ring. These assert answers and plumbing. A busy machine can only make times longer and rates lower,
//! so those are bounded on one side alone.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::Value;

const SMALL: &str = "--nodes=6 --articles=2000 --segments-per-node=10 --rate=150 --warm-up=1";

fn day(folder: &Path, flags: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_torc-lab"));
    command
        .arg("day")
        .args(SMALL.split(' '))
        .args(flags.split(' '))
        .current_dir(folder)
        .args(["--disks=disks", "--out=out"]);
    fs::create_dir_all(folder.join("disks")).unwrap();
    command
}

#[test]
fn bad_flags_are_refused_before_anything_starts() {
    let folder = tempfile::tempdir().unwrap();
    for (flags, complaint) in [
        ("doomsday", "invalid value"),
        ("calm --round-trips-ms=20,40", "three numbers"),
        ("calm --torc=nowhere", "no torc binary at nowhere"),
        ("calm --node-flag=--fast", "torc node says: error: unexpected argument '--fast'"),
        ("calm --bench-flag=--timeout=never", "torc bench says: error: invalid value 'never'"),
    ] {
        let output = day(folder.path(), flags).output().unwrap();
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(complaint),
            "{output:?}"
        );
        assert!(!folder.path().join("out").exists());
    }
}

mod as_root {
    use super::*;

    #[test]
    fn a_day_with_a_death_keeps_to_its_limits_and_fills_its_row() {
        let folder = tempfile::tempdir().unwrap();
        let output = day(
            folder.path(),
            "ordinary --seconds=12 --link-mbit=10 --keep=ring --gateways=0 --noise=0 --warm --revisions=1",
        )
        .output()
        .unwrap();
        let printed = [&output.stderr, &output.stdout].map(|it| String::from_utf8_lossy(it)).concat();
        // 3 says only that the machine was too busy for the figures to count.
        assert!(matches!(output.status.code(), Some(0 | 3)), "{printed}");
        let row: Value =
            serde_json::from_slice(&fs::read(folder.path().join("out/row.json")).unwrap()).unwrap();
        let number = |pointer: &str| {
            row.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {pointer}: {printed}"))
        };

        assert!((1500.0..2100.0).contains(&number("/counted/offered")), "{printed}");
        assert!(number("/counted/errors") > 0.0, "nothing was sent to the dead node: {printed}");
        assert!(row["incidents"][0]["what"].as_str().unwrap().ends_with("dies"), "{printed}");
        assert!(number("/operations/read/p50_ms") >= 20.0, "a read needs another site: {printed}");
        assert!(number("/bench/delays/probes") > 100.0, "{printed}");
        assert!(number("/nodes/received_mbit/peak") < 11.0, "{printed}");
        let bits = number("/nodes/sent_mbit/integral") + number("/nodes/received_mbit/integral");
        assert!(bits * 1e6 / 8.0 / number("/nodes/packets/integral") <= 1514.0, "{printed}");
        for measure in ["cpu_percent", "syncs", "disk_writes", "memory_mb", "data_mb"] {
            assert!(number(&format!("/nodes/{measure}/mean")) > 0.0, "{measure}: {printed}");
        }
        for limit in row["not_imposed"].as_object().unwrap().keys() {
            assert!(printed.contains(&format!("NO {limit} limit")), "{printed}");
        }
        assert!(fs::read_to_string(folder.path().join("out/plot.svg")).unwrap().contains("dies"));
        assert_eq!(fs::read_dir(folder.path().join("disks")).unwrap().count(), 0);

        let output = day(folder.path(), "calm --keep=ring --layout=hashed").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("holds another ring"), "{output:?}");
        fs::remove_dir_all(folder.path().join("out")).unwrap();
        a_killed_run_on_the_kept_ring_leaves_nothing_behind(folder.path());
    }

    #[test]
    fn a_day_goes_through_gateways_and_its_ideal_reads_meet_its_noise() {
        let folder = tempfile::tempdir().unwrap();
        let output = day(folder.path(), "loss-everywhere --seconds=12 --churn=0 --noise=5").output().unwrap();
        let printed = [&output.stderr, &output.stdout].map(|it| String::from_utf8_lossy(it)).concat();
        assert!(matches!(output.status.code(), Some(0 | 3)), "{printed}");
        let row: Value =
            serde_json::from_slice(&fs::read(folder.path().join("out/row.json")).unwrap()).unwrap();
        assert_eq!((&row["gateways"], &row["ring"]["revisions"]), (&3.into(), &62.into()), "{printed}");
        assert!(row["gateway_us_per_operation"].as_f64().unwrap() > 0.0, "{printed}");
        assert!(row["floor"]["reads"].as_u64().unwrap() > 100, "{printed}");
        assert!((10.0..99.0).contains(&row["floor"]["on_time_percent"].as_f64().unwrap()), "{printed}");
    }

    fn a_killed_run_on_the_kept_ring_leaves_nothing_behind(folder: &Path) {
        let mut lab = day(folder, "calm --keep=ring").stderr(Stdio::null()).spawn().unwrap();
        await_that("the traffic begins", || {
            assert_eq!(lab.try_wait().unwrap(), None);
            folder.join("out/logs/c.log").exists()
        });
        assert!(!folder.join("out/logs/load.log").exists(), "the ring was loaded again");
        let disks = fs::read_dir(folder.join("disks")).unwrap().next().unwrap().unwrap().path();
        let name = disks.file_name().unwrap().to_str().unwrap();
        let processes = || files_with(name, "/proc", "cmdline");
        let loop_devices = || files_with(name, "/sys/block", "loop/backing_file");
        assert!(processes().len() > 6 && loop_devices().len() == 6);
        let groups: String =
            processes().iter().flat_map(|it| fs::read_to_string(it.with_file_name("cgroup"))).collect();
        let groups = groups
            .lines()
            .filter(|line| line.contains(name))
            .map(|line| line.split_once(':').unwrap().1.replacen(':', "", 1));
        let groups = Vec::from_iter(groups.map(|group| Path::new("/sys/fs/cgroup").join(group)));
        assert!(groups.iter().all(|group| group.exists()), "{groups:?}");

        lab.kill().and_then(|()| lab.wait()).unwrap();
        await_that("everything is gone", || {
            processes().is_empty()
                && loop_devices().is_empty()
                && !disks.exists()
                && !groups.iter().any(|group| group.exists())
        });
    }

    /// Of the `file` in each folder under `parent`, those that contain `text`.
    fn files_with(text: &str, parent: &str, file: &str) -> Vec<PathBuf> {
        let files = fs::read_dir(parent).unwrap().flatten().map(|entry| entry.path().join(file));
        files.filter(|file| fs::read_to_string(file).is_ok_and(|it| it.contains(text))).collect()
    }

    fn await_that(what: &str, mut holds: impl FnMut() -> bool) {
        let began = Instant::now();
        while !holds() {
            assert!(began.elapsed() < Duration::from_secs(180), "gave up waiting until {what}");
            sleep(Duration::from_millis(200));
        }
    }
}

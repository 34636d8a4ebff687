//! Short audits. They need root or user namespaces, and fail without.
//!
//! They use the `torc` binary that lies beside `torc-lab`. `cargo test --workspace` builds it, but Cargo cannot be told
//! that one package needs another's binary, so run `cargo build` before `cargo test -p torc-lab`.

mod day;

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const LAB: &str = env!("CARGO_BIN_EXE_torc-lab");

// Only a few faults fit into a minute, so the ordinary ones are dealt out to two tests.
#[test]
fn a_minute_of_crashes_and_partitions_breaks_no_promise() {
    assert_a_minute_passes("--faults=coordinator,crash,interrupt,pause,blackout,lost-site,halves,unheard");
}

#[test]
fn a_minute_of_changing_members_and_lost_disks_breaks_no_promise() {
    assert_a_minute_passes("--faults=leave,shrink,join,replace,wipe,old-disks,full-disk");
}

#[test]
fn two_runs_of_one_disk_lose_no_write_and_one_of_them_stops() {
    assert_each_passes("--faults=twin-beside,twin-dies,twin-stays");
}

#[test]
fn a_former_group_that_comes_back_on_old_disks_gives_no_wrong_answer() {
    assert_each_passes("--faults=crash,revival-cut-off");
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
    let folder = tempfile::tempdir().unwrap();
    let mut ring = LocalRing::start(folder.path());
    let endpoints = ring.await_endpoints(folder.path());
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
    assert_passes(&["--duration=1m", "--require=segment_split=1", faults]);
}

/// With the nodes' usual history, which outlasts the run.
fn assert_each_passes(faults: &str) {
    assert_passes(&["--once", "--history-secs=300", faults]);
}

fn assert_passes(options: &[&str]) {
    let output = Command::new(LAB).arg("audit").args(options).output().unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{report}");
}

/// A run of `torc up`, which ends when this is dropped.
struct LocalRing(Child);

impl LocalRing {
    const NODES: u16 = 5;
    /// Only a process that hangs takes this long.
    const TIMEOUT: Duration = Duration::from_secs(120);

    fn start(folder: &Path) -> Self {
        let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        let mut candidates = (0..1000).map(|_| rand::random_range(10_000..31_000));
        let port = candidates.find(|&first| (first..first + 4 * Self::NODES).all(is_free)).unwrap();
        let mut up = Command::new(Path::new(LAB).with_file_name("torc"));
        up.args(["up", &format!("--nodes={}", Self::NODES), &format!("--base-port={port}"), "--data"]);
        Self(up.arg(folder).spawn().expect("`cargo build` has put torc beside torc-lab"))
    }

    /// Returns the client addresses, separated by commas, once the ring serves.
    fn await_endpoints(&mut self, folder: &Path) -> String {
        let started = Instant::now();
        loop {
            let listing = fs::read_to_string(folder.join("endpoints")).unwrap_or_default();
            let endpoints: Vec<_> = listing.lines().collect();
            if endpoints.len() == usize::from(Self::NODES) {
                return endpoints.join(",");
            }
            assert_eq!(self.0.try_wait().unwrap(), None, "the ring exited before it served");
            assert!(started.elapsed() < Self::TIMEOUT, "the ring did not come up");
            sleep(Duration::from_millis(50));
        }
    }
}

impl Drop for LocalRing {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            // Not `Child::kill`: `torc up` has to stop its own children.
            _ = kill(Pid::from_raw(self.0.id().cast_signed()), Signal::SIGTERM);
            _ = self.0.wait();
        }
    }
}

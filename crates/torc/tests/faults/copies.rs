//! Nodes that can see for themselves that they may have been taken back in time.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use nix::sys::signal::Signal;
use nix::sys::statfs::{EXT4_SUPER_MAGIC, statfs};
use tempfile::NamedTempFile;

use crate::faults::receipts::Receipts;
use crate::faults::recover::{assert_refuses, recover_with};
use crate::support::fleet::{Fleet, eventually};

async fn move_folders(fleet: &mut Fleet, numbers: &[usize]) {
    fleet.kill(numbers.iter().copied()).await;
    for &number in numbers {
        let (data, copy) = (&fleet[number].data, fleet.folder().join("copy"));
        assert!(Command::new("cp").arg("-a").args([data, &copy]).status().unwrap().success());
        fs::remove_dir_all(data).and_then(|()| fs::rename(&copy, data)).unwrap();
    }
    numbers.iter().for_each(|&number| fleet.start(number));
}

#[tokio::test]
async fn on_ext4_a_majority_of_copied_folders_waits_for_its_operator() {
    let mut fleet = Fleet::found(5).await;
    let is_ext4 = statfs(fleet.folder()).unwrap().filesystem_type() == EXT4_SUPER_MAGIC;
    assert!(is_ext4, "this test cannot run: other file systems may not show what is a copy");
    let receipts = Receipts::collect(&fleet).await;
    move_folders(&mut fleet, &[0, 1, 2]).await;
    // A node that does not listen yet would refuse at once, and `torc recover` would take it for lost.
    fleet.await_meeting().await;
    assert_refuses(&fleet).await;

    eventually(async || {
        let (succeeded, said) = recover_with(&fleet, &[], "no");
        (!succeeded && said.contains("or are copies")).then_some(()).ok_or(said)
    })
    .await;
    let (succeeded, said) = recover_with(&fleet, &[], "recover");
    assert!(succeeded && said.contains("serve again"), "{said}");
    receipts.assert_honoured(&fleet).await;
}

/// Stands in for the VMClock device of every machine in a fleet.
struct Hypervisor(NamedTempFile);

impl Hypervisor {
    /// Three of the five nodes are left, so the ring serves only as long as they trust their memories.
    async fn with_bare_majority() -> (Self, Fleet, Receipts) {
        let mut page = [0; 4096];
        page[..4].copy_from_slice(b"VCLK");
        // The flag which says that there is a generation counter.
        page[25] = 1;
        let device = NamedTempFile::new().unwrap();
        fs::write(&device, page).unwrap();
        let mut fleet = Fleet::found_with(5, &[&format!("--vmclock={}", device.path().display())]).await;
        fleet.kill([3, 4]).await;
        let receipts = Receipts::collect(&fleet).await;
        (Self(device), fleet, receipts)
    }

    fn announce_restore(&self) {
        self.0.as_file().write_all_at(&[1], 104).unwrap();
    }
}

#[tokio::test]
async fn a_machine_that_is_restored_while_its_node_is_stopped_counts_as_rebooted() {
    let (hypervisor, mut fleet, receipts) = Hypervisor::with_bare_majority().await;
    fleet.kill(0..3).await;
    (0..3).for_each(|number| fleet.start(number));
    receipts.assert_honoured(&fleet).await;

    fleet.kill(0..3).await;
    hypervisor.announce_restore();
    (0..3).for_each(|number| fleet.start(number));
    fleet.await_meeting().await;
    assert_refuses(&fleet).await;
    (3..5).for_each(|number| fleet.start(number));
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn a_running_node_whose_machine_is_restored_answers_nothing_from_its_memory() {
    let (hypervisor, mut fleet, receipts) = Hypervisor::with_bare_majority().await;
    fleet.running().for_each(|node| node.signal(Signal::SIGSTOP));
    hypervisor.announce_restore();
    fleet.running().for_each(|node| node.signal(Signal::SIGCONT));
    // First as they wake, and then in their next runs.
    assert_refuses(&fleet).await;
    fleet.await_meeting().await;
    assert_refuses(&fleet).await;
    (3..5).for_each(|number| fleet.start(number));
    receipts.assert_honoured(&fleet).await;
}

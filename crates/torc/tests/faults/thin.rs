//! Members die faster than their segment can be copied.

use std::fs;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tempfile::NamedTempFile;
use torc_etcd_api::pb::RangeRequest;

use crate::faults::receipts::Receipts;
use crate::faults::recover::{assert_refuses, recover_with};
use crate::support::client::{Client, Request, Transport, entries_of, put, revision_of};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

/// At 1 MiB/s, a copy takes more than a minute.
const BALLAST_MIB: usize = 64;

struct SlowRing {
    fleet: Fleet,
    drill_file: NamedTempFile,
}

impl SlowRing {
    /// It has one segment.
    async fn found() -> Self {
        let drill_file = NamedTempFile::new().unwrap();
        fs::write(&drill_file, r#"{"copy_mib_per_second": 1}"#).unwrap();
        let option = format!("--drill-file={}", drill_file.path().display());
        let fleet = Fleet::found_with(10, &[&option, "--segment-kib=1048576"]).await;
        let client = Client::new(fleet.endpoint());
        for index in 0..BALLAST_MIB {
            let request = put(ballast_key(index), ballast(index));
            eventually(async || client.call(Transport::Grpc, &request).await.map_err(|it| it.message)).await;
        }
        Self { fleet, drill_file }
    }

    fn speed_up(&self) {
        fs::write(&self.drill_file, "{}").unwrap();
    }

    async fn await_voters(&self, full: usize, thin: usize) {
        eventually(async || {
            let status = self.fleet.status();
            let count = |list: &Value| list.as_array().map_or(0, Vec::len);
            let segment = &status["segments"][0];
            let is_so = count(&segment["members"]) == full && count(&segment["thin_voters"]) == thin;
            is_so
                .then_some(())
                .ok_or(format!("there are not {full} full voters and {thin} thin ones: {status:#}"))
        })
        .await
    }

    /// Waits until these members know that they have every write so far.
    async fn await_resolved(&self, members: &[usize]) {
        let last = Client::new(self.fleet.endpoint()).call(Transport::Grpc, &put("zz", "")).await.unwrap();
        for &member in members {
            eventually(async || {
                let page = reqwest::get(format!("http://{}/node", self.fleet[member].client)).await.unwrap();
                let report: Value = serde_json::from_slice(&page.bytes().await.unwrap()).unwrap();
                let has_resolved = report["seats"][0]["resolved_ts"].as_i64() >= Some(revision_of(&last));
                has_resolved.then_some(()).ok_or(format!("node{member} lags"))
            })
            .await;
        }
    }

    /// How many of the ballast's keys are there. Each must have its value.
    async fn ballast_left(&self) -> usize {
        let client = Client::new(self.fleet.endpoint());
        let mut left = 0;
        for index in 0..BALLAST_MIB {
            let key = ballast_key(index).into();
            let request = Request::RequestRange(RangeRequest { key, ..Default::default() });
            let answer =
                eventually(async || client.call(Transport::Grpc, &request).await.map_err(|it| it.message));
            for entry in entries_of(&answer.await) {
                assert!(entry.value == ballast(index), "the value of {:?} has changed", entry.key);
                left += 1;
            }
        }
        left
    }
}

/// Above the keys of the receipts.
fn ballast_key(index: usize) -> String {
    format!("z{index:02}")
}

/// Noise, since a copy is paced by its compressed bytes.
fn ballast(index: usize) -> Vec<u8> {
    SmallRng::seed_from_u64(index as u64).random_iter().take(1 << 20).collect()
}

#[tokio::test]
async fn three_members_die_before_one_copy_has_ended_and_nothing_is_lost() {
    let mut ring = SlowRing::found().await;
    let receipts = Receipts::default();
    let mut writers = receipts.keep_writing(&ring.fleet);
    let members = ring.fleet.await_members().await;
    // At most two seats are thin, so the third stays empty until its copy ends.
    for (dead, thin) in [(1, 1), (2, 2), (3, 2)] {
        ring.fleet.kill([members[dead - 1]]).await;
        ring.await_voters(5 - dead, thin).await;
        receipts.await_more().await;
    }
    let survivor = format!("--endpoint={}", ring.fleet[members[4]].client);
    assert!(torc().args(["status", &survivor]).output().unwrap().status.success());
    assert!(!torc().args(["safe-to-stop", &survivor]).output().unwrap().status.success());
    assert_eq!(ring.ballast_left().await, BALLAST_MIB);

    // In the end, only the new copies are left to tell.
    ring.speed_up();
    ring.fleet.await_whole().await;
    writers.shutdown().await;
    ring.fleet.kill(members[3..].iter().copied()).await;
    receipts.assert_honoured(&ring.fleet).await;
    assert_eq!(ring.ballast_left().await, BALLAST_MIB);
}

#[tokio::test]
async fn a_thin_member_alone_needs_a_separate_consent_and_its_holder_brings_the_older_data_back() {
    let mut ring = SlowRing::found().await;
    let members = ring.fleet.await_members().await;
    let holder = members[0];
    ring.await_resolved(&members).await;
    ring.fleet.kill([holder]).await;
    ring.await_voters(4, 1).await;
    ring.fleet.kill(members[1..].iter().copied()).await;

    let (succeeded, said) = recover_with(&ring.fleet, &["--yes", "--not-a-partition"], "");
    let names_holder = said.contains(&ring.fleet[holder].peer.to_string());
    assert!(!succeeded && names_holder && said.contains("OLDER DATA IS LOST"), "{said}");
    assert!(said.contains("nothing was changed") && said.contains("--give-up-older-data"), "{said}");
    assert_refuses(&ring.fleet).await;

    ring.speed_up();
    ring.fleet.start(holder);
    eventually(async || {
        let (_, said) = recover_with(&ring.fleet, &[], "no");
        (said.contains("No majority serves") && !said.contains("EVERYTHING")).then_some(()).ok_or(said)
    })
    .await;
    // The others may have resolved a little more than the holder, before it died.
    let (succeeded, said) =
        recover_with(&ring.fleet, &["--give-up-older-data", "--not-a-partition"], "recover");
    assert!(succeeded && said.contains("serve again"), "{said}");
    assert_eq!(ring.ballast_left().await, BALLAST_MIB);
    ring.fleet.await_whole().await;
}

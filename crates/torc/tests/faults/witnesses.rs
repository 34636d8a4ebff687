//! What `torc status` and `torc recover` do when witnesses keep a group from starting after a power cut.

use std::fs;
use std::process::Command;
use std::time::Duration;

use crate::faults::receipts::Receipts;
use crate::faults::recover::recover_with;
use crate::support::client::{Client, Request, Transport, everything, put};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

const NODES: usize = 6;

async fn await_status(fleet: &Fleet, any_of: &[&str]) -> String {
    eventually(async || {
        let output = torc().args(["status", &format!("--endpoint={}", fleet.endpoint())]).output().unwrap();
        let said = String::from_utf8(output.stdout).unwrap();
        if any_of.iter().any(|words| said.contains(words)) { Ok(said) } else { Err(said) }
    })
    .await
}

/// The ring loses power, and its only spare stays away. Gives the members.
async fn leave_the_members_waiting(fleet: &mut Fleet) -> Vec<usize> {
    // It takes the spare about a second to become their witness, and longer on a busy machine.
    for attempt in 1..=5 {
        tokio::time::sleep(Duration::from_secs(3 * attempt)).await;
        let members = fleet.await_members().await;
        fleet.kill(0..NODES).await;
        members.iter().for_each(|&member| fleet.start_after_power_cut(member));
        let endings =
            ["waiting for witnesses", "every key has all its replicas", "Every key has all its replicas"];
        if await_status(fleet, &endings).await.contains(endings[0]) {
            return members;
        }
        (0..NODES).filter(|node| !members.contains(node)).for_each(|spare| fleet.start(spare));
        fleet.await_whole().await;
    }
    panic!("the members never wait for the spare");
}

#[tokio::test]
async fn a_plain_recovery_ends_the_wait_for_a_witness() {
    let mut fleet = Fleet::found(NODES).await;
    let receipts = Receipts::collect(&fleet).await;
    leave_the_members_waiting(&mut fleet).await;

    let (succeeded, said) = recover_with(&fleet, &[], "recover");
    assert!(succeeded && said.contains("waiting for witnesses. Nothing is lost"), "{said}");
    receipts.assert_honoured(&fleet).await;
}

#[tokio::test]
async fn a_plain_recovery_refuses_when_a_witness_objects() {
    let mut fleet = Fleet::found(NODES).await;
    let receipts = Receipts::collect(&fleet).await;
    let members = leave_the_members_waiting(&mut fleet).await;
    fleet.kill(members.clone()).await;
    let folders = Vec::from_iter(members.iter().map(|&member| fleet[member].data.clone()));
    for folder in &folders {
        assert!(
            Command::new("cp")
                .arg("-a")
                .arg(folder)
                .arg(folder.with_extension("old"))
                .status()
                .unwrap()
                .success()
        );
    }

    (0..NODES).for_each(|node| fleet.start_after_power_cut(node));
    receipts.assert_honoured(&fleet).await;
    fleet.kill(members.clone()).await;
    for folder in &folders {
        fs::remove_dir_all(folder).and_then(|()| fs::rename(folder.with_extension("old"), folder)).unwrap();
    }
    members.iter().for_each(|&member| fleet.start_after_power_cut(member));
    await_status(&fleet, &["Witnesses object"]).await;

    let (succeeded, said) = recover_with(&fleet, &["--yes"], "");
    assert!(
        !succeeded && said.contains("A LATER GROUP MAY BE") && said.contains("--overrule-witnesses"),
        "{said}"
    );
    let (succeeded, said) = recover_with(&fleet, &["--overrule-witnesses"], "recover");
    assert!(succeeded && said.contains("serve again"), "{said}");
    receipts.assert_honoured(&fleet).await;
}

/// The ring has no spare, and so no witness that could object.
#[tokio::test]
async fn members_whose_logs_have_lost_an_acknowledged_write_answer_only_after_a_recovery() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::collect(&fleet).await;
    fleet.kill(3..5).await;
    let client = Client::new(fleet[0].client);
    let call = async |request| client.call(Transport::Grpc, &request).await.map_err(|it| it.message);
    eventually(async || call(put("key", "old")).await).await;
    let stores = [0, 1, 2].map(|number| fleet[number].data.join("store"));
    let points = stores.each_ref().map(|store| fs::read(store.join("SYNCED")).unwrap());
    eventually(async || call(put("key", "new")).await).await;
    fleet.kill(0..3).await;
    for (store, point) in stores.iter().zip(points) {
        let [start, offset] = [0, 2].map(|field| u64::from_le_bytes(point.as_chunks().0[field]));
        let log = fs::File::options().write(true).open(store.join(format!("changes-{start:016x}.log")));
        log.unwrap().set_len(offset).unwrap();
    }

    (0..5).for_each(|number| fleet.start(number));
    eventually(async || {
        assert!(call(Request::RequestRange(everything())).await.is_err(), "it answers without the write");
        let status = fleet.status().to_string();
        status.contains("Witnesses object").then_some(()).ok_or(status)
    })
    .await;
    assert!(fleet[0].log().contains("counts as an old disk"));
    assert!(!recover_with(&fleet, &["--yes"], "").0);
    let (succeeded, said) = recover_with(&fleet, &["--overrule-witnesses"], "recover");
    assert!(succeeded && said.contains("serve again"), "{said}");
    receipts.assert_honoured(&fleet).await;
}

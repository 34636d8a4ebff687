//! Backups that meet an outage or a recovery.

use std::process::Stdio;

use crate::copy::folder::dump;
use crate::copy::{bank, command, contents, revision_in, run};
use crate::support::fleet::{Fleet, eventually};

/// Gives the name of a folder whose backup was killed before its end.
async fn ring_with_an_unfinished_backup() -> (Fleet, String) {
    let fleet = Fleet::found_with(5, &["--segment-kib=1024"]).await;
    bank::open(fleet.endpoint()).await;
    fleet.await_rest().await;
    let folder = fleet.folder().join("monday");
    let name = format!("{}/", folder.display());
    let mut slow = command(fleet.endpoint(), &["backup", &name, "--mib-per-second=0.01"]);
    let mut slow = slow.stderr(Stdio::null()).spawn().unwrap();
    eventually(async || folder.join("manifest").exists().then_some(()).ok_or("it has not begun".into()))
        .await;
    slow.kill().await.unwrap();
    (fleet, name)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_is_finished_after_a_recovery_that_has_lost_nothing() {
    let (mut fleet, name) = ring_with_an_unfinished_backup().await;
    fleet.kill(0..5).await;
    (0..4).for_each(|number| fleet.start_after_power_cut(number));
    fleet.await_meeting().await;
    let node = fleet.endpoint();
    let said = run(node, &["recover", "--yes"]).await.unwrap();
    assert!(said.contains("othing was lost"), "{said}");
    let said = run(node, &["backup", &name]).await.unwrap();
    assert!(dump(&[&name]).unwrap() == contents(node, revision_in(&said)).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_is_not_finished_after_a_recovery_that_may_have_lost_writes() {
    let (mut fleet, name) = ring_with_an_unfinished_backup().await;
    fleet.give_up(2..5, "").await;
    let said = run(fleet.endpoint(), &["backup", &name]).await.unwrap_err();
    assert!(said.contains("begin again in an empty folder"), "{said}");
}

mod as_root {
    use std::time::Duration;

    use tokio::time::sleep;
    use torc_cluster::Sandbox;

    use super::*;
    use crate::support::client::{Client, Transport, put};
    use crate::support::cuts::{cut, heal};

    #[tokio::test]
    async fn a_backup_waits_although_no_node_hears_another_when_it_begins() {
        Sandbox::enter().unwrap();
        let fleet = Fleet::found(5).await;
        let (node, file) = (fleet.endpoint(), fleet.folder().join("backup").display().to_string());
        Client::new(node).call(Transport::Grpc, &put("k", "v")).await.unwrap();
        (0..4).for_each(|number| cut(&fleet, &[number], &Vec::from_iter(number + 1..5)));
        eventually(async || {
            let said = String::from_utf8(command(node, &["status"]).output().await.unwrap().stdout).unwrap();
            said.contains("and 2 more runs, but hears from no other node").then_some(()).ok_or(said)
        })
        .await;
        let line = ["backup", &file];
        let (said, ()) = tokio::join!(run(node, &line), async {
            sleep(Duration::from_secs(5)).await;
            heal();
        });
        said.unwrap();
        assert_eq!(dump(&[&file]).unwrap().len(), 1);
    }
}

#[tokio::test]
async fn a_recovery_that_may_lose_writes_does_not_age_the_last_backup() {
    let mut fleet = Fleet::found(5).await;
    let node = fleet.endpoint();
    bank::open(node).await;
    run(node, &["backup", &fleet.folder().join("monday").display().to_string()]).await.unwrap();
    // The note of the backup must be on the nodes that survive.
    eventually(async || run(node, &["verify"]).await).await;
    fleet.give_up(2..5, "").await;
    let ages = eventually(async || {
        let metrics = reqwest::get(format!("http://{node}/metrics")).await.unwrap().text().await.unwrap();
        let exported =
            metrics.lines().find_map(|it| it.strip_prefix("torc_last_backup_age_seconds ")?.parse().ok());
        let shown = fleet.status()["last_backup"]["age_seconds"].as_u64();
        exported.zip(shown).map(<[u64; 2]>::from).ok_or("no backup is known".into())
    })
    .await;
    assert!(ages.iter().all(|&age| age < 3600), "{ages:?}");
}

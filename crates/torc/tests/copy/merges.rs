//! What a follower's later full backups must not change.

use std::fs;
use std::path::Path;

use etcd_client::{Client, PutOptions};
use tokio::time::timeout;

use crate::copy::folder::dump;
use crate::copy::follow::{await_file, files, follow, last_revision, stop, write};
use crate::copy::{contents, import, run};
use crate::support::TIMEOUT;
use crate::support::fleet::{Fleet, eventually};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_parts_of_a_restore_fit_together_whichever_full_backups_they_begin_with() {
    let fleet = Fleet::found(5).await;
    let (node, folder) = (fleet.endpoint(), &fleet.folder().join("backups").display().to_string());
    import(node, 0..200, 1000).await.unwrap();
    let follower = follow(node, folder, &["--full-every=1s"]);
    await_file(folder, "full", 1).await;
    import(node, 200..400, 1000).await.unwrap();
    await_file(folder, "full", write(node, "k/last", "").await).await;
    stop(follower).await;
    let expected = contents(node, 0).await;
    run(node, &["delete-range", "--prefix=k/", "--yes"]).await.unwrap();

    let moment = &format!("--until-revision={}", last_revision(folder, "full"));
    run(node, &["restore", folder, moment, "--part=2/2"]).await.unwrap();
    assert!((150..250).contains(&contents(node, 0).await.len()));
    files(folder, "full")[1..].iter().for_each(|name| fs::remove_file(Path::new(folder).join(name)).unwrap());
    run(node, &["restore", folder, moment, "--part=1/2"]).await.unwrap();
    assert!(contents(node, 0).await == expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_is_to_keep_leased_keys_merges_no_backup_that_lacks_them() {
    let fleet = Fleet::found(5).await;
    let (node, folder) = (fleet.endpoint(), &fleet.folder().join("backups").display().to_string());
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    let lease = client.lease_grant(600, None).await.unwrap().id();
    client.put("session", "", Some(PutOptions::new().with_lease(lease))).await.unwrap();
    let follower = follow(node, folder, &[]);
    await_file(folder, "full", 1).await;
    stop(follower).await;

    let refusal = timeout(TIMEOUT, run(node, &["backup", folder, "--follow", "--keep-leased"])).await;
    assert!(refusal.expect("it goes on").unwrap_err().contains("begun without --keep-leased"));

    // The folders of earlier releases do not say.
    fs::remove_file(Path::new(folder).join("keeps-leased")).unwrap();
    let unsaved = write(node, "page", "").await;
    let follower = follow(node, folder, &["--keep-leased"]);
    await_file(folder, "full", unsaved).await;
    await_file(folder, "changes", unsaved).await;
    stop(follower).await;
    assert_eq!(Vec::from_iter(dump(&[folder]).unwrap().into_keys()), ["page", "session"]);
    assert!(dump(&[folder, &format!("--until-revision={unsaved}")]).unwrap().contains_key(&b"page"[..]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_makes_room_on_a_full_disk_as_root() {
    let fleet = Fleet::found(5).await;
    import(fleet.endpoint(), 0..200, 1000).await.unwrap();
    let [folder, log] = ["backups", "follower.log"].map(|name| fleet.folder().join(name));
    fs::create_dir(&folder).unwrap();
    let script = r#"mount -t tmpfs -o size=1m tmpfs "$0" && ! "$@" && ! cat /dev/zero > "$0/rest" && exec "$@" --keep=1s"#;
    let mut follower = tokio::process::Command::new("unshare");
    follower
        .args(["--mount", "sh", "-c", script])
        .arg(&folder)
        .args([env!("CARGO_BIN_EXE_torc"), "backup"])
        .arg(&folder);
    follower.args(["--follow", "--save-every=1s", "--full-every=2s", "--compression=0"]);
    follower.arg(format!("--endpoint={}", fleet.endpoint())).stdout(fs::File::create(&log).unwrap());
    let mut follower = follower.kill_on_drop(true).spawn().unwrap();
    eventually(async || {
        let said = fs::read_to_string(&log).unwrap();
        let has_gone_on =
            said.split_once("Deleted the files").is_some_and(|(_, later)| later.contains("has 200 keys"));
        assert!(has_gone_on || follower.try_wait().unwrap().is_none(), "it has ended: {said}");
        has_gone_on.then_some(()).ok_or(said)
    })
    .await;
}

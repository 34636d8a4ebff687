//! What backups and restores do with keys that have a lease.

use std::process::Stdio;

use etcd_client::{Client, LockOptions, PutOptions};

use crate::copy::taps::tapped_ring;
use crate::copy::{command, contents, run};
use crate::support::Ring;
use crate::support::fleet::eventually;

#[tokio::test]
async fn a_backup_leaves_leased_keys_out_and_a_restore_leaves_them_alone() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    let lease = client.lease_grant(600, None).await.unwrap().id();
    client.put("\0article", "", None).await.unwrap();
    client.put("lock", "", Some(PutOptions::new().with_lease(lease))).await.unwrap();
    let folder = tempfile::tempdir().unwrap();
    let file = |name: &str| folder.path().join(name).display().to_string();

    let said = run(node, &["backup", &file("without")]).await.unwrap();
    assert!(said.contains("has 1 key ("), "{said}");
    assert!(run(node, &["backup", &file("with"), "--keep-leased"]).await.unwrap().contains("has 2 keys"));

    client.put("added", "", None).await.unwrap();
    run(node, &["restore", &file("without"), "--overwrite", "--yes"]).await.unwrap();
    assert_eq!(Vec::from_iter(contents(node, 0).await.into_keys()), ["\0article", "lock"]);

    client.lease_revoke(lease).await.unwrap();
    run(node, &["restore", &file("with"), "--missing-only"]).await.unwrap();
    assert_eq!(client.get("lock", None).await.unwrap().kvs()[0].lease(), 0);
}

#[tokio::test]
async fn delete_range_deletes_leased_keys_too() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    let lease = client.lease_grant(600, None).await.unwrap().id();
    client.put("session/1", "", Some(PutOptions::new().with_lease(lease))).await.unwrap();

    let said = run(node, &["delete-range", "--prefix=session/", "--yes"]).await.unwrap();
    assert!(said.contains("Deleted 1 key"), "{said}");
    assert!(contents(node, 0).await.is_empty());

    client.put("session/1", "", None).await.unwrap();
    client.put("session/2", "", Some(PutOptions::new().with_lease(lease))).await.unwrap();
    let with_keys = etcd_client::LeaseTimeToLiveOptions::new().with_keys();
    assert_eq!(client.lease_time_to_live(lease, Some(with_keys)).await.unwrap().keys(), [b"session/2"]);
    client.lease_revoke(lease).await.unwrap();
    assert_eq!(Vec::from_iter(contents(node, 0).await.into_keys()), ["session/1"]);
}

#[tokio::test]
async fn a_restored_key_outlives_a_lease_that_it_was_given_since_the_backup() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    let folder = tempfile::tempdir().unwrap();
    let file = &folder.path().join("backup").display().to_string();
    client.put("article", "grass", None).await.unwrap();
    run(node, &["backup", file]).await.unwrap();

    let lease = client.lease_grant(600, None).await.unwrap().id();
    client.put("article", "grass", Some(PutOptions::new().with_lease(lease))).await.unwrap();
    run(node, &["restore", file, "--overwrite", "--yes"]).await.unwrap();
    client.lease_revoke(lease).await.unwrap();
    assert_eq!(Vec::from_iter(contents(node, 0).await.into_keys()), ["article"]);
}

/// The key stays at the front of its queue, so the lock gets no second holder.
#[tokio::test]
async fn a_live_lock_in_a_backup_is_restored_as_an_ordinary_key_and_keeps_its_place() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    let folder = tempfile::tempdir().unwrap();
    let file = &folder.path().join("backup").display().to_string();
    let lease = client.lease_grant(600, None).await.unwrap().id();
    let lock = client.lock("lock", Some(LockOptions::new().with_lease(lease))).await.unwrap();
    let created = client.get(lock.key(), None).await.unwrap().kvs()[0].create_revision();
    run(node, &["backup", file, "--keep-leased"]).await.unwrap();

    run(node, &["restore", file, "--overwrite", "--yes"]).await.unwrap();
    client.lease_revoke(lease).await.unwrap();
    let found = client.get(lock.key(), None).await.unwrap();
    assert_eq!((found.kvs()[0].create_revision(), found.kvs()[0].lease()), (created, 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_gets_a_lease_at_the_last_moment_is_spared_by_a_restore_but_not_by_delete_range() {
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let node = fleet.endpoint();
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    let lease = client.lease_grant(600, None).await.unwrap().id();
    let file = &fleet.folder().join("backup").display().to_string();
    run(node, &["backup", file]).await.unwrap();

    for (key, line, stays) in [
        ("lock/first", &["restore", file, "--overwrite", "--yes"][..], true),
        ("lock/second", &["delete-range", "--prefix=lock/s", "--yes"], false),
    ] {
        client.put(key, "", None).await.unwrap();
        taps.lock().unwrap().stops_at = Some(key);
        let (said, ()) = tokio::join!(run(proxy, line), async {
            let is_sent = || !taps.lock().unwrap().connections_with(key).is_empty();
            eventually(async || is_sent().then_some(()).ok_or("no deletion has been sent".into())).await;
            client.put(key, "", Some(PutOptions::new().with_lease(lease))).await.unwrap();
            taps.lock().unwrap().stops_at = None;
        });
        said.unwrap();
        assert_eq!(contents(node, 0).await.contains_key(key.as_bytes()), stays, "{line:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_deletes_a_key_that_is_written_before_every_attempt_unless_it_gets_a_lease() {
    const ATTEMPTS: usize = 6;
    let (fleet, proxy, taps) = tapped_ring(&[]).await;
    let node = fleet.endpoint();
    let mut client = Client::connect([node.to_string()], None).await.unwrap();
    let lease = client.lease_grant(600, None).await.unwrap().id();
    let file = &fleet.folder().join("backup").display().to_string();
    run(node, &["backup", file]).await.unwrap();

    taps.lock().unwrap().parks = Some("lock/busy");
    for last_lease in [0, lease] {
        client.put("lock/busy", "", None).await.unwrap();
        let before = taps.lock().unwrap().parked;
        let mut restore = command(proxy, &["restore", file, "--overwrite", "--yes"]);
        let restore = restore.stdout(Stdio::piped()).spawn().unwrap();
        for attempt in 1..=ATTEMPTS {
            let has_come = || taps.lock().unwrap().parked >= before + attempt;
            eventually(async || has_come().then_some(()).ok_or(format!("there is no attempt {attempt}")))
                .await;
            let lease = if attempt == ATTEMPTS { last_lease } else { 0 };
            client.put("lock/busy", "", Some(PutOptions::new().with_lease(lease))).await.unwrap();
            taps.lock().unwrap().released = if attempt == ATTEMPTS { usize::MAX } else { before + attempt };
        }
        let output = restore.wait_with_output().await.unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success(), "{output:?}");
        assert_eq!(said.contains("Deleted 1 key"), last_lease == 0, "{said}");
        assert_eq!(contents(node, 0).await.is_empty(), last_lease == 0, "{said}");
        taps.lock().unwrap().released = 0;
    }
}

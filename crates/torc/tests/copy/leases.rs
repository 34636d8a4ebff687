//! What backups and restores do with keys that have a lease.

use etcd_client::{Client, PutOptions};

use crate::support::Ring;
use crate::{contents, run};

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

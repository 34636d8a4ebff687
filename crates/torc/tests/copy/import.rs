use std::fs;

use crate::copy::{bank, contents, run};
use crate::support::{Etcd, Ring, etcdctl, free_ports};

#[tokio::test]
async fn imports_one_revision_of_a_busy_etcd_with_its_own_certificates() {
    // One self-signed certificate plays the authority, the server and the client.
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let [cert, key] = ["cert", "key"].map(|name| folder.path().join(name).display().to_string());
    fs::write(&cert, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let url = format!("https://127.0.0.1:{}", free_ports(1));
    let options =
        ["--client-cert-auth", "--trusted-ca-file", &cert, "--cert-file", &cert, "--key-file", &key];
    let etcd = Etcd::start_with(Some(&url), &options);
    let ring = Ring::start(5);

    bank::open(etcd.endpoint).await;
    let granted = etcdctl(etcd.endpoint).args(["lease", "grant", "3600"]).output().unwrap().stdout;
    let lease = str::from_utf8(&granted).unwrap().split(' ').nth(1).unwrap();
    assert!(
        etcdctl(etcd.endpoint)
            .args(["put", "/lock", "", "--lease", lease])
            .output()
            .unwrap()
            .status
            .success()
    );
    tokio::spawn(bank::keep_transferring(etcd.endpoint));

    let from = ["import", "--from", &url, "--from-cacert", &cert, "--from-cert", &cert, "--from-key", &key];
    let said = run(ring.endpoints[0], &from).await.unwrap_err();
    assert!(said.contains("1 key with a lease") && contents(ring.endpoints[1], 0).await.is_empty(), "{said}");
    let said = run(ring.endpoints[0], &[&from[..], &["--skip-leased"]].concat()).await.unwrap();
    assert!(said.contains("were left out; there were 1."), "{said}");
    bank::assert_balanced(&contents(ring.endpoints[1], 0).await);

    let lock = ["--keep-leased", "--prefix=/lock"];
    run(ring.endpoints[0], &[&from[..], &lock].concat()).await.unwrap();
    assert!(contents(ring.endpoints[1], 0).await.contains_key(&b"/lock"[..]));
}

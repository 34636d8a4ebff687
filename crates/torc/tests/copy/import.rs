use std::fs;

use torc_cluster::{Process, child_command};

use crate::copy::{bank, contents, run, run_with_input};
use crate::support::{Etcd, Ring, etcdctl, free_ports, said_by, torc};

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
    let said = run(ring.endpoints[0], &[&from[..], &["--skip-leased"]].concat()).await.unwrap();
    assert!(said.contains("were left out; there were 1."), "{said}");
    bank::assert_balanced(&contents(ring.endpoints[1], 0).await);

    let lock = ["--keep-leased", "--prefix=/lock"];
    run(ring.endpoints[0], &[&from[..], &lock].concat()).await.unwrap();
    let lease_of_lock = || {
        let fields = said_by(etcdctl(ring.endpoints[1]).args(["get", "/lock", "-w", "fields"])).unwrap();
        fields.lines().find_map(|line| line.strip_prefix("\"Lease\" : ")?.parse::<i64>().ok())
    };
    assert_eq!(lease_of_lock(), Some(0));

    run(ring.endpoints[0], &[&from[..], &["--prefix=/lock", "--overwrite", "--yes"]].concat()).await.unwrap();
    assert_eq!(lease_of_lock(), i64::from_str_radix(lease, 16).ok());
}

#[tokio::test]
async fn a_snapshot_of_etcd_is_refused_with_commands_that_import_it() {
    let (etcd, ring, folder) = (Etcd::start(), Ring::start(5), tempfile::tempdir().unwrap());
    let file = folder.path().join("FILE").display().to_string();
    said_by(etcdctl(etcd.endpoint).args(["put", "greeting", "hello"])).unwrap();
    said_by(etcdctl(etcd.endpoint).args(["snapshot", "save", &file])).unwrap();
    let endpoint = ring.endpoints[0];
    let said = run(endpoint, &["import", &file]).await.unwrap_err();
    let advice = &said[said.find("it is a snapshot of etcd").expect(&said)..];
    assert!(run(endpoint, &["restore", &file]).await.unwrap_err().contains(advice));
    assert!(
        run_with_input(endpoint, &["import", "-"], &fs::read(&file).unwrap())
            .await
            .unwrap_err()
            .contains(advice)
    );

    let port = free_ports(2);
    let advice = advice.replace("12379", &port.to_string()).replace("12380", &(port + 1).to_string());
    let lines = advice.lines().skip(1).map(|line| line.split(['#', '&']).next().unwrap().split_whitespace());
    let [restore, serve, import] = Vec::from_iter(lines.map(Vec::from_iter)).try_into().unwrap();
    let command = |words: &[&str]| {
        let mut command = child_command(&[], words[0]);
        command.args(&words[1..]).current_dir(folder.path());
        command
    };
    said_by(&mut command(&restore)).unwrap();
    let _restored = Process::spawn(&mut command(&serve), &folder.path().join("log")).unwrap();
    run(endpoint, &import[1..]).await.unwrap();
    assert_eq!(contents(endpoint, 0).await, [("greeting".into(), "hello".into())].into());
}

#[tokio::test]
async fn input_that_is_nearly_right_is_taken_or_explained() {
    let ring = Ring::start(5);
    let endpoint = ring.endpoints[0];
    let gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default()).finish().unwrap();
    assert!(run_with_input(endpoint, &["import", "-"], &gzip).await.unwrap_err().contains("zcat"));
    let said =
        run(endpoint, &["restore", "missing/", "--until", "2027-01-09 23:15:49 UTC"]).await.unwrap_err();
    assert!(said.contains("only one moment"), "{said}");

    let status =
        |scheme| said_by(torc().args(["status", &format!("--endpoint={endpoint}, {scheme}://{endpoint}")]));
    status("http").unwrap();
    assert!(status("https").unwrap_err().contains("--cert"));
}

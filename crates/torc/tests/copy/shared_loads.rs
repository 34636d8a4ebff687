use std::fs;
use std::process::Stdio;

use bytes::Bytes;
use futures_util::future::join_all;
use torc_etcd_api::pb::{RangeRequest, kv_client::KvClient};

use crate::copy::{Contents, command, contents, run};
use crate::support::client::{Client, Transport, everything, put};
use crate::support::fleet::{Fleet, eventually};

/// They are just enough to be spread first.
const KEYS: usize = 9001;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn machines_share_an_import_and_a_restore_and_a_killed_part_resumes() {
    let mut fleet = Fleet::found(6).await;
    let endpoint = fleet.endpoint();
    let path = |name| fleet.folder().join(name).display().to_string();
    let [lines, bad, backup] = ["lines", "bad", "backup/"].map(path);
    let pairs = (0..KEYS).map(|index| (format!("k/{:04}", index * 7919 % KEYS), format!("{index:2000}")));
    let line = |(key, value)| format!("{{\"key\":\"{key}\",\"value\":\"{value}\"}}\n");
    let text = line(("k/0007".into(), "replaced".into())) + &String::from_iter(pairs.clone().map(line));
    let mut expected = Contents::from_iter(pairs.map(|(key, value)| (key.into(), value.into())));
    fs::write(&lines, &text).unwrap();
    fs::write(&bad, text + "{\"key\":\"k/\"}").unwrap();

    let said = run(endpoint, &["import", &bad]).await.unwrap_err();
    assert!(said.contains("line 9003"), "{said}");
    assert!(contents(endpoint, 0).await.is_empty());

    let mut first = command(endpoint, &["import", &lines, "--part=1/2", "--mib-per-second=2"]);
    let mut first = first.stdout(Stdio::null()).spawn().unwrap();
    let mut kv = KvClient::new(Client::new(endpoint).channel);
    eventually(async || {
        let answer =
            kv.range(RangeRequest { limit: 1, ..everything() }).await.map_err(|it| it.to_string())?;
        answer.into_inner().kvs.pop().ok_or("nothing has been loaded".into())
    })
    .await;
    first.kill().await.unwrap();
    fleet.kill([5]).await;
    fleet.start(5);
    Client::new(endpoint).call(Transport::Grpc, &put("k/8000", "newer")).await.unwrap();
    expected.insert("k/8000".into(), Bytes::from("newer"));
    let in_parts = async |arguments: &[&str]| {
        let parts = ["--part=1/2", "--part=2/2"]
            .map(async |part| run(endpoint, &[arguments, &[part]].concat()).await);
        join_all(parts).await.into_iter().collect::<Result<String, _>>()
    };
    let said = in_parts(&["import", &lines]).await.unwrap_err();
    assert!(said.contains("not empty"), "{said}");
    let said = in_parts(&["import", &lines, "--resume"]).await.unwrap();
    assert!(said.contains("Kept 1 key") && contents(endpoint, 0).await == expected, "{said}");

    run(endpoint, &["backup", &backup]).await.unwrap();
    run(endpoint, &["delete-range", "--prefix=k/", "--yes"]).await.unwrap();
    let said = in_parts(&["restore", &backup]).await.unwrap();
    assert!(contents(endpoint, 0).await == expected, "{said}");
    // No ordinary batch has so many keys.
    let all = kv.range(RangeRequest { keys_only: true, ..everything() }).await.unwrap().into_inner().kvs;
    let most = all.chunk_by(|one, next| one.mod_revision == next.mod_revision).map(<[_]>::len).max();
    assert!(most > Some(256), "{most:?}");
}

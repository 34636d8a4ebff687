//! Backups as folders.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use tokio::task::JoinSet;

use crate::copy::{Contents, bank, command, contents, revision_in, run};
use crate::support::client::{Client, Transport, put};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

fn files(folder: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut files = Vec::from_iter(
        entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix)).map(|it| it.path()),
    );
    files.sort();
    files
}

/// Gives the command's complaint if it fails.
pub fn dump(arguments: &[&str]) -> Result<Contents, String> {
    let output = torc().arg("dump").args(arguments).output().unwrap();
    if !output.status.success() {
        assert!(output.stdout.is_empty(), "a dump that fails has written {} bytes", output.stdout.len());
        return Err(String::from_utf8(output.stderr).unwrap());
    }
    let pair = |line| {
        let line: serde_json::Value = serde_json::from_str(line).unwrap();
        let field = |name| match line[name].as_str() {
            Some(text) => Bytes::from(text.to_owned()),
            None => BASE64_STANDARD.decode(line[format!("{name}_base64")].as_str().unwrap()).unwrap().into(),
        };
        (field("key"), field("value"))
    };
    Ok(str::from_utf8(&output.stdout).unwrap().lines().map(pair).collect())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_that_is_shared_and_resumed_is_one_instant_and_any_harm_to_it_is_noticed() {
    let mut ring = Fleet::found_with(6, &["--segment-kib=1024"]).await;
    bank::open(ring.endpoint()).await;
    Client::new(ring.endpoint()).call(Transport::Grpc, &put(&b"\0\xff"[..], &b"\xfe\n"[..])).await.unwrap();
    let _tellers = JoinSet::from_iter(ring.running().map(|node| bank::keep_transferring(node.client)));
    let (node, folder) = (ring[5].client, ring.folder().join("monday"));
    let name = &format!("{}/", folder.display());

    // The first part is too slow to finish, and is killed. The ring may still have to split.
    eventually(async || {
        let status: serde_json::Value =
            serde_json::from_str(&run(node, &["status", "--json"]).await?).unwrap();
        let segments = status["segments"].as_array().unwrap().len();
        (segments >= 8).then_some(()).ok_or(format!("there are {segments} segments"))
    })
    .await;
    let mut slow = command(node, &["backup", name, "--part=1/2", "--mib-per-second=0.01"]);
    let mut slow = slow.stderr(Stdio::null()).spawn().unwrap();
    eventually(async || folder.join("manifest").exists().then_some(()).ok_or("there is no manifest".into()))
        .await;
    let said = run(node, &["backup", name, "--part=2/2"]).await.unwrap();
    assert!(said.contains("that other parts make"), "{said}");
    slow.kill().await.unwrap();
    let assert_says = |complaint: String, text| assert!(complaint.contains(text), "{complaint}");
    assert_says(dump(&[name]).unwrap_err(), "is missing");
    assert_says(run(node, &["backup", name, "--prefix=a"]).await.unwrap_err(), "it is of all keys");

    let earlier = files(&folder, "range-").len();
    let resumption = ["backup", name, "--mib-per-second=2"];
    let (said, ()) = tokio::join!(run(node, &resumption), async {
        let has_grown = || files(&folder, "range-").len() > earlier;
        eventually(async || has_grown().then_some(()).ok_or("no file is added".into())).await;
        ring.kill([0, 1]).await;
    });
    let then = contents(node, revision_in(&said.unwrap())).await;
    assert!(dump(&[name]).unwrap() == then, "the folder is not the ring as of its revision");
    assert_eq!(files(&folder, "unfinished"), [] as [PathBuf; 0]);
    assert_says(run(node, &["backup", name]).await.unwrap_err(), "exists already");

    // The first key needs only the first file.
    let last = files(&folder, "range-").pop().unwrap();
    let mut bytes = fs::read(&last).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(&last, bytes).unwrap();
    assert_says(
        run(node, &["restore", name, "--overwrite", "--yes"]).await.unwrap_err(),
        "nothing was written",
    );
    fs::copy(folder.join("range-000000.torc"), &last).unwrap();
    assert_says(dump(&[name]).unwrap_err(), "other keys than the manifest");
    files(&folder, "range-")[1..].iter().for_each(|file| fs::remove_file(file).unwrap());
    assert_eq!(dump(&[name, "--end=\x01"]).unwrap().len(), 1);
    run(node, &["restore", name, "--end=\x01", "--overwrite", "--yes"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_part_of_a_damaged_folder_is_restored() {
    let ring = Fleet::found_with(5, &["--segment-kib=1024"]).await;
    let (node, folder) = (ring.endpoint(), ring.folder().join("monday"));
    bank::open(node).await;
    eventually(async || ring.status()["segments"].get(7).map(drop).ok_or("it has to split".into())).await;
    let name = &format!("{}/", folder.display());
    run(node, &["backup", name]).await.unwrap();
    let last = files(&folder, "range-").pop().unwrap();
    let mut bytes = fs::read(&last).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&last, bytes).unwrap();
    let outcome = run(node, &["restore", name, "--missing-only", "--part=1/2"]).await;
    assert!(outcome.is_err_and(|it| it.contains("damaged")), "a part of a damaged backup is restored");
}

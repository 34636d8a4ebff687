//! Backups that earlier versions have made must restore whole. They are the only way up from disk formats 4 and 6.
//!
//! `scripts/record-backup` makes the files, and the archives of folders, in `tests/recorded`. None is ever replaced or removed.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use tempfile::TempDir;

use super::recorded;
use crate::support::client::{Client, Request, Transport, ZERO, entries_of, everything};
use crate::support::{Ring, said_by, torc};

#[tokio::test]
async fn the_backups_of_every_release_are_restored() {
    let numbered =
        (100..400).map(|it| (format!("key/{it}").into_bytes(), format!("value {it}").into_bytes()));
    let mut expected = BTreeMap::from_iter(numbered);
    expected.extend([(vec![0], vec![]), (vec![255, 255], vec![0, 255]), ("large".into(), vec![0; 70_000])]);
    let ring = Ring::start(5);
    let client = Client::new(ring.endpoints[0]);
    let oldest = [4, 6, 10, 11, 12, 14].map(|format| format!("format-{format}.backup"));
    let mut backups = recorded("backup", &oldest.each_ref().map(String::as_str));
    let scratch = TempDir::new().unwrap();
    for archive in recorded("tar", &["format-14.tar"]) {
        let folder = scratch.path().join(archive.file_name().unwrap());
        fs::create_dir(&folder).unwrap();
        said_by(
            Command::new("tar")
                .args(["--extract", "--no-same-owner", "--file"])
                .arg(archive)
                .current_dir(&folder),
        )
        .unwrap();
        backups.extend(["once", "followed"].map(|name| folder.join(name)));
    }
    for file in backups {
        let restore =
            torc().arg("restore").arg(&file).arg(format!("--endpoint={}", ring.endpoints[0])).output();
        assert!(restore.as_ref().unwrap().status.success(), "{file:?}: {restore:?}");
        let answer = client.call(Transport::Grpc, &Request::RequestRange(everything())).await.unwrap();
        let found = entries_of(&answer).into_iter().map(|entry| (entry.key.to_vec(), entry.value.to_vec()));
        assert!(BTreeMap::from_iter(found) == expected, "{file:?} has other keys or values");

        let all = torc_etcd_api::pb::DeleteRangeRequest {
            key: ZERO,
            range_end: ZERO,
            prev_kv: false,
            unchanged_since: 0,
        };
        client.call(Transport::Grpc, &Request::RequestDeleteRange(all)).await.unwrap();
    }
}

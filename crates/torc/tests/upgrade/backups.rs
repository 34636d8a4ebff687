//! Backups that earlier versions have made must restore whole. They are the only way up from disk formats 4 and 6.
//!
//! `scripts/record-backup` makes the files in `tests/recorded`. None is ever replaced or removed.

use std::collections::BTreeMap;

use super::recorded;
use crate::support::client::{Client, Request, Transport, ZERO, entries_of, everything};
use crate::support::{Ring, torc};

#[tokio::test]
async fn the_backups_of_every_release_are_restored() {
    let numbered =
        (100..400).map(|it| (format!("key/{it}").into_bytes(), format!("value {it}").into_bytes()));
    let mut expected = BTreeMap::from_iter(numbered);
    expected.extend([(vec![0], vec![]), (vec![255, 255], vec![0, 255]), ("large".into(), vec![0; 70_000])]);
    let ring = Ring::start(5);
    let client = Client::new(ring.endpoints[0]);
    for file in recorded(
        "backup",
        &[
            "format-4.backup",
            "format-6.backup",
            "format-10.backup",
            "format-11.backup",
            "format-12.backup",
            "format-14.backup",
        ],
    ) {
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

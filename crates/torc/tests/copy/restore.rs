use std::fs;

use bytes::Bytes;
use torc_etcd_api::pb::DeleteRangeRequest;
use torc_protocol::api::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use crate::support::Ring;
use crate::support::client::{Client, Request, Transport, ZERO, put};
use crate::{contents, run};

#[tokio::test]
async fn restores_only_a_whole_file_and_overwrites_nothing() {
    let ring = Ring::start(5);
    let (endpoint, folder) = (ring.endpoints[0], tempfile::tempdir().unwrap());
    let client = Client::new(endpoint);
    let send = async |request| client.call(Transport::Grpc, &request).await.unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();

    // The first key of all, the last, and more large values in a row than one page may hold.
    send(put(ZERO, "")).await;
    send(put(vec![0xff; MAX_KEY_BYTES], "last")).await;
    for number in 0..9 {
        send(put(format!("large/{number}"), vec![number; MAX_VALUE_BYTES])).await;
    }
    let original = contents(endpoint, 0).await;
    run(endpoint, &["backup", &path("whole")]).await.unwrap();
    assert!(run(endpoint, &["backup", &path("whole")]).await.unwrap_err().contains("exists already"));
    assert!(run(endpoint, &["restore", &path("whole")]).await.unwrap_err().contains("not empty"));

    let all = DeleteRangeRequest { key: ZERO, range_end: ZERO, prev_kv: false };
    send(Request::RequestDeleteRange(all)).await;
    let mut bytes = fs::read(path("whole")).unwrap();
    fs::write(path("short"), &bytes[..bytes.len() - 1]).unwrap();
    *bytes.iter_mut().nth_back(100).unwrap() ^= 1;
    fs::write(path("flipped"), bytes).unwrap();
    assert!(run(endpoint, &["restore", &path("short")]).await.unwrap_err().contains("cut off"));
    assert!(run(endpoint, &["restore", &path("flipped")]).await.unwrap_err().contains("damaged"));
    assert!(run(endpoint, &["restore", &path("whole"), "--check"]).await.unwrap().contains("11 keys"));
    assert!(contents(endpoint, 0).await.is_empty());

    send(put(ZERO, "newer")).await;
    let said = run(endpoint, &["restore", &path("whole"), "--missing-only"]).await.unwrap();
    assert!(said.contains("other values for 1 of them"), "{said}");
    let mut expected = original;
    expected.insert(ZERO, Bytes::from("newer"));
    assert!(contents(endpoint, 0).await == expected);
}

//! What those can learn who have no right to ask: an eavesdropper, and a web page.

use std::fs;
use std::net::SocketAddr;

use reqwest::StatusCode;
use serde_json::json;
use torc_tls::Flags;

use super::backups::{ring_with_clients, succeed, torc_as};
use crate::support::fleet::{Fleet, eventually};

#[tokio::test]
async fn values_that_are_alike_take_no_less_of_an_encrypted_link() {
    // No value is long enough to be compressed by itself, and no batch to become a bulk file.
    const VALUE_BYTES: u64 = 250;
    const KEYS: u64 = 200;
    const BATCHES: u64 = 20;
    const BYTES: u64 = BATCHES * KEYS * VALUE_BYTES;
    let mut fleet = ring_with_clients(&[]).await;
    let file = |name| Some(fleet.folder().join(name));
    let admin = Flags { cacert: file("ca.crt"), cert: file("admin.crt"), key: file("admin.key") };
    let admin = admin.connector().unwrap();
    let pages = async |fleet: &Fleet| {
        let mut pages = String::new();
        for node in fleet.running() {
            let page =
                eventually(async || admin.get(node.client, "/metrics").await.map_err(|it| it.to_string()))
                    .await;
            pages += str::from_utf8(&page).unwrap();
        }
        pages
    };
    let sum = |pages: &str, metric: &str| {
        let lines = pages.lines().filter(|line| line.starts_with(metric));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum::<u64>()
    };
    let sent = async |fleet: &Fleet, metric: &str| sum(&pages(fleet).await, metric);

    for batch in 0..BATCHES {
        // They must not be equal, since a transaction's message has each of its own strings only once.
        let value = |key| format!("{key:s>width$}", width = VALUE_BYTES as usize);
        let line = |key| json!({ "key": format!("{batch}/{key}"), "value": value(key) });
        let lines = String::from_iter((0..KEYS).map(|key| format!("{}\n", line(key))));
        fs::write(fleet.folder().join("lines"), lines).unwrap();
        succeed(torc_as(&fleet, "admin", "import lines")).await;
    }
    // Anti-entropy is still copying, so both figures must be of one moment.
    let now = pages(&fleet).await;
    let in_packets = sum(&now, "torc_peer_bytes_sent") - sum(&now, "torc_copy_bytes_sent");

    succeed(torc_as(&fleet, "reader", "backup file")).await;
    let to_backup = sent(&fleet, "torc_client_bytes_sent_total{client=\"reader\"").await;
    assert!(fs::metadata(fleet.folder().join("file")).unwrap().len() < BYTES / 4);

    fleet.kill([4]).await;
    let before = sent(&fleet, "torc_copy_bytes_sent").await;
    fleet.add();
    fleet.await_whole().await;
    let in_copies = sent(&fleet, "torc_copy_bytes_sent").await - before;
    let sizes = [in_packets / 2, to_backup, in_copies];
    assert!(sizes.iter().all(|&bytes| bytes > BYTES), "{sizes:?}");
}

/// Whoever owns a name can make it lead first to a page and then to a node, and a browser sends no `Origin` with a GET.
#[tokio::test]
async fn a_plain_node_gives_no_report_under_a_foreign_host_name() {
    let fleet = Fleet::found(5).await;
    let (node, http): (SocketAddr, _) =
        (fleet.endpoint(), reqwest::Client::builder().no_proxy().build().unwrap());
    let status = async |request: reqwest::RequestBuilder, host: &str| {
        eventually(async || {
            let request = request.try_clone().unwrap().header("host", host);
            let status = request.send().await.map_err(|error| error.to_string())?.status();
            if status.is_server_error() { Err(status.to_string()) } else { Ok(status) }
        })
        .await
    };
    let get = |path: &str| http.get(format!("http://{node}{path}"));
    for host in ["elsewhere.test", "localhost.elsewhere.test:2379", "127.0.0.1.elsewhere.test", "a_b.test."] {
        for path in ["/", "/node", "/metrics", "/eras", "/last-backup"] {
            assert_eq!(status(get(path), host).await, StatusCode::FORBIDDEN, "{host}{path}");
        }
        assert_eq!(status(get("/health"), host).await, StatusCode::OK);
        let read = || http.post(format!("http://{node}/v3/kv/range")).body(r#"{"key": "YQ=="}"#);
        assert_eq!(status(read(), host).await, StatusCode::OK);
        assert_eq!(
            status(read().header("origin", format!("http://{host}")), host).await,
            StatusCode::FORBIDDEN
        );
        assert!(status(get("/v3/kv/range?key=YQ=="), host).await.is_client_error());
    }
    for host in ["localhost:2379", "a.LOCALHOST", "[::1]:2379", "192.0.2.1", "donor-7:2379"] {
        assert_eq!(status(get("/node"), host).await, StatusCode::OK, "{host}");
    }
    assert_eq!(status(get("/node").header(torc_tls::FROM_COMMAND, "1"), "ring.test").await, StatusCode::OK);
}

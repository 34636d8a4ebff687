//! The manual's examples on a ring with TLS, and the ways to connect.

#[path = "../../../../examples/edit.rs"]
#[allow(dead_code, reason = "its main dials the usual port")]
mod edit;

use torc_client::{Certificates, Database, Error, Options, prefix};

use super::runner::python;
use crate::support::fleet::Fleet;
use crate::support::gateway::Gateway;
use crate::support::{Etcd, TIMEOUT, said_by};

const MANUAL: &str = include_str!("../../../../docs/use/functions.md");
const EXAMPLE: &str = include_str!("../../../../examples/edit.rs");

/// A gateway for plain clients on loopback, and one with the Unix socket `socket`.
async fn gateways(fleet: &Fleet) -> [Gateway; 2] {
    let flags = "--plain-cert app.crt --plain-key app.key --plain-socket socket";
    [Gateway::for_plain_clients(fleet).await, Gateway::join(fleet, "other", flags).await]
}

#[tokio::test]
async fn the_examples_in_python_work_and_so_does_each_way_to_connect() {
    let fleet = Fleet::found_with_tls(5).await;
    let [gateway, _other] = &gateways(&fleet).await;
    let endpoints = [gateway.client, fleet.endpoint()].map(|endpoint| endpoint.to_string());
    said_by(python().arg("functions.py").arg(fleet.folder()).args(endpoints))
        .unwrap_or_else(|said| panic!("{said}"));
}

#[tokio::test]
async fn the_example_in_rust_works_and_so_does_each_way_to_connect() -> anyhow::Result<()> {
    assert!(MANUAL.contains(EXAMPLE.split_once("\n\n").unwrap().1), "the manual has another example");
    let fleet = Fleet::found_with_tls(5).await;
    let [gateway, _other] = &gateways(&fleet).await;
    let [cacert, cert, key, socket] =
        ["ca.crt", "app.crt", "app.key", "socket"].map(|it| fleet.folder().join(it));
    let certificates = Some(Certificates { cacert, cert, key });
    let connect = |endpoints: &[&str], certificates| {
        let endpoints = Vec::from_iter(endpoints.iter().map(ToString::to_string));
        Database::connect_with(endpoints, Options { timeout: TIMEOUT, certificates })
    };
    let node = &*fleet.endpoint().to_string();
    let ways = [
        connect(&["127.0.0.1:1", &gateway.client.to_string()], None).await?,
        connect(&[&format!("unix://{}", socket.display())], None).await?,
        connect(&[node], certificates.clone()).await?,
    ];
    let edits =
        ways.clone().map(|db| tokio::spawn(async move { edit::edit(&db, "Bluestem", "A line.\n").await }));
    for edit in edits {
        edit.await??;
    }
    let (article, history) = ways[0]
        .transact(async |mut tr| anyhow::Ok((tr.get("article/Bluestem").await?, tr.range(prefix("")).await?)))
        .await?;
    assert_eq!(article.unwrap(), b"A line.\n".repeat(3));
    assert_eq!(history.iter().filter(|(key, _)| key.starts_with(b"history/Bluestem/")).count(), 3);
    assert_eq!(prefix(b"a\xff"), b"a\xff".to_vec()..b"b".to_vec());

    let kept = ways[0].transact(async |tr| Ok(tr)).await;
    assert!(matches!(kept, Err(Error::Misuse(_))));

    let etcd = Etcd::start();
    for other in [node, &etcd.endpoint.to_string()] {
        let refusal = connect(&[other], None).await.err().unwrap();
        assert!(refusal.to_string().contains("no node of torc"), "{refusal}");
    }
    for (endpoint, certificates) in
        [("localhost", None), ("https://localhost:1", None), ("http://localhost:1", certificates)]
    {
        assert!(matches!(connect(&[endpoint], certificates).await, Err(Error::Misuse(_))), "{endpoint}");
    }
    Ok(())
}

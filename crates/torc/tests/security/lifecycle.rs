//! Certificates come and go while the ring runs.

use std::fs;
use std::time::Duration;

use nix::sys::signal::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;
use tonic::transport::Endpoint;
use torc_etcd_api::pb::PutRequest;
use torc_etcd_api::pb::kv_client::KvClient;
use torc_tls::Flags;

use crate::security::caller::{Caller, Reception, Route, await_hang_up};
use crate::support::fleet::{Fleet, Node, eventually};
use crate::support::torc;

pub async fn reception(caller: &Caller, node: &Node) -> Reception {
    caller.visit(node.client, &Route::Http("GET /version", String::new())).await
}

pub async fn await_reception(caller: &Caller, node: &Node, expected: Reception) {
    eventually(async || (reception(caller, node).await == expected).then_some(()).ok_or(node.log())).await
}

/// An HTTP/2 connection that the node has answered on, and would keep for ever.
pub async fn settle_in(caller: &Caller, node: &Node) -> impl AsyncReadExt + Unpin + use<> {
    let mut stream = caller.connect(node.client, "h2").await.unwrap();
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    stream.read_u8().await.unwrap();
    stream
}

#[tokio::test]
async fn a_revocation_reaches_every_node_cuts_connections_and_lasts() {
    let mut fleet = Fleet::found_with_tls(7).await;
    fleet.authority("certify thief honest --role read-write");
    let (thief, honest) = (Caller::client(&fleet, "thief"), Caller::client(&fleet, "honest"));
    let stay = settle_in(&thief, &fleet[3]).await;
    let old_list = fs::read_to_string(fleet.folder().join("torc-authority/revoked.crl")).unwrap();
    fleet[4].stop(Signal::SIGINT).await;

    fleet.authority(&format!("revoke thief --endpoint {}", fleet[1].client));
    await_hang_up(stay).await;
    // An authority that is restored from an old copy must not undo a revocation.
    fs::write(fleet.folder().join("torc-authority/revoked.crl"), &old_list).unwrap();
    fleet.authority(&format!("revoke node6 --endpoint {}", fleet[1].client));
    fleet.start(4);
    for node in &fleet.nodes[..6] {
        await_reception(&honest, node, Reception::Served).await;
        await_reception(&Caller::node(&fleet, &fleet[6].invitation), node, Reception::ShutOut).await;
        assert_eq!(reception(&thief, node).await, Reception::ShutOut);
    }
    fleet[6].await_log("revoked").await;
    let health = Route::Http("GET /health", String::new());
    let is_cut_off = async || matches!(honest.visit(fleet[6].client, &health).await, Reception::Failed(_));
    eventually(async || is_cut_off().await.then_some(()).ok_or("a revoked node serves".into())).await;

    // Neither an old list nor another authority's changes anything.
    fleet.authority("create --dir elsewhere");
    fleet.authority("revoke --dir elsewhere");
    let foreign_list = fs::read_to_string(fleet.folder().join("elsewhere/revoked.crl")).unwrap();
    for (list, is_signed) in [(old_list, true), (foreign_list, false)] {
        let posted = honest.visit(fleet[2].client, &Route::Http("POST /revocations", list)).await;
        assert_eq!(posted == Reception::Served, is_signed);
        assert_eq!(reception(&thief, &fleet[2]).await, Reception::ShutOut);
    }

    // With nobody to remind it, a node still knows.
    let stored = fleet[2].data.join("revoked.crl");
    eventually(async || stored.metadata().map_err(|error| error.to_string())).await;
    fleet.kill(0..7).await;
    fleet.start(2);
    await_reception(&honest, &fleet[2], Reception::Served).await;
    assert_eq!(reception(&thief, &fleet[2]).await, Reception::ShutOut);
}

#[tokio::test]
async fn lists_from_two_copies_of_the_authority_both_stay_in_force() {
    let mut fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify alice bob carol honest --role read-write");
    let callers = ["alice", "bob", "carol", "honest"].map(|name| Caller::client(&fleet, name));
    let [revoked @ .., honest] = &callers;
    let file = fleet.folder().join("torc-authority/revoked.crl");
    let old_list = fs::read_to_string(&file).unwrap();
    let revoke_from_old_copy = |fleet: &Fleet, name| {
        fs::write(&file, &old_list).unwrap();
        fleet.authority(&format!("revoke {name}"));
        Route::Http("POST /revocations", fs::read_to_string(&file).unwrap())
    };
    // One node takes a list while it is alone, and the others take later ones that lack it.
    fleet.kill(1..5).await;
    let list = revoke_from_old_copy(&fleet, "alice");
    assert_eq!(honest.visit(fleet[0].client, &list).await, Reception::Served);
    fleet.kill(0..1).await;
    (1..5).for_each(|index| fleet.start(index));
    await_reception(honest, &fleet[1], Reception::Served).await;
    for name in ["bob", "carol"] {
        let list = revoke_from_old_copy(&fleet, name);
        assert_eq!(honest.visit(fleet[1].client, &list).await, Reception::Served);
    }
    assert_eq!(reception(&revoked[1], &fleet[1]).await, Reception::ShutOut);

    fleet.start(0);
    for node in &fleet.nodes {
        await_reception(honest, node, Reception::Served).await;
        for caller in revoked {
            await_reception(caller, node, Reception::ShutOut).await;
        }
    }
    fleet.kill(0..5).await;
    fleet.start(1);
    await_reception(honest, &fleet[1], Reception::Served).await;
    for caller in &revoked[1..] {
        assert_eq!(reception(caller, &fleet[1]).await, Reception::ShutOut);
    }

    // The authority learns of them all from a node, and signs one list again.
    fs::write(&file, &old_list).unwrap();
    fleet.authority(&format!("revoke --endpoint {}", fleet[1].client));
    let stored = fs::read_to_string(fleet[1].data.join("revoked.crl")).unwrap();
    assert_eq!(stored.matches("BEGIN X509 CRL").count(), 1);
}

#[tokio::test]
async fn a_running_command_takes_up_its_renewed_certificate() {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify saver --role read-write");
    let file = |name| fleet.folder().join(name);
    let [cacert, cert, key] = ["ca.crt", "saver.crt", "saver.key"].map(file).map(Some);
    let (connector, node) = (Flags { cacert, cert, key }.connector().unwrap(), fleet[0].client);
    let old = Caller::client(&fleet, "saver");
    ["saver.crt", "saver.key"].into_iter().for_each(|name| fs::remove_file(file(name)).unwrap());
    connector.get(node, "/version").await.expect("it keeps the last good certificate");

    fleet.authority("certify saver --role read-write");
    fleet.authority(&format!("revoke saver --keep-newest --endpoint {node}"));
    await_reception(&old, &fleet[0], Reception::ShutOut).await;
    connector.get(node, "/version").await.expect("it shows the new certificate");
}

#[tokio::test]
async fn a_clients_certificate_does_not_renew_an_invitation_of_its_name() {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify node0 --role read-only");
    let older = Caller::client(&fleet, "node0");
    ["node0.crt", "node0.key"]
        .into_iter()
        .for_each(|name| fs::remove_file(fleet.folder().join(name)).unwrap());
    fleet.authority("certify node0 --role read-write");
    fleet.authority(&format!("revoke node0 --keep-newest --endpoint {}", fleet[1].client));
    await_reception(&older, &fleet[1], Reception::ShutOut).await;
    await_reception(&Caller::node(&fleet, &fleet[0].invitation), &fleet[1], Reception::Served).await;
}

/// Root can read any file, so a spoilt one of the same size and time stands in for one that is unreadable at first.
#[tokio::test]
async fn an_invitation_that_could_not_be_read_is_tried_again() {
    let fleet = Fleet::found_with_tls(5).await;
    let (node, copy) = (&fleet[0], fleet.folder().join("later.invitation"));
    fleet.authority("invite later --site default");
    let renewed = fs::read(&copy).unwrap();
    let install = |text: &[u8]| {
        fs::write(&copy, text).unwrap();
        fs::File::open(&copy).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        fs::rename(&copy, &node.invitation).unwrap();
    };
    install(&vec![b' '; renewed.len()]);
    node.await_log("keeps its old certificate").await;
    install(&renewed);
    node.await_log("renewed its certificate").await;
}

#[tokio::test]
async fn every_node_is_renewed_without_a_failed_write() {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify writer --role read-write");
    let file = |name| Some(fleet.folder().join(name));
    let flags = Flags { cacert: file("ca.crt"), cert: file("writer.crt"), key: file("writer.key") };
    let endpoint = Endpoint::from_shared(format!("http://{}", fleet[0].client)).unwrap();
    let mut kv = KvClient::new(flags.connector().unwrap().channel(&endpoint));
    let (stop, mut stopped) = oneshot::channel();
    let writer = tokio::spawn(async move {
        loop {
            let is_last = stopped.try_recv().is_ok();
            kv.put(PutRequest { key: "k".into(), ..Default::default() }).await.unwrap();
            if is_last {
                return;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });
    let former = Caller::node(&fleet, &fleet[0].invitation);

    let names = "node0 node1 node2 node3 node4";
    fleet.authority(&format!("invite {names} --site default"));
    for node in &fleet.nodes {
        node.await_log("renewed its certificate").await;
    }
    fleet.authority(&format!("revoke {names} --keep-newest --endpoint {}", fleet[1].client));
    for node in &fleet.nodes {
        await_reception(&former, node, Reception::ShutOut).await;
    }
    fs::write(&fleet[0].invitation, "an accident").unwrap();
    fleet[0].await_log("keeps its old certificate").await;
    stop.send(()).unwrap();
    writer.await.unwrap();
}

#[tokio::test]
async fn expiry_cuts_a_connection_and_a_bad_invitation_is_explained() {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify brief --role admin --valid-for 8s");
    let stay = settle_in(&Caller::client(&fleet, "brief"), &fleet[0]).await;

    fleet.authority("invite expired --site default --valid-for 0s");
    for (file, complaint) in [("expired.invitation", "has expired"), ("brief.crt", "not an invitation")] {
        let line = format!(
            "node --data new --listen 127.0.0.1:0 --client 127.0.0.1:0 --join 127.0.0.1:1 --invitation {file}"
        );
        let output = torc().current_dir(fleet.folder()).args(line.split(' ')).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
        assert!(!fleet.folder().join("new").exists());
    }
    await_hang_up(stay).await;
}

#[tokio::test]
async fn a_revocation_gets_past_a_revoked_node_and_a_disk_that_fails_at_first() {
    let fleet = Fleet::found_with_tls(6).await;
    let stored = fleet[0].data.join("revoked.crl");
    fs::create_dir(&stored).unwrap();
    let said = fleet.authority(&format!("revoke node5 --endpoint {},{}", fleet[5].client, fleet[1].client));
    assert!(said.contains("revoked"), "{said}");
    fleet[0].await_log("cannot write").await;
    fs::remove_dir(&stored).unwrap();
    eventually(async || fs::read(&stored).map_err(|error| error.to_string())).await;

    let line = format!("authority revoke --endpoint {}", fleet[5].client);
    let output = crate::support::torc().current_dir(fleet.folder()).args(line.split(' ')).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("the ring does not know yet"), "{output:?}");
}

#[tokio::test]
async fn status_calls_for_a_person_before_the_invitations_expire_and_until_they_are_renewed() {
    let fleet = Fleet::found_with_tls(5).await;
    for (lifetime, is_expiring) in [("3days", true), ("1year", false)] {
        let seed = fleet[0].peer;
        fleet.authority(&format!(
            "invite node0 node1 node2 --site default --join {seed} --valid-for {lifetime}"
        ));
        eventually(async || {
            let status = fleet.status();
            let is_said = status["concerns"].to_string().contains("expire soon, the first in 2 days");
            let is_right = is_said == is_expiring && status["needs_person"] == is_expiring;
            is_right.then_some(()).ok_or(format!("{status:#}"))
        })
        .await;
    }
}

//! Host names, and what happens when one comes to point elsewhere while a node runs.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use nix::sys::signal::Signal;

use crate::network::forwarder::{Forwarder, public_address};
use crate::network::{await_node_at, run};
use crate::support::fleet::{Fleet, fresh_loopback_ip};
use crate::support::receipts::Receipts;
use crate::support::torc_with_hosts;

/// Writes the fleet's own /etc/hosts, in which `name` is the only entry.
fn point(fleet: &Fleet, name: &str, ip: IpAddr) -> PathBuf {
    let hosts = fleet.folder().join("hosts");
    fs::write(&hosts, format!("{ip} {name}\n")).unwrap();
    hosts
}

#[tokio::test]
async fn a_node_follows_its_advertised_name_to_a_new_address_with_its_data() {
    let mut fleet = Fleet::found(5).await;
    let donor = fleet.prepare();
    let old = public_address();
    let forwarder = Forwarder::start(old, fleet[donor].peer);
    fleet[donor].hosts = Some(point(&fleet, "donor.test", old.ip()));
    let options = [format!("--advertise=donor.test:{}", old.port()), format!("--join={}", fleet[0].peer)];
    fleet[donor].start(&options);
    let id = await_node_at(&fleet, old).await["id"].take();
    assert!(fleet[0].stop(Signal::SIGTERM).await.success());
    fleet.await_whole().await;
    let receipts = Receipts::collect(&fleet).await;

    let new = SocketAddr::new(fresh_loopback_ip().into(), old.port());
    drop(forwarder);
    let _forwarder = Forwarder::start(new, fleet[donor].peer);
    point(&fleet, "donor.test", new.ip());
    assert_eq!(await_node_at(&fleet, new).await["id"], id);
    fleet.await_whole().await;
    assert_eq!(fleet.status()["silent"], serde_json::json!([]));

    // Every majority now needs the donor.
    fleet.kill([1, 2]).await;
    receipts.assert_honoured(&fleet).await;
    assert!(fleet[donor].stop(Signal::SIGINT).await.success());
}

#[tokio::test]
async fn a_seed_in_an_invitation_is_looked_up_again_until_it_answers() {
    let mut fleet = Fleet::found_with_tls(5).await;
    let donor = fleet.prepare();
    let seed = fleet[0].peer;
    fleet.authority(&format!("invite node{donor} --site default --join seed.test:{}", seed.port()));
    fleet[donor].hosts = Some(point(&fleet, "seed.test", fresh_loopback_ip().into()));
    fleet.start(donor);
    fleet[donor].await_log("cannot reach any other node").await;

    let hosts = point(&fleet, "seed.test", seed.ip());
    await_node_at(&fleet, fleet[donor].peer).await;

    // The seed was invited as node0, so its certificate cannot show this name.
    let endpoint = format!("--endpoint=seed.test:{}", fleet[0].client.port());
    let certificate = format!("--cert={}", fleet[donor].invitation.display());
    let (succeeded, said) = run(torc_with_hosts(&hosts).args(["status", &endpoint, &certificate]));
    assert!(succeeded && said.contains("node5"), "{said}");
}

#[test]
fn a_name_cannot_smuggle_plain_text_beyond_loopback() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = folder.path().join("hosts");
    fs::write(&hosts, "192.0.2.1 far.test\n").unwrap();
    for entry in ["--join far.test:2380", "--join 127.0.0.1:1 --advertise far.test:2380"] {
        let line = format!("node --data data --listen 127.0.0.1:0 --client 127.0.0.1:0 {entry}");
        let (succeeded, said) = run(torc_with_hosts(&hosts).args(line.split(' ')).current_dir(&folder));
        assert!(!succeeded && said.contains("--insecure"), "{said}");
        assert!(!folder.path().join("data").exists());
    }
}

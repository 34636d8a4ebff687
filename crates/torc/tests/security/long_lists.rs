//! A ring whose machines come and go has tens of thousands of revocations within weeks.

use std::fs;

use torc_cluster::Sandbox;
use torc_tls::{Authority, Certificate};

use super::caller::{Caller, Reception};
use super::lifecycle::await_reception;
use crate::support::fleet::Fleet;

const NODES: usize = 16;

#[tokio::test]
async fn a_long_list_of_revocations_reaches_every_node_about_once() {
    Sandbox::enter().unwrap();
    let fleet = Fleet::found_with_tls(NODES).await;
    fleet.authority("certify gone leaked --role read-write");
    let authority = Authority::open(&fleet.folder().join("torc-authority")).unwrap();
    let gone = authority.issued().unwrap().remove(0);
    let like_it = |number| Certificate { serial: gone.serial ^ number, ..gone.clone() };
    let list = authority.revoke(&Vec::from_iter((0..50_000).map(like_it))).unwrap().pem().len();
    assert!(list > 2 << 20);

    let before = bytes_on_loopback();
    fleet.authority(&format!("revoke leaked --endpoint {}", fleet[0].client));
    for node in fleet.running() {
        await_reception(&Caller::client(&fleet, "leaked"), node, Reception::ShutOut).await;
    }
    // To send it to every peer that lacks it would take more than one copy for each pair.
    let copies = (bytes_on_loopback() - before) / list;
    assert!(copies < NODES * NODES / 2, "{copies} copies");
}

/// The test has a network of its own.
fn bytes_on_loopback() -> usize {
    let devices = fs::read_to_string("/proc/net/dev").unwrap();
    devices.split_once("lo:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

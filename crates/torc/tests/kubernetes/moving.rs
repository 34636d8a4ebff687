//! A running cluster moves from etcd to a ring, as `docs/use/kubernetes.md` has it.

use std::net::Ipv4Addr;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use super::control_plane::{ControlPlane, MANUAL, flags_for};
use super::{PODS, add_notes, await_pods, deploy_shop};
use crate::copy::moves::Follower;
use crate::support::fleet::{Fleet, eventually};
use crate::support::gateway::Gateway;
use crate::support::{Etcd, add_address, torc};

const NEW_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 2);

async fn uids_in(cluster: &ControlPlane, resource: &str) -> Vec<Value> {
    let list = cluster.get(&format!("/api/v1/namespaces/shop/{resource}")).await;
    list["items"].as_array().unwrap().iter().map(|item| item["metadata"]["uid"].clone()).collect()
}

#[tokio::test]
async fn a_running_cluster_moves_from_etcd_while_a_node_is_killed_with_conda() {
    let (etcd, mut fleet) = (Etcd::start(), Fleet::found_with_tls(6).await);
    let gateway = Gateway::join(&fleet, "control", "").await;
    let mut cluster =
        ControlPlane::start_on(&fleet, format!("--etcd-servers=http://{}", etcd.endpoint)).await;
    cluster.start_controllers();
    let mut notes = Vec::new();
    add_notes(&cluster, &mut notes).await;

    let line = &MANUAL[MANUAL.find("torc import --from").unwrap()..];
    let words = line[..line.find("\n```").unwrap()].split_whitespace().skip(1);
    let words = words.filter(|word| *word != "\\" && !word.starts_with("--from-"));
    let mut import = torc();
    import.args(words.map(|word| word.replace("etcd-1:2379", &etcd.endpoint.to_string())));
    let mut follower =
        Follower::start(import.arg(format!("--endpoint={}", gateway.client)), fleet.folder()).await;

    deploy_shop(&cluster).await;
    let members = fleet.await_members().await;
    fleet.kill([members[0]]).await;
    add_notes(&cluster, &mut notes).await;
    await_pods(&cluster, "app", PODS).await;
    let (pods, events) = (uids_in(&cluster, "pods").await, uids_in(&cluster, "events").await);
    assert!(!events.is_empty());

    cluster.kill_apiserver();
    follower.end(Signal::SIGINT).await.unwrap();
    drop(etcd);
    add_address(NEW_ADDRESS);
    cluster.store_flags = format!("{} --advertise-address={NEW_ADDRESS}", flags_for(&gateway));
    cluster.restart_apiserver().await;

    add_notes(&cluster, &mut notes).await;
    assert_eq!(uids_in(&cluster, "pods").await, pods);
    let moved = uids_in(&cluster, "events").await;
    assert!(events.iter().all(|event| moved.contains(event)));
    // The controllers and the scheduler have run all along.
    cluster.kubectl(&format!("-n shop scale deployment web --replicas={}", PODS + 5)).await;
    await_pods(&cluster, "app", PODS + 5).await;
    // The former apiserver's address has a lease, which nobody renews.
    eventually(async || {
        let service = cluster.get("/api/v1/namespaces/default/endpoints/kubernetes").await;
        let addresses = &service["subsets"][0]["addresses"];
        (*addresses == json!([{"ip": NEW_ADDRESS}]))
            .then_some(())
            .ok_or(format!("the Service has {addresses}"))
    })
    .await;
    cluster.assert_all_still_run();
}

//! A node behind a forwarded port holds data. One whose port is not forwarded says so, and is named by the others.

use std::net::{Ipv4Addr, SocketAddr};

use nix::sys::signal::Signal;

use crate::network::forwarder::{Forwarder, public_address};
use crate::network::{await_node_at, health, run};
use crate::support::fleet::{Fleet, eventually};
use crate::support::receipts::Receipts;
use crate::support::torc;

async fn await_health(client: SocketAddr, code: u16) -> String {
    eventually(async || match health(client).await? {
        (answered, body) if answered == code => Ok(body),
        other => Err(format!("/health says {other:?}")),
    })
    .await
}

/// Waits until status, asked at another node, calls exactly these hosts unreachable.
async fn await_unreachable(fleet: &Fleet, hosts: &[&str]) {
    eventually(async || {
        let status = fleet.status();
        let named = status["unreachable"].as_array().ok_or("there is no status")?;
        let named = Vec::from_iter(named.iter().map(|node| node["host"].as_str().unwrap()));
        if named == hosts { Ok(()) } else { Err(format!("{status:#}")) }
    })
    .await
}

#[tokio::test]
async fn a_donor_is_told_to_forward_its_port_and_then_holds_data() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::collect(&fleet).await;
    let donor = fleet.prepare();
    let public = public_address();
    let options = [format!("--advertise={public}"), format!("--join={}", fleet[0].peer)];
    fleet[donor].start(&options);

    fleet[donor].await_log(&format!("peers cannot connect to this node at {public}")).await;
    assert!(await_health(fleet[donor].client, 503).await.contains("was refused"));
    await_unreachable(&fleet, &["node5"]).await;
    for endpoint in [fleet[1].client, fleet[donor].client] {
        let (_, said) = run(torc().arg("status").arg(format!("--endpoint={endpoint}")));
        assert!(said.contains(&format!("node5 (site default) is unreachable at {public}")), "{said}");
    }
    assert!(!fleet[donor].log().contains("belongs to a ring"));

    let forwarder = Forwarder::start(public, fleet[donor].peer);
    await_health(fleet[donor].client, 200).await;
    await_unreachable(&fleet, &[]).await;
    assert!(fleet[0].stop(Signal::SIGTERM).await.success());
    fleet.await_whole().await;
    assert!(fleet.members().contains(&donor));

    drop(forwarder);
    await_unreachable(&fleet, &["node5"]).await;
    await_health(fleet[donor].client, 503).await;
    let _forwarder = Forwarder::start(public, fleet[donor].peer);
    await_health(fleet[donor].client, 200).await;
    fleet.await_whole().await;

    // Every majority now needs the donor.
    fleet.kill([1, 2]).await;
    receipts.assert_honoured(&fleet).await;
}

/// Behind a home router, a node's own connections come from its public address and could carry replies.
#[tokio::test]
async fn a_node_that_can_only_dial_out_is_kept_out_of_the_ring() {
    let mut fleet = Fleet::found(5).await;
    let donor = fleet.prepare();
    let public = SocketAddr::new(fleet[donor].peer.ip(), public_address().port());
    let options = [format!("--advertise={public}"), format!("--join={}", fleet[0].peer)];
    fleet[donor].start(&options);

    fleet[donor].await_log(&format!("open port {} in the firewall", public.port())).await;
    await_unreachable(&fleet, &["node5"]).await;
    assert!(!fleet[donor].log().contains("belongs to a ring"));
}

#[tokio::test]
async fn a_node_that_advertises_anothers_address_is_told_so_and_harms_nobody() {
    let mut fleet = Fleet::found(5).await;
    let donor = fleet.prepare();
    let options = [format!("--advertise={}", fleet[1].peer), format!("--join={}", fleet[0].peer)];
    fleet[donor].start(&options);

    fleet[donor].await_log("found another node there").await;
    await_unreachable(&fleet, &["node5"]).await;
    assert_eq!(fleet.members(), [0, 1, 2, 3, 4]);
    await_health(fleet[1].client, 200).await;
}

#[tokio::test]
async fn with_tls_a_node_listens_on_all_addresses_and_gives_out_the_forwarded_ones() {
    let mut fleet = Fleet::found_with_tls(5).await;
    let donor = fleet.prepare();
    let public = public_address();
    let public_client = public_address();
    let _peers = Forwarder::start(public, fleet[donor].peer);
    let clients = Forwarder::start(public_client, fleet[donor].client);
    fleet[donor].peer.set_ip(Ipv4Addr::UNSPECIFIED.into());
    fleet[donor].client.set_ip(Ipv4Addr::UNSPECIFIED.into());
    let mut options =
        vec![format!("--advertise={public}"), format!("--invitation={}", fleet[donor].invitation.display())];

    fleet[donor].start(&options);
    let usual_client = SocketAddr::new(public.ip(), fleet[donor].client.port());
    assert_eq!(await_node_at(&fleet, public).await["client"], usual_client.to_string());
    assert!(fleet[0].stop(Signal::SIGTERM).await.success());
    fleet.await_whole().await;

    assert!(fleet[donor].stop(Signal::SIGINT).await.success());
    options.push(format!("--advertise-client={public_client}"));
    fleet[donor].start(&options);
    fleet.await_whole().await;
    assert_eq!(await_node_at(&fleet, public).await["client"], public_client.to_string());
    let certificate = format!("--cert={}", fleet[donor].invitation.display());
    let (succeeded, said) =
        run(torc().args(["status", &certificate, &format!("--endpoint={public_client}")]));
    assert!(succeeded && said.contains("node5"), "{said}");

    // With only its peer port forwarded, it is still seen to hold its data.
    drop(clients);
    fleet.await_whole().await;
    assert_eq!(await_node_at(&fleet, public).await["client_reachable"], false);
    assert_eq!(fleet.status()["silent"], serde_json::json!([]));

    let question = ["safe-to-stop", &certificate, &format!("--endpoint={public_client}")];
    let (succeeded, said) = run(torc().args(question));
    assert!(!succeeded && said.contains("--via"), "{said}");
    let (succeeded, said) =
        run(torc().args(question).args([format!("--via={}", fleet[1].client), "--wait-secs=60".into()]));
    assert!(succeeded, "{said}");
}

#[tokio::test]
async fn recovery_works_at_one_survivor_although_no_client_port_is_forwarded() {
    let mut fleet = Fleet::found_with(5, &[&format!("--advertise-client={}", public_address())]).await;
    fleet.kill(2..5).await;
    (0..3).for_each(|_| fleet.add());
    let (succeeded, said) = run(torc().args([
        "recover",
        "--yes",
        "--not-a-partition",
        &format!("--endpoint={}", fleet.endpoint()),
    ]));
    assert!(succeeded && said.contains("serve again"), "{said}");
    fleet.await_whole().await;
}

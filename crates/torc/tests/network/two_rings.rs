//! Seeds whose addresses have passed to another ring.

use nix::sys::signal::Signal;

use crate::network::await_node_at;
use crate::support::client::{Client, Request, Transport, entries_of, everything, put};
use crate::support::fleet::{Fleet, Node, eventually};

fn joining(seeds: &[&Node]) -> Vec<String> {
    seeds.iter().map(|seed| format!("--join={}", seed.peer)).collect()
}

async fn count_keys_at(node: &Node) -> usize {
    let (client, read) = (Client::new(node.client), Request::RequestRange(everything()));
    entries_of(&eventually(async || client.call(Transport::Grpc, &read).await.map_err(|it| it.message)).await)
        .len()
}

#[tokio::test]
async fn an_empty_node_or_gateway_whose_seeds_disagree_joins_no_ring() {
    let (one, other) = (Fleet::found(5).await, Fleet::found(5).await);
    let mut newcomers = Fleet::without_nodes(&[]);
    for is_gateway in [false, true] {
        let number = newcomers.prepare();
        let node = &mut newcomers[number];
        node.is_gateway = is_gateway;
        node.start(&joining(&[&one[0], &one[1], &other[0]]));
        assert_eq!(node.ended().await.code(), Some(1));
        assert!(node.log().contains("different rings") && node.log().contains(&other[0].peer.to_string()));
    }
}

#[tokio::test]
async fn a_serving_gateway_stays_in_its_ring_when_a_late_seed_names_another() {
    let (meant, mut other) = (Fleet::found(5).await, Fleet::found(5).await);
    Client::new(meant.endpoint()).call(Transport::Grpc, &put("key", "value")).await.unwrap();
    let (both, gateway) = (joining(&[&meant[0], &other[0]]), other.prepare());
    other[gateway].is_gateway = true;
    other[0].signal(Signal::SIGSTOP);
    other[gateway].start(&both);
    assert_eq!(count_keys_at(&other[gateway]).await, 1);
    other[0].signal(Signal::SIGCONT);
    // It probes a silent seed twice a second at first.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_eq!(count_keys_at(&other[gateway]).await, 1);
}

#[tokio::test]
async fn a_founder_that_comes_back_empty_takes_no_newcomer_from_the_ring() {
    let mut fleet = Fleet::found(5).await;
    let mut elsewhere = Fleet::without_nodes(&[]);
    elsewhere.add();
    elsewhere[0].await_log("listening").await;
    for _ in 0..4 {
        let (seeds, number) = (joining(&[&elsewhere[0], &fleet[0]]), fleet.prepare());
        fleet[number].start(&seeds);
        await_node_at(&fleet, fleet[number].peer).await;
    }
    assert!(fleet.status().to_string().contains(&format!("The seed at {} belongs to", elsewhere[0].peer)));
}

//! The ring page, in a real browser.

mod browser;
mod large;

use crate::support::client::{Client, Transport, put};
use crate::support::fleet::{Fleet, eventually};
use browser::{node_rows, page_showing};
use serde_json::Value;

async fn picture(fleet: &Fleet) -> Value {
    reqwest::get(format!("http://{}/ring", fleet.endpoint())).await.unwrap().json().await.unwrap()
}

#[tokio::test]
async fn draws_the_ring_finds_a_key_and_shows_a_loss() {
    let mut fleet = Fleet::found(5).await;
    let node = fleet.endpoint();
    let whole = ["All is well", "5 nodes", "ARC 5", "Its segment holds all keys"];
    let page = eventually(async || page_showing(node, r"?key=grass/\xff", &whole)).await;
    assert_eq!(page.matches(r#"class="route""#).count(), 5, "{page}");
    for number in 0..5 {
        let name = format!(">node{number}</text>");
        assert!(page.contains(&name), "no {name} in {page}");
    }

    fleet.kill([4]).await;
    let short = ["The ring needs a person", "1 down", "4 of 5", r#"<path class="down""#];
    let page = eventually(async || page_showing(node, "", &short)).await;
    assert!(node_rows(&page).iter().any(|row| row[..2] == ["node4", "down"]), "{page}");
    assert_eq!(fleet.status()["needs_person"], true);
}

#[tokio::test]
async fn a_donor_finds_their_node_and_what_is_wrong_with_it() {
    let mut fleet = Fleet::found(5).await;
    let join = format!("--join={}", fleet[0].peer);
    let slow = fleet.prepare();
    fleet[slow].start(&[join.clone(), "--clock-offset-ms=-7200000".into()]);
    let walled = fleet.prepare();
    fleet[walled].start(&[join, "--advertise=127.0.0.1:1".into()]);

    let node = fleet.endpoint();
    let page =
        eventually(async || page_showing(node, "?node=NODE5", &["wrong clock</", "1 of 7 nodes"])).await;
    let [row] = &node_rows(&page)[..] else { panic!("not one row in {page}") };
    let [host, _, _, address, _, _, disk_free, clock, _] = &row[..] else { panic!("{row:?}") };
    assert_eq!([host, address, clock], ["node5", &fleet[slow].peer.to_string(), "−2 h"]);
    assert!(disk_free.ends_with("iB"), "{row:?}");

    let page = eventually(async || page_showing(node, "", &["peers cannot connect</"])).await;
    assert_eq!(node_rows(&page)[0][..2], ["node6", "peers cannot connect"]);
}

#[tokio::test]
async fn counts_each_client_operation_once_and_shows_errors() {
    let mut fleet = Fleet::found(5).await;
    for number in 0..60 {
        let client = Client::new(fleet[number % 2].client);
        client.call(Transport::Grpc, &put(format!("key{number}"), "value")).await.unwrap();
    }
    fleet.kill(2..5).await;
    let health = reqwest::get(format!("http://{}/health", fleet.endpoint())).await.unwrap();
    assert!(!health.status().is_success());

    eventually(async || {
        let picture = picture(&fleet).await;
        let seconds = picture["traffic_interval_secs"].as_f64().unwrap();
        let samples = picture["traffic"].as_array().unwrap();
        let total =
            |rate| (samples.iter().map(|it| it[rate].as_f64().unwrap()).sum::<f64>() * seconds).round();
        let totals = (total("ops_per_second"), total("errors_per_second"));
        if totals == (61.0, 1.0) { Ok(()) } else { Err(format!("{totals:?} in {samples:?}")) }
    })
    .await;
    let charts = ["Client ops/s", r#"<path class="median" d="M"#, "highest 0.2<"];
    eventually(async || page_showing(fleet.endpoint(), "", &charts)).await;
}

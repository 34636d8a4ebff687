//! The page at 1,000 nodes and 3,000 segments. A real node serves its files, and its picture is multiplied.

use axum::Router;
use axum::extract::State;
use axum::http::Uri;
use axum::http::header::CONTENT_TYPE;
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::page::browser::page_showing;
use crate::page::picture;
use crate::support::fleet::Fleet;

const NODES_PER_ARC: usize = 200;
const SEGMENTS_PER_NODE: usize = 15;

/// Node `n` is called `host-n`, and has `n` MiB free. Node 500 is down.
fn multiply(mut picture: Value) -> Value {
    let id = |number: usize| format!("{number:016x}");
    let node = |number: usize| {
        let mut node = picture["nodes"][0].clone();
        node["id"] = id(number).into();
        node["host"] = format!("host-{number}").into();
        node["site"] = ["north", "east", "<b>west</b>"][number % 3].into();
        node["address"] = format!("10.0.{}.{}:2380", number / 100, number % 100).into();
        node["conditions"] = json!([]);
        node["figures"]["place"] =
            json!([number / NODES_PER_ARC, number % NODES_PER_ARC * SEGMENTS_PER_NODE]);
        node["figures"]["disk_free_bytes"] = (number << 20).into();
        if number == 500 {
            node["conditions"] = json!(["down"]);
            node["figures"] = Value::Null;
        }
        node
    };
    let segment = |index: usize| {
        let seat = |arc| {
            let number = arc * NODES_PER_ARC + index / SEGMENTS_PER_NODE;
            json!([id(number), if number == 500 { "unreachable" } else { "voting" }, index % 50])
        };
        json!({ "start": format!("key-{index}"), "bytes": 1 << 20, "seats": Vec::from_iter((0..5).map(seat)) })
    };
    let nodes = (0..5 * NODES_PER_ARC).map(node).collect();
    picture["nodes"] = nodes;
    picture["segments"] = (0..NODES_PER_ARC * SEGMENTS_PER_NODE).map(segment).collect();
    picture["entrance"] = id(0).into();
    picture["moves"] = json!([]);
    picture
}

async fn fetch(State(node): State<String>, uri: Uri) -> impl IntoResponse {
    let reply = reqwest::get(format!("{node}{uri}")).await.unwrap();
    ([(CONTENT_TYPE, reply.headers()[CONTENT_TYPE].clone())], reply.text().await.unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_thousand_nodes_can_be_searched_sorted_and_pointed_at() {
    let fleet = Fleet::found(5).await;
    let node = format!("http://{}", fleet.endpoint());
    let page = reqwest::get(&node).await.unwrap().text().await.unwrap();
    let page = format!(r#"{page}<script type="module">{}</script>"#, include_str!("visitor.js"));
    let ring = multiply(picture(&fleet).await).to_string();
    let routes = Router::new().route("/", get(Html(page))).route("/ring", get(ring));
    let routes = routes.route("/page/{file}", get(fetch)).with_state(node);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, routes).into_future());

    let page = page_showing(server, "", &[r#"<pre id="seen">"#]).unwrap();
    let (_, seen) = page.rsplit_once(r#"<pre id="seen">"#).unwrap();
    let seen: Value = serde_json::from_str(seen.split("</pre>").next().unwrap()).unwrap();
    assert!(seen["elements"].as_u64().unwrap() < 1000, "{seen}");
    let expected = json!({
        "first_hosts": ["host-500", "host-0", "host-1"],
        "labels": ["host-500"],
        "rows_after_more": 112,
        "least_free": "host-0",
        "search_count": "11 of 1,000 nodes",
        "found": ["host-777"],
        "labels_when_found": ["host-777", "host-500"],
        "bookmark": "?node=host-777",
        "clicked": ["host-500"],
        "injected_elements": 0,
    });
    assert_eq!(seen["steps"], expected);
}

//! What a node tells Prometheus, while all is well and while it is not.

mod support;

use support::fleet::{Fleet, Node, eventually};

const DASHBOARD: &str = include_str!("../../../deploy/grafana.json");

async fn metrics(node: &Node) -> String {
    reqwest::get(format!("http://{}/metrics", node.client)).await.unwrap().text().await.unwrap()
}

async fn await_sample(node: &Node, sample: &str) {
    eventually(async || {
        let text = metrics(node).await;
        text.lines().any(|line| line == sample).then_some(()).ok_or(format!("no {sample} in {text}"))
    })
    .await
}

#[test]
fn the_dashboard_is_json_and_each_of_its_panels_has_a_query() {
    let dashboard: serde_json::Value = serde_json::from_str(DASHBOARD).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        assert!(panel["type"] == "row" || panel["targets"][0]["expr"].is_string(), "{panel}");
    }
}

#[tokio::test]
async fn a_node_has_the_figures_that_the_alerts_and_the_dashboard_need_and_they_follow_a_loss() {
    let mut fleet = Fleet::found_with(5, &["--max-data-gib=1"]).await;
    let text = metrics(&fleet[0]).await;
    let users = [include_str!("../../../deploy/alerts.yml"), DASHBOARD];
    let words = users.iter().flat_map(|text| text.split(|c: char| !c.is_alphanumeric() && c != '_'));
    let needs_tls = "torc_certificate_expiry_timestamp_seconds";
    let is_metric = |word: &&str| word.starts_with("torc_") || word.starts_with("process_");
    for name in words.filter(is_metric).filter(|&word| word != needs_tls) {
        assert!(text.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "no {name} in {text}");
    }

    assert!(support::etcdctl(fleet[0].client).args(["put", "k", "v"]).output().unwrap().status.success());
    await_sample(&fleet[0], r#"torc_requests_total{kind="write",outcome="answered"} 1"#).await;
    await_sample(&fleet[0], "torc_segments_short 0").await;

    fleet.kill([4]).await;
    await_sample(&fleet[0], "torc_segments_short 1").await;
    await_sample(&fleet[0], "torc_segments_without_majority 0").await;
    fleet.kill([2, 3]).await;
    await_sample(&fleet[0], "torc_segments_without_majority 1").await;

    let before = fleet[0].refusals("deadline").await;
    let get = support::etcdctl(fleet[0].client).args(["--command-timeout=1s", "get", "k"]).output().unwrap();
    assert!(!get.status.success());
    eventually(async || {
        let has_risen = fleet[0].refusals("deadline").await > before;
        has_risen.then_some(()).ok_or("the read was not counted as refused at its deadline".to_owned())
    })
    .await;
}

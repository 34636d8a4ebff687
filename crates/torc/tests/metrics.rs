//! What a node tells Prometheus, while all is well and while it is not.

mod support;

use support::fleet::{Fleet, Node, eventually};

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

#[tokio::test]
async fn a_node_has_the_figures_that_the_alerts_need_and_they_follow_a_loss() {
    let mut fleet = Fleet::found(5).await;
    let text = metrics(&fleet[0]).await;
    let words = include_str!("../../../deploy/alerts.yml").split(|c: char| !c.is_alphabetic() && c != '_');
    let needs_flag = ["torc_gift_bytes", "torc_certificate_expiry_timestamp_seconds"];
    for name in words.filter(|word| word.starts_with("torc_") && !needs_flag.contains(word)) {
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

//! What a node tells Prometheus, while all is well and while it is not.

use crate::support::fleet::{Fleet, Node, eventually};
use regex::Regex;

const ALERTS: &str = include_str!("../../../deploy/alerts.yml");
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

fn queries() -> Vec<String> {
    let dashboard: serde_json::Value = serde_json::from_str(DASHBOARD).unwrap();
    let targets =
        dashboard["panels"].as_array().unwrap().iter().filter_map(|panel| panel["targets"].as_array());
    targets.flatten().map(|target| target["expr"].as_str().unwrap().to_owned()).collect()
}

/// A query for a label or a value that does not exist is no error to Prometheus. It only finds nothing.
fn assert_labels_exist(metrics: &str) {
    let is_ours = |label: &&str| !["job", "instance"].contains(label);
    let samples = || metrics.lines().filter_map(|line| line.split_once('{'));
    let selector = Regex::new(r"(torc_\w+)\{([^}]*)\}").unwrap();
    let matcher = Regex::new(r#"(\w+)[=!~]+"([^"]*)""#).unwrap();
    let grouping = Regex::new(r"(?:by|group_left) \(([^)]*)\)").unwrap();

    for query in queries().iter().map(String::as_str).chain([ALERTS]) {
        for (_, [metric, matchers]) in selector.captures_iter(query).map(|it| it.extract()) {
            let matchers = matcher.captures_iter(matchers).map(|it| it.extract().1);
            for [label, values] in matchers.filter(|[label, _]| is_ours(label)) {
                for pair in values.split('|').map(|value| format!(r#"{label}="{value}""#)) {
                    let exists = samples().any(|(name, labels)| name == metric && labels.contains(&pair));
                    assert!(exists, "{metric} has no {pair}");
                }
            }
        }
        for (_, [labels]) in grouping.captures_iter(query).map(|it| it.extract()) {
            for label in labels.split(", ").filter(is_ours) {
                let exists =
                    samples().any(|(name, its)| query.contains(name) && its.contains(&format!("{label}=")));
                assert!(exists, "nothing in {query} has the label {label}");
            }
        }
    }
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
    let users = [ALERTS, DASHBOARD];
    let words = users.iter().flat_map(|text| text.split(|c: char| !c.is_alphanumeric() && c != '_'));
    let needs_tls = "torc_certificate_expiry_timestamp_seconds";
    let is_metric = |word: &&str| word.starts_with("torc_") || word.starts_with("process_");
    for name in words.filter(is_metric).filter(|&word| word != needs_tls) {
        assert!(text.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "no {name} in {text}");
    }

    assert_labels_exist(&text);

    assert!(
        crate::support::etcdctl(fleet[0].client).args(["put", "k", "v"]).output().unwrap().status.success()
    );
    await_sample(&fleet[0], r#"torc_requests_total{kind="write",outcome="answered"} 1"#).await;
    await_sample(&fleet[0], "torc_segments_short 0").await;

    fleet.kill([4]).await;
    await_sample(&fleet[0], "torc_segments_short 1").await;
    await_sample(&fleet[0], "torc_segments_without_majority 0").await;
    fleet.kill([2, 3]).await;
    await_sample(&fleet[0], "torc_segments_without_majority 1").await;

    let before = fleet[0].refusals("deadline").await;
    let get =
        crate::support::etcdctl(fleet[0].client).args(["--command-timeout=1s", "get", "k"]).output().unwrap();
    assert!(!get.status.success());
    eventually(async || {
        let has_risen = fleet[0].refusals("deadline").await > before;
        has_risen.then_some(()).ok_or("the read was not counted as refused at its deadline".to_owned())
    })
    .await;
}

#[tokio::test]
async fn a_scraper_that_knows_only_the_classic_format_gets_it() {
    let fleet = Fleet::found(5).await;
    let request = reqwest::Client::new().get(format!("http://{}/metrics", fleet[0].client));
    let answer = request.header("accept", "text/plain;version=0.0.4").send().await.unwrap();
    assert!(answer.headers()["content-type"].to_str().unwrap().starts_with("text/plain"));
    let page = answer.text().await.unwrap();
    for line in ["# TYPE torc_node_info gauge", "# TYPE torc_requests_total counter"] {
        assert!(page.lines().any(|its| its == line), "no {line} in {page}");
    }
}

//! What a node tells Prometheus, while all is well and while it is not.

use std::fs;
use std::process::Command;

use regex::Regex;
use torc_cluster::{Process, child_command};

use crate::support::fleet::{Fleet, Node, eventually};
use crate::support::gateway::Gateway;
use crate::support::{TORC, etcdctl, free_ports, said_by};

const ALERTS: &str = include_str!("../../../deploy/alerts.yml");
const PROMETHEUS: &str = include_str!("../../../deploy/prometheus.yml");
const MANUAL: &str = include_str!("../../../docs/use/monitoring.md");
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

    assert!(etcdctl(fleet[0].client).args(["put", "k", "v"]).output().unwrap().status.success());
    await_sample(&fleet[0], r#"torc_requests_total{kind="write",outcome="answered"} 1"#).await;
    await_sample(&fleet[0], "torc_segments_short 0").await;
    await_sample(&fleet[0], r#"torc_window{resource="link"} 2048.0"#).await;

    fleet.kill([4]).await;
    await_sample(&fleet[0], "torc_segments_short 1").await;
    await_sample(&fleet[0], "torc_segments_without_majority 0").await;
    fleet.kill([2, 3]).await;
    await_sample(&fleet[0], "torc_segments_without_majority 1").await;

    let before = fleet[0].refusals("deadline").await;
    let get = etcdctl(fleet[0].client).args(["--command-timeout=1s", "get", "k"]).output().unwrap();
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

#[test]
fn the_alerts_pass_their_own_tests() {
    let cases = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.test.yml");
    said_by(Command::new("promtool").args(["test", "rules", cases])).unwrap();
}

#[tokio::test]
async fn prometheus_as_the_manual_sets_it_up_sees_the_requests_of_a_gateway() {
    let fleet = Fleet::found_with_tls(5).await;
    let gateway = Gateway::for_plain_clients(&fleet).await;
    fleet.authority("certify monitor --role monitor");
    let folder = fleet.folder();
    for key in 0..10 {
        eventually(async || said_by(etcdctl(gateway.client).args(["put", &key.to_string(), "value"]))).await;
    }

    let (_, rest) = MANUAL.split_once("torc status --endpoint 192.0.2.11:2379 --json").unwrap();
    let (filter, _) = rest.split_once("\nprometheus ").unwrap();
    let list = format!("{TORC} status --endpoint {} --json{filter}", fleet.endpoint());
    fs::write(folder.join("nodes.json"), "").unwrap();
    let gateway_address = gateway.client.to_string();
    let write_list = async || {
        let files = torc_tls::Flags::VARIABLES.into_iter().zip(["ca.crt", "monitor.crt", "monitor.key"]);
        said_by(Command::new("sh").current_dir(folder).envs(files).args(["-c", &list]))?;
        let targets = fs::read_to_string(folder.join("nodes.json")).unwrap();
        targets.contains(&gateway_address).then_some(()).ok_or(targets)
    };
    eventually(write_list).await;
    fs::write(folder.join("alerts.yml"), ALERTS).unwrap();
    fs::write(folder.join("prometheus.yml"), PROMETHEUS.replace("interval: 30s", "interval: 2s")).unwrap();
    let address = format!("127.0.0.1:{}", free_ports(1));
    let mut prometheus = child_command(&[], "prometheus");
    prometheus.current_dir(folder).args(["--config.file=prometheus.yml", "--web.listen-address", &address]);
    // Debian's would keep its data in one place for all runs.
    prometheus.arg("--storage.tsdb.path=metrics");
    let _prometheus = Process::spawn(&mut prometheus, &folder.join("prometheus.log")).unwrap();

    for claim in [
        r#"sum(torc_requests_total{kind="write", outcome="answered"}) >= 10"#,
        r#"sum(up{role="gateway"}) == 1"#,
        r#"sum(up{role!="gateway"}) == 5"#,
        r#"torc_room_bytes{role="gateway"} == 0"#,
    ] {
        eventually(async || {
            let mut query = Command::new("promtool");
            let found = said_by(query.args(["query", "instant", &format!("http://{address}"), claim]))?;
            found.contains("=>").then_some(()).ok_or(format!("not {claim}"))
        })
        .await;
    }

    // The alert of a dead gateway needs it as a target.
    drop(gateway);
    eventually(async || (fleet.status()["gateways"][0].is_null()).then_some(()).ok_or("it is listed".into()))
        .await;
    write_list().await.unwrap();
}

//! Kubernetes runs on a ring with TLS, through a gateway. `scripts/setup` installs it from conda-forge.

mod control_plane;
mod moving;

use std::fs;

use serde_json::{Value, json};
use torc_cluster::Process;
use torc_protocol::api::MAX_ANSWER_BYTES;

use crate::support::fleet::{Fleet, eventually};
use crate::support::gateway::Gateway;
use crate::support::said_by;
use control_plane::ControlPlane;

const NOTES: &str = "/api/v1/namespaces/default/configmaps";
const PODS: usize = 20;

fn name_of(object: &Value) -> String {
    object["metadata"]["name"].as_str().unwrap().into()
}

fn revision_of(object: &Value) -> String {
    object["metadata"]["resourceVersion"].as_str().unwrap().into()
}

/// Of the notes. As in any client, it is resumed after its last event if the apiserver ends it.
struct Watch {
    earlier: Vec<String>,
    revision: String,
    curl: Process,
}

impl Watch {
    fn resume(cluster: &ControlPlane, earlier: Vec<String>, revision: String) -> Self {
        fs::write(cluster.file("events"), "").unwrap();
        let mut curl =
            cluster.curl(&format!("{NOTES}?labelSelector=kind&watch=1&resourceVersion={revision}"));
        Self { earlier, revision, curl: Process::spawn(&mut curl, &cluster.file("events")).unwrap() }
    }

    fn added(&mut self, cluster: &ControlPlane) -> Vec<String> {
        let has_ended = self.curl.try_wait().unwrap().is_some();
        let (mut names, mut revision) = (self.earlier.clone(), self.revision.clone());
        let text = fs::read_to_string(cluster.file("events")).unwrap();
        let events = text.lines().map_while(|line| serde_json::from_str::<Value>(line).ok());
        for event in events.filter(|event| event["type"] != "ERROR") {
            assert_eq!(event["type"], "ADDED");
            names.push(name_of(&event["object"]));
            revision = revision_of(&event["object"]);
        }
        if has_ended {
            *self = Self::resume(cluster, names.clone(), revision);
        }
        names
    }
}

fn note(name: &str, text: &str) -> Value {
    json!({"metadata": {"name": name, "labels": {"kind": "note"}}, "data": {"text": text}})
}

/// Reads them in pages.
async fn names_in(cluster: &ControlPlane, list: &str) -> Vec<String> {
    let (mut names, mut token) = (Vec::new(), String::new());
    loop {
        let page = cluster.get(&format!("{list}&limit=7&continue={token}")).await;
        names.extend(page["items"].as_array().unwrap().iter().map(name_of));
        let Some(next) = page["metadata"]["continue"].as_str() else { return names };
        token = next.into();
    }
}

/// Adds some, each of which the next list must show.
async fn add_notes(cluster: &ControlPlane, names: &mut Vec<String>) {
    for _ in 0..8 {
        names.push(format!("note-{:03}", names.len()));
        cluster.create(NOTES, &note(names.last().unwrap(), "")).await;
        assert_eq!(names_in(cluster, &format!("{NOTES}?labelSelector=kind")).await, *names);
    }
}

async fn await_pods(cluster: &ControlPlane, label: &str, count: usize) {
    eventually(async || {
        let scheduled =
            format!("/api/v1/namespaces/shop/pods?labelSelector={label}&fieldSelector=spec.nodeName!=");
        let found = names_in(cluster, &scheduled).await.len();
        if found == count { Ok(()) } else { Err(format!("{found} pods are scheduled with {label}")) }
    })
    .await
}

async fn deploy_shop(cluster: &ControlPlane) {
    let room = json!({"cpu": "99", "memory": "99Gi", "pods": "999"});
    cluster
        .create("/api/v1/nodes", &json!({"metadata": {"name": "worker"}, "status": {"capacity": room}}))
        .await;
    cluster.create("/api/v1/namespaces", &json!({"metadata": {"name": "shop"}})).await;
    // Without a kubelet, no pod becomes ready or confirms its end.
    let pod = json!({
        "containers": [{"name": "web", "image": "web"}], "tolerations": [{"operator": "Exists"}], "terminationGracePeriodSeconds": 0,
    });
    let spec = json!({
        "replicas": PODS, "strategy": {"rollingUpdate": {"maxUnavailable": "100%"}}, "selector": {"matchLabels": {"app": "web"}},
        "template": {"metadata": {"labels": {"app": "web"}}, "spec": pod},
    });
    cluster
        .create(
            "/apis/apps/v1/namespaces/shop/deployments",
            &json!({"metadata": {"name": "web"}, "spec": spec}),
        )
        .await;
}

#[tokio::test]
async fn a_cluster_schedules_rolls_out_and_cleans_up_while_nodes_are_killed_with_conda() {
    let mut fleet = Fleet::found_with_tls_and(7, &["--segment-kib=64", "--history-secs=3600"]).await;
    let mut gateway = Gateway::join(&fleet, "control", "").await;
    // A watch of the notes then goes to the ring itself.
    let mut cluster = ControlPlane::start(&fleet, &gateway, "--watch-cache-sizes=configmaps#0").await;
    cluster.start_controllers();

    let revision = revision_of(&cluster.get(NOTES).await);
    let mut watch = Watch::resume(&cluster, Vec::new(), revision);
    let mut notes = Vec::new();

    deploy_shop(&cluster).await;
    add_notes(&cluster, &mut notes).await;
    await_pods(&cluster, "app", PODS).await;

    let members = fleet.await_members().await;
    cluster
        .kubectl(
            r#"-n shop patch deployment web -p {"spec":{"template":{"metadata":{"labels":{"new":""}}}}}"#,
        )
        .await;
    fleet.kill(members[..2].to_vec()).await;
    add_notes(&cluster, &mut notes).await;
    await_pods(&cluster, "new", PODS).await;
    await_pods(&cluster, "app", PODS).await;

    fleet.await_whole().await;
    cluster
        .kubectl("-n shop delete deployment web --cascade=foreground --wait=false --ignore-not-found")
        .await;
    fleet.kill([members[2]]).await;
    gateway.restart().await;
    add_notes(&cluster, &mut notes).await;
    await_pods(&cluster, "app", 0).await;
    cluster.kubectl("delete namespace shop --timeout=30s --ignore-not-found").await;

    eventually(async || match watch.added(&cluster) {
        added if added == notes => Ok(()),
        added => Err(format!("the watch has given {added:?}")),
    })
    .await;
    cluster.assert_all_still_run();
    // It would otherwise answer lists from its cache, as of the revision of one small read.
    assert!(cluster.log_of("kube-apiserver").contains("RequestWatchProgress feature is not supported"));
}

#[tokio::test]
async fn an_apiserver_caches_a_resource_that_is_larger_than_an_answer_with_conda() {
    let fleet = Fleet::found_with_tls(5).await;
    let gateway = Gateway::join(&fleet, "control", "").await;
    let mut cluster = ControlPlane::start(&fleet, &gateway, "").await;
    let text = "grass".repeat(200_000);
    let count = MAX_ANSWER_BYTES / text.len() + 5;
    for number in 0..count {
        cluster.create(NOTES, &note(&format!("note-{number}"), &text)).await;
    }
    cluster.restart_apiserver().await;

    // Only the cache answers this, and it answers nothing until it is full.
    let mut list = cluster.curl(&format!("{NOTES}?resourceVersion=0&labelSelector=kind"));
    list.args(["--header", "Accept: application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1"]);
    let list: Value = serde_json::from_str(&eventually(async || said_by(&mut list)).await).unwrap();
    assert_eq!(list["items"].as_array().unwrap().len(), count);
}

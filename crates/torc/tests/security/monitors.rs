//! A monitor sees how the ring is doing, and none of its keys.

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use torc_tls::Flags;

use super::backups::{ring_with_clients, succeed, torc_as};
use crate::support::fleet::eventually;

#[tokio::test]
async fn a_monitor_gets_status_metrics_and_the_page_without_any_key() {
    let fleet = ring_with_clients(&["--segment-kib=64"]).await;
    fleet.authority("certify monitor --role monitor");
    let line = |number| json!({ "key": format!("secret/{number}"), "value": rand::random::<u128>().to_string().repeat(4) });
    fs::write(fleet.folder().join("lines"), String::from_iter((0..3000).map(|it| format!("{}\n", line(it)))))
        .unwrap();
    succeed(torc_as(&fleet, "admin", "import lines")).await;

    let file = |name: String| Some(fleet.folder().join(name));
    let all_that_is_shown_to = async |name: &str| {
        let [cacert, cert, key] = ["ca.crt".into(), format!("{name}.crt"), format!("{name}.key")].map(file);
        let (connector, mut shown) = (Flags { cacert, cert, key }.connector().unwrap(), Vec::new());
        let of_peer = format!("/node/{}", fleet[1].peer);
        for path in ["/ring", "/ring/route?key=s", "/node", &of_peer, "/ring/reports", "/metrics"] {
            let page = connector.get(fleet.endpoint(), path).await.unwrap_or_default();
            shown.push(String::from_utf8_lossy(&page).into_owned());
        }
        for line in ["status", "status --json", "status --locate s", "top", "backup file"] {
            let output = torc_as(&fleet, name, line).output().await.unwrap();
            shown.push(String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned());
        }
        shown
    };
    let spellings = ["secret".to_owned(), BASE64_STANDARD.encode("secret"), "115,101,99,114,101,116".into()];
    let has_key = |page: &String| spellings.iter().any(|it| page.contains(it));
    eventually(async || {
        let shown = all_that_is_shown_to("reader").await;
        shown[..4].iter().all(has_key).then_some(()).ok_or(format!("no border shows: {shown:?}"))
    })
    .await;
    fs::remove_file(fleet.folder().join("file")).unwrap();
    let shown = all_that_is_shown_to("monitor").await;
    assert_eq!(shown.iter().find(|page| has_key(page)), None);
    assert!(shown[0].contains("#") && shown[5].contains("torc_segments "), "{shown:?}");
    assert!(!fleet.folder().join("file").exists());

    let status: Value =
        serde_json::from_str(&succeed(torc_as(&fleet, "monitor", "status --json")).await).unwrap();
    let nodes = status["nodes"].as_array().unwrap();
    assert!(nodes.len() == 5 && nodes.iter().all(|node| node["client_reachable"] == true), "{status:#}");
    assert!(status["segments"].as_array().unwrap().len() > 1, "{status:#}");
}

//! The header `torc-stale-read`, at a node that has lost its majority.

use std::time::Duration;

use nix::sys::signal::Signal;
use torc_etcd_api::pb;
use torc_etcd_api::pb::kv_client::KvClient;

use crate::support::client::{Client, Transport, put};
use crate::support::fleet::{Fleet, eventually};

const HEADER: &str = "torc-stale-read";

#[tokio::test]
async fn only_a_read_of_one_key_that_asks_for_it_is_served_without_a_majority() {
    let fleet = Fleet::found(5).await;
    let client = Client::new(fleet[0].client);
    client.call(Transport::Grpc, &put("k", "old")).await.unwrap();
    eventually(async || {
        let mut request = tonic::Request::new(pb::RangeRequest { key: "k".into(), ..Default::default() });
        request.metadata_mut().insert(HEADER, "true".parse().unwrap());
        let answer =
            KvClient::new(client.channel.clone()).range(request).await.map_err(|it| it.to_string())?;
        assert_eq!(answer.metadata().get(HEADER).unwrap(), "true");
        answer.get_ref().kvs.first().map(drop).ok_or("the write has not come yet".to_owned())
    })
    .await;

    (1..5).for_each(|node| fleet[node].signal(Signal::SIGSTOP));
    let http = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(60)).build().unwrap();
    let ask = async |header: &str, body: &'static str| {
        let request = http.post(format!("http://{}/v3/kv/range", fleet[0].client)).body(body);
        request.header(HEADER, header).header("grpc-timeout", "1S").send().await.unwrap()
    };
    let key = r#"{"key": "aw==", "serializable": true}"#;
    eventually(async || {
        (ask("false", key).await.status() == 503).then_some(()).ok_or("it still serves".into())
    })
    .await;
    assert_eq!(ask("true", r#"{"key": "aw==", "range_end": "bA=="}"#).await.status(), 503);
    assert_eq!(ask("perhaps", key).await.status(), 400);
    let answer =
        eventually(async || ask("true", key).await.error_for_status().map_err(|it| it.to_string())).await;
    assert_eq!(answer.headers()[HEADER], "true");
    assert_eq!(answer.json::<pb::RangeResponse>().await.unwrap().kvs[0].value, "old");
}

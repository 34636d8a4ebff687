//! An operator can find out who causes load, and only an admin learns with which keys.

use serde_json::Value;

use crate::security::caller::Caller;
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

#[tokio::test]
async fn top_and_the_slow_log_name_a_busy_certificate_and_only_admins_see_its_keys() {
    let mut fleet = Fleet::without_nodes(&["--log-slow-requests=0s"]);
    fleet.authority("create");
    (0..5).for_each(|_| fleet.add());
    fleet.await_whole().await;
    fleet.authority("certify bot --role read-write");
    let [admin, viewer] = ["admin --role admin", "viewer --role read-only"]
        .map(|client| fleet.authority(&format!("certify {client}")));
    let bot = Caller::client(&fleet, "bot");
    let top = |flags: &str| {
        let line = format!("top --endpoint {} {flags}", fleet[0].client);
        let output = torc().current_dir(fleet.folder()).args(line.split_whitespace()).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    // The bot uses another node than the one that is asked.
    let top_with_bot = async |flags: &str| {
        eventually(async || {
            bot.http(fleet[3].client, "POST /v3/kv/put", "", r#"{"key": "AGhvdAo="}"#).await.unwrap();
            Some(top(flags)).filter(|shown| shown.contains("bot")).ok_or("the bot is not shown".into())
        })
        .await
    };

    assert!(top_with_bot(&admin).await.contains(r"\x00hot\n"));
    let shown: Value = serde_json::from_str(&top_with_bot(&format!("{viewer} --json")).await).unwrap();
    let mut clients = shown["clients"].as_array().unwrap().iter();
    let of_bot = clients.find(|it| it["client"] == "bot").unwrap();
    assert!(of_bot["sent_bytes_per_second"].as_f64() > Some(0.0), "{shown}");
    assert_eq!(shown["keys"], Value::Null);
    fleet[3].await_log(r#"client="bot""#).await;
}

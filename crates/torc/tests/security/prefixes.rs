//! Certificates that are limited to key prefixes, with every place in a request where a key can stand.

use bytes::Bytes;
use torc_etcd_api::grpc::message;
use torc_etcd_api::pb;

use crate::security::caller::{Caller, Reception, Route};
use crate::support::client::{Request, branch, put, txn};
use crate::support::fleet::{Fleet, eventually};
use crate::support::{etcdctl, torc};

/// A request's `key` and `range_end`, and whether the bot may read and write all of that.
const RANGES: [(&str, &str, bool, bool); 14] = [
    ("bot/", "", true, true),
    ("bot/a", "bot/b", true, true),
    ("bot/", "bot0", true, true),
    ("article/a", "", true, false),
    ("article/", "article0", true, false),
    // Two prefixes that touch make one range, but the bot may write only one of them.
    ("x", "z", true, false),
    ("bot", "", false, false),
    ("bot0", "", false, false),
    ("bot.", "bot0", false, false),
    ("bot/", "bot0\0", false, false),
    ("bot/", "\0", false, false),
    ("\0", "\0", false, false),
    ("article/", "bot0", false, false),
    ("secret/", "secret0", false, false),
];

/// The request alone, in each branch of a transaction, and nested in each.
fn placings(request: Request) -> Vec<Request> {
    let otherwise =
        |request| Request::RequestTxn(pb::TxnRequest { failure: branch([request]), ..Default::default() });
    vec![
        request.clone(),
        txn([request.clone()]),
        otherwise(request.clone()),
        txn([otherwise(request.clone())]),
        otherwise(txn([txn([request])])),
    ]
}

fn over_both_transports(request: &Request) -> [Route; 2] {
    fn routes(
        method: &'static str,
        line: &'static str,
        call: &(impl prost::Message + serde::Serialize),
    ) -> [Route; 2] {
        [Route::Grpc(method, message::encode(call)), Route::Http(line, serde_json::to_string(call).unwrap())]
    }
    match request {
        Request::RequestRange(call) => routes("KV/Range", "POST /v3/kv/range", call),
        Request::RequestPut(call) => routes("KV/Put", "POST /v3/kv/put", call),
        Request::RequestDeleteRange(call) => routes("KV/DeleteRange", "POST /v3/kv/deleterange", call),
        Request::RequestLoad(_) => unreachable!("it has no call of its own"),
        Request::RequestTxn(call) => routes("KV/Txn", "POST /v3/kv/txn", call),
    }
}

#[tokio::test]
async fn a_request_that_reaches_outside_the_prefixes_is_refused_whole() {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority(
        "certify bot --role read-write --prefix bot/ --prefix x --read-prefix article/ --read-prefix y",
    );
    let bot = Caller::client(&fleet, "bot");
    for (key, range_end, may_read, may_write) in RANGES {
        let key = Bytes::from(key);
        let range_end = Bytes::from(range_end);
        let range = pb::RangeRequest { key: key.clone(), range_end: range_end.clone(), ..Default::default() };
        let compare = pb::Compare { key: key.clone(), range_end: range_end.clone(), ..Default::default() };
        let delete = pb::DeleteRangeRequest {
            key: key.clone(),
            range_end: range_end.clone(),
            prev_kv: true,
            unchanged_since: 0,
        };
        let mut requests = vec![
            (Request::RequestRange(pb::RangeRequest { count_only: true, ..range.clone() }), may_read),
            (Request::RequestRange(pb::RangeRequest { limit: 1, ..range }), may_read),
            (Request::RequestTxn(pb::TxnRequest { compare: vec![compare], ..Default::default() }), may_read),
            (Request::RequestDeleteRange(delete), may_write),
        ];
        if range_end.is_empty() {
            let touch = pb::PutRequest { key: key.clone(), ignore_value: true, ..Default::default() };
            requests.push((put(key, "value"), may_write));
            requests.push((Request::RequestPut(touch), may_write));
        }
        for (request, is_allowed) in requests {
            let expected = if is_allowed { Reception::Served } else { Reception::Forbidden };
            for route in placings(request).iter().flat_map(over_both_transports) {
                let reception = eventually(async || match bot.visit(fleet[0].client, &route).await {
                    Reception::Failed(why) => Err(format!("{route:?}: {why}")),
                    reception => Ok(reception),
                });
                assert_eq!(reception.await, expected, "{route:?}");
            }
        }
    }

    let [mixed, _] = over_both_transports(&txn([put("bot/mixed", "in"), put("secret/mixed", "out")]));
    assert_eq!(bot.visit(fleet[0].client, &mixed).await, Reception::Forbidden);
    let admin = fleet.authority("certify admin --role admin");
    let mut list = etcdctl(fleet[0].client);
    list.current_dir(fleet.folder()).args(admin.split_whitespace()).args([
        "get",
        "--prefix",
        "--keys-only",
        "",
    ]);
    let keys = String::from_utf8(list.output().unwrap().stdout).unwrap();
    assert!(!keys.contains("mixed") && !keys.contains("article/"), "{keys}");
}

#[tokio::test]
async fn a_watch_that_reaches_outside_the_prefixes_is_cancelled_as_it_is_created() {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority(
        "certify bot --role read-write --prefix bot/ --prefix x --read-prefix article/ --read-prefix y",
    );
    let (bot, donor) = (Caller::client(&fleet, "bot"), Caller::node(&fleet, &fleet[1].invitation));
    for (key, range_end, may_read, _) in RANGES {
        let request =
            pb::WatchCreateRequest { key: key.into(), range_end: range_end.into(), ..Default::default() };
        for (caller, is_allowed) in [(&bot, may_read), (&donor, false)] {
            for created in caller.watch(fleet[0].client, &request).await.unwrap() {
                let is_denied = created.canceled && created.cancel_reason.ends_with("permission denied");
                assert_eq!((created.created, is_denied), (true, !is_allowed), "{request:?}: {created:?}");
            }
        }
    }
}

#[tokio::test]
async fn the_largest_certificate_works_with_etcdctl_and_commands_explain_a_limit() {
    let fleet = Fleet::found_with_tls(5).await;
    let node = fleet[0].client;
    let complaint = |line: &str| {
        let output = torc().current_dir(fleet.folder()).args(line.split_whitespace()).output().unwrap();
        assert!(!output.status.success(), "{line}");
        String::from_utf8(output.stderr).unwrap()
    };
    let many = "--prefix=a ".repeat(234);
    let flags = fleet.authority(&format!("certify wide --role read-write {many}--prefix=é?#"));
    let run = |line: &str| {
        let words = flags.split_whitespace().chain(line.split(' '));
        let output = etcdctl(node).current_dir(fleet.folder()).args(words).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    assert_eq!(run("put é?#1 green"), "OK\n");
    assert_eq!(run("get --prefix é?#"), "é?#1\ngreen\n");
    assert!(run("get --prefix é").ends_with("etcdserver: permission denied\n"));
    assert!(fleet.authority("list").contains(r#"limited to "a", "a""#));

    for (line, why) in [
        (format!("authority certify bad --role read-only {many}{many}"), "at most 3072 fit"),
        ("authority certify bad --role admin --prefix a".to_owned(), "cannot be limited"),
        ("authority certify bad --role read-write --prefix=".to_owned(), "1 to 4096 bytes"),
        ("authority certify bad --role read-write --read-prefix a".to_owned(), "--prefix"),
        (format!("status --endpoint {node} {flags}"), "limited to key prefixes"),
        (format!("backup stolen --endpoint {node} --cert node1.invitation"), "permission denied"),
    ] {
        assert!(complaint(&line).contains(why), "{line}: {}", complaint(&line));
    }
    assert!(!fleet.folder().join("bad.crt").exists() && !fleet.folder().join("stolen").exists());
}

#[tokio::test]
async fn a_limited_client_can_back_up_delete_and_restore_its_own_keys_and_no_others() {
    let fleet = Fleet::found_with_tls(5).await;
    let flags = fleet.authority("certify bot --role read-write --prefix bot/ --read-prefix article/");
    let mut put = etcdctl(fleet[0].client);
    put.current_dir(fleet.folder()).args(flags.split_whitespace()).args(["put", "bot/state", "idle"]);
    assert!(put.output().unwrap().status.success());
    for (line, outcome) in [
        ("backup all", "permission denied"),
        ("backup own --prefix bot/", "own has 1 key"),
        ("delete-range --prefix bot --yes", "permission denied"),
        ("delete-range --prefix bot/ --yes", "Deleted 1 key"),
        ("restore own", "Added 1 key"),
    ] {
        let line = format!("{line} --endpoint 127.0.0.1:1,{} {flags}", fleet[0].client);
        let output = torc().current_dir(fleet.folder()).args(line.split_whitespace()).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains(outcome), "{line}: {said}");
    }
}

//! What a certificate with key prefixes may do with leases, locks and compaction.

use std::time::Duration;

use torc_etcd_api::pb;
use torc_etcd_api::pb::range_request::{SortOrder, SortTarget};

use crate::security::caller::{Caller, Reception, Route};
use crate::support::client::{Request, branch, put};
use crate::support::etcdctl;
use crate::support::fleet::{Fleet, eventually};

#[tokio::test]
async fn a_lease_belongs_to_those_who_may_write_all_that_its_grantor_may() {
    let fleet = Fleet::found_with_tls(5).await;
    let certify = |line: &str| fleet.authority(&format!("certify {line}"));
    let bot = certify("bot --role read-write --prefix bot/");
    let other = certify("other --role read-write --prefix other/");
    let reader = certify("reader --role read-only");
    let admin = certify("admin --role admin");
    let run = |flags: &str, line: &str| {
        let mut command = etcdctl(fleet[0].client);
        let output = command
            .current_dir(fleet.folder())
            .args(flags.split_whitespace())
            .args(line.split(' '))
            .output()
            .unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let is_denied = |flags: &str, line: &str| run(flags, line).contains("permission denied");

    assert!(is_denied(&reader, "lease grant 600"));
    let granted = run(&bot, "lease grant 600");
    let lease = granted.split(' ').nth(1).unwrap();
    assert!(is_denied(&bot, &format!("put other/key value --lease {lease}")));
    assert_eq!(run(&bot, &format!("put bot/key value --lease {lease}")), "OK\n");
    assert_eq!(run(&other, &format!("put other/key value --lease {lease}")), "OK\n");

    let inspect = format!("lease timetolive --keys {lease}");
    assert!(run(&bot, &inspect).contains("[bot/key]"));
    assert!(run(&reader, &inspect).contains("[bot/key other/key]"));
    assert!(is_denied(&other, &inspect));
    assert!(run(&reader, "lease list").contains(lease) && !run(&other, "lease list").contains(lease));
    for stranger in [&other, &reader] {
        assert!(is_denied(stranger, &format!("lease keep-alive --once {lease}")));
        assert!(is_denied(stranger, &format!("lease revoke {lease}")));
    }
    assert!(run(&bot, &format!("lease keep-alive --once {lease}")).contains("TTL(600)"));
    assert!(run(&admin, &format!("lease revoke {lease}")).contains("revoked"));

    assert_eq!(run(&bot, "lock bot/job -- echo held"), "held\n");
    assert!(is_denied(&bot, "lock other/job -- echo held"));
    assert!(is_denied(&bot, "compaction 1"));
    assert!(!is_denied(&admin, "compaction 1"));
}

/// The holder of the lock `job` has lease 1, and two calls wait with leases 2 and 3. The bot may own only the last of those keys.
#[tokio::test]
async fn a_first_key_that_is_read_beside_a_write_is_kept_only_for_a_client_that_may_write_it() {
    let fleet = Fleet::found_with_tls(5).await;
    let node = fleet[0].client;
    let flags = fleet.authority("certify admin --role admin");
    fleet.authority("certify bot --role read-write --prefix worker --prefix job/3 --read-prefix job/");
    let post = async |caller: &Caller, line, body: String| {
        let route = Route::Http(line, body);
        eventually(async || match caller.visit(node, &route).await {
            Reception::Served => Ok(()),
            other => Err(format!("{line}: {other:?}")),
        })
        .await
    };
    let list = || {
        let mut command = etcdctl(node);
        command.current_dir(fleet.folder()).args(flags.split_whitespace());
        let output = command.args(["get", "job/", "--prefix", "--keys-only"]).output().unwrap();
        if output.status.success() {
            Ok(String::from_utf8(output.stdout).unwrap())
        } else {
            Err(format!("{output:?}"))
        }
    };
    let await_key = async |key: &str, is_there: bool| {
        let check = |keys: String| if keys.contains(key) == is_there { Ok(()) } else { Err(keys) };
        eventually(async || check(list()?)).await
    };
    let mut calls = Vec::new();
    for lease in 1..=3 {
        let admin = Caller::client(&fleet, "admin");
        post(&admin, "POST /v3/lease/grant", format!(r#"{{"ID": {lease}, "TTL": 600}}"#)).await;
        let lock = Route::Http("POST /v3/lock/lock", format!(r#"{{"name": "am9i", "lease": {lease}}}"#));
        calls.push(tokio::spawn(async move { admin.visit(node, &lock).await }));
        await_key(&format!("job/{lease}"), true).await;
    }
    assert_eq!(calls.remove(0).await.unwrap(), Reception::Served);

    let first_from = |key: &'static str| {
        Request::RequestRange(pb::RangeRequest {
            key: key.into(),
            range_end: "job0".into(),
            limit: 1,
            sort_target: SortTarget::Create.into(),
            sort_order: SortOrder::Ascend.into(),
            ..Default::default()
        })
    };
    let success = branch([put("worker", "here"), first_from("job/2"), first_from("job/3")]);
    let recipe = serde_json::to_string(&pb::TxnRequest { success, ..Default::default() }).unwrap();
    post(&Caller::client(&fleet, "bot"), "POST /v3/kv/txn", recipe).await;
    calls.iter().for_each(|call| call.abort());
    await_key("job/2", false).await;
    // Longer than a withdrawal waits for other calls to claim the key again.
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert!(eventually(async || list()).await.contains("job/3"), "the first key is gone");
}

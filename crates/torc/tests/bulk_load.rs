//! Bulk files on a ring with certificates: who may send which, and a load that two processes share.

use std::time::Duration;

use bytes::Bytes;
use tonic::Code;
use tonic::transport::Endpoint;
use torc_bulk::Cutter;
use torc_etcd_api::pb;
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::pb::request_op::Request;
use torc_tls::Flags;

use crate::support::client::{branch, put};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

fn load_of(keys: &[&str]) -> pb::TxnRequest {
    Cutter::new(Vec::new()).cut(keys.iter().map(|key| (key, key))).next().unwrap().unwrap().transaction()
}

#[tokio::test]
async fn bulk_files_are_checked_and_outlast_a_kill_of_all_nodes() {
    let mut fleet = Fleet::found_with_tls(5).await;
    let admin = fleet.authority("certify admin --role admin");
    fleet.authority("certify bot --role read-write --prefix a/ --prefix c/");
    let [cacert, cert, key] = ["ca.crt", "bot.crt", "bot.key"].map(|name| Some(fleet.folder().join(name)));
    let endpoint = Endpoint::from_shared(format!("http://{}", fleet[0].client))
        .unwrap()
        .timeout(Duration::from_secs(20));
    let bot = KvClient::new(Flags { cacert, cert, key }.connector().unwrap().channel(&endpoint));

    let damaged = pb::TxnRequest {
        success: branch([Request::RequestLoad(Bytes::from("torc bulk 1\n"))]),
        ..Default::default()
    };
    let among_others = pb::TxnRequest { failure: branch([put("a/1", "")]), ..load_of(&["a/2"]) };
    let refusals = [
        (load_of(&["a/1", "c/1"]), Code::PermissionDenied),
        (damaged, Code::InvalidArgument),
        (among_others, Code::InvalidArgument),
    ];
    for (request, code) in refusals {
        eventually(async || match bot.clone().txn(request.clone()).await {
            Err(status) if status.code() == code => Ok(()),
            other => Err(format!("{other:?} instead of {code:?}")),
        })
        .await;
    }

    let bench = |fleet: &Fleet, flags: &str| {
        let mut bench = torc();
        bench.current_dir(fleet.folder()).args(["bench", "--data-set=site", "--seed=1", "--articles=2000"]);
        bench
            .arg(format!("--endpoints={}", fleet[0].client))
            .args(admin.split_whitespace())
            .args(flags.split(' '));
        let output = bench.arg("--timeout=60").output().unwrap();
        assert!(output.status.success(), "{flags}: {output:?}");
    };
    // The last run cuts its pieces elsewhere, and has to fill the gaps.
    for share in ["1/3", "3/3", "1/1"] {
        bench(&fleet, &format!("--phases=load --share={share}"));
    }
    fleet.kill(0..5).await;
    (0..5).for_each(|number| fleet.start(number));
    bench(&fleet, "--phases=audit");
}

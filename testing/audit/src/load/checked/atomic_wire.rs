//! The checker's atomic writes, encoded as docs/use/api.md says and not by torc's own code.

use torc_checker::atomics::{Change, Step};
use torc_etcd_api::pb;
use torc_etcd_api::pb::compare::CompareResult;
use torc_etcd_api::pb::request_op::Request;
use torc_etcd_api::pb::response_op::Response;

pub fn request(change: Change) -> pb::TxnRequest {
    let put = |(key, step): (String, Step)| {
        let (name, operand) = match step {
            Step::Add(amount) => ("add", amount.to_string()),
            Step::Min(bound) => ("min", bound.to_string()),
            Step::Max(bound) => ("max", bound.to_string()),
            Step::Append(tail) => ("append", tail),
            Step::PutNext(value) => ("next", value),
        };
        let lease = name.bytes().fold(0, |code, letter| code << 8 | i64::from(letter));
        let put = pb::PutRequest {
            key: key.into(),
            value: operand.into(),
            lease,
            ignore_lease: true,
            ..Default::default()
        };
        pb::RequestOp { request: Some(Request::RequestPut(put)) }
    };
    let mut success = change.steps.into_iter().map(put).collect();
    if change.is_nested {
        // No version is below zero.
        let never = pb::Compare {
            key: change.folder.log().into(),
            result: CompareResult::Less.into(),
            ..Default::default()
        };
        let nested = pb::TxnRequest {
            compare: vec![never],
            success: Vec::new(),
            failure: success,
            unchanged_since: 0,
        };
        success = vec![pb::RequestOp { request: Some(Request::RequestTxn(nested)) }];
    }
    pb::TxnRequest { success, ..Default::default() }
}

pub fn results(response: pb::TxnResponse) -> Vec<pb::KeyValue> {
    let results = response.responses.into_iter().flat_map(|step| match step.response {
        Some(Response::ResponsePut(put)) => Vec::from_iter(put.prev_kv),
        Some(Response::ResponseTxn(nested)) => results(nested),
        _ => Vec::new(),
    });
    results.collect()
}

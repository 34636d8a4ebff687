//! Sends a transaction as nested ones that mean the same, so that the judge need know nothing of them.

use torc_etcd_api::pb;
use torc_etcd_api::pb::request_op::Request as Asked;
use torc_etcd_api::pb::response_op::Response as Told;

/// Each compare gets a level of its own, and so does each operation.
pub fn nest(flat: pb::TxnRequest) -> pb::TxnRequest {
    let wrap = |txn| pb::RequestOp { request: Some(Asked::RequestTxn(txn)) };
    let alone = |op| pb::TxnRequest { success: vec![op], ..Default::default() };
    let branch = |ops: Vec<_>| Vec::from_iter(ops.into_iter().map(alone).map(wrap));
    let failure = branch(flat.failure);
    let innermost = pb::TxnRequest { success: branch(flat.success), ..Default::default() };
    flat.compare.into_iter().fold(innermost, |inner, compare| pb::TxnRequest {
        compare: vec![compare],
        success: vec![wrap(inner)],
        failure: failure.clone(),
        unchanged_since: 0,
    })
}

/// Adds the answers to the operations, and returns whether the compares held at every level.
pub fn flatten<'a>(told: &'a pb::TxnResponse, answers: &mut Vec<&'a Told>) -> bool {
    let mut succeeded = told.succeeded;
    for answer in told.responses.iter().filter_map(|op| op.response.as_ref()) {
        match answer {
            Told::ResponseTxn(inner) => succeeded &= flatten(inner, answers),
            _ => answers.push(answer),
        }
    }
    succeeded
}

//! `Txn`, nested to any depth that the decoders allow.

use torc_protocol::api::{MAX_OPERATIONS, Operation, Outcome, Transaction};

use super::{Call, Effects, Step, compare, overlap};
use crate::error::Invalid;
use crate::pb;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;

impl Call for pb::TxnRequest {
    type Response = pb::TxnResponse;
    const METHOD: &str = "Txn";

    fn transaction(&self) -> Result<Transaction, Invalid> {
        // As in etcd, the limit is on the longest of the three lists.
        if self.compare.len().max(size(&self.success)).max(size(&self.failure)) > MAX_OPERATIONS {
            return Err(Invalid::TooManyOperations);
        }
        let transaction = translate(self)?;
        overlap::check(&self.success)?;
        overlap::check(&self.failure)?;
        Ok(transaction)
    }

    fn answer(&self, header: pb::ResponseHeader, outcome: Outcome) -> pb::TxnResponse {
        let succeeded = outcome.conditions_held;
        let branch = if succeeded { &self.success } else { &self.failure };
        let inner_header = pb::ResponseHeader { revision: header.revision, ..Default::default() };
        let effects = &mut Effects::of(outcome);
        let responses = branch.iter().flat_map(|step| &step.request).map(|request| match request {
            Request::RequestRange(range) => Response::ResponseRange(range.respond(inner_header, effects)),
            Request::RequestPut(put) => Response::ResponsePut(put.respond(inner_header, effects)),
            Request::RequestDeleteRange(delete) => {
                Response::ResponseDeleteRange(delete.respond(inner_header, effects))
            }
            Request::RequestTxn(nested) => {
                Response::ResponseTxn(nested.answer(inner_header, effects.nested()))
            }
        });
        let responses = responses.map(|response| pb::ResponseOp { response: Some(response) }).collect();
        pb::TxnResponse { header: Some(header), succeeded, responses }
    }

    fn singled_out<'a>(&self, response: &'a pb::TxnResponse) -> impl Iterator<Item = &'a pb::KeyValue> {
        let branch = if response.succeeded { &self.success } else { &self.failure };
        let mut keys = Vec::new();
        for (step, reply) in branch.iter().zip(&response.responses) {
            match (&step.request, &reply.response) {
                (Some(Request::RequestRange(range)), Some(Response::ResponseRange(page))) => {
                    keys.extend(range.only_key(page));
                }
                (Some(Request::RequestTxn(nested)), Some(Response::ResponseTxn(reply))) => {
                    keys.extend(nested.singled_out(reply));
                }
                _ => {}
            }
        }
        keys.into_iter()
    }
}

/// A nested transaction counts with all that is in it.
fn size(branch: &[pb::RequestOp]) -> usize {
    let sizes = branch.iter().map(|step| match &step.request {
        Some(Request::RequestTxn(txn)) => 1 + txn.compare.len() + size(&txn.success) + size(&txn.failure),
        _ => 1,
    });
    sizes.sum()
}

fn translate(txn: &pb::TxnRequest) -> Result<Transaction, Invalid> {
    Ok(Transaction {
        conditions: txn.compare.iter().map(compare::condition).collect::<Result<_, _>>()?,
        then: plan(&txn.success)?,
        otherwise: plan(&txn.failure)?,
    })
}

fn plan(steps: &[pb::RequestOp]) -> Result<Vec<Operation>, Invalid> {
    let mut branch = Vec::with_capacity(steps.len());
    for step in steps {
        match step.request.as_ref().ok_or(Invalid::EmptyOperation)? {
            Request::RequestRange(range) => range.plan(&mut branch)?,
            Request::RequestPut(put) => put.plan(&mut branch)?,
            Request::RequestDeleteRange(delete) => delete.plan(&mut branch)?,
            Request::RequestTxn(nested) => branch.push(Operation::Nested(translate(nested)?)),
        }
    }
    Ok(branch)
}

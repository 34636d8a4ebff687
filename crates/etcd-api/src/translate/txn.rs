//! `Txn`, nested to any depth that the decoders allow.

use torc_protocol::api::{
    MAX_OPERATIONS, MAX_RANGES_TIMES_OPERATIONS, Operation, Outcome, Read, Transaction,
};
use torc_protocol::time::Timestamp;

use super::{Call, Effects, Pinnable, Step, compare, overlap};
use crate::error::Invalid;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;
use crate::{load, pb};

/// Each is asked of every segment in it. A branch may have as many operations on ranges.
const MAX_COMPARED_RANGES: usize = MAX_RANGES_TIMES_OPERATIONS.isqrt();

impl Call for pb::TxnRequest {
    type Response = pb::TxnResponse;
    const METHOD: &str = "Txn";

    fn transaction(&self) -> Result<Transaction, Invalid> {
        // As in etcd, the limit is on the longest of the three lists.
        if self.compare.len().max(size(&self.success)).max(size(&self.failure)) > MAX_OPERATIONS {
            return Err(Invalid::TooManyOperations);
        }
        if [&self.success, &self.failure].iter().any(|it| ranges(it) * size(it) > MAX_RANGES_TIMES_OPERATIONS)
            || compared_ranges(self) > MAX_COMPARED_RANGES
        {
            return Err(Invalid::TooManyRanges);
        }
        if [&self.success, &self.failure].iter().any(|it| drops_a_range(it) && size(it) > 1) {
            return Err(Invalid::UnchangedSince);
        }
        if let Some(file) = load::file_in(self) {
            let conditions = self.compare.iter().map(compare::condition).collect::<Result<_, _>>()?;
            return guarded(self, Transaction { conditions, ..load::operation(file)?.into() });
        }
        let transaction = translate(self, &|_| Vec::new())?;
        overlap::check(&self.success)?;
        overlap::check(&self.failure)?;
        Ok(transaction)
    }

    fn pinning_transaction(&self, pinnable: Pinnable) -> Option<Transaction> {
        asks_for_front(self).then(|| translate(self, pinnable).ok())?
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
            Request::RequestLoad(_) => {
                Response::ResponsePut(pb::PutRequest::default().respond(inner_header, effects))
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

/// How many of its operations are on more than one key.
fn ranges(branch: &[pb::RequestOp]) -> usize {
    let ranges = branch.iter().flat_map(|step| &step.request).map(|request| match request {
        Request::RequestRange(pb::RangeRequest { range_end, .. })
        | Request::RequestDeleteRange(pb::DeleteRangeRequest { range_end, .. }) => {
            usize::from(!range_end.is_empty())
        }
        Request::RequestPut(_) | Request::RequestLoad(_) => 0,
        Request::RequestTxn(txn) => ranges(&txn.success) + ranges(&txn.failure),
    });
    ranges.sum()
}

fn compared_ranges(txn: &pb::TxnRequest) -> usize {
    let nested = txn.success.iter().chain(&txn.failure).map(|step| match &step.request {
        Some(Request::RequestTxn(nested)) => compared_ranges(nested),
        _ => 0,
    });
    txn.compare.iter().filter(|compare| !compare.range_end.is_empty()).count() + nested.sum::<usize>()
}

fn drops_a_range(branch: &[pb::RequestOp]) -> bool {
    branch.iter().any(|step| match &step.request {
        Some(Request::RequestDeleteRange(delete)) => delete.unchanged_since != 0,
        Some(Request::RequestTxn(txn)) => drops_a_range(&txn.success) || drops_a_range(&txn.failure),
        _ => false,
    })
}

fn asks_for_front(txn: &pb::TxnRequest) -> bool {
    txn.success.iter().chain(&txn.failure).any(|step| match &step.request {
        Some(Request::RequestRange(range)) => range.shows_front_of_queue(),
        Some(Request::RequestTxn(nested)) => asks_for_front(nested),
        _ => false,
    })
}

fn translate(txn: &pb::TxnRequest, pinnable: Pinnable) -> Result<Transaction, Invalid> {
    let conditions = txn.compare.iter().map(compare::condition).collect::<Result<_, _>>()?;
    let (then, otherwise) = (plan(&txn.success, pinnable)?, plan(&txn.failure, pinnable)?);
    guarded(txn, Transaction { conditions, then, otherwise })
}

fn guarded(txn: &pb::TxnRequest, transaction: Transaction) -> Result<Transaction, Invalid> {
    let since = u64::try_from(txn.unchanged_since).map_err(|_| Invalid::UnchangedSince)?;
    Ok(if since > 0 { transaction.guarded(Timestamp(since)) } else { transaction })
}

fn plan(steps: &[pb::RequestOp], pinnable: Pinnable) -> Result<Vec<Operation>, Invalid> {
    let mut branch = Vec::with_capacity(steps.len());
    for step in steps {
        match step.request.as_ref().ok_or(Invalid::EmptyOperation)? {
            Request::RequestRange(range) => {
                range.plan(&mut branch)?;
                // Within a transaction, etcd takes such a revision for one from before its history, which at first begins at -1.
                if let Some(Operation::Read(read)) = branch.last_mut().filter(|_| range.revision < 0) {
                    read.at = Some(if range.revision == -1 {
                        Read::PRESENT_UNLESS_COMPACTED
                    } else {
                        Timestamp::ZERO
                    });
                }
                if let Some(last) = branch.last_mut().filter(|_| range.shows_front_of_queue())
                    && let Operation::Read(read) = last
                    && let writable = pinnable(&read.range)
                    && !writable.is_empty()
                {
                    *last = Operation::ReadAndPinFirst(read.clone(), Box::new(range.pinning(writable)));
                }
            }
            Request::RequestPut(put) => put.plan(&mut branch)?,
            Request::RequestDeleteRange(delete) => delete.plan(&mut branch)?,
            Request::RequestLoad(_) => return Err(Invalid::LoadAmongOthers),
            Request::RequestTxn(nested) => branch.push(Operation::Nested(translate(nested, pinnable)?)),
        }
    }
    Ok(branch)
}

//! `Put` and `DeleteRange`. `prev_kv` is a read just before the write, in the same transaction.

use torc_protocol::api::{Condition, MAX_VALUE_BYTES, Operand, Operation, Read, Relation, Transaction};
use torc_protocol::keys::{Key, KeyRange};

use super::{Effects, Step, check_key, key_range, key_value};
use crate::error::Invalid;
use crate::pb;

impl Step for pb::PutRequest {
    type Response = pb::PutResponse;

    fn plan(&self, branch: &mut Vec<Operation>) -> Result<(), Invalid> {
        self.check()?;
        if self.prev_kv {
            branch.push(Operation::Read(Read::of(KeyRange::single(&self.key))));
        }
        let key = self.key.clone();
        branch.push(match (self.ignore_value, self.ignore_lease) {
            (true, _) => Operation::Touch { key },
            (false, true) => if_present(&self.key, Operation::Put { key, value: self.value.clone() }),
            (false, false) => Operation::Put { key, value: self.value.clone() },
        });
        Ok(())
    }

    fn respond(&self, header: pb::ResponseHeader, effects: &mut Effects) -> pb::PutResponse {
        let prev_kv = if self.prev_kv { effects.page().entries.pop().map(key_value) } else { None };
        effects.next();
        pb::PutResponse { header: Some(header), prev_kv }
    }
}

impl pb::PutRequest {
    fn check(&self) -> Result<(), Invalid> {
        check_key(&self.key)?;
        match self {
            Self { ignore_value: true, value, .. } if !value.is_empty() => Err(Invalid::IgnoredValue),
            Self { value, .. } if value.len() > MAX_VALUE_BYTES => Err(Invalid::ValueTooLarge),
            Self { lease: 0, .. } => Ok(()),
            Self { ignore_lease: true, .. } => Err(Invalid::IgnoredLease),
            _ => Err(Invalid::Lease),
        }
    }
}

/// Runs `operation` if `key` exists. If not, touching it fails the transaction with "key not found".
fn if_present(key: &Key, operation: Operation) -> Operation {
    let present = Condition {
        range: KeyRange::single(key),
        relation: Relation::Greater,
        operand: Operand::Generation(0),
    };
    Operation::Nested(Transaction {
        conditions: vec![present],
        then: vec![operation],
        otherwise: vec![Operation::Touch { key: key.clone() }],
    })
}

impl Step for pb::DeleteRangeRequest {
    type Response = pb::DeleteRangeResponse;

    fn plan(&self, branch: &mut Vec<Operation>) -> Result<(), Invalid> {
        let range = key_range(&self.key, &self.range_end)?;
        if self.prev_kv {
            branch.push(Operation::Read(Read::of(range.clone())));
        }
        branch.push(Operation::Delete { range });
        Ok(())
    }

    fn respond(&self, header: pb::ResponseHeader, effects: &mut Effects) -> pb::DeleteRangeResponse {
        let previous = if self.prev_kv { effects.page().entries } else { Vec::new() };
        pb::DeleteRangeResponse {
            header: Some(header),
            deleted: effects.deleted().cast_signed(),
            prev_kvs: previous.into_iter().map(key_value).collect(),
        }
    }
}

//! `Put` and `DeleteRange`. `prev_kv` is a read just before the write, in the same transaction.

use torc_protocol::api::{Effect, LeaseId, MAX_VALUE_BYTES, Operation, Read};
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::escape;
use torc_protocol::time::Timestamp;

use super::{Effects, Step, check_key, key_range, key_value};
use crate::error::Invalid;
use crate::pb;

impl Step for pb::PutRequest {
    type Response = pb::PutResponse;
    const METHOD: &str = "Put";

    fn plan(&self, branch: &mut Vec<Operation>) -> Result<(), Invalid> {
        self.check()?;
        let key = escape(&self.key);
        if self.prev_kv {
            branch.push(Operation::Read(Read::of(KeyRange::single(&key))));
        }
        let value = (!self.ignore_value).then(|| self.value.clone());
        let lease = (!self.ignore_lease).then_some(LeaseId(self.lease));
        branch.push(match (self.atomic()?, value, lease) {
            (Some(atomic), ..) => Operation::Atomic { key, atomic },
            (None, Some(value), Some(LeaseId::NONE)) => Operation::Put { key, value },
            (None, value, lease) => Operation::Update { key, value, lease },
        });
        Ok(())
    }

    fn respond(&self, header: pb::ResponseHeader, effects: &mut Effects) -> pb::PutResponse {
        let previous = self.prev_kv.then(|| effects.page());
        // The response has no other field for an atomic operation's result.
        let shown = match effects.next() {
            Effect::Read(written) => previous.or(Some(written)),
            _ => previous,
        };
        let prev_kv = shown.and_then(|mut page| page.entries.pop()).map(key_value);
        pb::PutResponse { header: Some(header), prev_kv }
    }
}

impl pb::PutRequest {
    fn check(&self) -> Result<(), Invalid> {
        check_key(&self.key)?;
        match self {
            Self { ignore_value: true, value, .. } if !value.is_empty() => Err(Invalid::IgnoredValue),
            Self { value, .. } if value.len() > MAX_VALUE_BYTES => Err(Invalid::ValueTooLarge),
            Self { ignore_lease: true, lease, .. } if *lease != 0 && !self.is_atomic() => {
                Err(Invalid::IgnoredLease)
            }
            _ => Ok(()),
        }
    }
}

impl Step for pb::DeleteRangeRequest {
    type Response = pb::DeleteRangeResponse;
    const METHOD: &str = "DeleteRange";

    fn plan(&self, branch: &mut Vec<Operation>) -> Result<(), Invalid> {
        let range = key_range(&self.key, &self.range_end)?;
        if self.unchanged_since != 0 {
            let since = u64::try_from(self.unchanged_since).ok().filter(|_| !self.prev_kv);
            branch.push(Operation::DropRange {
                range,
                since: Timestamp(since.ok_or(Invalid::UnchangedSince)?),
            });
            return Ok(());
        }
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

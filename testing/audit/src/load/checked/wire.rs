//! Sends the checker's requests through etcd's gRPC API, and reports exactly what came back.

use std::borrow::Cow;

use bytes::Bytes;
use tonic::Status;
use tonic::transport::Channel;
use torc_bulk::Cutter;
use torc_checker::{
    Answer, Compare, Entry, Event, Key, Operand, Page, Read, Relation, Request, Response, Span, Step,
};
use torc_etcd_api::pb;
use torc_etcd_api::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::pb::range_request::SortOrder;
use torc_etcd_api::pb::request_op::Request as Asked;
use torc_etcd_api::pb::response_op::Response as Told;

use crate::load::client::DEADLINE;

const CELL_BYTES: usize = 2048;

/// Spreads the keys over all the key space under `prefix`, in their order, so that they span many segments wherever the ring
/// draws its borders. Each gets a byte after the prefix that rises with the number of fences at or below it.
///
/// The fences are the cells. Their values are padded with spaces, which keeps their order, so that the ring finds
/// them heavy enough to draw borders between them.
pub struct Wire {
    pub prefix: String,
    pub fences: Vec<Key>,
}

impl Wire {
    pub async fn call(&self, kv: &mut KvClient<Channel>, request: &Request) -> Result<Response, Status> {
        if let Some(entries) = request.as_load() {
            let entries = entries.iter().map(|(key, value)| (self.key(key), self.value(key, value)));
            let piece = Cutter::new(Vec::new()).cut(entries).flatten().next().expect("a few small entries");
            let pb::TxnResponse { header, succeeded, .. } =
                kv.txn(with_deadline(piece.transaction())).await?.into_inner();
            let answers = vec![Answer::Put { previous: None }; request.branch(succeeded).len()];
            return Ok(Response { revision: header.map_or(0, |header| header.revision), succeeded, answers });
        }
        let (header, succeeded, told) = match request.lone_step().map(|step| self.step(step)) {
            Some(Asked::RequestRange(range)) => {
                let response = kv.range(with_deadline(range)).await?.into_inner();
                (response.header, true, vec![Told::ResponseRange(response)])
            }
            Some(Asked::RequestPut(put)) => {
                let response = kv.put(with_deadline(put)).await?.into_inner();
                (response.header, true, vec![Told::ResponsePut(response)])
            }
            Some(Asked::RequestDeleteRange(delete)) => {
                let response = kv.delete_range(with_deadline(delete)).await?.into_inner();
                if let Some(Step::Drop { .. }) = request.lone_step() {
                    let revision = response.header.unwrap_or_default().revision;
                    return Ok(Response { revision, succeeded: true, answers: vec![Answer::Drop] });
                }
                (response.header, true, vec![Told::ResponseDeleteRange(response)])
            }
            Some(Asked::RequestTxn(_) | Asked::RequestLoad(_)) | None => {
                let response = kv.txn(with_deadline(self.txn(request))).await?.into_inner();
                (
                    response.header,
                    response.succeeded,
                    response.responses.into_iter().filter_map(|op| op.response).collect(),
                )
            }
        };
        // Whatever is missing or out of place here, the checker finds malformed.
        let answers = told.into_iter().filter_map(|told| self.answer(told)).collect();
        Ok(Response { revision: header.map_or(0, |header| header.revision), succeeded, answers })
    }

    fn txn(&self, request: &Request) -> pb::TxnRequest {
        let branch = |steps: &[Step]| {
            steps.iter().map(|step| pb::RequestOp { request: Some(self.step(step)) }).collect()
        };
        pb::TxnRequest {
            compare: request.compares.iter().map(|compare| self.compare(compare)).collect(),
            success: branch(&request.success),
            failure: branch(&request.failure),
            unchanged_since: 0,
        }
    }

    fn step(&self, step: &Step) -> Asked {
        match step {
            Step::Read(read) => Asked::RequestRange(self.range(read)),
            Step::Put { key, value, previous } => Asked::RequestPut(pb::PutRequest {
                key: self.key(key),
                value: self.value(key, value),
                prev_kv: *previous,
                ..Default::default()
            }),
            Step::Drop { span, since } => {
                let (key, range_end) = self.span(span);
                Asked::RequestDeleteRange(pb::DeleteRangeRequest {
                    key,
                    range_end,
                    prev_kv: false,
                    unchanged_since: *since,
                })
            }
            Step::Delete(span) => {
                let (key, range_end) = self.span(span);
                Asked::RequestDeleteRange(pb::DeleteRangeRequest {
                    key,
                    range_end,
                    prev_kv: true,
                    unchanged_since: 0,
                })
            }
        }
    }

    fn range(&self, read: &Read) -> pb::RangeRequest {
        let (key, range_end) = self.span(&read.span);
        pb::RangeRequest {
            key,
            range_end,
            limit: read.limit.unwrap_or(0) as i64,
            revision: read.revision.unwrap_or(0),
            sort_order: if read.descending { SortOrder::Descend } else { SortOrder::None }.into(),
            count_only: read.count_only,
            ..Default::default()
        }
    }

    fn compare(&self, compare: &Compare) -> pb::Compare {
        let (key, range_end) = self.span(&compare.span);
        let result = match compare.relation {
            Relation::Equal => CompareResult::Equal,
            Relation::NotEqual => CompareResult::NotEqual,
            Relation::Less => CompareResult::Less,
            Relation::Greater => CompareResult::Greater,
        };
        let (target, operand) = match compare.operand.clone() {
            Operand::Value(value) => {
                (CompareTarget::Value, TargetUnion::Value(self.value(&compare.span.start, &value)))
            }
            Operand::Version(version) => (CompareTarget::Version, TargetUnion::Version(version)),
            Operand::CreateRevision(revision) => {
                (CompareTarget::Create, TargetUnion::CreateRevision(revision))
            }
            Operand::ModRevision(revision) => (CompareTarget::Mod, TargetUnion::ModRevision(revision)),
        };
        pb::Compare {
            result: result.into(),
            target: target.into(),
            key,
            range_end,
            target_union: Some(operand),
        }
    }

    pub fn span(&self, span: &Span) -> (Bytes, Bytes) {
        (self.key(&span.start), if span.single_key().is_some() { Bytes::new() } else { self.key(&span.end) })
    }

    fn key(&self, key: &str) -> Bytes {
        let rank = self.fences.partition_point(|fence| fence.as_str() <= key);
        [self.prefix.as_bytes(), &[(rank * 255 / (self.fences.len() + 1)) as u8], key.as_bytes()]
            .concat()
            .into()
    }

    /// The checker's name for a key that came from [`key`](Self::key).
    fn name<'a>(&self, key: &'a [u8]) -> Cow<'a, str> {
        String::from_utf8_lossy(key.get(self.prefix.len() + 1..).unwrap_or_default())
    }

    fn value(&self, key: &str, value: &str) -> Bytes {
        let is_cell = self.fences.binary_search_by(|fence| fence.as_str().cmp(key)).is_ok();
        format!("{value:width$}", width = if is_cell { CELL_BYTES } else { 0 }).into()
    }

    fn answer(&self, told: Told) -> Option<Answer> {
        let entries = |kvs: Vec<_>| kvs.into_iter().map(|kv| self.entry(kv)).collect();
        match told {
            Told::ResponseRange(range) => Some(Answer::Read(Page {
                entries: entries(range.kvs),
                more: range.more,
                count: range.count.try_into().ok()?,
            })),
            Told::ResponsePut(put) => Some(Answer::Put { previous: put.prev_kv.map(|kv| self.entry(kv)) }),
            Told::ResponseDeleteRange(delete) => Some(Answer::Delete {
                count: delete.deleted.try_into().ok()?,
                previous: entries(delete.prev_kvs),
            }),
            Told::ResponseTxn(_) => None,
        }
    }

    pub fn event(&self, event: pb::Event) -> Event {
        let is_put = event.r#type() == pb::event::EventType::Put;
        let entry = self.entry(event.kv.unwrap_or_default());
        Event {
            key: entry.key.clone(),
            revision: entry.mod_revision,
            entry: is_put.then_some(entry),
            previous: event.prev_kv.map(|kv| self.entry(kv)),
        }
    }

    fn entry(&self, kv: pb::KeyValue) -> Entry {
        let name = self.name(&kv.key);
        let padded = String::from_utf8_lossy(&kv.value);
        let value = padded.trim_end();
        Entry {
            key: if self.key(&name) == kv.key { name.to_string() } else { format!("{:?}", kv.key) },
            value: if self.value(&name, value) == kv.value {
                value.to_owned()
            } else {
                format!("{:?}", kv.value)
            },
            version: kv.version,
            create_revision: kv.create_revision,
            mod_revision: kv.mod_revision,
        }
    }
}

pub fn with_deadline<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.set_timeout(DEADLINE);
    request
}

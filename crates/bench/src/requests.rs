//! The site's requests, in etcd's KV API.

use std::ops::RangeInclusive;

use torc_etcd_api::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use torc_etcd_api::pb::range_request::SortOrder;
use torc_etcd_api::pb::request_op::Request;
use torc_etcd_api::pb::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest};

use torc_workload::{Listing, Page, Record, Site};

pub trait Requests {
    fn read_request(&self, article: u32) -> RangeRequest;
    /// Without a `revision`, the page is read as it is now.
    fn page_request(&self, page: &Page, revision: Option<i64>) -> RangeRequest;
    fn put_request(&self, record: Record) -> PutRequest;
    /// Writes `records` if the first one's key was last written at `mod_revision`, 0 meaning never.
    fn write_request(&self, records: &[Record], mod_revision: i64) -> TxnRequest;
    fn overwrite_request(&self, records: &[Record]) -> TxnRequest;
    /// Deletes the entries that these articles have in the past of recent changes.
    fn past_keys_request(&self, articles: &RangeInclusive<u32>) -> RangeRequest;
}

impl Requests for Site {
    fn read_request(&self, article: u32) -> RangeRequest {
        RangeRequest { key: self.key_at(Listing::Articles, article.into()).into(), ..Default::default() }
    }

    fn page_request(&self, page: &Page, revision: Option<i64>) -> RangeRequest {
        // Ascending is the default, and naming it makes etcd fetch the whole range to sort it.
        let order = if page.is_newest_first() { SortOrder::Descend } else { SortOrder::None };
        RangeRequest {
            key: self.key_at(page.listing, page.positions.start).into(),
            range_end: self.key_at(page.listing, page.positions.end).into(),
            limit: page.limit as i64,
            revision: revision.unwrap_or(0),
            sort_order: order.into(),
            ..Default::default()
        }
    }

    fn put_request(&self, record: Record) -> PutRequest {
        PutRequest { key: self.key(record).into(), value: self.value(record).into(), ..Default::default() }
    }

    fn write_request(&self, records: &[Record], mod_revision: i64) -> TxnRequest {
        let unchanged = Compare {
            key: self.key(records[0]).into(),
            result: CompareResult::Equal.into(),
            target: CompareTarget::Mod.into(),
            target_union: Some(TargetUnion::ModRevision(mod_revision)),
            ..Default::default()
        };
        TxnRequest { compare: vec![unchanged], ..self.overwrite_request(records) }
    }

    fn overwrite_request(&self, records: &[Record]) -> TxnRequest {
        let put =
            |&record: &Record| RequestOp { request: Some(Request::RequestPut(self.put_request(record))) };
        TxnRequest { success: records.iter().map(put).collect(), ..Default::default() }
    }

    fn past_keys_request(&self, articles: &RangeInclusive<u32>) -> RangeRequest {
        RangeRequest {
            keys_only: true,
            key: self.key_at(Listing::Recent, u64::from(*articles.start())).into(),
            range_end: self.key_at(Listing::Recent, u64::from(*articles.end()) + 1).into(),
            ..Default::default()
        }
    }
}

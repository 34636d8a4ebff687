//! Pairs each of etcd's revisions with the one that torc gave to the same write.
//!
//! Requests are made with etcd's revisions. torc promises that revisions rise for each key, not across
//! keys, so a request may relate the revisions of different keys only while they happen to rise alike.

use std::collections::BTreeMap;

use bytes::Bytes;
use torc_etcd_api::pb::compare::TargetUnion;

use crate::support::client::Request;

#[derive(Default)]
pub struct Revisions {
    in_torc: BTreeMap<i64, i64>,
    /// etcd's revisions since the store was last emptied.
    recent: Vec<i64>,
    by_key: BTreeMap<Bytes, Vec<i64>>,
    highest_in_torc: i64,
    out_of_order: bool,
}

impl Revisions {
    /// The store is empty again, so the order of earlier writes no longer shows.
    pub fn start_afresh(&mut self) {
        self.recent.clear();
        self.out_of_order = false;
    }

    pub fn record_write(&mut self, etcd: i64, torc: i64) {
        self.in_torc.insert(etcd, torc);
        self.recent.push(etcd);
        self.out_of_order |= torc <= self.highest_in_torc;
        self.highest_in_torc = self.highest_in_torc.max(torc);
    }

    /// Notes that etcd shows `key` as last written at `revision`, and checks that it rose in torc too.
    pub fn record_version(&mut self, key: Bytes, revision: i64) {
        let versions = self.by_key.entry(key).or_default();
        match versions.last() {
            Some(&last) if last == revision => return,
            Some(last) => {
                assert!(self.in_torc[last] < self.in_torc[&revision], "a key's revision did not rise")
            }
            None => {}
        }
        versions.push(revision);
    }

    pub fn ordered_alike(&self) -> bool {
        !self.out_of_order
    }

    /// The revisions that mean the same to both stores in a request about this range, oldest first.
    pub fn usable_for(&self, key: &Bytes, range_end: &Bytes) -> &[i64] {
        match self.by_key.get(key) {
            Some(versions) if range_end.is_empty() => versions,
            _ if self.ordered_alike() => &self.recent,
            _ => &[],
        }
    }

    /// Numbers that name no write, such as zero or one far in the future, stay as they are.
    pub fn to_torc(&self, revision: i64) -> i64 {
        self.in_torc.get(&revision).copied().unwrap_or(revision)
    }

    pub fn rewrite_for_torc(&self, request: &mut Request) {
        match request {
            Request::RequestRange(range) => {
                for revision in [
                    &mut range.revision,
                    &mut range.min_mod_revision,
                    &mut range.max_mod_revision,
                    &mut range.min_create_revision,
                    &mut range.max_create_revision,
                ] {
                    *revision = self.to_torc(*revision);
                }
            }
            Request::RequestTxn(txn) => {
                for operand in txn.compare.iter_mut().flat_map(|compare| &mut compare.target_union) {
                    if let TargetUnion::CreateRevision(revision) | TargetUnion::ModRevision(revision) =
                        operand
                    {
                        *revision = self.to_torc(*revision);
                    }
                }
                let steps = txn.success.iter_mut().chain(&mut txn.failure);
                steps.flat_map(|step| &mut step.request).for_each(|request| self.rewrite_for_torc(request));
            }
            Request::RequestPut(_) | Request::RequestDeleteRange(_) | Request::RequestLoad(_) => {}
        }
    }
}

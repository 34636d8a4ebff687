//! Performs the site's operations through one node, and has every answer checked. Nothing is retried.

use std::cell::RefCell;
use std::time::Instant;

use torc_etcd_api::ServerTiming;
use torc_etcd_api::pb::request_op::Request;
use torc_etcd_api::pb::response_op::Response;
use torc_etcd_api::pb::{
    DeleteRangeRequest, PutResponse, RangeRequest, RangeResponse, RequestOp, ResponseHeader, TxnResponse,
};
use torc_workload::{CounterWrite, Page, Stamp};

use crate::check::{Anomaly, OpenWrite, Oracle, Snapshot};
use crate::client::{Call, Failure, Node};
use crate::report::{Answer, Miss};
use crate::requests::Requests;

/// Where a reader stopped in a listing, and the snapshot that they are reading.
pub struct Bookmark {
    pub page: Page,
    pub snapshot: Snapshot,
}

pub struct Visitor<'a> {
    node: &'a Node,
    pub oracle: &'a Oracle,
    /// What the node has said of the calls that were slow.
    pub timings: RefCell<Vec<ServerTiming>>,
}

impl<'a> Visitor<'a> {
    pub fn new(node: &'a Node, oracle: &'a Oracle) -> Self {
        Self { node, oracle, timings: RefCell::default() }
    }

    /// Returns the version read, and its `mod_revision`.
    pub async fn read(&self, article: u32) -> Result<(Stamp, i64), Miss> {
        let (answer, snapshot) = self.range(self.oracle.site.read_request(article)).await?;
        Ok(self.oracle.check_read(article, &answer, snapshot)?)
    }

    /// Reads a page as of an `earlier` page's snapshot, or else as of now.
    pub async fn page(&self, page: &Page, earlier: Option<Snapshot>) -> Result<Option<Bookmark>, Miss> {
        let request = self.oracle.site.page_request(page, earlier.map(|snapshot| snapshot.revision));
        let (answer, snapshot) = self.range(request).await?;
        let snapshot = earlier.unwrap_or(snapshot);
        Ok(self.oracle.check_page(page, &answer, snapshot)?.map(|page| Bookmark { page, snapshot }))
    }

    pub async fn edit(&self, article: u32) -> Result<Answer, Miss> {
        let site = &self.oracle.site;
        let (read, mod_revision) = self.read(article).await?;
        let stamp = self.oracle.begin_edit(read);
        let mut request = site.write_request(&site.edit(stamp), mod_revision);
        let count = self.oracle.counters.with_edits.map(|write| self.oracle.counters.begin(write));
        request
            .success
            .extend(count.iter().map(|it| RequestOp { request: Some(Request::RequestPut(it.request())) }));
        let answer = self.call(&request).await;
        if let Some(count) = count {
            settle(count, answer.as_ref().map(|answer| answer.succeeded.then(|| last_put(answer))))?;
        }
        if answer.as_ref().is_err_and(Failure::has_changed_nothing) {
            self.oracle.edit_refused(stamp)?;
        }
        let answer = answer?;
        if answer.succeeded {
            self.oracle.edit_won(stamp, revision(answer.header))?;
            Ok(Answer::Served)
        } else {
            self.oracle.edit_lost(stamp)?;
            Ok(Answer::Conflict)
        }
    }

    pub async fn append(&self, article: u32) -> Result<Answer, Miss> {
        let record = self.oracle.begin_append(article);
        let answer = self.call(&self.oracle.site.put_request(record)).await?;
        self.oracle.append_done(record, revision(answer.header))?;
        Ok(Answer::Served)
    }

    pub async fn count(&self, write: CounterWrite) -> Result<Answer, Miss> {
        let count = self.oracle.counters.begin(write);
        let answer = self.call(&count.request()).await;
        settle(count, answer.as_ref().cloned().map(Some))?;
        answer?;
        Ok(Answer::Served)
    }

    pub async fn update_as_bot(&self) -> Result<Answer, Miss> {
        let records = self.oracle.begin_bot_update();
        let answer = self.call(&self.oracle.site.overwrite_request(&records)).await?;
        self.oracle.bot_update_done(records[0], revision(answer.header))?;
        Ok(Answer::Served)
    }

    /// Once the past is used up there is nothing to send, which is counted apart like a lost edit.
    pub async fn purge(&self) -> Result<Answer, Miss> {
        let Some((articles, entries)) = self.oracle.begin_purge() else { return Ok(Answer::Conflict) };
        // As `torc delete-range` does it. To etcd, it is an ordinary delete.
        let look = self.oracle.site.past_keys_request(&articles);
        let found = self.call(&look).await?;
        let (key, range_end, unchanged_since) = (look.key, look.range_end, revision(found.header));
        self.call(&DeleteRangeRequest { key, range_end, prev_kv: false, unchanged_since }).await?;
        self.oracle.purge_done(articles, entries, found.count)?;
        Ok(Answer::Served)
    }

    async fn call<C: Call>(&self, call: &C) -> Result<C::Answer, Failure> {
        let (answer, timing) = self.node.call_with_timing(call).await?;
        self.timings.borrow_mut().extend(timing);
        Ok(answer)
    }

    pub async fn range(&self, request: RangeRequest) -> Result<(RangeResponse, Snapshot), Failure> {
        let sent = Instant::now();
        let answer = self.call(&request).await?;
        let snapshot = Snapshot { sent, answered: Instant::now(), revision: revision(answer.header) };
        Ok((answer, snapshot))
    }
}

/// `answer` is `None` if the write's branch did not run.
fn settle(count: OpenWrite, answer: Result<Option<PutResponse>, &Failure>) -> Result<(), Anomaly> {
    match answer {
        Ok(Some(answer)) => return count.done(answer),
        Err(failure) if !failure.has_changed_nothing() => {}
        _ => count.had_no_effect(),
    }
    Ok(())
}

/// If there is none, it gives an empty one, which the checks refuse.
fn last_put(answer: &TxnResponse) -> PutResponse {
    match answer.responses.last().and_then(|last| last.response.as_ref()) {
        Some(Response::ResponsePut(put)) => put.clone(),
        _ => PutResponse::default(),
    }
}

/// A missing header reads as revision 0, which the checks refuse.
fn revision(header: Option<ResponseHeader>) -> i64 {
    header.unwrap_or_default().revision
}

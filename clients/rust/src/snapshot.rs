//! Reads at one revision, and the compares that show them to be still true.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::time::Instant;
use tonic::Code;

use crate::connection::{Connection, RANGE, TXN};
use crate::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use crate::pb::range_request::SortOrder;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;
use crate::span::Span;
use crate::{Error, Row, pb};

const PAGE_ROWS: usize = 1000;

/// The stored keys that each span had.
pub type Reads = BTreeMap<Span, Vec<Vec<u8>>>;

pub struct Snapshot {
    pub connection: Arc<Connection>,
    /// Zero until the first read.
    revision: i64,
    /// What the call that gave the revision has read. Other keys at that revision may lack acknowledged writes.
    current: BTreeSet<Span>,
    pub is_gone: bool,
}

pub enum Ending {
    /// The attempt has taken effect at this revision.
    At(i64),
    /// It has met a conflict, and the next is to use this.
    Again(Snapshot),
}

pub struct Page {
    pub rows: Vec<Row>,
    /// The part of the span that they fill.
    pub filled: Span,
    pub rest: Span,
}

impl Snapshot {
    pub fn new(connection: &Arc<Connection>) -> Self {
        Self { connection: connection.clone(), revision: 0, current: BTreeSet::new(), is_gone: false }
    }

    pub async fn page(
        &mut self,
        span: Span,
        limit: usize,
        reverse: bool,
        deadline: Instant,
    ) -> Result<Page, Error> {
        let request = pb::RangeRequest {
            revision: self.revision,
            limit: limit.min(PAGE_ROWS) as i64,
            sort_order: if reverse { SortOrder::Descend } else { SortOrder::Ascend }.into(),
            ..span.read()
        };
        let answer = self.connection.call(RANGE, &request, deadline, None).await;
        let answer: pb::RangeResponse =
            answer.inspect_err(|error| self.is_gone |= error.is(Code::OutOfRange))?;
        if self.revision == 0 {
            (self.revision, self.current) =
                (answer.header.unwrap_or_default().revision, [span.clone()].into());
        }
        let (filled, rest) = match answer.kvs.last().filter(|_| answer.more) {
            Some(last) => span.split_after(&last.key, reverse),
            None => (span, Span::default()),
        };
        Ok(Page { rows: answer.kvs.into_iter().map(|row| (row.key, row.value)).collect(), filled, rest })
    }

    /// These do not notice deletions.
    fn nothing_written_in(&self, reads: &Reads) -> Vec<pb::Compare> {
        let limit = TargetUnion::ModRevision(self.revision + 1);
        reads
            .keys()
            .map(|span| compare(span, CompareTarget::Mod, CompareResult::Less, limit.clone()))
            .collect()
    }

    /// They hold if each span still has these keys, unchanged, and no others.
    pub fn compares(&self, reads: &Reads) -> Vec<pb::Compare> {
        let exists = |key: &Vec<u8>| {
            compare(&Span::of(key), CompareTarget::Version, CompareResult::Greater, TargetUnion::Version(0))
        };
        self.nothing_written_in(reads).into_iter().chain(reads.values().flatten().map(exists)).collect()
    }

    /// For a function that writes nothing. Unless its reads were true at some instant of its call, it gets a snapshot at which
    /// the same reads need no check, so that writers cannot starve a reader.
    pub async fn confirm(&self, reads: Reads, deadline: Instant) -> Result<Ending, Error> {
        if reads
            .keys()
            .all(|span| self.current.contains(span) || self.current.iter().any(|it| it.covers(span)))
        {
            return Ok(Ending::At(self.revision));
        }
        let count = |span: &Span| pb::RequestOp {
            request: Some(Request::RequestRange(pb::RangeRequest { count_only: true, ..span.read() })),
        };
        let counts = Vec::from_iter(reads.keys().map(count));
        let request = pb::TxnRequest {
            compare: self.nothing_written_in(&reads),
            success: counts.clone(),
            failure: counts,
            ..Default::default()
        };
        let answer: pb::TxnResponse = self.connection.call(TXN, &request, deadline, None).await?;
        let found = answer.responses.iter().map(|reply| match &reply.response {
            Some(Response::ResponseRange(range)) => usize::try_from(range.count).ok(),
            _ => None,
        });
        let revision = answer.header.unwrap_or_default().revision;
        if answer.succeeded && found.eq(reads.values().map(|keys| Some(keys.len()))) {
            return Ok(Ending::At(revision));
        }
        Ok(Ending::Again(Self {
            revision,
            current: reads.into_keys().collect(),
            ..Self::new(&self.connection)
        }))
    }
}

fn compare(span: &Span, target: CompareTarget, result: CompareResult, operand: TargetUnion) -> pb::Compare {
    let (key, range_end) = span.bounds();
    pb::Compare { key, range_end, target: target.into(), result: result.into(), target_union: Some(operand) }
}

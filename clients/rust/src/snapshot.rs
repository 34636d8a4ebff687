//! Reads at one revision, and the compares that show them to be still true.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::time::Instant;
use tonic::Code;

use crate::connection::{Connection, Ring};
use crate::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use crate::pb::range_request::SortOrder;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;
use crate::span::Span;
use crate::{Error, Row, pb};

/// Nothing is known of the values before a range's first page. Each further one is sized by the one before.
const FIRST_PAGE_ROWS: usize = 64;
const PAGE_ROWS: usize = 1000;
const PAGE_BYTES: usize = 4 << 20;

/// The stored keys that each span had.
pub type Reads = BTreeMap<Span, Vec<Vec<u8>>>;

pub struct Snapshot {
    pub connection: Arc<Connection>,
    pub ring: Ring,
    /// Zero until the first read.
    revision: i64,
    /// What the call that gave the revision has read. Other keys at that revision may lack acknowledged writes.
    current: BTreeSet<Span>,
    pub is_gone: bool,
    /// The revision of each key that was read by itself, or zero if it was absent.
    modified: BTreeMap<Span, i64>,
    next_page: Option<(Span, usize)>,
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
        let (ring, revision, current, is_gone, modified, next_page) = Default::default();
        Self { connection: connection.clone(), ring, revision, current, is_gone, modified, next_page }
    }

    fn begin_at(&mut self, header: Option<pb::ResponseHeader>, current: BTreeSet<Span>) {
        (self.ring, self.revision, self.current) =
            (Ring::of(header), header.unwrap_or_default().revision, current);
    }

    pub async fn page(
        &mut self,
        span: Span,
        limit: usize,
        reverse: bool,
        deadline: Instant,
    ) -> Result<Page, Error> {
        let fitting = self.next_page.take().filter(|(rest, _)| *rest == span).map(|(_, rows)| rows);
        let request = pb::RangeRequest {
            revision: self.revision,
            limit: limit.min(fitting.unwrap_or(FIRST_PAGE_ROWS)) as i64,
            sort_order: if reverse { SortOrder::Descend } else { SortOrder::Ascend }.into(),
            ..span.read()
        };
        let answer = match self.connection.call(request, deadline, None).await {
            Ok(answer) if self.ring.is_not(Ring::of(answer.header)) => Err(Error::Refused {
                message: "another ring has answered, which lacks the revision that was being read".into(),
                code: Some(Code::OutOfRange as i32),
            }),
            answer => answer,
        };
        let answer = answer.inspect_err(|error| self.is_gone |= error.is(Code::OutOfRange))?;
        if self.revision == 0 {
            self.begin_at(answer.header, [span.clone()].into());
        }
        if span.is_one_key() {
            self.modified.insert(span.clone(), answer.kvs.first().map_or(0, |row| row.mod_revision));
        }
        let (filled, rest) = match answer.kvs.last().filter(|_| answer.more) {
            Some(last) => span.split_after(&last.key, reverse),
            None => (span, Span::default()),
        };
        if !rest.is_empty() {
            let bytes: usize = answer.kvs.iter().map(|row| row.key.len() + row.value.len()).sum();
            self.next_page =
                Some((rest.clone(), (PAGE_BYTES / (bytes / answer.kvs.len())).clamp(1, PAGE_ROWS)));
        }
        Ok(Page { rows: answer.kvs.into_iter().map(|row| (row.key, row.value)).collect(), filled, rest })
    }

    /// For a range, these do not notice deletions.
    fn unwritten(&self, reads: &Reads) -> Vec<pb::Compare> {
        let test = |span| {
            let (result, revision) = match self.modified.get(span) {
                Some(&revision) => (CompareResult::Equal, revision),
                None => (CompareResult::Less, self.revision + 1),
            };
            compare(span, CompareTarget::Mod, result, TargetUnion::ModRevision(revision))
        };
        reads.keys().map(test).collect()
    }

    fn ranges<'a>(&self, reads: &'a Reads) -> Vec<(&'a Span, &'a Vec<Vec<u8>>)> {
        reads.iter().filter(|(span, _)| !self.modified.contains_key(span)).collect()
    }

    /// They hold if each span still has these keys, unchanged, and no others.
    pub fn compares(&self, reads: &Reads) -> Vec<pb::Compare> {
        let exists = |key: &Vec<u8>| {
            compare(&Span::of(key), CompareTarget::Version, CompareResult::Greater, TargetUnion::Version(0))
        };
        let rows = self.ranges(reads).into_iter().flat_map(|(_, keys)| keys);
        self.unwritten(reads).into_iter().chain(rows.map(exists)).collect()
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
        let (counts, expected): (Vec<_>, Vec<_>) =
            self.ranges(&reads).into_iter().map(|(span, keys)| (count(span), Some(keys.len()))).unzip();
        // A node reads the keys of all the compares, even if one is false.
        let request = pb::TxnRequest {
            compare: self.unwritten(&reads),
            success: counts.clone(),
            failure: counts,
            ..Default::default()
        };
        let answer = self.connection.call(request, deadline, None).await?;
        let found = answer.responses.iter().map(|reply| match &reply.response {
            Some(Response::ResponseRange(range)) => usize::try_from(range.count).ok(),
            _ => None,
        });
        let mut later = Self::new(&self.connection);
        later.begin_at(answer.header, reads.into_keys().collect());
        let is_unchanged = answer.succeeded && found.eq(expected) && !self.ring.is_not(later.ring);
        Ok(if is_unchanged { Ending::At(later.revision) } else { Ending::Again(later) })
    }
}

fn compare(span: &Span, target: CompareTarget, result: CompareResult, operand: TargetUnion) -> pb::Compare {
    let (key, range_end) = span.bounds();
    pb::Compare { key, range_end, target: target.into(), result: result.into(), target_union: Some(operand) }
}

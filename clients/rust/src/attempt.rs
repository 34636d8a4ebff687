//! What a function reads and writes in one attempt.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;

use crate::pb::request_op::Request;
use crate::pb::response_op::Response;
use crate::snapshot::{Ending, Page, Reads, Snapshot};
use crate::span::Span;
use crate::{Error, Numbered, Row, pb, prefix};

const AFTER_ATOMIC: &str =
    "a transaction cannot read, put or delete what its add, append or next has changed";

pub enum Atomic {
    Add(i64),
    Append(Vec<u8>),
    Next(Vec<u8>, Numbered),
}

impl Atomic {
    /// The answer has the whole value for each operation, so many on one key would make it too large.
    fn absorbs(&mut self, later: &Self) -> bool {
        match (self, later) {
            (Self::Add(sum), Self::Add(amount)) if let Some(both) = sum.checked_add(*amount) => *sum = both,
            (Self::Append(tail), Self::Append(more)) => tail.extend(more),
            _ => return false,
        }
        true
    }

    fn as_put(&self, key: &[u8]) -> pb::PutRequest {
        let (name, put) = match self {
            Self::Add(amount) => ("add", put(key, amount.to_string().as_bytes())),
            Self::Append(tail) => ("append", put(key, tail)),
            Self::Next(value, _) => ("next", put(key, value)),
        };
        let lease = name.bytes().fold(0, |code, letter| code << 8 | i64::from(letter));
        pb::PutRequest { lease, ignore_lease: true, ..put }
    }
}

pub struct Attempt {
    snapshot: Snapshot,
    deadline: Instant,
    reads: Reads,
    /// They take effect in the order of these three. `None` deletes a key.
    deleted: Vec<Span>,
    writes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    atomics: Vec<(Vec<u8>, Atomic)>,
    /// Where each key's last one is among them. These keys are known only after the commit, as are the entries of the feeds.
    last_atomics: BTreeMap<Vec<u8>, usize>,
    feeds: BTreeSet<Span>,
    /// Writes give no errors of their own, so the commit does.
    has_written_unknown: bool,
}

impl Attempt {
    pub fn new(snapshot: Snapshot, deadline: Instant) -> Self {
        let (reads, deleted, writes, atomics, last_atomics, feeds) = Default::default();
        Self {
            snapshot,
            deadline,
            reads,
            deleted,
            writes,
            atomics,
            last_atomics,
            feeds,
            has_written_unknown: false,
        }
    }

    pub fn atomic(&mut self, key: &[u8], change: Atomic) {
        if let Atomic::Next(..) = change {
            self.feeds.insert(Span::between(prefix([key, b"/"].concat())));
        }
        if !self.last_atomics.get(key).is_some_and(|&last| self.atomics[last].1.absorbs(&change)) {
            self.last_atomics.insert(key.into(), self.atomics.len());
            self.atomics.push((key.into(), change));
        }
    }

    pub fn write(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        self.has_written_unknown |= self.is_unknown(&Span::of(key));
        self.writes.insert(key.into(), value);
    }

    pub fn delete(&mut self, span: Span) {
        self.has_written_unknown |= self.is_unknown(&span);
        self.writes.retain(|key, _| !span.has(key));
        self.deleted.extend((!span.is_empty()).then_some(span));
    }

    fn is_unknown(&self, span: &Span) -> bool {
        self.last_atomics.range(span.start.clone()..).next().is_some_and(|(key, _)| span.has(key))
            || self.feeds.iter().any(|feed| feed.overlaps(span))
    }

    pub async fn read(&mut self, mut span: Span, limit: usize, reverse: bool) -> Result<Vec<Row>, Error> {
        if self.is_unknown(&span) {
            return Err(Error::Misuse(AFTER_ATOMIC.into()));
        }
        if span.is_empty() || limit == 0 {
            return Ok(Vec::new());
        }
        let (mut rest, mut size, mut rows, mut stored) = (span.clone(), limit, Vec::new(), Vec::new());
        while !rest.is_empty() && rows.len() < limit {
            let page = self.snapshot.page(rest, size, reverse, self.deadline).await?;
            stored.extend(page.rows.iter().map(|(key, _)| key.clone()));
            rest = page.rest.clone();
            let seen = self.with_own_writes(page);
            if reverse {
                rows.extend(seen.rev())
            } else {
                rows.extend(seen)
            }
            // Its own deletions may hide many rows.
            size = size.saturating_mul(2);
        }
        rows.truncate(limit);
        if let Some((last, _)) = rows.get(limit - 1) {
            // What lies beyond the last row causes no conflict.
            (span, _) = span.split_after(last, reverse);
        }
        stored.retain(|key| span.has(key));
        self.reads.insert(span, stored);
        Ok(rows)
    }

    fn with_own_writes(&self, Page { rows, filled, .. }: Page) -> impl DoubleEndedIterator<Item = Row> {
        let kept = rows.into_iter().filter(|(key, _)| !self.deleted.iter().any(|span| span.has(key)));
        let mut rows = BTreeMap::from_iter(kept.map(|(key, value)| (key, Some(value))));
        rows.extend(
            self.writes.range(filled.start..filled.end).map(|(key, value)| (key.clone(), value.clone())),
        );
        rows.into_iter().filter_map(|(key, value)| Some((key, value?)))
    }

    fn operations(&self) -> Vec<pb::RequestOp> {
        let mut spans = Vec::new();
        // A request may not both delete and put a key.
        for Span { start, end } in &self.deleted {
            let mut next = start.clone();
            for (key, _) in self.writes.range(start.clone()..end.clone()).filter(|(_, value)| value.is_some())
            {
                spans.push(Span { start: next, end: key.clone() });
                next = Span::of(key).end;
            }
            spans.push(Span { start: next, end: end.clone() });
        }
        let delete = |span: &Span| {
            let (key, range_end) = span.bounds();
            Request::RequestDeleteRange(pb::DeleteRangeRequest { key, range_end, ..Default::default() })
        };
        let writes = self.writes.iter().map(|(key, value)| match value {
            Some(value) => Request::RequestPut(put(key, value)),
            None => delete(&Span::of(key)),
        });
        let atomics = self.atomics.iter().map(|(key, change)| Request::RequestPut(change.as_put(key)));
        let all = spans.iter().filter(|span| !span.is_empty()).map(delete).chain(writes).chain(atomics);
        all.map(|request| pb::RequestOp { request: Some(request) }).collect()
    }

    /// Commits, or checks the reads.
    pub async fn end(self, keeps_writes: bool) -> Result<Ending, Error> {
        let connection = &self.snapshot.connection;
        if self.has_written_unknown {
            return Err(Error::Misuse(AFTER_ATOMIC.into()));
        }
        if self.snapshot.is_gone {
            return Ok(Ending::Again(Snapshot::new(connection)));
        }
        let success = if keeps_writes { self.operations() } else { Vec::new() };
        if success.is_empty() {
            return self.snapshot.confirm(self.reads, self.deadline).await;
        }
        let request =
            pb::TxnRequest { compare: self.snapshot.compares(&self.reads), success, ..Default::default() };
        let answer = connection.commit(request, self.snapshot.ring, self.deadline).await?;
        let Some(answer) = answer.filter(|answer| answer.succeeded) else {
            return Ok(Ending::Again(Snapshot::new(connection)));
        };
        for ((_, change), reply) in self.atomics.iter().rev().zip(answer.responses.into_iter().rev()) {
            if let (Atomic::Next(_, entry), Some(Response::ResponsePut(put))) = (change, reply.response) {
                entry.0.get_or_init(|| put.prev_kv.unwrap_or_default().key);
            }
        }
        Ok(Ending::At(answer.header.unwrap_or_default().revision))
    }
}

fn put(key: &[u8], value: &[u8]) -> pb::PutRequest {
    pb::PutRequest { key: key.into(), value: value.into(), ..Default::default() }
}

//! Asks every member of one segment for a digest of the same keys, after a repair if that is wanted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use crate::io::{Output, RequestId};
use crate::quorum::{Call, Context};
use crate::types::digests::{DigestQuery, Digests, NoDigest};
use crate::types::{Instant, Timestamp};
use crate::wire::{Reply, Request, Row};

/// A digest may take a thousand reads of a slow disk.
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct Digesting {
    request: RequestId,
    query: DigestQuery,
    at: Timestamp,
    deadline: Instant,
    stage: Stage,
    call: Option<Call>,
}

#[derive(Debug)]
enum Stage {
    Gathering,
    Repairing(Arc<[Row]>),
    Comparing,
}

impl Digesting {
    pub fn begin(cx: &mut Context, request: RequestId, query: DigestQuery) -> Self {
        let at = cx.io.timestamp().min(query.at.unwrap_or(Timestamp::MAX));
        let stage = if query.repairs { Stage::Gathering } else { Stage::Comparing };
        Self { request, query, at, deadline: cx.io.now + TIMEOUT, stage, call: None }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Output> {
        let is_over = cx.io.sleep_until(self.deadline).is_ready();
        while self.call.as_mut().is_none_or(|call| call.poll(cx).is_err()) {
            let DigestQuery { range, lists_keys, .. } = self.query.clone();
            self.call = None;
            let Poll::Ready(view) = cx.view_of(&range.start) else { break };
            let request = match &self.stage {
                Stage::Gathering => Request::DigestedRows { range: range.clone(), at: self.at },
                Stage::Repairing(rows) => Request::Repair { rows: rows.clone(), at: self.at },
                Stage::Comparing => Request::Digest { range: range.clone(), at: self.at, lists_keys },
            };
            let call = Call::everyone(cx, &view, &range.start, request).with_timeout(TIMEOUT / 4);
            self.call = Some(if self.query.repairs { call.with_bulk_answers() } else { call });
        }
        let has_all = self.call.as_ref().is_some_and(|call| call.has_heard_all_unsuspected(cx));
        if !has_all && !is_over {
            return Poll::Pending;
        }
        self.stage = match (&self.stage, &self.call) {
            (Stage::Gathering, Some(call)) => Stage::Repairing(lacked_by_some(call)),
            (Stage::Repairing(_), Some(_)) => Stage::Comparing,
            (Stage::Comparing, _) | (_, None) => {
                return Poll::Ready(Output::Digests(self.request, self.digests()));
            }
        };
        (self.call, self.deadline) = (None, cx.io.now + TIMEOUT);
        self.advance(cx)
    }

    fn digests(&self) -> Digests {
        let members = self.call.iter().flat_map(|call| {
            call.view().peers().map(|peer| {
                match call.answers().find(|it| it.from.peer.id == peer.id).map(|it| &it.reply) {
                    Some(Reply::Digest(digest)) => (peer, (**digest).clone()),
                    _ => (peer, Err(NoDigest::Absent)),
                }
            })
        });
        Digests { at: self.at, members: members.collect() }
    }
}

/// The newest version of each key, unless every answer has it.
fn lacked_by_some(call: &Call) -> Arc<[Row]> {
    let mut newest = BTreeMap::new();
    for reply in call.replies() {
        let Reply::DigestedRows(rows) = reply else { continue };
        for row in rows {
            let (known, holders) = newest.entry(&row.key).or_insert((row, 0));
            if row.version.at > known.version.at {
                (*known, *holders) = (row, 0);
            }
            *holders += usize::from(row.version.at == known.version.at);
        }
    }
    let answers = call.replies().count();
    newest.into_values().filter(|(_, holders)| *holders < answers).map(|(row, _)| row.clone()).collect()
}

//! Asks every member of one segment for a digest of the same keys, after a repair if that is wanted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use crate::io::{Output, RequestId};
use crate::quorum::{Call, Context};
use crate::types::digests::{DigestQuery, Digests, NoDigest};
use crate::types::{Instant, KeyRange, Timestamp};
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
    /// The members that agree are told so. That holds only for their copies in the view in which they were compared.
    Noting(Digests),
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
                Stage::Comparing | Stage::Noting(_) => {
                    self.stage = Stage::Comparing;
                    Request::Digest { range: range.clone(), at: self.at, lists_keys }
                }
            };
            let call = Call::everyone(cx, &view, &range.start, request).with_timeout(TIMEOUT / 4);
            self.call = Some(if self.query.repairs { call.with_bulk_answers() } else { call });
        }
        let has_all = self.call.as_ref().is_some_and(|call| match &self.stage {
            Stage::Noting(digests) => call.replies().count() == digests.latecomers.len(),
            _ => call.has_heard_all_unsuspected(cx),
        });
        if !has_all && !is_over {
            return Poll::Pending;
        }
        // Suspects are not waited for, so the call ends before it would doubt a view whose members have all gone.
        if self.call.as_ref().is_some_and(|call| call.answers().count() < call.view().majority()) {
            cx.peers.views.look_up(cx.io.now, &self.query.range.start);
        }
        self.stage = match (&self.stage, &self.call) {
            (Stage::Gathering, Some(call)) => Stage::Repairing(lacked_by_some(call)),
            (Stage::Repairing(_), Some(_)) => Stage::Comparing,
            (Stage::Noting(digests), Some(call)) => {
                let mut digests = digests.clone();
                for noted in
                    call.answers().filter(|it| matches!(it.reply, Reply::Compared { is_unbroken: true }))
                {
                    digests.latecomers.retain(|peer| peer.id != noted.from.peer.id);
                }
                return Poll::Ready(Output::Digests(self.request, digests));
            }
            (Stage::Comparing, _) | (_, None) => return self.note_agreement(cx),
        };
        (self.call, self.deadline) = (None, cx.io.now + TIMEOUT);
        self.advance(cx)
    }

    fn note_agreement(&mut self, cx: &mut Context) -> Poll<Output> {
        let mut digests = self.digests();
        let (peers, given): (Vec<_>, Vec<_>) =
            digests.members.iter().filter_map(|(peer, digest)| Some((*peer, digest.as_ref().ok()?))).unzip();
        let agree =
            |call: &&Call| given.len() >= call.view().majority() && given.iter().all(|it| *it == given[0]);
        let round = self.query.round.filter(|&round| round <= cx.io.timestamp());
        let Some((call, round)) = self.call.as_ref().filter(agree).zip(round) else {
            digests.latecomers = if self.query.round.is_some() { peers } else { Vec::new() };
            return Poll::Ready(Output::Digests(self.request, digests));
        };
        let range = KeyRange { start: self.query.range.start.clone(), end: given[0].end.clone() };
        let requests = peers.iter().map(|&peer| (peer, Request::Compared { range: range.clone(), round }));
        self.call = Some(Call::each(cx, call.view(), &range.start, requests));
        digests.latecomers = peers;
        (self.stage, self.deadline) = (Stage::Noting(digests), cx.io.now + TIMEOUT / 2);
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
        let segment = self.call.as_ref().map(|call| call.view().range.clone());
        Digests { at: self.at, members: members.collect(), segment, latecomers: Vec::new() }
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

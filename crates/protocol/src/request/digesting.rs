//! Asks every member of one segment for a digest of the same keys.

use std::task::Poll;
use std::time::Duration;

use crate::io::{Output, RequestId};
use crate::quorum::{Call, Context};
use crate::types::digests::{DigestQuery, Digests, NoDigest};
use crate::types::{Instant, Timestamp};
use crate::wire::{Reply, Request};

/// A digest may take a thousand reads of a slow disk.
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct Digesting {
    request: RequestId,
    query: DigestQuery,
    at: Timestamp,
    deadline: Instant,
    call: Option<Call>,
}

impl Digesting {
    pub fn begin(cx: &mut Context, request: RequestId, query: DigestQuery) -> Self {
        let at = cx.io.timestamp().min(query.at.unwrap_or(Timestamp::MAX));
        Self { request, query, at, deadline: cx.io.now + TIMEOUT, call: None }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Output> {
        let is_over = cx.io.sleep_until(self.deadline).is_ready();
        while self.call.as_mut().is_none_or(|call| call.poll(cx).is_err()) {
            let DigestQuery { range, lists_keys, .. } = self.query.clone();
            self.call = None;
            let Poll::Ready(view) = cx.view_of(&range.start) else { break };
            let request = Request::Digest { range: range.clone(), at: self.at, lists_keys };
            self.call = Some(Call::everyone(cx, &view, &range.start, request).with_timeout(TIMEOUT / 4));
        }
        let has_all = self.call.as_ref().is_some_and(|call| call.has_heard_all_unsuspected(cx));
        if !has_all && !is_over {
            return Poll::Pending;
        }
        let members = self.call.iter().flat_map(|call| {
            call.view().peers().map(|peer| {
                match call.answers().find(|it| it.from.peer.id == peer.id).map(|it| &it.reply) {
                    Some(Reply::Digest(digest)) => (peer, (**digest).clone()),
                    _ => (peer, Err(NoDigest::Absent)),
                }
            })
        });
        Poll::Ready(Output::Digests(self.request, Digests { at: self.at, members: members.collect() }))
    }
}

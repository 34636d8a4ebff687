//! Chained votes take their stamp on the way to the managers, so that both steps share one trip to another site.
//!
//! The coordinator names a majority of the anchor's members, and sends the votes to the first. Each raises their
//! timestamp above its own clock and passes them on. The last proposes them at ballot 0, only once, and the
//! managers answer the coordinator.

use std::task::{Poll, ready};

use super::locking::LockedPart;
use crate::quorum::{AwaitedReply, Context, ReplyState};
use crate::types::trace::Delay;
use crate::types::{Instant, Key, Peer, Timestamp};
use crate::wire::{CallId, ChainedVotes, Message, Reply, Request, TxnId, ViewRef, Votes};

#[derive(Debug)]
pub(super) enum ChainEnd {
    Chosen(Timestamp),
    Broken,
    Superseded,
}

/// The coordinator's wait for the managers.
#[derive(Debug)]
pub(super) struct Chain {
    call: CallId,
    named: Vec<Peer>,
    accepted: Vec<Peer>,
    began: Instant,
    /// When word came that the last of the chain has proposed the votes.
    proposed_at: Option<Instant>,
    gives_up_at: Instant,
}

impl Chain {
    /// Returns nothing unless the chain pays: it saves a trip between sites, but waits in more replicas' queues.
    pub fn begin(
        cx: &mut Context,
        id: TxnId,
        anchor: &Key,
        part: &LockedPart,
        votes: &Votes,
    ) -> Option<Self> {
        let mut members = part.holders_first(cx);
        members.truncate(part.view.majority());
        if cx.knows_of_overload() || !members.iter().any(|member| cx.peers.detector.is_far(member.peer.id)) {
            return None;
        }
        members.sort_by_key(|member| member.location.site != cx.io.location.site);
        let named: Vec<Peer> = members.iter().map(|member| member.peer).collect();
        let onward = named[1..].iter().rev().filter_map(|peer| part.view.arc_of(peer.id));
        let chained =
            ChainedVotes { id, votes: votes.clone(), onward: onward.map(|arc| arc as u8).collect() };
        let call = cx.io.new_call_id();
        let segment = ViewRef { key: anchor.clone(), epoch: part.view.epoch };
        cx.io.send(named[0], Message::Request { call, segment, request: Request::ChainedVotes(chained) });
        // This allows for the trip to the farthest member and back, and for the steps within a site.
        let timeout = named.iter().map(|peer| cx.peers.detector.timeout(cx.io.now, peer.id));
        let gives_up_at =
            cx.io.now + timeout.clone().max().unwrap_or_default() + timeout.min().unwrap_or_default();
        Some(Self { call, named, accepted: Vec::new(), began: cx.io.now, proposed_at: None, gives_up_at })
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<ChainEnd> {
        match cx.io.take_reply(self.call).filter(|(from, _)| !self.accepted.contains(&from.peer)) {
            Some((from, Reply::AcceptedVotes { at })) => {
                self.accepted.push(from.peer);
                if let Some(proposed_at) = self.proposed_at {
                    report_wait(cx, from.peer, proposed_at, ReplyState::Arrived);
                }
                if self.accepted.len() == self.named.len() {
                    return Poll::Ready(ChainEnd::Chosen(at));
                }
            }
            Some((_, Reply::Proposed)) => {
                self.proposed_at = Some(cx.io.now);
                // Only the managers' syncs remain, and a takeover would not hurry those.
                self.gives_up_at = cx.io.now + cx.io.tuning.commit_timeout;
            }
            Some((from, reply)) if self.named.contains(&from.peer) => {
                let has_moved = matches!(reply, Reply::Moved(_));
                return Poll::Ready(if has_moved { ChainEnd::Superseded } else { ChainEnd::Broken });
            }
            _ => {}
        }
        ready!(cx.io.sleep_until(self.gives_up_at));
        self.report_break(cx);
        Poll::Ready(ChainEnd::Broken)
    }

    /// Nobody says where a chain has broken, so the trace names a member that has not been heard since it began.
    fn report_break(&self, cx: &mut Context) {
        let now = cx.io.now;
        let is_silent = |peer: &&Peer| {
            **peer != cx.io.me.peer && !cx.peers.detector.heard_within(now, peer.id, now - self.began)
        };
        if let Some(&peer) = self.named.iter().find(is_silent) {
            report_wait(cx, peer, self.began, ReplyState::Missing);
        }
    }
}

fn report_wait(cx: &mut Context, peer: Peer, asked_at: Instant, state: ReplyState) {
    AwaitedReply { peer, asked_at, state, resend: None, if_held: Delay::Disk }.report(cx);
}

//! Chained votes take their stamp on the way to the managers, so that both steps share one trip to another site.
//!
//! The coordinator names a majority of the anchor's members, and sends the votes to the first. Each raises their
//! timestamp above its own clock and passes them on. The last proposes them at ballot 0, only once, and the
//! managers answer the coordinator.

use std::task::{Poll, ready};

use super::locking::LockedPart;
use crate::io::Io;
use crate::quorum::Context;
use crate::types::{Instant, Key, Peer, Timestamp};
use crate::wire::{CallId, ChainedVotes, Message, Reply, Request, SegmentRef, TxnId, Votes};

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
        let segment = SegmentRef { key: anchor.clone(), epoch: part.view.epoch };
        cx.io.send(named[0], Message::Request { call, segment, request: Request::ChainedVotes(chained) });
        // This allows for the trip to the farthest member and back, and for the steps within a site.
        let timeout = named.iter().map(|peer| cx.peers.detector.timeout(cx.io.now, peer.id));
        let gives_up_at =
            cx.io.now + timeout.clone().max().unwrap_or_default() + timeout.min().unwrap_or_default();
        Some(Self { call, named, accepted: Vec::new(), gives_up_at })
    }

    pub fn advance(&mut self, io: &mut Io) -> Poll<ChainEnd> {
        match io.take_reply(self.call).filter(|(from, _)| !self.accepted.contains(&from.peer)) {
            Some((from, Reply::AcceptedVotes { at })) => {
                self.accepted.push(from.peer);
                if self.accepted.len() == self.named.len() {
                    return Poll::Ready(ChainEnd::Chosen(at));
                }
            }
            // Only the managers' syncs remain, and a takeover would not hurry those.
            Some((_, Reply::Proposed)) => self.gives_up_at = io.now + io.tuning.commit_timeout,
            Some((from, reply)) if self.named.contains(&from.peer) => {
                let has_moved = matches!(reply, Reply::Moved(_));
                return Poll::Ready(if has_moved { ChainEnd::Superseded } else { ChainEnd::Broken });
            }
            _ => {}
        }
        ready!(io.sleep_until(self.gives_up_at));
        Poll::Ready(ChainEnd::Broken)
    }
}

//! Votes that take their stamp on the way to the managers, so that both share one trip to another site.
//!
//! The coordinator names a majority of the home, and hands the votes to the first. Each raises their
//! timestamp above its clock and passes them on. The last proposes them at ballot 0, once, and the
//! managers answer the coordinator.

use std::task::{Poll, ready};

use super::locking::Held;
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
    /// Gives nothing unless a trip costs more than the chain's further turns in the replicas' queues.
    pub fn begin(cx: &mut Context, id: TxnId, anchor: &Key, held: &Held, votes: &Votes) -> Option<Self> {
        let mut members = held.holders_first(cx);
        members.truncate(held.view.majority());
        if cx.knows_of_strain() || !members.iter().any(|member| cx.peers.detector.is_far(member.peer.id)) {
            return None;
        }
        members.sort_by_key(|member| member.location.site != cx.io.location.site);
        let named: Vec<Peer> = members.iter().map(|member| member.peer).collect();
        let onward = named[1..].iter().rev().filter_map(|peer| held.view.arc_of(peer.id));
        let chained =
            ChainedVotes { id, votes: votes.clone(), onward: onward.map(|arc| arc as u8).collect() };
        let call = cx.io.new_call_id();
        let segment = SegmentRef { key: anchor.clone(), epoch: held.view.epoch };
        cx.io.send(named[0], Message::Request { call, segment, request: Request::ChainedVotes(chained) });
        // There and back again, and the steps within a site.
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
            // Now it is only up to the disks, which a takeover would not hurry.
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

//! Votes that take their stamp on the way to the managers, so that both share one trip to another site.
//!
//! The coordinator names a majority of the home, and hands the votes to the first. Each raises their
//! timestamp above its clock and passes them on. The last proposes them at ballot 0, once, and the
//! managers answer the coordinator.

use std::sync::Arc;
use std::task::{Poll, ready};

use serde::{Deserialize, Serialize};

use super::locking::Held;
use super::{Manager, Votes};
use crate::identity::Peer;
use crate::keys::Key;
use crate::message::{Message, Reply, Request};
use crate::replica::{Replica, TxnId};
use crate::runtime::{Ballot, CallId, Caller, Context};
use crate::segment::{Holding, SegmentRef};
use crate::time::{Instant, Timestamp};

/// The votes, on their way from one named replica to the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Baton {
    id: TxnId,
    votes: Votes,
    /// The arcs of those who have yet to stamp, the next one last. They never change for this id.
    onward: Vec<u8>,
}

impl Baton {
    /// At a named replica.
    pub fn pass_on(
        mut self,
        cx: &mut Context,
        (holding, replica, manager): (&mut Holding, &mut Replica, &mut Manager),
        caller: Caller,
        segment: &SegmentRef,
    ) {
        let id = self.id;
        let view = holding.view.clone();
        let Some(stamp) = replica.stamp(cx, id, self.votes.keys_in(&view.range)) else {
            return cx.reply(caller, Reply::NotServing);
        };
        self.votes.take_stamp(cx, &view.range, stamp);
        let forward = |request| Message::Forwarded { caller, segment: segment.clone(), request };
        if let Some(next) = self.onward.pop() {
            let Some(next) = view.members.get(usize::from(next)) else { return };
            return cx.send(next.peer, forward(Request::Baton(self)));
        }
        // A doubled baton has other stamps. Memory is enough to refuse it: a restart ends the membership.
        if manager.has_accepted(id) {
            return;
        }
        let ballot = Ballot::default();
        let votes = Arc::new(self.votes);
        replica.raise_frontier(cx, votes.timestamp().unwrap_or_default());
        let reply = manager.on_ballot(cx, holding, (id, &segment.key), ballot, Some(votes.clone()));
        if matches!(reply, Reply::AcceptedVotes { .. }) {
            cx.reply(caller, Reply::Proposed);
            let me = cx.me.peer.id;
            for other in view.peers().filter(|peer| peer.id != me) {
                cx.send(other, forward(Request::AcceptVotes { id, ballot, votes: votes.clone() }));
            }
        }
        cx.reply_synced(caller, reply);
    }
}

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
    pub fn begin(cx: &mut Context, id: TxnId, home: &Key, held: &Held, votes: &Votes) -> Option<Self> {
        let mut members = held.holders_first(cx);
        members.truncate(held.view.majority());
        if cx.knows_of_strain() || !members.iter().any(|member| cx.detector.is_far(member.peer.id)) {
            return None;
        }
        members.sort_by_key(|member| member.location.site != cx.location.site);
        let named: Vec<Peer> = members.iter().map(|member| member.peer).collect();
        let onward = named[1..].iter().rev().filter_map(|peer| held.view.arc_of(peer.id));
        let baton = Baton { id, votes: votes.clone(), onward: onward.map(|arc| arc as u8).collect() };
        let call = cx.new_call_id();
        let segment = SegmentRef { key: home.clone(), epoch: held.view.epoch };
        cx.send(named[0], Message::Request { call, segment, request: Request::Baton(baton) });
        // There and back again, and the steps within a site.
        let patience = named.iter().map(|peer| cx.detector.patience(cx.now, peer.id));
        let gives_up_at =
            cx.now + patience.clone().max().unwrap_or_default() + patience.min().unwrap_or_default();
        Some(Self { call, named, accepted: Vec::new(), gives_up_at })
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<ChainEnd> {
        match cx.take_reply(self.call).filter(|(from, _)| !self.accepted.contains(&from.peer)) {
            Some((from, Reply::AcceptedVotes { at })) => {
                self.accepted.push(from.peer);
                if self.accepted.len() == self.named.len() {
                    return Poll::Ready(ChainEnd::Chosen(at));
                }
            }
            // Now it is only up to the disks, which a takeover would not hurry.
            Some((_, Reply::Proposed)) => self.gives_up_at = cx.now + cx.tuning.commit_patience,
            Some((from, reply)) if self.named.contains(&from.peer) => {
                let has_moved = matches!(reply, Reply::Moved(_));
                return Poll::Ready(if has_moved { ChainEnd::Superseded } else { ChainEnd::Broken });
            }
            _ => {}
        }
        ready!(cx.sleep_until(self.gives_up_at));
        Poll::Ready(ChainEnd::Broken)
    }
}

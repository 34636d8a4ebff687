//! The votes of a transaction with a hot home take their stamp on the way to the managers.
//!
//! The coordinator names a majority of the home, nearest first, and hands the votes to the first. Each
//! raises their timestamp above its clock and passes them on. The last one proposes them at ballot 0,
//! once, and the managers answer the coordinator. So stamp and accept share one trip to another site.
//!
//! If that chain breaks, the coordinator takes the next ballot, and gets stamps with its promises.

use std::sync::Arc;
use std::task::Poll;

use serde::{Deserialize, Serialize};

use super::locking::Held;
use super::{Manager, Votes};
use crate::config::Bug;
use crate::identity::Peer;
use crate::keys::{Key, KeyRange};
use crate::message::{Message, Reply, Request};
use crate::replica::{Replica, TxnId};
use crate::runtime::{Ballot, Call, CallId, Caller, Context};
use crate::segment::{Holding, SegmentRef, View};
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
        let (id, view) = (self.id, holding.view.clone());
        let Some(stamp) = self.votes.ask_for_stamp(cx, replica, id, &view.range) else {
            return cx.reply(caller, Reply::NotServing);
        };
        self.votes.take_stamp(cx, &view.range, stamp);
        let forward = |request| Message::Forwarded { caller, segment: segment.clone(), request };
        if let Some(next) = self.onward.pop() {
            let Some(next) = view.members.get(usize::from(next)) else { return };
            return cx.send(next.peer, forward(Request::Stamp(self)));
        }
        // A doubled baton has other stamps. Memory is enough to refuse it: a restart ends the membership.
        if manager.has_accepted(id) {
            return;
        }
        let (ballot, votes) = (Ballot::default(), Arc::new(self.votes));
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

impl Votes {
    /// Only a replica that holds the intents may stamp them, since its readers must then wait for them.
    pub fn ask_for_stamp(
        &self,
        cx: &mut Context,
        replica: &mut Replica,
        id: TxnId,
        home: &KeyRange,
    ) -> Option<Timestamp> {
        let stamp = cx.timestamp();
        let mut own = self.0.iter().map(|vote| &vote.scope.start).filter(|key| home.contains(key));
        own.all(|key| replica.intents.note_stamp(id, key, stamp)).then_some(stamp)
    }

    fn take_stamp(&mut self, cx: &Context, home: &KeyRange, stamp: Timestamp) {
        let own = self.0.iter_mut().filter(|vote| home.contains(&vote.scope.start));
        own.filter(|_| !cx.planted(Bug::StampBeforeLocks)).for_each(|vote| vote.at = vote.at.max(stamp));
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
    /// Names replicas that have just granted their locks, so one that is dead or slow is seldom among them.
    pub fn begin(cx: &mut Context, id: TxnId, home: &Key, held: &Held, votes: &Votes) -> Self {
        let mut members = cx.nearest_first(&held.view, 0);
        members.sort_by_key(|member| held.holders.iter().all(|(holder, _)| *holder != member.peer));
        members.truncate(held.view.majority());
        members.sort_by_key(|member| member.location.site != cx.location.site);
        let named: Vec<Peer> = members.iter().map(|member| member.peer).collect();
        let onward = named[1..].iter().rev().filter_map(|peer| held.view.arc_of(peer.id));
        let baton = Baton { id, votes: votes.clone(), onward: onward.map(|arc| arc as u8).collect() };
        let (call, segment) = (cx.new_call_id(), SegmentRef { key: home.clone(), epoch: held.view.epoch });
        cx.send(named[0], Message::Request { call, segment, request: Request::Stamp(baton) });
        // There and back again, and the steps within a site.
        let patience = named.iter().map(|peer| cx.detector.patience(cx.now, peer.id));
        let gives_up_at =
            cx.now + patience.clone().max().unwrap_or_default() + patience.min().unwrap_or_default();
        Self { call, named, accepted: Vec::new(), gives_up_at }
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
        if cx.reached(self.gives_up_at) { Poll::Ready(ChainEnd::Broken) } else { Poll::Pending }
    }
}

/// Phase 1 of the coordinator's own ballot, at any majority of the view that was promised the stamp.
#[derive(Debug)]
pub(super) struct Takeover {
    call: Call,
    gives_up_at: Instant,
}

impl Takeover {
    pub fn begin(cx: &mut Context, id: TxnId, home: &Key, view: &Arc<View>, votes: &Votes) -> Self {
        let request = Request::PromiseAndStamp { id, votes: Arc::new(votes.clone()) };
        let call = Call::everyone(cx, view, home, request);
        Self { call, gives_up_at: cx.now + cx.tuning.commit_patience * 4 }
    }

    /// Gives the votes to propose: the chain's if they got anywhere. With nothing, only a recovery can tell.
    pub fn advance(&mut self, cx: &mut Context, unstamped: &Votes) -> Poll<Option<Arc<Votes>>> {
        let polled = self.call.poll_majority(cx);
        let (mut found, mut votes) = (None, unstamped.clone());
        for reply in self.call.replies() {
            let Reply::Stamped { stamp, accepted } = reply else { return Poll::Ready(None) };
            found = found.or(accepted.clone());
            votes.take_stamp(cx, &self.call.view().range, *stamp);
        }
        match polled {
            Poll::Ready(Ok(())) => Poll::Ready(found.or(Some(Arc::new(votes)))),
            Poll::Pending if !cx.reached(self.gives_up_at) => Poll::Pending,
            _ => Poll::Ready(None),
        }
    }
}

//! A replica's side of stamping, when the votes travel along a chain of named replicas.
//!
//! The stamp itself comes from `Participant::stamp` in `prepare.rs`, which also serves a coordinator that asks for it.

use std::sync::Arc;

use super::participant::Participant;
use super::state::Replica;
use super::txn_manager::TxnManager;
use crate::io::Io;
use crate::types::{Bug, Key, KeyRange, Timestamp};
use crate::wire::{Ballot, Caller, ChainedVotes, Message, Reply, Request, ViewRef, Votes};

impl ChainedVotes {
    /// Adds this replica's stamp and sends the votes to the next one. The last replica proposes them at ballot 0.
    pub fn pass_on(
        mut self,
        io: &mut Io,
        replica: &mut Replica,
        participant: &mut Participant,
        manager: &mut TxnManager,
        caller: Caller,
        segment: &ViewRef,
    ) {
        let id = self.id;
        let view = replica.view.clone();
        let Some(stamp) = participant.stamp(io, id, self.votes.keys_in(&view.range)) else {
            return io.reply(caller, Reply::NotServing);
        };
        self.votes.take_stamp(io, &view.range, stamp);
        let forward = |request| Message::Forwarded { caller, segment: segment.clone(), request };
        if let Some(next) = self.onward.pop() {
            let Some(next) = view.members.get(usize::from(next)) else { return };
            return io.send(next.peer, forward(Request::ChainedVotes(self)));
        }
        // A duplicate of the message has other stamps, and ballot 0 may have only one value. A check in memory is
        // enough, since a restart ends the membership.
        if manager.has_accepted(id) {
            return;
        }
        let ballot = Ballot::default();
        let votes = Arc::new(self.votes);
        participant.raise_frontier(io, votes.timestamp().unwrap_or_default());
        let reply = manager.on_ballot(io, replica, id, &segment.key, ballot, Some(votes.clone()));
        if matches!(reply, Reply::AcceptedVotes { .. }) {
            io.reply(caller, Reply::Proposed);
            let me = io.me.peer.id;
            for other in view.peers().filter(|peer| peer.id != me) {
                io.send(other, forward(Request::AcceptVotes { id, ballot, votes: votes.clone() }));
            }
        }
        io.reply_synced(caller, reply);
    }
}

impl Votes {
    /// One key of each of the transaction's parts in `anchor`.
    pub fn keys_in(&self, anchor: &KeyRange) -> impl Iterator<Item = &Key> {
        self.0.iter().map(|vote| &vote.scope.start).filter(|key| anchor.contains(key))
    }

    /// Raises the votes of the parts in `anchor` to `stamp`.
    pub fn take_stamp(&mut self, io: &Io, anchor: &KeyRange, stamp: Timestamp) {
        if io.planted(Bug::StampBeforeLocks) {
            return;
        }
        for vote in self.0.iter_mut().filter(|vote| anchor.contains(&vote.scope.start)) {
            vote.at = vote.at.max(stamp);
        }
    }
}

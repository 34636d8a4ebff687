//! The replicas' side of a direct commit: each listed replica votes, and each manager bundles the votes.
//!
//! The bundle is the value of ballot 0, so every manager must come to the same one. A voter therefore votes only once
//! for a transaction, however often the prepare arrives. Its memory need not be logged, since the list names its run.

use std::collections::{BTreeMap, BTreeSet};

use crate::io::Io;
use crate::types::{Bug, Key, LeaseId, Peer, Timestamp};
use crate::wire::{
    Caller, DirectVote, Message, Prepare, Prepared, Reply, Request, TxnId, ViewRef, Votes, Voting,
};

#[derive(Debug, Default)]
pub(crate) struct DirectVotes {
    /// The parts on which this run has voted, either way, by the start of their scopes.
    cast: BTreeSet<(TxnId, Key)>,
    /// It may have voted on a transaction that began below this and forgotten that, so it gives no vote.
    floor: Timestamp,
    /// The votes that this node has received as a manager, until it has all of a transaction's.
    received: BTreeMap<TxnId, Vec<DirectVote>>,
}

impl DirectVotes {
    /// Sends the managers a vote for a prepare that has just been granted, once its intent is on disk.
    pub(super) fn vote_for(
        &mut self,
        io: &mut Io,
        coordinator: Peer,
        prepare: &Prepare,
        prepared: &Prepared,
    ) {
        // To take a key from its lease needs a further write, which a blind part does not have.
        let mut found = prepared.found.iter().flatten();
        if found.any(|version| version.is_live() && version.lease != LeaseId::NONE)
            && !io.planted(Bug::DirectPutKeepsAttachment)
        {
            return self.vote_against(io, coordinator, prepare);
        }
        if io.planted(Bug::VoteAgainOnDuplicate) {
            self.cast.clear();
        }
        let Some(voting) = self.take_turn(io, prepare) else { return };
        let blind_keys =
            if prepare.is_blind { prepare.part.blind_keys().cloned().collect() } else { Vec::new() };
        let vote = DirectVote {
            id: prepare.id,
            voter: io.me.incarnation,
            total: voting.total,
            scope: prepare.part.scope.clone(),
            key_metas: voting.key_metas.clone(),
            blind_keys,
            prepared: prepared.clone(),
        };
        let caller = Caller { peer: coordinator, call: voting.call };
        let segment =
            ViewRef { key: prepare.anchor.clone(), epoch: voting.managers_epoch, line: voting.managers_line };
        for &manager in &voting.managers {
            let request = Request::DirectVote(Box::new(vote.clone()));
            io.send_synced(manager, Message::Forwarded { caller, segment: segment.clone(), request });
        }
    }

    /// Tells the coordinator that no bundle will ever be complete, unless this replica has voted already.
    pub(super) fn vote_against(&mut self, io: &mut Io, coordinator: Peer, prepare: &Prepare) {
        if let Some(voting) = self.take_turn(io, prepare) {
            io.reply(Caller { peer: coordinator, call: voting.call }, Reply::VotedAgainst);
            if io.planted(Bug::ForgetVoteAgainst) {
                self.cast.retain(|(id, _)| *id != prepare.id);
            }
        }
    }

    /// Returns nothing unless this run is listed, and has yet to vote.
    fn take_turn<'a>(&mut self, io: &Io, prepare: &'a Prepare) -> Option<&'a Voting> {
        let voting = prepare.voting.as_deref()?;
        let may_vote = voting.voters.contains(&io.me.incarnation) && prepare.id.at >= self.floor;
        // A copy, since the key may be a slice of a large packet.
        let is_first =
            may_vote && self.cast.insert((prepare.id, Key::copy_from_slice(&prepare.part.scope.start)));
        is_first.then_some(voting)
    }

    /// Takes in a vote as a manager. Returns the bundle if that is now complete.
    pub(super) fn receive(&mut self, vote: DirectVote) -> Option<Votes> {
        let id = vote.id;
        let total = usize::from(vote.total);
        let votes = self.received.entry(id).or_default();
        if votes.iter().all(|other| other.voter != vote.voter || other.scope != vote.scope) {
            votes.push(vote);
        }
        if votes.len() < total {
            return None;
        }
        self.received.remove(&id).map(Votes::bundle)
    }

    /// Forgets the transactions that are so old that their managers would refuse ballot 0.
    pub fn forget_old(&mut self, io: &mut Io) {
        if self.cast.is_empty() && self.received.is_empty() {
            return;
        }
        self.floor = self.floor.max(io.timestamp() - io.tuning.max_lateness);
        let oldest = TxnId { at: self.floor, nonce: 0 };
        self.cast = self.cast.split_off(&(oldest, Key::new()));
        self.received = self.received.split_off(&oldest);
    }
}

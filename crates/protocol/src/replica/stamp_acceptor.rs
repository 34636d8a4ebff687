//! A manager's side of a stamped commit: it joins the coordinator's votes to the sequencer's stamp, whichever comes first.
//!
//! A sequencer stamps a transaction once, and names the digest of the votes that it has stamped. A manager accepts no others,
//! so ballot 0 has one value.

use std::sync::Arc;

use super::participant::Participant;
use super::server::Server;
use super::stamped_votes::List;
use super::state::Replica;
use super::txn_manager::TxnManager;
use crate::io::Io;
use crate::types::Key;
use crate::wire::{Acceptance, Ballot, Caller, Reply, Stamp, TxnId, ViewRef, Votes};

impl Server {
    pub fn on_votes(&mut self, io: &mut Io, id: TxnId, anchor: Key, votes: Arc<Votes>) {
        for list in self.stamped_votes.add_votes(id, anchor, votes) {
            self.accept_list(io, list);
        }
    }

    pub(super) fn on_stamps(&mut self, io: &mut Io, sequencer: Caller, segment: &ViewRef, stamps: &[Stamp]) {
        self.accept_list(io, List::new(io.now, sequencer, segment, stamps));
    }

    /// The view is checked each time, since it may have changed while the list has waited.
    fn accept_list(&mut self, io: &mut Io, mut list: List) {
        let Self { replicas, participant, manager, stamped_votes, .. } = self;
        let replica = match replicas.admit(io, &list.segment, true) {
            Ok(replica) => replica,
            Err(reply) => return io.reply(list.sequencer, reply),
        };
        for (stamp, acceptance) in &mut list.stamps {
            if *acceptance == Acceptance::VotesMissing
                && let Some((anchor, votes)) = stamped_votes.take_value(manager, *stamp)
            {
                *acceptance = accept(io, replica, participant, manager, stamp.id, &anchor, votes);
            }
        }
        stamped_votes.answer_or_keep(io, list);
        participant.answer_unblocked(io, replicas);
    }
}

fn accept(
    io: &mut Io,
    replica: &mut Replica,
    participant: &mut Participant,
    manager: &mut TxnManager,
    id: TxnId,
    anchor: &Key,
    votes: Arc<Votes>,
) -> Acceptance {
    if !replica.range.contains(anchor) {
        return Acceptance::Refused;
    }
    participant.mark(io, votes.passed(id));
    let reply = manager.on_ballot(io, replica, id, anchor, Ballot::default(), Some(votes.clone()));
    if !matches!(reply, Reply::AcceptedVotes) {
        return Acceptance::Refused;
    }
    participant.note_acceptance(&replica.view, id, votes.decision());
    Acceptance::Accepted
}

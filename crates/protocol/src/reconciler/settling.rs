//! Finds the moment at which a voter is done with the transactions from before a member was suspended.

use crate::io::Io;
use crate::replica::{Replica, Server};
use crate::types::Timestamp;
use crate::wire::TxnId;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Settling {
    #[default]
    NotBegun,
    /// Whatever this replica has from earlier epochs began at or below this.
    Since(Timestamp),
    /// It had no intent and no retained commit of those left when its clock read this.
    Done(Timestamp),
}

impl Settling {
    /// For the heartbeat of a voter.
    pub fn advance(&mut self, io: &mut Io, server: &Server, replica: &Replica) -> Option<Timestamp> {
        if !replica.view.has_suspended_seat() {
            return None;
        }
        if let Self::NotBegun = self {
            *self = Self::Since(io.timestamp());
        }
        if let Self::Since(since) = *self {
            let is_old = |id: TxnId| id.at <= since;
            let mut intents = server.participant.intents.iter().take_while(|intent| is_old(intent.id));
            let mut retained = server.manager.retained().take_while(|commit| is_old(commit.id));
            if !intents.any(|intent| intent.part.scope.overlaps(&replica.range))
                && !retained.any(|commit| replica.range.contains(&commit.anchor))
            {
                *self = Self::Done(io.timestamp());
            }
        }
        if let Self::Done(at) = *self { Some(at) } else { None }
    }
}

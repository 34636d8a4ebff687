//! A sequencer's part in a commit: it stamps the votes, proposes them, and tells the coordinator the timestamp.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::locking::Bystanders;
use super::proposing::Proposing;
use crate::io::Io;
use crate::quorum::Context;
use crate::replica::Stamps;
use crate::types::{Event, Instant};
use crate::wire::{Caller, Reply, StampRequest, TxnId};

#[derive(Debug)]
pub(crate) struct Sequencing {
    id: TxnId,
    coordinator: Caller,
    proposing: Proposing,
    /// By then the coordinator has gone on to recover the transaction.
    gives_up_at: Instant,
}

impl Sequencing {
    /// Returns nothing if the request is a duplicate, or has been declined.
    pub fn begin(
        io: &mut Io,
        stamps: &mut Stamps,
        coordinator: Caller,
        request: StampRequest,
    ) -> Option<Self> {
        let StampRequest { sequencer, id, anchor, mut votes } = request;
        if stamps.has_given(id) {
            return None;
        }
        if !stamps.give(io, sequencer, id, &mut votes) {
            io.reply(coordinator, Reply::NotServing);
            return None;
        }
        io.count(Event::StampGiven);
        // Readers wait for every stamped writer, so all the managers are asked, and no slow one holds them up.
        let proposing = Proposing::new(id, anchor, Arc::new(votes), Bystanders::new());
        Some(Self { id, coordinator, proposing, gives_up_at: io.now + 2 * io.tuning.commit_timeout })
    }

    pub fn advance(&mut self, cx: &mut Context, stamps: &mut Stamps) -> Poll<()> {
        if cx.io.sleep_until(self.gives_up_at).is_ready() || ready!(self.proposing.advance(cx)).is_err() {
            cx.io.reply(self.coordinator, Reply::NotServing);
            return Poll::Ready(());
        }
        let votes = &self.proposing.votes;
        cx.io.reply(self.coordinator, Reply::Committed(votes.timestamp().unwrap_or_default()));
        stamps.note_commit(&mut cx.io, self.id, votes.decision());
        Poll::Ready(())
    }
}

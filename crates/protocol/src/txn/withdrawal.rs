//! Asks a deputy to give a transaction back. Unlike a recovery, that frees its locks even while the anchor is down.

use std::sync::Arc;
use std::task::Poll;

use crate::io::Io;
use crate::types::{Instant, Sender};
use crate::wire::{CallId, Mandate, Message, Reply, TxnId};

#[derive(Debug)]
pub(super) struct Withdrawal {
    pub deputy: Sender,
    pub mandate: Arc<Mandate>,
    call: Option<CallId>,
    due: Instant,
}

impl Withdrawal {
    pub fn new(deputy: Sender, mandate: Arc<Mandate>) -> Box<Self> {
        Box::new(Self { deputy, mandate, call: None, due: Instant(0) })
    }

    pub fn advance(&mut self, io: &mut Io, id: TxnId) -> Poll<()> {
        let call = *self.call.get_or_insert_with(|| io.new_call_id());
        if self.due <= io.now {
            self.due = io.now + io.tuning.commit_timeout;
            io.send(
                self.deputy.peer,
                Message::Mandate { call, id, run: self.deputy.incarnation, mandate: None },
            );
        }
        io.wake_at(self.due);
        if let Some((_, Reply::GivenBack)) = io.take_reply(call) { Poll::Ready(()) } else { Poll::Pending }
    }
}

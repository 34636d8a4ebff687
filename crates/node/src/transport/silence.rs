//! Tells a connection that delivers nothing from one that is merely full, so that only the first is replaced.
//!
//! TCP cannot: a forwarder acknowledges bytes that it never passes on, and on a full link one connection may get no
//! acknowledgement for seconds. So each end answers whatever it reads, if need be with a receipt, and silence is judged by that.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use torc_protocol::Lane;
use torc_tls::Stream;
use torc_tls::pacing::is_unacknowledged_for;

use super::outbox::Outbox;
use super::{Payload, Route, Transport};

/// Silence is counted in looks, so that a pause of this process is not taken for the peer's.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOKS_UNTIL_RECEIPT: u32 = 2;
/// TCP's own retries back off, so after a partition a fresh connection works long before an old one would.
const LOOKS_IF_CUT_OFF: u32 = 3;
const LOOKS_OTHERWISE: u32 = 8;
/// A copy is read in whole blocks, and gets only what others leave of the link.
const LOOKS_FOR_COPIES: u32 = 60;

/// What one connection has carried lately. Each count is of the looks since something happened.
#[derive(Default)]
pub struct Silence {
    since_read: Option<u32>,
    /// Since the first write after the last read.
    unanswered: Option<u32>,
    /// Since the first read after the last write.
    answer_owed: Option<u32>,
    /// Set while this end does not read, because the node has yet to take what has come.
    pub is_busy: bool,
    /// Set from the peer's hello until its first receipt, which an earlier release never sends.
    pub may_lack_receipts: bool,
}

impl Silence {
    pub fn note_read(&mut self, needs_answer: bool) {
        (self.since_read, self.unanswered) = (Some(0), None);
        self.answer_owed = self.answer_owed.or(needs_answer.then_some(0));
    }

    pub fn note_write(&mut self, needs_answer: bool) {
        self.answer_owed = None;
        self.unanswered = self.unanswered.or(needs_answer.then_some(0));
    }

    /// Returns whether a receipt is due, and for how many looks an answer has been.
    fn look(&mut self, is_writing: bool) -> (bool, u32) {
        self.unanswered = self.unanswered.or(is_writing.then_some(0));
        if self.is_busy {
            self.note_read(true);
        }
        for looks in [&mut self.since_read, &mut self.unanswered, &mut self.answer_owed].into_iter().flatten()
        {
            *looks += 1;
        }
        (
            self.answer_owed.take_if(|looks| *looks >= LOOKS_UNTIL_RECEIPT).is_some(),
            self.unanswered.unwrap_or(0),
        )
    }
}

impl<P: Payload> Transport<P> {
    /// Sends the connection's receipts, and ends once it should be given up.
    pub(super) async fn await_silence(
        &self,
        route: Route,
        outbox: &Outbox,
        stream: &Mutex<Stream>,
    ) -> io::Error {
        let patience = if route.lane == Lane::Copy { LOOKS_FOR_COPIES } else { LOOKS_OTHERWISE };
        loop {
            sleep(LOOK_EVERY).await;
            let is_writing = outbox.is_backed_up();
            let (owes_receipt, unanswered) = outbox.silence.lock().look(is_writing);
            if owes_receipt {
                outbox.send_receipt();
            }
            let is_cut_off = unanswered >= LOOKS_IF_CUT_OFF
                && !self.has_just_heard(route)
                && is_unacknowledged_for(&*stream.lock().socket(), LOOK_EVERY * (LOOKS_IF_CUT_OFF - 1));
            if is_cut_off || unanswered >= patience && !outbox.silence.lock().may_lack_receipts {
                return io::Error::new(io::ErrorKind::TimedOut, "the connection delivers nothing");
            }
        }
    }

    /// Whether any connection to the route's peer has brought something.
    fn has_just_heard(&self, route: Route) -> bool {
        let outboxes = self.outboxes.lock();
        let lanes = [Lane::Liveness, Lane::Main, Lane::Bulk, Lane::Copy].into_iter();
        let mut others = lanes.filter_map(|lane| outboxes.get(&Route { lane, ..route }));
        others.any(|it| it.silence.lock().since_read.is_some_and(|looks| looks < LOOKS_IF_CUT_OFF))
    }
}

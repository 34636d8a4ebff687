//! Tells a connection that delivers nothing from one that is merely full, so that only the first is replaced.
//!
//! TCP cannot: a forwarder acknowledges bytes that it never passes on, and on a full link one connection may get no
//! acknowledgement for seconds. So each end answers whatever it reads, if need be with a receipt, and silence is judged by that.
//!
//! That is slow, and misses a connection that is stuck in one direction. So TCP's timeouts count too, unless the link is full.
//! A full link shows in that other connections lose packets as well, and get them through on a later try.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use torc_protocol::Lane;
use torc_tls::Stream;
use torc_tls::pacing::is_unacknowledged_for;

use super::outbox::Outbox;
use super::socket::Losses;
use super::{Payload, Route, Transport};

/// Silence is counted in looks, so that a pause of this process is not taken for the peer's.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOKS_UNTIL_RECEIPT: u32 = 2;
/// TCP's own retries back off, so after a partition a fresh connection works long before an old one would.
const LOOKS_IF_CUT_OFF: u32 = 3;
const LOOKS_OTHERWISE: u32 = 8;
/// A copy is read in whole blocks, and gets only what others leave of the link.
const LOOKS_FOR_COPIES: u32 = 60;
/// On a short link, these take about a second and a half.
const TIMEOUTS_IF_STUCK: u8 = 3;
const LOOKS_AFTER_RECOVERY: u32 = 5;
/// A single one may have repeated a packet needlessly.
const RECOVERIES_IF_FULL: usize = 2;

/// What one connection has carried lately. Each count is of the looks since something happened.
#[derive(Default)]
pub struct Silence {
    since_read: Option<u32>,
    /// Since the first write after the last read.
    unanswered: Option<u32>,
    /// Since the first read after the last write.
    answer_owed: Option<u32>,
    /// Since a lost packet was found to have got through.
    since_recovery: Option<u32>,
    losses: Losses,
    /// Whether TCP repeated a packet between the last two looks.
    has_just_lost: bool,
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

    fn note_losses(&mut self, losses: Losses) {
        // A packet that was repeated a look ago has either arrived or timed out by now.
        let has_recovered = self.has_just_lost && losses.timeouts_in_a_row == 0;
        self.since_recovery = if has_recovered { Some(0) } else { self.since_recovery.map(|it| it + 1) };
        self.has_just_lost = losses.repeated_packets != self.losses.repeated_packets;
        self.losses = losses;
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

/// Whether TCP gets nothing through on this connection, although the node's link is not full.
fn is_stuck(outbox: &Outbox, all: impl FnOnce() -> Vec<Arc<Outbox>>) -> bool {
    let has_recovered = |it: &&Arc<Outbox>| {
        it.silence.lock().since_recovery.is_some_and(|looks| looks < LOOKS_AFTER_RECOVERY)
    };
    let timeouts = outbox.silence.lock().losses.timeouts_in_a_row;
    timeouts >= TIMEOUTS_IF_STUCK && all().iter().filter(has_recovered).count() < RECOVERIES_IF_FULL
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
            let losses = Losses::of(&*stream.lock().socket());
            outbox.silence.lock().note_losses(losses);
            if is_cut_off
                || is_stuck(outbox, || self.outboxes.lock().values().cloned().collect())
                || unanswered >= patience && !outbox.silence.lock().may_lack_receipts
            {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// What TCP reports at each look, as repeated packets and timeouts in a row.
    type History = [(u32, u8); 3];
    const SOUND: History = [(0, 0); 3];
    const BLACK_HOLE: History = [(1, 0), (3, 2), (4, 3)];
    const LOSSY: History = [(2, 0), (5, 0), (9, 1)];

    fn connections<const N: usize>(histories: [History; N]) -> [Arc<Outbox>; N] {
        histories.map(|history| {
            let outbox = Arc::<Outbox>::default();
            for (repeated_packets, timeouts_in_a_row) in history {
                outbox.silence.lock().note_losses(Losses { repeated_packets, timeouts_in_a_row });
            }
            outbox
        })
    }

    fn stuck<const N: usize>(all: &[Arc<Outbox>; N]) -> [bool; N] {
        all.each_ref().map(|it| is_stuck(it, || all.to_vec()))
    }

    #[test]
    fn connections_that_lose_every_large_packet_are_stuck_although_they_bring_the_peers() {
        let all = connections([BLACK_HOLE; 4]);
        all.iter().for_each(|it| it.silence.lock().note_read(true));
        assert_eq!(stuck(&all), [true; 4]);
    }

    #[test]
    fn a_forgotten_connection_is_stuck_although_another_lane_works() {
        let all = connections([BLACK_HOLE, SOUND, LOSSY]);
        all[1].silence.lock().note_read(true);
        assert_eq!(stuck(&all), [true, false, false]);
    }

    #[test]
    fn no_connection_is_stuck_until_the_link_has_ceased_to_be_full() {
        let all = connections([BLACK_HOLE, LOSSY, LOSSY]);
        assert_eq!(stuck(&all), [false; 3]);
        for _ in 0..=LOOKS_AFTER_RECOVERY {
            all[1].silence.lock().note_losses(Losses { repeated_packets: 9, timeouts_in_a_row: 0 });
        }
        assert_eq!(stuck(&all), [true, false, false]);
    }
}

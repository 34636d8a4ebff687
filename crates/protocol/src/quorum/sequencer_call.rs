//! One request to a sequencer, and its reply. A caller that gets none reports the silence, so that another node can
//! take over.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use super::awaited::{AwaitedReply, ReplyState};
use super::context::Context;
use crate::types::trace::Delay;
use crate::types::{Instant, Sender};
use crate::wire::{Appointment, CallId, Message, Reply, StampQuery, View};

/// How much longer than usual a reply may take before it is overdue.
const MARGIN: Duration = Duration::from_millis(25);
/// No longer wait for a stamp counts as usual, so that a coordinator recovers its commit before the managers do.
pub(crate) const MAX_USUAL_TIMEOUTS: u32 = 4;
/// How often an overdue call looks whether the sequencer has been replaced.
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// How often a node reports a silent sequencer, however many of its calls are overdue.
const DOUBT_INTERVAL: Duration = Duration::from_millis(50);
/// For how long a node that cannot reach the sequencer does without stamps, before it tries again.
const AVOIDED_FOR: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct SequencerCall {
    pub sequencer: Sender,
    id: CallId,
    /// Its members are told if the sequencer stays silent.
    witnesses: Arc<View>,
    began: Instant,
    overdue_at: Instant,
    is_for_stamp: bool,
    /// By when a sequencer that has been relieved has to answer this call's ping.
    pong_due: Option<Instant>,
}

impl SequencerCall {
    pub fn send(
        cx: &mut Context,
        sequencer: Sender,
        witnesses: Arc<View>,
        message: impl FnOnce(CallId) -> Message,
    ) -> Self {
        let id = cx.io.new_call_id();
        let message = message(id);
        let is_for_stamp = matches!(message, Message::Stamp { .. });
        cx.io.send(sequencer.peer, message);
        let began = cx.io.now;
        // When the managers are behind, every stamp is late. Reports of silence and recoveries would all go to those same nodes.
        let usual = if is_for_stamp { cx.io.appointments.stamp_wait } else { Duration::ZERO };
        let usual = usual.min(cx.io.tuning.commit_timeout * MAX_USUAL_TIMEOUTS);
        let overdue_at = began + cx.peers.detector.timeout(began, sequencer.peer.id).max(usual) + MARGIN;
        Self { sequencer, id, witnesses, began, overdue_at, is_for_stamp, pong_due: None }
    }

    /// Pending while this node's calls to `sequencer` are overdue, and it is silent. They keep reporting that until they end.
    pub fn poll_doubt(cx: &mut Context, sequencer: Sender) -> Poll<()> {
        let (now, appointments) = (cx.io.now, &cx.io.appointments);
        let is_doubted = appointments.sequencer() == Some(sequencer)
            && appointments.doubted_at > appointments.heard_at.max(appointments.changed_at)
            && now - appointments.doubted_at < 2 * DOUBT_INTERVAL;
        if is_doubted { cx.io.sleep_until(now + LOOK_INTERVAL) } else { Poll::Ready(()) }
    }

    pub fn began(&self) -> Instant {
        self.began
    }

    /// Returns nothing if the sequencer declines, does not answer in time, or has been replaced and is silent.
    pub fn poll(&mut self, cx: &mut Context) -> Poll<Option<Reply>> {
        match cx.io.take_reply(self.id) {
            Some((from, Reply::NotServing)) => {
                self.report_wait(cx, ReplyState::Declined);
                if from != self.sequencer {
                    self.report_silence(cx);
                }
                return Poll::Ready(None);
            }
            Some((_, reply)) => {
                self.report_wait(cx, ReplyState::Arrived);
                self.note_wait(cx);
                return Poll::Ready(Some(reply));
            }
            None => {}
        }
        let is_deposed = cx.io.appointments.deposed == Some(self.sequencer);
        if !is_deposed && cx.io.sleep_until(self.overdue_at).is_pending() {
            return Poll::Pending;
        }
        let is_replaced = cx.io.appointments.sequencer() != Some(self.sequencer);
        let is_silent = if self.sequencer == cx.io.me {
            false
        } else if is_replaced {
            !cx.peers.detector.heard_within(cx.io.now, self.sequencer.peer.id, self.overdue_at - self.began)
        } else {
            cx.io.appointments.heard_at <= self.began
        };
        // A silent one is about to be replaced, and a new one has every node to connect to.
        let timeouts = if is_silent || cx.io.appointments.is_changing(cx.io.now) { 2 } else { 1 };
        // The managers' sync may wait behind another. A recovery would take twice as many.
        let syncs = cx.io.disk.sync_time() * 2;
        // It would be of no use to give up on it while the witnesses still wait.
        let patience = cx.io.appointments.best.filter(|_| is_silent).map(|best| best.patience());
        let grace = patience.unwrap_or_default().saturating_sub(Appointment::USUAL_PATIENCE);
        let has_timed_out =
            cx.io.now >= self.overdue_at + timeouts * cx.io.tuning.commit_timeout + syncs + grace;
        if has_timed_out && !is_replaced && is_silent {
            // Nobody has taken over, so the other nodes seem to hear it.
            cx.io.appointments.avoided_until = cx.io.now + AVOIDED_FOR;
            // This has it probed, in case it is this node that has stalled.
            cx.peers.detector.note_waiting(cx.io.now, self.sequencer.peer.id, self.began);
        }
        if has_timed_out && !is_silent {
            self.note_wait(cx);
        }
        // One that has only been relieved finishes its commits sooner than recoveries would.
        self.pong_due.take_if(|_| !is_silent);
        if is_deposed || has_timed_out || is_replaced && is_silent && self.has_missed_a_ping(cx) {
            self.report_wait(cx, ReplyState::Missing);
            return Poll::Ready(None);
        }
        // The longer its replies take, the longer the gaps between them may be.
        if cx.io.now - cx.io.appointments.heard_at >= MARGIN.max((self.overdue_at - self.began) / 2) {
            self.report_silence(cx);
        }
        cx.io.wake_at(cx.io.now + LOOK_INTERVAL);
        Poll::Pending
    }

    fn has_missed_a_ping(&mut self, cx: &mut Context) -> bool {
        let (now, Sender { peer, incarnation }) = (cx.io.now, self.sequencer);
        let ping = || {
            cx.io.send(peer, Message::StampQuery(StampQuery::ping(incarnation)));
            now + cx.peers.detector.timeout(now, peer.id)
        };
        now >= *self.pong_due.get_or_insert_with(ping)
    }

    fn note_wait(&self, cx: &mut Context) {
        if self.is_for_stamp {
            cx.io.appointments.note_stamp_wait(cx.io.now - self.began);
        }
    }

    fn report_silence(&self, cx: &mut Context) {
        let io = &mut cx.io;
        let is_another = self.sequencer != io.me && io.appointments.sequencer() == Some(self.sequencer);
        if is_another && io.now - io.appointments.doubted_at >= DOUBT_INTERVAL {
            io.appointments.doubted_at = io.now;
            // It may only be waiting for the managers, and must not then be done without.
            if io.appointments.heard_at <= self.began {
                io.send(
                    self.sequencer.peer,
                    Message::StampQuery(StampQuery::ping(self.sequencer.incarnation)),
                );
            }
            let me = io.me.peer.id;
            // A node that loses its own packets must not be able to replace the sequencer by itself.
            for witness in self.witnesses.peers().filter(|peer| peer.id != me) {
                io.send(witness, Message::SequencerSilent(self.sequencer.incarnation));
            }
        }
    }

    fn report_wait(&self, cx: &mut Context, state: ReplyState) {
        let peer = self.sequencer.peer;
        AwaitedReply { peer, asked_at: self.began, state, resend: None, if_held: Delay::PeerWorking }
            .report(cx);
    }
}

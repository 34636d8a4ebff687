//! Which messages may leave a packet for the liveness lane.

use super::message::Message;
use super::packet::Packet;
use super::reply::Reply;
use super::traits::Priority;

impl Packet {
    /// Moves its probes, heartbeats and other urgent messages, if it has any, into a packet of their own.
    pub fn split_off_liveness(&mut self) -> Option<Self> {
        if !self.messages.iter().any(shows_liveness) {
            return None;
        }
        let (messages, others) = std::mem::take(&mut self.messages).into_iter().partition(shows_liveness);
        let liveness = Self { messages, ..self.clone() };
        (self.messages, self.pulse.late_packets) = (others, 0);
        Some(liveness)
    }
}

fn shows_liveness(message: &Message) -> bool {
    match message {
        Message::Request { request, .. } => request.traits().priority == Priority::Urgent,
        // A group without a majority gets one back by these, so they must not be dropped with the requests that wait for it.
        Message::Reply { reply, .. } => {
            matches!(reply, Reply::PromisedView(_) | Reply::AcceptedView { .. } | Reply::SourceStatus(_))
        }
        _ => matches!(
            message,
            Message::Probe(_) | Message::ProbeReply(_) | Message::Heartbeats(_) | Message::Alerts(_)
        ),
    }
}

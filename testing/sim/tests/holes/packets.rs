//! Classes of packet that several schedules withhold.

use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::Envelope;
use torc_sim::script::carries_any;

/// Whether the packet can tell a node of a new view, or leads to an answer that does.
pub fn spreads_views(envelope: &Envelope) -> bool {
    carries_any(envelope, &[MessageKind::Views, MessageKind::Heartbeats, MessageKind::Lookup])
        || envelope.carries(RequestKind::PromiseView)
        || envelope.carries(ReplyKind::Moved)
}

/// Whether the packet can bring a write to a replica, in a commit or in a copy.
pub fn spreads_writes(envelope: &Envelope) -> bool {
    carries_any(envelope, &[RequestKind::Prepare, RequestKind::Decide]) || envelope.carries(ReplyKind::Chunk)
}

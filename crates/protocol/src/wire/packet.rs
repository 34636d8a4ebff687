//! What one node sends to another at the end of a turn.

use std::net::SocketAddr;
#[cfg(feature = "planted-bugs")]
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::gossip::{Health, Pulse};
use super::holds::Holds;
use super::message::{Message, MessageKind};
use super::repeats;
use super::reply::ReplyKind;
#[cfg(feature = "planted-bugs")]
use super::request::Request;
use super::request::RequestKind;
use super::sequencer::Appointment;
use crate::types::packing::Codec;
use crate::types::{Era, Instant, NodeId, RingConfig, Sender, Timestamp, Versioned, Versions, WIRE};

/// Room for more is made only as they are read.
const USUAL_MESSAGES: usize = 256;

/// The messages for one peer from one turn of a node. It may be lost, doubled or overtaken.
///
/// The fields that seldom change come first, since a connection leaves out the bytes with which its last packet began too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    /// Unknown to a node that has never reached its ring.
    pub(crate) ring_config: Option<RingConfig>,
    pub(crate) era: Era,
    pub(crate) from: Sender,
    pub(crate) is_from_gateway: bool,
    /// Unknown when the sender has only an address, such as a seed's. Otherwise a new node at an old address must
    /// ignore the packet.
    pub(crate) to: Option<NodeId>,
    /// The highest timestamp at which the sender knows that a client has compacted the ring.
    pub(crate) compacted_ts: Timestamp,
    /// Whom the sender takes to be the sequencer.
    pub(crate) appointment: Option<Appointment>,
    /// The sender gets so many packets that it uses relays. Answers should go back the way that this packet came.
    pub(crate) is_crowded: bool,
    /// The timestamps that the sender knows are to be kept readable.
    pub(crate) holds: Holds,
    pub(crate) health: Health,
    /// A reading of the sender's hybrid logical clock.
    pub(crate) clock: Timestamp,
    /// How far bursts of readings have put that ahead of the time.
    pub(crate) borrowed_micros: u16,
    /// How long before that reading the sender last knows some group to have had a majority.
    pub(crate) unserved_millis: Option<u64>,
    pub(crate) pulse: Pulse,
    pub(crate) messages: Vec<Message>,
}

impl Versioned for Packet {
    const VERSIONS: Versions = WIRE;

    /// The packet without its messages, their number, and then each by itself.
    fn encode(&self, _version: u8, out: &mut Vec<u8>) {
        let header = Self { holds: self.holds.clone(), messages: Vec::new(), ..*self };
        postcard::to_io(&(header, self.messages.len()), &mut *out).expect("packets are plain data");
        self.messages.iter().for_each(|message| message.encode(out));
    }

    fn decode(_version: u8, bytes: &[u8]) -> Option<Self> {
        let ((mut packet, count), mut rest) = postcard::take_from_bytes::<(Self, usize)>(bytes).ok()?;
        packet.messages.reserve_exact(count.min(USUAL_MESSAGES));
        for _ in 0..count {
            packet.messages.push(repeats::decode(&mut rest)?);
        }
        rest.is_empty().then_some(packet)
    }

    /// Shared pages and feeds carry unpacked values, and one node sends them to many.
    fn codec(&self) -> Option<Codec> {
        // Its value has been packed already, if that pays.
        if self.kinds().all(|kind| kind == Kind::Reply(ReplyKind::Newest)) {
            return None;
        }
        let has_text = |kind| matches!(kind, Kind::Reply(ReplyKind::SharedPage | ReplyKind::FeedBatch));
        Some(if self.kinds().any(has_text) { Codec::Zstd } else { Codec::Lz4 })
    }
}

impl Packet {
    /// The peer address that its sender gives out.
    pub fn return_address(&self) -> SocketAddr {
        self.from.peer.address
    }

    /// For a driver whose turns take time. Otherwise the receiver would count that time as the packet's lateness.
    pub fn note_departure(&mut self, now: Instant) {
        self.pulse.sent_at = now;
    }

    /// The timestamps at which it releases read locks. A replica hears a higher clock in the same packet, so tests could
    /// hardly tell a wrong one by its effects.
    #[cfg(feature = "planted-bugs")]
    pub fn releases(&self) -> impl Iterator<Item = Timestamp> {
        self.messages.iter().filter_map(|message| match message {
            Message::Request { request: Request::ReleaseReads { at, .. }, .. } => Some(*at),
            _ => None,
        })
    }

    /// Makes the sender's clock look as it did a while ago. Clocks follow each other so closely that
    /// timestamps seldom disagree with real time, which would hide from tests any reliance on that.
    #[cfg(feature = "planted-bugs")]
    pub fn backdate(&mut self, by: Duration) {
        self.clock = self.clock - by;
    }

    /// How many bytes it usually has in common with the last packet between the same nodes.
    #[cfg(feature = "invariants")]
    pub fn steady_bytes(&self) -> usize {
        let Self { ring_config, era, from, is_from_gateway, to, compacted_ts, appointment, .. } = self;
        crate::types::encoded_size(&(ring_config, era, from, is_from_gateway, to, compacted_ts, appointment))
    }

    /// Roughly the bytes of the messages inside.
    pub fn weight(&self) -> usize {
        self.messages.iter().map(Message::weight).sum()
    }

    /// The kind and the encoded size of each message inside. A relayed packet counts as its messages.
    #[cfg(feature = "planted-bugs")]
    pub fn sizes(&self) -> Vec<(Kind, usize)> {
        let mut sizes = Vec::with_capacity(self.messages.len());
        for (message, kind) in self.messages.iter().zip(self.kinds()) {
            match message {
                Message::Relay { packet, .. } | Message::Relayed(packet, _) => {
                    sizes.extend(Self::decode(packet[0], &packet[1..]).iter().flat_map(Self::sizes))
                }
                _ => {
                    let mut bytes = Vec::new();
                    message.encode(&mut bytes);
                    sizes.push((kind, bytes.len()))
                }
            }
        }
        sizes
    }

    /// The packets inside that are going round a broken link.
    #[cfg(feature = "planted-bugs")]
    pub fn detoured(&self) -> impl Iterator<Item = Self> {
        self.messages.iter().filter_map(|message| match message {
            Message::Relay { packet, detour: Some(_), .. } | Message::Relayed(packet, Some(_)) => {
                Self::decode(packet[0], &packet[1..])
            }
            _ => None,
        })
    }

    /// The kinds of the messages inside, for traces and scripted tests.
    pub fn kinds(&self) -> impl Iterator<Item = Kind> {
        self.messages.iter().map(|message| match message {
            Message::Request { request, .. } | Message::Forwarded { request, .. } => {
                Kind::Request(request.into())
            }
            Message::Reply { reply, .. } => Kind::Reply(reply.into()),
            other => Kind::Message(other.into()),
        })
    }
}

/// What a message is, without its contents. A request or a reply counts as the one that it wraps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// A message that is neither a request nor a reply.
    Message(MessageKind),
    Request(RequestKind),
    Reply(ReplyKind),
}

impl From<MessageKind> for Kind {
    fn from(kind: MessageKind) -> Self {
        Self::Message(kind)
    }
}

impl From<RequestKind> for Kind {
    fn from(kind: RequestKind) -> Self {
        Self::Request(kind)
    }
}

impl From<ReplyKind> for Kind {
    fn from(kind: ReplyKind) -> Self {
        Self::Reply(kind)
    }
}

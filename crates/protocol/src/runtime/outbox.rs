//! Gathers a turn's messages into one packet for each destination, and holds back those that must
//! not leave before a sync.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use super::{Disk, Output, SyncTicket};
use crate::identity::{NodeId, Peer};
use crate::message::{Message, Packet};

/// A packet is closed once it weighs this much.
const PACKET_WEIGHT: usize = 1 << 20;
/// With a hung disk, messages beyond this many are lost instead of held.
const MAX_HELD: usize = 1 << 18;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Lane {
    address: SocketAddr,
    node: Option<NodeId>,
    bulk: bool,
}

#[derive(Debug)]
pub(crate) struct Outbox {
    me: NodeId,
    loopback: VecDeque<Message>,
    ready: BTreeMap<Lane, Vec<Message>>,
    held: VecDeque<(SyncTicket, Peer, Message)>,
}

impl Outbox {
    pub fn new(me: NodeId) -> Self {
        Self { me, loopback: VecDeque::new(), ready: BTreeMap::new(), held: VecDeque::new() }
    }

    pub fn push(&mut self, to: Peer, message: Message) {
        if to.id == self.me {
            self.loopback.push_back(message);
        } else {
            let lane = Lane { address: to.address, node: Some(to.id), bulk: message.is_bulk() };
            self.ready.entry(lane).or_default().push(message);
        }
    }

    /// Sends to whichever node is at `address`.
    pub fn knock(&mut self, address: SocketAddr, message: Message) {
        self.ready.entry(Lane { address, node: None, bulk: false }).or_default().push(message);
    }

    pub fn hold(&mut self, until: SyncTicket, to: Peer, message: Message) {
        if self.held.len() < MAX_HELD {
            self.held.push_back((until, to, message));
        }
    }

    pub fn release(&mut self, disk: &Disk) {
        while let Some((_, to, message)) = self.held.pop_front_if(|(ticket, ..)| disk.is_synced(*ticket)) {
            self.push(to, message);
        }
    }

    pub fn has_loopback(&self) -> bool {
        !self.loopback.is_empty()
    }

    pub fn next_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    /// `blank` is a packet from this node that still lacks its addressee and its messages.
    pub fn flush(&mut self, blank: &Packet, outputs: &mut Vec<Output>) {
        while let Some((lane, mut messages)) = self.ready.pop_first() {
            while !messages.is_empty() {
                let mut weight = 0;
                let filled = messages.iter().position(|message| {
                    weight += message.weight();
                    weight >= PACKET_WEIGHT
                });
                let rest = messages.split_off(filled.map_or(messages.len(), |last| last + 1));
                let packet = Packet { to: lane.node, messages, ..blank.clone() };
                outputs.push(Output::Send { to: lane.address, packet, bulk: lane.bulk });
                messages = rest;
            }
        }
    }
}

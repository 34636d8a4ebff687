//! Gathers a turn's messages into one packet for each destination. It holds back those that must not
//! leave before a sync, and lets those that are in no hurry wait for a packet that is going anyway.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use super::{Disk, Output, SyncTicket};
use crate::identity::{NodeId, Peer};
use crate::message::{Message, Packet};
use crate::time::Instant;

/// A packet is closed once it weighs this much.
const PACKET_WEIGHT: usize = 1 << 20;
/// With a hung disk, messages beyond this many are lost instead of held.
const MAX_HELD: usize = 1 << 18;
const LONGEST_WAIT: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Haste {
    Now,
    Unhurried,
}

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
    held: VecDeque<(SyncTicket, Haste, Peer, Message)>,
    unhurried: BTreeMap<Lane, Vec<Message>>,
    pub unhurried_due: Instant,
}

impl Outbox {
    pub fn new(me: NodeId) -> Self {
        let (loopback, ready, held, unhurried) = Default::default();
        Self { me, loopback, ready, held, unhurried, unhurried_due: Instant::NEVER }
    }

    pub(super) fn push(&mut self, haste: Haste, to: Peer, message: Message) {
        let lane = Lane { address: to.address, node: Some(to.id), bulk: message.is_bulk() };
        match haste {
            _ if to.id == self.me => self.loopback.push_back(message),
            Haste::Now => self.ready.entry(lane).or_default().push(message),
            Haste::Unhurried => self.unhurried.entry(lane).or_default().push(message),
        }
    }

    /// Sends to whichever node is at `address`.
    pub fn knock(&mut self, address: SocketAddr, message: Message) {
        self.ready.entry(Lane { address, node: None, bulk: false }).or_default().push(message);
    }

    pub(super) fn hold(&mut self, until: SyncTicket, haste: Haste, to: Peer, message: Message) {
        if self.held.len() < MAX_HELD {
            self.held.push_back((until, haste, to, message));
        }
    }

    pub fn release(&mut self, disk: &Disk) {
        while let Some((_, haste, to, message)) =
            self.held.pop_front_if(|(ticket, ..)| disk.is_synced(*ticket))
        {
            self.push(haste, to, message);
        }
    }

    pub fn next_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    /// `blank` is a packet from this node that still lacks its addressee and its messages.
    pub fn flush(&mut self, now: Instant, blank: &Packet, outputs: &mut Vec<Output>) {
        let is_due = self.unhurried_due <= now;
        while let Some((lane, mut messages)) =
            self.ready.pop_first().or_else(|| is_due.then(|| self.unhurried.pop_first())?)
        {
            messages.extend(self.unhurried.remove(&lane).into_iter().flatten());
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
        self.unhurried_due = if self.unhurried.is_empty() {
            Instant::NEVER
        } else {
            self.unhurried_due.min(now + LONGEST_WAIT)
        };
    }
}

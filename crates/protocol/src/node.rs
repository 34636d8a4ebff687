//! One node, as a state machine that a driver feeds.
#![allow(unused_variables, dead_code)]

use std::net::SocketAddr;
use std::time::Duration;

use crate::api::{Answer, Refusal, Transaction};
use crate::config::Config;
use crate::events::Events;
use crate::identity::NodeId;
use crate::message::Packet;
use crate::report::Report;
use crate::store::Store;
use crate::time::{Instant, Timestamp};

/// Chosen by the driver, to match answers to requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Stands for every write so far. Tickets rise, and a later one covers all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncTicket(pub(crate) u64);

#[derive(Debug)]
pub enum Output {
    /// Bulk packets are large and in no hurry, so they should not queue in front of others.
    Send { to: SocketAddr, packet: Packet, bulk: bool },
    /// Every request gets exactly one, by its timeout at the latest.
    Answer { request: RequestId, result: Result<Answer, Refusal> },
    /// Make the store durable, then call [`Node::synced`].
    Sync(SyncTicket),
    Stop(Stop),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// After [`Node::leave`]: others hold everything that this node held.
    HandedOver,
    /// After [`Node::leave`]: nobody could take some of its segments, so its disk is still needed.
    NobodyToTakeOver,
    /// This seed belongs to another ring than the node's disk does.
    ForeignRing(SocketAddr),
}

/// A driver calls any number of the input methods, then [`Node::take_outputs`], then sleeps until
/// more input arrives or [`Node::next_wake`] is reached.
pub struct Node {
    events: Events,
}

impl Node {
    /// `seed` must differ on every start: ids are drawn from it.
    pub fn start(config: Config, store: Box<dyn Store>, seed: u64, now: Instant, wall: Timestamp) -> Self {
        Self { events: Events::default() }
    }

    pub fn receive(&mut self, now: Instant, packet: Packet) {}

    pub fn submit(&mut self, now: Instant, request: RequestId, transaction: Transaction, timeout: Duration) {}

    pub fn synced(&mut self, now: Instant, ticket: SyncTicket) {}

    /// Begins handing over every segment; ends in [`Output::Stop`].
    pub fn leave(&mut self, now: Instant) {}

    /// An operator's word that these disks are gone for good, so segments need not wait for them.
    pub fn declare_lost(&mut self, now: Instant, lost: Vec<NodeId>) {}

    /// Runs whatever is due, and appends what the driver must do.
    pub fn take_outputs(&mut self, now: Instant, outputs: &mut Vec<Output>) {}

    pub fn next_wake(&self) -> Instant {
        Instant(u64::MAX)
    }

    pub fn report(&self) -> Report {
        unreachable!()
    }

    pub fn events(&self) -> &Events {
        &self.events
    }
}

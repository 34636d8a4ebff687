//! The other runs of this node: those that came before, and one that a copy of its disk may have started elsewhere.
//!
//! No answer depends on any of this. Two runs of one disk are safe, since each must catch up whenever it takes a
//! seat from the other. But they would go on taking it for ever, so a run first asks at the address of the one that
//! is seated, and stops if that answers. Two runs of a spare, which no view names, hear of each other through gossip.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use super::{Identity, Node};
use crate::config::Bug;
use crate::message::{Message, Packet};
use crate::runtime::{Disk, Output, Stop};
use crate::store::{Change, Table};
use crate::time::Instant;

const STARTS_KEY: &[u8] = b"starts";
/// After so many short runs in a row, a node is more trouble to its groups than it is worth.
const SHORT_RUNS: u32 = 3;
/// In multiples of `Tuning::steady_after`: how long a restart counts as recent. No copy should take longer.
const RECENT_FOR: u32 = 30;
/// In probe intervals. After a node has moved, nobody answers at its old address, and the asking has to end.
const RUMOUR_LIFETIME: u32 = 10;

#[derive(Debug)]
pub(super) struct Restarts {
    /// How often the node has started since it last ran for `Tuning::steady_after`.
    starts: u32,
    started_at: Instant,
}

impl Restarts {
    pub fn count_this_start(disk: &mut Disk, identity: &Identity, now: Instant) -> Self {
        let mut starts = 0;
        // A disk that belongs to no ring stays blank.
        if identity.charter.is_some() {
            starts = disk.load(Table::Meta, STARTS_KEY).unwrap_or(0u32).saturating_add(1);
            disk.write(vec![Change::put(Table::Meta, STARTS_KEY, &starts)]);
        }
        Self { starts, started_at: now }
    }

    pub fn are_frequent(&self) -> bool {
        self.starts > SHORT_RUNS
    }
}

/// Keeps two runs from stopping each other, however late their packets are. A run stops only on the answer to a question
/// that it asked after it last answered one. For both to stop, each would have had to ask after the other did.
#[derive(Debug, Default)]
pub(super) struct Rivalry {
    answered_at: Instant,
    has_yielded: bool,
}

impl Node {
    pub(super) fn note_steady_run(&mut self) {
        let Self { cx, restarts, ring, .. } = self;
        if restarts.starts > 0 && cx.now - restarts.started_at >= cx.tuning.steady_after {
            restarts.starts = 0;
            cx.disk.write(vec![Change::put(Table::Meta, STARTS_KEY, &restarts.starts)]);
            cx.disk.sync_soon(cx.now);
            ring.update_card(cx, |card| card.keeps_restarting = false);
        }
        if ring.card.has_restarted_lately
            && cx.now - restarts.started_at >= cx.tuning.steady_after * RECENT_FOR
        {
            ring.update_card(cx, |card| card.has_restarted_lately = false);
        }
    }

    pub(super) fn ask_after_other_runs(&mut self) {
        if self.cx.planted(Bug::IgnoreOtherRuns) {
            return;
        }
        for address in self.addresses_of_other_runs() {
            self.cx.outbox.knock(address, Message::AreYouRunning { asked_at: self.cx.now });
        }
    }

    pub(super) fn on_packet_from_own_disk(&mut self, packet: &Packet) {
        let (me, other) = (self.cx.me, packet.from);
        let is_asking_there = self.addresses_of_other_runs().contains(&other.peer.address);
        for message in &packet.messages {
            match *message {
                _ if self.rivalry.has_yielded => {}
                // If each asks the other, only one answers, so that the other's question stays good.
                Message::AreYouRunning { .. } if is_asking_there && other.incarnation > me.incarnation => {}
                Message::AreYouRunning { asked_at } if other.incarnation != me.incarnation => {
                    self.rivalry.answered_at = self.cx.now;
                    let answer = Message::StillRunning { asker: other.incarnation, asked_at };
                    self.cx.outbox.knock(other.peer.address, answer);
                }
                Message::StillRunning { asker, asked_at }
                    if is_asking_there && asker == me.incarnation && asked_at > self.rivalry.answered_at =>
                {
                    self.rivalry.has_yielded = true;
                    self.notices.push(Output::Stop(Stop::AnotherRun(other.peer.address)));
                }
                _ => {}
            }
        }
    }

    /// Where the newest views seat this node, other than here, and where it is rumoured to run. A run that has a
    /// seat ignores rumours, so that it is the other that asks, and stops.
    fn addresses_of_other_runs(&self) -> BTreeSet<SocketAddr> {
        let me = self.cx.me.peer;
        let seats = self.local.holdings.iter().filter_map(|holding| holding.view.member(me.id));
        let mut addresses: BTreeSet<_> = seats.map(|seat| seat.peer.address).collect();
        let is_seated_here = addresses.remove(&me.address);
        if let Some((address, heard_at)) = self.ring.rumoured_at
            && !is_seated_here
            && self.cx.now - heard_at < self.cx.tuning.probe_interval * RUMOUR_LIFETIME
        {
            addresses.insert(address);
        }
        addresses
    }
}

//! The other runs of this node: those that came before, and one that a copy of its disk may have started elsewhere.
//!
//! No answer depends on any of this. Two runs of one disk are safe, since each must catch up whenever it takes a
//! seat from the other. But they would go on taking it for ever, so a run first asks at the address of the one that
//! is seated, and stops if that answers. Two runs of a spare, which no view names, hear of each other through gossip.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use super::restarts::STARTS_KEY;
use super::state_machine::Node;
use crate::io::{Output, Stop};
use crate::types::{Bug, Change, Table};
use crate::wire::{Message, Packet};

/// In multiples of `Tuning::steady_after`: how long a restart counts as recent. No copy should take longer.
const RECENT_FOR: u32 = 30;
/// In probe intervals: how long gossip about another run is followed up.
/// After a node has moved, nobody answers at its old address, and the asking has to end.
const GOSSIP_LIFETIME: u32 = 10;

impl Node {
    pub(super) fn note_steady_run(&mut self) {
        let Self { cx, restarts, ring, .. } = self;
        if restarts.starts > 0 && cx.io.now - restarts.started_at >= cx.io.tuning.steady_after {
            restarts.starts = 0;
            cx.io.disk.write(vec![Change::put(Table::Meta, STARTS_KEY, &restarts.starts)]);
            cx.io.disk.sync_soon(cx.io.now);
            ring.update_descriptor(&mut cx.io, |descriptor| descriptor.keeps_restarting = false);
        }
        if ring.descriptor.has_restarted_lately
            && cx.io.now - restarts.started_at >= cx.io.tuning.steady_after * RECENT_FOR
        {
            ring.update_descriptor(&mut cx.io, |descriptor| descriptor.has_restarted_lately = false);
        }
    }

    pub(super) fn ask_after_other_runs(&mut self) {
        if self.cx.io.planted(Bug::IgnoreOtherRuns) {
            return;
        }
        for address in self.addresses_of_other_runs() {
            self.cx.io.outbox.send_to_address(address, Message::AskTwinRunning { asked_at: self.cx.io.now });
        }
    }

    pub(super) fn on_packet_from_own_disk(&mut self, packet: &Packet) {
        let (me, other) = (self.cx.io.me, packet.from);
        let is_asking_there = self.addresses_of_other_runs().contains(&other.peer.address);
        for message in &packet.messages {
            match *message {
                _ if self.duplicate_check.has_yielded => {}
                // If each asks the other, only one answers, so that the other's question stays good.
                Message::AskTwinRunning { .. } if is_asking_there && other.incarnation > me.incarnation => {}
                Message::AskTwinRunning { asked_at } if other.incarnation != me.incarnation => {
                    self.duplicate_check.answered_at = self.cx.io.now;
                    let answer = Message::TwinRunning { asker: other.incarnation, asked_at };
                    self.cx.io.outbox.send_to_address(other.peer.address, answer);
                }
                Message::TwinRunning { asker, asked_at }
                    if is_asking_there
                        && asker == me.incarnation
                        && asked_at > self.duplicate_check.answered_at =>
                {
                    self.duplicate_check.has_yielded = true;
                    self.notices.push(Output::Stop(Stop::AnotherRun(other.peer.address)));
                }
                _ => {}
            }
        }
    }

    /// Where the newest views seat this node, other than here, and where gossip says that it runs. A run that has a
    /// seat ignores the gossip, so that it is the other that asks, and stops.
    fn addresses_of_other_runs(&self) -> BTreeSet<SocketAddr> {
        let me = self.cx.io.me.peer;
        let seats = self.server.replicas.iter().filter_map(|replica| replica.view.member(me.id));
        let mut addresses: BTreeSet<_> = seats.map(|seat| seat.peer.address).collect();
        let is_seated_here = addresses.remove(&me.address);
        if let Some((address, heard_at)) = self.ring.rumoured_at
            && !is_seated_here
            && self.cx.io.now - heard_at < self.cx.io.tuning.probe_interval * GOSSIP_LIFETIME
        {
            addresses.insert(address);
        }
        addresses
    }
}

//! This node as the witness of others: it remembers the latest milestone of each.
//!
//! A row is kept for good. A witness without one confirms any disk, and it is the nodes that are long gone that come back.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use super::state_machine::Node;
use crate::io::Urgency;
use crate::types::{Change, Direction, Peer, Sender, Table, decode};
use crate::wire::{Message, Milestone, ViewRef};

const PREFIX: &[u8] = b"witnessed/";
const PREFIX_END: &[u8] = b"witnessed0";

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Witnessed {
    peer: Peer,
    milestone: Milestone,
}

impl Node {
    pub(super) fn on_milestone(&mut self, from: Sender, latest: Milestone, seen: Option<Milestone>) {
        let io = &mut self.cx.io;
        let key = [PREFIX, &from.peer.id.0.to_be_bytes()].concat();
        let row: Option<Witnessed> = io.disk.load(Table::Meta, &key);
        let held = row.as_ref().map(|row| row.milestone).filter(|&held| !latest.replaces(held, seen));
        let milestone = held.unwrap_or(latest);
        let answer = Message::Witnessed { asker: from.incarnation, held: milestone };
        if row.is_some_and(|row| row.milestone == milestone && row.peer == from.peer) {
            // The asker may have just started, and be waiting for this.
            io.send_after(self.witnessed, from.peer, answer);
        } else {
            self.witnessed =
                io.disk.write(vec![Change::put(Table::Meta, key, &Witnessed { peer: from.peer, milestone })]);
            io.send_synced_soon(Urgency::Unhurried, from.peer, answer);
        }
        if self.ticks_since_leave > 0 {
            io.send_synced_soon(Urgency::Unhurried, from.peer, Message::Resignation);
        }
    }

    /// A view that is only in the cache is kept back. All its members may be lost, and the asker's copy the last one.
    pub(super) fn on_about_to_recover(&mut self, from: Peer, theirs: &[ViewRef]) {
        let io = &mut self.cx.io;
        let mut later = Vec::new();
        for ViewRef { key, epoch } in theirs {
            let seat = self.server.replicas.seat_at(io, key).filter(|(seat, _)| seat.view.epoch > *epoch);
            later.extend(seat.map(|(seat, _)| seat.view.clone()));
        }
        if !later.is_empty() {
            io.send(from, Message::Views(later));
        }
    }

    /// Before it leaves for good. Otherwise the others would wait for it, if they lost power in the next seconds.
    pub(super) fn resign_as_witness(&mut self) {
        let mut peers = Vec::new();
        let store = self.cx.io.disk.store();
        store.scan(Table::Meta, PREFIX, Some(PREFIX_END), Direction::Ascending, &mut |_, row| {
            peers.push(decode::<Witnessed>(row).peer);
            ControlFlow::Continue(())
        });
        peers.into_iter().for_each(|peer| self.cx.io.send(peer, Message::Resignation));
    }
}

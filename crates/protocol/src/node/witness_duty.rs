//! This node as the witness of others: it remembers the latest milestone of each.
//!
//! A row is kept for good. A witness without one confirms any disk, and it is the nodes that are long gone that come back.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use super::acceptances::obstacle_to;
use super::state_machine::Node;
use super::witnesses::locate;
use crate::io::Urgency;
use crate::types::{Change, Direction, KeyRange, NodeId, Peer, Sender, Table, decode};
use crate::wire::{Epoch, Message, Milestone, Trail};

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
        let row: Option<Witnessed> = io.disk.load(Table::Meta, &key_of(from.peer.id));
        let held = row.as_ref().map(|row| row.milestone).filter(|&held| !latest.replaces(held, seen));
        let milestone = held.unwrap_or(latest);
        let answer = Message::WitnessAck { asker: from.incarnation, held: milestone };
        // An asker that has just started waits to hear that there is no objection. It need not wait for this disk too,
        // and goes on telling its milestone until the second answer has come.
        if let Some(Witnessed { milestone: earlier, .. }) = row
            && latest.run != from.incarnation
            && latest.replaces(earlier, None)
        {
            io.send(from.peer, Message::WitnessAck { asker: from.incarnation, held: earlier });
        }
        if row.is_some_and(|row| row.milestone == milestone && row.peer == from.peer) {
            // The asker may have just started, and be waiting for this.
            let write = self.witnessed.get(&from.peer.id).copied().unwrap_or(self.started);
            io.send_after(write, from.peer, answer);
        } else {
            self.remember(Witnessed { peer: from.peer, milestone });
            self.cx.io.send_synced_soon(Urgency::Unhurried, from.peer, answer);
        }
        if self.ticks_since_leave > 0 {
            self.cx.io.send_synced_soon(Urgency::Unhurried, from.peer, Message::WitnessResignation);
        }
    }

    /// The witnesses are probed, so that the asker, which repeats this, soon hears of those that are dead.
    pub(super) fn pass_on_milestone(&mut self, of: Peer, trail: Trail, to: Vec<Peer>) {
        let Self { cx, ring, .. } = self;
        let mut witnesses = Vec::new();
        for witness in to {
            let witness = locate(cx, ring, witness);
            ring.watch(witness);
            cx.io.send(witness, Message::WitnessPassedOnMilestone { of, trail: trail.clone() });
            witnesses.extend(obstacle_to(cx, witness.id).map(|obstacle| (witness.id, obstacle)));
        }
        cx.io.send(of, Message::WitnessesOutOfReach { latest: trail.latest, witnesses });
    }

    pub(super) fn on_passed_on_milestone(&mut self, via: Peer, of: Peer, trail: &Trail) {
        let io = &mut self.cx.io;
        let row: Option<Witnessed> = io.disk.load(Table::Meta, &key_of(of.id));
        let to = Sender { peer: of, incarnation: trail.latest.run };
        if let Some(held) = row.map(|row| row.milestone).filter(|&held| !trail.replaces(held)) {
            let write = self.witnessed.get(&of.id).copied().unwrap_or(self.started);
            io.send_after(write, via, Message::WitnessPassBackAck { to, held });
        } else {
            self.remember(Witnessed { peer: of, milestone: trail.latest });
            let answer = Message::WitnessPassBackAck { to, held: trail.latest };
            self.cx.io.send_synced_soon(Urgency::Unhurried, via, answer);
        }
    }

    fn remember(&mut self, row: Witnessed) {
        let disk = &mut self.cx.io.disk;
        self.witnessed.retain(|_, write| !disk.is_synced(*write));
        self.witnessed
            .insert(row.peer.id, disk.write(vec![Change::put(Table::Meta, key_of(row.peer.id), &row)]));
    }

    /// A view that is only in the cache is kept back. All its members may be lost, and the asker's copy the last one.
    pub(super) fn on_ask_later_views(&mut self, from: Peer, theirs: &[(KeyRange, Epoch)]) {
        let io = &mut self.cx.io;
        let mut later = Vec::new();
        for (range, epoch) in theirs {
            let views = self.server.replicas.overlapping(range).map(|replica| &replica.view);
            later.extend(
                views.filter(|view| view.epoch > *epoch && view.arc_of(io.me.peer.id).is_some()).cloned(),
            );
        }
        if !later.is_empty() {
            io.send(from, Message::Views(later));
        }
    }

    pub(super) fn on_silent_witnesses(&mut self, from: Peer, mut nodes: Vec<NodeId>) {
        nodes.retain(|&node| self.resignations.includes(node));
        if !nodes.is_empty() {
            self.cx.io.send(from, Message::ResignedWitnesses(nodes));
        }
    }

    /// The nodes for which it keeps a milestone.
    pub fn witnessed_nodes(&self) -> Vec<Peer> {
        self.witnessed_milestones().into_iter().map(|(peer, _)| peer).collect()
    }

    pub(super) fn witnessed_milestones(&self) -> Vec<(Peer, Milestone)> {
        let mut rows = Vec::new();
        let store = self.cx.io.disk.store();
        store.scan(Table::Meta, PREFIX, Some(PREFIX_END), Direction::Ascending, &mut |_, row| {
            let Witnessed { peer, milestone } = decode(row);
            rows.push((peer, milestone));
            ControlFlow::Continue(())
        });
        rows
    }

    /// Before it leaves for good. Otherwise the others would wait for it, if they lost power in the next seconds.
    pub(super) fn resign_as_witness(&mut self) {
        // Its other contacts are told too, so that they can pass it on.
        let mut peers = BTreeSet::from_iter(self.ring.contacts.live(&self.cx).iter().map(|it| it.peer));
        let witnessed = self.witnessed_nodes();
        let members = self.resignation_acks.members_to_ask(&mut self.cx, &witnessed);
        peers.extend(members.into_iter().map(|peer| locate(&self.cx, &self.ring, peer)));
        peers.extend(witnessed);
        peers.into_iter().for_each(|peer| self.cx.io.send(peer, Message::WitnessResignation));
    }

    pub(super) fn is_resignation_acknowledged(&self) -> bool {
        let group_size = self.identity.ring_config.map_or(0, |ring_config| ring_config.replicas.into());
        self.resignation_acks.is_granted(&self.witnessed_nodes(), group_size)
    }
}

pub(super) fn deletion_of_milestones() -> Change {
    Change::DeleteRange { table: Table::Meta, start: PREFIX.to_vec(), end: Some(PREFIX_END.to_vec()) }
}

fn key_of(node: NodeId) -> Vec<u8> {
    [PREFIX, &node.0.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;
    use crate::types::Incarnation;

    #[test]
    fn a_row_is_small() {
        let peer = Peer { id: NodeId(u64::MAX), address: (Ipv6Addr::LOCALHOST, u16::MAX).into() };
        let row = Witnessed { peer, milestone: Milestone { run: Incarnation(u64::MAX), count: u64::MAX } };
        let Change::Put { key, value, .. } = Change::put(Table::Meta, key_of(peer.id), &row) else {
            unreachable!()
        };
        let bytes = key.len() + value.len();
        assert!(bytes <= 72, "{bytes} bytes");
    }
}

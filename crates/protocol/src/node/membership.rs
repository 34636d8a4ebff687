//! Which node this disk is, and which ring it belongs to.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Node;
use crate::identity::{Charter, NodeId, RingId};
use crate::message::{Message, Packet};
use crate::runtime::{Disk, Stop, SyncTicket};
use crate::segment::View;
use crate::store::{Change, Table};
use crate::upkeep::first_view;

const KEY: &[u8] = b"identity";

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Founding {
    NotByUs,
    /// This node drew the charter, and is waiting for enough others.
    Gathering,
    Proclaimed(Arc<View>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Identity {
    pub id: NodeId,
    pub charter: Option<Charter>,
    founding: Founding,
    /// Passed on by gossip, to keep a founder with a rolled-back disk from founding again.
    pub is_founded: bool,
    /// The write that gave it its charter.
    #[serde(skip)]
    enrolled: SyncTicket,
}

impl Identity {
    pub fn load_or_create(disk: &mut Disk, rng: &mut fastrand::Rng, found_with_replicas: Option<u8>) -> Self {
        let fresh = Self {
            id: NodeId(rng.u64(..)),
            charter: None,
            founding: Founding::NotByUs,
            is_founded: false,
            enrolled: SyncTicket::default(),
        };
        let mut identity = disk.load(Table::Meta, KEY).unwrap_or(fresh);
        if let (None, Some(replicas)) = (identity.charter, found_with_replicas) {
            (identity.charter, identity.founding) =
                (Some(Charter { ring: RingId(rng.u64(..)), replicas }), Founding::Gathering);
            identity.save(disk);
        }
        identity
    }

    /// Whether the ring has no first view yet, and only this disk can give it one.
    pub fn owes_founding(&self) -> bool {
        !self.is_founded && !matches!(self.founding, Founding::NotByUs)
    }

    pub fn is_enrolled(&self, disk: &Disk) -> bool {
        self.charter.is_some() && disk.is_synced(self.enrolled)
    }

    fn save(&self, disk: &mut Disk) -> SyncTicket {
        disk.write(vec![Change::put(Table::Meta, KEY, self)])
    }
}

impl Node {
    /// Whether a packet is for this node and from its ring. A new node takes its ring from the
    /// first that answers its knock.
    pub(super) fn is_welcome(&mut self, packet: &Packet) -> bool {
        let cx = &mut self.cx;
        if packet.to.is_some_and(|to| to != cx.me.peer.id) || packet.from.peer.id == cx.me.peer.id {
            return false;
        }
        let address: SocketAddr = packet.from.peer.address;
        let only_probes = packet.messages.iter().all(|message| matches!(message, Message::Probe(_)));
        match (self.identity.charter, packet.charter) {
            (Some(ours), Some(theirs)) if ours == theirs => {
                if self.unconfirmed_seeds.contains(&address) {
                    self.unconfirmed_seeds.clear();
                }
                true
            }
            (Some(_), Some(_)) => {
                if only_probes {
                    cx.send(packet.from.peer, Message::ForeignRing);
                } else if self.unconfirmed_seeds.contains(&address) {
                    self.stop = Some(Stop::ForeignRing(address));
                }
                false
            }
            (Some(_), None) => only_probes,
            (None, Some(charter)) if packet.to.is_some() && matches!(charter.replicas, 3 | 5 | 7) => {
                self.identity.charter = Some(charter);
                self.identity.enrolled = self.identity.save(&mut cx.disk);
                cx.disk.sync_by(cx.now);
                self.unconfirmed_seeds.clear();
                true
            }
            (None, _) => false,
        }
    }

    pub(super) fn tend_founding(&mut self) {
        let Self { cx, identity, ring, .. } = self;
        let has_view = self.local.holdings.iter().next().is_some();
        if !identity.is_founded && (has_view || ring.contacts.all().any(|card| card.is_founded)) {
            identity.is_founded = true;
            identity.save(&mut cx.disk);
            ring.update_card(cx, |card| card.is_founded = true);
        }
        if let (Founding::Gathering, false, Some(charter)) =
            (&identity.founding, identity.is_founded, identity.charter)
            && let Some(view) = first_view(cx, ring, charter.replicas.into())
        {
            identity.founding = Founding::Proclaimed(Arc::new(view));
            identity.save(&mut cx.disk);
        }
        // Not even this node may act on the view before it is on disk, or a crash could lead to two.
        if let Founding::Proclaimed(view) = &identity.founding
            && !has_view
        {
            view.peers().for_each(|peer| cx.send_synced(peer, Message::Views(vec![view.clone()])));
        }
    }
}

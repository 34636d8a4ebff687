//! Which node this disk is, and which ring it belongs to.
//!
//! A ring gets its id in the same write as its first view, and no two runs give the same id. So nodes of one ring hold only
//! views that descend from one first view, even if the founder's disk is rolled back.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Node;
use crate::events::Event;
use crate::identity::{Charter, Gathering, NodeId, RingId};
use crate::keys::KeyRange;
use crate::message::{Message, Packet};
use crate::runtime::{Disk, Output, Stop, SyncTicket};
use crate::segment::{Holding, View};
use crate::store::{Change, Table};
use crate::time::Instant;
use crate::upkeep::{first_view, view_anew};

const KEY: &[u8] = b"identity";

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Founding {
    NotByUs,
    /// This node drew the charter, and is waiting for enough others.
    Gathering,
    Proclaimed(Arc<View>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: NodeId,
    pub charter: Option<Charter>,
    founding: Founding,
    /// The write that gave it its charter.
    #[serde(skip)]
    enrolled: SyncTicket,
    /// The write with which it founded the ring.
    #[serde(skip)]
    proclaimed: SyncTicket,
}

impl Identity {
    pub fn load_or_create(disk: &mut Disk, rng: &mut fastrand::Rng, found_with_replicas: Option<u8>) -> Self {
        let fresh = Self {
            id: NodeId(rng.u64(..)),
            charter: None,
            founding: Founding::NotByUs,
            enrolled: SyncTicket::default(),
            proclaimed: SyncTicket::default(),
        };
        let mut identity = disk.load(Table::Meta, KEY).unwrap_or(fresh);
        if let (None, Some(replicas)) = (identity.charter, found_with_replicas) {
            identity.charter = Some(Charter { gathering: Gathering(rng.u64(..)), ring: None, replicas });
            identity.founding = Founding::Gathering;
            identity.save(disk);
        }
        identity
    }

    /// Keeps back a ring's id that a crash could still undo: whoever took it would wait for its first view for ever.
    pub fn public_charter(&self, disk: &Disk) -> Option<Charter> {
        let is_lasting = disk.is_synced(self.proclaimed);
        self.charter.map(|charter| Charter { ring: charter.ring.filter(|_| is_lasting), ..charter })
    }

    pub fn is_enrolled(&self, disk: &Disk) -> bool {
        self.charter.is_some() && disk.is_synced(self.enrolled)
    }

    fn save(&self, disk: &mut Disk) -> SyncTicket {
        disk.write(vec![Change::put(Table::Meta, KEY, self)])
    }
}

impl Node {
    /// Whether a packet is for this node and from its ring. A new node takes its charter from the
    /// first that answers its knock, and the ring's id from the first of that gathering who knows one.
    pub(super) fn is_welcome(&mut self, packet: &Packet) -> bool {
        let cx = &mut self.cx;
        if packet.to.is_some_and(|to| to != cx.me.peer.id) {
            return false;
        }
        let address: SocketAddr = packet.from.peer.address;
        let only_probes = packet.messages.iter().all(|message| matches!(message, Message::Probe(_)));
        match (self.identity.charter, packet.charter) {
            (Some(ours), Some(theirs)) if ours.agrees_with(theirs) => {
                if self.unconfirmed_seeds.contains(&address) {
                    self.unconfirmed_seeds.clear();
                }
                if ours.ring.is_none() && theirs.ring.is_some() {
                    (self.identity.charter, self.identity.founding) = (Some(theirs), Founding::NotByUs);
                    self.identity.save(&mut cx.disk);
                }
                // A sender that knows no ring's id has no view to speak of.
                true
            }
            (Some(_), Some(_)) => {
                if only_probes {
                    cx.send(packet.from.peer, Message::ForeignRing);
                } else if self.unconfirmed_seeds.contains(&address) {
                    self.notices.push(Output::Stop(Stop::ForeignRing(address)));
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

    /// An operator's word that every replica of these keys is gone for good, so they may begin again, empty, on
    /// some of the `survivors`.
    ///
    /// Does nothing if this node has a seat there, so it can be repeated. The others hear of the view through
    /// the standings, which wait until it is on this disk.
    pub fn found_anew(&mut self, now: Instant, range: KeyRange, survivors: &[NodeId]) {
        self.cx.now = now;
        let is_seated = |holding: &Holding| holding.view.arc_of(self.identity.id).is_some();
        if let Some(Charter { ring: Some(_), replicas, .. }) = self.identity.public_charter(&self.cx.disk)
            && !self.local.holdings.overlapping(&range).any(is_seated)
            && let Some(view) = view_anew(&mut self.cx, &self.ring, replicas.into(), range, survivors)
        {
            self.cx.count(Event::RecoveredByOperator);
            self.learn(&Arc::new(view), false);
        }
    }

    /// Whether the ring has no first view yet, and only this disk can give it one.
    pub(super) fn owes_founding(&self) -> bool {
        !matches!(self.identity.founding, Founding::NotByUs) && self.local.holdings.iter().next().is_none()
    }

    pub(super) fn tend_founding(&mut self) {
        if !self.owes_founding() {
            return;
        }
        let Self { cx, identity, ring, local, .. } = self;
        if let (Founding::Gathering, Some(charter)) = (&identity.founding, &mut identity.charter)
            && let Some(view) = first_view(cx, ring, charter.replicas.into())
        {
            // The ring's time begins at its founder's wall clock.
            local.replica.mark(cx, cx.wall_clock.read(cx.now));
            charter.ring = Some(RingId(cx.me.incarnation.0));
            identity.founding = Founding::Proclaimed(Arc::new(view));
            identity.proclaimed = identity.save(&mut cx.disk);
        }
        // Not even this node may act on the view before it is on disk, or a crash could lead to two.
        if let Founding::Proclaimed(view) = &identity.founding {
            view.peers().for_each(|peer| cx.send_synced(peer, Message::Views(vec![view.clone()])));
        }
    }
}

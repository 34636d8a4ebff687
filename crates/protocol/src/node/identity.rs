//! Which node this disk is, and which ring it belongs to.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::io::{Disk, SyncTicket};
use crate::replica::Replicas;
use crate::types::{Change, Gathering, Incarnation, Location, NodeId, RingConfig, Store, Table, decode};
use crate::wire::View;

const KEY: &[u8] = b"identity";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Founding {
    NotByUs,
    /// This node has made up the ring configuration, and is waiting for enough others to join.
    Gathering,
    /// It has drawn this first view, and repeats it until it has adopted it itself.
    Proclaimed(Arc<View>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: NodeId,
    pub ring_config: Option<RingConfig>,
    pub(super) founding: Founding,
    /// The write that gave the node its ring configuration.
    #[serde(skip)]
    pub(super) enrolled: SyncTicket,
    /// The write with which the node founded the ring.
    #[serde(skip)]
    pub(super) proclaimed: SyncTicket,
}

impl Identity {
    pub fn load_or_create(disk: &mut Disk, rng: &mut fastrand::Rng, found_with_replicas: Option<u8>) -> Self {
        let fresh = Self {
            id: NodeId(rng.u64(..)),
            ring_config: None,
            founding: Founding::NotByUs,
            enrolled: SyncTicket::default(),
            proclaimed: SyncTicket::default(),
        };
        let mut identity = disk.load(Table::Meta, KEY).unwrap_or(fresh);
        if let (None, Some(replicas)) = (identity.ring_config, found_with_replicas) {
            identity.ring_config =
                Some(RingConfig { gathering: Gathering(rng.u64(..)), ring: None, replicas });
            identity.founding = Founding::Gathering;
            identity.save(disk);
        }
        identity
    }

    /// Keeps back a ring's id that a crash could still undo: whoever took it would wait for its first view for ever.
    pub fn public_ring_config(&self, disk: &Disk) -> Option<RingConfig> {
        let is_lasting = disk.is_synced(self.proclaimed);
        self.ring_config
            .map(|ring_config| RingConfig { ring: ring_config.ring.filter(|_| is_lasting), ..ring_config })
    }

    pub fn is_enrolled(&self, disk: &Disk) -> bool {
        self.ring_config.is_some() && disk.is_synced(self.enrolled)
    }

    pub(super) fn save(&self, disk: &mut Disk) -> SyncTicket {
        disk.write(vec![Change::put(Table::Meta, KEY, self)])
    }
}

/// Makes a blank store that of a new ring's founder, in one write. The caller has to sync it.
pub fn found(store: Box<dyn Store + Send>, replicas: u8, seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut disk = Disk::new(store, None, Incarnation(rng.u64(1..)));
    Identity::load_or_create(&mut disk, &mut rng, Some(replicas));
}

/// Where the views on a node's disk say that it is, or else that it was when it last had a seat.
pub fn location_in_views(store: &dyn Store) -> Option<Location> {
    let Identity { id, .. } = decode(&store.get(Table::Meta, KEY)?);
    let replicas = Replicas::stored_in(store);
    let seated = replicas.iter().find_map(|it| Some(it.view.member(id)?.location.clone()));
    let mut former = replicas.iter().flat_map(|it| it.view.former_locations());
    seated.or_else(|| former.find_map(|(node, location)| (node == id).then_some(location)))
}

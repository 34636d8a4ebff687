//! Makes the entry with which a node joins a view.

use crate::io::Io;
use crate::types::ReplicaId;
use crate::wire::{Member, NodeDescriptor, Origin};

/// The replica id is new, so that data from an earlier stay of the same node is never mistaken for this one's.
pub(crate) fn newcomer(io: &mut Io, descriptor: &NodeDescriptor, origin: Origin) -> Member {
    Member {
        peer: descriptor.peer,
        location: descriptor.location.clone(),
        incarnation: descriptor.incarnation,
        replica_id: ReplicaId(io.rng.u64(..)),
        origin,
        thin: None,
        attendance: Default::default(),
        vacant_until: None,
    }
}

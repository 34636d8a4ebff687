//! Two machines with copies of one disk, as after the restore of a backup or the cloning of a virtual machine.

use std::net::SocketAddr;
use std::time::Duration;

use torc_protocol::identity::NodeId;

use super::{Image, MachineId, World};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Twins {
    pub node: NodeId,
    pub machines: [MachineId; 2],
    /// When one of the two disks ceased to exist.
    pub parted_at: Option<Duration>,
}

impl World {
    /// Starts a copy of a disk on a new machine, which has an address of its own.
    pub fn start_copy(&mut self, original: MachineId, copy: Image) -> MachineId {
        let twin = self.install_copy(original, copy);
        self.start(twin);
        twin
    }

    /// The same, but the new machine takes the original's address. The original can still send, and hears nothing.
    pub fn start_copy_in_place(&mut self, original: MachineId, copy: Image) -> MachineId {
        let twin = self.install_copy(original, copy);
        self.machines[twin.0].address = self.machines[original.0].address;
        self.machines[twin.0].host = self.machines[original.0].host;
        self.claim_address(twin);
        self.start(twin);
        twin
    }

    /// From now on the packets for this machine's address reach this machine, and not a twin with the same.
    pub fn claim_address(&mut self, id: MachineId) {
        let address = self.machines[id.0].address;
        if self.machines[id.0].disk.is_some() && self.machines[address.0].receiver != id {
            self.machines[address.0].receiver = id;
            self.note(format_args!("{id:?} takes the address of {address:?}"));
        }
    }

    /// Every pair that there has ever been.
    pub(crate) fn twins(&self) -> &[Twins] {
        &self.twins
    }

    /// The other machine that has a copy of this one's disk.
    pub(crate) fn twin_of(&self, id: MachineId) -> Option<MachineId> {
        let pair = self.twins.iter().find(|pair| pair.parted_at.is_none() && pair.machines.contains(&id))?;
        pair.machines.into_iter().find(|&machine| machine != id)
    }

    pub(crate) fn share_an_address(&self, one: MachineId, other: MachineId) -> bool {
        self.machines[one.0].address == self.machines[other.0].address
    }

    /// Whether the node has stopped itself in favour of a twin that still exists.
    pub(crate) fn has_yielded(&self, id: MachineId) -> bool {
        self.machines[id.0].has_yielded && self.twin_of(id).is_some()
    }

    /// A node may stop for another run only if a copy of its disk has really run at that address.
    pub(super) fn has_had_twin_at(&self, id: MachineId, address: SocketAddr) -> bool {
        let is_there =
            |&other: &MachineId| other != id && self.machines[other.0].address == MachineId::at(address);
        self.twins.iter().any(|pair| pair.machines.contains(&id) && pair.machines.iter().any(is_there))
    }

    /// Notes which node has just started on a machine, and whether another machine has that node's disk too.
    pub(super) fn note_node(&mut self, id: MachineId, node: NodeId) {
        self.machines[id.0].node = Some(node);
        self.machines[id.0].has_yielded = false;
        if self.twin_of(id).is_some() {
            return;
        }
        let has_same_disk = |&other: &MachineId| other != id && self.machines[other.0].node == Some(node);
        if let Some(original) = self.machines().into_iter().find(has_same_disk) {
            self.twins.push(Twins { node, machines: [original, id], parted_at: None });
        }
    }

    /// The machine's disk is about to go. Returns whether a copy of it remains.
    pub(super) fn part_from_twin(&mut self, id: MachineId) -> bool {
        self.machines[id.0].node = None;
        let Some(twin) = self.twin_of(id) else { return false };
        for pair in self.twins.iter_mut().filter(|pair| pair.machines.contains(&id)) {
            pair.parted_at.get_or_insert(self.now);
        }
        self.claim_address(twin);
        true
    }

    fn install_copy(&mut self, original: MachineId, copy: Image) -> MachineId {
        let twin = self.install_machine(self.site(original), copy);
        self.note(format_args!("{twin:?} gets a copy of the disk of {original:?}"));
        twin
    }
}

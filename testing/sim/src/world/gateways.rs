//! Machines that run gateways. They take clients' calls and suffer faults, but are not counted among the ring's machines.

use torc_protocol::{Kind, MessageKind, Packet};

use super::{Image, MachineId, World};

/// Whoever sends one of these counts on its receiver, as does whoever sends a request.
const JOBS: [MessageKind; 11] = [
    MessageKind::CollectPage,
    MessageKind::AskHotValue,
    MessageKind::ReadForCallers,
    MessageKind::Relay,
    MessageKind::Stamp,
    MessageKind::UnstampedVotes,
    MessageKind::RecentStamps,
    MessageKind::FollowFeed,
    MessageKind::SeatInvitation,
    MessageKind::WitnessMilestone,
    MessageKind::EraOrder,
];

impl World {
    pub fn add_gateway_at(&mut self, site: u8) -> MachineId {
        let id = self.install_machine(site, Image::default());
        self.machines[id.0].is_gateway = true;
        self.start(id);
        id
    }

    pub fn is_gateway(&self, id: MachineId) -> bool {
        self.machines[id.0].is_gateway
    }

    /// Whether they run or not.
    pub fn gateways(&self) -> Vec<MachineId> {
        self.machines_that(|machine| machine.is_gateway && machine.disk.is_some())
    }

    /// The running nodes and gateways.
    pub fn endpoints(&self) -> Vec<MachineId> {
        self.machines_that(|machine| machine.process.is_some())
    }

    pub(crate) fn machines_and_gateways(&self) -> Vec<MachineId> {
        self.machines_that(|machine| machine.disk.is_some())
    }

    pub(super) fn check_that_no_gateway_gets_a_job(&self, to: MachineId, packet: &Packet) {
        let is_job = |kind: &Kind| match kind {
            Kind::Message(message) => JOBS.contains(message),
            Kind::Request(_) => true,
            Kind::Reply(_) => false,
        };
        if self.is_gateway(to) {
            assert_eq!(packet.kinds().find(is_job), None, "the gateway {to:?} is given a job");
        }
    }
}

//! The calls by which a tool has a range split and spread before a bulk load.

use torc_protocol::RequestId;
use torc_protocol::presplit::{Presplit, Readiness};

use super::process::Input;
use super::{MachineId, World};

impl World {
    pub fn presplit(&mut self, via: MachineId, plan: Presplit) -> RequestId {
        let request = RequestId(self.presplits.len() as u64);
        self.presplits.push(None);
        self.feed(via, Input::Presplit(request, plan));
        request
    }

    /// A call whose node has crashed is never answered.
    pub fn readiness(&self, request: RequestId) -> Option<Readiness> {
        self.presplits[request.0 as usize]
    }
}

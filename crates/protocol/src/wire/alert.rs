//! News that a node has stopped answering.

use serde::{Deserialize, Serialize};

use crate::types::{NodeId, Timestamp};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Alert {
    pub node: NodeId,
    /// Who got no answer from it.
    pub witness: NodeId,
    /// When the witness gave up waiting. A packet that the node has sent later refutes the alert.
    pub at: Timestamp,
    pub reach: AlertScope,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AlertScope {
    /// The node has missed a request and one probe. The alert travels only in packets that are going anyway.
    BusyNodes,
    /// It has missed several probes. The alert gets packets of its own, so that it also reaches idle nodes.
    AllNodes,
}

//! Whether this node can serve, as `/health`, `/readyz` and gRPC's health checks report it.

use std::time::Duration;

use torc_etcd_api::Backend;
use torc_protocol::api::{Detail, Operation, Read, Refusal};
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::escape;

use crate::driver::Handle;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);
pub const ANY_KEY: &[u8] = b"health";

/// Healthy means that peers can connect, as far as is known, that the node is not sick, and that a real read has just
/// been served.
pub async fn check_health(node: &Handle) -> Result<(), String> {
    if let Some(reason) = node.transport.call_backs.verdict() {
        return Err(reason);
    }
    if let Some(unfitness) = node.unfitness() {
        return Err(unfitness.to_string());
    }
    try_read(node, ANY_KEY, HEALTH_TIMEOUT).await.map_err(|refusal| refusal.to_string())
}

/// Takes a client's key.
pub async fn try_read(node: &Handle, key: &[u8], timeout: Duration) -> Result<(), Refusal> {
    let read = Read { detail: Detail::Keys, ..Read::of(KeyRange::single(&escape(key))) };
    node.execute(Operation::Read(read).into(), timeout).await.result.map(drop)
}

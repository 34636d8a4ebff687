//! Leases, locks, named requests and compaction on rings of real processes.

mod compaction;
mod lifetimes;
mod locks;
mod long_keys;
mod named;
mod withdrawals;

use std::net::SocketAddr;

use etcd_client::Client;

pub async fn connect(node: SocketAddr) -> Client {
    Client::connect([node.to_string()], None).await.unwrap()
}

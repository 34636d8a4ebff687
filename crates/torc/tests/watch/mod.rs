//! etcd's Watch service on real nodes. The simulator and the audit judge it under faults.

mod cache;
mod history;
mod like_etcd;
mod limits;
mod unlike_etcd;
pub mod watcher;

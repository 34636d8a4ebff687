//! What the driver needs of a member's store, or of the few rows that a gateway has in its place.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use torc_protocol::store::Store;
use torc_storage::{DiskStore, Loader, Meter};

use crate::gateway_store::GatewayStore;

pub struct Storage {
    pub(super) rows: Box<dyn Store + Send>,
    pub(super) sync: Box<dyn Fn() + Send>,
    /// The folder for which the node has to vouch.
    pub(super) folder: Option<PathBuf>,
    pub(super) loader: Option<Loader>,
    pub(super) meter: Option<Meter>,
    pub(super) blocking_reads: Arc<AtomicU64>,
    pub(super) replaces_damaged: bool,
}

impl Storage {
    pub fn of_member(store: DiskStore, folder: &Path) -> Self {
        let syncer = store.syncer();
        Self {
            sync: Box::new(move || syncer.sync()),
            folder: Some(folder.into()),
            loader: Some(store.loader()),
            meter: Some(store.meter()),
            blocking_reads: store.blocking_reads(),
            replaces_damaged: store.replaces_damaged(),
            rows: Box::new(store),
        }
    }

    pub fn of_gateway(store: GatewayStore) -> Self {
        Self {
            rows: Box::new(store.clone()),
            sync: Box::new(move || store.sync()),
            folder: None,
            loader: None,
            meter: None,
            blocking_reads: Arc::default(),
            replaces_damaged: false,
        }
    }
}

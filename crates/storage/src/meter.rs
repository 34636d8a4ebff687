//! The store's figures for the node's metrics.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::disk::Disk;

/// Reads a [`DiskStore`](crate::DiskStore)'s figures, without waiting for the disk.
pub struct Meter(pub(crate) Arc<Disk>);

pub struct Figures {
    /// What has been written to the WAL, with its padding.
    pub wal_bytes: u64,
    /// How much the engine reckons that it has to rewrite before its tables are in shape.
    pub pending_compaction_bytes: u64,
}

impl Meter {
    pub fn read(&self) -> Figures {
        Figures {
            wal_bytes: self.0.wal_bytes.load(Relaxed),
            pending_compaction_bytes: self.0.engine().pending_compaction_bytes(),
        }
    }
}

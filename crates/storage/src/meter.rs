//! The store's figures for the node's metrics.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use torc_protocol::report::DiskSpace;

use crate::disk::Disk;
use crate::reserve::Measurement;

/// Reads a [`DiskStore`](crate::DiskStore)'s figures, without waiting for the disk.
pub struct Meter(pub(crate) Arc<Disk>);

#[derive(Default)]
pub struct Figures {
    /// What has been written to the WAL, with its padding.
    pub wal_bytes: u64,
    /// How much the engine reckons that it has to rewrite before its tables are in shape.
    pub pending_compaction_bytes: u64,
    pub scrubbed_bytes: u64,
    /// How often parity has mended a damaged file.
    pub mended: u64,
}

impl Meter {
    /// As it was last measured.
    pub fn space(&self) -> DiskSpace {
        let Measurement { free, total, .. } = self.0.measurement();
        DiskSpace { free, total }
    }

    /// Whether no checkpoint, compaction or reading ahead is under way.
    pub fn is_at_rest(&self) -> bool {
        let engine = self.0.engine();
        !self.0.is_checkpointing() && !engine.is_compacting() && !engine.warmer.is_running()
    }

    pub fn read(&self) -> Figures {
        Figures {
            scrubbed_bytes: self.0.scrubbed_bytes.load(Relaxed),
            mended: self.0.mended().load(Relaxed),
            wal_bytes: self.0.wal_bytes.load(Relaxed),
            pending_compaction_bytes: self.0.engine().pending_compaction_bytes(),
        }
    }
}

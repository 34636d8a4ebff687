//! Reads rows from the engine for the caches. It needs nothing of the store, so it can run on any thread.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Loaded, Miss};

use crate::disk::Disk;
use crate::span::{Span, successor};

/// One load of a scan ends after this many bytes.
const LOADED_BYTES: usize = 512 << 10;

#[derive(Clone)]
pub struct Loader(pub(crate) Arc<Disk>);

impl Loader {
    /// Waits for the disk. Of a scan it reads at most `most_rows`.
    pub fn load(&self, mut miss: Miss, most_rows: usize) -> Loaded {
        let disk = &self.0;
        let as_of = disk.checkpointed();
        let mut rows = Vec::new();
        match &mut miss {
            Miss::Row { table, key } => {
                if let Some(value) = disk.or_stop("read", disk.engine().get(*table, key)) {
                    rows.push((key.clone(), value));
                }
            }
            Miss::Scan { table, start, end, direction } => {
                let span = Span::new(start, end.as_deref());
                let mut bytes = 0;
                let scanned = disk.engine().scan(*table, &span, *direction, &mut |key, value| {
                    rows.push((key.to_vec(), Bytes::copy_from_slice(value)));
                    bytes += value.len();
                    if rows.len() < most_rows && bytes < LOADED_BYTES {
                        return ControlFlow::Continue(());
                    }
                    match direction {
                        Direction::Ascending => *end = Some(successor(key).to_vec()),
                        Direction::Descending => *start = key.to_vec(),
                    }
                    ControlFlow::Break(())
                });
                disk.or_stop("read", scanned);
            }
        }
        Loaded { miss, rows, as_of }
    }
}

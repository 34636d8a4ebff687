//! Reads rows from the engine for the caches. It needs nothing of the store, so it can run on any thread.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Extent, Loaded, Miss, Table, Visitor};

use crate::disk::Disk;
use crate::engine::Engine;
use crate::export;
use crate::open_error::OpenError;
use crate::span::{Span, successor};

/// One load of a scan ends after this many bytes.
const LOADED_BYTES: usize = 512 << 10;
/// A dry run cannot know how large its missing rows are, so a list of them ends after this many bytes.
const LOADED_BYTES_OF_LIST: usize = 8 << 20;

#[derive(Clone)]
pub struct Loader(pub(crate) Arc<Disk>);

impl Loader {
    /// Waits for the disk. Of a scan it reads at most `most_rows`.
    pub fn load(&self, miss: Miss, most_rows: usize) -> Loaded {
        self.0.read(|| read(&self.0, miss.clone(), most_rows, Engine::scan))
    }

    /// Loads the first of the misses, as many as are safe to hold in memory. The others will be missed again.
    pub fn load_some(&self, misses: Vec<Miss>, most_rows: usize) -> Vec<Loaded> {
        let mut loads = Vec::new();
        let mut bytes = 0;
        for miss in misses {
            let loaded = self.load(miss, most_rows);
            bytes += loaded.rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();
            loads.push(loaded);
            if bytes >= LOADED_BYTES_OF_LIST {
                break;
            }
        }
        loads
    }
}

/// Loads the near end of a scan if the engine can do that from its own memory, as it can where a table has no rows yet.
pub fn scan_from_memory(disk: &Disk, miss: &Miss, most_rows: usize) -> Option<Loaded> {
    if !matches!(miss, Miss::Scan { .. }) {
        return None;
    }
    let mut was_in_memory = true;
    let loaded = read(disk, miss.clone(), most_rows, |engine, table, span, direction, extent, visit| {
        was_in_memory = engine.scan_from_memory(table, span, direction, extent, visit)?;
        Ok(())
    });
    Some(disk.or_stop("read", loaded)).filter(|_| was_in_memory)
}

/// Whether it is a search through many buckets of a timeline. The engine keeps those that have expired until a compaction, and
/// has no limit on the rows that it passes in deleted ranges.
pub fn may_pass_expired_rows(disk: &Disk, miss: &Miss) -> bool {
    let Miss::Scan { table, start, end, .. } = miss else { return false };
    let bucket_of = |key: &[u8]| key.first_chunk::<{ size_of::<u64>() }>().copied();
    matches!(table, Table::History | Table::ChangeIndex | Table::Deletions | Table::TxnRecords)
        && end.as_deref().is_none_or(|end| bucket_of(end) != bucket_of(start))
        && disk.engine().bytes_in(*table, &Span::new(start, end.as_deref())) > LOADED_BYTES as u64
}

fn read(
    disk: &Disk,
    mut miss: Miss,
    most_rows: usize,
    scan: impl FnOnce(&Engine, Table, &Span, Direction, Extent, Visitor) -> Result<(), OpenError>,
) -> Result<Loaded, OpenError> {
    let (as_of, ingested_to) = (disk.checkpointed(), disk.engine().overlay.added());
    let mut rows = Vec::new();
    match &mut miss {
        Miss::Row { table, key, extent } => {
            let row = disk.engine().get_extent(*table, key, *extent)?;
            rows.extend(row.map(|row| (key.clone(), row)));
        }
        Miss::Export { start, end } => {
            let mut span = Span::new(start, end.as_deref());
            rows = export::read(&disk.engine(), &mut span)?;
            *end = span.end.map(|end| end.to_vec());
        }
        Miss::Retired { key, from, checksum } => {
            rows.extend(disk.engine().get_retired(key, from, *checksum)?.map(|value| (key.clone(), value)));
        }
        Miss::Scan { table, start, end, direction, extent } => {
            let span = Span::new(start, end.as_deref());
            let mut bytes = 0;
            scan(&disk.engine(), *table, &span, *direction, *extent, &mut |key, value| {
                rows.push((key.to_vec(), Bytes::copy_from_slice(value)));
                bytes += key.len() + value.len();
                if rows.len() < most_rows && bytes < LOADED_BYTES {
                    return ControlFlow::Continue(());
                }
                match direction {
                    Direction::Ascending => *end = Some(successor(key).to_vec()),
                    Direction::Descending => *start = key.to_vec(),
                }
                ControlFlow::Break(())
            })?;
        }
    }
    Ok(Loaded { miss, rows, as_of, ingested_to })
}

//! The bulk files that are in the WAL and await their checkpoints.
//!
//! Within its spans, such a file is the whole truth about the engine, and the caches have only what has changed since. It is
//! unpacked when it is first read, which for most files is by their checkpoint.

use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Ingestion, Table, Visitor};
use torc_wal::Lsn;

use crate::span::{Key, Span};

/// The tables in which a bulk file has rows.
pub const TABLES: [Table; 2] = [Table::Current, Table::ChangeIndex];

/// One file's rows in one table.
pub struct Layer {
    ingestion: Ingestion,
    pub table: Table,
    pub span: Span,
    /// The engine has it once the WAL is checkpointed up to here.
    pub written_at: Lsn,
    rows: OnceLock<Rows>,
}

/// Each key and its value lie one after the other in `bytes`.
#[derive(Default)]
struct Rows {
    bytes: Vec<u8>,
    /// Where each key begins, where its value begins, and where that ends.
    bounds: Vec<[u32; 3]>,
}

impl Rows {
    fn row(&self, &[start, middle, end]: &[u32; 3]) -> (&[u8], &[u8]) {
        self.bytes[start as usize..end as usize].split_at((middle - start) as usize)
    }
}

impl Layer {
    /// In the order of [`TABLES`].
    pub fn both_of(ingestion: &Ingestion, written_at: Lsn) -> [Arc<Self>; 2] {
        let (range, (start, end)) = (&ingestion.commit.range, ingestion.span_of_changes());
        TABLES.map(|table| {
            let span = match table {
                Table::Current => Span::new(&range.start, range.end.key().map(|end| &end[..])),
                _ => Span::new(&start, Some(&end)),
            };
            Arc::new(Self { ingestion: ingestion.clone(), table, span, written_at, rows: OnceLock::new() })
        })
    }

    pub fn is_unpacked(&self) -> bool {
        self.rows.get().is_some()
    }

    /// Unpacks them if need be, which takes milliseconds.
    pub fn rows_in<'a>(
        &'a self,
        span: &Span,
    ) -> impl DoubleEndedIterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let rows = self.rows.get_or_init(|| self.unpack());
        let rest = &rows.bounds[rows.bounds.partition_point(|it| *rows.row(it).0 < *span.start)..];
        rest[..rest.partition_point(|it| span.reaches(rows.row(it).0))].iter().map(|it| rows.row(it))
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.rows_in(&Span::single(key)).next().map(|(_, value)| value)
    }

    pub fn scan(&self, span: &Span, direction: Direction, visit: Visitor) -> ControlFlow<()> {
        let visit = |(key, value)| visit(key, value);
        match direction {
            Direction::Ascending => self.rows_in(span).try_for_each(visit),
            Direction::Descending => self.rows_in(span).rev().try_for_each(visit),
        }
    }

    fn unpack(&self) -> Rows {
        let mut rows = Rows::default();
        let add = |key: &[u8], value: &[u8]| {
            let start = rows.bytes.len();
            rows.bytes.extend_from_slice(key);
            rows.bytes.extend_from_slice(value);
            rows.bounds.push([start, start + key.len(), rows.bytes.len()].map(|offset| offset as u32));
        };
        match self.table {
            Table::Current => self.ingestion.visit_versions(add),
            _ => self.ingestion.visit_changes(add),
        }
        rows.bytes.shrink_to_fit();
        rows
    }
}

#[derive(Default)]
pub struct Overlay(RwLock<State>);

#[derive(Default)]
struct State {
    /// In the WAL's order.
    layers: Vec<Arc<Layer>>,
    added: u64,
    end_of_changes: Key,
}

impl Overlay {
    /// Returns how many have been added, including this one.
    pub fn add(&self, layer: Arc<Layer>) -> u64 {
        let mut state = self.0.write();
        if layer.table == Table::ChangeIndex {
            state.end_of_changes =
                layer.span.end.clone().unwrap_or_default().max(state.end_of_changes.clone());
        }
        state.layers.push(layer);
        state.added += 1;
        state.added
    }

    /// The engine has the WAL up to here.
    pub fn remove_up_to(&self, checkpointed: Lsn) {
        self.0.write().layers.retain(|layer| layer.written_at > checkpointed);
    }

    /// A read that begins afterwards sees at least so many layers. An LSN could not say that, since all the layers of a batch
    /// share one, and a read may come between them.
    pub fn added(&self) -> u64 {
        self.0.read().added
    }

    /// No file of this run has had a row of `ChangeIndex` from here on.
    pub fn end_of_changes(&self) -> Key {
        self.0.read().end_of_changes.clone()
    }

    pub fn layer_at(&self, table: Table, key: &[u8]) -> Option<Arc<Layer>> {
        self.0.read().layers.iter().rfind(|layer| layer.table == table && layer.span.contains(key)).cloned()
    }

    /// The near end of `span`, as far as one layer or the engine alone answers for it.
    pub fn nearest_part(
        &self,
        table: Table,
        span: &Span,
        direction: Direction,
    ) -> (Span, Option<Arc<Layer>>) {
        let (mut part, mut top) = (span.clone(), None);
        for layer in self.0.read().layers.iter().filter(|layer| layer.table == table) {
            let common = part.intersect(&layer.span);
            if !common.is_empty() {
                match part.around(&common, direction).0 {
                    Some(before) => part = before,
                    None => (part, top) = (common, Some(layer.clone())),
                }
            }
        }
        (part, top)
    }
}

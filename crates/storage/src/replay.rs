//! Gives the caches the WAL that earlier runs have left. That writes nothing, so it works on a full disk.
//!
//! The store is then as it was before the restart: the caches have every change since the last checkpoint, and the files
//! await theirs.

use bytes::Bytes;
use torc_protocol::store::{Extent, Ingestion, Table};
use torc_wal::{Action, Contents, Entry};

use crate::cache::{Cache, Retired, Row};
use crate::engine::Engine;
use crate::logged::Logged;
use crate::lost;
use crate::open_error::OpenError;
use crate::overlay::Layer;
use crate::span::Span;
use crate::value_ref::{self, LoggedChange, ValueRef};

/// The caches must have all earlier files since the last checkpoint.
pub fn replay(engine: &Engine, caches: &mut [Cache], contents: Contents) -> Result<Logged, OpenError> {
    if contents.corrected() > 0 {
        tracing::warn!("corrected a flipped bit in {} frames of the WAL", contents.corrected());
    }
    let (at, mut values, mut layers) = (contents.end(), Vec::new(), Vec::new());
    for LoggedChange { entry, source } in value_ref::changes(&contents) {
        let Entry { action, table, key, operand } = entry;
        match action {
            Action::Put | Action::Create | Action::Update => {
                let value = resolve(engine, caches, operand, source)?;
                values.extend(source.map(|_| value.clone()));
                caches[table as usize].put(key, value, at, |_, _| ());
            }
            Action::Ingest => {
                let file = resolve(engine, caches, operand, source)?;
                let ingestion = Ingestion::decode(key, file).ok_or_else(OpenError::wal_refers_to_nothing)?;
                let both = Layer::both_of(&ingestion, at);
                for layer in &both {
                    caches[layer.table as usize].forget(&layer.span);
                    engine.overlay.add(layer.clone());
                }
                layers.push(both);
            }
            Action::Retire => match row_of(engine, caches, Table::Current, operand, Extent::Head)? {
                Row::Unread(digest) => {
                    let retired = Retired { from: operand.to_vec(), digest: *digest, value: None };
                    caches[table as usize].retire(key, retired, at);
                }
                Row::Present(value) => caches[table as usize].put(key, value, at, |_, _| ()),
                _ if lost::includes(&engine.lost, Table::Current, operand) => {}
                _ => return Err(OpenError::wal_refers_to_nothing()),
            },
            Action::Delete => caches[table as usize].delete(key, at),
            Action::DeleteRange => caches[table as usize].delete_span(&Span::new(key, Some(operand)), at),
            Action::DeleteOnward => caches[table as usize].delete_span(&Span::new(key, None), at),
            Action::ValueRef => unreachable!("a reference comes with its put"),
        }
    }
    Ok(Logged { contents, values, layers })
}

/// The whole value of a put that begins with `prefix`, and may refer to another row for the rest.
fn resolve(
    engine: &Engine,
    caches: &mut [Cache],
    prefix: &[u8],
    source: Option<Entry>,
) -> Result<Bytes, OpenError> {
    let Some(source) = source else { return Ok(Bytes::copy_from_slice(prefix)) };
    // The protocol deletes all the versions of a lost key before it reads any.
    if lost::includes(&engine.lost, source.table, source.key) {
        return Ok(Bytes::new());
    }
    let row = row_of(engine, caches, source.table, source.key, Extent::Whole)?;
    let suffix = row.value().and_then(|row| ValueRef::from_bytes(source.operand).resolve(row));
    Ok([prefix, suffix.ok_or_else(OpenError::wal_refers_to_nothing)?].concat().into())
}

/// As of the entry at hand. One intent may be referred to thousands of times, so it is read once.
fn row_of(
    engine: &Engine,
    caches: &mut [Cache],
    table: Table,
    key: &[u8],
    extent: Extent,
) -> Result<Row, OpenError> {
    let cache = &mut caches[table as usize];
    if cache.get(key).bytes_for(extent).is_none() {
        cache.learn(key, Row::loaded(engine.get_extent(table, key, extent)?, extent));
    }
    Ok(cache.get(key))
}

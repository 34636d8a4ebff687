//! A value is logged once, however many rows it passes through. A later put of it only quotes the row that has it.
//!
//! A running node keeps such values in memory until they are folded. Only a restart has to look them up: among the
//! earlier entries of the same file, or else in the engine. That still has each row as it was when the file began,
//! because a table quotes only those that are [folded after it](crate::engine::FOLD_ORDER).

use std::collections::HashMap;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use torc_protocol::store::Table;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::engine::{Engine, fold_rank};
use crate::folder::OpenError;
use crate::log::{Action, Entry, Volume};

/// Records begin with a timestamp, so this much tells one from another.
const SEALED_BYTES: usize = 64;

/// Some bytes of a row.
pub struct Quote {
    bytes: Range<usize>,
    seal: u64,
}

impl Quote {
    /// Gives the quote and what comes before it in `value`, if that does end with these bytes of `row`.
    pub fn ending<'a>(value: &'a [u8], row: &[u8], bytes: Range<usize>) -> Option<(&'a [u8], Self)> {
        let quoted = row.get(bytes.clone())?;
        let head = if std::ptr::eq(value, quoted) { &[] } else { value.strip_suffix(quoted)? };
        Some((head, Self { bytes, seal: seal(row) }))
    }

    pub fn to_bytes(&self) -> [u8; 16] {
        let mut bytes = [0; _];
        let mut out = &mut bytes[..];
        out.put_u32_le(self.bytes.start as u32);
        out.put_u32_le(self.bytes.end as u32);
        out.put_u64_le(self.seal);
        bytes
    }

    fn from_bytes(mut bytes: &[u8]) -> Self {
        Self { bytes: bytes.get_u32_le() as usize..bytes.get_u32_le() as usize, seal: bytes.get_u64_le() }
    }

    fn within<'a>(&self, row: &'a [u8]) -> Option<&'a [u8]> {
        row.get(self.bytes.clone()).filter(|_| seal(row) == self.seal)
    }
}

fn seal(row: &[u8]) -> u64 {
    xxh3_64_with_seed(&row[..row.len().min(SEALED_BYTES)], row.len() as u64)
}

/// The volume's changes and whether each quotes, given the whole values of those that do.
pub fn spelled_out<'a>(volume: &'a Volume, values: &'a [Bytes]) -> impl Iterator<Item = (Entry<'a>, bool)> {
    let mut values = values.iter();
    changes(volume).map(move |(entry, source)| match source {
        Some(_) => (Entry { operand: values.next().expect("every quote has its value"), ..entry }, true),
        None => (entry, false),
    })
}

/// Finds those values again, but for the tables that a fold has finished before it was cut short.
pub fn recall(engine: &Engine, volume: &Volume) -> Result<Vec<Bytes>, OpenError> {
    let sources = changes(volume).filter_map(|(_, source)| source);
    let mut rows: HashMap<(Table, &[u8]), Option<Bytes>> =
        sources.map(|source| ((source.table, source.key), None)).collect();
    let (finished, mut values) = (engine.tables_finished(volume)?, Vec::new());
    for (entry, source) in changes(volume) {
        let value = match source {
            Some(_) if fold_rank(entry.table) < finished => Some(Bytes::new()),
            Some(Entry { table, key, operand, .. }) => {
                // One intent may be quoted thousands of times, so it is read once.
                let row = match rows.entry((table, key)).or_default() {
                    Some(row) => row,
                    unread => unread.insert(engine.get(table, key)?.unwrap_or_default()),
                };
                let quoted = Quote::from_bytes(operand)
                    .within(row)
                    .ok_or_else(|| OpenError::Damaged("its log quotes a row that is not there".into()))?;
                Some([entry.operand, quoted].concat().into())
            }
            None => None,
        };
        // A row that is quoted is there, so its deletions do not matter.
        if matches!(entry.action, Action::Put | Action::Create)
            && let Some(row) = rows.get_mut(&(entry.table, entry.key))
        {
            *row = Some(value.clone().unwrap_or_else(|| Bytes::copy_from_slice(entry.operand)));
        }
        values.extend(value);
    }
    Ok(values)
}

/// Each with the quote that comes before it, if any.
fn changes(volume: &Volume) -> impl Iterator<Item = (Entry<'_>, Option<Entry<'_>>)> {
    let mut entries = volume.entries();
    std::iter::from_fn(move || match entries.next()? {
        quote @ Entry { action: Action::Quote, .. } => Some((entries.next()?, Some(quote))),
        entry => Some((entry, None)),
    })
}

//! What one file of the WAL does to each table, in key order.

use std::collections::HashMap;

use strum::VariantArray;
use torc_protocol::store::Table;
use torc_wal::{Action, Entry};

use crate::logged::Logged;
use crate::span::Span;
use crate::value_ref::{self, LoggedChange};

/// A smaller bulk file goes into the batch like any other rows, so that the engine does not get countless tiny files.
const LEAST_INGESTED_BYTES: usize = 256 << 10;

/// A put or a deletion of one row.
#[derive(Clone, Copy)]
pub struct RowChange<'a> {
    /// It is [`Action::DeleteRange`] if a later deletion of a range has undone the change.
    pub action: Action,
    pub key: &'a [u8],
    pub value: &'a [u8],
    /// The key of the newest version from which it took its value.
    pub source: Option<&'a [u8]>,
    /// Its place in the WAL's order.
    pub order: usize,
}

#[derive(Default)]
pub struct TableChanges<'a> {
    /// In order, and none overlaps another.
    pub deleted_spans: Vec<Span>,
    /// Likewise, those of the bulk files that are worth a table file each.
    pub bulk_spans: Vec<Span>,
    /// By key, and then in the WAL's order.
    rows: Vec<RowChange<'a>>,
}

impl<'a> TableChanges<'a> {
    /// One for each table.
    pub fn of(Logged { contents, values, layers }: &'a Logged) -> Vec<Self> {
        let mut tables: Vec<Self> = Table::VARIANTS.iter().map(|_| Self::default()).collect();
        let mut ranges = Vec::new();
        let (mut values, mut layers, mut large_layers) = (values.iter(), layers.iter(), Vec::new());
        for (order, LoggedChange { entry, source }) in value_ref::changes(contents).enumerate() {
            let Entry { action, table, key, operand } = entry;
            match action {
                Action::DeleteRange => ranges.push((table, Span::new(key, Some(operand)), order)),
                Action::DeleteOnward => ranges.push((table, Span::new(key, None), order)),
                Action::Ingest => {
                    for layer in layers.next().expect("every bulk file has its layers") {
                        let mut bytes = 0;
                        tables[layer.table as usize].rows.extend(layer.rows_in(&layer.span).map(
                            |(key, value)| {
                                bytes += key.len() + value.len();
                                RowChange { action: Action::Create, key, value, source: None, order }
                            },
                        ));
                        large_layers.extend((bytes >= LEAST_INGESTED_BYTES).then_some(layer));
                    }
                }
                _ => {
                    let value = match source {
                        Some(_) => values.next().expect("every reference has its value"),
                        None => operand,
                    };
                    let source = source.filter(|row| row.table == Table::Current).map(|row| row.key);
                    tables[table as usize].rows.push(RowChange { action, key, value, source, order });
                }
            }
        }
        for table in [Table::Intents, Table::Meta] {
            tables[table as usize].drop_passing_rows();
        }
        for table in &mut tables {
            table.rows.sort_by_key(|row| row.key);
        }
        ranges.sort_by(|(_, one, _), (_, other, _)| one.start.cmp(&other.start));
        for (table, span, order) in ranges {
            tables[table as usize].delete(span, order);
        }
        large_layers.sort_by_key(|layer| &layer.span.start);
        for layer in large_layers {
            layer.span.clone().add_to(&mut tables[layer.table as usize].bulk_spans);
        }
        tables
    }

    /// Nearly all intents and commit notes are created and then deleted, and need not be sorted. The rows must be in the WAL's order.
    fn drop_passing_rows(&mut self) {
        let (mut created, mut is_kept) = (HashMap::new(), vec![true; self.rows.len()]);
        for (index, row) in self.rows.iter().enumerate() {
            if row.action == Action::Create {
                created.insert(row.key, index);
            } else if let (Some(creation), Action::Delete) = (created.remove(row.key), row.action) {
                (is_kept[creation], is_kept[index]) = (false, false);
            }
        }
        let mut is_kept = is_kept.into_iter();
        self.rows.retain(|_| is_kept.next() == Some(true));
    }

    /// The first and the last change of each row.
    pub fn by_row(&self) -> impl Iterator<Item = (&RowChange<'a>, &RowChange<'a>)> {
        self.rows.chunk_by(|one, next| one.key == next.key).map(|row| (&row[0], &row[row.len() - 1]))
    }

    /// Deletions of ranges do not count.
    pub fn first_change_of(&self, key: &[u8]) -> Option<&RowChange<'a>> {
        self.rows.get(self.rows.partition_point(|row| row.key < key)).filter(|row| row.key == key)
    }

    pub fn is_in_deleted_span(&self, key: &[u8]) -> bool {
        let begun = self.deleted_spans.partition_point(|span| *span.start <= *key);
        self.deleted_spans[..begun].last().is_some_and(|span| span.reaches(key))
    }

    /// No earlier call may have had a span that starts later.
    fn delete(&mut self, span: Span, order: usize) {
        let first = self.rows.partition_point(|row| *row.key < *span.start);
        for row in self.rows[first..].iter_mut().take_while(|row| span.reaches(row.key)) {
            if row.order < order {
                row.action = Action::DeleteRange;
            }
        }
        span.add_to(&mut self.deleted_spans);
    }
}

//! One field of all the live rows of a range, summed up so that many conditions on it need not each go through them.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use crate::types::{Operand, Relation};
use crate::wire::Row;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Field {
    Created,
    Modified,
    Generation,
    Lease,
    Value,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cell<'a> {
    Number(i64),
    Bytes(&'a [u8]),
}

impl Operand {
    pub(super) fn parts(&self) -> (Field, Cell<'_>) {
        match self {
            Operand::Created(number) => (Field::Created, Cell::Number(*number)),
            Operand::Modified(number) => (Field::Modified, Cell::Number(*number)),
            Operand::Generation(number) => (Field::Generation, Cell::Number(*number)),
            Operand::Lease(lease) => (Field::Lease, Cell::Number(lease.0)),
            Operand::Value(value) => (Field::Value, Cell::Bytes(value)),
        }
    }
}

pub(super) struct Column<'a> {
    rows: &'a [Row],
    field: Field,
    least: Cell<'a>,
    greatest: Cell<'a>,
    /// Few conditions need it.
    distinct: OnceCell<BTreeSet<Cell<'a>>>,
}

impl<'a> Column<'a> {
    /// Without a live row, it has a single zero.
    pub fn of(rows: &'a [Row], field: Field) -> Self {
        let least = cells(rows, field).min().unwrap_or(Cell::Number(0));
        let greatest = cells(rows, field).max().unwrap_or(Cell::Number(0));
        Self { rows, field, least, greatest, distinct: OnceCell::new() }
    }

    /// Whether `cell relation operand` is true of every cell.
    pub fn all(&self, relation: Relation, operand: Cell) -> bool {
        let (least, greatest) = (self.least.cmp(&operand), self.greatest.cmp(&operand));
        match relation {
            Relation::Equal => least.is_eq() && greatest.is_eq(),
            Relation::Less => greatest.is_lt(),
            Relation::Greater => least.is_gt(),
            Relation::NotEqual if least.is_lt() && greatest.is_gt() => {
                let distinct: &BTreeSet<Cell> =
                    self.distinct.get_or_init(|| cells(self.rows, self.field).collect());
                !distinct.contains(&operand)
            }
            Relation::NotEqual => least.is_ne() && greatest.is_ne(),
        }
    }
}

fn cells(rows: &[Row], field: Field) -> impl Iterator<Item = Cell<'_>> {
    rows.iter().filter(|row| row.version.is_live()).map(move |Row { version, value, .. }| match field {
        Field::Created => Cell::Number(version.created.0 as i64),
        Field::Modified => Cell::Number(version.at.0 as i64),
        Field::Generation => Cell::Number(version.generation as i64),
        Field::Lease => Cell::Number(version.lease.0),
        Field::Value => Cell::Bytes(value),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Key, Timestamp, Value};
    use crate::wire::Version;

    #[test]
    fn it_agrees_with_comparing_each_row() {
        let row = |generation| Row {
            key: Key::new(),
            version: Version { generation, ..Version::tombstone(Timestamp(1)) },
            value: Value::new(),
        };
        for subset in 0..1 << 6 {
            let rows: Vec<Row> = (0..6).filter(|bit| subset >> bit & 1 == 1).map(row).collect();
            let mut numbers: Vec<i64> = (1..6).filter(|bit| subset >> bit & 1 == 1).collect();
            numbers.resize(numbers.len().max(1), 0);
            let column = Column::of(&rows, Field::Generation);
            for operand in -1..7 {
                let all = |relation| column.all(relation, Cell::Number(operand));
                assert_eq!(all(Relation::Equal), numbers.iter().all(|&number| number == operand));
                assert_eq!(all(Relation::NotEqual), numbers.iter().all(|&number| number != operand));
                assert_eq!(all(Relation::Less), numbers.iter().all(|&number| number < operand));
                assert_eq!(all(Relation::Greater), numbers.iter().all(|&number| number > operand));
            }
        }
    }
}

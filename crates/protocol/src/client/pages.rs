//! Merges a majority's pages of one slice into what is true of it.

use crate::config::Bug;
use crate::keys::Key;
use crate::replica::{Account, Page, Readout, Row, Slice};
use crate::runtime::Context;
use crate::time::Timestamp;

/// A replica's reply, from which one slice after another is taken.
pub(super) struct Witness {
    accounts: std::vec::IntoIter<Account>,
    with_values: bool,
    swept: Timestamp,
    level: Timestamp,
}

/// What is true of a slice, up to and including the key at which it is cut.
pub(super) struct Rows {
    pub rows: Vec<Row>,
    pub cut: Option<Key>,
}

struct Testimony<P> {
    page: P,
    with_values: bool,
    swept: Timestamp,
}

pub(super) enum Merged {
    /// With the highest timestamp up to which any of the replicas has swept.
    Page(Rows, Timestamp),
    /// The replica that sent the values lags behind another.
    ValuesMissing,
    /// A reply ran out of room, and leaves its last slices for the next round.
    NotReached,
}

impl From<Readout> for Witness {
    fn from(Readout { pages, with_values, swept, level, .. }: Readout) -> Self {
        Self { accounts: pages.into_iter(), with_values, swept, level }
    }
}

pub(super) fn merge_next(cx: &Context, slice: &Slice, witnesses: &mut [Witness]) -> Merged {
    let (mut testimonies, mut level, mut needed_level) = (Vec::new(), None, Timestamp::ZERO);
    for Witness { accounts, with_values, swept, level: theirs } in witnesses.iter_mut() {
        match accounts.next() {
            Some(Account::Page(page)) => {
                level = level.max(Some(*theirs));
                testimonies.push(Testimony { page, with_values: *with_values, swept: *swept });
            }
            Some(Account::NothingAbove(written)) => needed_level = needed_level.max(written),
            None => return Merged::NotReached,
        }
    }
    let swept = witnesses.iter().map(|witness| witness.swept).max().unwrap_or_default();
    let page = (level >= Some(needed_level)).then(|| merge(cx, slice, testimonies)).flatten();
    page.map_or(Merged::ValuesMissing, |page| Merged::Page(page, swept))
}

/// The newest version of each key, as far as every page is complete.
/// Gives nothing if a value is wanted and its newest version came without it.
fn merge(cx: &Context, slice: &Slice, mut testimonies: Vec<Testimony<Page>>) -> Option<Rows> {
    testimonies.sort_by_key(|testimony| !testimony.with_values);
    let unpack = |Testimony { page, with_values, swept }: &Testimony<Page>| {
        let page = Rows { rows: page.unpack(*with_values)?, cut: page.cut.clone() };
        Some(Testimony { page, with_values: *with_values, swept: *swept })
    };
    let (first, others) = testimonies.split_first()?;
    if first.with_values && others.iter().all(|other| other.page.agrees_with(&first.page)) {
        return unpack(first).map(|testimony| testimony.page);
    }

    let mut testimonies: Vec<_> = testimonies.iter().map(unpack).collect::<Option<_>>()?;
    let order = |a: &Key, b: &Key| slice.direction.order(a, b);
    let cuts = testimonies.iter().filter_map(|testimony| testimony.page.cut.clone());
    let cut = if cx.planted(Bug::PageWithoutCut) { cuts.max_by(order) } else { cuts.min_by(order) };
    for testimony in &mut testimonies {
        let rows = &mut testimony.page.rows;
        rows.truncate(
            rows.partition_point(|row| cut.as_ref().is_none_or(|cut| order(&row.key, cut).is_le())),
        );
    }
    let mut rows: Vec<(&Row, bool)> = testimonies
        .iter()
        .flat_map(|testimony| testimony.page.rows.iter().map(|row| (row, testimony.with_values)))
        .collect();
    rows.sort_by(|(a, _), (b, _)| order(&a.key, &b.key).then(b.version.at.cmp(&a.version.at)));
    rows.dedup_by(|(older, _), (newest, _)| older.key == newest.key);
    // One reply may come from before a deletion reached that replica, and another from after the
    // tombstone was swept. The tombstone itself stays: whoever still has it will validate against it.
    rows.retain(|(row, _)| {
        let lacks_it = |testimony: &Testimony<Rows>| {
            testimony.page.rows.binary_search_by(|other| order(&other.key, &row.key)).is_err()
        };
        let is_swept_by =
            |testimony: &Testimony<Rows>| row.version.at <= testimony.swept && lacks_it(testimony);
        !row.version.is_live() || !testimonies.iter().any(is_swept_by)
    });
    let usable = |&(row, with_value): &(&Row, bool)| {
        (with_value || !slice.values || !row.version.is_live()).then(|| row.clone())
    };
    Some(Rows { rows: rows.iter().map(usable).collect::<Option<_>>()?, cut })
}

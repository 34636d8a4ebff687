//! Merges a majority's pages of one slice into what is true of it.

use crate::config::Bug;
use crate::events::Event;
use crate::keys::Key;
use crate::replica::{Account, Page, Readout, Row, Slice, Version};
use crate::runtime::Context;
use crate::time::Timestamp;

/// A replica's reply, from which one slice after another is taken.
pub(super) struct Witness {
    accounts: std::vec::IntoIter<Account>,
    with_values: bool,
    swept: Timestamp,
    level: Timestamp,
}

/// What is true of a slice, as far as it is known.
pub(super) struct Rows {
    pub rows: Vec<Row>,
    pub end: Ending,
}

#[derive(PartialEq, Eq)]
pub(super) enum Ending {
    Whole,
    After(Key),
    /// Just before this key, which one replica has alive and another may have a later tombstone for.
    InDoubtOf(Key),
}

struct Testimony {
    page: Page,
    with_values: bool,
    swept: Timestamp,
    level: Timestamp,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Silence {
    Doubtful,
    Deleted,
}

impl Testimony {
    /// What it means if the page lacks a key that another shows at `version`. Gives nothing if this
    /// replica can only have missed that write.
    fn meaning_of_silence(&self, version: Version) -> Option<Silence> {
        // One reply may come from before a deletion reached that replica, and another from after the
        // tombstone was swept.
        let may_have_tombstone = version.at <= self.swept || version.at < self.page.omitted;
        let has_had_it = version.at <= self.swept.max(self.level);
        (version.is_live() && may_have_tombstone).then_some(if has_had_it {
            Silence::Deleted
        } else {
            Silence::Doubtful
        })
    }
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

pub(super) fn merge_next(cx: &mut Context, slice: &Slice, witnesses: &mut [Witness]) -> Merged {
    let mut testimonies = Vec::new();
    let mut level = None;
    let mut needed_level = Timestamp::ZERO;
    for Witness { accounts, with_values, swept, level: theirs } in witnesses.iter_mut() {
        match accounts.next() {
            Some(Account::Page(page)) => {
                level = level.max(Some(*theirs));
                testimonies.push(Testimony {
                    page,
                    with_values: *with_values,
                    swept: *swept,
                    level: *theirs,
                });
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
fn merge(cx: &mut Context, slice: &Slice, mut testimonies: Vec<Testimony>) -> Option<Rows> {
    testimonies.sort_by_key(|testimony| !testimony.with_values);
    let unpack = |testimony: &Testimony| testimony.page.unpack(testimony.with_values);
    let (first, others) = testimonies.split_first()?;
    if first.with_values && others.iter().all(|other| other.page.agrees_with(&first.page)) {
        return Some(Rows {
            rows: unpack(first)?,
            end: first.page.cut.clone().map_or(Ending::Whole, Ending::After),
        });
    }

    let pages: Vec<Vec<Row>> = testimonies.iter().map(unpack).collect::<Option<_>>()?;
    let order = |a: &Key, b: &Key| slice.direction.order(a, b);
    let cuts = testimonies.iter().filter_map(|testimony| testimony.page.cut.clone());
    let cut = if cx.planted(Bug::PageWithoutCut) { cuts.max_by(order) } else { cuts.min_by(order) };
    let mut newest: Vec<(&Row, bool)> = (pages.iter().zip(&testimonies))
        .flat_map(|(rows, testimony)| rows.iter().map(|row| (row, testimony.with_values)))
        .filter(|(row, _)| cut.as_ref().is_none_or(|cut| order(&row.key, cut).is_le()))
        .collect();
    newest.sort_by(|(a, _), (b, _)| order(&a.key, &b.key).then(b.version.at.cmp(&a.version.at)));
    newest.dedup_by(|(older, _), (newest, _)| older.key == newest.key);

    let mut rows = Vec::with_capacity(newest.len());
    for (row, with_value) in newest {
        let lacks_it = |rows: &[Row]| rows.binary_search_by(|other| order(&other.key, &row.key)).is_err();
        let verdicts = pages.iter().zip(&testimonies).filter_map(|(rows, testimony)| {
            testimony.meaning_of_silence(row.version).filter(|_| lacks_it(rows))
        });
        match verdicts
            .max()
            .filter(|verdict| *verdict == Silence::Deleted || !cx.planted(Bug::DoubtMeansAlive))
        {
            Some(Silence::Deleted) => {}
            Some(Silence::Doubtful) if cx.planted(Bug::DoubtMeansDeleted) => {}
            Some(Silence::Doubtful) => {
                cx.count(Event::PageInDoubt);
                return Some(Rows { rows, end: Ending::InDoubtOf(row.key.clone()) });
            }
            None if with_value || !slice.values || !row.version.is_live() => rows.push(row.clone()),
            None => return None,
        }
    }
    Some(Rows { rows, end: cut.map_or(Ending::Whole, Ending::After) })
}

//! Adds to a page the rows whose commits the reader is the first to learn of.
//!
//! Each replica shows the undecided rows whose votes it has accepted as a manager. Those that the whole majority shows have
//! committed. One that only some show may have too, so the page ends before it, and the next round waits for its outcome.

use super::scan::{PageEnd, Rows};
use crate::io::Io;
use crate::types::{Bug, Event, Key};
use crate::wire::{PackedPage, Slice};

/// `accepted` is what some of so many `replies` have shown. Returns nothing if a value is wanted, and no replica has sent it.
pub(super) fn add_chosen_rows(
    io: &mut Io,
    slice: &Slice,
    Rows { mut rows, mut end }: Rows,
    accepted: &[PackedPage],
    replies: usize,
) -> Option<Rows> {
    let order = |a: &Key, b: &Key| slice.direction.order(a, b);
    let mut shown = Vec::new();
    for page in accepted {
        shown.extend(page.unpack()?.into_iter().map(|row| (page.has_value_of(row.version), row)));
    }
    shown.sort_by(|(_, a), (_, b)| order(&a.key, &b.key).then(b.version.at.cmp(&a.version.at)));
    for copies in shown.chunk_by(|(_, a), (_, b)| a.key == b.key && a.version == b.version) {
        let (_, row) = &copies[0];
        let place = rows.binary_search_by(|other| order(&other.key, &row.key));
        let (Ok(index) | Err(index)) = place;
        let is_beyond_the_end = match &end {
            PageEnd::Whole => false,
            PageEnd::After(last) => order(&row.key, last).is_gt(),
            PageEnd::InDoubtOf(next) => order(&row.key, next).is_ge(),
        };
        if is_beyond_the_end || place.is_ok() && rows[index].version.at >= row.version.at {
            continue;
        }
        if copies.len() == replies || io.planted(Bug::TrustOneAcceptance) {
            let (_, row) = copies.iter().find(|(has_value, _)| *has_value || !slice.values)?;
            io.count(Event::RowLearned);
            rows.splice(index..index + usize::from(place.is_ok()), [row.clone()]);
        } else if !io.planted(Bug::DropDoubtfulRow) {
            io.count(Event::RowInDoubt);
            rows.truncate(index);
            end = PageEnd::InDoubtOf(row.key.clone());
        }
    }
    Some(Rows { rows, end })
}

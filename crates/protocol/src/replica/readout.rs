//! What a replica has in a query's ranges at its timestamp, as far as one reply has room.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use super::page::Packer;
use super::versions::{parse, scan_current, size_of_row};
use super::voids::Voids;
use super::{Moment, Page, Query, Replica, Slice, history};
use crate::config::Bug;
use crate::keys::{Key, KeyRange};
use crate::runtime::Context;
use crate::segment::Holding;
use crate::time::Timestamp;

/// One page for each slice with a limit, as far as the reply had room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Readout {
    pub pages: Vec<Account>,
    pub with_values: bool,
    /// A key that is missing here, and was written at or below this, has been deleted.
    pub swept: Timestamp,
    pub level: Timestamp,
    pub frontier: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Account {
    Page(Page),
    /// Nothing here was written above this, so a replica with that level has it all. Most keys are
    /// not written lately, and this way only the replica that sends their values has to look them up.
    NothingAbove(Timestamp),
}

impl Replica {
    pub(super) fn read_out(
        &mut self,
        cx: &Context,
        holding: &mut Holding,
        query: &Query,
        with_values: bool,
    ) -> Readout {
        let at = if query.moment == Moment::Latest { Timestamp::MAX } else { query.at };
        let mut room = Room { rows: cx.tuning.page_rows, bytes: cx.tuning.chunk_bytes };
        let mut pages = Vec::with_capacity(query.slices.len());
        for slice in query.slices.iter().filter(|slice| slice.limit > 0) {
            if room.is_used_up() {
                break;
            }
            let common = holding.common_level;
            if !with_values
                && (holding.latest <= common
                    || self.activity.stampers_after(&slice.range, common).next().is_none())
            {
                holding.traffic.note_read(&slice.range.start, 0);
                pages.push(Account::NothingAbove(common));
                continue;
            }
            pages.push(Account::Page(read_page(
                cx,
                holding,
                &mut self.voids,
                slice,
                at,
                with_values,
                &mut room,
            )));
        }
        Readout {
            pages,
            with_values,
            swept: holding.progress.swept,
            level: holding.progress.level,
            frontier: self.frontier,
        }
    }
}

/// What is left of a reply's allowance.
struct Room {
    rows: usize,
    bytes: usize,
}

impl Room {
    fn take(&mut self, key: &[u8], value: &[u8]) {
        (self.rows, self.bytes) =
            (self.rows.saturating_sub(1), self.bytes.saturating_sub(size_of_row(key, value)));
    }

    fn is_used_up(&self) -> bool {
        self.rows == 0 || self.bytes == 0
    }
}

fn read_page(
    cx: &Context,
    holding: &mut Holding,
    voids: &mut Voids,
    slice: &Slice,
    at: Timestamp,
    with_values: bool,
    room: &mut Room,
) -> Page {
    let (store, is_one_key) = (cx.disk.store(), slice.range.only_key().is_some());
    let lists_tombstones = (slice.tombstones || is_one_key) && !cx.planted(Bug::PageWithoutTombstones);
    let mut packer = Packer::new(if is_one_key { 1 } else { slice.limit }, with_values);
    let (mut first, mut cut, mut rows, mut live) = (None, None, 0, 0);
    let mut past = history::Past::new(store, &slice.range, at);
    let mut omitted = Timestamp::ZERO;
    let visit = |key: &[u8], newest: &[u8]| {
        first.get_or_insert_with(|| Key::copy_from_slice(key));
        let written = parse(newest).0.at;
        let older = (written > at).then(|| past.version_of(key, written));
        match older.as_ref().map_or(Some(newest), Option::as_deref).map(parse) {
            Some((version, value)) if version.is_live() || lists_tombstones => {
                // Values count even where another replica sends them, so that all cut at the same key.
                let value = if slice.values { value } else { &[] };
                packer.push(key, version, value, room.bytes);
                room.take(key, value);
                (rows, live) = (rows + 1, live + usize::from(version.is_live()));
            }
            passed => {
                omitted = omitted.max(passed.map(|(tombstone, _)| tombstone.at).unwrap_or_default());
                room.take(key, &[]);
            }
        }
        if (live < slice.limit && !room.is_used_up()) || is_one_key {
            return ControlFlow::Continue(());
        }
        cut = Some(Key::copy_from_slice(key));
        ControlFlow::Break(())
    };
    if lists_tombstones {
        scan_current(store, &slice.range, slice.direction, visit);
    } else {
        let hopped = voids.scan(store, &slice.range, slice.direction, at, visit);
        omitted = if cx.planted(Bug::PageWithoutTombstones) { Timestamp::ZERO } else { omitted.max(hopped) };
    }
    holding.traffic.note_read(first.as_ref().unwrap_or(&slice.range.start), rows);
    if let Some(first) = first.filter(|_| rows > 1) {
        let last = cut.as_ref().map_or_else(|| slice.range.clone(), |cut| KeyRange::single(cut));
        holding.traffic.note_page(KeyRange { start: first, end: last.end });
    }
    packer.finish(cut, omitted)
}

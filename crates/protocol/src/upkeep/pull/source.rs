//! The source's side of a pull. It keeps no state: each request says where to go on.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use xxhash_rust::xxh3::xxh3_64;

use super::{Chunk, MAX_SCALE, Place, PullCursor};
use crate::keys::{Direction, Key, KeyRange};
use crate::message::Reply;
use crate::replica::layout::Timeline;
use crate::replica::{Row, history, versions};
use crate::runtime::Context;
use crate::segment::Holding;
use crate::store::Table;
use crate::time::Timestamp;
use crate::upkeep::intake::Throttle;

/// A leisurely copy counts so many more bytes for each row that is sent.
const LEISURE_PER_ROW_SENT: u64 = 200;

impl PullCursor {
    fn is_full(&self, cx: &Context, rows: usize, bytes: usize) -> bool {
        let scale = usize::from(self.scale.clamp(1, MAX_SCALE));
        rows >= cx.tuning.chunk_rows * scale || bytes >= cx.tuning.chunk_bytes * scale
    }
}

pub(in crate::upkeep) fn on_pull(
    cx: &mut Context,
    holding: &Holding,
    cursor: &PullCursor,
    uplink: &mut Throttle,
) -> Reply {
    let (rows, next) = match &cursor.from {
        _ if !holding.is_source() => return Reply::NotServing,
        Place::Journal(_) if cursor.after < holding.progress.swept => return Reply::Truncated,
        Place::Journal(start) => missing_from_journal(cx, holding, cursor, start),
        Place::Keys(key, at) => all_versions(cx, holding, cursor, key, *at),
    };
    let leisure = if cursor.is_leisurely { LEISURE_PER_ROW_SENT * rows.len() as u64 } else { 0 };
    uplink.spend(cx, cx.now, Row::weigh(&rows) as u64 + leisure);
    let rest = uplink.next_at - cx.now;
    Reply::Chunk(Box::new(Chunk { rows, next, progress: holding.progress, clock: cx.timestamp(), rest }))
}

fn missing_from_journal(
    cx: &Context,
    holding: &Holding,
    cursor: &PullCursor,
    start: &[u8],
) -> (Vec<Row>, Option<Place>) {
    let have: BTreeSet<u64> = cursor.have.iter().copied().collect();
    let (mut rows, mut bytes) = (Vec::new(), 0);
    let journal =
        Timeline { table: Table::Journal, range: &holding.range, after: cursor.after, until: cursor.until };
    let mut visited = 0;
    let stopped_at = journal.scan(cx.disk.store(), start, |entry| {
        let is_unlisted = cursor.listed_to.as_ref().is_some_and(|end| entry.place >= &end[..]);
        if is_unlisted || cursor.is_full(cx, visited / 2, bytes) {
            return ControlFlow::Break(());
        }
        visited += 1;
        if !have.contains(&xxh3_64(entry.place))
            && let Some(row) = versions::exact(cx.disk.store(), entry.key(), entry.at)
        {
            bytes += row.weight();
            rows.push(row);
        }
        ControlFlow::Continue(())
    });
    (rows, stopped_at.map(Place::Journal))
}

/// Leaves out what a sweep would delete, since the copy gets no journal entries for that.
fn all_versions(
    cx: &Context,
    holding: &Holding,
    cursor: &PullCursor,
    first: &Key,
    first_at: Timestamp,
) -> (Vec<Row>, Option<Place>) {
    let store = cx.disk.store();
    let range = holding.range.intersect(&KeyRange { start: first.clone(), ..KeyRange::ALL });
    let (mut rows, mut visited, mut bytes, mut next) = (Vec::new(), 0, 0, None);
    versions::scan_current(store, &range, Direction::Ascending, |key, newest| {
        let up_to = if key == &first[..] { first_at } else { Timestamp::MAX };
        let key = Key::copy_from_slice(key);
        let mut offer = |record: &[u8]| {
            let (version, value) = versions::parse(record);
            let is_last_needed = version.at <= holding.progress.swept;
            if version.at <= up_to {
                if cursor.is_full(cx, visited, bytes) {
                    next = Some(Place::Keys(key.clone(), version.at));
                    return ControlFlow::Break(());
                }
                (visited, bytes) = (visited + 1, bytes + versions::size_of_row(&key, value));
                if version.is_live() || !is_last_needed {
                    rows.push(versions::row_of(key.clone(), record));
                }
            }
            if is_last_needed { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        // A version that the horizon has passed is the last that anybody can read.
        let (mut flow, mut later) = (offer(newest), versions::parse(newest).0.at);
        while flow.is_continue()
            && later > holding.progress.horizon
            && let Some(record) = history::as_of(store, &key, later, later.previous().min(up_to))
        {
            (flow, later) = (offer(&record), versions::parse(&record).0.at);
        }
        if next.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    (rows, next)
}

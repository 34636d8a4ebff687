//! A replica's side of a count: as one of a majority it names the keys that were written lately, and as the nearest it counts
//! all the others.

use std::ops::ControlFlow;

use super::changes::read_changes;
use crate::io::Io;
use crate::replica::mvcc::history::PastVersions;
use crate::replica::mvcc::layout::parse;
use crate::replica::participant::Participant;
use crate::replica::state::Replica;
use crate::types::keys::successor;
use crate::types::{Bug, Direction, Heads, Key, KeyRange, Store, Table, Timestamp, Tuning, fingerprint};
use crate::wire::{Caller, ChangePage, ChangeQuery, CountQuery, Counted, RecentKeys, Reply, Tally};

/// A longer key counts as several rows.
const KEY_BYTES_PER_ROW: usize = 128;
/// So does one whose version has to be looked up in the history, even if that takes fewer visits.
const ROWS_PER_LOOKUP: usize = 32;

impl Participant {
    pub(in crate::replica) fn on_recent_keys(
        &mut self,
        io: &mut Io,
        replica: &Replica,
        caller: Caller,
        range: &KeyRange,
        at: Timestamp,
    ) {
        self.mark(io, at);
        let recent = self.recent_keys(io, replica, range, at);
        self.reply_marked(io, caller, at, Reply::RecentKeys(recent));
    }

    /// Gives nothing if there are too many.
    fn recent_keys(&self, io: &Io, replica: &Replica, range: &KeyRange, at: Timestamp) -> Option<RecentKeys> {
        let most = if io.planted(Bug::CountIgnoresIntents) { 0 } else { io.tuning.page_rows };
        let mut keys = Vec::from_iter(self.intents.keys_written_by(range, at).take(most).cloned());
        let (above, applied) = self.applied_lately(io.disk.store(), &io.tuning, replica, range, at);
        if keys.len() == io.tuning.page_rows || applied.as_ref().is_some_and(|page| page.is_full) {
            return None;
        }
        // Nobody can list the keys of a range that has been written as a whole.
        if self.intents.is_range_written_by(range, at)
            || self.range_tombstones.within(range, above, at).next().is_some()
                && !io.planted(Bug::CountIgnoresDrops)
        {
            return None;
        }
        keys.extend(applied.into_iter().flat_map(|page| page.listed).map(|(key, _)| key));
        Some(RecentKeys { above, resolved_ts: replica.watermarks.resolved_ts, keys })
    }

    /// A timestamp up to which the other members are likely to have everything, and any writes from there up to `at`.
    pub(in crate::replica) fn applied_lately(
        &self,
        store: &dyn Store,
        tuning: &Tuning,
        replica: &Replica,
        range: &KeyRange,
        at: Timestamp,
    ) -> (Timestamp, Option<ChangePage>) {
        if self.has_nothing_new(replica, range) {
            return (replica.common_resolved_ts, None);
        }
        let query = ChangeQuery {
            range: range.clone(),
            // The change index may reach no further back.
            after: replica.common_resolved_ts.max(replica.oldest_readable()),
            until: at,
            max_bytes: tuning.chunk_bytes / 4,
            with_values: false,
            is_frugal: false,
        };
        (query.after, Some(read_changes(store, tuning, &query, at)))
    }

    pub(in crate::replica) fn on_count(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        caller: Caller,
        query: &CountQuery,
    ) {
        if !replica.is_readable_at(query.at) {
            return io.reply(caller, Reply::HistoryCollected);
        }
        let lags = Some(replica.watermarks.resolved_ts) < query.resolved_ts
            && !io.planted(Bug::CountAtLaggingReplica);
        if lags || replica.is_thin() {
            return io.reply(caller, Reply::NotServing);
        }
        self.mark(io, query.at);
        let counted =
            count(&self.range_tombstones.mask(io.disk.store(), query.at), query, io.tuning.count_rows);
        replica.stats.traffic.note_read(&query.range.start, counted.tally.keys.min(io.tuning.page_rows));
        let is_counted = |key: &Key| counted.last_key.as_ref().is_none_or(|last| key <= last);
        let is_undecided = query.resolved_ts.is_none()
            && (self.intents.keys_written_by(&query.range, query.at).next().is_some_and(is_counted)
                || self.intents.is_range_written_by(&query.range, query.at));
        self.reply_marked(io, caller, query.at, Reply::Counted((!is_undecided).then_some(counted)));
    }
}

/// Goes through at least one row, if there is any. It then stops after `most_rows`, or where it would wait for the disk.
pub(in crate::replica) fn count(store: &dyn Store, query: &CountQuery, most_rows: usize) -> Counted {
    let CountQuery { range, at, except, .. } = query;
    let heads = Heads(store);
    let mut past = PastVersions::new(&heads, range, *at);
    let mut except = except.iter().peekable();
    let (mut tally, mut digest) = (Tally::default(), 0u128);
    // Gives the work that the key has taken, in rows.
    let mut add = |key: &[u8], newest: &[u8]| {
        let (newest, earlier_visits) = (parse(newest).0, store.visits());
        while except.next_if(|other| other[..] < *key).is_some() {}
        let is_counted = if except.peek().is_some_and(|other| other[..] == *key) {
            false
        } else if newest.at > *at {
            past.version_of(key, newest.at).is_some_and(|older| parse(&older).0.is_live())
        } else {
            newest.is_live()
        };
        if is_counted {
            tally += Tally::of(key);
            // Only the counts of a majority are compared.
            if query.resolved_ts.is_none() {
                digest = digest.wrapping_add(u128::from_le_bytes(fingerprint(key)));
            }
        }
        key.len() / KEY_BYTES_PER_ROW
            + if newest.at > *at { ROWS_PER_LOOKUP.max(store.visits() - earlier_visits) } else { 1 }
    };
    let (mut rows, mut last_key) = (0, Vec::new());
    let (start, end) = (&range.start, range.end.key().map(|end| &end[..]));
    let scanned =
        store.try_scan_heads(Table::Current, start, end, Direction::Ascending, &mut |key, newest| {
            rows += add(key, newest);
            key.clone_into(&mut last_key);
            if rows < most_rows { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
    if scanned.is_err() && rows == 0 {
        store.scan_heads(Table::Current, start, end, Direction::Ascending, &mut |key, newest| {
            (rows, last_key) = (add(key, newest), key.to_vec());
            ControlFlow::Break(())
        });
    }
    let has_stopped = rows >= most_rows || scanned.is_err() && rows > 0;
    let has_more = has_stopped && range.contains(&successor(&last_key));
    Counted { tally, digest, last_key: has_more.then(|| Key::from(last_key)) }
}
